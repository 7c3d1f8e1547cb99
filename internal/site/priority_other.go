//go:build !linux

package site

// runAtLowPriority calls work. Only on Linux does a thread have its own nice value.
func runAtLowPriority(work func()) { work() }
