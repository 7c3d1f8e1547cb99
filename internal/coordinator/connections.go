package coordinator

import (
	"fmt"
	"sync"
)

// maxSiteConnectionCount allows a site's stream, those of earlier processes that have
// not timed out, and `site test-connection`.
const maxSiteConnectionCount = 4

// siteConnections counts the open connections of each site.
type siteConnections struct {
	mutex  sync.Mutex
	counts map[string]int
}

// add counts a new connection of siteName, unless the site is at its limit.
func (s *siteConnections) add(siteName string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.counts[siteName] >= maxSiteConnectionCount {
		return fmt.Errorf("site %s has %d connections to this coordinator, which is the limit", siteName, maxSiteConnectionCount)
	}
	s.counts[siteName]++
	return nil
}

func (s *siteConnections) remove(siteName string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts[siteName]--
}
