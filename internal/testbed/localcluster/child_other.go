//go:build !linux

package localcluster

import (
	"os/exec"
	"syscall"
	"time"
)

// newChildAttributes puts a child in its own process group, so that Ctrl-C reaches
// only the parent. If the parent is killed, the next Start stops its children.
func newChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// listCores returns nil, because only Linux has an affinity.
func listCores() []int { return nil }

// startChild starts command. Only Linux has a timer slack.
func startChild(command *exec.Cmd, _ []int, _ time.Duration) error { return command.Start() }

// waitForExit leaves the wait to os.Process.Wait.
func waitForExit(int) {}
