package site

import (
	"bytes"
	"encoding/binary"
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

// maxAskSize bounds what one ask adds to the cache and the audit log.
const maxAskSize = 2048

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
	if cache == nil {
		r.metrics.unansweredAsks.Inc()
		return
	}
	entry, outcome := r.prepareReply(cache, ask)
	switch outcome {
	case r.metrics.unansweredAsks:
		outcome.Inc()
	case r.metrics.firstReleases:
		r.chargeAndSend(writer, *ask, cache, entry)
	default:
		r.sendReply(writer, ask.ID, entry.getReply(), outcome)
	}
}

// prepareReply returns the entry of the ask's profile and the counter of what is to be done with it.
// It records a replay in the audit log.
func (r *responder) prepareReply(cache *replyCache, ask *wire.Ask) (cacheEntry, prometheus.Counter) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	entry := cache.find(ask.ProfileKey)
	if entry == nil {
		r.metrics.cacheMisses.Inc()
		if entry = r.addReply(cache, ask.ProfileKey); entry == nil {
			return nil, r.metrics.unansweredAsks
		}
	}
	switch state := evidence.PeekState(entry.getReply()); {
	case state == evidence.Abstained:
		return entry, r.metrics.abstentions
	case state == evidence.Refused:
		return entry, r.metrics.refusals
	case !entry.isReleased():
		return entry, r.metrics.firstReleases
	}
	getRelease := func() audit.Release {
		release, _ := cache.describeEntry(entry)
		return release
	}
	if !r.auditLog.RecordReplay(time.Now(), (*[16]byte)(&ask.QueryHash), ask.Requester, (*audit.Reference)(entry.getAuditReference()), getRelease) {
		return nil, r.metrics.unansweredAsks
	}
	return entry, r.metrics.replays
}

// addReply returns nil if profileKey is not a profile's key.
func (r *responder) addReply(cache *replyCache, profileKey []byte) cacheEntry {
	asked, err := profile.ParseKey(string(profileKey))
	if err != nil {
		return nil
	}
	reply := evidence.Reply{State: evidence.Abstained, CatalogBound: cache.version.Catalog().Bound(asked)}
	if cache.isPaused {
		reply.State, reply.Reason = evidence.Refused, evidence.ReasonPaused
	} else if packet, hasPacket := cache.version.Release(asked); hasPacket {
		reply.State, reply.Packet = evidence.Included, packet
	}
	var buffer [128]byte
	entry := cache.add(profileKey, evidence.AppendReply(buffer[:0], &reply))
	if reply.State == evidence.Included && r.ledger.IsReleased(reply.Packet.ReleaseID) {
		entry.markReleased()
	}
	return entry
}

// describeEntry returns the audit record's view of an entry that holds a packet, and its catalog bound.
func (c *replyCache) describeEntry(entry cacheEntry) (audit.Release, int32) {
	reply := evidence.PeekReply(entry.getReply())
	return audit.Release{
		ID: reply.Packet.ReleaseID, EvidenceVersion: c.version.Number(),
		PatientCount: uint64(reply.Packet.PatientCount), Profile: string(entry.getKey()),
	}, reply.CatalogBound
}

// chargeAndSend sends a packet for the first time, once the ledger allows it.
func (r *responder) chargeAndSend(writer ReplyWriter, ask wire.Ask, cache *replyCache, entry cacheEntry) {
	ask.Requester, ask.ProfileKey = bytes.Clone(ask.Requester), entry.getKey()
	release, catalogBound := cache.describeEntry(entry)
	refuse := func(reason evidence.Reason) {
		refusal := evidence.Reply{State: evidence.Refused, Reason: reason, CatalogBound: catalogBound}
		r.sendReply(writer, ask.ID, evidence.AppendReply(nil, &refusal), r.metrics.refusals)
	}
	r.ledger.Submit(&ledger.Charge{
		Request:   audit.Request{Time: time.Now(), QueryHash: ask.QueryHash, Requester: string(ask.Requester)},
		Release:   release,
		IsLimited: !ask.IsUnlimited,
		Done: func(outcome ledger.Outcome) {
			switch outcome {
			case ledger.Released, ledger.Replayed:
				cache.mutex.Lock()
				entry.markReleased()
				cache.mutex.Unlock()
				// A withdrawal or a pause during the fsync also stops this packet.
				if outcome == ledger.Released && r.current.Load() == cache {
					r.sendReply(writer, ask.ID, entry.getReply(), r.metrics.firstReleases)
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
