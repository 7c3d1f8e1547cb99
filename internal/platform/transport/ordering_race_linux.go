//go:build race

package transport

import "sync/atomic"

var socketCallCount atomic.Uint64

// recordOrdering shows the race detector that a write precedes the read of its bytes, as syscall.Write and syscall.Read do.
func recordOrdering() { socketCallCount.Add(1) }
