package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/entry"
	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

const (
	storeNodeCount        = 5
	coordinatorsPerRegion = 2
	heldRegionCount       = 3
	unlimitedBudget       = 1 << 20
	// recoveryTimeout covers the 10 s after which a silent connection is closed, a call of 10 s that began just before, and a restart.
	recoveryTimeout = 30 * time.Second
)

// cluster is the hosts of one simulation, and what its clients have seen.
type cluster struct {
	*simulator
	// siteCallDelay prolongs each store call of a site, as an overload does.
	siteCallDelay time.Duration
	// forcedDemand, unless it is zero, replaces the entries' estimates.
	forcedDemand withholding.Demand
	// slotCount is relay.Settings.SlotCount.
	slotCount    int
	hosts        []*host
	storeNames   []string
	stores       []*storeNode
	coordinators []*coordinatorNode
	// network lists the coordinators. It and tuning may change until runScenario, which sets topology.
	network  config.Network
	tuning   config.RelayTuning
	topology *mesh.Topology
	// hospitals is sorted by name, as the sites of an answer are.
	hospitals []*hospital
	queries   []*query
	// forwardedCalls holds what the payloads of the forwarded requests and their responses stand for.
	forwardedCalls []forwardedCall
	// openCount counts the submissions and reads without a result.
	openCount int
	// counts shows what a schedule exercised, by name.
	counts map[string]int
}

// hospital is a site's identity and data, and the record of what has left it.
type hospital struct {
	name     string
	versions []*evidenceVersion
	// routes holds the coordinators of its region, and then its standby.
	routes []*coordinatorNode
	// cutRoutes holds those of routes whose link to the site has failed.
	cutRoutes   []*coordinatorNode
	node        *siteNode
	clones      []*siteNode
	budgetLimit uint64
	// hasVersion5 makes the site take single requests in place of batches.
	hasVersion5 bool
	// importedVersion is the newest version that any of its disks has had, and registeredVersion the newest that it knows to be registered.
	importedVersion, registeredVersion uint64

	sentReplies  map[sentReply]bool
	sentReleases map[evidence.ReleaseID]bool
	sentPoints   uint64
}

func formatRegion(index int) string { return fmt.Sprintf("r%03d", index) }

// newCluster returns a cluster without processes. regionCount is at least heldRegionCount.
func newCluster(seed uint64, regionCount, siteCount int, log io.Writer) *cluster {
	c := &cluster{simulator: &simulator{random: rand.New(rand.NewPCG(seed, 0)), log: log}, counts: map[string]int{}}
	c.network.NetworkVersion = transport.NewestVersion
	for index := range storeNodeCount {
		c.storeNames = append(c.storeNames, fmt.Sprint("store-", index))
	}
	for index, name := range c.storeNames {
		c.addStoreNode(c.addHost(transport.RoleStore, name, index))
		c.network.Stores = append(c.network.Stores, config.StorePeer{Name: name, Region: formatRegion(index)})
	}
	for index := range regionCount * coordinatorsPerRegion {
		regionIndex := index / coordinatorsPerRegion
		node := &coordinatorNode{host: c.addHost(transport.RoleCoordinator, fmt.Sprint(formatRegion(regionIndex), "-c", index%coordinatorsPerRegion), regionIndex)}
		node.peer = entry.Peer{Peer: transport.Peer{Name: node.Name}, Region: node.Region, BackupRegion: formatRegion((regionIndex + 1) % regionCount)}
		for offset := range heldRegionCount {
			node.peer.HeldRegions = append(node.peer.HeldRegions, formatRegion((regionIndex-offset+regionCount)%regionCount))
		}
		if regionIndex == len(c.network.Regions) {
			c.network.Regions = append(c.network.Regions, config.Region{Name: node.Region})
		}
		c.network.Regions[regionIndex].Coordinators = append(c.network.Regions[regionIndex].Coordinators, config.CoordinatorPeer{Name: node.Name})
		node.startRole = func(p *process) { c.startCoordinator(node, p) }
		c.coordinators = append(c.coordinators, node)
	}
	for index := range siteCount {
		regionIndex := index % regionCount
		standby := c.coordinators[(regionIndex+1)%regionCount*coordinatorsPerRegion+index/regionCount%coordinatorsPerRegion]
		h := &hospital{
			name: fmt.Sprintf("site-%05d", index), versions: getDatasets()[index%datasetCount], budgetLimit: unlimitedBudget, importedVersion: 1,
			routes:      append(slices.Clone(c.coordinators[regionIndex*coordinatorsPerRegion:][:coordinatorsPerRegion]), standby),
			sentReplies: map[sentReply]bool{}, sentReleases: map[evidence.ReleaseID]bool{},
		}
		h.node = h.newNode(c.addHost(transport.RoleSite, h.name, regionIndex))
		c.hospitals = append(c.hospitals, h)
	}
	return c
}

func (c *cluster) addHost(role transport.Role, name string, regionIndex int) *host {
	added := &host{simulator: c.simulator, Identity: transport.Identity{Role: role, Name: name, Region: formatRegion(regionIndex)}, regionIndex: regionIndex}
	c.hosts = append(c.hosts, added)
	return added
}

// runScenario starts every process, and runs scenario once the cluster is ready. It returns the first violation.
func (c *cluster) runScenario(scenario func(*task)) (violation error) {
	c.topology = mesh.NewTopology(&c.network)
	driver, isDone := &host{simulator: c.simulator}, false
	driver.startRole = func(p *process) {
		p.startTask(func(t *task) {
			if c.waitUntilReady(t) {
				scenario(t)
			}
			isDone = true
		})
	}
	defer func() {
		if cause := recover(); cause != nil {
			violation = fmt.Errorf("panic at %v: %v\n%s", c.now, cause, debug.Stack())
		}
	}()
	for _, h := range append(slices.Clip(c.hosts), driver) {
		h.startProcess()
	}
	for !isDone && c.violation == nil {
		c.runNextEvent()
	}
	violation, c.log = c.violation, nil
	driver.killProcess()
	for _, h := range c.hosts {
		h.killProcess()
	}
	return violation
}

// pollUntil reports a violation of liveness unless condition holds within recoveryTimeout.
func (t *task) pollUntil(description string, condition func() bool) bool {
	for deadline := t.now + recoveryTimeout; !t.isDead && !condition(); t.sleep(100 * time.Millisecond) {
		if t.now >= deadline {
			t.reportViolation("liveness", "without faults, %s within %v", description, recoveryTimeout)
		}
	}
	return !t.isDead
}

func (c *cluster) waitUntilReady(t *task) bool {
	return t.pollUntil("a store node did not recover", func() bool {
		return !slices.ContainsFunc(c.stores, func(n *storeNode) bool { return n.hasLostDisk || !n.current.acceptor.IsRecovered() })
	}) && t.pollUntil("a site did not register its newest version and attach all its streams", func() bool {
		return !slices.ContainsFunc(c.hospitals, func(h *hospital) bool {
			return h.registeredVersion < h.importedVersion || h.node.process == nil || len(h.node.current.attached) < len(h.routes)
		})
	})
}

func (c *cluster) waitForResults(t *task) bool {
	return t.pollUntil("a query or read did not end", func() bool { return c.openCount == 0 })
}
