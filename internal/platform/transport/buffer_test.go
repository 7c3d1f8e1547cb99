package transport

import "testing"

func TestLargeBufferIsReleasedOnlyAfterItWasUnused(t *testing.T) {
	large := make([]byte, 8*minReleasedBufferBytes)
	var usage bufferUsage
	for _, step := range []struct {
		buffer         []byte
		interval       uint64
		expectsRelease bool
	}{
		{large, 10, false},
		{large[:20], 11, false},
		{large[:len(large)/2], 12, false},
		{large[:20], 13, false},
		{large[:20], 14, true},
		{make([]byte, 0, minReleasedBufferBytes), 20, false},
		{make([]byte, maxRetainedBufferBytes+1), 21, true},
	} {
		if actual := usage.recordUse(step.buffer, step.interval); actual != step.expectsRelease {
			t.Errorf("interval %d, %d of %d bytes: shouldRelease = %v", step.interval, len(step.buffer), cap(step.buffer), actual)
		}
	}
}
