package relay

import (
	"cmp"
	"encoding/binary"
	"time"

	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/wire"
)

// The responses of one stage are apart by the round interval over responsesPerRound, or by the scatter's age over agePerDeferral.
const responsesPerRound, agePerDeferral = 4, 8

// stage is how far a scatter has advanced. A new stage can let the entry close its query, so it is reported at once.
// Other changes share a response: under load most sites are late, and each would cause one. See journal/relay-responses.md.
type stage uint8

const (
	// stageStarted: at least half of the sites have no status.
	stageStarted stage = iota
	// stageStragglers: under half have none.
	stageStragglers
	// stageLateSites: every site has a status, and some with a stream have not replied.
	stageLateSites
	// stageComplete: every site has a final status, or no stream.
	stageComplete
)

func (s *scatter) getStage() stage {
	switch {
	case 2*s.awaitedCount >= len(s.states):
		return stageStarted
	case s.awaitedCount > 0:
		return stageStragglers
	case s.lateCount > 0:
		return stageLateSites
	}
	return stageComplete
}

// deferredResponses holds the scatters with changes that wait for their next response. The first is due at flushAt, which is Never without any.
type deferredResponses struct {
	deferredIDs []uint64
	flushAt     time.Duration
}

// getNextResponseTime returns when s may report further changes in the same stage.
// The longer its sites take, the further apart their replies are, and the less a deferral adds to the query.
func (m *Machine) getNextResponseTime(s *scatter) time.Duration {
	age := s.respondedAt - s.startedAt
	return s.respondedAt + max(m.roundInterval/responsesPerRound, min(age/agePerDeferral, gather.RetransmissionGrace))
}

// respondOrDefer reports the changes of s, unless it has just reported others in the same stage.
func (m *Machine) respondOrDefer(s *scatter, now time.Duration) {
	current, dueAt := s.getStage(), min(m.getNextResponseTime(s), s.deadline)
	if current > s.reportedStage || current == stageComplete || now >= dueAt {
		m.respond(s, now)
	} else if !s.isResponseDeferred {
		s.isResponseDeferred, m.deferredIDs = true, append(m.deferredIDs, s.id)
		m.flushAt, m.wakeAt = min(m.flushAt, dueAt), min(m.wakeAt, dueAt)
	}
}

// flushResponses sends the deferred responses that are due.
func (m *Machine) flushResponses(now time.Duration) {
	ids := m.deferredIDs
	m.deferredIDs, m.flushAt = ids[:0], Never
	for _, id := range ids { // Each step appends at most its own id.
		if s := m.findScatter(id); s != nil {
			s.isResponseDeferred = false
			m.respondOrDefer(s, now)
		}
	}
}

// respond sends the entry what it has not been sent yet.
func (m *Machine) respond(s *scatter, now time.Duration) {
	m.appendStatuses(s)
	if len(s.items) > 0 {
		s.reportedStage, s.respondedAt = s.getStage(), now
		for index := range s.boundTargets {
			m.appendBound(s, len(s.targets)+index, &s.boundTargets[index])
		}
		s.boundTargets = nil
		m.sendResponse(s, now)
	}
}

// appendStatuses adds the changed statuses to s.items, and the bound of each site that has a status but no packet.
// Once most sites have replied it adds the bounds of the others, with which the entry can close without them.
func (m *Machine) appendStatuses(s *scatter) {
	hasOnlyStragglers := s.tokens.IsComplete() && s.getStage() >= stageStragglers
	for position := range s.states {
		state := &s.states[position]
		if state.status != state.reportedStatus {
			s.items, state.reportedStatus = wire.AppendItem(s.items, position, state.status, nil), state.status
		}
		canImprove := state.reportedBound == wire.ItemNone || state.reportedBound == wire.ItemCoarseBound && s.tokens.IsComplete()
		if canImprove && (state.status != wire.ItemNone || s.mode == wire.ModeBounds || hasOnlyStragglers) {
			state.reportedBound = cmp.Or(m.appendBound(s, position, &s.targets[position]), state.reportedBound)
		}
	}
}

// appendBound returns the kind of the item. It adds none unless the relay holds the catalog that is in the entry's roster.
func (m *Machine) appendBound(s *scatter, position int, site *target) wire.ItemKind {
	catalog := m.catalogs[coverage.Key{SiteName: site.name, CatalogDigest: site.catalogDigest}]
	if catalog == nil {
		return wire.ItemNone
	}
	if s.lookups == nil {
		if s.lookups = m.buildLookups(s.body); s.lookups == nil {
			return wire.ItemNone
		}
	}
	var buffer [profile.MaxStratumCount * binary.MaxVarintLen32]byte
	bounds := buffer[:0]
	kind := wire.ItemBound
	for partIndex, lookup := range s.lookups {
		bound, isTight := catalog.GetBound(lookup, new(s.tokens.GetPair(partIndex)))
		bounds = binary.AppendUvarint(bounds, uint64(bound))
		if !isTight {
			kind = wire.ItemCoarseBound
		}
	}
	s.items = wire.AppendItem(s.items, position, kind, bounds)
	return kind
}

// buildLookups returns the lookup of each part of a valid body, or nil if its definition or a profile is unknown.
func (m *Machine) buildLookups(body []byte) []*coverage.Lookup {
	request, _ := wire.ParseRequestBody(body)
	definition := m.Definitions.Find(request.Definition)
	lookups := make([]*coverage.Lookup, len(request.Parts))
	for index, part := range request.Parts {
		requested, err := profile.ParseKey(string(part.ProfileKey))
		if err != nil || definition == nil {
			return nil
		}
		lookups[index] = coverage.NewLookup(requested, definition)
	}
	return lookups
}

func (m *Machine) sendResponse(s *scatter, now time.Duration) {
	// Messages leave in the order of their causes, unless that would divide the batches of a large round.
	if len(m.openBatches) > 0 && m.allowsPasses() {
		m.sendBatches()
	}
	if entry := s.entry; entry.roundInterval != m.roundInterval {
		entry.roundInterval = m.roundInterval
		entry.sender.SetPacing(wire.NewPacing(wire.GetLinkInterval(m.roundInterval-m.MinRoundInterval, len(m.entries), 0)))
	}
	m.message.SendOrClose(s.entry.sender, wire.KindResponse, wire.AppendResponse(m.message.Reset(), &wire.Response{
		QueryID: s.queryID, RequestIndex: s.requestIndex, ScatterID: s.id, HasSpareCredit: m.spareCredit >= 1,
		IsSufficient: s.isSufficient, IsCongested: m.isCongested(),
		RoundInterval: m.roundInterval, Elapsed: now - s.startedAt, HoldTime: max(s.sentAt-s.startedAt, 0), Items: s.items,
		QueueingDelay: max(m.queueingDelay, 1),
	}))
	s.items = s.items[:0]
}
