package site

import (
	"encoding/binary"
	"sync/atomic"
	"time"
	"unsafe"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/ledger"
)

// responder answers requests on the goroutines that read the streams. A replay takes
// one cache lookup and one buffered audit record, and allocates nothing.
type responder struct {
	ledger     *ledger.Ledger
	auditLog   *audit.Log
	metrics    *metrics
	getTime    func() time.Time
	replyDelay func() time.Duration // nil without injected faults
	// onDefinitionState takes the payload of a wire.KindDefinitionState message. It may be nil.
	onDefinitionState func(payload []byte)
	// catalogKey is nil until the site has the key.
	catalogKey atomic.Pointer[[]byte]
	// current is nil while the site does not answer.
	current atomic.Pointer[replyCache]
}

func (r *responder) answerRequest(writer ReplyWriter, request *wire.Request, now time.Time) {
	cache := r.current.Load()
	// A site that is stopping says nothing, so that a query that needs it waits for its restart.
	if cache == nil {
		r.metrics.countRequest(outcomeUnanswered)
		return
	}
	if cache = cache.selectDefinition(request.Definition); cache == nil {
		r.sendUnavailable(writer, request.ID)
		return
	}
	switch entry, outcome := r.prepareReply(cache, request, now); outcome {
	case outcomeUnanswered:
		r.sendUnavailable(writer, request.ID)
	case outcomeReleased:
		r.chargeAndSend(writer, request, now, cache, entry)
	case outcomeReplayed, outcomeAbstained, outcomeRefused:
		r.sendReply(writer, request.ID, entry.getMessage(), outcome)
	}
}

// prepareReply returns the entry of the request's profile and the outcome, which for
// outcomeReleased is subject to the ledger. It records a replay in the audit log.
func (r *responder) prepareReply(cache *replyCache, request *wire.Request, now time.Time) (cacheEntry, requestOutcome) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.setCatalogKey(r.catalogKey.Load())
	entry := cache.find(request.ProfileKey)
	if entry == nil {
		r.metrics.cacheMisses.Inc()
		if entry = r.addReply(cache, request.ProfileKey); entry == nil {
			return nil, outcomeUnanswered
		}
	}
	switch state := evidence.PeekState(entry.getReply()); {
	case state == evidence.Abstained:
		return entry, outcomeAbstained
	case state == evidence.Refused:
		return entry, outcomeRefused
	case !entry.isReleased():
		return entry, outcomeReleased
	}
	getRelease := func() audit.Release {
		return cache.describeEntry(entry)
	}
	if !r.auditLog.RecordReplay(now, (*[16]byte)(&request.QueryHash), request.Requester, (*audit.Reference)(entry.getAuditReference()), getRelease) {
		return nil, outcomeUnanswered
	}
	return entry, outcomeReplayed
}

// addReply returns nil if profileKey is not a profile's key.
func (r *responder) addReply(cache *replyCache, profileKey []byte) cacheEntry {
	// asked aliases profileKey, and does not outlive this call.
	var biomarkers [profile.MaxBiomarkerCount]profile.Biomarker
	asked, err := profile.ParseKeyInto(viewAsString(profileKey), biomarkers[:0])
	if err != nil {
		return nil
	}
	reply := cache.version.ComputeReply(asked, &cache.scratch)
	if cache.isPaused {
		reply = evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonPaused}
	}
	var buffer [256]byte
	token := cache.tokenizer.ComputeToken(profileKey)
	entry := cache.add(profileKey, evidence.AppendReply(append(buffer[:0], token[:]...), &reply))
	if reply.State == evidence.Included && r.ledger.IsReleased(reply.Packet.ReleaseID) {
		entry.markReleased()
	}
	return entry
}

// viewAsString does not copy data, which must not change while the result is in use.
func viewAsString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// describeEntry returns the audit record's view of an entry that holds a packet.
func (c *replyCache) describeEntry(entry cacheEntry) audit.Release {
	reply := evidence.PeekReply(entry.getReply())
	return audit.Release{
		ID: reply.Packet.ReleaseID, EvidenceVersion: c.version.Number(),
		PatientCount: uint64(reply.Packet.PatientCount), Profile: viewAsString(entry.getKey()),
	}
}

var unavailableMessage = evidence.AppendReply(make([]byte, len(evidence.Token{})), &evidence.Reply{Reason: evidence.ReasonUnavailable})

// sendUnavailable says that the site cannot answer, so that the query does not wait for it.
func (r *responder) sendUnavailable(writer ReplyWriter, requestID uint64) {
	r.sendReply(writer, requestID, unavailableMessage, outcomeUnanswered)
}

func (r *responder) sendReply(writer ReplyWriter, requestID uint64, encoded []byte, outcome requestOutcome) {
	r.metrics.countRequest(outcome)
	if r.replyDelay != nil {
		if delay := r.replyDelay(); delay > 0 {
			time.AfterFunc(delay, func() { writer.WriteReply(requestID, encoded) })
			return
		}
	}
	writer.WriteReply(requestID, encoded)
}

// ReplyWriter takes the reply to a request. WriteReply must not block or modify encoded.
type ReplyWriter interface {
	WriteReply(requestID uint64, encoded []byte)
}

// deferralWriter is a ReplyWriter whose receiver understands wire.KindDeferral.
type deferralWriter interface {
	WriteDeferral(requestID uint64)
}

// streamWriter has the size of a pointer, so its conversion to ReplyWriter does not allocate.
type streamWriter struct{ conn *transport.Conn }

// WriteReply drops the reply if the stream is closed or full; the relay retransmits.
func (w streamWriter) WriteReply(requestID uint64, encoded []byte) {
	var prefix [2 * binary.MaxVarintLen64]byte
	_ = w.conn.Send(wire.KindReply, wire.AppendReplyPrefix(prefix[:0], requestID, len(encoded)), encoded)
}

func (w streamWriter) WriteDeferral(requestID uint64) {
	_ = w.conn.Send(wire.KindDeferral, wire.Marshal(requestID))
}
