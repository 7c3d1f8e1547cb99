package hugepages

import (
	"bytes"
	"os"
	"regexp"
	"runtime"
	"runtime/metrics"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"tolvera.example/oncopool/internal/testbed/require"
)

const liveBytes = 32 << 20

func TestGrowHeapLeavesResidentFreeMemory(t *testing.T) {
	live := make([]byte, liveBytes)
	GrowHeap()
	samples := []metrics.Sample{{Name: "/memory/classes/heap/free:bytes"}}
	if metrics.Read(samples); samples[0].Value.Uint64() < liveBytes/2 {
		t.Errorf("%d free bytes are resident, expected at least %d", samples[0].Value.Uint64(), liveBytes/2)
	}
	runtime.KeepAlive(live)
}

func skipWithoutHugePages(t *testing.T) {
	probe := require.Value(unix.Mmap(-1, 0, liveBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE))
	err := unix.Madvise(probe, unix.MADV_COLLAPSE)
	if require.NoError(t, unix.Munmap(probe)); err != nil {
		t.Skipf("the kernel provides no huge pages: %v", err)
	}
}

func countHugeBytes() int {
	match := regexp.MustCompile(`AnonHugePages: +(\d+)`).FindSubmatch(require.Value(os.ReadFile("/proc/self/smaps_rollup")))
	return require.Value(strconv.Atoi(string(match[1]))) << 10
}

func TestCollapseHeapMovesLiveDataToHugePages(t *testing.T) {
	skipWithoutHugePages(t)
	live := bytes.Repeat([]byte{1}, liveBytes)
	CollapseHeap()
	if hugeBytes := countHugeBytes(); hugeBytes < liveBytes/2 || bytes.Count(live, []byte{1}) != liveBytes {
		t.Errorf("%d bytes are in huge pages, expected at least %d with unchanged content", hugeBytes, liveBytes/2)
	}
}

func TestCompactHeapKeepsAFragmentedHeapInHugePages(t *testing.T) {
	skipWithoutHugePages(t)
	objects := make([][]byte, liveBytes/fillerBytes)
	for index := range objects {
		objects[index] = bytes.Repeat([]byte{1}, fillerBytes)
	}
	for index := 0; index < len(objects); index += 4 {
		objects[index] = nil
	}
	CompactHeap()
	if hugeBytes := countHugeBytes(); hugeBytes < liveBytes/2 {
		t.Errorf("%d bytes are in huge pages, expected at least %d", hugeBytes, liveBytes/2)
	}
	runtime.KeepAlive(objects)
}
