package segment

import (
	"errors"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"tolvera.example/oncopool/internal/testbed/require"
)

func isFirstPageCached(t *testing.T, file *os.File) bool {
	mapping := require.Value(unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED))
	var residency byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), 1, uintptr(unsafe.Pointer(&residency))); errno != 0 {
		t.Fatal(errno)
	}
	require.NoError(t, unix.Munmap(mapping))
	return residency&1 == 1
}

// After a failed fsync the page cache holds frames that the disk lacks.
func TestNextProcessReadsThePreviousSegmentFromTheDisk(t *testing.T) {
	writeSegment := func(directory string) *os.File {
		writer := require.Value(Create(directory))
		require.NoError(t, errors.Join(writer.Append([]byte("frame")), writer.Close()))
		file := require.Value(os.Open(formatPath(directory, 1)))
		t.Cleanup(func() { file.Close() })
		return file
	}
	control := writeSegment(t.TempDir())
	require.NoError(t, unix.Fadvise(int(control.Fd()), 0, 0, unix.FADV_DONTNEED))
	if isFirstPageCached(t, control) {
		t.Skip("the temporary directory's file system does not evict pages")
	}
	directory := t.TempDir()
	file := writeSegment(directory)
	require.NoError(t, require.Value(Create(directory)).Close())
	if isFirstPageCached(t, file) {
		t.Error("Create left the previous segment in the page cache")
	}
}
