package audit

import "time"

// NewMemoryLog returns a Log without files, for package simulation. It accepts replays
// until it holds maxBufferSize bytes. The caller must not call Flush or Close.
func NewMemoryLog() *Log { return &Log{timer: time.NewTimer(minSyncDelay), syncDelay: minSyncDelay} }
