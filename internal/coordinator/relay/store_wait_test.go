package relay

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOnlyASlowStoreDelaysASite(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		callCount         int
		duration, gap     time.Duration
		hasStream         bool
		isExpectedDelayed bool
	}{
		"ordinary start":               {callCount: 12, duration: 100 * millisecond, gap: 20 * millisecond},
		"endless retries of a refusal": {callCount: 100, duration: 500 * millisecond, gap: time.Second},
		"attached site":                {callCount: 3, duration: 5 * time.Second, hasStream: true},
		"slow calls":                   {callCount: 3, duration: 700 * millisecond, gap: 20 * millisecond, isExpectedDelayed: true},
		"timeout and longest backoff":  {callCount: 1, duration: 2 * time.Second, gap: 2 * time.Second, isExpectedDelayed: true},
		"no call after a timeout":      {callCount: 1, duration: 2 * time.Second, gap: attachDelay},
	} {
		m, now := &Machine{sites: map[string]*site{}}, time.Minute
		if test.hasStream {
			m.getSite("a").stream = &Stream{}
		}
		for range test.callCount {
			m.StartSiteCall("a", now)
			m.EndSiteCall("a", now+test.duration)
			now += test.duration + test.gap
		}
		if isDelayed := now < m.getSite("a").delayEndsAt; isDelayed != test.isExpectedDelayed {
			t.Errorf("%s: isDelayed is %t, expected %t", name, isDelayed, test.isExpectedDelayed)
		}
	}
}

func TestLoadingSiteIsDelayedUntilItsMessagesEnd(t *testing.T) {
	f := newFixture(t)
	f.RecordStopping("a", f.now)
	for range 4 {
		f.now += attachDelay / 2
		f.RecordLoading("a", f.now)
	}
	f.Poll(f.now + attachDelay/2)
	require.Equal(t, len(f.lastPresence.DelayedSites), 1)
	f.Poll(f.now + attachDelay)
	require.Equal(t, len(f.lastPresence.DelayedSites), 0)

	// A site that returns from an outage or a crash counts as failed until it attaches.
	f.Detach(require.Value(f.Attach("crashed", &wire.AttachRequest{Incarnation: 1}, &fakeSender{onSend: func(transport.Kind, []byte) {}}, f.now+attachDelay)), f.now+attachDelay)
	for _, name := range []string{"a", "crashed"} {
		f.RecordLoading(name, f.now+attachDelay)
	}
	f.Poll(f.now + attachDelay)
	require.Equal(t, len(f.lastPresence.DelayedSites), 0)
}

func TestCrashLoopAfterAPlannedStopIsDelayedOnlyForALimitedTime(t *testing.T) {
	f := newFixture(t)
	f.RecordStopping("a", f.now)
	for _, period := range []struct {
		duration          time.Duration
		expectedSiteCount int
	}{{wire.MaxDeferralTime, 1}, {attachDelay, 0}} {
		for end := f.now + period.duration; f.now < end; f.now += time.Second {
			f.RecordLoading("a", f.now)
		}
		f.Poll(f.now)
		require.Equal(t, len(f.lastPresence.DelayedSites), period.expectedSiteCount)
	}
}
