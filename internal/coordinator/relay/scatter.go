package relay

import (
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/gather"
	"tolvera.example/oncopool/internal/transport"
	"tolvera.example/oncopool/internal/wire"
)

const (
	// maxScatterCount bounds the gathers that one relay starts while an earlier one is still open.
	maxScatterCount = 1 << 15
	// latencySampleInterval is the number of replies per reading of the clock.
	latencySampleInterval = 4
)

// scatter is one entry's request to some of the relay's sites. Relay.mutex guards it.
type scatter struct {
	id uint64
	// pending is the start of targets. The sites that have replied follow it.
	targets, pending []target
	// message is the KindReplies payload under construction.
	message     []byte
	prefixBytes int
	// repeatCount is the number of times that the timer has fired. Until then replies are
	// collected into one message; afterwards each late reply is forwarded at once.
	repeatCount int
	entry       *transport.Conn
	encodedAsk  []byte
	startedAt   time.Time
	deadline    time.Time
	timer       *time.Timer
}

type target struct {
	// asked is the only stream whose reply counts for the target. It is nil until the site is asked.
	asked       *stream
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
	s.message = wire.AppendRepliesPrefix(s.message[:0], request.Ask.ID, r.replyLatency.Get())
	r.lastAskID++
	if r.scatters[r.lastAskID%maxScatterCount] != nil {
		_ = entry.Send(wire.KindOverloaded, s.message)
		return
	}
	id := r.lastAskID
	request.Ask.ID = id
	*s = scatter{
		id: id, entry: entry, encodedAsk: wire.AppendAsk(s.encodedAsk[:0], &request.Ask), startedAt: now,
		deadline: now.Add(request.Remaining), pending: s.targets[:0], message: s.message, prefixBytes: len(s.message),
	}
	askCount := 0
	for _, requested := range request.Targets {
		added := target{index: requested.Index, incarnation: requested.Incarnation}
		if attached := r.streams[string(requested.Name)]; attached == nil {
			added.name = string(requested.Name)
		} else if added.name = attached.name; s.askSite(&added, attached) {
			askCount++
		}
		s.pending = append(s.pending, added)
	}
	s.targets = s.pending
	r.askCount.Add(float64(askCount))
	r.scatters[id%maxScatterCount] = s
	s.timer = time.AfterFunc(gather.GetRepeatDelay(r.replyLatency.Get(), 0), func() { r.repeatAsks(id) })
}

// askSite does not ask a process that is older than the one in the entry's roster.
func (s *scatter) askSite(pending *target, attached *stream) (isSent bool) {
	if attached.incarnation < pending.incarnation {
		return false
	}
	pending.asked = attached
	return attached.conn.Send(wire.KindAsk, s.encodedAsk) == nil
}

func (r *Relay) findScatter(id uint64) *scatter {
	if s := r.scatters[id%maxScatterCount]; s != nil && s.id == id {
		return s
	}
	return nil
}

func (r *Relay) finishScatter(s *scatter) {
	s.timer.Stop()
	r.scatters[s.id%maxScatterCount] = nil
	freeScatters.Put(s)
}

// repeatAsks forwards the replies that have arrived, and asks the late sites again.
func (r *Relay) repeatAsks(id uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := r.findScatter(id)
	if s == nil {
		return
	}
	if s.repeatCount == 0 {
		s.forwardReplies()
	}
	remaining := time.Until(s.deadline)
	if remaining <= 0 || len(s.pending) == 0 {
		r.finishScatter(s)
		return
	}
	for index := range s.pending {
		late := &s.pending[index]
		if attached := r.streams[late.name]; attached != nil && attached.repeats.TrySpend() && s.askSite(late, attached) {
			r.askCount.Inc()
			r.repeatedAskCount.Inc()
		}
	}
	s.repeatCount++
	s.timer.Reset(min(gather.GetRepeatDelay(r.replyLatency.Get(), s.repeatCount), remaining))
}

// receiveReply adds a reply to its scatter. The site is the one in the certificate of the stream.
func (r *Relay) receiveReply(source *stream, askID uint64, reply []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	source.repeats.RecordReply()
	s := r.findScatter(askID)
	if s == nil || !source.isAttached {
		return
	}
	index := 0
	for index < len(s.pending) && s.pending[index].asked != source {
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
	if len(s.pending) == 0 || s.repeatCount > 0 {
		s.forwardReplies()
	}
	if len(s.pending) == 0 {
		r.finishScatter(s)
	}
}

// reportUnrequestedReply records that a site has replied to an ask that went to other sites only.
func (r *Relay) reportUnrequestedReply(siteName string) {
	r.unrequestedReplyCount.WithLabelValues(siteName).Inc()
	r.unrequestedReplyLog.Do(func() { r.logger.Warn("reply to another site's ask was excluded", "site", siteName) })
}

// forwardReplies ignores a failure: the entry then asks the sites through another coordinator.
func (s *scatter) forwardReplies() {
	_ = s.entry.Send(wire.KindReplies, s.message)
	s.message = s.message[:s.prefixBytes]
}
