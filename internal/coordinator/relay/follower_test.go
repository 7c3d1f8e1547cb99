package relay

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

// batchSite answers each batch after siteRoundTrip, with the code and the reply that answer returns for each request.
type batchSite struct {
	*fakeSite
	answer   func(requestID uint64) (wire.ReplyCode, []byte)
	received []wire.BatchRequest
}

func newMessage(marker byte) []byte {
	return append(make([]byte, len(evidence.Token{})), byte(evidence.Abstained), marker)
}

func (f *fixture) attachBatchSite(name string) *batchSite {
	s := &batchSite{fakeSite: &fakeSite{fixture: f}}
	s.answer = func(uint64) (wire.ReplyCode, []byte) { return wire.CodeChanged, newMessage(0) }
	s.onSend = func(_ transport.Kind, payload []byte) {
		var ids []uint64
		require.NoError(f.t, wire.VisitBatch(payload, func(requestID uint64, request wire.BatchRequest) error {
			ids, s.received = append(ids, requestID), append(s.received, request)
			return nil
		}))
		s.requestTimes = append(s.requestTimes, f.now)
		s.sendMessage(wire.KindBatchReply, encodeBatchReply(ids, s.answer), siteRoundTrip)
	}
	s.stream = require.Value(f.Attach(name, &wire.AttachRequest{Incarnation: 1, AcceptsBatches: true}, s, f.now))
	s.stream.SetRoundTrip(siteRoundTrip)
	return s
}

func encodeBatchReply(ids []uint64, answer func(uint64) (wire.ReplyCode, []byte)) []byte {
	var encoder wire.BatchReplyEncoder
	encoder.Start(ids[0], len(ids))
	for _, id := range ids {
		encoder.Add(answer(id))
	}
	return encoder.Payload
}

// askProfile sends a gather for a profile key to the site "a".
func (f *fixture) askProfile(profileKey string) *sentGather {
	f.parts = []wire.Part{{ProfileKey: []byte(profileKey)}}
	return f.sendGather(wire.SlotFirstPath, wire.ModeFirstRound, "a")
}

// getMarker returns the last byte of the reply that the entry was sent, or -1 without one.
func (g *sentGather) getMarker() int {
	marker := -1
	for _, response := range g.responses {
		_ = wire.VisitItems(response.Items, len(g.statuses), func(_ int, kind wire.ItemKind, data []byte) {
			if kind == wire.ItemReply {
				marker = int(data[len(data)-1])
			}
		})
	}
	return marker
}

func TestSlotReplyCountsOnlyWithTheCodeOfItsRequest(t *testing.T) {
	f := newFixture(t)
	site := f.attachBatchSite("a")
	for index, step := range []struct {
		code     wire.ReplyCode
		marker   byte
		expected int
	}{
		{wire.CodeChanged, 1, 1}, {wire.CodeUnchanged, 0, 1}, {wire.CodeWaiting, 0, -1}, {wire.CodeSkipped, 0, -1},
		{wire.CodeChanged, 2, 2}, {wire.CodeUnchanged, 0, 2},
	} {
		site.answer = func(uint64) (wire.ReplyCode, []byte) { return step.code, newMessage(step.marker) }
		sent := f.askProfile("LUAD")
		f.advanceTime(gatherTime)
		if marker := sent.getMarker(); marker != step.expected {
			t.Errorf("step %d passed on the reply %d, expected %d", index, marker, step.expected)
		}
	}
	definitionCount := len(slices.DeleteFunc(site.received, func(r wire.BatchRequest) bool { return r.Template == nil }))
	require.Equal(t, definitionCount, 1)
}

func TestEvictedSlotServesItsUnansweredRequests(t *testing.T) {
	f := newFixture(t)
	f.slots = newSlotTable(1)
	site := f.attachBatchSite("a")
	site.answer = func(id uint64) (wire.ReplyCode, []byte) {
		if id%2 == 0 {
			return wire.CodeUnchanged, nil
		}
		return wire.CodeChanged, newMessage(byte(id))
	}
	var gathers []*sentGather
	for _, key := range []string{"LUAD", "LUAD", "IDC", "IDC", "LUAD", "LUAD"} {
		gathers = append(gathers, f.askProfile(key))
	}
	f.advanceTime(gatherTime)
	for index, sent := range gathers {
		require.Equal(t, sent.getMarker(), index/2*2+1)
		require.Equal(t, site.received[index].Template != nil, index%2 == 0)
	}
}

