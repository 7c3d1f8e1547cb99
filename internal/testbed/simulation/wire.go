package simulation

import (
	"crypto/sha256"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

// This file is all that the simulation knows of the encoding of requests and replies.

// stallDuration is that of the benchmark.
const stallDuration = 5 * time.Second

// streamRecorder passes each reply that leaves a site to the checker. It implements site.ReplyWriter.
type streamRecorder struct {
	conn *conn
	node *siteNode
	// queryHashes holds the query of each unanswered request, by its id.
	queryHashes map[uint64]wire.QueryHash
}

func hashQueryID(queryID string) wire.QueryHash {
	digest := sha256.Sum256([]byte(queryID))
	return wire.QueryHash(digest[:])
}

func (s *siteProcess) newStreamHandler(opened *conn) transport.Handler {
	recorder := &streamRecorder{conn: opened, node: s.node, queryHashes: map[uint64]wire.QueryHash{}}
	handler := s.responder.AcceptStream(recorder)
	handleMessage := handler.OnMessage
	handler.OnMessage = func(kind transport.Kind, payload []byte) error {
		if kind == wire.KindRequest && !s.isUnchecked {
			request := require.Value(wire.ParseRequest(payload))
			recorder.queryHashes[request.ID] = request.QueryHash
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
	if r.conn.Send(wire.KindReply, wire.AppendReplyPrefix(nil, requestID, len(message)), message) != nil {
		return
	}
	if r.node.isUnchecked {
		return
	}
	r.conn.checkDisclosure(message)
	_, encoded := wire.SplitToken(message)
	r.node.recordReply(r.queryHashes[requestID], evidence.PeekReply(encoded))
	delete(r.queryHashes, requestID)
}

func (r *streamRecorder) WriteDeferral(requestID uint64) {
	_ = r.conn.Send(wire.KindDeferral, wire.Marshal(requestID))
}
