package localcluster

import (
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newChildAttributes puts a child in its own process group, so that Ctrl-C reaches
// only the parent, which stops the nodes in order. The child dies with the parent.
func newChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// startWithTimerSlack starts command with 1 ms of timer slack, as deploy/ does. The Go runtime's
// monitor thread then polls once instead of every 20 µs while a node waits for an fsync.
func startWithTimerSlack(command *exec.Cmd) error {
	// The slack belongs to a thread, and a child inherits it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0)
	return command.Start()
}
