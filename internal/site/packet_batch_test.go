package site

import (
	"maps"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

// newManualResponder returns a responder with the groups 0 and 1, whose commits the caller runs.
func newManualResponder(t *testing.T) *responder { return newManualResponderWithGroups(t, 40, 41) }

func newManualResponderWithGroups(t *testing.T, groupSizes ...int) *responder {
	n := newTestNetwork(t)
	n.importCases(formatCases(groupSizes...))
	storage := &reliableStorage{}
	r := &responder{
		getTime: time.Now, auditLog: require.Value(audit.OpenLog(t.TempDir())), metrics: newMetrics(nil),
		ledger: ledger.New(ledger.Options{History: ledger.NewHistory(), Journal: storage, Register: storage, Owner: [16]byte{1}, Now: time.Now}),
	}
	require.NoError(t, r.ledger.Acquire(t.Context()))
	version := require.Value(require.Value(versions.NewStore(n.cfg, testDefinition())).OpenNewest())
	r.current.Store(&replyCache{version: &versions.Loaded{Version: version}})
	return r
}

func TestCommitSendsOnlyThePacketsThatHaveARow(t *testing.T) {
	t.Parallel()
	for _, isLogWritable := range []bool{true, false} {
		r, states, expected := newManualResponder(t), stateWriter{}, stateWriter{}
		for id := range uint64(maxBatchSize + 10) {
			r.answerRequest(states, &wire.Request{ID: id, Parts: []wire.Part{{ProfileKey: []byte(getGroupKey(int(id % 2)))}}})
			// The first request for each packet has its row in the ledger.
			if expected[id] = evidence.Included; id >= 2 && !isLogWritable {
				expected[id] = evidence.Missing
			}
		}
		require.Equal(t, len(states), 0)
		if isLogWritable {
			defer r.auditLog.Close()
		} else {
			require.NoError(t, r.auditLog.Close())
		}
		require.NoError(t, r.commitCharges())
		if !maps.Equal(states, expected) {
			t.Errorf("with isLogWritable %v, got the states %v, expected %v", isLogWritable, states, expected)
		}
	}
}

// deferralCounter is a stateWriter that accepts deferrals.
type deferralCounter struct {
	stateWriter
	deferralCount int
}

func (w *deferralCounter) WriteDeferral(uint64) { w.deferralCount++ }

func TestFirstReleaseOnACongestedDiskIsDeferredAndThenSent(t *testing.T) {
	t.Parallel()
	r, writer := newManualResponder(t), &deferralCounter{stateWriter: stateWriter{}}
	defer r.auditLog.Close()
	r.answerRequest(writer, &wire.Request{ID: 1, Parts: []wire.Part{{ProfileKey: []byte(getGroupKey(0))}}})
	require.NoError(t, r.commitCharges())
	require.Equal(t, writer.deferralCount, 0)

	r.commitPacer.congestionEnd = time.Now().Add(time.Hour)
	r.answerRequest(writer, &wire.Request{ID: 2, Parts: []wire.Part{{ProfileKey: []byte(getGroupKey(0))}}})
	r.answerRequest(writer, &wire.Request{ID: 3, Parts: []wire.Part{{ProfileKey: []byte(getGroupKey(1))}}})
	if writer.deferralCount != 1 || len(writer.stateWriter) != 2 {
		t.Errorf("got %d deferrals and the replies %v, expected a replay and one deferral", writer.deferralCount, writer.stateWriter)
	}
	require.NoError(t, r.commitCharges())
	require.Equal(t, writer.stateWriter[3], evidence.Included)
}
