package localcluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

// Names under the cluster directory.
const (
	lockFileName    = "cluster.lock"
	TokenFileName   = "tokens.json"
	rootKeyFileName = "root.pem"
	casesDirName    = "cases"
	nodesDirName    = "nodes"
)

// Names under nodes/NAME.
const (
	configFileName       = "node.toml"
	logFileName          = "node.log"
	releaseTraceFileName = "releases.txt"
	credentialsDirName   = "credentials"
	dataDirName          = "data"
	// initializedFileName marks a node whose data was created. It is outside the
	// data directory, so a resume never initializes a wiped node as a new one.
	initializedFileName = "initialized"
)

const (
	networkName        = "local"
	credentialLifetime = 10 * 365 * 24 * time.Hour
	// Fixed ports stay below the range that loopback clusters allocate from.
	minFixedPort = 1024
)

func getNodePath(directory, nodeName, fileName string) string {
	return filepath.Join(directory, nodesDirName, nodeName, fileName)
}

// WritePlan creates a synthetic cluster that spans hosts, with consecutive ports
// from basePort. After directory is copied to each host, Start runs its share.
func WritePlan(directory string, options Options, placement Placement, basePort int) error {
	if len(placement.Hosts) == 0 || options.CasesDir != "" {
		return errors.New("a cluster on several hosts needs --hosts, --sites and --regions")
	}
	if err := options.validate(); err != nil {
		return err
	}
	if existing, err := readPlan(directory); existing != nil || err != nil {
		return errors.Join(fmt.Errorf("%s already holds a cluster", directory), err)
	}
	p, err := newPlan(options, placement)
	if err != nil {
		return err
	}
	ports := p.listPorts()
	if basePort < minFixedPort || basePort+len(ports) > firstPort {
		return fmt.Errorf("--base-port %d must be between %d and %d for %d ports", basePort, minFixedPort, firstPort-len(ports), len(ports))
	}
	for index := range ports {
		ports[index] = basePort + index
	}
	p.assignPorts(ports)
	return p.create(directory)
}

// create writes a new cluster's files. The plan comes last: without it, the
// next run creates everything again.
func (p *plan) create(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	// No node starts before the plan is written, so data here belongs to something else.
	if paths, _ := filepath.Glob(getNodePath(directory, "*", dataDirName)); len(paths) > 0 {
		return fmt.Errorf("%s holds node data but no %s; use another directory", directory, planFileName)
	}
	if network, err := config.LoadNetwork(filepath.Join(directory, config.NetworkFileName)); err == nil && network.AuthorityAddress != "" {
		return fmt.Errorf("%s holds the files of network %q; use another directory", directory, network.Name)
	}
	source := config.Network{
		TherapiesFile: p.Options.TherapiesFile, OncoTreeFile: p.Options.OncoTreeFile, GeneAliasesFile: p.Options.GeneAliasesFile,
		RegimensFile: p.Options.RegimensFile,
	}
	if err := source.CopyDefinitionFiles(directory); err != nil {
		return err
	}
	if err := p.issueTokens(directory); err != nil {
		return err
	}
	if err := p.issueCredentials(directory); err != nil {
		return err
	}
	if err := p.distributeSharedKeys(directory); err != nil {
		return err
	}
	return p.configure(directory, transport.NewestVersion)
}

func (p *plan) issueTokens(directory string) error {
	var clinician, auditor auth.TokenRecord
	expiry := time.Now().Add(credentialLifetime)
	p.Tokens.Clinician, clinician = auth.GenerateToken(
		auth.Principal{Subject: "clinician", Hospital: networkName, Role: auth.RoleClinician, Unlimited: true}, expiry)
	p.Tokens.Auditor, auditor = auth.GenerateToken(auth.Principal{Subject: "auditor", Hospital: networkName, Role: auth.RoleAuditor}, expiry)
	records, sites := []auth.TokenRecord{clinician, auditor}, p.listSites()
	for index := range p.Options.RequesterCount {
		principal := auth.Principal{Subject: fmt.Sprint("clinician-", index), Hospital: sites[index%len(sites)].Name, Role: auth.RoleClinician}
		token, record := auth.GenerateToken(principal, expiry)
		p.RequesterTokens, records = append(p.RequesterTokens, token), append(records, record)
	}
	return auth.WriteTokenFile(filepath.Join(directory, TokenFileName), records)
}

func (p *plan) issueCredentials(directory string) error {
	root, err := pki.NewAuthority(networkName)
	if err != nil {
		return err
	}
	if err := root.WriteFile(filepath.Join(directory, rootKeyFileName)); err != nil {
		return err
	}
	operator := transport.Identity{Role: transport.RoleOperator, Name: "operator", Region: p.Regions[0]}
	if _, err := root.IssueCredentials(filepath.Join(directory, authority.OperatorDirName), pki.Request{Identity: operator, Lifetime: credentialLifetime}); err != nil {
		return err
	}
	return p.forEachNode(func(node *plannedNode) error { return node.issueCredentials(directory, root) })
}

func (n *plannedNode) issueCredentials(directory string, root *pki.Authority) error {
	credentialsDir := getNodePath(directory, n.Name, credentialsDirName)
	_, err := root.IssueCredentials(credentialsDir, pki.Request{
		Identity: transport.Identity{Role: transport.Role(n.Role), Name: n.Name, Region: n.Region},
		Hosts:    []string{n.Host}, Lifetime: credentialLifetime,
	})
	if err == nil && n.Role == manifest.RoleSite {
		err = (&config.Site{SecretFile: filepath.Join(credentialsDir, config.SecretFileName)}).CreateSecret()
	}
	return err
}

