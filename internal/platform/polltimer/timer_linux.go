package polltimer

import (
	"context"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// resolution lets calls that are due at nearly the same time share a wakeup, as the poller's timeout does for a time.Timer.
const resolution = time.Millisecond

type descriptorTimer struct{ raw syscall.RawConn }

// New returns a stopped timer whose calls of fire run on one goroutine, until ctx is done. fire can also be called early.
// A busy process calls it when it next polls the network. The timer does not follow the clock of a testing/synctest bubble.
func New(ctx context.Context, fire func()) (Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	context.AfterFunc(ctx, func() { _ = file.Close() })
	raw, err := file.SyscallConn()
	if err != nil {
		return nil, err
	}
	// The poller reports each expiry as an edge, and timerfd_settime clears the count, so the descriptor is never read.
	go func() { _ = raw.Read(func(uintptr) bool { fire(); return false }) }()
	return descriptorTimer{raw}, nil
}

// Reset makes a raw system call, because an ordinary one would wake the monitor thread.
func (t descriptorTimer) Reset(delay time.Duration) bool {
	return t.raw.Control(func(descriptor uintptr) {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(delay.Nanoseconds(), 1))} // 0 would stop the timer
		if delay > 0 {
			setting.Value = unix.NsecToTimespec(max(delay, resolution).Nanoseconds())
		}
		// It fails only for an invalid descriptor or setting.
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}) == nil
}
