package faultrun

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"sync"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

// ledgerDirectoryName is where a site keeps its first releases, under its data directory.
const ledgerDirectoryName = "ledger"

// budgetReadings holds the successful readings of each site, oldest first.
type budgetReadings map[string][]history.Budget

// ReadBudget returns a site's response to GET /v1/budget.
func ReadBudget(ctx context.Context, site manifest.Node) (history.Budget, error) {
	return fetchBudget(ctx, site, io.Discard)
}

// fetchBudget also copies the response's header and body to transcript.
func fetchBudget(ctx context.Context, site manifest.Node, transcript io.Writer) (budget history.Budget, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, site.AdminURL+"/v1/budget", nil)
	if err != nil {
		return budget, err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return budget, err
	}
	defer response.Body.Close()
	fmt.Fprintln(transcript, response.Header)
	body, err := io.ReadAll(io.TeeReader(response.Body, transcript))
	if err != nil {
		return budget, err
	}
	if response.StatusCode != http.StatusOK {
		return budget, fmt.Errorf("the budget of %s has status %d", site.Name, response.StatusCode)
	}
	return budget, json.Unmarshal(body, &budget)
}

// readSites adds a reading of each site among nodes that can give one.
func (readings budgetReadings) readSites(ctx context.Context, nodes []manifest.Node) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, site := range nodes {
		if site.Role != manifest.RoleSite {
			continue
		}
		group.Go(func() {
			if budget, err := ReadBudget(ctx, site); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				readings[site.Name] = append(readings[site.Name], budget)
			}
		})
	}
	group.Wait()
}

// ReadSentPackets returns every packet that has reached a coordinator. The cluster
// must have been started with TraceReleases.
func ReadSentPackets(cluster *manifest.Manifest) (history.SentPackets, error) {
	var paths []string
	for _, coordinator := range cluster.ListNodes(manifest.RoleCoordinator) {
		settings, err := config.LoadCoordinator(coordinator.ConfigFile)
		if err != nil {
			return nil, err
		}
		if settings.Faults == nil || settings.Faults.ReleaseTraceFile == "" {
			return nil, fmt.Errorf("%s sets no faults.release_trace_file", coordinator.ConfigFile)
		}
		paths = append(paths, settings.Faults.ReleaseTraceFile)
	}
	return history.ReadReleaseTraces(paths)
}

// checkBudgets compares the packets sent with each running site's budget and log.
func (r *runner) checkBudgets(violations *history.Violations) (packetCount int, err error) {
	sent, err := ReadSentPackets(r.cluster.Manifest)
	if err != nil {
		return 0, err
	}
	for _, site := range r.shuffleNodes(manifest.RoleSite) {
		last, err := ReadBudget(r.ctx, site)
		if err != nil {
			return 0, err
		}
		reported := history.SiteBudget{Readings: append(r.budgets[site.Name], last)}
		if !r.isDiskReplaced[site.Name] {
			reported.Logged = map[[16]byte]bool{}
			if _, err := ledger.ReadEvents(filepath.Join(site.DataDir, ledgerDirectoryName), func(event *audit.Event) error {
				reported.Logged[event.ID] = true
				return nil
			}); err != nil {
				return 0, err
			}
		}
		history.CheckBudget(site.Name, sent, reported, violations)
		packetCount += len(sent[site.Name])
	}
	return packetCount, nil
}
