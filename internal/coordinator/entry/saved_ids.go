package entry

import (
	"sync"

	"github.com/cespare/xxhash/v2"
)

// savedIDGenerationSize is what one of 60 coordinators sees in 20 hours at the peak load.
const savedIDGenerationSize = 1 << 18

// savedIDs remembers the query ids that the entry has recently seen saved. It is
// only a hint: the store confirms each hit. The zero value is empty.
type savedIDs struct {
	mutex             sync.Mutex
	current, previous map[uint64]bool
}

func (s *savedIDs) add(queryID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil || len(s.current) == savedIDGenerationSize {
		s.current, s.previous = map[uint64]bool{}, s.current
	}
	s.current[xxhash.Sum64String(queryID)] = true
}

func (s *savedIDs) contains(queryID string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hash := xxhash.Sum64String(queryID)
	return s.current[hash] || s.previous[hash]
}
