package acceptor

import (
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/store/protocol"
)

// A write sends its accept only after a quorum has promised. A fencing read therefore needs no fence if a quorum holds neither
// a promise nor a record of the key. Promises end with their vector, so a node first replaces each by a mark: a record
// without a value, which a recovery copies as it does a vote. A cold start needs none, because it copies the votes of every disk.
// A node that recovers from restarted peers while another node is silent gets neither, and so reports a mark for every key.

// markBallot is that of a fence below every proposal, since no node serves in epoch 0.
var markBallot = protocol.Ballot{Round: 1}

// storeMark takes a key without a record. The caller holds the mutex.
func (a *Acceptor) storeMark(key protocol.Key) {
	a.storeRecord(key, storedHeader{}, protocol.Header{Ballot: markBallot}, &protocol.Value{})
}

// getPromise returns Reply.Promised for a read of key. The caller holds the mutex.
func (a *Acceptor) getPromise(key protocol.Key) protocol.Ballot {
	if promised, isPromised := a.promises[key]; isPromised || a.hasAllMarks {
		return promised
	}
	return markBallot
}

// addPromise promises ballot for key, whose record has header. The caller holds the mutex.
func (a *Acceptor) addPromise(key protocol.Key, header storedHeader, ballot protocol.Ballot) {
	a.promises[key] = ballot
	if key.Space() == protocol.SpaceValue && header.logIndex == 0 {
		a.unmarkedKeys[key] = struct{}{}
	}
}

// markPromisedKeys stores a mark for each of unmarkedKeys. The caller holds the mutex.
func (a *Acceptor) markPromisedKeys() {
	if !a.options.StoresMarks {
		return
	}
	for _, key := range slices.Sorted(maps.Keys(a.unmarkedKeys)) {
		a.storeMark(key)
	}
}

// discardPromises precedes each change of the vector. The caller holds the mutex.
func (a *Acceptor) discardPromises() {
	a.markPromisedKeys()
	clear(a.promises)
	clear(a.unmarkedKeys)
}
