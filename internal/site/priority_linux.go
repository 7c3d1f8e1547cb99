package site

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// lowPriority is a nice value that gives a thread a tenth of the usual share of a busy processor.
const lowPriority = 10

// runAtLowPriority calls work on a thread of its own, and waits for it. See journal/mass-restart.md.
func runAtLowPriority(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		// The thread ends with the goroutine, because only a privileged process could raise its priority again.
		runtime.LockOSThread()
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), lowPriority) // fails if the priority is already lower
		work()
	}()
	<-done
}
