// Package filefaults fails single file operations of a test process, and simulates a power loss. It needs Linux on amd64, and no privileges.
//
// RunSupervised repeats a test in a child process whose file system calls a seccomp filter passes to the parent.
// The child controls the parent through a Volume. The product's code is unchanged, so no operation can bypass the faults.
package filefaults
