package entry

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

// itemBuffers holds the storage of drained inboxes.
var itemBuffers = sync.Pool{New: func() any { return new([]byte) }}

// inbox collects one query's replies, still encoded, from the goroutines that read the relays.
type inbox struct {
	routes    *routes
	startedAt time.Duration
	// changed fires for the last awaited reply, and for messages from wakesAt on.
	changed chan struct{}
	wakesAt time.Duration

	mutex      sync.Mutex
	items      *[]byte
	hasReplied []bool
	replyCount int
	// respondedRelays have responded to a request that names sites.
	respondedRelays []*relayConn
	// confirmedRelays have responded to the final request.
	confirmedRelays []*relayConn
	// hedgedAt holds the time of the first request to each relay that is not in routes.requests.
	hedgedAt    map[*relayConn]time.Duration
	hedgedSites map[*relayConn][]int
}

func newInbox(planned *routes, startedAt, wakesAt time.Duration) *inbox {
	return &inbox{
		routes: planned, startedAt: startedAt, wakesAt: wakesAt, changed: make(chan struct{}, 1),
		hasReplied:      make([]bool, len(planned.roster.Sites)),
		respondedRelays: make([]*relayConn, 0, len(planned.requests)),
	}
}

// add stores the items of a KindReplies message, and tells admission how long half of the relays and half of the sites took.
func (b *inbox) add(relay *relayConn, replies *wire.Replies, now time.Duration, admission *admitter) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if replies.RequestID&finalRequestFlag != 0 {
		b.confirmedRelays = append(b.confirmedRelays, relay)
		return nil
	}
	isRequested, hadHalfOfSites := true, b.hasHalfOfSites()
	err := wire.VisitSiteReplies(replies.Items, func(siteIndex uint64, _ []byte) {
		if isRequested = isRequested && b.wasRequested(relay, siteIndex); isRequested && !b.hasReplied[siteIndex] {
			b.hasReplied[siteIndex] = true
			b.replyCount++
		}
	})
	if err != nil || !isRequested {
		return fmt.Errorf("the replies of %s are malformed or name a site that it was not asked for", relay.peer.Name)
	}
	if b.items == nil {
		b.items = itemBuffers.Get().(*[]byte)
	}
	*b.items = append(*b.items, replies.Items...)
	linkDelay := b.routes.roundTrip + relay.siteLinkDelay
	// The time before a hedge was spent on a lost relay, so it is no sign of congestion.
	delay := now - max(b.startedAt, b.hedgedAt[relay]) - linkDelay
	if !hadHalfOfSites && b.hasHalfOfSites() {
		// A relay also responds when its sites do not, so only their replies may grow the window.
		if now-b.startedAt-linkDelay <= congestedGatherDelay {
			admission.recordPromptGather()
		} else if delay > congestedSiteDelay {
			admission.recordCongestion(causeSlowSites)
		}
	}
	if !slices.Contains(b.respondedRelays, relay) {
		b.respondedRelays = append(b.respondedRelays, relay)
		if len(b.respondedRelays) == (len(b.routes.requests)+1)/2 && delay > congestedGatherDelay {
			admission.recordCongestion(causeSlowRelays)
		}
		// The requests that waited out a pause or a partition saturate a relay too, but they are older than that.
		if delay > congestedRelayDelay && relay.isSaturatedSince(b.startedAt) {
			admission.recordCongestion(causeBacklog)
		}
	}
	// With a backlog every message is late, and a decision after each would prolong it.
	isMoreQueued := relay.isSaturated() && len(b.respondedRelays) < len(b.routes.requests)
	if b.replyCount >= b.routes.reachableCount || now >= b.wakesAt && !isMoreQueued {
		select {
		case b.changed <- struct{}{}:
		default:
		}
	}
	return nil
}

func (b *inbox) wasRequested(relay *relayConn, siteIndex uint64) bool {
	return siteIndex < uint64(len(b.hasReplied)) && (slices.Index(b.routes.candidates[siteIndex], relay) == 0 || slices.Contains(b.hedgedSites[relay], int(siteIndex)))
}

func (b *inbox) addHedgedSite(relay *relayConn, siteIndex int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hedgedSites == nil {
		b.hedgedSites = map[*relayConn][]int{}
	}
	b.hedgedSites[relay] = append(b.hedgedSites[relay], siteIndex)
}

// recordHedge records a request to relay after the first requests.
func (b *inbox) recordHedge(relay *relayConn, now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hedgedAt[relay] != 0 || hasRequestTo(b.routes.requests, relay) {
		return
	}
	if b.hedgedAt == nil {
		b.hedgedAt = map[*relayConn]time.Duration{}
	}
	b.hedgedAt[relay] = now
}

func (b *inbox) hasHalfOfSites() bool { return 2*b.replyCount >= b.routes.reachableCount }

// isFull reports whether as many sites have replied as were asked at first.
func (b *inbox) isFull() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.replyCount >= b.routes.reachableCount
}

// hasResponded reports whether relay has responded to a request that names sites.
func (b *inbox) hasResponded(relay *relayConn) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Contains(b.respondedRelays, relay)
}

// hasConfirmed reports whether relay has responded to the final request too.
func (b *inbox) hasConfirmed(relay *relayConn) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Contains(b.respondedRelays, relay) && slices.Contains(b.confirmedRelays, relay)
}

// hasHalfOfRelays reports whether half as many relays have responded as were asked at first.
func (b *inbox) hasHalfOfRelays() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return 2*len(b.respondedRelays) >= max(len(b.routes.requests), 1)
}

// drain passes each reply that arrived since the last call to visit, which must not keep it.
func (b *inbox) drain(visit func(siteIndex int, reply []byte)) {
	b.mutex.Lock()
	items := b.items
	b.items = nil
	b.mutex.Unlock()
	if items == nil {
		return
	}
	// add has validated the items.
	_ = wire.VisitSiteReplies(*items, func(siteIndex uint64, reply []byte) { visit(int(siteIndex), reply) })
	*items = (*items)[:0]
	itemBuffers.Put(items)
}
