package relay

import (
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// maxScatterCount bounds the gathers that one relay starts while an earlier one is still open.
	maxScatterCount = 1 << 15
	// latencySampleInterval is the number of replies per reading of the clock.
	latencySampleInterval = 4
	// maxPromptLatency is the reply latency up to which the first response may wait for the first repeat.
	// Above it, one late site would delay the response so long that the entry takes it for congestion.
	maxPromptLatency = 125 * time.Millisecond
)

// scatter is one entry's request to some of the relay's sites. Relay.mutex guards it.
type scatter struct {
	id uint64
	// pending is the start of targets. The sites that have replied follow it.
	targets, pending []target
	// message is the KindReplies payload under construction.
	message     []byte
	prefixBytes int
	// hasUnforwarded is set while message has replies, or the entry has had no response yet.
	hasUnforwarded bool
	// earlyForwardCount is the length of pending at which a relay that is not busy forwards before all have replied.
	earlyForwardCount int
	// precedingID is the id of the newest scatter whose first asks went out no later than this one's latest. It is 0 before those.
	precedingID uint64
	repeatCount int
	entry       *transport.Conn
	encodedAsk  []byte
	startedAt   time.Time
	repeatAt    time.Time
	deadline    time.Time
}

type target struct {
	// Once isAsked is set, stream is the only one whose reply counts for the target.
	stream      *stream
	isAsked     bool
	index       uint64
	incarnation uint64
	name        string
}

// freeScatters keeps finished scatters for the sake of their buffers.
var freeScatters = sync.Pool{New: func() any { return new(scatter) }}

func (r *Relay) startScatter(entry *transport.Conn, request *wire.Gather, now time.Time) {
	s := freeScatters.Get().(*scatter)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.replyLatency.Get() == 0 {
		// A stream may attach before its first round trip is measured.
		for _, attached := range r.streams {
			r.replyLatency.Initialize(attached.conn.RoundTrip())
		}
	}
	s.message = wire.AppendRepliesPrefix(s.message[:0], request.Request.ID, r.replyLatency.Get())
	r.lastAskID++
	r.detectSaturation(now)
	if r.scatters[r.lastAskID%maxScatterCount] != nil {
		_ = entry.Send(wire.KindOverloaded, s.message)
		return
	}
	id := r.lastAskID
	request.Request.ID = id
	*s = scatter{
		id: id, entry: entry, encodedAsk: wire.AppendRequest(s.encodedAsk[:0], &request.Request), startedAt: now,
		deadline: now.Add(request.Remaining), pending: s.targets[:0], message: s.message, prefixBytes: len(s.message),
		hasUnforwarded: true,
	}
	for _, requested := range request.Targets {
		added := target{index: requested.Index, incarnation: requested.Incarnation, stream: r.streams[string(requested.Name)]}
		if added.stream == nil {
			added.name = string(requested.Name)
		} else {
			added.name = added.stream.name
		}
		s.pending = append(s.pending, added)
	}
	s.targets = s.pending
	if r.replyLatency.Get() > maxPromptLatency {
		s.earlyForwardCount = len(s.targets) / 2
	}
	r.scatters[id%maxScatterCount] = s
	r.rounds.open = append(r.rounds.open, s)
	r.scheduleRound(now, now)
}

// askSite asks the site's current stream, unless its process is older than the one in the entry's roster.
func (r *Relay) askSite(s *scatter, pending *target, isRepeat bool, now time.Time) (isSent bool) {
	attached := pending.stream
	if attached == nil || !attached.isAttached {
		attached = r.streams[pending.name]
	}
	if attached == nil || attached.incarnation < pending.incarnation || isRepeat && !attached.repeats.TrySpend() {
		return false
	}
	pending.stream, pending.isAsked = attached, true
	if attached.unansweredSince.IsZero() {
		attached.unansweredSince = now
	}
	return attached.conn.Send(wire.KindRequest, s.encodedAsk) == nil
}

func (r *Relay) findScatter(id uint64) *scatter {
	if s := r.scatters[id%maxScatterCount]; s != nil && s.id == id {
		return s
	}
	return nil
}

// receiveReply adds a reply to its scatter. The site is the one in the certificate of the stream.
func (r *Relay) receiveReply(source *stream, requestID uint64, reply []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	source.repeats.RecordReply()
	if source.unansweredSince = (time.Time{}); source.isSilent {
		source.isSilent = false
		r.broadcastPresence()
	}
	s := r.findScatter(requestID)
	if s == nil || !source.isAttached {
		return
	}
	index := 0
	for index < len(s.pending) && (s.pending[index].stream != source || !s.pending[index].isAsked) {
		index++
	}
	if index == len(s.pending) {
		if !slices.ContainsFunc(s.targets, func(requested target) bool { return requested.name == source.name }) {
			r.reportUnrequestedReply(source.name)
		}
		return
	}
	s.message = wire.AppendSiteReply(s.message, s.pending[index].index, reply)
	last := len(s.pending) - 1
	s.pending[index], s.pending[last] = s.pending[last], s.pending[index]
	s.pending = s.pending[:last]
	if r.replyCount++; r.replyCount%latencySampleInterval == 0 {
		r.replyLatency.Record(time.Since(s.startedAt))
	}
	source.lastRepliedID = max(source.lastRepliedID, requestID)
	s.hasUnforwarded = true
	if !r.rounds.isBusy && (len(s.pending) == 0 || len(s.pending) == s.earlyForwardCount || s.repeatCount > 0) {
		s.forwardReplies()
	}
}

// reportUnrequestedReply records that a site has replied to an ask that went to other sites only.
func (r *Relay) reportUnrequestedReply(siteName string) {
	r.unrequestedReplyCount.WithLabelValues(siteName).Inc()
	r.unrequestedReplyLog.Do(func() { r.logger.Warn("reply to another site's ask was excluded", "site", siteName) })
}

// forwardReplies ignores a failure: the entry then asks the sites through another coordinator.
func (s *scatter) forwardReplies() {
	if s.hasUnforwarded {
		_ = s.entry.Send(wire.KindReplies, s.message)
		s.message, s.hasUnforwarded = s.message[:s.prefixBytes], false
	}
}
