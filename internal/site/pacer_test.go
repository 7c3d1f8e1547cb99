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

func TestOnlyACongestedDiskGetsALongPause(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		durations []time.Duration
		expected  time.Duration
	}{
		"one slow commit":        {[]time.Duration{ms, 200 * ms}, maxCommitPause},
		"a disk that is slow":    {[]time.Duration{40 * ms, 45 * ms, 45 * ms}, maxCommitPause},
		"a queue":                {[]time.Duration{ms, 41 * ms, 61 * ms}, 300 * ms},
		"a long queue":           {[]time.Duration{ms, time.Second, time.Second}, maxCongestedPause},
		"a queue that has ended": {[]time.Duration{ms, time.Second, time.Second, ms}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			pacer, start := commitPacer{minDuration: time.Second}, time.Now()
			for _, duration := range test.durations {
				pacer.startPause(duration)
			}
			if pacer.waitForPause(); time.Since(start) != test.expected {
				t.Errorf("%s: the next commit starts after %v, expected %v", name, time.Since(start), test.expected)
			}
		})
	}
}
