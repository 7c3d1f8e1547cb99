package status

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/probe"
	"tolvera.example/oncopool/internal/method/gather"
)

// The thresholds of warnings and problems. docs/monitoring.md lists them.
const (
	minHeardShare     = 0.9
	slowLinkRoundTrip = 200 * time.Millisecond
	maxSlowLinkCount  = 20
	warningSyncMS     = 50
	problemSyncMS     = 1000
	problemFreeMiB    = 1024
	warningStallShare = 0.1
	problemStallShare = 0.5
)

// addSiteMeasurements sums the coordinators' histories, and takes each site's shortest round trip.
func addSiteMeasurements(sites []client.SiteStatus, reports map[string]probe.Report, now time.Time) {
	for index := range sites {
		site := &sites[index]
		var total probe.SiteHistory
		for _, report := range reports {
			history := report.History[site.Name]
			total.Hour.Add(history.Hour)
			total.Week.Add(history.Week)
			total.LastSeenAt = max(total.LastSeenAt, history.LastSeenAt)
			if roundTrip := probe.CeilMilliseconds(report.RoundTrips[site.Name]); roundTrip > 0 {
				site.RoundTripMS = min(cmp.Or(site.RoundTripMS, roundTrip), roundTrip)
			}
		}
		site.HeardLastHour, site.HeardLastWeek = computeShare(total.Hour), computeShare(total.Week)
		if site.Online {
			total.LastSeenAt = now.Unix()
		}
		if total.LastSeenAt != 0 {
			site.LastSeenAt = time.Unix(total.LastSeenAt, 0).UTC()
		}
	}
}

// computeShare rounds down to 0.001. It returns nil without answers.
func computeShare(tally probe.Tally) *float64 {
	if tally.AnswerCount == 0 {
		return nil
	}
	return new(float64(1000*tally.HeardCount/tally.AnswerCount) / 1000)
}

func addNodeMeasurements(view *client.NetworkStatus, results probe.Results) {
	addResponse := func(node *client.NodeStatus, hasResponded bool) {
		node.RoundTripMS = probe.CeilMilliseconds(results.Coordinators[view.Coordinator].RoundTrips[node.Name])
		// Without a round trip the node was not connected yet when the probes were sent.
		node.Unresponsive = !hasResponded && node.RoundTripMS > 0
	}
	for index := range view.Stores {
		node := &view.Stores[index]
		health, hasResponded := results.Stores[node.Name]
		node.SyncMS, node.Recovering = probe.CeilMilliseconds(health.TypicalSync), health.IsRecovering
		node.DiskFreeMiB, node.DiskLow = health.FreeBytes>>20, health.IsLow()
		if health.LastBackupUnixSeconds != 0 {
			node.LastBackupAt = time.Unix(health.LastBackupUnixSeconds, 0).UTC()
		}
		addResponse(node, hasResponded)
	}
	for index := range view.Coordinators {
		node := &view.Coordinators[index]
		report, hasResponded := results.Coordinators[node.Name]
		stalled := report.SumStalls(report.CreatedAt.Add(-probe.StallWindow), report.CreatedAt)
		node.StallShare = math.Round(100*stalled.Seconds()/probe.StallWindow.Seconds()) / 100
		addResponse(node, hasResponded)
		for peer, roundTrip := range report.RoundTrips {
			if roundTrip >= slowLinkRoundTrip {
				view.SlowLinks = append(view.SlowLinks, client.LinkStatus{From: node.Name, To: peer, RoundTripMS: probe.CeilMilliseconds(roundTrip)})
			}
		}
	}
}

// discountStalledCoordinators removes what their stalls explain: their slow links, and their reports of late sites.
func discountStalledCoordinators(view *client.NetworkStatus) {
	isStalled, hasHealthyRelay := map[string]bool{}, map[string]bool{}
	for _, node := range view.Coordinators {
		if isStalled[node.Name] = node.StallShare >= problemStallShare; node.Reachable {
			hasHealthyRelay[node.Region] = hasHealthyRelay[node.Region] || !isStalled[node.Name]
		}
	}
	view.SlowLinks = slices.DeleteFunc(view.SlowLinks, func(link client.LinkStatus) bool { return isStalled[link.From] || isStalled[link.To] })
	for index, site := range view.Sites {
		if isHealthy, hasRelay := hasHealthyRelay[site.Region]; hasRelay && !isHealthy {
			view.Sites[index].Late = false
		}
	}
}

// AssessView sets each node's Problem and Warning from its other fields, and sorts the sites and the slow links worst first.
func AssessView(view *client.NetworkStatus) {
	slices.SortFunc(view.SlowLinks, func(a, b client.LinkStatus) int {
		return cmp.Or(cmp.Compare(b.RoundTripMS, a.RoundTripMS), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	view.SlowLinks = view.SlowLinks[:min(len(view.SlowLinks), maxSlowLinkCount)]
	for _, nodes := range [...][]client.NodeStatus{view.Stores, view.Coordinators} {
		for index := range nodes {
			nodes[index].Problem, nodes[index].Warning = assessNode(nodes[index])
		}
	}
	for index, site := range view.Sites {
		view.Sites[index].Problem, view.Sites[index].Warning = describeSiteProblem(site), describeSiteWarning(site)
	}
	getRank := func(site client.SiteStatus) float64 {
		rank := *cmp.Or(site.HeardLastHour, new(1.0))
		if site.Problem != "" {
			return rank - 4
		} else if site.Warning != "" {
			return rank - 2
		}
		return rank
	}
	slices.SortStableFunc(view.Sites, func(a, b client.SiteStatus) int { return cmp.Compare(getRank(a), getRank(b)) })
}

func assessNode(node client.NodeStatus) (problem, warning string) {
	switch {
	case !node.Reachable:
		return "unreachable", ""
	case node.Unresponsive:
		return fmt.Sprintf("no response within %v", probe.Timeout), ""
	case node.Recovering:
		return "recovering; its /readyz says what it waits for", ""
	case node.DiskLow && node.DiskFreeMiB < problemFreeMiB:
		return fmt.Sprintf("disk nearly full: %d MiB free", node.DiskFreeMiB), ""
	case node.SyncMS >= warningSyncMS:
		warning = fmt.Sprintf("slow disk: fsync takes %d ms", node.SyncMS)
	case node.DiskLow:
		warning = fmt.Sprintf("disk space low: %d MiB free", node.DiskFreeMiB)
	case node.StallShare >= warningStallShare:
		warning = fmt.Sprintf("stalled for %.0f%% of the last %v", 100*node.StallShare, probe.StallWindow)
	}
	if node.SyncMS >= problemSyncMS || node.StallShare >= problemStallShare {
		return warning, ""
	}
	return "", warning
}

// describeSiteProblem returns why answers lack a site, or "".
func describeSiteProblem(site client.SiteStatus) string {
	switch {
	case !site.Online:
		return "offline"
	case site.Paused:
		return "paused"
	case site.DiskFailing:
		return "disk failing"
	case site.NeedsImport:
		return "needs import"
	case site.Late:
		return "late"
	case site.Budget == client.BudgetSpent:
		return "budget spent"
	}
	return ""
}

func describeSiteWarning(site client.SiteStatus) string {
	switch {
	case site.RoundTripMS > gather.MaxAwaitedLatency.Milliseconds():
		return "slow link"
	case site.Budget == client.BudgetLow:
		return "budget low"
	case site.HeardLastHour != nil && *site.HeardLastHour < minHeardShare && describeSiteProblem(site) == "":
		return "often missing"
	}
	return ""
}
