package acceptor

import (
	"context"

	"tolvera.example/oncopool/internal/store/protocol"
)

// A disk that the store's history has left behind can hold the only copy of saved values. Its node refills a new
// disk, and then adds those values to it, from where the peers copy them. The registers stay those of the current history.

// salvagePageEntryCount bounds the log entries in memory.
const salvagePageEntryCount = 1024

// Salvage adds the write-once values of abandoned, an earlier disk of the recovered node, unless that is from another store.
// It returns how many records it has stored. It can be repeated, and the caller syncs the storage.
func (a *Acceptor) Salvage(ctx context.Context, abandoned Storage) (storedCount int, err error) {
	state, err := loadMetadata(abandoned, a.options.Name, nil)
	if err != nil {
		return 0, err
	}
	a.mutex.Lock()
	isSameStore := a.isSameStore(state.Generations)
	a.mutex.Unlock()
	source := &Acceptor{storage: abandoned}
	lossVersion := source.loadHeader(restoreKey).Ballot.Round
	if len(state.Presumptions) == 0 || lossVersion == 0 { // Otherwise the disk was merging two histories, and holds the report of that.
		lossVersion++
	}
	for logIndex, isAtHead := uint64(0), !isSameStore; !isAtHead && ctx.Err() == nil; {
		var page []byte
		page, logIndex, isAtHead = source.readLog(logIndex, salvagePageEntryCount)
		entries, err := protocol.ParseEntries(page)
		if err != nil {
			return storedCount, err
		}
		for _, entry := range entries {
			if entry.Key.Space() != protocol.SpaceValue {
				continue
			}
			if held := a.loadHeader(entry.Key); held.logIndex != 0 && (held.Ballot == entry.Ballot || entry.Ballot.IsFence()) {
				continue
			}
			header, content := source.loadRecord(entry.Key)
			if a.salvageRecord(entry.Key, header, source.decodeValue(entry.Key, header, content), lossVersion) {
				storedCount++
			}
		}
	}
	return storedCount, ctx.Err()
}

// salvageRecord never replaces a value: clients of the current history may have got it. A chosen value that the store lacks raises kv.RestoreKey to lossVersion.
func (a *Acceptor) salvageRecord(key protocol.Key, header storedHeader, value *protocol.Value, lossVersion uint64) (isStored bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	logEnd := a.nextLogIndex
	switch held := a.getHeader(key); {
	case header.Ballot == markBallot:
		a.storeIndexEntries([]string{key.Name()})
	case !header.hasValue(), held.hasValue() && a.hasContent(key, held, value):
	case !held.hasValue() && (header.IsChosen || held.Ballot.Epoch == 0):
		// In epoch 0, a value that is not known to be chosen is below every proposal. A read then completes it.
		a.storeRecord(key, held, outbid(held.Ballot, header.Header), value)
	default:
		a.storeDisplaced(key, header.Header, value)
	}
	isStored = a.nextLogIndex > logEnd
	if isStored && header.IsChosen && a.directory.restoreVersion < lossVersion {
		a.publishLoss(lossVersion, a.listHighWaterMarks())
	}
	return isStored
}
