package site

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestCommitPacing(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		duration    time.Duration
		chargeCount int
		// chargeTimes are measured from the end of the commit. The first one starts the wait.
		chargeTimes []time.Duration
		expected    time.Duration
	}{
		"idle ledger":               {ms, 1, []time.Duration{9 * ms}, 9 * ms},
		"next batch after a pause":  {ms, 40, []time.Duration{39 * ms}, 39 * ms},
		"charges within the pause":  {ms, 40, []time.Duration{5 * ms, 20 * ms, 39 * ms}, 39 * ms},
		"no charge after the pause": {ms, 40, []time.Duration{5 * ms, 20 * ms}, 45 * ms},
		"slow disk":                 {time.Second, 1, []time.Duration{40 * ms}, 75 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			var pacer commitPacer
			pacer.startPause(test.duration, test.chargeCount)
			start, chargeSignal := time.Now(), make(chan struct{}, 1)
			for _, chargeTime := range test.chargeTimes {
				time.AfterFunc(chargeTime, func() { chargeSignal <- struct{}{} })
			}
			<-chargeSignal
			pacer.waitForPause(chargeSignal)
			if actual := time.Since(start); actual != test.expected {
				t.Errorf("%s: the commit starts after %v, expected %v", name, actual, test.expected)
			}
		})
	}
}
