package site

import (
	"bytes"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/internal/evidence"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/wire"
)

// recordingWriter holds the catalog bound of each ask's reply.
type recordingWriter map[uint64]int32

func (w recordingWriter) WriteReply(askID uint64, encoded []byte) {
	w[askID] = evidence.PeekReply(encoded).CatalogBound
}

func TestBatchAnswersEachAskFromAReusedFrameBuffer(t *testing.T) {
	n := newTestNetwork(t)
	n.importCases(formatCases(4, 8, 16))
	versions, err := newVersionStore(n.cfg, testDefinition())
	require.NoError(t, err)
	version, err := versions.openNewest()
	require.NoError(t, err)
	// A paused site replies with the catalog bound, and needs no ledger.
	r := &responder{metrics: newMetrics(prometheus.NewRegistry())}
	r.current.Store(&replyCache{version: &openVersion{Version: version}, isPaused: true})
	bounds := recordingWriter{}
	batch := &askBatch{responder: r, writer: bounds}

	const askCount = 2*maxBatchSize + 5
	var payload []byte
	for id := range askCount {
		payload = wire.AppendAsk(payload[:0], &wire.Ask{ID: uint64(id), ProfileKey: []byte(getGroupKey(id % 4))})
		require.NoError(t, batch.addAsk(payload))
	}
	oversized := wire.Ask{ID: askCount, Requester: bytes.Repeat([]byte("r"), maxAskSize), ProfileKey: []byte(getGroupKey(0))}
	require.NoError(t, batch.addAsk(wire.AppendAsk(nil, &oversized)))
	if batch.addAsk(payload[:len(payload)-1]) == nil {
		t.Error("a truncated ask was accepted")
	}
	batch.answerAsks()
	if len(bounds) != askCount {
		t.Fatalf("got %d replies, expected %d", len(bounds), askCount)
	}
	for id, bound := range bounds {
		if expected := []int32{4, 8, 16, 0}[id%4]; bound != expected {
			t.Errorf("ask %d has the bound %d, expected %d", id, bound, expected)
		}
	}
}
