package acceptortest

import "sync/atomic"

var lastSessionID atomic.Uint64

// NewSessionID is an acceptor.Options.NewSessionID that never repeats within the process.
func NewSessionID() uint64 { return lastSessionID.Add(1) }
