package entry

import (
	"sync"
	"time"
)

// silentSites holds the sites that have left a query of this entry unanswered, and have answered no later one.
type silentSites struct {
	mutex sync.Mutex
	// since holds the start of each one's first unanswered query.
	since map[string]time.Duration
}

// update records which sites have answered q, whose gather has started.
func (s *silentSites) update(q *query) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, since := range s.since {
		if index, isEnrolled := q.routes.roster.FindIndex(name); !isEnrolled || !q.gather.IsPending(index) && q.startedAt >= since {
			delete(s.since, name)
		}
	}
	for index, remaining := 0, q.gather.CountPending(); remaining > 0; index++ {
		if !q.gather.IsPending(index) {
			continue
		}
		remaining--
		name := q.inputs.Sites[index].Name
		if _, isKnown := s.since[name]; !isKnown {
			s.since[name] = q.startedAt
		}
	}
}

// getDuration returns how long the site has been silent, or 0.
func (s *silentSites) getDuration(siteName string, now time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if since, isSilent := s.since[siteName]; isSilent {
		return now - since
	}
	return 0
}
