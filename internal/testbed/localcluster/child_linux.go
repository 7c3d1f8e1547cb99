package localcluster

import (
	"errors"
	"os"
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

// startChild starts command with timerSlack on cores, or on any if cores is empty.
func startChild(command *exec.Cmd, cores []int, timerSlack time.Duration) error {
	// The slack, the affinity and the policy belong to a thread, and a child inherits them. None is essential.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // 0 restores the default
	// Under SCHED_BATCH a woken node does not preempt the one that wrote to it, so a relay completes its round. See journal/site-query-cost.md.
	if previous, err := unix.SchedGetAttr(0, 0); len(cores) > 0 && err == nil && previous.Policy == unix.SCHED_NORMAL {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: previous.Nice}, 0)
		defer func() { _ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: previous.Nice}, 0) }()
	}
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

// waitForExit returns when the child pid has exited, and does not reap it. It waits in the network poller,
// whereas os.Process.Wait occupies one thread for each child. It returns at once before Linux 5.10.
func waitForExit(pid int) {
	descriptor, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return
	}
	file := os.NewFile(uintptr(descriptor), "pidfd")
	defer file.Close()
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Read(func(uintptr) bool {
			return !errors.Is(unix.Waitid(unix.P_PIDFD, descriptor, nil, unix.WEXITED|unix.WNOWAIT, nil), unix.EAGAIN)
		})
	}
}