func TestInvalidBatchReplyClosesTheStreamAndCountsForNothing(t *testing.T) {
	unchanged := func(uint64) (wire.ReplyCode, []byte) { return wire.CodeUnchanged, nil }
	for expected, payload := range map[string][]byte{
		"has not sent":       encodeBatchReply([]uint64{1}, unchanged),
		"expected at most 1": encodeBatchReply([]uint64{1, 2}, unchanged),
		"from id 2 on":       encodeBatchReply([]uint64{2}, unchanged),
		"truncated":          {1, 1, byte(wire.CodeChanged), 9},
	} {
		f := newFixture(t)
		f.OnUnrequestedReply = func(string) {}
		f.attachBatchSite("a")
		f.askProfile("LUAD")
		f.advanceTime(gatherTime)
		// The slot has the reply of the earlier stream, to which the new one may not refer.
		site := f.attachBatchSite("a")
		site.onSend = func(transport.Kind, []byte) {}
		sent := f.askProfile("LUAD")
		f.advanceTime(0)
		require.ErrorContains(t, f.ReceiveFromSite(site.stream, wire.KindBatchReply, payload, f.now), expected)
		require.Equal(t, sent.getMarker(), -1)
	}
}

func TestSlotsStayWithinTheirBytes(t *testing.T) {
	table, reply := newSlotTable(wire.SlotCount), bytes.Repeat([]byte{1}, 1<<20)
	for index := range 3 * maxSlotBytes / len(reply) {
		request := wire.Request{Parts: []wire.Part{{ProfileKey: fmt.Append(nil, index)}}}
		table.setReply(table.findOrAdd(&request), 1, reply)
	}
	if len(table.live) == 0 || len(table.live)*len(reply) > maxSlotBytes {
		t.Errorf("%d slots hold %d bytes each, expected at most %d in all", len(table.live), len(reply), maxSlotBytes)
	}
}

func TestSkippedRequestIsRepeatedWithoutATimeout(t *testing.T) {
	for gatherCount, maxDelay := range map[int]time.Duration{1: 0, 2 * maxImmediateRepeatCount: roundInterval} {
		f := newFixture(t)
		f.attachBatchSite("a").answer = func(id uint64) (wire.ReplyCode, []byte) {
			if id == 1 {
				return wire.CodeSkipped, nil
			}
			return wire.CodeChanged, newMessage(0)
		}
		gathers := f.sendLoad("a", gatherCount, 0)
		f.advanceTime(gatherTime)
		f.requireStatus(gathers[0], 0, wire.ItemReply, 2*siteRoundTrip+maxDelay)
		require.Equal(t, f.RetransmissionCount, 1)
	}
}

func TestSiteThatSkipsEveryRequestTimesOutAndGetsFewRepeats(t *testing.T) {
	f := newFixture(t)
	f.attachBatchSite("a").answer = func(uint64) (wire.ReplyCode, []byte) { return wire.CodeSkipped, nil }
	gathers := f.sendLoad("a", 1000, 5*time.Millisecond)
	f.advanceTime(gatherTime)
	for _, sent := range gathers {
		f.requireStatus(sent, 0, wire.ItemTimeout, gatherTime)
	}
	if f.RetransmissionCount > 100 {
		t.Errorf("the site got %d repeated requests, expected at most 100", f.RetransmissionCount)
	}
}

// A slow sync is not the stream's latency. The relay would otherwise stop waiting for the site's replays.
func TestWaitingRepliesDoNotMakeASiteLateForOtherRequests(t *testing.T) {
	f := newFixture(t)
	f.attachBatchSite("other")
	site := f.attachBatchSite("a")
	site.answer = func(id uint64) (wire.ReplyCode, []byte) {
		site.sendReply(id, 6*siteRoundTrip)
		return wire.CodeWaiting, nil
	}
	firstReleases := f.sendLoad("a", 20, 5*roundInterval)
	site.answer = func(uint64) (wire.ReplyCode, []byte) { return wire.CodeChanged, newMessage(0) }
	replay := f.sendGather(wire.SlotFirstPath, wire.ModeFirstRound, "a", "other")
	require.Equal(t, site.stream.suspectedSince, 0)
	f.advanceTime(gatherTime)
	f.requireStatus(replay, 0, wire.ItemReply, siteRoundTrip+roundInterval)
	for _, sent := range firstReleases {
		f.requireStatus(sent, 0, wire.ItemReply, 6*siteRoundTrip+roundInterval)
	}
	if latency := site.stream.latency.GetLatency(); latency != siteRoundTrip {
		t.Errorf("the stream's latency is %v, expected its round trip of %v", latency, siteRoundTrip)
	}
}
