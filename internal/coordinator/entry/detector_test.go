package entry

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/liveness"
	"tolvera.example/oncopool/internal/testbed/require"
)

const detectorPollInterval = 250 * time.Millisecond

// detectorFixture is an entry with three regions of one relay and minOutageSiteCount sites each.
type detectorFixture struct {
	*Machine
	t     *testing.T
	sites *roster.Roster
	now   time.Duration
	// isStoreSilent keeps the witnesses from responding. Otherwise they report no coordinator as silent.
	isStoreSilent bool
}

func newDetectorFixture(t *testing.T) *detectorFixture {
	f := &detectorFixture{t: t, sites: &roster.Roster{}, now: time.Minute}
	var peers []Peer
	for regionIndex := range 3 {
		region := fmt.Sprint("r", regionIndex)
		peers = append(peers, Peer{Peer: transport.Peer{Name: region + "-c0"}, Region: region})
		for siteIndex := range minOutageSiteCount {
			name := fmt.Sprint(region, "-s", siteIndex)
			f.sites.Sites = append(f.sites.Sites, &roster.Site{Name: name, Registration: wire.Registration{Region: region}})
			f.sites.EvidenceVersions = append(f.sites.EvidenceVersions, 0)
			f.sites.EmptyResults = append(f.sites.EmptyResults, evidence.SiteResult{Name: name, Region: region})
		}
	}
	f.sites.SiteTable, f.Machine = answer.NewSiteTable(f.sites.EmptyResults), NewMachine(Settings{}, peers)
	for regionIndex, peer := range peers {
		f.AddRelay(peer, discardingSender{}).latency.Initialize(20 * time.Millisecond)
		f.sendPresence(regionIndex, wire.Presence{Sites: f.listSiteNames(regionIndex)})
	}
	return f
}

func (f *detectorFixture) listSiteNames(regionIndex int) (names []string) {
	for _, site := range f.sites.Sites[regionIndex*minOutageSiteCount:][:minOutageSiteCount] {
		names = append(names, site.Name)
	}
	return names
}

func (f *detectorFixture) sendPresence(regionIndex int, presence wire.Presence) {
	require.NoError(f.t, f.Receive(f.relays[regionIndex], wire.KindPresence, wire.Marshal(presence), f.now))
}

func (f *detectorFixture) sendResponse(relay *RelayConn, response *wire.Response) {
	require.NoError(f.t, f.Receive(relay, wire.KindResponse, wire.AppendResponse(nil, response), f.now))
}

// runPoll advances the time by detectorPollInterval, and returns the coordinators that the witnesses are asked about.
func (f *detectorFixture) runPoll() []string {
	f.now += detectorPollInterval
	names, shouldAsk := f.Poll(f.sites, f.now)
	if shouldAsk && !f.isStoreSilent {
		f.AddWitnessReport(liveness.Report{NodeCount: 1}, f.now)
	}
	return names
}

// startQuery starts a query whose sites all abstain, except for those of the first region, whose relay does not respond.
func (f *detectorFixture) startQuery() *Query {
	q := &Query{Notify: func() {}, Query: backend.Query{
		Definition: definitions.NewSet(definition.DefaultDefinition()).Active, Profile: profile.Profile{CancerType: "LUAD"}, Timeout: 3 * time.Second,
	}}
	require.NoError(f.t, f.Admit(q, f.now))
	f.Start(q, f.sites, f.now)
	f.ConfirmRoster(q, f.sites, f.now)
	for index, sent := range q.requests {
		if sent.relay == f.relays[0] {
			continue
		}
		response := &wire.Response{QueryID: q.id, RequestIndex: uint64(index), ScatterID: 1}
		for position := range sent.siteIndexes {
			response.Items = wire.AppendItem(response.Items, position, wire.ItemReply, evidence.AppendReply(nil, &evidence.Reply{State: evidence.Abstained}))
		}
		f.sendResponse(sent.relay, response)
	}
	return q
}

func (f *detectorFixture) isFirstSiteOffline() bool { return f.now < f.trackedSites[0].offlineUntil }

func TestResponseToAnEarlierQueryDoesNotHideASilentRelay(t *testing.T) {
	f := newDetectorFixture(t)
	q, silent := f.startQuery(), f.relays[0]
	f.now += 50 * time.Millisecond
	f.sendResponse(silent, &wire.Response{QueryID: q.id + 1, ScatterID: 1})
	for startedAt := f.now; !slices.Contains(f.runPoll(), silent.Name); {
		if progress := f.advanceQuery(q, f.now); progress.WakeAt == 0 || f.now-startedAt > time.Second {
			t.Fatalf("after %v the progress is %+v, and the witnesses were not asked about %s", f.now-startedAt, progress, silent.Name)
		}
	}
}

func TestUnresponsiveRegionIsNoOutageDuringAnOverload(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		f := newDetectorFixture(t)
		names := f.listSiteNames(0)
		f.sendPresence(0, wire.Presence{Sites: names, SilentSites: names, UnresponsiveSites: names})
		for range 2 * offlineDelay / detectorPollInterval {
			if isOverloaded {
				f.overloadEndsAt = f.now + time.Second
			}
			f.runPoll()
		}
		if actual := f.isFirstSiteOffline(); actual == isOverloaded {
			t.Errorf("with isOverloaded %t, isFirstSiteOffline is %t", isOverloaded, actual)
		}
	}
}

