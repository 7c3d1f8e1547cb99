package relay

import (
	"errors"
	"fmt"

	"tolvera.example/oncopool/internal/platform/wire"
)

// checkedScatterCount bounds the cost of CheckInvariants under load. It checks the newest active scatters.
const checkedScatterCount = 8

// CheckInvariants returns an error if the machine's state is inconsistent. A simulation calls it between any two calls.
func (m *Machine) CheckInvariants() error {
	if table := &m.slots; len(table.live) != len(table.byTemplate) || len(table.live) > table.indexCount ||
		table.byteCount < 0 || table.byteCount > maxSlotBytes {
		return fmt.Errorf("%d live slots have %d templates and %d bytes",
			len(table.live), len(table.byTemplate), table.byteCount)
	}
	for _, numbered := range m.numberedSites {
		if numbered.stream == nil {
			continue
		}
		if err := numbered.stream.checkInvariants(); err != nil {
			return fmt.Errorf("stream of %s: %w", numbered.name, err)
		}
	}
	for _, s := range m.active[max(len(m.active)-checkedScatterCount, 0):] {
		if m.findScatter(s.id) != s {
			continue
		}
		if err := s.checkInvariants(); err != nil {
			return fmt.Errorf("scatter %d: %w", s.id, err)
		}
	}
	return nil
}

func (s *Stream) checkInvariants() error {
	switch {
	case s.batchPartCount > 0:
		return errors.New("a batch was not sent")
	case max(s.acknowledgedID, s.batchRepliedID) > s.lastRequestID:
		return fmt.Errorf("the ids %d and %d follow the last request %d",
			s.acknowledgedID, s.batchRepliedID, s.lastRequestID)
	case !s.acceptsBatches || s.batchRepliedID == s.lastRequestID:
		return nil
	}
	if last := s.getRequest(s.lastRequestID).slot; last == nil || s.generations[last.index] != last.generation {
		return fmt.Errorf("the site lacks the slot of the unanswered request %d", s.lastRequestID)
	}
	return nil
}

func (s *scatter) checkInvariants() error {
	var awaitedCount, lateCount, pendingCount int
	for position := range s.states {
		state := &s.states[position]
		switch {
		case state.status == wire.ItemNone:
			awaitedCount++
		case isLate(state.status):
			lateCount++
		case state.status == wire.ItemReply && state.firstRequestID == 0:
			return fmt.Errorf("%s has a reply without a request", s.targets[position].name)
		}
		if !isFinal(state.status) {
			pendingCount++
		}
	}
	counted := [...]int{awaitedCount, lateCount, pendingCount}
	if stored := [...]int{s.awaitedCount, s.lateCount, s.pendingCount}; stored != counted {
		return fmt.Errorf("the counts of awaited, late and pending sites are %v, expected %v", stored, counted)
	}
	return nil
}
