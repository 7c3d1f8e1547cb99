package site

import (
	"encoding/binary"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/testbed/require"
)

// scriptedRelay sends batches to a responder, and keeps what it sends back. Slot 0 is group 0, and so on.
type scriptedRelay struct {
	t             *testing.T
	handler       transport.Handler
	lastRequestID uint64
	codes         []wire.ReplyCode
	// states holds that of each reply with bytes, and lateReplyCount counts those outside a batch.
	states         []evidence.State
	lateReplyCount int
	sendError      error
	closeCause     error
}

func newScriptedRelay(t *testing.T, r *responder) *scriptedRelay {
	relay := &scriptedRelay{t: t}
	stream := &follower{sender: relay}
	relay.handler = r.newStreamHandler(stream, stream)
	return relay
}

func (s *scriptedRelay) SetPacing(transport.Pacing) {}

func (s *scriptedRelay) Close(cause error) { s.closeCause = cause }

func (s *scriptedRelay) Send(kind transport.Kind, parts ...[]byte) error {
	switch kind {
	case wire.KindReply:
		s.lateReplyCount++
	case wire.KindBatchReply:
		batch := require.Value(wire.ParseBatchReply(parts[0]))
		for index := range batch.RequestCount {
			s.codes = append(s.codes, batch.GetCode(index))
			if batch.GetCode(index) == wire.CodeChanged {
				_, reply := wire.SplitToken(batch.ReadReply())
				s.states = append(s.states, evidence.PeekState(reply))
			}
		}
	}
	return s.sendError
}

func defineSlot(group int) wire.BatchRequest {
	template := wire.AppendTemplate(nil, &wire.Request{IsUnlimited: true, Parts: []wire.Part{newGroupPart(group, 0)}})
	return wire.BatchRequest{Slot: uint32(group), Template: template}
}

func (s *scriptedRelay) sendBatch(requests ...wire.BatchRequest) {
	payload := binary.AppendUvarint(nil, s.lastRequestID+1)
	for _, request := range requests {
		s.lastRequestID++
		payload = wire.AppendBatchRequest(payload, &request)
	}
	require.NoError(s.t, s.handler.OnMessage(wire.KindBatch, payload))
	clear(payload) // A connection reuses its buffer.
	s.handler.OnDrained()
}

// expectCodes checks the codes since its last call.
func (s *scriptedRelay) expectCodes(expected ...wire.ReplyCode) {
	s.t.Helper()
	if !slices.Equal(s.codes, expected) {
		s.t.Errorf("got the codes %v, expected %v", s.codes, expected)
	}
	s.codes = nil
}

func TestBatchReplyHasBytesOnlyWhereTheyChanged(t *testing.T) {
	t.Parallel()
	r := newPartsResponder(t)
	relay, served := newScriptedRelay(t, r), r.current.Load()
	relay.sendBatch(defineSlot(0))
	relay.expectCodes()
	require.NoError(t, r.commitCharges())
	relay.expectCodes(wire.CodeChanged)

	reference, undefined := wire.BatchRequest{}, wire.BatchRequest{Slot: 9}
	relay.sendBatch(reference, defineSlot(0), reference, undefined)
	relay.expectCodes(wire.CodeUnchanged, wire.CodeChanged, wire.CodeUnchanged, wire.CodeSkipped)

	r.current.Store(&replyCache{version: served.version, denied: control.Denials{"north/lee"}})
	relay.sendBatch(reference, wire.BatchRequest{Requester: []byte("north/lee")}, reference)
	relay.expectCodes(wire.CodeUnchanged, wire.CodeChanged, wire.CodeChanged)
	r.current.Store(&replyCache{version: served.version, isPaused: true})
	relay.sendBatch(reference)
	r.current.Store(nil)
	relay.sendBatch(reference)
	relay.expectCodes(wire.CodeChanged, wire.CodeSkipped)
	expected := []evidence.State{
		evidence.Included, evidence.Included, evidence.Refused, evidence.Included, evidence.Refused,
	}
	if !slices.Equal(relay.states, expected) {
		t.Errorf("got the states %v, expected %v", relay.states, expected)
	}
}

func TestOnlyAFirstReleaseWaitsForTheCommit(t *testing.T) {
	t.Parallel()
	r := newPartsResponder(t)
	relay := newScriptedRelay(t, r)
	askParts(r, newGroupPart(0, 0))
	require.NoError(t, r.commitCharges())
	relay.sendBatch(defineSlot(1), defineSlot(0), defineSlot(3))
	relay.expectCodes(wire.CodeWaiting, wire.CodeChanged, wire.CodeChanged)

	require.NoError(t, r.commitCharges())
	relay.expectCodes(wire.CodeChanged)

	// The next batch ends the hold of one that only waits, and is not held itself.
	relay.sendBatch(defineSlot(2))
	relay.expectCodes()
	relay.sendBatch(wire.BatchRequest{Slot: 2})
	relay.expectCodes(wire.CodeWaiting, wire.CodeWaiting)
	relay.sendBatch(wire.BatchRequest{})
	relay.expectCodes(wire.CodeUnchanged)
	require.NoError(t, r.commitCharges())
	relay.expectCodes(wire.CodeChanged, wire.CodeUnchanged)
	require.Equal(t, relay.lateReplyCount, 0)
}

func TestLateReplyLeavesASlotAloneThatWasDefinedAgain(t *testing.T) {
	t.Parallel()
	r := newPartsResponder(t)
	relay := newScriptedRelay(t, r)
	relay.sendBatch(defineSlot(1), wire.BatchRequest{Slot: 1, Template: defineSlot(3).Template})
	require.NoError(t, r.commitCharges())
	relay.sendBatch(wire.BatchRequest{Slot: 1})
	relay.expectCodes(wire.CodeWaiting, wire.CodeChanged, wire.CodeUnchanged)
	require.Equal(t, relay.lateReplyCount, 1)
}

func TestLostBatchReplyClosesTheStream(t *testing.T) {
	t.Parallel()
	relay := newScriptedRelay(t, newPartsResponder(t))
	relay.sendError = transport.ErrQueueFull
	relay.sendBatch(defineSlot(3))
	require.Equal(t, relay.closeCause, transport.ErrQueueFull)
}
