package acceptor

import (
	"math"
	"slices"
)

// Session lasts from the start of one recovery of a node to that of the next. Its random ID tells apart the histories that a log
// has after a rollback, in which the same index holds different entries.
type Session struct {
	ID            uint64
	FirstLogIndex uint64
}

// Cursor is a reader's position in a peer's log. The peer computes it, and the reader stores it.
type Cursor struct {
	// Sessions is the peer's history when the cursor was issued.
	Sessions []Session
	// Next is the first log index that the reader has not seen.
	Next uint64
	// Head is the end of the log when the cursor was issued.
	Head uint64
	// Complete is Next as of the latest page that reached the head.
	Complete uint64
}

// resume returns the cursor at which a reader continues in a log with the history sessions.
func (c Cursor) resume(sessions []Session) Cursor {
	commonEnd := findCommonEnd(c.Sessions, sessions)
	if commonEnd < c.Head {
		// The log was rolled back. That revives the entries below Next that the lost suffix
		// had replaced, and the reader has seen their replacements only up to Complete.
		c.Complete = min(c.Complete, commonEnd)
		c.Next = c.Complete
	}
	c.Sessions = sessions
	return c
}

// isAhead reports whether c is further than other in the same history.
func (c Cursor) isAhead(other Cursor) bool {
	return c.Next > other.Next && slices.Equal(c.Sessions, other.Sessions)
}

// findCommonEnd returns the log index at which two histories of one node diverge.
func findCommonEnd(left, right []Session) uint64 {
	for leftIndex, session := range slices.Backward(left) {
		if rightIndex := slices.Index(right, session); rightIndex >= 0 {
			return min(getSessionEnd(left, leftIndex), getSessionEnd(right, rightIndex))
		}
	}
	return 0
}

func getSessionEnd(sessions []Session, index int) uint64 {
	if index+1 == len(sessions) {
		return math.MaxUint64
	}
	return sessions[index+1].FirstLogIndex
}