// entryProcsFactor multiplies CoordinatorProcs for the entries of a tier, each of which does the work of several coordinators.
const entryProcsFactor = 2

// listEntries returns the entries of the tier of network, or none.
func listEntries(network *config.Network) []string {
	ranking, entryCount := network.RankEntries()
	return ranking[:entryCount]
}

func (p *plan) forEachNode(visit func(*plannedNode) error) error {
	var group errgroup.Group
	// The work is mostly waiting for fsync.
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	for index := range p.Nodes {
		group.Go(func() error { return visit(&p.Nodes[index]) })
	}
	return group.Wait()
}

// configure writes the network file, every node's configuration and the plan.
func (p *plan) configure(directory string, networkVersion int) error {
	network := p.buildNetwork()
	network.NetworkVersion = networkVersion
	if err := config.WriteFile(filepath.Join(directory, config.NetworkFileName), network); err != nil {
		return err
	}
	entryNames := listEntries(network)
	err := p.forEachNode(func(node *plannedNode) error { return p.writeNodeConfig(directory, node, entryNames) })
	if err != nil {
		return err
	}
	return p.write(directory)
}

func (p *plan) buildNetwork() *config.Network {
	network := &config.Network{
		Version: config.FormatVersion, Name: networkName,
		TherapiesFile: p.Options.TherapiesFile, OncoTreeFile: p.Options.OncoTreeFile, GeneAliasesFile: p.Options.GeneAliasesFile,
		RegimensFile: p.Options.RegimensFile,
	}
	network.UseCopiedDefinitionFiles()
	for _, region := range p.Regions {
		network.Regions = append(network.Regions, config.Region{Name: region, BackupRegion: p.getBackupRegion(region)})
	}
	for _, node := range p.Nodes {
		switch node.Role {
		case manifest.RoleStore:
			network.Stores = append(network.Stores, config.StorePeer{Name: node.Name, Region: node.Region, Address: node.getAddress(peerPort)})
		case manifest.RoleCoordinator:
			region := network.FindRegion(node.Region)
			region.Coordinators = append(region.Coordinators,
				config.CoordinatorPeer{Name: node.Name, Address: node.getAddress(peerPort), APIURL: p.getAPIURL(&node)})
		}
	}
	return network
}

func (p *plan) getAPIURL(node *plannedNode) string {
	switch {
	case node.Role != manifest.RoleCoordinator:
		return ""
	case len(p.Hosts) > 0:
		return "https://" + node.getAddress(apiPort)
	}
	return "http://" + node.getAddress(apiPort)
}

func (p *plan) getListenAddress(node *plannedNode, portIndex int) string {
	if len(p.Hosts) > 0 {
		return net.JoinHostPort("", strconv.Itoa(node.Ports[portIndex]))
	}
	return node.getAddress(portIndex)
}

func (p *plan) writeNodeConfig(directory string, node *plannedNode, entryNames []string) error {
	path := getNodePath(directory, node.Name, configFileName)
	shared := config.Node{
		Version: config.FormatVersion, Name: node.Name, Region: node.Region,
		NetworkFile: filepath.Join("..", "..", config.NetworkFileName), CredentialsDir: credentialsDirName, DataDir: dataDirName,
		AdminAddress: p.getListenAddress(node, adminPort), Faults: p.buildFaults(node),
	}
	switch node.Role {
	case manifest.RoleStore:
		shared.MaxProcs = p.Options.StoreProcs
		return config.WriteFile(path, &config.Store{Node: shared, ListenAddress: p.getListenAddress(node, peerPort)})
	case manifest.RoleCoordinator:
		shared.MaxProcs = p.Options.CoordinatorProcs
		if slices.Contains(entryNames, node.Name) {
			shared.MaxProcs *= entryProcsFactor
		}
		if p.Options.TraceReleases {
			shared.Faults.ReleaseTraceFile = getNodePath(directory, node.Name, releaseTraceFileName)
		}
		return config.WriteFile(path, &config.Coordinator{
			Node: shared, ListenAddress: p.getListenAddress(node, peerPort), APIAddress: p.getListenAddress(node, apiPort),
			TokenFile: filepath.Join("..", "..", TokenFileName),
		})
	}
	shared.MaxProcs = p.Options.SiteProcs
	site := &config.Site{
		Node: shared, Floor: config.MinFloor, StartEnabled: true, SecretFile: filepath.Join(credentialsDirName, config.SecretFileName),
	}
	if p.Options.HasBudget {
		site.BudgetLimit = &p.Options.Budget
	}
	return config.WriteFile(path, site)
}

// buildFaults returns the delays of the connections that node can dial.
func (p *plan) buildFaults(node *plannedNode) *config.Faults {
	if !p.Options.hasFaults() {
		return nil
	}
	faults := &config.Faults{RoundTrips: map[string]config.Duration{}}
	if node.Role == manifest.RoleSite {
		faults.StallProbability, faults.StallDuration = p.Options.StallProbability, config.Duration(p.Options.StallDuration)
		return faults
	}
	for _, peer := range p.Nodes {
		var roundTrip time.Duration
		switch {
		case peer.Role != manifest.RoleSite:
			roundTrip = p.getRoundTrip(node.Region, peer.Region)
		case node.Role == manifest.RoleCoordinator && (peer.Region == node.Region || p.getBackupRegion(peer.Region) == node.Region):
			roundTrip = p.getRoundTrip(node.Region, peer.Region) + p.Options.MaxRegionRTT/4
		}
		if roundTrip > 0 {
			faults.RoundTrips[peer.Name] = config.Duration(roundTrip)
		}
	}
	return faults
}
