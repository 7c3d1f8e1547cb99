package relay

import (
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

// maxOrdinaryStoreWait is above the time that a starting site spends in store calls, and below the timeout of one call.
const maxOrdinaryStoreWait = 1500 * time.Millisecond

// storeWait measures how long a site without a stream has waited for its store calls. A site must make several
// before it can attach, so a slow store hides a running site. One that fails by itself makes quick calls with long gaps.
type storeWait struct {
	callCount int
	// duration grows while a call is in progress, and shrinks at the same rate otherwise. It is that of updatedAt.
	duration, updatedAt time.Duration
	// delayEndsAt is attachDelay after duration was last at maxOrdinaryStoreWait, which covers the site's backoff.
	delayEndsAt time.Duration
}

// updateStoreWait must precede each change of callCount, and the loss of the stream.
func (s *site) updateStoreWait(now time.Duration) {
	elapsed := now - s.updatedAt
	switch s.updatedAt = now; {
	case s.stream != nil:
		s.duration, s.delayEndsAt = 0, 0
	case s.callCount == 0:
		s.duration = max(s.duration-elapsed, 0)
	case s.duration+elapsed < maxOrdinaryStoreWait:
		s.duration += elapsed
	default:
		s.duration, s.delayEndsAt = maxOrdinaryStoreWait, now+attachDelay
	}
}

// StartSiteCall records the start of a store call of the named site. The caller must call EndSiteCall.
func (m *Machine) StartSiteCall(siteName string, now time.Duration) {
	m.countSiteCalls(siteName, 1, now)
}

// EndSiteCall records the end of such a call, whatever its result.
func (m *Machine) EndSiteCall(siteName string, now time.Duration) {
	m.countSiteCalls(siteName, -1, now)
}

func (m *Machine) countSiteCalls(siteName string, change int, now time.Duration) {
	caller := m.getSite(siteName)
	caller.updateStoreWait(now)
	caller.callCount += change
}

// RecordStopping takes a wire.KindStopping of the named site.
func (m *Machine) RecordStopping(siteName string, now time.Duration) {
	stopping := m.getSite(siteName)
	stopping.stoppedAt, stopping.restartEndsAt = now, now+attachDelay
}

// RecordLoading takes a wire.KindLoading of the named site. It counts only in a planned restart. After a crash
// or a longer outage the site has failed by itself, and its load must not fail the queries that can be answered without it.
// Each process of a crash loop reports its own load, so the site's limit does not suffice.
func (m *Machine) RecordLoading(siteName string, now time.Duration) {
	if loading := m.getSite(siteName); now < min(loading.restartEndsAt, loading.stoppedAt+wire.MaxDeferralTime) {
		loading.restartEndsAt, loading.delayEndsAt = now+attachDelay, now+attachDelay
	}
}
