package simulation

import (
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/transport"
)

var rareIndex = slices.IndexFunc(profiles, func(p profile.Profile) bool { return p.CancerType == "PAAD" && p.Stage == "I" })

// Each fault leaves every site healthy, so the checker rejects any escalation. It starts
// at each phase of a query and lasts until just before or after that query's deadline.
func TestFaultOfTheNetworkSavesNoEscalation(t *testing.T) {
	for name, setFault := range map[string]func(c *cluster, isActive bool){
		"paused entry": func(c *cluster, isActive bool) { c.coordinators[0].setPaused(isActive) },
		"entry's region is cut off": func(c *cluster, isActive bool) {
			for _, h := range c.hosts {
				if h.partitionID = 0; isActive && h.regionIndex == 0 {
					h.partitionID = 1
				}
			}
		},
		"sites cannot reserve budget": func(c *cluster, isActive bool) {
			for _, node := range c.stores {
				node.setPaused(isActive)
			}
			for _, h := range c.hospitals {
				if isActive {
					h.node.current.ledger.SuspectResume() // forfeits the block
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(24) {
				start, duration := time.Duration(seed%8)*25*time.Millisecond, time.Duration(1500+seed/8*350)*time.Millisecond
				c := newCluster(seed, 3, datasetCount, nil)
				var retry *response
				violation := c.runScenario(func(driver *task) {
					driver.sleep(4 * time.Second)
					q := c.newQuery(rareIndex)
					c.submitQuery(c.coordinators[0], q)
					driver.sleep(start)
					setFault(c, true)
					driver.sleep(duration)
					setFault(c, false)
					driver.sleep(queryTimeout)
					retry = c.submitQuery(c.coordinators[0], q)
					c.waitForResults(driver)
				})
				if violation != nil || retry.err != nil || retry.record.Decision.Status != answer.StatusSuggestion {
					t.Fatalf("fault after %v for %v: the violation is %v and the retry gave %v, expected a suggestion", start, duration, violation, retry)
				}
			}
		})
	}
}

// Region 0 is unreachable for the whole query, and region 2 for a part of it. The entry then lacks most
// coordinators for that time, and saves nothing. Only without the overlap is it an outage of region 0, which gives an escalation.
func TestOverlappingPartitionsSaveNoEscalation(t *testing.T) {
	for seed := range uint64(6) {
		overlap := time.Duration(seed) * 375 * time.Millisecond
		c := newCluster(seed, 3, datasetCount, nil)
		setPartitions := func(partitionIDs ...int) {
			for _, h := range c.hosts {
				if h.Role != transport.RoleStore {
					h.partitionID, h.hadFault = partitionIDs[h.regionIndex], h.regionIndex == 0
				}
			}
		}
		var actual *response
		violation := c.runScenario(func(driver *task) {
			driver.sleep(4 * time.Second)
			setPartitions(1, 0, 1)
			actual = c.submitQuery(c.coordinators[2], c.newQuery(rareIndex))
			driver.sleep(overlap)
			setPartitions(1, 0, 0)
			c.waitForResults(driver)
		})
		isErrorExpected := overlap > 0
		if violation != nil || (actual.err != nil) != isErrorExpected || actual.err == nil && actual.record.Decision.HasFigures() {
			t.Errorf("overlap %v: the violation is %v and the result %v, expected an escalation, or an error after an overlap", overlap, violation, actual)
		}
	}
}

// These are the faults that seed 43,657 drew when it saved an escalation. The test lists them, because a seed's
// schedule changes with the product's messages. Region 0 is unreachable from region 1 for a whole query, and the entry's side
// has most coordinators for about half of it. The sites of region 0 are healthy, so the checker rejects an escalation for them.
func TestScheduleOfOverlappingPartitionsSavesNoEscalation(t *testing.T) {
	const millisecond, faultsEndAt = time.Millisecond, 3000 * time.Millisecond
	faults := []struct {
		start, duration time.Duration
		hostNames       []string
		partitionID     int
		lossProbability float64
	}{
		{230 * millisecond, 10944 * millisecond, []string{"r002-c0"}, 0, 0.02},
		{803 * millisecond, 1808 * millisecond, []string{"store-1", "r001-c0", "r001-c1", "site-00001", "site-00004", "site-00007", "site-00010"}, 2, 0},
		{1126 * millisecond, 10203 * millisecond, []string{"site-00005"}, 2, 0},
		{1170 * millisecond, 1060 * millisecond, []string{"r002-c0", "r002-c1"}, 2, 0},
		{1339 * millisecond, 746 * millisecond, []string{"site-00007"}, 0, 0.02},
		{2198 * millisecond, 6594 * millisecond, []string{"r000-c1"}, 1, 0},
	}
	profileIndex := slices.IndexFunc(profiles, func(p profile.Profile) bool { return p.CancerType == "PAAD" && p.Stage == "III" })
	// Run 0 has the query's original start. The others start it up to 400 ms later.
	for run := range uint64(41) {
		c := newCluster(43_657+run, 3, 11, nil)
		submittedAt := (773 + 10*time.Duration(run)) * millisecond
		var first, retry *response
		violation := c.runScenario(func(driver *task) {
			for _, injected := range faults {
				for _, h := range c.hosts {
					if !slices.Contains(injected.hostNames, h.Name) {
						continue
					}
					setConditions := func(partitionID int, lossProbability float64) {
						if h.hadFault = true; injected.partitionID != 0 {
							h.partitionID = partitionID
						} else {
							h.lossProbability = lossProbability
						}
					}
					c.schedule(injected.start, func() { setConditions(injected.partitionID, injected.lossProbability) })
					end := injected.start + injected.duration + c.drawDuration(injected.duration/8)
					c.schedule(min(end, faultsEndAt), func() { setConditions(0, 0) })
				}
			}
			q, entry := c.newQuery(profileIndex), c.findCoordinator("r001-c0")
			driver.sleep(submittedAt)
			first = c.submitQuery(entry, q)
			driver.sleep(recoveryTimeout)
			retry = c.submitQuery(entry, q)
			c.waitForResults(driver)
		})
		if violation != nil || retry.err != nil || retry.record.Decision.Status != answer.StatusSuggestion {
			t.Errorf("query at %v: the violation is %v, the result %v and that of the retry %v, expected a suggestion for the retry", submittedAt, violation, first, retry)
		}
	}
}
