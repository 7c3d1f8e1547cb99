package relay

import "tolvera.example/oncopool/internal/platform/wire"

// maxSlotBytes bounds the templates and replies in a relay's slots.
const maxSlotBytes = 16 << 20

// slot is a request's template under one index, with each site's last reply to it. After its eviction another slot
// takes the index, and this one still serves the scatters and the unanswered batches that refer to it.
type slot struct {
	index uint32
	// generation is positive, and unique among a relay's slots.
	generation uint64
	template   []byte
	// replies holds the bytes of spans, which is indexed by site.number.
	replies []byte
	spans   []replySpan
}

// replySpan is a site's last reply. It is valid only if the site's current stream has defined the slot.
type replySpan struct {
	offset, length uint32
	isSet          bool
}

// slotTable gives equal templates the same slot. It evicts the oldest when it runs out of indexes or bytes,
// so a frequent template is defined again once in each cycle of the indexes.
type slotTable struct {
	byTemplate map[string]*slot
	// live holds the slots that are not evicted, oldest first. Their generations are consecutive.
	live           []*slot
	indexCount     int
	lastGeneration uint64
	// byteCount sums slot.countBytes over live.
	byteCount int
	template  []byte
}

func newSlotTable(indexCount int) slotTable {
	return slotTable{byTemplate: map[string]*slot{}, indexCount: indexCount}
}

func (t *slotTable) findOrAdd(request *wire.Request) *slot {
	t.template = wire.AppendTemplate(t.template[:0], request)
	if found := t.byTemplate[string(t.template)]; found != nil {
		return found
	}
	added := &slot{
		index: uint32(t.lastGeneration % uint64(t.indexCount)), generation: t.lastGeneration + 1,
		template: append([]byte(nil), t.template...),
	}
	t.lastGeneration++
	t.byTemplate[string(t.template)] = added
	t.live = append(t.live, added)
	t.byteCount += added.countBytes()
	t.evictExcess()
	return added
}

func (t *slotTable) evictExcess() {
	for len(t.live) > t.indexCount || t.byteCount > maxSlotBytes {
		delete(t.byTemplate, string(t.live[0].template))
		t.byteCount -= t.live[0].countBytes()
		t.live[0] = nil
		t.live = t.live[1:]
	}
}

func (t *slotTable) isLive(s *slot) bool {
	return len(t.live) > 0 && s.generation >= t.live[0].generation
}

// setReply copies the last reply of the site with siteNumber.
func (t *slotTable) setReply(s *slot, siteNumber int, reply []byte) {
	previousBytes := s.countBytes()
	if missingCount := siteNumber + 1 - len(s.spans); missingCount > 0 {
		s.spans = append(s.spans, make([]replySpan, missingCount)...)
	}
	span := &s.spans[siteNumber]
	if len(reply) <= int(span.length) {
		copy(s.replies[span.offset:], reply)
	} else {
		span.offset = uint32(len(s.replies))
		s.replies = append(s.replies, reply...)
	}
	span.length = uint32(len(reply))
	span.isSet = true
	if t.isLive(s) {
		t.byteCount += s.countBytes() - previousBytes
		t.evictExcess()
	}
}

func (s *slot) countBytes() int { return len(s.template) + cap(s.replies) }

func (s *slot) eraseReply(siteNumber int) {
	if siteNumber < len(s.spans) {
		s.spans[siteNumber].isSet = false
	}
}

func (s *slot) findReply(siteNumber int) (reply []byte, isFound bool) {
	if siteNumber >= len(s.spans) {
		return nil, false
	}
	span := s.spans[siteNumber]
	return s.replies[span.offset:][:span.length], span.isSet
}
