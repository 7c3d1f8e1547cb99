package localcluster

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// launch initializes the new nodes. Unless isCreateOnly is set, it then starts all nodes, waits for them and writes the manifest.
func (c *Cluster) launch(ctx context.Context, isCreateOnly bool) error {
	c.Manifest.Tokens, c.Manifest.RequesterTokens = c.plan.Tokens, c.plan.RequesterTokens
	c.isResume = !slices.ContainsFunc(c.processes, func(p *process) bool { return !p.isInitialized() })
	stores, coordinators, sites := c.listProcesses(manifest.RoleStore), c.listProcesses(manifest.RoleCoordinator), c.listProcesses(manifest.RoleSite)
	c.report("Starting %d store nodes, %d coordinators and %d sites in %s", len(stores), len(coordinators), len(sites), c.directory)
	if !c.plan.Options.IsUnpinned {
		network, err := config.LoadDistributedNetwork(filepath.Join(c.directory, config.NetworkFileName))
		if err != nil {
			return err
		}
		assignCores(c.processes, listCores(), listEntries(network))
	}

	// No node runs during the imports, because each new site would change every coordinator's roster.
	if err := c.importCases(ctx, sites); err != nil {
		return err
	}
	if err := initializeProcesses(ctx, stores, initializeStore); err != nil {
		return err
	}
	if err := initializeProcesses(ctx, coordinators, func(context.Context, *process) error { return nil }); err != nil {
		return err
	}
	if isCreateOnly {
		return nil
	}
	if err := forEachProcess(ctx, c.processes, func(_ context.Context, p *process) error { return p.start() }); err != nil {
		return err
	}
	if err := c.waitUntilReady(ctx, c.processes, probeReadiness); err != nil {
		return err
	}
	if err := c.waitUntilReady(ctx, c.listRecovered(manifest.RoleCoordinator), c.newRoutingProbe(c.listRecovered(manifest.RoleSite))); err != nil {
		return err
	}

	offlineSites := slices.DeleteFunc(sites, func(p *process) bool { return !p.Offline })
	stopProcesses(offlineSites)
	for _, p := range offlineSites {
		p.PID = 0
	}
	return c.Manifest.Write(c.directory)
}

func initializeStore(ctx context.Context, p *process) error { return p.runSubcommand(ctx, 1, "init") }

// importCases initializes each site that has never run.
func (c *Cluster) importCases(ctx context.Context, sites []*process) error {
	newSites := slices.DeleteFunc(slices.Clone(sites), (*process).isInitialized)
	if len(newSites) == 0 {
		return nil
	}
	if c.Manifest.Synthetic != nil {
		startedAt := time.Now()
		if err := c.writeSyntheticCases(newSites); err != nil {
			return err
		}
		c.report("Generated the cases of %d sites in %.1f s", len(newSites), time.Since(startedAt).Seconds())
	}
	// Starting with the largest imports keeps every core busy until the end.
	sizes := map[*process]int64{}
	for _, p := range newSites {
		if info, err := os.Stat(p.caseFile); err == nil {
			sizes[p] = info.Size()
		}
	}
	slices.SortStableFunc(newSites, func(a, b *process) int { return cmp.Compare(sizes[b], sizes[a]) })
	startedAt := time.Now()
	// Concurrent imports share the cores, because threads that wait for one cost CPU time and memory.
	procCount := max(runtime.GOMAXPROCS(0)/len(newSites), 1)
	err := initializeProcesses(ctx, newSites, func(ctx context.Context, p *process) error {
		return p.runSubcommand(ctx, procCount, "import", listImportArguments(p.caseFile)...)
	})
	if err == nil {
		c.report("Imported %d sites in %.1f s", len(newSites), time.Since(startedAt).Seconds())
	}
	return err
}

// listImportArguments passes SITE.toml as the mapping of SITE.csv, if it exists.
func listImportArguments(caseFile string) []string {
	mappingFile := strings.TrimSuffix(caseFile, filepath.Ext(caseFile)) + ".toml"
	if _, err := os.Stat(mappingFile); errors.Is(err, fs.ErrNotExist) {
		return []string{caseFile}
	}
	return []string{caseFile, "--mapping", mappingFile}
}

func (c *Cluster) writeSyntheticCases(sites []*process) error {
	network, err := newSyntheticNetwork(c.plan.Options.Topology)
	if err != nil {
		return err
	}
	var names []string
	for _, p := range sites {
		names = append(names, p.Name)
	}
	selected, err := network.SelectSites(names)
	if err != nil {
		return err
	}
	return synth.WriteCaseFiles(c.Manifest.CasesDir, selected, 0)
}

// initializeProcesses calls initialize for each node that has never run.
func initializeProcesses(ctx context.Context, processes []*process, initialize func(context.Context, *process) error) error {
	return forEachProcess(ctx, processes, func(ctx context.Context, p *process) error {
		if p.isInitialized() {
			return nil
		}
		// The node has never run, so any data is from an interrupted initialization.
		if err := os.RemoveAll(p.DataDir); err != nil {
			return err
		}
		if err := initialize(ctx, p); err != nil {
			return err
		}
		// If a power loss removed the marker, the next run would delete the node's data.
		return durable.WriteFile(p.getMarkerPath(), nil, 0o600)
	})
}

// forEachProcess calls visit in the order of processes, once for each core at a time, until a call fails.
func forEachProcess(ctx context.Context, processes []*process, visit func(context.Context, *process) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, p := range processes {
		group.Go(func() error {
			if err := groupContext.Err(); err != nil {
				return err
			}
			return visit(groupContext, p)
		})
	}
	err := group.Wait()
	return cmp.Or(ctx.Err(), err)
}

func (p *process) getMarkerPath() string {
	return filepath.Join(filepath.Dir(p.ConfigFile), initializedFileName)
}

func (p *process) isInitialized() bool {
	_, err := os.Stat(p.getMarkerPath())
	return !os.IsNotExist(err)
}
