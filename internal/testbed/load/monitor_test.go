package load

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// These pids are above the kernel's limit, so no real process has one.
const manifestPID, otherPID = 1 << 23, 1<<23 + 1

// unreadable makes a read of a fakeProcess file fail with an error other than "no such process".
const unreadable = "unreadable"

// fakeProcess is one directory of a fake /proc. An empty state omits the stat file.
type fakeProcess struct {
	pid            int
	command, state string
}

func writeFakeProcess(t *testing.T, procDirectory string, process fakeProcess) {
	t.Helper()
	directory := filepath.Join(procDirectory, fmt.Sprint(process.pid))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	writeFile := func(name, field, content string) {
		if path := filepath.Join(directory, name); field == unreadable {
			require.NoError(t, os.Mkdir(path, 0o700))
		} else if field != "" {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		}
	}
	writeFile("cmdline", process.command, strings.ReplaceAll(process.command, " ", "\x00"))
	writeFile("stat", process.state, fmt.Sprintf("%d (name) %s%s\n", process.pid, process.state, strings.Repeat(" 1", 50)))
}

func TestMonitorMarksOnlyAbsentAndStoppedNodes(t *testing.T) {
	const command = "oncopool site run a"
	for name, test := range map[string]struct {
		processes []fakeProcess
		isDown    bool
	}{
		"running":                        {[]fakeProcess{{manifestPID, command, "S"}}, false},
		"wrapper changed the arguments":  {[]fakeProcess{{manifestPID, "binary site run a --verbose", "R"}}, false},
		"restarted":                      {[]fakeProcess{{otherPID, command, "S"}}, false},
		"restarted through a wrapper":    {[]fakeProcess{{otherPID, "binary site run a", "S"}}, false},
		"stat read fails":                {[]fakeProcess{{manifestPID, command, unreadable}}, false},
		"cmdline read fails":             {[]fakeProcess{{manifestPID, unreadable, "S"}}, false},
		"restarted, cmdline read fails":  {[]fakeProcess{{otherPID, unreadable, "S"}}, false},
		"absent":                         {[]fakeProcess{{otherPID, "oncopool site run b", "S"}}, true},
		"exited before the cmdline read": {[]fakeProcess{{manifestPID, "", ""}}, true},
		"exited before the stat read":    {[]fakeProcess{{manifestPID, command, ""}}, true},
		"zombie":                         {[]fakeProcess{{manifestPID, command, "Z"}}, true},
		"stopped":                        {[]fakeProcess{{manifestPID, command, "T"}}, true},
		"stopped, another read fails":    {[]fakeProcess{{manifestPID, command, "T"}, {otherPID, unreadable, "S"}}, true},
	} {
		procDirectory := t.TempDir()
		for _, process := range test.processes {
			writeFakeProcess(t, procDirectory, process)
		}
		m := newMonitor(procDirectory, []manifest.Node{{Name: "a", PID: manifestPID, Command: strings.Fields(command)}})
		if m.sampleProcesses(); m.isDown["a"] != test.isDown {
			t.Errorf("%s: isDown is %v, expected %v", name, m.isDown["a"], test.isDown)
		}
	}
}

func TestMonitorFollowsRealProcesses(t *testing.T) {
	if _, err := os.Stat("/proc/self/stat"); err != nil {
		t.Skip("the system has no /proc")
	}
	startChild := func(arguments ...string) *exec.Cmd {
		child := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		require.NoError(t, child.Start())
		t.Cleanup(func() { _ = child.Wait() })
		return child
	}
	restarted, wrapped := startChild("sleep", "3600.0173"), startChild("sleep", "3600.0174")
	m := startMonitor([]manifest.Node{
		{Name: "restarted", Role: manifest.RoleSite, PID: manifestPID, Command: restarted.Args},
		{Name: "wrapped", Role: manifest.RoleSite, PID: wrapped.Process.Pid, Command: []string{"wrapper.sh", "wrapped-node"}},
		{Name: "absent", Role: manifest.RoleSite, PID: otherPID, Command: []string{"oncopool", "absent-node"}},
		{Name: "remote", Role: manifest.RoleSite},
	}, false)()
	if down := m.listDownNodes(); !slices.Equal(down, []string{"absent"}) {
		t.Errorf("the down nodes are %v, expected [absent]", down)
	}
	if usage := m.summarizeUsage(1); usage[manifest.RoleSite].ProcessCount != 2 || usage[roleLoad].MaxRSSMB == 0 {
		t.Errorf("the usage is %+v, expected two sites and the generator", usage)
	}
}
