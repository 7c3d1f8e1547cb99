package entry

import (
	"bytes"
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/method/arena"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// inbox is what the relays have reported about a query's sites.
type inbox struct {
	// sites follows the roster. repliedCount counts those with a reply, and unreportedCount those without any status.
	sites                         []siteInbox
	repliedCount, unreportedCount int
	// bounds has, for each site in turn, the reported bound of each part. See siteInbox.boundKind.
	bounds []int32
	// nextReplyDueAt is one round and a grace after the last reply.
	nextReplyDueAt time.Duration
	tokens         wire.Tokens
	// replies holds each site's first reply, and later ones that differ from it.
	replies []encodedReply
	// items holds the bytes of the replies, to which the packets of the record refer.
	items arena.Arena[byte]
	// isDecided is set by PrepareDecision, until a further reply, bound or reason.
	isDecided bool
	// Of the plannedCount first requests, busyCount had a response without spare credit.
	plannedCount, busyCount int
}

var itemPool arena.Pool[byte]

func newInbox(siteCount, partCount int) inbox {
	return inbox{
		sites: make([]siteInbox, siteCount), bounds: make([]int32, siteCount*partCount),
		unreportedCount: siteCount, items: arena.Arena[byte]{Pool: &itemPool},
	}
}

type siteInbox struct {
	// replyNumber is 1 more than the index of the site's first reply, or 0.
	replyNumber int32
	// firstRequestIndex is 0 until the site is asked again for unpaid evidence. The replies to earlier requests are then ignored.
	firstRequestIndex int32
	// boundKind is wire.ItemNone until a relay has reported the site's bounds.
	boundKind  wire.ItemKind
	isReported bool
	// furtherRequestCount is 0, or the length of furtherDemands when the site was last asked again.
	furtherRequestCount int
	failure             siteFailure
	// reason is the last one that the gather was given for a site without a reply.
	reason evidence.Reason
}

func (b *inbox) getBounds(siteIndex int) []int32 {
	partCount := len(b.bounds) / len(b.sites)
	return b.bounds[siteIndex*partCount:][:partCount]
}

func (b *inbox) setBounds(siteIndex int, kind wire.ItemKind, data []byte) {
	if site := &b.sites[siteIndex]; site.boundKind != wire.ItemBound && wire.ParseBounds(data, b.getBounds(siteIndex)) {
		site.boundKind = kind
		b.isDecided = false
	}
}

type encodedReply struct {
	siteIndex int
	data      []byte
}

func (m *Machine) addResponse(q *Query, source *RelayConn, response *wire.Response, now time.Duration) error {
	if response.RequestIndex >= uint64(len(q.requests)) || q.requests[response.RequestIndex].relay != source || q.requests[response.RequestIndex].sentAt == 0 {
		return fmt.Errorf("%s responded to request %d, which it was not sent", source.Name, response.RequestIndex)
	}
	sent := &q.requests[response.RequestIndex]
	arrived := arrival{*response, now, sent.scatterID == 0}
	arrived.Items = q.items.Clone(response.Items)
	if sent.scatterID == 0 && sent.slot != wire.SlotSingleUse {
		m.recordFirstResponse(q, sent, response, now)
		m.updateShare(len(q.sites), now)
	}
	sent.scatterID = response.ScatterID
	if response.ScatterID == 0 && sent.slot == wire.SlotSecondPath {
		sent.sentAt = 0
	} else if response.ScatterID == 0 {
		sent.isDeclined = true
	}
	if q.frozenSurvey != nil {
		q.deferred = append(q.deferred, arrived)
		return nil
	}
	return q.addItems(&arrived)
}

func (q *Query) addItems(arrived *arrival) error {
	response, now, sent := &arrived.Response, arrived.arrivedAt, &q.requests[arrived.RequestIndex]
	q.recordArrival(arrived)
	if q.replies == nil {
		q.replies = make([]encodedReply, 0, len(q.sites))
	}
	previousCount, firstReplyIndex := q.repliedCount, len(q.replies)
	err := wire.VisitItems(response.Items, len(sent.targets)+len(sent.boundTargets), func(position int, kind wire.ItemKind, data []byte) {
		if position < len(sent.targets) {
			q.addItem(sent, int(response.RequestIndex), position, kind, data)
		} else if kind == wire.ItemBound || kind == wire.ItemCoarseBound {
			q.setBounds(sent.boundIndexes[position-len(sent.targets)], kind, data)
		}
	})
	if q.trace != nil {
		q.traceResponse(response, firstReplyIndex, now)
	}
	if q.repliedCount > previousCount {
		q.nextReplyDueAt = now + response.RoundInterval + gather.RetransmissionGrace
	}
	q.notifyIfDue(now)
	return err
}

// recordFirstResponse takes the latency and the load of a planned relay.
func (m *Machine) recordFirstResponse(q *Query, sent *request, response *wire.Response, now time.Duration) {
	if response.ScatterID != 0 {
		sent.relay.latency.Record(now-sent.sentAt-response.HoldTime, now)
		if response.ScatterID > sent.relay.lastScatterID {
			gatherCount := min(response.ScatterID-sent.relay.lastScatterID, uint64(4*m.peerCount))
			m.loadedEntryCount += (float64(gatherCount) - m.loadedEntryCount) / float64(8*q.plannedCount)
			sent.relay.lastScatterID = response.ScatterID
		}
	}
	// A delay in transit means a congested link, which redundant requests would congest further.
	if response.HasSpareCredit && now-sent.sentAt-response.Elapsed <= sent.relay.minRoundTrip+2*gather.RetransmissionGrace {
		return
	}
	// One relay's backlog is a reason for the second path, so only a majority suspends it.
	q.busyCount++
	if 2*q.busyCount > q.plannedCount {
		m.secondPathResumesAt = now + gather.MinSiteTimeout
	}
}

func (b *inbox) addItem(sent *request, requestIndex, position int, kind wire.ItemKind, data []byte) {
	siteIndex := sent.siteIndexes[position]
	site := &b.sites[siteIndex]
	switch kind {
	case wire.ItemToken:
		b.tokens.Add(siteIndex, data)
	case wire.ItemBound, wire.ItemCoarseBound:
		b.setBounds(siteIndex, kind, data)
	case wire.ItemReply:
		if sent.mode == wire.ModeBounds || site.isSuperseded(requestIndex) || site.replyNumber != 0 && bytes.Equal(b.replies[site.replyNumber-1].data, data) {
			return
		}
		b.replies, b.isDecided = append(b.replies, encodedReply{siteIndex, data}), false
		if site.replyNumber == 0 {
			site.replyNumber = int32(len(b.replies))
			b.repliedCount++
		}
		b.markReported(site)
	case wire.ItemLate, wire.ItemSuspected, wire.ItemOffline, wire.ItemTimeout, wire.ItemShed, wire.ItemExpired:
		if sent.statuses == nil {
			sent.statuses = make([]wire.ItemKind, len(sent.targets))
		}
		sent.statuses[position] = kind
		b.markReported(site)
	default: // a later release's
	}
}

func (b *inbox) markReported(site *siteInbox) {
	if !site.isReported {
		site.isReported = true
		b.unreportedCount--
	}
}
