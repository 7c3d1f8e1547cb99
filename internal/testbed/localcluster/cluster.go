package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

const (
	defaultReadyTimeout = 30 * time.Second
	// multiHostReadyTimeout leaves time to start the other hosts.
	multiHostReadyTimeout = 5 * time.Minute
)

// StartOptions holds what one run of a cluster needs besides its Options.
type StartOptions struct {
	Directory string
	// Executable is the oncopool binary.
	Executable string
	// Host selects one host's share of a cluster from WritePlan.
	Host string
	// ReadyTimeout is how long to wait while no further node becomes ready. Zero selects a default.
	ReadyTimeout time.Duration
	// IsCreateOnly makes Start return after the imports, without a running node or cluster.json.
	IsCreateOnly bool
	// Progress receives one line per step.
	Progress io.Writer
}

// Cluster is a running cluster, or one host's share of it.
type Cluster struct {
	Manifest *manifest.Manifest

	directory    string
	plan         *plan
	processes    []*process
	ports        portReservation
	lock         io.Closer
	isResume     bool
	readyTimeout time.Duration
	progress     io.Writer
}

// Start creates or resumes the cluster in start.Directory. It returns when every
// site is answering and cluster.json is written. The caller must call Stop.
func Start(ctx context.Context, options Options, start StartOptions) (*Cluster, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(start.Directory)
	if err != nil {
		return nil, err
	}
	for _, path := range []*string{&options.CasesDir, &options.TherapiesFile, &options.OncoTreeFile, &options.GeneAliasesFile, &options.RegimensFile} {
		if *path != "" {
			if *path, err = filepath.Abs(*path); err != nil {
				return nil, err
			}
		}
	}
	lock, err := node.LockDirectory(directory, lockFileName)
	if err != nil {
		return nil, err
	}
	c := &Cluster{directory: directory, lock: lock, ports: portReservation{}, progress: start.Progress}
	if err = c.prepare(options, start); err == nil {
		err = c.launch(ctx, start.IsCreateOnly)
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Stop ends every node, also those that were restarted by hand, and removes
// cluster.json. Sites stop first, because they return their unspent budget
// through the coordinators and the store.
func (c *Cluster) Stop() {
	_ = c.removeManifest() // The next Start reports a file that cannot be removed.
	c.stopNodes()
	c.ports.release()
	_ = c.lock.Close()
}

func (c *Cluster) stopNodes() {
	for _, role := range []string{manifest.RoleSite, manifest.RoleCoordinator, manifest.RoleStore} {
		stopProcesses(c.listProcesses(role))
	}
}

func (c *Cluster) removeManifest() error {
	if err := os.Remove(filepath.Join(c.directory, manifest.FileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (c *Cluster) listProcesses(role string) []*process {
	return slices.DeleteFunc(slices.Clone(c.processes), func(p *process) bool { return p.Role != role })
}

func (c *Cluster) report(format string, arguments ...any) {
	fmt.Fprintf(c.progress, format+"\n", arguments...)
}

// prepare brings the files in the cluster directory up to date and reserves the ports.
func (c *Cluster) prepare(options Options, start StartOptions) error {
	if err := c.removeManifest(); err != nil {
		return err
	}
	var err error
	if c.plan, err = readPlan(c.directory); err != nil {
		return err
	}
	isNew := c.plan == nil
	if isNew {
		if c.plan, err = newPlan(options, Placement{}); err != nil {
			return err
		}
	}
	if err := c.plan.checkCompatibility(options.Topology, start.Host); err != nil {
		return fmt.Errorf("%s: %w", c.directory, err)
	}
	// Nodes that were started by hand can have outlived the previous run.
	c.describe(start)
	c.stopNodes()

	isChanged := c.plan.Options != options
	c.plan.Options = options
	if start.Host == "" && (isNew || !c.ports.reserveAll(c.plan.listPorts())) {
		ports, err := c.ports.allocate(len(c.plan.listPorts()))
		if err != nil {
			return err
		}
		if !isNew {
			c.report("Another process holds one of the cluster's ports; using new ports.")
		}
		c.plan.assignPorts(ports)
		isChanged = true
	}
	c.describe(start)
	if isNew {
		return c.plan.create(c.directory)
	}
	// The nodes of a directory from an earlier release have no shared keys.
	if err := c.plan.distributeSharedKeys(c.directory); err != nil || !isChanged {
		return err
	}
	// Only `network raise-version` changes the version of an existing cluster.
	network, err := config.LoadDistributedNetwork(filepath.Join(c.directory, config.NetworkFileName))
	if err != nil {
		return err
	}
	return c.plan.configure(c.directory, network.NetworkVersion)
}

func (p *plan) checkCompatibility(topology Topology, host string) error {
	if topology != p.Options.Topology {
		// The JSON keys of Topology are the names of its flags.
		var values [2]map[string]json.RawMessage
		for index, source := range []Topology{p.Options.Topology, topology} {
			encoded, _ := json.Marshal(source)
			_ = json.Unmarshal(encoded, &values[index])
		}
		for flag, stored := range values[0] {
			if !slices.Equal(stored, values[1][flag]) {
				return fmt.Errorf("the cluster was created with --%s %s, not %s; omit the flag to resume, or use another directory", flag, stored, values[1][flag])
			}
		}
	}
	switch {
	case len(p.Hosts) == 0 && host != "":
		return errors.New("--host needs a directory that `cluster plan` wrote")
	case len(p.Hosts) > 0 && !slices.Contains(p.Hosts, host):
		return fmt.Errorf("--host %q must be one of %v", host, p.Hosts)
	}
	return nil
}

// describe builds the manifest and the list of this host's processes from the plan.
func (c *Cluster) describe(start StartOptions) {
	options := c.plan.Options
	c.readyTimeout = cmp.Or(start.ReadyTimeout, defaultReadyTimeout)
	if start.Host != "" {
		c.readyTimeout = cmp.Or(start.ReadyTimeout, multiHostReadyTimeout)
	}
	operatorDir := filepath.Join(c.directory, authority.OperatorDirName)
	c.Manifest = &manifest.Manifest{
		Nodes: make([]manifest.Node, len(c.plan.Nodes)), NetworkFile: filepath.Join(c.directory, config.NetworkFileName),
		CAFile: filepath.Join(operatorDir, pki.CAFileName), OperatorCredentialsDir: operatorDir,
		CasesDir: cmp.Or(options.CasesDir, filepath.Join(c.directory, casesDirName)),
	}
	if options.CasesDir == "" {
		c.Manifest.Synthetic = &manifest.Synthetic{
			SiteCount: options.SiteCount, RegionCount: options.RegionCount, Seed: options.Seed, MaxCaseCount: options.MaxCaseCount,
			HasTestResults: options.HasTestResults, HasDensePanel: options.HasDensePanel,
		}
	}
	isOffline := c.plan.selectOfflineSites()
	c.processes = nil
	for index, planned := range c.plan.Nodes {
		entry := &c.Manifest.Nodes[index]
		configFile := getNodePath(c.directory, planned.Name, configFileName)
		*entry = manifest.Node{
			Name: planned.Name, Role: planned.Role, Region: planned.Region, Offline: isOffline[planned.Name],
			Command: []string{start.Executable, planned.Role, "run", "--config", configFile}, ConfigFile: configFile,
			DataDir: getNodePath(c.directory, planned.Name, dataDirName), LogFile: getNodePath(c.directory, planned.Name, logFileName),
			AdminURL: "http://" + planned.getAddress(adminPort), APIURL: c.plan.getAPIURL(&planned),
		}
		if options.hasFaults() {
			entry.Command = append(entry.Command, "--allow-faults")
		}
		if start.Host != "" {
			entry.Host = planned.Host
		}
		if entry.Host == start.Host {
			c.processes = append(c.processes, &process{Node: entry, caseFile: filepath.Join(c.Manifest.CasesDir, planned.CaseFile)})
		}
	}
}
