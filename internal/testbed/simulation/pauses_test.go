package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	// The failed region has about 6% of the patients, so the evidence coverage often depends on one further site.
	pauseRegionCount, pauseSiteCount = 17, 68
	// These are the benchmark's conditions. A small network has minPausedSiteCount paused sites on average.
	offlinePercent, pauseShare, minPausedSiteCount = 2, 0.01, 2.0
	minPauseDuration, maxPauseDuration             = 200 * time.Millisecond, 10 * time.Second
	// A query's first requests reach every site within firstRequestTime.
	firstRequestTime = 150 * time.Millisecond
	// A site has attached within maxRestartTime of its region's return.
	maxRestartTime = 1500 * time.Millisecond
	// peakEntryRate is the number of queries a second at each of the benchmark's entries.
	peakEntryRate = 200.0 / 60
	// maxMedianIncrease allows for a majority of the store that is 40 ms further away, and not for a further round trip to a relay.
	maxMedianIncrease = 60 * time.Millisecond
)

type sitePause struct {
	siteIndex        int
	startsAt, endsAt time.Duration
}

// scheduleSiteFaults stops offlinePercent of the sites outside the failed regions, and pauses each other one independently for duration.
func (c *cluster) scheduleSiteFaults(duration time.Duration, failedRegionIndexes ...int) (pauses []sitePause) {
	share, logRatio := max(pauseShare, minPausedSiteCount/float64(len(c.hospitals))), math.Log(float64(maxPauseDuration/minPauseDuration))
	meanGap := float64(maxPauseDuration-minPauseDuration) / logRatio * (1 - share) / share
	offlineCount := len(c.hospitals) * offlinePercent / 100
	for _, index := range c.random.Perm(len(c.hospitals)) {
		node := c.hospitals[index].node
		if slices.Contains(failedRegionIndexes, node.regionIndex) {
			continue
		}
		if offlineCount > 0 {
			offlineCount, node.hadFault = offlineCount-1, true
			node.killProcess()
			continue
		}
		for start := time.Duration(meanGap * c.random.ExpFloat64()); start < duration; {
			end := start + time.Duration(float64(minPauseDuration)*math.Exp(logRatio*c.random.Float64()))
			pauses, node.hadFault = append(pauses, sitePause{index, c.now + start, c.now + end}), true
			c.schedule(start, func() { node.setPaused(true) })
			c.schedule(end, func() { node.setPaused(false) })
			start = end + time.Duration(meanGap*c.random.ExpFloat64())
		}
	}
	return pauses
}

// needsPausedSite reports whether the closing rule requires the query of result to wait, if only the paused sites are late and every bound is tight.
func (c *cluster) needsPausedSite(result *response, pauses []sitePause, offlineRegionIndexes ...int) bool {
	inputs, profileIndex := *result.record.Inputs, c.queries[slices.IndexFunc(c.queries, func(q *query) bool { return q.ID == result.queryID })].profileIndex
	inputs.Sites = slices.Clone(inputs.Sites)
	for index := range inputs.Sites {
		site := &inputs.Sites[index]
		site.CanReply = slices.ContainsFunc(pauses, func(pause sitePause) bool {
			return pause.siteIndex == index && pause.startsAt < result.sentAt+firstRequestTime && result.sentAt < pause.endsAt
		})
		if site.CanReply {
			site.Reply = evidence.Reply{Reason: evidence.ReasonLate}
		} else if slices.Contains(offlineRegionIndexes, c.hospitals[index].node.regionIndex) {
			site.Reply = evidence.Reply{Reason: evidence.ReasonOffline}
		}
		site.Bound = evidence.RoundUpToStep(int(c.hospitals[index].versions[0].counts[profileIndex].patientCount))
	}
	return answer.Decide(&inputs).ShouldWait
}

// pausedOutage holds the results of runPausedOutage.
type pausedOutage struct {
	// earlier precede the outage. From settleTime on, needing need a paused site and others do not. whileDown are the others before the return.
	earlier, needing, others, whileDown []*response
}

