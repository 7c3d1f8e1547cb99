//go:build !linux

package segment

import "os"

// syncData makes file durable. Only Linux leaves out the timestamps.
func syncData(file *os.File) error { return file.Sync() }

// evictPages does nothing: there is no portable call for it.
func evictPages(*os.File) error { return nil }

// openDirectFile returns nil: there is no portable direct I/O.
func openDirectFile(string) *os.File { return nil }

// openFlushDirectory returns nil, so writeDirtyPages is not called.
func openFlushDirectory(string) *os.File { return nil }

func writeDirtyPages(file *os.File) error { return file.Sync() }
