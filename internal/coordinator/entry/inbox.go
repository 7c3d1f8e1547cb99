package entry

import (
	"bytes"
	"encoding/binary"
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

type siteInbox struct {
	// replyNumber is 1 more than the index of the site's first reply, or 0.
	replyNumber int32
	// firstRequestIndex is 0 until the site is asked again for unpaid evidence. The replies to earlier requests are then ignored.
	firstRequestIndex int32
	bound             int32
	boundKind         wire.ItemKind
	isReported        bool
	// isReserveOpen is set if the last further request was for a rare profile.
	isReserveOpen bool
	failure       siteFailure
	// reason is the last one that the gather was given for a site without a reply.
	reason evidence.Reason
}

func (b *inbox) setBound(site *siteInbox, kind wire.ItemKind, data []byte) {
	if bound, byteCount := binary.Uvarint(data); byteCount > 0 && site.boundKind != wire.ItemBound {
		site.bound, site.boundKind, b.isDecided = int32(min(bound, evidence.UnknownBound)), kind, false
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
			q.setBound(&q.sites[sent.boundIndexes[position-len(sent.targets)]], kind, data)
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
		b.setBound(site, kind, data)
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
