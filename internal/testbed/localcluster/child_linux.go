package localcluster

import "syscall"

// newChildAttributes puts a child in its own process group, so that Ctrl-C reaches
// only the parent, which stops the nodes in order. The child dies with the parent.
func newChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
