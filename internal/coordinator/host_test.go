package coordinator

import (
	"fmt"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
)

// listRegionNodes returns the coordinators and sites of a region, which share a host in these tests.
func (c *cluster) listRegionNodes(regionIndex int) []*testNode {
	nodes := []*testNode{c.coordinators[2*regionIndex].testNode, c.coordinators[2*regionIndex+1].testNode}
	for _, site := range c.sites[regionIndex*sitesPerRegion:][:sitesPerRegion] {
		nodes = append(nodes, site.testNode)
	}
	return nodes
}

// slowDownFirstRegion makes the relay of r0 report a high latency to the entry, as the backlog after an outage does.
func (c *cluster) slowDownFirstRegion(entryIndex int) {
	for _, site := range c.sites[:sitesPerRegion] {
		site.addAskDelay(300 * time.Millisecond)
	}
	for range 300 {
		c.startQuery(entryIndex, c.newQuery(rareProfile))
		time.Sleep(20 * time.Millisecond)
	}
	for _, site := range c.sites[:sitesPerRegion] {
		site.setAskHandler(receivedAsk.sendReply)
	}
}

// recoverFromEarlierFault leaves only r0-c1 with a high latency, because it relays nothing after the fault.
func (c *cluster) recoverFromEarlierFault(entryIndex int) {
	c.coordinators[0].pause()
	c.slowDownFirstRegion(entryIndex)
	c.coordinators[0].resume()
	time.Sleep(offlineTime)
	for range 100 {
		c.requireFullAnswer(<-c.startQuery(entryIndex, c.newQuery(rareProfile)), queryTimeout)
	}
}

// hostTopology has 80 ms between coordinators. remoteEntryIndex is in neither r0 nor its backup region.
var hostTopology = topology{regionCount: 4, sitesPerRegion: sitesPerRegion, coordinatorDelay: 15 * time.Millisecond}

const remoteEntryIndex = 5

// allowOfflineSites returns expected, with those of its missing sites offline that are so in actual.
func allowOfflineSites(actual outcome, expected expectation) expectation {
	for index := range expected.missing {
		if actual.err == nil && actual.record.Inputs.Sites[index].Reason == evidence.ReasonOffline {
			expected.closedBy, expected.missing[index] = actual.record.ClosedBy, evidence.ReasonOffline
		}
	}
	return expected
}

func TestEveryAttemptIsAnsweredFromTheStartOfAHostOutage(t *testing.T) {
	for name, prepare := range map[string]func(*cluster, int){
		"healthy before": func(*cluster, int) {},
		"slow before":    (*cluster).slowDownFirstRegion,
		"earlier fault":  (*cluster).recoverFromEarlierFault,
	} {
		// The shorter timeouts are what a client has left for its first and second hedge.
		for _, timeout := range []time.Duration{queryTimeout, 2400 * time.Millisecond, 1800 * time.Millisecond} {
			t.Run(fmt.Sprintf("%s, timeout %v", name, timeout), func(t *testing.T) {
				runTopology(t, hostTopology, func(_ *testing.T, c *cluster) {
					c.makeFirstSiteDecisive()
					prepare(c, remoteEntryIndex)
					for _, node := range c.listRegionNodes(0) {
						node.pause()
					}
					failedAt := time.Now()
					var results []<-chan outcome
					for range 20 {
						query := c.newQuery(rareProfile)
						query.Timeout = timeout
						results = append(results, c.startQuery(remoteEntryIndex, query))
						time.Sleep(100 * time.Millisecond)
					}
					for index, result := range results {
						actual, expected := <-result, expectation{escalation, "deadline", markMissing(evidence.ReasonLate, 0, 1, 2, 3), timeout}
						// A site counts as offline 3 s after its last reply, which may precede the outage by its delay.
						if endedAt := time.Duration(index)*100*time.Millisecond + actual.latency; endedAt > 2700*time.Millisecond {
							expected = allowOfflineSites(actual, expected)
						}
						c.requireAnswer(actual, expected)
					}
					time.Sleep(time.Until(failedAt.Add(offlineTime)))
					c.requireAnswer(<-c.startQuery(remoteEntryIndex, c.newQuery(rareProfile)),
						expectation{escalation, "complete", markMissing(evidence.ReasonOffline, 0, 1, 2, 3), promptLatency})
				})
			})
		}
	}
}

