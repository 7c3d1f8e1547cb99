package acceptor

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/collection"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

var restoreKey = protocol.NewKey(protocol.SpaceDirectory, kv.RestoreKey)

// HighWaterMark is a durable state of a node's disk while the node voted. The high-water marks of a disk only grow,
// so a disk whose high-water mark is below one that some node has seen was rolled back.
type HighWaterMark struct {
	Incarnation uint64
	// LogEnd is the index after the last log entry.
	LogEnd uint64
	// SessionID is that of the session that voted, or 0 in storage format 1.
	SessionID uint64
	// PresumedSessionID is the latest session, up to that one, that claimed with presumedIncarnationStep, or 0 if none is known.
	PresumedSessionID uint64 `cbor:",omitempty"`
}

func (s HighWaterMark) isBelow(other HighWaterMark) bool {
	return cmp.Or(cmp.Compare(s.Incarnation, other.Incarnation), cmp.Compare(s.LogEnd, other.LogEnd)) < 0
}

// freezeHighWaterMark fixes the node's high-water mark when it stops voting, since what a recovery copies into
// the log must not hide a rollback. The caller saves the metadata.
func (a *Acceptor) freezeHighWaterMark() {
	if highWaterMark := &a.metadata.HighWaterMark; highWaterMark.Incarnation != 0 && highWaterMark.LogEnd == 0 {
		highWaterMark.LogEnd = a.nextLogIndex
	}
}

// newHighWaterMark returns that of the session whose recovery ends. The caller holds the mutex.
func (a *Acceptor) newHighWaterMark() HighWaterMark {
	r, previous := &a.recovery, a.listHighWaterMarks()[a.selfIndex]
	highWaterMark := HighWaterMark{Incarnation: r.incarnation, SessionID: a.sessionID}
	if r.incarnation >= r.previousIncarnation+presumedIncarnationStep {
		highWaterMark.PresumedSessionID = a.sessionID
	} else if r.incarnation < previous.Incarnation+presumedIncarnationStep { // Otherwise a presumed session in between has not voted.
		highWaterMark.PresumedSessionID = previous.PresumedSessionID
	}
	return highWaterMark
}

// listHighWaterMarks returns the highest known high-water mark of each node. The caller holds the mutex.
func (a *Acceptor) listHighWaterMarks() []HighWaterMark {
	highWaterMarks := slices.Clone(a.metadata.SeenHighWaterMarks)
	own := a.metadata.HighWaterMark
	if a.recovery.isComplete {
		own = HighWaterMark{a.recovery.incarnation, a.nextLogIndex, a.sessionID, own.PresumedSessionID}
	}
	if a.selfIndex >= 0 && highWaterMarks[a.selfIndex].isBelow(own) {
		highWaterMarks[a.selfIndex] = own
	}
	return highWaterMarks
}

// mergeHighWaterMarks raises the known high-water marks to those that a peer listed. The caller holds the mutex.
func (a *Acceptor) mergeHighWaterMarks(highWaterMarks []HighWaterMark) (isChanged bool) {
	for index, highWaterMark := range highWaterMarks {
		if a.metadata.SeenHighWaterMarks[index].isBelow(highWaterMark) {
			a.metadata.SeenHighWaterMarks[index], isChanged = highWaterMark, true
		}
	}
	return isChanged
}

// publishPossibleLoss raises kv.RestoreKey, which suspends the API until an operator's command, if a confirmed write
// may be on none of the merged disks. The entry holds the high-water marks that show the loss, so that a node which recovers later
// does not report it again: that would undo the operator's command. The caller holds the mutex.
func (a *Acceptor) publishPossibleLoss() (isPublished bool) {
	var intactCount, foundingCount int
	var restoreID, version uint64
	hasUnreportedRollback := false
	for index, seen := range a.recovery.seenHighWaterMarks {
		status := a.getPeerState(index).status
		restoreID = max(restoreID, status.RestoreID)
		switch state := status.getState(seen); {
		case state > collection.StateOutdated:
			intactCount++
		case state < collection.StateOutdated:
		case status.HighWaterMark.isBelow(seen):
			hasUnreportedRollback = hasUnreportedRollback || a.isUnreported(index, seen)
		case status.IsFounding:
			foundingCount++
		}
	}
	switch quorumSize := a.getQuorumSize(); {
	case restoreID > a.getPublishedVersion(kv.RestoreKey) && intactCount < quorumSize:
		// restoreID is a time, so it can be below the version on a surviving disk. The high-water marks then decide.
		version = restoreID
	case intactCount+foundingCount < quorumSize && hasUnreportedRollback:
		// A founding disk that had voted would count as rolled back.
		version = a.getPublishedVersion(kv.RestoreKey) + 1
	}
	version = max(version, a.getReportedLossVersion())
	if version <= a.getPublishedVersion(kv.RestoreKey) {
		return false
	}
	a.publishLoss(version, a.recovery.seenHighWaterMarks)
	return true
}

// publishLoss raises kv.RestoreKey to version, for the rollbacks that highWaterMarks show. The caller holds the mutex.
func (a *Acceptor) publishLoss(version uint64, highWaterMarks []HighWaterMark) {
	a.publish(protocol.DirectoryEntry{Name: kv.RestoreKey, Version: version, Data: wire.Marshal(highWaterMarks)})
}

// isLossReported reports whether kv.RestoreKey has been raised during this run. A rollback restarts its nodes,
// so that version covers each sign of another history that the run finds. The caller holds the mutex.
func (a *Acceptor) isLossReported() bool { return a.directory.restoreVersion > a.openedRestoreVersion }

// loadReportedHighWaterMarks returns the argument of the latest publishLoss, or nil. The entry that a client raises has no high-water marks.
func (a *Acceptor) loadReportedHighWaterMarks() []HighWaterMark {
	_, content := a.loadRecord(restoreKey)
	if content == nil {
		return nil
	}
	return parseReportedHighWaterMarks(a.decodeContent(restoreKey, content).Body)
}

func parseReportedHighWaterMarks(data []byte) (reported []HighWaterMark) {
	if wire.Unmarshal(data, &reported) != nil {
		return nil
	}
	return reported
}

// isUnreported reports whether the node at nodeIndex may have reached seen after kv.RestoreKey was raised.
// A higher reported mark of another session does not cover seen, since it can be from a history that was never merged.
func (a *Acceptor) isUnreported(nodeIndex int, seen HighWaterMark) bool {
	reported := a.loadReportedHighWaterMarks()
	return len(reported) <= nodeIndex || reported[nodeIndex].isBelow(seen) || reported[nodeIndex].SessionID != seen.SessionID
}
