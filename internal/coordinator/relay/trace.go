package relay

import (
	"time"

	"tolvera.example/oncopool/internal/platform/querytrace"
)

// traceReply records the reply to requestID if the query of s is sampled.
func (m *Machine) traceReply(s *scatter, source *Stream, requestID uint64, now time.Duration) {
	key := querytrace.ReadKey(s.body) // A request's body starts with its query's hash.
	if !m.Trace.IsSampled(key) {
		return
	}
	sentAt := source.getRequest(requestID).sentAt
	m.Trace.Write(querytrace.Record{Key: key, RelayReply: &querytrace.RelayReply{
		Site: source.site.name, ScatterID: s.id, RequestID: requestID,
		RoundWait: s.sentAt - s.startedAt, Retransmission: sentAt - s.sentAt, Latency: now - sentAt,
	}})
}
