package ledger

import (
	"tolvera.example/oncopool/internal/platform/varint"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/segment"
)

// History is the state that a journal's records add up to. A record is the
// points spent so far, as a varint, followed by the audit event.
type History struct {
	requesterPoints map[uint64]uint64 // by resolveRequester, with forfeits
	journalPoints   map[uint64]uint64 // the part of requesterPoints that the records hold
	foldedHashes    map[uint64]uint64 // the results of resolveRequester, by hashRequester
	dailyPoints     map[int64]uint64  // by Unix day
	released        map[[16]byte]struct{}
	spent           uint64
	// minRequesterPoints is what every requester has forfeited, also one who has yet to ask.
	minRequesterPoints uint64
}

// NewHistory returns the History of an empty journal.
func NewHistory() *History {
	return &History{
		requesterPoints: map[uint64]uint64{}, journalPoints: map[uint64]uint64{},
		foldedHashes: map[uint64]uint64{}, dailyPoints: map[int64]uint64{}, released: map[[16]byte]struct{}{},
	}
}

// AddFrame applies the records of one Commit.
func (h *History) AddFrame(payload []byte) error {
	return parseFrame(payload, func(event *audit.Event, spent uint64) error {
		h.released[event.ID] = struct{}{}
		h.spent = max(h.spent, spent)
		h.addCost(event)
		return nil
	})
}

func (h *History) addCost(event *audit.Event) {
	if event.Cost > 0 {
		hash := h.resolveRequester(event.Requester)
		h.requesterPoints[hash] += event.Cost
		h.journalPoints[hash] += event.Cost
		h.dailyPoints[event.Time.Unix()/secondsPerDay] += event.Cost
	}
}

// ReadEvents calls visit for each first release in directory, oldest first. It
// returns the paths of segments with a damaged end.
func ReadEvents(directory string, visit func(*audit.Event) error) (damagedPaths []string, err error) {
	return segment.Read(directory, func(payload []byte) error {
		return parseFrame(payload, func(event *audit.Event, _ uint64) error { return visit(event) })
	})
}

// ReadIndex returns what the ledger in directory holds, for audit.ReadLog. It calls visitID for each release.
func ReadIndex(directory string, visitID func([16]byte)) (*audit.LedgerIndex, error) {
	index := audit.NewLedgerIndex()
	_, err := segment.Read(directory, func(payload []byte) error {
		index.AddFrame(payload)
		return parseFrame(payload, func(event *audit.Event, _ uint64) error {
			index.AddRelease(event.ID)
			visitID(event.ID)
			return nil
		})
	})
	return index, err
}

func parseFrame(payload []byte, visit func(event *audit.Event, spent uint64) error) error {
	reader := varint.NewReader(payload)
	var event audit.Event
	for reader.Len() > 0 {
		spent := reader.ReadUint()
		var err error
		if event, err = audit.ReadFirstRelease(&reader); err != nil {
			return err
		}
		if err := visit(&event, spent); err != nil {
			return err
		}
	}
	return nil
}
