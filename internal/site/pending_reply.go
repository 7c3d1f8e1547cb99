package site

import (
	"slices"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/wire"
)

// pendingReply is the reply to a request of which a part waits for the ledger. It leaves whole, once every first
// release in it is durable, and only while the version that all its parts come from is still served.
type pendingReply struct {
	responder *responder
	writer    ReplyWriter
	request   wire.Request
	cache     *replyCache
	// parts holds the result of each part, as of receivedAt.
	parts      []result
	receivedAt time.Time
	// messages follows the request's parts. That of a part is nil if the ledger has deferred it.
	messages [profile.MaxStratumCount][]byte
	// waitCount counts the undecided parts, plus 1 while more can follow.
	waitCount               atomic.Int32
	needsRepeat, isDeferred atomic.Bool
}

// newPendingReply copies parts, which are the results of one request.
func (r *responder) newPendingReply(
	writer ReplyWriter, parts []result, cache *replyCache, now time.Time,
) *pendingReply {
	reply := &pendingReply{
		responder: r, writer: writer, request: parts[0].request.Clone(), cache: cache,
		parts: slices.Clone(parts), receivedAt: now,
	}
	for index := range reply.parts {
		reply.parts[index].request = &reply.request
	}
	return reply
}

// submitCharges sends each of replies once the ledger has decided its parts. They share one sync.
func submitCharges(replies []*pendingReply) {
	if len(replies) == 0 {
		return
	}
	replies[0].responder.ledger.SubmitTogether(func() {
		for _, reply := range replies {
			reply.submitParts()
		}
	})
	for _, reply := range replies {
		reply.endWait()
	}
}

// submitParts must be followed by endWait.
func (p *pendingReply) submitParts() {
	p.waitCount.Store(1)
	for index := range p.parts {
		if needsCharge(p.parts[index]) {
			p.waitCount.Add(1)
			p.responder.chargeAndSend(p, &p.parts[index], p.receivedAt)
		} else {
			p.messages[index] = p.parts[index].getMessage()
		}
	}
}

// sendDeferral tells the relay, at most once, that the reply waits for the store or for a congested disk.
func (p *pendingReply) sendDeferral() {
	if !p.isDeferred.Swap(true) {
		sendDeferral(p.writer, p.request.ID)
	}
}

func (p *pendingReply) endWait() {
	if p.waitCount.Add(-1) > 0 {
		return
	}
	r, messages := p.responder, p.messages[:len(p.request.Parts)]
	switch {
	case slices.ContainsFunc(messages, func(message []byte) bool { return message == nil }) && !p.needsRepeat.Load():
	case p.needsRepeat.Load() || r.current.Load().selectDefinition(p.request.Definition) != p.cache:
		r.answerRequest(p.writer, &p.request)
	default:
		r.writeReply(p.writer, p.request.ID, wire.JoinParts(messages))
	}
}
