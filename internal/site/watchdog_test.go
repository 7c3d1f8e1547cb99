package site

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestWatchdogDoesNotCountAPauseOfTheProcess(t *testing.T) {
	const timeout = 1500 * time.Millisecond
	for _, test := range []struct {
		pause, runTime time.Duration
		expectsExpiry  bool
	}{
		{0, timeout - time.Millisecond, false},
		{0, timeout + time.Millisecond, true},
		{2 * timeout, timeout / 2, false},
		{2 * timeout, timeout, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var hasExpired atomic.Bool
			afterPause := func(delay time.Duration, callback func()) *time.Timer {
				return time.AfterFunc(max(delay, test.pause), callback)
			}
			stop := startWatchdog(afterPause, timeout, func() {}, func() { hasExpired.Store(true) })
			time.Sleep(test.pause + test.runTime)
			stop()
			if time.Sleep(timeout); hasExpired.Load() != test.expectsExpiry {
				t.Errorf("%+v: the watchdog has expired = %v", test, hasExpired.Load())
			}
		})
	}
}