// The queries that wait for the sites of an outage can overload the entry, which must not prolong their wait.
func TestOnlyAnOverloadThatSoonFollowsTheSilenceHidesAnOutage(t *testing.T) {
	for overloadDelay, expected := range map[time.Duration]bool{500 * time.Millisecond: false, 1500 * time.Millisecond: true} {
		f := newDetectorFixture(t)
		names, silentSince := f.listSiteNames(0), f.now
		for f.now < silentSince+offlineDelay {
			if f.now == silentSince+gather.MinSiteTimeout {
				f.sendPresence(0, wire.Presence{Sites: names, SilentSites: names, UnresponsiveSites: names})
			}
			if f.now >= silentSince+overloadDelay {
				f.overloadEndsAt = f.now + time.Second
			}
			f.runPoll()
		}
		if actual := f.isFirstSiteOffline(); actual != expected {
			t.Errorf("with an overload after %v, isFirstSiteOffline is %t", overloadDelay, actual)
		}
	}
}

// The site may have attached to a coordinator on the other side of the partition.
func TestIsolatedEntryAwaitsAnOfflineSiteAgain(t *testing.T) {
	for _, isIsolated := range []bool{false, true} {
		f := newDetectorFixture(t)
		f.sendPresence(0, wire.Presence{Sites: f.listSiteNames(0)[1:]})
		for range offlineDelay/detectorPollInterval + 1 {
			f.runPoll()
		}
		require.Equal(t, f.isFirstSiteOffline(), true)
		f.isStoreSilent = isIsolated
		// Every relay responds, and the open query makes the entry ask the witnesses.
		f.sendResponse(f.relays[0], &wire.Response{QueryID: f.startQuery().id, ScatterID: 1})
		for range (maxRecoveryTime + 2*time.Second) / detectorPollInterval {
			f.runPoll()
		}
		if actual := f.isFirstSiteOffline(); actual == isIsolated {
			t.Errorf("with isIsolated %t, isFirstSiteOffline is %t", isIsolated, actual)
		}
	}
}

func TestSiteBehindASilentRelayIsNoStraggler(t *testing.T) {
	const elapsed = 105 * time.Millisecond
	for _, hasRelayResponded := range []bool{true, false} {
		n := newBenchmarkNetwork(t)
		q := &Query{Query: n.query, Notify: func() {}}
		require.NoError(t, n.Admit(q, n.now))
		n.Start(q, n.sites, n.now)
		for index := range q.sites[1:] {
			q.sites[index+1].isReported = true
		}
		q.unreportedCount, q.sites[0].boundKind = 1, wire.ItemBound // A third region can give the bound.
		if hasRelayResponded {
			q.requests[q.routes.paths[0][0].planIndex].scatterID = 1
		}
		if actual := q.hasOnlyStragglers(n.now + elapsed); actual != hasRelayResponded {
			t.Errorf("with hasRelayResponded %t, hasOnlyStragglers is %t", hasRelayResponded, actual)
		}
	}
}

// After a partition that separated a region and its backup region, no presence changes, so only time can end the verdict.
func TestOfflineSitesWithWorkingStreamsBecomeOnline(t *testing.T) {
	f := newDetectorFixture(t)
	f.runPoll()
	for _, site := range f.trackedSites[:minOutageSiteCount] {
		site.workedAt, site.offlineUntil = f.now-2*offlineDelay, f.now+maxRecoveryTime
	}
	for range 1 + stalePresenceTime/detectorPollInterval {
		f.runPoll()
	}
	if f.isFirstSiteOffline() {
		t.Errorf("a site with a working stream is offline for a further %v", f.trackedSites[0].offlineUntil-f.now)
	}
}

// The refusals during an outage of the store must not fail the queries that begin after it and need a failed site.
func TestOnlyARefusalDuringAQueryInvalidatesItsTimeouts(t *testing.T) {
	for refusalDelay, expected := range map[time.Duration]bool{-100 * time.Millisecond: true, 100 * time.Millisecond: false} {
		f := newDetectorFixture(t)
		q := f.startQuery()
		f.queryCount++
		f.Finish(&Query{}, f.now+refusalDelay) // It was never admitted.
		if actual := f.areTimeoutsValid(q, 0); actual != expected {
			t.Errorf("with a refusal after %v, areTimeoutsValid is %t", refusalDelay, actual)
		}
	}
}

func TestRejoiningSiteHasTimeToAttach(t *testing.T) {
	f := newDetectorFixture(t)
	runPolls := func(duration time.Duration) {
		for range duration / detectorPollInterval {
			f.runPoll()
		}
	}
	complete := f.sites
	f.runPoll()
	f.sites = &roster.Roster{Sites: complete.Sites[1:]}
	f.sendPresence(0, wire.Presence{Sites: []string{complete.Sites[1].Name, complete.Sites[2].Name}})
	runPolls(2 * offlineDelay)
	f.sites = complete
	runPolls(offlineDelay - detectorPollInterval)
	require.Equal(t, f.isFirstSiteOffline(), false)
	runPolls(offlineDelay)
	require.Equal(t, f.isFirstSiteOffline(), true)
}
