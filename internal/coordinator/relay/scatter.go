package relay

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/gather"
	"tolvera.example/oncopool/internal/transport"
	"tolvera.example/oncopool/internal/wire"
)

// maxScatterCount bounds the gathers that one relay holds.
const maxScatterCount = 20000

// scatter is one entry's request to some of the relay's sites. Relay.mutex guards it.
type scatter struct {
	id         uint64
	entry      *transport.Conn
	encodedAsk []byte
	startedAt  time.Time
	deadline   time.Time
	timer      *time.Timer
	pending    []target
	// repeatCount is the number of times that the timer has fired. Until then replies are
	// collected into one message; afterwards each late reply is forwarded at once.
	repeatCount int
	// message is the KindReplies payload under construction.
	message     []byte
	prefixBytes int
}

type target struct {
	name        string
	index       uint64
	incarnation uint64
}

func (r *Relay) startScatter(entry *transport.Conn, request *wire.Gather, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	message := wire.AppendRepliesPrefix(make([]byte, 0, 64*len(request.Targets)), request.Ask.ID, r.replyLatency.Get())
	if len(r.scatters) >= maxScatterCount {
		_ = entry.Send(wire.KindOverloaded, message)
		return
	}
	r.lastAskID++
	request.Ask.ID = r.lastAskID
	s := &scatter{
		id: r.lastAskID, entry: entry, encodedAsk: wire.AppendAsk(make([]byte, 0, 128), &request.Ask),
		startedAt: now, deadline: now.Add(request.Remaining),
		pending: make([]target, len(request.Targets)), message: message, prefixBytes: len(message),
	}
	askCount := 0
	for index, requested := range request.Targets {
		s.pending[index] = target{index: requested.Index, incarnation: requested.Incarnation}
		attached := r.streams[string(requested.Name)]
		if attached == nil {
			s.pending[index].name = string(requested.Name)
			continue
		}
		s.pending[index].name = attached.name
		if attached.incarnation >= requested.Incarnation && attached.conn.Send(wire.KindAsk, s.encodedAsk) == nil {
			askCount++
		}
	}
	r.askCount.Add(float64(askCount))
	r.scatters[s.id] = s
	s.timer = time.AfterFunc(gather.GetRepeatDelay(r.replyLatency.Get(), 0), func() { r.repeatAsks(s) })
}

// repeatAsks forwards the replies that have arrived, and asks the late sites again.
func (r *Relay) repeatAsks(s *scatter) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.scatters[s.id] == nil {
		return
	}
	if s.repeatCount == 0 {
		s.forwardReplies()
	}
	remaining := time.Until(s.deadline)
	if remaining <= 0 {
		delete(r.scatters, s.id)
		return
	}
	for _, late := range s.pending {
		attached := r.streams[late.name]
		if attached != nil && attached.incarnation >= late.incarnation && attached.repeats.TrySpend() &&
			attached.conn.Send(wire.KindAsk, s.encodedAsk) == nil {
			r.askCount.Inc()
			r.repeatedAskCount.Inc()
		}
	}
	s.repeatCount++
	s.timer.Reset(min(gather.GetRepeatDelay(r.replyLatency.Get(), s.repeatCount), remaining))
}

// receiveReply adds a reply to its scatter. The site is the one in the certificate of conn.
func (r *Relay) receiveReply(conn *transport.Conn, askID uint64, reply []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	attached := r.streams[conn.Peer().Name]
	if attached == nil || attached.conn != conn {
		return
	}
	attached.repeats.RecordReply()
	s := r.scatters[askID]
	if s == nil {
		return
	}
	index := slices.IndexFunc(s.pending, func(pending target) bool { return pending.name == attached.name })
	if index < 0 || attached.incarnation < s.pending[index].incarnation {
		return
	}
	s.message = wire.AppendSiteReply(s.message, s.pending[index].index, reply)
	s.pending[index] = s.pending[len(s.pending)-1]
	s.pending = s.pending[:len(s.pending)-1]
	if len(s.pending) == 0 {
		s.timer.Stop()
		delete(r.scatters, askID)
	}
	if len(s.pending) == 0 || s.repeatCount > 0 {
		s.forwardReplies()
	}
	r.replyLatency.Record(time.Since(s.startedAt))
}

// forwardReplies ignores a failure: the entry then asks the sites through another coordinator.
func (s *scatter) forwardReplies() {
	_ = s.entry.Send(wire.KindReplies, s.message)
	s.message = s.message[:s.prefixBytes]
}
