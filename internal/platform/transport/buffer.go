package transport

const (
	// A buffer of up to minReleasedBufferBytes is always kept for reuse, and one of over maxRetainedBufferBytes never.
	minReleasedBufferBytes = 32 << 10
	maxRetainedBufferBytes = 1 << 20
	// maxUnusedIntervals is the number of heartbeat intervals after which a mostly unused buffer is released.
	maxUnusedIntervals = 2
)

// bufferUsage decides when a connection releases a buffer that grew for a large frame, such as a
// catalog. A busy connection keeps its buffers, and an idle one releases them with a heartbeat.
type bufferUsage struct {
	// neededInterval is the last heartbeat interval in which over a quarter of a buffer was in use.
	neededInterval uint64
}

// recordUse reports whether to release buffer, whose length is the part that was used in the heartbeat interval with the given number.
func (u *bufferUsage) recordUse(buffer []byte, interval uint64) (shouldRelease bool) {
	if cap(buffer) <= minReleasedBufferBytes {
		return false
	}
	if 4*len(buffer) > cap(buffer) {
		u.neededInterval = interval
	}
	return cap(buffer) > maxRetainedBufferBytes || interval-u.neededInterval >= maxUnusedIntervals
}
