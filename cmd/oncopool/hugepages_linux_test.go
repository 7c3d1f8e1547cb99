package main

import (
	"os"
	"regexp"
	"testing"

	"golang.org/x/sys/unix"

	"tolvera.example/oncopool/internal/platform/hugepages"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The test is in this package, because the program must span several huge pages.
func TestCollapseProgramMapsHugePages(t *testing.T) {
	file := require.Value(os.Open(require.Value(os.Executable())))
	defer file.Close()
	probe := require.Value(unix.Mmap(int(file.Fd()), 0, 8<<20, unix.PROT_READ|unix.PROT_EXEC, unix.MAP_PRIVATE))
	err := unix.Madvise(probe, unix.MADV_COLLAPSE)
	if require.NoError(t, unix.Munmap(probe)); err != nil {
		t.Skipf("the kernel provides no huge pages for %s: %v", file.Name(), err)
	}
	hugepages.CollapseProgram()
	if summary := require.Value(os.ReadFile("/proc/self/smaps_rollup")); !regexp.MustCompile(`(File|Shmem)PmdMapped: +[1-9]`).Match(summary) {
		t.Errorf("no part of the program is in huge pages:\n%s", summary)
	}
}
