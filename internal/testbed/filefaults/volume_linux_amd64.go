package filefaults

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// A command is a stat of commandPrefix, followed by a verb, the root of a volume and an argument, each after commandSeparator.
const (
	commandPrefix    = "/filefaults"
	commandSeparator = "\t"
)

// Volume is a directory tree of the child process.
type Volume struct {
	t    testing.TB
	root string
}

// NewVolume takes the present content of root, an absolute path without symbolic links, as durable. No other volume may overlap it.
func NewVolume(t testing.TB, root string) *Volume {
	v := &Volume{t, root}
	v.sendCommand("watch", "")
	t.Cleanup(func() { v.sendCommand("release", "") })
	return v
}

func (v *Volume) sendCommand(verb, argument string) {
	v.t.Helper()
	_, err := os.Stat(strings.Join([]string{commandPrefix, verb, v.root, argument}, commandSeparator))
	require.NoError(v.t, err)
}

// FailOperation makes one later operation on the volume fail with EIO. The next operation has index 0.
func (v *Volume) FailOperation(index int) { v.sendCommand("fail", fmt.Sprint(index)) }

// EndFault cancels FailOperation. It describes the operation that failed, or returns "" if the volume had too few.
func (v *Volume) EndFault() string {
	path := v.t.TempDir() + "/operation"
	v.sendCommand("report", path)
	return string(require.Value(os.ReadFile(path)))
}

// CutPower calls stopProcesses, and then reduces the volume to what was synced before the call. A file
// or directory has the content of its last successful sync, and a file without one is absent.
func (v *Volume) CutPower(stopProcesses func()) {
	image := v.t.TempDir() + "/image"
	v.sendCommand("image", image)
	stopProcesses()
	v.sendCommand("release", "")
	require.NoError(v.t, os.RemoveAll(v.root))
	require.NoError(v.t, os.Rename(image, v.root))
}
