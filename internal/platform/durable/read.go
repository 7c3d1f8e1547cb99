package durable

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
)

// IsSystemError reports whether err holds a failed system call that says nothing about a file's content or existence, such as EIO, EMFILE or EACCES.
func IsSystemError(err error) bool {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		for _, part := range joined.Unwrap() {
			if IsSystemError(part) {
				return true
			}
		}
		return false
	}
	if errno, isErrno := err.(syscall.Errno); isErrno { //nolint:errorlint // errors.As would stop at the first Errno of a joined error.
		return errno != syscall.ENOENT
	}
	return err != nil && IsSystemError(errors.Unwrap(err))
}

// FileExists returns an error if it cannot tell whether path exists.
func FileExists(path string) (bool, error) {
	_, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// CheckedFile remembers a failed read of an open file, which a decoder can report as damaged content, or ignore.
type CheckedFile struct {
	file    *os.File
	size    int64
	readErr atomic.Pointer[error]
}

// ReadChecked opens path and calls decode. If a read has failed, it returns that error instead of the result of decode.
func ReadChecked(path string, decode func(*CheckedFile) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	checked := &CheckedFile{file: file, size: info.Size()}
	err = decode(checked)
	if readErr := checked.readErr.Load(); readErr != nil {
		return *readErr
	}
	return err
}

// Size returns the size that the file had when it was opened.
func (f *CheckedFile) Size() int64 { return f.size }

// ReadAt implements io.ReaderAt.
func (f *CheckedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.file.ReadAt(buffer, offset)
	if IsSystemError(err) {
		f.readErr.CompareAndSwap(nil, new(err))
	}
	return count, err
}
