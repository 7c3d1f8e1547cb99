package store

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRunTimerOmitsAPause(t *testing.T) {
	const timeout, pause = 10 * runTimerStep, 2 * time.Second
	if os.Getenv("STORE_TEST_PAUSED_TIMER") != "" {
		startedAt := time.Now()
		ctx, cancel := withRunTimeout(t.Context(), timeout)
		defer cancel()
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGSTOP))
		<-ctx.Done()
		if elapsed := time.Since(startedAt); elapsed < pause+runTimerStep {
			t.Errorf("the timeout of %v ended after %v, although a pause took %v of that", timeout, elapsed, pause)
		}
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env, child.Stdout = append(os.Environ(), "STORE_TEST_PAUSED_TIMER=1"), t.Output()
	// Linux sends SIGHUP to a process group with a stopped member when the group is orphaned.
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, child.Start())
	require.Value(syscall.Wait4(child.Process.Pid, nil, syscall.WUNTRACED, nil))
	time.Sleep(pause)
	require.NoError(t, child.Process.Signal(syscall.SIGCONT))
	require.NoError(t, child.Wait())
}
