package relay

import (
	"fmt"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestLateRepliesShareResponses(t *testing.T) {
	const siteCount, firstDelay, spacing = 20, 3 * siteRoundTrip, time.Millisecond
	for name, test := range map[string]struct {
		hasSilentSite bool
		maxDeferral   time.Duration
	}{
		"the last reply is not deferred":       {false, 0},
		"a silent site delays only by a flush": {true, gather.RetransmissionGrace},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			var names []string
			for index := range siteCount {
				names = append(names, fmt.Sprint("site-", index))
				site := f.attachSite(names[index], 1)
				site.onRequest = func(id uint64) { site.sendReply(id, firstDelay+time.Duration(index)*spacing) }
			}
			if test.hasSilentSite {
				names = append(names, "silent")
				f.attachSite("silent", 1).onRequest = ignoreRequest
			}
			sent := f.sendGather(wire.SlotFirstPath, wire.ModeFirstRound, names...)
			f.advanceTime(gatherTime)
			f.requireStatus(sent, 0, wire.ItemReply, firstDelay)
			for position := range siteCount {
				f.requireStatus(sent, position, wire.ItemReply, firstDelay+(siteCount-1)*spacing+test.maxDeferral)
			}
			// One reports that all are late, one has the first reply, and one the others.
			require.Equal(t, len(sent.responses), 3)
		})
	}
}

func TestDeferredReplyIsSentBeforeItsGatherExpires(t *testing.T) {
	f := newFixture(t)
	f.attachSite("silent", 1).onRequest = ignoreRequest
	for name, delay := range map[string]time.Duration{"first": gatherTime - time.Millisecond, "second": gatherTime - time.Microsecond} {
		site := f.attachSite(name, 1)
		site.onRequest = func(id uint64) { site.sendReply(id, delay) }
	}
	sent := f.sendGather(wire.SlotFirstPath, wire.ModeFirstRound, "first", "second", "silent")
	f.advanceTime(gatherTime)
	f.sendGather(wire.SlotFirstPath, wire.ModeFirstRound, "silent")
	f.requireStatus(sent, 1, wire.ItemReply, gatherTime)
}
