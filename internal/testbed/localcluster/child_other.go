//go:build !linux

package localcluster

import "syscall"

// newChildAttributes puts a child in its own process group, so that Ctrl-C reaches
// only the parent. If the parent is killed, the next Start stops its children.
func newChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