func TestEarlierFaultDoesNotDelayTheBackupRegion(t *testing.T) {
	runTopology(t, hostTopology, func(t *testing.T, c *cluster) {
		c.makeFirstSiteDecisive()
		c.recoverFromEarlierFault(remoteEntryIndex)
		c.coordinators[0].kill()
		c.coordinators[1].pause()
		time.Sleep(100 * time.Millisecond)
		actual := <-c.startQuery(remoteEntryIndex, c.newQuery(rareProfile))
		if actual.err != nil || actual.record.Decision.Status != suggestion || actual.latency > promptLatency {
			t.Errorf("error %v after %v, expected a suggestion within %v", actual.err, actual.latency, promptLatency)
		}
	})
}

func TestUnreachableRegionThatCannotMatterCostsNoFurtherRoundTrip(t *testing.T) {
	const coordinatorRoundTrip = 80 * time.Millisecond
	runTopology(t, topology{regionCount: 6, sitesPerRegion: 1, coordinatorDelay: hostTopology.coordinatorDelay}, func(_ *testing.T, c *cluster) {
		// Its total alone would fail the coverage, so the entry needs its bound for the profile.
		site := c.sites[0]
		site.register(func() { site.version++; site.patientCounts = map[string]int{"LUAD": 4, "COAD": 2000} })
		time.Sleep(offlineTime)
		var unloaded outcome
		for range 30 {
			unloaded = <-c.startQuery(remoteEntryIndex, c.newQuery(commonProfile))
		}
		c.coordinators[0].pause()
		c.coordinators[1].pause()
		c.requireAnswer(<-c.startQuery(remoteEntryIndex, c.newQuery(commonProfile)),
			expectation{suggestion, "stable", markMissing(evidence.ReasonShed, 0), unloaded.latency + coordinatorRoundTrip})
		c.requireFullAnswer(<-c.startQuery(remoteEntryIndex, c.newQuery(commonProfile)), promptLatency)
	})
}

func TestRegionWhoseSitesReturnOneByOneDelaysNoQuery(t *testing.T) {
	runTopology(t, hostTopology, func(t *testing.T, c *cluster) {
		c.makeFirstSiteDecisive()
		for _, node := range c.listRegionNodes(0) {
			node.kill()
		}
		time.Sleep(offlineTime)
		c.coordinators[0].start()
		c.coordinators[1].start()
		// Each site prolongs the recovery of the relays, and the decisive one is the last.
		const interval = 2500 * time.Millisecond
		for index, site := range c.sites[:sitesPerRegion] {
			time.AfterFunc(time.Duration(sitesPerRegion-index)*interval, site.start)
		}
		for _, result := range c.sendLoad(rareProfile, 5, (sitesPerRegion+1)*interval, remoteEntryIndex) {
			if actual := <-result; actual.err != nil || actual.latency > promptLatency {
				t.Fatalf("error %v after %v, expected an answer within %v", actual.err, actual.latency, promptLatency)
			}
		}
		c.requireFullAnswer(<-c.startQuery(remoteEntryIndex, c.newQuery(rareProfile)), promptLatency)
	})
}

func TestStallOfTheStoreDuringAHostOutageFailsNoQuery(t *testing.T) {
	runTopology(t, hostTopology, func(t *testing.T, c *cluster) {
		c.makeFirstSiteDecisive()
		for _, node := range c.listRegionNodes(0) {
			node.pause()
		}
		time.AfterFunc(5*time.Second, c.store.pause)
		time.AfterFunc(6300*time.Millisecond, c.store.resume)
		if counts := c.countResults(c.sendLoad(rareProfile, 10, 9*time.Second, remoteEntryIndex)); len(counts) != 1 || counts[escalation] == 0 {
			t.Errorf("results are %v, expected only escalations", counts)
		}
	})
}
