package main

const (
	simulationPackage = "./internal/testbed/simulation"
	followUpPackage   = "./internal/coordinator/followup"
	entryDirectory    = "internal/coordinator/entry/"
)

// removedFixes are builds in which a fault of the network decides an answer or a follow-up again. Each has
// the scenario of its bug, which random schedules draw too rarely. Without a promise, the test's own assertion must fail.
var removedFixes = []defect{
	{
		name: "backlog-counts-as-late", scenario: scenario{simulationPackage, "TestBacklogOfANarrowUplinkSavesNoEscalation"}, promise: "load",
		bug: []patch{
			{"internal/coordinator/relay/round.go", "case stream.getAdvanceTime(now) > m.getLateTime(s, stream, now) && state.isQueued(stream):", "case false:"},
			{"internal/coordinator/relay/stream.go", "if stream.hasAdvancingQueue(now) {", "if false {"},
			{"internal/coordinator/relay/window.go", "if w.isActive {\n\t\treturn w.size", "if false {\n\t\treturn w.size"},
		},
	},
	{
		name: "working-stream-not-asked", scenario: scenario{simulationPackage, "TestSiteIsAskedOnItsOnlyWorkingStream"}, promise: "load",
		bug: []patch{
			{entryDirectory + "reroute.go", "if !q.isWaiting || site.hasBacklog(now) {", "if true {"},
			{entryDirectory + "router.go", "rank += 4", "rank += 0"},
		},
	},
	{
		name: "returned-site-stays-offline", scenario: scenario{simulationPackage, "TestSiteThatReturnsBehindAFailedPathIsNotOffline"}, promise: "load",
		bug: []patch{
			{entryDirectory + "closing.go", "case m.mayHideReturn(site, q.startedAt, now):", "case false:"},
			{entryDirectory + "closing.go", "case site.mayHaveReturnedBefore(q.startedAt, now) &&", "case false &&"},
		},
	},
	{
		name: "returned-region-stays-offline", scenario: scenario{simulationPackage, "TestRegionThatReturnsBehindAFailedPathIsNotOffline"},
		bug: []patch{{entryDirectory + "detector.go", "if !m.witnesses.IsDownOrUnattached(peer.name, askedAt) {", "if false {"}},
	},
	{
		name: "unreachable-region-counts-as-down", scenario: scenario{simulationPackage, "TestRegionSchedules"}, promise: "load",
		bug: []patch{{entryDirectory + "detector.go", "case d.witnesses.IsDown(peer.name, now) && !d.witnesses.IsHeard(peer.name, now):", "case true:"}},
	},
	{
		name: "blocked-sync-counts-as-missing", scenario: scenario{simulationPackage, "TestBlockedSyncOfASiteSavesNoEscalation"}, promise: "load",
		bug: []patch{{"internal/site/ledger/commit.go", "CommitTimeout = 6 * time.Second", "CommitTimeout = 1500 * time.Millisecond"}},
	},
	{
		name: "failing-disk-broadens-consultation", scenario: scenario{"./internal/coordinator/consultation", "TestRegimensLeadOnlyWithEnoughPatients"},
		bug: []patch{{"internal/coordinator/consultation/levels.go", "return site.Reason == evidence.ReasonDimensionNeedsImport.String()",
			"return site.Reason == evidence.ReasonDimensionNeedsImport.String() || site.Reason == evidence.ReasonUnavailable.String()"}},
	},
	{
		name: "outdated-peer-is-served", scenario: scenario{"./internal/node", "TestPeerOfAnEarlierNetworkVersionIsRefused"},
		bug: []patch{{"internal/node/settings.go", "if !slices.Contains(transport.ListProtocols(networkVersion), protocol) {", "if slices.Contains([]string{}, protocol) {"}},
	},
	{
		name: "network-file-not-read-again", scenario: scenario{"./internal/node", "TestFailedLoadOfAnUnchangedNetworkFileIsRepeated"},
		bug: []patch{{"internal/node/settings.go", "network, err := config.LoadNodeNetwork(m.", "m.networkContent = content\nnetwork, err := config.LoadNodeNetwork(m."}},
	},
	{
		name: "follow-up-of-another-query", scenario: scenario{followUpPackage, "TestFollowUpOfAnUnrelatedQueryIsNotListed"},
		bug: []patch{{"internal/coordinator/api/followup.go", "return origin != nil", "return origin != nil || part != nil"}},
	},
	{
		name: "follow-up-spent-without-evidence", scenario: scenario{followUpPackage, "TestSiteThatReturnsAndRefusesDoesNotSpendTheFollowUp"},
		bug: []patch{{"internal/coordinator/followup/comparison.go", "current.IsHeard() || current.IsHeardDuplicate,", "current.State != evidence.Missing || current.IsHeardDuplicate,"}},
	},
	{
		name: "follow-up-outlives-block", scenario: scenario{followUpPackage, "TestBlockEndsAFollowUpThatNobodyReadsMeanwhile"},
		bug: []patch{{"internal/identity/auth/grant.go", "slices.ContainsFunc(laterBlocks, isGrantName)", "slices.ContainsFunc(laterBlocks[:0], isGrantName)"}},
	},
	{
		name: "follow-up-without-a-worker", scenario: scenario{followUpPackage, "TestAnyCoordinatorThatReachesTheSiteCompletesTheFollowUp"},
		bug: []patch{{"internal/coordinator/followup/worker.go", "(len(names) < candidateCount || isReady(w.Name))", "len(names) < candidateCount"}},
	},
}
