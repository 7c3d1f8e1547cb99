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
	// messages follows the request's parts. That of a part is nil if the ledger has deferred it.
	messages [profile.MaxStratumCount][]byte
	// waitCount counts the undecided parts, plus 1 while more can follow.
	waitCount               atomic.Int32
	needsRepeat, isDeferred atomic.Bool
}

// chargeParts takes the results of one request, and sends its reply once the ledger has decided those with a charge.
func (r *responder) chargeParts(writer ReplyWriter, parts []result, cache *replyCache, now time.Time) {
	reply := &pendingReply{responder: r, writer: writer, request: parts[0].request.Clone(), cache: cache}
	reply.waitCount.Store(1)
	r.ledger.SubmitTogether(func() {
		for index := range parts {
			if needsCharge(parts[index]) {
				reply.waitCount.Add(1)
				r.chargeAndSend(reply, &parts[index], now)
			} else {
				reply.messages[index] = parts[index].getMessage()
			}
		}
	})
	reply.endWait()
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
