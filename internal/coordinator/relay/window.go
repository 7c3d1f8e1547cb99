package relay

import (
	"time"

	"tolvera.example/oncopool/internal/coordinator/flow"
	"tolvera.example/oncopool/internal/method/gather"
)

const (
	maxWindowSize = requestHistoryCount / 2
	// minQueueingDelay starts or renews a window. It is below the delay at which a window holds a queue.
	minQueueingDelay = flow.MaxQueueingDelay / 2
	latencyTolerance = 2 * gather.RetransmissionGrace
)

// requestWindow makes the queue of a stream drain. After a queueing delay it limits the unacknowledged requests
// to those that the site answers within flow.MaxQueueingDelay. See journal/site-backlog.md.
type requestWindow struct {
	// size applies while isActive is set, which the first reply without a queue after endsAt ends.
	isActive bool
	size     uint64
	endsAt   time.Duration
	// baseLatency is the latency without a queue.
	baseLatency time.Duration
	// constantLatency is 0, or the latency of a request without a queue before it, which every later one has had too.
	// A queue makes the latency rise or fall, so that is the site's own delay.
	constantLatency time.Duration
	// isDelayRepeated is set if constantLatency is that of an isolated request, and the site had its own delay before it too.
	isDelayRepeated bool
	// stepLatency is 0, or the latency after a step, from which no later one has differed by more than getDelayVariation.
	// It may be the site's own delay, so the window allows it. Unlike constantLatency, it never makes the site late.
	stepLatency time.Duration
}

func (w *requestWindow) getSize() uint64 {
	if w.isActive {
		return w.size
	}
	return maxWindowSize
}

// recordReply uses that the site has answered request.unacknowledgedCount requests within latency,
// which is a lower bound of its rate however it batches the replies. previousLatency is that of the last reply.
func (w *requestWindow) recordReply(
	request *sentRequest, replyCount uint64, latency, previousLatency, now time.Duration,
) {
	// A delay that remains once the queue has drained is the site's own.
	if w.baseLatency == 0 || latency < w.baseLatency || request.isIsolated && w.isActive {
		w.baseLatency = latency
	}
	isStep := latency > previousLatency+minQueueingDelay && !w.isActive
	if (latency - w.stepLatency).Abs() > getDelayVariation(min(latency, w.stepLatency)) {
		w.stepLatency = 0
	}
	if isStep && w.stepLatency == 0 && getDelayVariation(latency) > 0 {
		w.stepLatency = latency
	}
	if isStep || request.isIsolated {
		w.constantLatency, w.isDelayRepeated = latency, request.isIsolated && w.hasOwnDelay()
	} else if (latency - w.constantLatency).Abs() > latencyTolerance {
		w.constantLatency = 0
	}
	ownLatency := max(w.baseLatency, w.stepLatency)
	ownLatency = max(ownLatency+getDelayVariation(ownLatency), w.constantLatency)
	size := min(max(request.unacknowledgedCount*uint64(ownLatency+flow.MaxQueueingDelay)/uint64(latency), 1), maxWindowSize)
	// A site answers a round in one write, which on a narrow link is a silence. The window therefore at most doubles in a round trip.
	if w.isActive {
		size = min(size, w.size+replyCount)
	}
	if latency > ownLatency+minQueueingDelay {
		w.size, w.isActive, w.endsAt = size, true, now+backlogDuration
	} else {
		w.size, w.isActive = max(w.size, size), w.isActive && now < w.endsAt
	}
}

// getDelayVariation returns by how much a site's own delay may exceed latency. It is 0 for a delay that
// flow.MaxQueueingDelay covers, and for one that no reply in time can have.
func getDelayVariation(latency time.Duration) time.Duration {
	if latency < 2*flow.MaxQueueingDelay || latency >= gather.MaxDeadline {
		return 0
	}
	return latency / 2
}

// hasOwnDelay reports whether the site takes gather.MinSiteTimeout for each reply, without a queue.
func (w *requestWindow) hasOwnDelay() bool { return w.constantLatency >= gather.MinSiteTimeout }

// getMaxOwnLatency returns the latency above which a request has waited in a queue. One round proves no
// delay of the site's own. A repeated one does, and such a delay varies from one request to the next.
func (w *requestWindow) getMaxOwnLatency() time.Duration {
	if w.isDelayRepeated && w.hasOwnDelay() {
		return 2 * w.constantLatency
	}
	return w.constantLatency + latencyTolerance
}