// runPausedOutage fails regions for 8 s while other sites pause, and requires that no query fails.
func runPausedOutage(t *testing.T, kind outageKind, failedRegionIndexes ...int) (run pausedOutage) {
	const warmUpTime, outageTime, returnTime = 6 * time.Second, 8 * time.Second, 4 * time.Second
	c := newCluster(*firstSeed, max(*regionCount, pauseRegionCount), max(*siteCount, pauseSiteCount), nil)
	c.tuning.SecondPathRate = new(0.0) // as at the peak
	o := &outage{cluster: c, kind: kind}
	// The entries get their rate at the peak, so under a lower load fewer of them get any.
	var avoided []*coordinatorNode
	entryCount := min(int(*outageRate/peakEntryRate), len(c.coordinators))
	for _, index := range c.random.Perm(len(c.coordinators))[entryCount:] {
		avoided = append(avoided, c.coordinators[index])
	}
	rate := peakEntryRate * float64(len(c.coordinators))
	var responses []*response
	var pauses []sitePause
	var startedAt time.Duration
	require.NoError(t, c.runScenario(func(driver *task) {
		driver.sleep(4 * time.Second)
		pauses = c.scheduleSiteFaults(warmUpTime+outageTime+returnTime, failedRegionIndexes...)
		driver.sleep(warmUpTime / 2)
		run.earlier, startedAt = c.sendLoad(driver, rate, warmUpTime/2, avoided...), c.now
		o.scheduleSteps(c.listRegionHosts(failedRegionIndexes...), 0, outageTime)
		responses = c.sendLoad(driver, rate, outageTime+returnTime, append(avoided, o.listAffectedCoordinators()...)...)
		c.waitForResults(driver)
	}))
	requireNoFailure(t, responses, startedAt)
	// An answer can include sites that returned while its query waited.
	wasRegionAbsent := func(result *response) bool { return result.sentAt < startedAt+outageTime+maxRestartTime }
	for _, result := range responses {
		switch {
		case result.err != nil || result.sentAt < startedAt+settleTime:
		case slices.Contains(c.repeatedSaveKeys, answerKeyPrefix+result.queryID): // TestOutageFailsNoQuery limits these.
		case c.needsPausedSite(result, pauses), wasRegionAbsent(result) && c.needsPausedSite(result, pauses, failedRegionIndexes...):
			run.needing = append(run.needing, result)
		case result.sentAt < startedAt+outageTime:
			run.whileDown = append(run.whileDown, result)
			fallthrough
		default:
			run.others = append(run.others, result)
		}
	}
	return run
}

func TestOutageDelaysOnlyQueriesThatNeedAPausedSite(t *testing.T) {
	for name, regionIndexes := range map[string][]int{"region": {failedRegionIndex}, "region and backup": {failedRegionIndex, failedRegionIndex + 1}} {
		for _, kind := range outageKinds {
			// Two regions of the small network lack the coverage whatever a paused site does.
			if len(regionIndexes) > 1 && *siteCount < referenceSiteCount {
				continue
			}
			t.Run(name+"/"+kind.name, func(t *testing.T) {
				t.Parallel()
				run := runPausedOutage(t, kind, regionIndexes...)
				before, down := summarizeLatency(run.earlier).median, summarizeLatency(run.whileDown).median
				t.Logf("%d queries need a paused site; the median was %v before the outage, and %v during it", len(run.needing), before, down)
				if down > before+maxMedianIncrease {
					t.Errorf("the median rose by %v, expected at most %v", down-before, maxMedianIncrease)
				}
				require.NoError(t, checkOutageLatency(t, run.others))
			})
		}
	}
}

// Over 1% of the queries lack the evidence coverage without a paused site, and so wait for it.
func TestKnownIssueOutageMakesQueriesWaitForPausedSites(t *testing.T) {
	t.Parallel()
	run := runPausedOutage(t, findOutageKind("pause"), failedRegionIndex)
	require.KnownIssue(t, checkOutageLatency(t, append(run.needing, run.others...)) != nil, false, true)
}

// The site replays one profile at once, and its first release of the other waits for the disk. Some deadlines fall into that time.
func TestSiteThatResumesAsTheWaitEndsFailsNoQuery(t *testing.T) {
	for name, tuning := range map[string]config.RelayTuning{"two paths": {}, "one path": {SecondPathRate: new(0.0)}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(*firstSeed, 3, datasetCount, nil)
			c.tuning = tuning
			site := c.hospitals[0].node
			var responses []*response
			require.NoError(t, c.runScenario(func(driver *task) {
				driver.sleep(4 * time.Second)
				c.submitQuery(c.coordinators[0], c.newQuery(0))
				c.waitForResults(driver)
				site.hadFault, site.extraSyncTime = true, 60*time.Millisecond
				site.setPaused(true)
				c.schedule(2300*time.Millisecond, func() { site.setPaused(false) })
				for range 300 {
					q := c.newQuery(drawChoice(c.simulator, 0, rareIndex))
					responses = append(responses, c.submitQuery(drawChoice(c.simulator, c.coordinators...), q))
					driver.sleep(10 * time.Millisecond)
				}
				c.waitForResults(driver)
			}))
			requireNoFailure(t, responses, responses[0].sentAt)
		})
	}
}
