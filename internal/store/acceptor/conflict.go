package acceptor

import (
	"slices"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// In one history, every record above the ballot of a chosen value holds that value. A copy that does not is from a history
// that began on rolled-back disks. All nodes must still end with one value for the key, and no value may disappear:
//
//   - The highest ballot wins, as for any other record, so the copies of the logs converge.
//   - A chosen value outbids a fence, and a value that is not known to be chosen: its node stores it again above that ballot.
//     No node outbids a chosen value, so this ends.
//   - The value that loses is kept under kv.DisplacedPrefix.

// replaceRecord is storeRecord for a vote or a copy above previous. Only a copy can be above a chosen value.
// The caller holds the mutex.
func (a *Acceptor) replaceRecord(key protocol.Key, previous storedHeader, header protocol.Header, value *protocol.Value) bool {
	if key.Space() != protocol.SpaceValue || !previous.hasValue() {
		return a.storeRecord(key, previous, header, value)
	}
	if !header.Ballot.IsFence() && a.hasContent(key, previous, value) {
		header.IsChosen = header.IsChosen || previous.IsChosen
		return a.storeRecord(key, previous, header, value)
	}
	if previous.IsChosen && !a.isConflictReported(previous) {
		a.publishLoss(a.directory.restoreVersion+1, a.listHighWaterMarks())
	}
	held := a.decodeContent(key, a.loadContent(key, previous))
	if previous.IsChosen && !header.IsChosen {
		return a.storeRecord(key, previous, outbid(header.Ballot, previous.Header), held)
	}
	// The node may not have learned that the value was chosen.
	a.storeDisplaced(key, previous.Header, held)
	return a.storeRecord(key, previous, header, value)
}

// isConflictReported reports whether kv.RestoreKey already stands for the rollback that has contradicted held, also after a restart
// during the merge. That is so if the entry follows held in the log, or if held is a copy and the presumption that
// preceded the entry still waits for a log. The caller holds the mutex.
func (a *Acceptor) isConflictReported(held storedHeader) bool {
	isMerging := slices.ContainsFunc(a.metadata.Presumptions, func(presumed Presumption) bool {
		return presumed.SpansReport || presumed.SessionID != 0 && presumed.RestoreVersion < a.directory.restoreVersion
	})
	return a.isLossReported() || held.logIndex <= a.getHeader(restoreKey).logIndex || isMerging && !held.IsVote
}

// outbid returns the header under which the value of header is a copy above other.
func outbid(other protocol.Ballot, header protocol.Header) protocol.Header {
	return protocol.Header{Ballot: protocol.Ballot{Epoch: other.Epoch, Round: other.Round + 1, ProposerID: header.Ballot.ProposerID}, IsChosen: header.IsChosen}
}

// storeDisplaced keeps a value of key, with all its chunks, that had header. The caller holds the mutex.
func (a *Acceptor) storeDisplaced(key protocol.Key, header protocol.Header, value *protocol.Value) {
	content := &protocol.Value{Body: value.Body, Hashes: value.Hashes}
	digest := protocol.HashChunk(protocol.AppendValue(nil, content))
	content.Chunks = value.Chunks
	displacedKey := protocol.NewKey(protocol.SpaceValue, kv.FormatDisplacedKey(key.Name(), digest[:], header.IsChosen))
	if previous := a.getHeader(displacedKey); !previous.hasValue() {
		a.storeRecord(displacedKey, previous, outbid(previous.Ballot, protocol.Header{Ballot: header.Ballot, IsChosen: true}), content)
	}
}
