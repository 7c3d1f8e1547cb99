package site

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASlowCommitDelaysTheNext(t *testing.T) {
	for duration, expected := range map[time.Duration]time.Duration{time.Millisecond: 0, 3 * time.Millisecond: 8 * time.Millisecond, time.Second: maxCommitPause} {
		synctest.Test(t, func(t *testing.T) {
			var pacer commitPacer
			start := time.Now()
			pacer.startPause(duration)
			if pacer.waitForPause(); time.Since(start) != expected {
				t.Errorf("after a commit of %v the next starts after %v, expected %v", duration, time.Since(start), expected)
			}
		})
	}
}
