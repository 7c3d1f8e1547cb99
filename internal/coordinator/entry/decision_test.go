package entry

import (
	"errors"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

// frozenFixture is a query of 400 sites whose relays have all responded once, without the replies of the stragglers.
type frozenFixture struct {
	*benchmarkNetwork
	t             *testing.T
	q             *Query
	replies       stragglerCase
	decisionCount int
}

func newFrozenFixture(t *testing.T, replies stragglerCase) *frozenFixture {
	f := &frozenFixture{benchmarkNetwork: newBenchmarkNetwork(t), t: t, replies: replies}
	f.query.Profile = profile.Profile{CancerType: "LUAD"}
	f.q = &Query{Query: f.query, Notify: func() {}}
	for _, relay := range f.relays {
		relay.latency.Initialize(200 * time.Millisecond)
	}
	require.NoError(t, f.Admit(f.q, f.now))
	f.Start(f.q, f.sites, f.now)
	f.ConfirmRoster(f.q, f.sites, f.now)
	f.now += replies.elapsed
	for index, sent := range f.q.requests {
		f.receiveItems(index, replies.encodeItems(sent.siteIndexes, len(f.q.Definition.Therapies)))
	}
	return f
}

func (f *frozenFixture) receiveItems(requestIndex int, items []byte) {
	response := &wire.Response{QueryID: f.q.id, RequestIndex: uint64(requestIndex), ScatterID: 1, Items: items}
	require.NoError(f.t, f.Receive(f.q.requests[requestIndex].relay, wire.KindResponse, wire.AppendResponse(nil, response), f.now))
}

// receivePackets gives the first count stragglers a packet.
func (f *frozenFixture) receivePackets(count int) {
	holders := stragglerCase{holderCount: count}
	f.receiveItems(0, holders.encodeItems(f.q.requests[0].siteIndexes[:count], len(f.q.Definition.Therapies)))
}

// advanceWithArrival advances the query until it has a result or a later wake time. It calls onDecision during the first decision.
func (f *frozenFixture) advanceWithArrival(onDecision func()) Progress {
	for isFirst := true; ; {
		progress := f.Advance(f.q, 0, f.now)
		if !progress.NeedsDecision && progress.WakeAt != f.now {
			return progress
		}
		if progress.NeedsDecision {
			if isFirst {
				onDecision()
			}
			previous := f.q.verdict.decision
			if f.q.PrepareDecision(); f.q.verdict.decision != nil && f.q.verdict.decision != previous {
				f.decisionCount++
			}
			isFirst = false
		}
	}
}

func (f *frozenFixture) requireClose(progress Progress, expectedDecisionCount int) *answer.Record {
	f.t.Helper()
	if progress.ClosedBy == "" || f.decisionCount != expectedDecisionCount {
		f.t.Fatalf("%d decisions gave %+v, expected a close after %d", f.decisionCount, progress, expectedDecisionCount)
	}
	return f.q.NewRecord(progress.ClosedBy)
}

func TestStragglerDuringADecisionCausesNoSecondOne(t *testing.T) {
	f := newFrozenFixture(t, stragglerCase{elapsed: 105 * time.Millisecond, stragglerCount: 2, boundKind: wire.ItemBound, bound: 12, holderCount: 398})
	record := f.requireClose(f.advanceWithArrival(func() { f.receivePackets(1) }), 1)
	require.Equal(t, record.Inputs.Sites[0].IsHeard(), false)
	require.NoError(t, answer.Verify(record.AnswerJSON(), record.PacketsJSON()))
}

func TestManyRepliesDuringADecisionAreInTheAnswer(t *testing.T) {
	const lateCount = 8
	f := newFrozenFixture(t, stragglerCase{elapsed: 130 * time.Millisecond, stragglerCount: lateCount, boundKind: wire.ItemBound, bound: 12, holderCount: 392})
	for position := range lateCount {
		f.receiveItems(0, wire.AppendItem(nil, position, wire.ItemLate, nil))
	}
	record := f.requireClose(f.advanceWithArrival(func() { f.receivePackets(lateCount) }), 2)
	require.Equal(t, record.Inputs.Sites[lateCount-1].IsHeard(), true)
	require.NoError(t, answer.Verify(record.AnswerJSON(), record.PacketsJSON()))
}

func TestReplyDuringTheLastDecisionPreventsAFailure(t *testing.T) {
	replies := stragglerCase{elapsed: 2500 * time.Millisecond, stragglerCount: 1, boundKind: wire.ItemBound, bound: 12, holderCount: 2}
	if progress := newFrozenFixture(t, replies).advanceWithArrival(func() {}); progress.Err == nil {
		t.Fatalf("without the shed site's reply, progress is %+v, expected an error", progress)
	}
	f := newFrozenFixture(t, replies)
	require.Equal(t, f.requireClose(f.advanceWithArrival(func() { f.receivePackets(1) }), 2).Inputs.Sites[0].IsHeard(), true)
}

func TestFirstRoundHasAtMostOneDecisionBeforeItsEnd(t *testing.T) {
	for name, test := range map[string]struct {
		bound                              uint64
		holderCount, expectedDecisionCount int
	}{"large stragglers": {300, 395, 2}, "a rare profile": {12, 8, 1}} {
		t.Run(name, func(t *testing.T) {
			f := newFrozenFixture(t, stragglerCase{elapsed: 105 * time.Millisecond, stragglerCount: 5, boundKind: wire.ItemBound, bound: test.bound, holderCount: test.holderCount})
			progress := f.advanceWithArrival(func() {})
			for count := 1; count <= 5; count++ {
				require.Equal(t, progress.ClosedBy, "")
				f.now += time.Millisecond
				f.receivePackets(count)
				progress = f.advanceWithArrival(func() {})
			}
			f.requireClose(progress, test.expectedDecisionCount)
		})
	}
}

// closeRecorder keeps the cause of Close.
type closeRecorder struct {
	discardingSender
	cause error
}

func (r *closeRecorder) Close(cause error) { r.cause = errors.Join(r.cause, cause) }

func TestInvalidItemDuringADecisionClosesItsConnection(t *testing.T) {
	f, sender := newFrozenFixture(t, stragglerCase{elapsed: 105 * time.Millisecond, holderCount: 400}), &closeRecorder{}
	f.q.requests[0].relay.sender = sender
	f.requireClose(f.advanceWithArrival(func() { f.receiveItems(0, wire.AppendItem(nil, 1000, wire.ItemLate, nil)) }), 1)
	require.ErrorContains(t, sender.cause, "position 1000")
}
