package attestations

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// pollPeriod is below the delay after which a client hedges.
	pollPeriod   = 300 * time.Millisecond
	pollInterval = 100 * time.Millisecond
	// pollTimeout lets a request pass over the silent coordinators of a region and of its backup region.
	pollTimeout = 500 * time.Millisecond
)

// CallFunc is mesh.Node.Call.
type CallFunc func(ctx context.Context, coordinatorName string, kind transport.Kind, request, result any) error

// CollectStatements returns the state of request at each of sites, in their order.
func CollectStatements(
	ctx context.Context, call CallFunc, network *config.Network, request wire.AttestationRequest, sites []evidence.SiteResult,
) []client.SiteAttestation {
	results, resultsByRegion := make([]client.SiteAttestation, len(sites)), map[string][]*client.SiteAttestation{}
	for index := range sites {
		region := sites[index].Region
		results[index] = client.SiteAttestation{Site: sites[index].Name, IsPending: true}
		resultsByRegion[region] = append(resultsByRegion[region], &results[index])
	}
	var regions sync.WaitGroup
	endsAt := time.Now().Add(pollPeriod)
	for region, pending := range resultsByRegion {
		regions.Go(func() {
			for relays := listRelays(network, region); ; time.Sleep(pollInterval) {
				pollRelays(ctx, call, relays, request, pending)
				pending = slices.DeleteFunc(pending, func(result *client.SiteAttestation) bool { return !result.IsPending })
				if len(pending) == 0 || time.Now().After(endsAt) {
					return
				}
			}
		})
	}
	regions.Wait()
	return results
}

// listRelays returns the coordinators that the sites of a region dial, in an order on which all collectors agree.
func listRelays(network *config.Network, regionName string) []config.CoordinatorPeer {
	region := network.FindRegion(regionName)
	if region == nil {
		return nil
	}
	if backup := network.FindRegion(region.BackupRegion); backup != nil {
		return slices.Concat(region.Coordinators, backup.Coordinators)
	}
	return region.Coordinators
}

// pollRelays sets each of results to what the first relay with a connection to its site reports.
func pollRelays(
	ctx context.Context, call CallFunc, relays []config.CoordinatorPeer, request wire.AttestationRequest, results []*client.SiteAttestation,
) {
	unreported := map[string]*client.SiteAttestation{}
	for _, result := range results {
		*result, unreported[result.Site] = client.SiteAttestation{Site: result.Site, Problem: problemOffline}, result
	}
	for _, relay := range relays {
		var reports []client.SiteAttestation
		callContext, cancel := context.WithTimeout(ctx, pollTimeout)
		// After an error the next relay is asked.
		_ = call(callContext, relay.Name, wire.KindPollAttestations, Poll{request, slices.Collect(maps.Keys(unreported))}, &reports)
		cancel()
		for _, report := range reports {
			if result := unreported[report.Site]; result != nil {
				*result = report
				delete(unreported, report.Site)
			}
		}
		if len(unreported) == 0 {
			return
		}
	}
}
