package localcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// A process whose main thread is in an uninterruptible wait keeps running after SIGSTOP, until that wait ends.
func TestSignalNodeWaitsUntilEveryThreadHasStopped(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil || runtime.GOOS != "linux" {
		t.Skip("the test needs Linux and python3")
	}
	directory := t.TempDir()
	fifoPath, logPath := filepath.Join(directory, "fifo"), filepath.Join(directory, "log")
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	cluster := &Cluster{}
	cluster.AddNode(manifest.Node{Name: "node", LogFile: logPath, Command: []string{"python3", "testdata/block_main_thread.py", fifoPath}})
	require.NoError(t, cluster.StartNode("node"))
	defer func() { require.NoError(t, cluster.SignalNode(t.Context(), "node", syscall.SIGKILL)) }()
	getLogSize := func() int64 { return require.Value(os.Stat(logPath)).Size() }
	for deadline := time.Now().Add(time.Minute); getLogSize() == 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}

	unblocked := make(chan struct{})
	time.AfterFunc(300*time.Millisecond, func() {
		defer close(unblocked)
		_ = require.Value(os.OpenFile(fifoPath, os.O_RDWR, 0)).Close()
	})
	require.NoError(t, cluster.SignalNode(t.Context(), "node", syscall.SIGSTOP))
	sizeAtReturn := getLogSize()
	<-unblocked
	time.Sleep(50 * time.Millisecond)
	if size := getLogSize(); size != sizeAtReturn || size == 0 {
		t.Errorf("the log had %d bytes when SignalNode returned, and then %d", sizeAtReturn, size)
	}
}
