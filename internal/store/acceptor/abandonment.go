package acceptor

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/store/protocol"
)

// A loss that a cold start reports begins a Generation, which excludes the disks of the lost history. A client reports a loss
// while the store serves, and no node can then number a generation by itself. An Abandonment excludes those disks instead:
// their registers could replace those of `token resume` and later commands. They count as foreign, and so are salvaged.

// maxAbandonmentCount bounds History.Abandonments.
const maxAbandonmentCount = 4

// Abandonment holds the presumptions and the high-water marks of a node at which a client has raised kv.RestoreKey to RestoreVersion.
type Abandonment struct {
	RestoreVersion uint64
	Presumptions   []Presumption
	HighWaterMarks []HighWaterMark
}

// excludes reports whether disk is from the lost history, and has had no contact with the current one.
func (b Abandonment) excludes(disk History) bool {
	if slices.ContainsFunc(disk.Abandonments, func(other Abandonment) bool { return other.RestoreVersion >= b.RestoreVersion }) {
		return false
	}
	presumptions := b.Presumptions[:min(len(b.Presumptions), len(b.HighWaterMarks), len(disk.HighWaterMarks))]
	isRefuted := func(index int, presumed Presumption) bool {
		listed := disk.HighWaterMarks[index]
		// A disk that knows of a later presumption in the current history knows of b too.
		knownIDs := []uint64{0, presumptions[index].SessionID, b.HighWaterMarks[index].PresumedSessionID}
		return presumed.isRefutedBy(listed) || listed.Incarnation > presumptions[index].Incarnation && !slices.Contains(knownIDs, listed.PresumedSessionID)
	}
	// A node that stopped soon after the first lost write has no mark that refutes a presumption, but its own has grown.
	hasUnmergedWrites := false
	for index, presumed := range presumptions {
		listed := disk.HighWaterMarks[index]
		hasUnmergedWrites = hasUnmergedWrites || presumed.SessionID == 0 && b.HighWaterMarks[index].isBelow(listed)
		hasStepped := listed.Incarnation >= max(presumed.Incarnation, presumed.HighWaterMark.Incarnation+presumedIncarnationStep)
		if presumed.SessionID != 0 && (listed.SessionID == presumed.SessionID || hasStepped && !isRefuted(index, presumed)) {
			return false
		}
	}
	return hasUnmergedWrites || areRefuted(presumptions, isRefuted)
}

// hasAbandoned reports whether one of h.Abandonments excludes disk.
func (h History) hasAbandoned(disk History) bool {
	return slices.ContainsFunc(h.Abandonments, func(abandonment Abandonment) bool { return abandonment.excludes(disk) })
}

// recordAbandonment precedes a client's write of entry, a later version of kv.RestoreKey. An entry with high-water
// marks is a node's, which the client writes back, and reports a merge that has begun. The caller holds the mutex.
func (a *Acceptor) recordAbandonment(entry protocol.DirectoryEntry) {
	presumptions := a.listPresumptions(func(restoreVersion uint64) bool { return restoreVersion < entry.Version })
	hasPresumption := slices.ContainsFunc(presumptions, func(presumed Presumption) bool { return presumed.SessionID != 0 })
	if hasPresumption && len(parseReportedHighWaterMarks(entry.Data)) == 0 && a.mergeAbandonments([]Abandonment{{entry.Version, presumptions, a.listHighWaterMarks()}}) {
		a.saveMetadata()
	}
}

// mergeAbandonments adds those of others whose version the node lacks. The caller holds the mutex, and saves the metadata.
func (a *Acceptor) mergeAbandonments(others []Abandonment) (isChanged bool) {
	if len(others) == 0 {
		return false
	}
	hasSameVersion := func(left, right Abandonment) bool { return left.RestoreVersion == right.RestoreVersion }
	previous := a.metadata.Abandonments
	merged := slices.Concat(previous, others)
	slices.SortStableFunc(merged, func(left, right Abandonment) int { return cmp.Compare(left.RestoreVersion, right.RestoreVersion) })
	merged = slices.CompactFunc(merged, hasSameVersion)
	a.metadata.Abandonments = merged[max(0, len(merged)-maxAbandonmentCount):]
	return !slices.EqualFunc(previous, a.metadata.Abandonments, hasSameVersion)
}

// mayMissAbandonment reports whether the node must not yet merge the disk of the peer at peerIndex, whose highWaterMarks refute its
// presumptions. A client may have reported that loss while the node was down, which any quorum without that peer knows. The caller holds the mutex.
func (a *Acceptor) mayMissAbandonment(peerIndex int, highWaterMarks []HighWaterMark) bool {
	if a.recovery.isComplete || peerIndex < 0 || !a.refutesPresumptions(peerIndex, highWaterMarks) {
		return false
	}
	responded := a.recovery.respondedPeers
	responded.Set(peerIndex, false)
	return responded.Len()+1 < a.getQuorumSize() && a.hasAwaitedPeer(responded.With(peerIndex))
}
