package protocol

import (
	"math/rand/v2"
	"time"
)

// NewRandomID returns the ID of a session or a proposer, which is not zero.
// It includes the time, because each resume of a memory snapshot repeats the generator's output.
func NewRandomID() uint64 { return (rand.Uint64() ^ uint64(time.Now().UnixNano())) | 1 }
