//go:build !linux

package hugepages

// CollapseHeap has an effect only on Linux.
func CollapseHeap() {}

// CollapseProgram has no effect on this system.
func CollapseProgram() {}
