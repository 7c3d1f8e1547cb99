package site

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/internal/evidence"
	"tolvera.example/oncopool/internal/profile"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/transport"
	"tolvera.example/oncopool/internal/wire"
)

const (
	// cacheGenerationSize bounds the reply cache, which holds two generations.
	cacheGenerationSize = 16384
	// maxAskSize bounds what one ask adds to the cache and the audit log.
	maxAskSize = 2048
)

// responder answers asks on the goroutines that read the streams. A replay takes
// one cache lookup and one buffered audit record, and allocates nothing.
type responder struct {
	ledger     *ledger.Ledger
	auditLog   *audit.Log
	metrics    *metrics
	replyDelay func() time.Duration // nil without injected faults
	// current is nil while the site does not answer.
	current atomic.Pointer[replyCache]
}

// replyCache holds the encoded replies of one registered evidence version.
type replyCache struct {
	version  *openVersion
	isPaused bool

	mutex sync.Mutex
	// When recent is full it replaces older. A hit in older moves to recent.
	recent, older map[string]*cachedReply
}

type cachedReply struct {
	encoded      []byte
	state        evidence.State
	catalogBound int32
	// isReleased is set once the ledger holds the packet's durable charge.
	isReleased atomic.Bool
	subject    audit.Subject
}

// handleAsk returns an error only for a malformed frame.
func (r *responder) handleAsk(conn *transport.Conn, payload []byte) error {
	ask, err := wire.ParseAsk(payload)
	if err != nil {
		return err
	}
	if len(payload) > maxAskSize {
		r.metrics.unansweredAsks.Inc()
		return nil
	}
	r.answerAsk(streamWriter{conn}, &ask)
	return nil
}

func (r *responder) answerAsk(writer ReplyWriter, ask *wire.Ask) {
	cache := r.current.Load()
	var reply *cachedReply
	if cache != nil {
		reply = r.findReply(cache, ask.ProfileKey)
	}
	switch {
	case reply == nil:
		r.metrics.unansweredAsks.Inc()
	case reply.state == evidence.Abstained:
		r.sendReply(writer, ask.ID, reply.encoded, r.metrics.abstentions)
	case reply.state == evidence.Refused:
		r.sendReply(writer, ask.ID, reply.encoded, r.metrics.refusals)
	case !reply.isReleased.Load():
		r.chargeAndSend(writer, *ask, cache, reply)
	case r.auditLog.RecordReplay(time.Now(), (*[16]byte)(&ask.QueryHash), ask.Requester, &reply.subject):
		r.sendReply(writer, ask.ID, reply.encoded, r.metrics.replays)
	default:
		r.metrics.unansweredAsks.Inc()
	}
}

// findReply returns nil if profileKey is not a profile's key.
func (r *responder) findReply(cache *replyCache, profileKey []byte) *cachedReply {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if reply := cache.recent[string(profileKey)]; reply != nil {
		return reply
	}
	reply := cache.older[string(profileKey)]
	if reply == nil {
		r.metrics.cacheMisses.Inc()
		if reply = r.buildReply(cache, string(profileKey)); reply == nil {
			return nil
		}
	}
	if cache.recent == nil || len(cache.recent) >= cacheGenerationSize {
		cache.older, cache.recent = cache.recent, map[string]*cachedReply{}
	}
	cache.recent[reply.subject.Profile] = reply
	return reply
}

func (r *responder) buildReply(cache *replyCache, profileKey string) *cachedReply {
	asked, err := profile.ParseKey(profileKey)
	if err != nil {
		return nil
	}
	reply := evidence.Reply{State: evidence.Abstained, CatalogBound: cache.version.Catalog().Bound(asked)}
	cached := &cachedReply{catalogBound: reply.CatalogBound}
	cached.subject.Profile = profileKey
	if cache.isPaused {
		reply.State, reply.Reason = evidence.Refused, evidence.ReasonPaused
	} else if packet, hasPacket := cache.version.Release(asked); hasPacket {
		reply.State, reply.Packet = evidence.Included, packet
		cached.subject.Release = audit.Release{
			ID: packet.ReleaseID, EvidenceVersion: cache.version.Number(),
			PatientCount: uint64(packet.PatientCount), Profile: profileKey,
		}
		cached.isReleased.Store(r.ledger.IsReleased(packet.ReleaseID))
	}
	var buffer [128]byte
	cached.state, cached.encoded = reply.State, bytes.Clone(evidence.AppendReply(buffer[:0], &reply))
	return cached
}

// chargeAndSend sends a packet for the first time, once the ledger allows it.
func (r *responder) chargeAndSend(writer ReplyWriter, ask wire.Ask, cache *replyCache, reply *cachedReply) {
	ask.Requester, ask.ProfileKey = bytes.Clone(ask.Requester), bytes.Clone(ask.ProfileKey)
	refuse := func(reason evidence.Reason) {
		refusal := evidence.Reply{State: evidence.Refused, Reason: reason, CatalogBound: reply.catalogBound}
		r.sendReply(writer, ask.ID, evidence.AppendReply(nil, &refusal), r.metrics.refusals)
	}
	r.ledger.Submit(&ledger.Charge{
		Request:   audit.Request{Time: time.Now(), QueryHash: ask.QueryHash, Requester: string(ask.Requester)},
		Release:   reply.subject.Release,
		IsLimited: !ask.IsUnlimited,
		Done: func(outcome ledger.Outcome) {
			switch outcome {
			case ledger.Released, ledger.Replayed:
				reply.isReleased.Store(true)
				// A withdrawal or a pause during the fsync also stops this packet.
				if outcome == ledger.Released && r.current.Load() == cache {
					r.sendReply(writer, ask.ID, reply.encoded, r.metrics.firstReleases)
				} else {
					r.answerAsk(writer, &ask)
				}
			case ledger.OverBudget:
				refuse(evidence.ReasonBudgetExhausted)
			case ledger.OverShare:
				refuse(evidence.ReasonRequesterLimit)
			case ledger.Unavailable:
				r.metrics.unansweredAsks.Inc()
			}
		},
	})
}

func (r *responder) sendReply(writer ReplyWriter, askID uint64, encoded []byte, counter prometheus.Counter) {
	counter.Inc()
	if r.replyDelay != nil {
		if delay := r.replyDelay(); delay > 0 {
			time.AfterFunc(delay, func() { writer.WriteReply(askID, encoded) })
			return
		}
	}
	writer.WriteReply(askID, encoded)
}

// ReplyWriter takes the reply to an ask. WriteReply must not block or modify encoded.
type ReplyWriter interface {
	WriteReply(askID uint64, encoded []byte)
}

// streamWriter has the size of a pointer, so its conversion to ReplyWriter does not allocate.
type streamWriter struct{ conn *transport.Conn }

// WriteReply drops the reply if the stream is closed or full; the coordinator asks again.
func (w streamWriter) WriteReply(askID uint64, encoded []byte) {
	var prefix [binary.MaxVarintLen64]byte
	_ = w.conn.Send(wire.KindReply, wire.AppendReplyPrefix(prefix[:0], askID), encoded)
}
