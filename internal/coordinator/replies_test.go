package coordinator

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen"
)

// Indexes of the sites of region r1, which is not the region of cluster.submit's entry.
const (
	rareHolder = sitesPerRegion + iota
	largeSite
	smallSite
	emptySite
)

const (
	suggestion = answer.StatusSuggestion
	escalation = answer.StatusInsufficientEvidence
)

func markMissing(reason evidence.Reason, siteIndexes ...int) map[int]evidence.Reason {
	missing := map[int]evidence.Reason{}
	for _, index := range siteIndexes {
		missing[index] = reason
	}
	return missing
}

func TestEverySiteIsAskedOncePerPathAndEveryCoordinatorReadsTheAnswer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		saved := c.submit(rareProfile)
		c.requireAnswer(saved, expectation{suggestion, "complete", nil, 100 * time.Millisecond})
		time.Sleep(queryTimeout)
		for _, site := range c.sites {
			if askCount := site.askCount.Load(); askCount != 2 {
				t.Errorf("%s received %d asks, expected one on each path", site.identity.Name, askCount)
			}
		}
		for _, coordinator := range c.coordinators {
			if read, err := coordinator.entry.Get(c.ctx, saved.queryID); err != nil || !bytes.Equal(read.AnswerJSON(), saved.record.AnswerJSON()) {
				t.Errorf("%s returned another answer, or the error %v", coordinator.identity.Name, err)
			}
		}
		if _, err := c.coordinators[0].entry.Get(c.ctx, "unknown"); !errors.Is(err, backend.ErrNotFound) {
			t.Errorf("Get of an unknown id returned %v, expected ErrNotFound", err)
		}
	})
}

func TestSilentSiteIsAwaitedOnlyIfItCanChangeTheAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		siteIndex int
		expected  expectation
	}{
		"no cases":   {emptySite, expectation{status: suggestion, closedBy: "complete", maxLatency: 150 * time.Millisecond}},
		"few cases":  {smallSite, expectation{status: suggestion, closedBy: "stable", maxLatency: 300 * time.Millisecond}},
		"many cases": {largeSite, expectation{status: escalation, closedBy: "deadline", maxLatency: gatherDeadline + storeRoundTrip}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(_ *testing.T, c *cluster) {
				c.sites[test.siteIndex].setAskHandler(ignoreAsk)
				test.expected.missing = markMissing(evidence.ReasonLate, test.siteIndex)
				c.requireAnswer(c.submit(commonProfile), test.expected)
			})
		})
	}
}

func TestLateReplyOfDecisiveSiteIsIncluded(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.sites[rareHolder].setAskHandler(func(ask receivedAsk) { ask.sendReplyAfter(1800 * time.Millisecond) })
		c.requireFullAnswer(c.submit(rareProfile), gatherDeadline)
	})
}

func TestStalledReplyIsRequestedAgain(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.sites[rareHolder].setAskHandler(func(ask receivedAsk) {
			if ask.attempt < 2 {
				ask.sendReplyAfter(5 * time.Second)
			} else {
				ask.sendReply()
			}
		})
		c.requireFullAnswer(c.submit(rareProfile), 250*time.Millisecond)
	})
}

func TestDuplicateAndChangingRepliesCountOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		// The gather stays open until the changing site has replied over each of its three streams.
		c.sites[0].setAskHandler(func(ask receivedAsk) { ask.sendReplyAfter(1500 * time.Millisecond) })
		changing := c.sites[rareHolder]
		changing.register(func() { changing.version = 3 })
		changing.setAskHandler(func(ask receivedAsk) {
			version := map[string]uint64{"r1-c0": 1, "r1-c1": 3, "r2-c0": 2}[ask.conn.Peer().Name]
			ask.reply = buildReply(changing.identity.Name, version, "PAAD", 24)
			ask.sendReplyAfter(600 * time.Millisecond)
			ask.sendReplyAfter(600 * time.Millisecond)
		})
		saved := c.submit(rareProfile)
		c.requireFullAnswer(saved, gatherDeadline)
		if actual, expected := saved.record.Inputs.Sites[rareHolder].Reply, buildReply(changing.identity.Name, 3, "PAAD", 24); !isReceivedFormOf(actual, expected) {
			t.Errorf("kept %+v, expected the newest version %+v", actual, expected)
		}
	})
}

