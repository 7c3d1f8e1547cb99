package relay

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// busyScatterCount is the number of new scatters in a round from which the replies, too, wait for the next round.
	busyScatterCount = 32
	// earlyRepeatCount is how many repeats may come before their delay, if the site has skipped the ask.
	earlyRepeatCount = 2
)

// rounds schedules the relay's writes. One round sends every new ask, every repeat and, on a busy
// relay, every reply, so that each peer gets one write and a query waits for one schedule, not three.
// Relay.mutex guards it.
type rounds struct {
	// lastAskedID is the newest scatter whose first asks have been sent.
	lastAskedID uint64
	// open holds the scatters that the next round visits, oldest first.
	open   []*scatter
	isBusy bool
	pacer  transport.Pacer
	timer  *time.Timer
	// allowedAt is the earliest time of the next round, and dueAt its scheduled time, or zero.
	allowedAt, dueAt time.Time
}

// scheduleRound makes a round run at dueAt, or as soon after it as the pacing allows.
func (r *Relay) scheduleRound(now, dueAt time.Time) {
	schedule := &r.rounds
	if dueAt.Before(schedule.allowedAt) {
		dueAt = schedule.allowedAt
	}
	if !schedule.dueAt.IsZero() && !dueAt.Before(schedule.dueAt) {
		return
	}
	schedule.dueAt = dueAt
	if schedule.timer == nil {
		schedule.timer = time.AfterFunc(dueAt.Sub(now), r.runRound)
	} else {
		schedule.timer.Reset(dueAt.Sub(now))
	}
}

func (r *Relay) runRound() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	schedule, now := &r.rounds, time.Now()
	schedule.dueAt = time.Time{}
	var newCount, askCount, repeatedAskCount int
	var nextDueAt time.Time
	schedule.open = slices.DeleteFunc(schedule.open, func(s *scatter) bool {
		switch {
		case len(s.pending) == 0 || !now.Before(s.deadline):
			s.forwardReplies()
			r.scatters[s.id%maxScatterCount] = nil
			freeScatters.Put(s)
			return true
		case s.precedingID == 0:
			schedule.lastAskedID = s.id
			newCount++
			askCount += r.askPending(s, now)
		case !now.Before(s.repeatAt) || s.repeatCount < earlyRepeatCount && s.isSkipped():
			s.forwardReplies()
			s.repeatCount++
			repeatedAskCount += r.askPending(s, now)
		case s.repeatCount > 0:
			s.forwardReplies()
		}
		if nextDueAt.IsZero() || s.repeatAt.Before(nextDueAt) {
			nextDueAt = s.repeatAt
		}
		return false
	})
	r.updateSilentSites(now)
	r.updateSiteRoundTrip(now)
	r.askCount.Add(float64(askCount + repeatedAskCount))
	r.repeatedAskCount.Add(float64(repeatedAskCount))
	schedule.isBusy = newCount >= busyScatterCount
	pacing := wire.RoundPacing
	if schedule.isBusy {
		pacing, nextDueAt = wire.BusyRoundPacing, now
	}
	if askCount+repeatedAskCount > 0 {
		schedule.allowedAt = schedule.pacer.RecordWrite(pacing, now)
	}
	if !nextDueAt.IsZero() {
		r.scheduleRound(now, nextDueAt)
	}
}

// askPending asks the sites that have not replied, and returns how many asks it sent.
func (r *Relay) askPending(s *scatter, now time.Time) (askCount int) {
	for index := range s.pending {
		if r.askSite(s, &s.pending[index], s.precedingID != 0, now) {
			askCount++
		}
	}
	// The latency counts from the start of a scatter, and so does the delay of its first repeat.
	waitStartedAt := now
	if s.precedingID == 0 {
		waitStartedAt = s.startedAt
	}
	s.precedingID = r.rounds.lastAskedID
	if s.repeatAt = waitStartedAt.Add(gather.GetRepeatDelay(r.replyLatency.Get(), s.repeatCount)); s.repeatAt.After(s.deadline) {
		s.repeatAt = s.deadline
	}
	return askCount
}

// isSkipped reports whether every pending site has replied to an ask that it received after this scatter's.
func (s *scatter) isSkipped() bool {
	return !slices.ContainsFunc(s.pending, func(pending target) bool { return !pending.isAsked || pending.stream.lastRepliedID <= s.precedingID })
}
