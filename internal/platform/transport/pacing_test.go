package transport

import (
	"slices"
	"testing"
	"time"
)

func TestPacerAllowsABurstAndThenOneWritePerInterval(t *testing.T) {
	var pacer Pacer
	now := time.Hour
	// checkDelays writes as early as the pacer allows.
	checkDelays := func(pacing Pacing, expectedMilliseconds ...int64) {
		t.Helper()
		var actual []int64
		for range expectedMilliseconds {
			delay := max(pacer.RecordWrite(pacing, now)-now, 0)
			actual, now = append(actual, delay.Milliseconds()), now+delay
		}
		if !slices.Equal(actual, expectedMilliseconds) {
			t.Errorf("the delays of %+v are %v ms, expected %v", pacing, actual, expectedMilliseconds)
		}
	}
	slow := Pacing{Interval: 60 * time.Millisecond, Burst: 2}
	checkDelays(slow, 0, 0, 60, 60)
	t.Log("one idle interval restores one write of the burst")
	now += slow.Interval
	checkDelays(slow, 0, 60)
	t.Log("a long idle time restores no more than the burst")
	now += time.Hour
	checkDelays(slow, 0, 0, 60)
	t.Log("a shorter interval applies at once")
	checkDelays(Pacing{Interval: 10 * time.Millisecond, Burst: 2}, 10, 10)
}
