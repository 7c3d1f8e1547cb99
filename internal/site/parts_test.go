package site

import (
	"context"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/require"
)

// partsWriter holds the decoded parts of each reply to requests of partCount parts.
type partsWriter struct {
	partCount int
	replies   [][]evidence.Reply
}

func (w *partsWriter) WriteReply(_ uint64, encoded []byte) {
	messages := make([][]byte, w.partCount)
	require.Value(0, wire.SplitParts(encoded, messages))
	var parts []evidence.Reply
	for _, message := range messages {
		token, reply := wire.SplitToken(message)
		part := require.Value(evidence.ParseReply(reply, len(testDefinition().Therapies)))
		if token == (evidence.Token{}) && part.State != evidence.Missing {
			panic("a part has no token")
		}
		parts = append(parts, part)
	}
	w.replies = append(w.replies, parts)
}

// newPartsResponder returns a responder with groups of 40, 5, 6 and 2 patients.
func newPartsResponder(t *testing.T) *responder {
	r := newManualResponderWithGroups(t, 40, 5, 6, 2)
	t.Cleanup(func() { require.NoError(t, r.auditLog.Close()) })
	r.catalogKey.Store(new([]byte("catalog key")))
	r.ledger.SetLimits(ledger.Limits{SitePoints: 10_000, RequesterPoints: 10_000})
	require.NoError(t, r.ledger.Reserve(context.Background()))
	return r
}

func newGroupPart(group int, fallbackFor wire.PartMask) wire.Part {
	return wire.Part{ProfileKey: []byte(getGroupKey(group)), FallbackFor: fallbackFor}
}

func askParts(r *responder, parts ...wire.Part) *partsWriter {
	writer := &partsWriter{partCount: len(parts)}
	r.answerRequest(writer, &wire.Request{Requester: []byte("north/lee"), IsUnlimited: true, Parts: parts})
	return writer
}

func (w *partsWriter) expectPatientCounts(t *testing.T, expected ...int32) {
	t.Helper()
	if len(w.replies) != 1 {
		t.Fatalf("got %d replies, expected 1", len(w.replies))
	}
	for index, part := range w.replies[0] {
		isPlainAbstention := part.State == evidence.Abstained && part.Reason == evidence.ReasonNone
		if part.Packet.PatientCount != expected[index] || expected[index] == 0 && !isPlainAbstention {
			t.Errorf("part %d is %+v, expected %d patients", index, part, expected[index])
		}
	}
}

func getSpent(r *responder) uint64 { return require.Value(r.ledger.GetStatus()).Spent }

func TestReplyWithPartsLeavesWholeAfterOneCommit(t *testing.T) {
	t.Parallel()
	r := newPartsResponder(t)
	askParts(r, newGroupPart(0, 0))
	require.NoError(t, r.commitCharges())
	parts := []wire.Part{newGroupPart(0, 0), newGroupPart(1, 0), newGroupPart(3, 0), newGroupPart(2, 0)}
	writer := askParts(r, parts...)
	require.Equal(t, len(writer.replies), 0)
	require.NoError(t, r.commitCharges())
	writer.expectPatientCounts(t, 40, 5, 0, 6)
	require.Equal(t, getSpent(r), ledger.ComputeCost(5)+ledger.ComputeCost(6))
	askParts(r, parts...).expectPatientCounts(t, 40, 5, 0, 6)
}

func TestFallbackPartIsAnsweredOnlyAfterPlainAbstentions(t *testing.T) {
	t.Parallel()
	r := newPartsResponder(t)
	writer := askParts(r, newGroupPart(0, 0), newGroupPart(3, 0), newGroupPart(1, 0b11))
	require.NoError(t, r.commitCharges())
	writer.expectPatientCounts(t, 40, 0, 0)
	require.Equal(t, getSpent(r), 0)

	withheld := newGroupPart(2, 0)
	withheld.Demand = withholding.Demand{IsCommon: true, Floor: 11, MaxTotalBound: evidence.MaxPatientCount}
	parts := askParts(r, withheld, newGroupPart(1, 0b1)).replies[0]
	if !parts[0].IsWithheld() || parts[1].State != evidence.Abstained || parts[1].Reason != evidence.ReasonNone {
		t.Errorf("got %+v, expected a withheld packet and a plain abstention", parts)
	}

	writer = askParts(r, newGroupPart(0, 0), newGroupPart(3, 0), newGroupPart(1, 0b10))
	require.NoError(t, r.commitCharges())
	writer.expectPatientCounts(t, 40, 0, 5)
	// The packet is now paid for, which must not show.
	askParts(r, newGroupPart(0, 0), newGroupPart(1, 0b1)).expectPatientCounts(t, 40, 0)
}

func TestRefusalOfTheSiteDuringTheCommitAppliesToEveryPart(t *testing.T) {
	t.Parallel()
	for reason, replacement := range map[evidence.Reason]*replyCache{
		evidence.ReasonPaused:         {isPaused: true},
		evidence.ReasonRequesterLimit: {denied: control.Denials{"north/lee"}},
	} {
		r := newPartsResponder(t)
		askParts(r, newGroupPart(0, 0))
		require.NoError(t, r.commitCharges())
		writer := askParts(r, newGroupPart(0, 0), newGroupPart(1, 0), newGroupPart(2, 0b1))
		replacement.version = r.current.Load().version
		r.current.Store(replacement)
		require.NoError(t, r.commitCharges())
		require.Equal(t, len(writer.replies), 1)
		for index, part := range writer.replies[0] {
			if part.State != evidence.Refused || part.Reason != reason {
				t.Errorf("part %d is %+v, expected a refusal with the reason %v", index, part, reason)
			}
		}
	}
}
