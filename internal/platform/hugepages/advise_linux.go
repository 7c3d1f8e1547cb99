package hugepages

import (
	"context"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	adviceInterval = 20 * time.Millisecond
	// arenaBytes is the unit in which the runtime reserves the heap, at ascending addresses.
	arenaBytes = 64 << 20
	// maxHeapBytes is the length of the advised range.
	maxHeapBytes = 256 << 30
)

// AdviseHeap makes the heap grow in huge pages until ctx is done. It suits only a process that ends after one
// computation, because the kernel then also refills the parts that the runtime has released. See journal/guard-speed.md.
func AdviseHeap(ctx context.Context) {
	start := uintptr(unsafe.Pointer(&heapObject[0])) &^ (arenaBytes - 1)
	// The runtime maps each extension of the heap anew, which drops the advice.
	for ticks := time.Tick(adviceInterval); ctx.Err() == nil; <-ticks {
		// It applies to the mapped parts, and returns ENOMEM for the rest.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, maxHeapBytes, unix.MADV_HUGEPAGE)
	}
}
