package site

import (
	"time"

	"tolvera.example/oncopool/internal/platform/querytrace"
	"tolvera.example/oncopool/internal/platform/wire"
)

// tracedWriter takes the reply to one request of a sampled query.
type tracedWriter struct {
	*follower
	responder              *responder
	key                    querytrace.Key
	receivedAt, computedAt time.Time
	// initialSyncTime is responder.totalSyncTime at computedAt.
	initialSyncTime int64
}

// selectWriter returns writer, or a tracedWriter around it if request is sampled. The batch of request began at receivedAt, and is computed.
func (r *responder) selectWriter(writer ReplyWriter, request *wire.Request, receivedAt time.Time) ReplyWriter {
	if r.trace == nil {
		return writer
	}
	key := querytrace.ReadKey(request.QueryHash[:])
	if stream, isStream := writer.(*follower); isStream && r.trace.IsSampled(key) {
		return &tracedWriter{stream, r, key, receivedAt, r.getTime(), r.totalSyncTime.Load()}
	}
	return writer
}

func (w *tracedWriter) WriteReply(requestID uint64, encoded []byte) {
	r := w.responder
	wait := r.getTime().Sub(w.computedAt)
	syncTime := min(time.Duration(r.totalSyncTime.Load()-w.initialSyncTime), wait)
	w.follower.WriteReply(requestID, encoded)
	r.trace.Write(querytrace.Record{Key: w.key, SiteReply: &querytrace.SiteReply{
		Relay: w.relayName, RequestID: requestID,
		Compute: w.computedAt.Sub(w.receivedAt), CommitWait: wait - syncTime, Sync: syncTime,
	}})
}
