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

// listCores returns the cores on which this process may run, or nil if they are unknown.
func listCores() (cores []int) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return nil
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// startChild starts command on cores, or on any if cores is empty. It sets 1 ms of timer slack, as deploy/ does.
// The Go runtime's monitor thread then polls once instead of every 20 µs while a node waits for an fsync.
func startChild(command *exec.Cmd, cores []int) error {
	// The slack and the affinity belong to a thread, and a child inherits them. Neither is essential.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0)
	var previous, assigned unix.CPUSet
	if len(cores) > 0 && unix.SchedGetaffinity(0, &previous) == nil {
		for _, core := range cores {
			assigned.Set(core)
		}
		_ = unix.SchedSetaffinity(0, &assigned)
		defer func() { _ = unix.SchedSetaffinity(0, &previous) }()
	}
	return command.Start()
}
