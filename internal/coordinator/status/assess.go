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
	// maxEvidenceAge is a monthly refresh with two weeks to spare.
	maxEvidenceAge = 45 * day
	// maxBackupDelay is how long a site's newest evidence may lack a backup.
	maxBackupDelay = day
	// maxStoreBackupAge is a daily backup with half a day to spare.
	maxStoreBackupAge = 36 * time.Hour
)

// addSiteConnections takes each site's shortest round trip in reports, and what the site has reported to those coordinators.
func addSiteConnections(sites []client.SiteStatus, indexByName map[string]int, reports map[string]probe.Report) {
	for _, report := range reports {
		for name, roundTrip := range report.RoundTrips {
			if index, isSite := indexByName[name]; isSite && roundTrip > 0 {
				roundTripMS := probe.CeilMilliseconds(roundTrip)
				sites[index].RoundTripMS = min(cmp.Or(sites[index].RoundTripMS, roundTripMS), roundTripMS)
			}
		}
		for name, own := range report.Status.Sites {
			if index, isEnrolled := indexByName[name]; isEnrolled {
				sites[index].Release, sites[index].LastBackupAt, sites[index].RefreshFailed = own.Release, convertUnixTime(own.BackedUpAt), own.HasRefreshFailed
			}
		}
	}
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
		node.LastBackupAt = convertUnixTime(health.LastBackupUnixSeconds)
		addResponse(node, hasResponded)
	}
	for index := range view.Coordinators {
		node := &view.Coordinators[index]
		report, hasResponded := results.Coordinators[node.Name]
		node.Release = report.Status.Release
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
		isStalled[node.Name] = node.StallShare >= problemStallShare
		if node.Reachable {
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

// AssessView sets each node's Problem, Warning and Conditions from its other fields, and sorts the sites and the slow links worst first.
func AssessView(view *client.NetworkStatus, now time.Time) {
	slices.SortFunc(view.SlowLinks, func(a, b client.LinkStatus) int {
		return cmp.Or(cmp.Compare(b.RoundTripMS, a.RoundTripMS), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	view.SlowLinks = view.SlowLinks[:min(len(view.SlowLinks), maxSlowLinkCount)]
	for _, nodes := range [...][]client.NodeStatus{view.Stores, view.Coordinators} {
		for index := range nodes {
			node := &nodes[index]
			node.Problem, node.Warning, node.Conditions = summarizeConditions(listNodeConditions(*node, now))
		}
	}
	for index := range view.Sites {
		site := &view.Sites[index]
		warnings := listSiteWarnings(*site, view.Coordinators, now)
		site.Problem, site.Warning, site.Conditions = summarizeConditions(listSiteProblems(*site), warnings)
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

// HideEscalations removes the counts that depend on which sites hold a profile.
func HideEscalations(view *client.NetworkStatus) {
	for index := range view.Sites {
		view.Sites[index].EscalationsLastHour, view.Sites[index].EscalationsLastWeek = nil, nil
	}
}

// condition is a text with whether it applies.
type condition struct {
	isMet bool
	text  string
}

func listMetConditions(conditions []condition) (texts []string) {
	for _, candidate := range conditions {
		if candidate.isMet {
			texts = append(texts, candidate.text)
		}
	}
	return texts
}

// summarizeConditions returns the first of problems, the first of warnings, and all of both.
func summarizeConditions(problems, warnings []string) (problem, warning string, conditions []string) {
	return cmp.Or(problems...), cmp.Or(warnings...), slices.Concat(problems, warnings)
}

// listNodeConditions returns both lists worst first.
func listNodeConditions(node client.NodeStatus, now time.Time) (problems, warnings []string) {
	switch {
	case !node.Reachable:
		return []string{"unreachable"}, nil
	case node.Unresponsive:
		return []string{fmt.Sprintf("no response within %v", probe.Timeout)}, nil
	}
	slowDisk := fmt.Sprintf("slow disk: fsync takes %d ms", node.SyncMS)
	stalled := fmt.Sprintf("stalled for %.0f%% of the last %v", 100*node.StallShare, probe.StallWindow)
	problems = listMetConditions([]condition{
		{node.Recovering, "recovering; its /readyz says what it waits for"},
		{node.DiskLow && node.DiskFreeMiB < problemFreeMiB, fmt.Sprintf("disk nearly full: %d MiB free", node.DiskFreeMiB)},
		{node.SyncMS >= problemSyncMS, slowDisk},
		{node.StallShare >= problemStallShare, stalled},
	})
	return problems, listMetConditions([]condition{
		{node.SyncMS >= warningSyncMS && node.SyncMS < problemSyncMS, slowDisk},
		{node.DiskLow && node.DiskFreeMiB >= problemFreeMiB, fmt.Sprintf("disk space low: %d MiB free", node.DiskFreeMiB)},
		{node.StallShare >= warningStallShare && node.StallShare < problemStallShare, stalled},
		{!node.LastBackupAt.IsZero() && now.Sub(node.LastBackupAt) > maxStoreBackupAge, "backup old"},
	})
}

// listSiteProblems returns why answers lack a site, worst first.
func listSiteProblems(site client.SiteStatus) []string {
	return listMetConditions([]condition{
		{!site.Online, "offline"},
		{site.Paused, "paused"},
		{site.DiskFailing, "disk failing"},
		{site.NeedsImport, "needs import"},
		{site.LacksDefinition, "lacks definition"},
		{site.Late, "late"},
		{site.Budget == client.BudgetSpent, "budget spent"},
	})
}

// describeSiteProblem returns the worst problem of site, or "".
func describeSiteProblem(site client.SiteStatus) string { return cmp.Or(listSiteProblems(site)...) }

// lacksBackup is false for a site that has not reported, and so has no Release.
func lacksBackup(site client.SiteStatus, now time.Time) bool {
	return site.Release != "" && site.LastBackupAt.Before(site.ImportedAt) && now.Sub(site.ImportedAt) > maxBackupDelay
}

// hasOtherRelease reports whether site runs a release that no coordinator does. An unreported release is not compared.
func hasOtherRelease(site client.SiteStatus, coordinators []client.NodeStatus) bool {
	isReported := func(node client.NodeStatus) bool { return node.Release != "" }
	isSame := func(node client.NodeStatus) bool { return node.Release == site.Release }
	return site.Release != "" && slices.ContainsFunc(coordinators, isReported) && !slices.ContainsFunc(coordinators, isSame)
}

func listSiteWarnings(site client.SiteStatus, coordinators []client.NodeStatus, now time.Time) []string {
	isRarelyHeard := site.HeardLastHour != nil && *site.HeardLastHour < minHeardShare
	return listMetConditions([]condition{
		{site.RoundTripMS > gather.MaxAwaitedLatency.Milliseconds(), "slow link"},
		{site.Budget == client.BudgetLow, "budget low"},
		{isRarelyHeard && describeSiteProblem(site) == "", "often missing"},
		{site.RefreshFailed, "refresh failed"},
		{site.EvidenceVersion > 0 && now.Sub(site.ImportedAt) > maxEvidenceAge, "evidence old"},
		{lacksBackup(site, now), "backup old"},
		{hasOtherRelease(site, coordinators), "release differs"},
	})
}
