package transport

import (
	"testing"
	"time"
)

func TestBackoffDoublesUpToItsMaximum(t *testing.T) {
	backoff := Backoff{MaxDelay: 300 * time.Millisecond}
	for range 2 {
		for index, milliseconds := range []int{50, 100, 200, 300, 300} {
			isFirst, delay, limit := backoff.IsFirst(), backoff.NextDelay(), time.Duration(milliseconds)*time.Millisecond
			if isFirst != (index == 0) || delay < limit/2 || delay >= limit {
				t.Errorf("delay %d is %v with IsFirst %t, expected %v up to %v", index, delay, isFirst, limit/2, limit)
			}
		}
		backoff.Reset()
	}
}
