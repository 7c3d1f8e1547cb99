package acceptor

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

var restoreKey = protocol.NewKey(protocol.SpaceDirectory, kv.RestoreKey)

// Stamp is a durable state of a node's disk while the node voted. The stamps of a disk only grow,
// so a disk whose stamp is below one that some node has seen was rolled back.
type Stamp struct {
	Incarnation uint64
	// LogEnd is the index after the last log entry.
	LogEnd uint64
}

func (s Stamp) isBelow(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.Incarnation, other.Incarnation), cmp.Compare(s.LogEnd, other.LogEnd)) < 0
}

// freezeStamp fixes the node's stamp when it stops voting, since what a recovery copies into
// the log must not hide a rollback. The caller saves the metadata.
func (a *Acceptor) freezeStamp() {
	if stamp := &a.metadata.Stamp; stamp.Incarnation != 0 && stamp.LogEnd == 0 {
		stamp.LogEnd = a.nextLogIndex
	}
}

// listStamps returns the highest known stamp of each node. The caller holds the mutex.
func (a *Acceptor) listStamps() []Stamp {
	stamps := slices.Clone(a.metadata.SeenStamps)
	if own := (Stamp{a.recovery.incarnation, a.nextLogIndex}); a.recovery.isComplete && stamps[a.selfIndex].isBelow(own) {
		stamps[a.selfIndex] = own
	}
	return stamps
}

// mergeStamps raises the known stamps to those that a peer listed. The caller holds the mutex.
func (a *Acceptor) mergeStamps(stamps []Stamp) (isChanged bool) {
	for index, stamp := range stamps {
		if a.metadata.SeenStamps[index].isBelow(stamp) {
			a.metadata.SeenStamps[index], isChanged = stamp, true
		}
	}
	return isChanged
}

// publishPossibleLoss raises kv.RestoreKey, which suspends the API until an operator's command, if a confirmed write
// may be on none of the merged disks. The entry holds the stamps that show the loss, so that a node which recovers later
// does not report it again: that would undo the operator's command. The caller holds the mutex.
func (a *Acceptor) publishPossibleLoss(progress progress) {
	var version uint64
	switch quorumSize := protocol.GetQuorumSize(len(a.options.Members)); {
	case progress.restoreID != 0 && progress.intactCount < quorumSize:
		version = progress.restoreID
	case progress.intactCount+progress.foundingCount < quorumSize && slices.ContainsFunc(progress.rolledBackIndexes, a.isRollbackUnreported):
		// A founding disk that had voted would count as rolled back.
		version = a.getHeader(restoreKey).Ballot.Round + 1
	default:
		return
	}
	a.publish([]protocol.DirectoryEntry{{Name: kv.RestoreKey, Version: version, Data: wire.Marshal(a.recovery.seenStamps)}})
}

// isRollbackUnreported reports whether the node at nodeIndex is known to have voted since kv.RestoreKey was raised.
func (a *Acceptor) isRollbackUnreported(nodeIndex int) bool {
	_, content := a.loadRecord(restoreKey)
	var reported []Stamp
	// The entry that a client raises has no stamps.
	if content == nil || wire.Unmarshal(a.decodeContent(restoreKey, content).Body, &reported) != nil || len(reported) <= nodeIndex {
		return true
	}
	return reported[nodeIndex].isBelow(a.recovery.seenStamps[nodeIndex])
}
