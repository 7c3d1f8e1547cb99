package simulation

import (
	"crypto/sha256"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site"
	"tolvera.example/oncopool/internal/testbed/require"
)

// This file is all that the simulation knows of the encoding of requests and replies.

// stallDuration is that of the benchmark.
const stallDuration = 5 * time.Second

// streamRecorder passes each reply that leaves a site to the checker. It sees the bytes that a reference stands for.
type streamRecorder struct {
	site.StreamWriter
	conn *conn
	node *siteNode
	// queryHashes holds the query of each unanswered request, by its id.
	queryHashes map[uint64]wire.QueryHash
}

func hashQueryID(queryID string) wire.QueryHash {
	digest := sha256.Sum256([]byte(queryID))
	return wire.QueryHash(digest[:])
}

// countMessages counts each request and each reply of a batch, so that batches hide no load.
func countMessages(kind transport.Kind, payload []byte) (count int) {
	switch kind {
	case wire.KindBatch:
		require.Value(0, wire.VisitBatch(payload, func(uint64, wire.BatchRequest) error {
			count++
			return nil
		}))
		return count
	case wire.KindBatchReply:
		batch := require.Value(wire.ParseBatchReply(payload))
		for index := range batch.RequestCount {
			if code := batch.GetCode(index); code == wire.CodeChanged || code == wire.CodeUnchanged {
				count++
			}
		}
		return count
	}
	return 1
}

func (s *siteProcess) newStreamHandler(opened *conn) transport.Handler {
	recorder := &streamRecorder{conn: opened, node: s.node, queryHashes: map[uint64]wire.QueryHash{}}
	handler := s.responder.AcceptStream(opened, func(writer site.StreamWriter) site.StreamWriter {
		recorder.StreamWriter = writer
		return recorder
	})
	opened.service = recorder
	handleMessage := handler.OnMessage
	handler.OnMessage = func(kind transport.Kind, payload []byte) error {
		if kind == wire.KindRequest && !s.isUnchecked {
			request := require.Value(wire.ParseRequest(payload))
			recorder.queryHashes[request.ID] = request.QueryHash
		}
		if kind == wire.KindBatch && !s.isUnchecked {
			require.Value(0, wire.VisitBatch(payload, func(requestID uint64, request wire.BatchRequest) error {
				recorder.queryHashes[requestID] = request.QueryHash
				return nil
			}))
		}
		return handleMessage(kind, payload)
	}
	return handler
}

func (r *streamRecorder) WriteReply(requestID uint64, message []byte) {
	if probability := r.node.stallProbability; probability > 0 && r.node.random.Float64() < probability {
		r.conn.runAfter(stallDuration, func() { r.sendReply(requestID, message) })
	} else {
		r.sendReply(requestID, message)
	}
}

func (r *streamRecorder) sendReply(requestID uint64, message []byte) {
	if r.conn.isClosed {
		return
	}
	r.StreamWriter.WriteReply(requestID, message)
	if r.node.isUnchecked {
		return
	}
	r.conn.checkDisclosure(message)
	_, encoded := wire.SplitToken(message)
	r.node.recordReply(r.queryHashes[requestID], evidence.PeekReply(encoded))
	delete(r.queryHashes, requestID)
}
