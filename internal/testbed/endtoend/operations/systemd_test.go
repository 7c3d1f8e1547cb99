package operations

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

// heapSettlingTime exceeds the 2 s after the last site's registration at which a coordinator prepares its heap.
const heapSettlingTime = 4 * time.Second

func TestEveryRoleRunsUnderItsSystemCallFilter(t *testing.T) {
	for _, program := range []string{"systemd-analyze", "python3"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not on PATH; install Debian's systemd and python3", program)
		}
	}
	s := harness.NewShell(t)
	launcher := require.Value(filepath.Abs("testdata/run_under_unit.py"))
	n := startEnrolledNetwork(s, func(role, commandLine string) *harness.Daemon {
		unitFile := require.Value(filepath.Abs("../../../../deploy/systemd/oncopool-" + role + ".service"))
		command := exec.Command("python3", append([]string{launcher, unitFile}, s.NewCommand(commandLine).Args...)...)
		command.Dir = s.Directory
		return s.StartProgram(command)
	})
	time.Sleep(heapSettlingTime)
	if answer := n.RunQuery("query --biomarker TP53" + n.connectionFlags); len(answer.Included) != len(n.sites) {
		t.Errorf("the answer includes %v, expected %v", answer.Included, n.sites)
	}
	n.runOnNode(n.stores[0], "backup backup")
	n.stopNodes(slices.Concat(n.sites, []string{enrolledCoordinator}, n.stores, []string{"authority"})...)
}

func TestServicesOutliveTheReaderOfTheirLog(t *testing.T) {
	s := harness.NewShell(t)
	n := startEnrolledNetwork(s, func(_, commandLine string) *harness.Daemon {
		reader, writer, err := os.Pipe()
		require.NoError(t, errors.Join(err, reader.Close()))
		defer writer.Close()
		running := &harness.Daemon{Cmd: s.NewCommand(commandLine), Exited: make(chan struct{})}
		running.Stderr = writer
		s.SuperviseDaemon(running)
		return running
	})
	n.stopNodes(slices.Concat(n.sites, []string{enrolledCoordinator}, n.stores, []string{"authority"})...)
}
