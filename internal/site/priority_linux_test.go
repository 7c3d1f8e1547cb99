package site

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestLowPriorityAppliesOnlyToTheWork(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The system call returns 20 minus the nice value.
	getNiceValue := func() int { return 20 - require.Value(unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())) }
	before, during := getNiceValue(), 0
	runAtLowPriority(func() { during = getNiceValue() })
	if after := getNiceValue(); during < lowPriority || after != before {
		t.Errorf("the nice values are %d before, %d during and %d after the work, expected at least %d during it and no other change", before, during, after, lowPriority)
	}
}