func TestInvalidReplyIsExcludedVisibly(t *testing.T) {
	changePacket := func(change func(*evidence.Packet)) func(receivedAsk) {
		return func(ask receivedAsk) { change(&ask.reply.Packet); ask.sendReply() }
	}
	runCluster(t, func(t *testing.T, c *cluster) {
		for name, onAsk := range map[string]func(receivedAsk){
			"more courses than patients": changePacket(func(p *evidence.Packet) { p.Responders[0] = 1000 }),
			"negative count":             changePacket(func(p *evidence.Packet) { p.NonResponders[2] = -1 }),
			"below the floor":            changePacket(func(p *evidence.Packet) { p.PatientCount = 2 }),
			"wrong therapy list":         changePacket(func(p *evidence.Packet) { p.Responders = p.Responders[:5] }),
			"empty":                      func(ask receivedAsk) { ask.sendBytes(nil) },
			"oversized": func(ask receivedAsk) {
				ask.sendBytes(append(evidence.AppendReply(nil, &ask.reply), make([]byte, 1<<16)...))
			},
		} {
			t.Log(name)
			c.sites[smallSite].setAskHandler(onAsk)
			saved := c.submit(commonProfile)
			c.requireAnswer(saved, expectation{suggestion, "complete", markMissing(evidence.ReasonInvalidReply, smallSite), promptLatency})
			if !bytes.Contains(saved.record.AnswerJSON(), []byte(`"invalid_reply"`)) {
				t.Errorf("the answer does not name the reason: %s", saved.record.AnswerJSON())
			}
		}
	})
}

func TestSiteCannotReplyForAnotherSite(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.sites[rareHolder].setAskHandler(ignoreAsk)
		// Both sites receive the same ask id from their relay.
		c.sites[emptySite].setAskHandler(func(ask receivedAsk) {
			ask.sendReply()
			ask.reply = buildReply(c.sites[rareHolder].identity.Name, 1, "PAAD", 24)
			for _, ask.id = range []uint64{ask.id, ask.id + 1, ask.id - 1} {
				ask.sendReply()
			}
		})
		saved := c.submit(rareProfile)
		c.requireAnswer(saved, expectation{escalation, "deadline", markMissing(evidence.ReasonLate, rareHolder), queryTimeout})
		if state := saved.record.Inputs.Sites[emptySite].State; state != evidence.Abstained {
			t.Errorf("the second reply of one ask changed the site's state to %d", state)
		}
	})
}

func TestReplyToAnUnsentRequestIsCounted(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		for expectedCount := range 2 {
			c.sites[emptySite].setAskHandler(func(ask receivedAsk) {
				ask.sendReply()
				ask.id += uint64(expectedCount) // 0 is a duplicate reply
				ask.sendReply()
			})
			c.requireFullAnswer(c.submit(commonProfile), promptLatency)
			if count, err := testutil.GatherAndCount(c.coordinators[2].registry, "oncopool_unrequested_replies_total"); count != expectedCount || err != nil {
				t.Fatalf("%d series and the error %v, expected %d", count, err, expectedCount)
			}
		}
	})
}

func TestRepeatsToASilentSiteAreCapped(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const queryCount = 100
		c.sites[emptySite].setAskHandler(ignoreAsk)
		for range queryCount {
			c.requireFullAnswer(c.submit(commonProfile), promptLatency)
		}
		if askCount := c.sites[emptySite].askCount.Load(); askCount > 2*queryCount+64 {
			t.Errorf("%d queries caused %d asks", queryCount, askCount)
		}
	})
}

// isReceivedFormOf compares every field, including the encoding and text that an entry keeps with a packet.
func isReceivedFormOf(actual, sent evidence.Reply) bool {
	expected, err := new(evidence.ReplyParser).Parse(evidence.AppendReply(nil, &sent), len(sent.Packet.Responders))
	if err == nil && actual.Packet.Rendered != nil {
		frozen.PrerenderPacket(&expected.Packet)
	}
	return err == nil && reflect.DeepEqual(actual, *expected)
}
