package site

import (
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/require"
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
	longQueue := []time.Duration{ms, 1451 * ms, 1451 * ms, 1451 * ms}
	for name, test := range map[string]struct {
		durations []time.Duration
		// idleTime precedes the last commit.
		idleTime      time.Duration
		expectedPause time.Duration
		isCongested   bool
	}{
		"one slow commit":        {[]time.Duration{ms, 300 * ms}, 0, maxCommitPause, true},
		"a disk that is slow":    {[]time.Duration{400 * ms, 405 * ms, 405 * ms}, 0, maxCommitPause, false},
		"a busy processor":       {[]time.Duration{ms, 41 * ms, 26 * ms, 41 * ms}, 0, maxCommitPause, false},
		"a queue":                {[]time.Duration{ms, 226 * ms, 426 * ms, 226 * ms}, 0, 200 * ms, true},
		"a long queue":           {longQueue, 0, maxBackoff, true},
		"a queue that has ended": {append(longQueue, ms), 0, maxBackoff * 7 / 8, true},
		"the next burst":         {append(longQueue, ms), time.Minute, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			pacer := commitPacer{minDuration: time.Second}
			for index, duration := range test.durations {
				if pacer.waitForPause(); index == len(test.durations)-1 {
					time.Sleep(test.idleTime)
				}
				time.Sleep(duration)
				pacer.startPause(duration)
			}
			start := time.Now()
			pacer.waitForPause()
			if time.Since(start) != test.expectedPause || pacer.isCongested() != test.isCongested {
				t.Errorf("%s: got a pause of %v and isCongested %v, expected %v and %v", name, time.Since(start), pacer.isCongested(), test.expectedPause, test.isCongested)
			}
			time.Sleep(ledger.CommitTimeout)
			require.Equal(t, pacer.isCongested(), false)
		})
	}
}
