package segment

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// syncData makes the content and size of file durable, but not its timestamps.
func syncData(file *os.File) error { return callOnFile("fdatasync", file, syscall.Fdatasync) }

// callOnFile repeats call while a signal interrupts it.
func callOnFile(name string, file *os.File, call func(descriptor int) error) error {
	for {
		if err := call(int(file.Fd())); err == nil {
			return nil
		} else if !errors.Is(err, syscall.EINTR) {
			return &os.PathError{Op: name, Path: file.Name(), Err: err}
		}
	}
}

// evictPages drops the clean pages of file from the page cache.
func evictPages(file *os.File) error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
