// Package timing records where the time of a slow query went, and explains it.
//
// A record must not show which sites hold a profile. It has no profile, bound, error text or content of
// a reply, and it lists every late site, whether or not the query needed it.
package timing

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/probe"
	"tolvera.example/oncopool/internal/method/gather"
)

const (
	// SlowQuery is the duration from which a query is recorded: one and a half times the target for the slowest 1%.
	SlowQuery = 300 * time.Millisecond
	// LateResponse is the wait from which a site or relay that did respond is listed: twice the longest planned path.
	LateResponse = 200 * time.Millisecond

	maxSiteCount  = 64
	maxRelayCount = 8
)

// The values of client.Timing.Result.
const (
	ResultAnswered  = "answered"
	ResultEscalated = "escalated"
	ResultFailed    = "failed"
)

// The values of client.SiteTiming.Hop.
const (
	HopEntry     = "entry"
	HopRelayLink = "relay_link"
	HopRelay     = "relay"
	HopSiteLink  = "site_link"
	HopSite      = "site"
	HopOffline   = "offline"
)

// completeTiming adds to an entry's own observations what the probes after the query show, and the conclusions.
func completeTiming(timing *client.Timing, storeNames []string, results probe.Results) {
	own := results.Coordinators[timing.Entry]
	sumStalls := func(coordinator string) int64 {
		end := timing.ReceivedAt.Add(time.Duration(timing.TotalMS) * time.Millisecond)
		return results.Coordinators[coordinator].SumStalls(timing.ReceivedAt, end).Milliseconds()
	}
	timing.EntryStallMS = sumStalls(timing.Entry)
	for index := range timing.LateRelays {
		relay := &timing.LateRelays[index]
		relay.StallMS, relay.RoundTripMS = sumStalls(relay.Relay), probe.CeilMilliseconds(own.RoundTrips[relay.Relay])
	}
	for index := range timing.LateSites {
		site := &timing.LateSites[index]
		report, hasReport := results.Coordinators[site.Relay]
		site.RoundTripMS = probe.CeilMilliseconds(report.RoundTrips[site.Site])
		// A stalled process also lengthens the hops on both of its sides, so the stalls come first.
		switch isInTransit := 2*site.TransitMS > site.WaitMS; {
		case site.Hop == HopOffline:
		case 3*timing.EntryStallMS > site.WaitMS:
			site.Hop = HopEntry
		case 3*sumStalls(site.Relay) > site.WaitMS, isInTransit && !hasReport && 2*own.RoundTrips[site.Relay] < probe.Timeout:
			site.Hop = HopRelay
		case isInTransit:
			site.Hop = HopRelayLink
		case site.RoundTripMS > gather.MaxAwaitedLatency.Milliseconds() && !site.Replied, 2*site.RoundTripMS > site.WaitMS-site.TransitMS:
			site.Hop = HopSiteLink
		default:
			site.Hop = HopSite
		}
	}
	for _, name := range storeNames {
		health, hasResponded := results.Stores[name]
		timing.Stores = append(timing.Stores, client.NodeStatus{
			Name: name, Reachable: hasResponded, RoundTripMS: probe.CeilMilliseconds(own.RoundTrips[name]), SyncMS: probe.CeilMilliseconds(health.LongestSync),
		})
	}
	slices.SortStableFunc(timing.LateSites, func(a, b client.SiteTiming) int { return cmp.Compare(b.WaitMS, a.WaitMS) })
	slices.SortStableFunc(timing.LateRelays, func(a, b client.RelayTiming) int { return cmp.Compare(b.WaitMS, a.WaitMS) })
	timing.Cause, timing.LateSiteCount = describeCause(timing), len(timing.LateSites)
	timing.LateSites, timing.LateRelays = timing.LateSites[:min(len(timing.LateSites), maxSiteCount)], timing.LateRelays[:min(len(timing.LateRelays), maxRelayCount)]
	timing.ReceivedAt = timing.ReceivedAt.UTC().Truncate(time.Millisecond)
}

func describeCause(timing *client.Timing) string {
	storeMS := timing.StoreReadMS + timing.SaveMS
	// The sites are asked during the store read, so that time is theirs too if they took much longer.
	siteMS := timing.GatherMS + min(timing.StoreReadMS, timing.GatherMS)
	switch longest := max(timing.RequestMS, timing.AdmissionMS, storeMS, siteMS, timing.ComputeMS); {
	case timing.Result == ResultEscalated && timing.TotalMS < SlowQuery.Milliseconds():
		return cmp.Or(describeLateSites(timing), "no site was late; the answer lists those that refused")
	case 3*timing.EntryStallMS > timing.TotalMS:
		return fmt.Sprintf("entry %s did not run for %d ms (paused, or short of CPU)", timing.Entry, timing.EntryStallMS)
	case longest == siteMS:
		return cmp.Or(describeLateSites(timing), "the gather, although no site was late")
	case longest == storeMS:
		return describeStore(timing)
	case longest == timing.AdmissionMS:
		return fmt.Sprintf("entry %s queued the query behind earlier ones", timing.Entry)
	case longest == timing.RequestMS:
		return fmt.Sprintf("entry %s waited for the client's request, or for the store to check its token and limit", timing.Entry)
	}
	return fmt.Sprintf("entry %s computed the answer slowly", timing.Entry)
}

// describeLateSites names the hops of the sites that took at least half as long as the slowest, which is the first.
func describeLateSites(timing *client.Timing) string {
	// A late reply that ended the gather explains it better than the sites that the answer did without.
	isEndedByReply := timing.Result == ResultAnswered && slices.ContainsFunc(timing.LateSites, func(site client.SiteTiming) bool {
		return site.Replied && 2*site.WaitMS >= timing.LateSites[0].WaitMS
	})
	var causes []string
	for _, site := range timing.LateSites {
		if isEndedByReply && !site.Replied || site.Replied && 2*site.WaitMS < timing.LateSites[0].WaitMS {
			continue
		}
		if cause := describeHop(timing.Entry, site); !slices.Contains(causes, cause) {
			causes = append(causes, cause)
		}
	}
	const maxCauseCount = 4
	if len(causes) > maxCauseCount {
		causes = append(causes[:maxCauseCount], fmt.Sprintf("and %d more", len(causes)-maxCauseCount))
	}
	return strings.Join(causes, "; ")
}

func describeHop(entry string, site client.SiteTiming) string {
	switch site.Hop {
	case HopEntry:
		return "entry " + entry + " was slow"
	case HopRelayLink:
		return "the link from " + entry + " to " + site.Relay + " was slow"
	case HopRelay:
		return "relay " + site.Relay + " was slow"
	case HopSiteLink:
		return "the link from " + site.Relay + " to site " + site.Site + " was slow"
	case HopOffline:
		return "site " + site.Site + " was offline"
	}
	return "site " + site.Site + " was slow"
}

func describeStore(timing *client.Timing) string {
	causes, limit := []string{"the store was slow"}, max(timing.StoreReadMS, timing.SaveMS)/4
	for _, node := range timing.Stores {
		switch {
		case !node.Reachable:
			causes = append(causes, node.Name+" did not respond")
		case node.SyncMS > max(limit, node.RoundTripMS):
			causes = append(causes, fmt.Sprintf("the disk of %s took %d ms", node.Name, node.SyncMS))
		case node.RoundTripMS > 2*limit:
			causes = append(causes, fmt.Sprintf("the link from %s to %s took %d ms", timing.Entry, node.Name, node.RoundTripMS))
		}
	}
	return strings.Join(causes, "; ")
}
