// Package hugepages moves the Go heap and the program to 2 MiB pages. A node wakes with a cold TLB, and in a virtual machine a
// dependent load then takes twice as long from a small page. See journal/site-query-cost.md.
package hugepages

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	hugePageBytes = 2 << 20
	// fillerBytes is small enough to fit the gaps between the heap's spans.
	fillerBytes = 64 << 10
	// maxGrowthBytes bounds GrowHeap under a large GOGC.
	maxGrowthBytes = 256 << 20
)

// GrowHeap touches the memory that the heap may fill before the next garbage
// collection, so that the first burst of queries does not pay for its page faults.
func GrowHeap() {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	metrics.Read(samples)
	goalBytes, liveBytes, residentFreeBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	growthBytes := min(goalBytes-min(goalBytes, liveBytes), maxGrowthBytes)
	if 4*residentFreeBytes >= 3*growthBytes {
		return
	}
	fillers := make([][]byte, growthBytes/fillerBytes)
	for index := range fillers {
		fillers[index] = make([]byte, fillerBytes)
		for offset := 0; offset < fillerBytes; offset += os.Getpagesize() {
			fillers[index][offset] = 1
		}
	}
	runtime.GC()
}

// CompactHeap returns the heap's free memory to the system. That splits nearly every huge page, so CollapseHeap follows it.
func CompactHeap() {
	debug.FreeOSMemory()
	CollapseHeap()
}
