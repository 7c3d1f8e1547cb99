//go:build !linux

package hugepages

import "context"

// AdviseHeap has an effect only on Linux.
func AdviseHeap(context.Context) {}

// CollapseHeap has an effect only on Linux.
func CollapseHeap() {}

// CollapseProgram has no effect on this system.
func CollapseProgram() {}
