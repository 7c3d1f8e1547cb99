package acceptor

import (
	"fmt"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/protocol"
)

// A proposer that completes another's write sends the index names that it read with the value. Every voter of
// a chosen value has therefore stored its index entries, whoever sent the accept.

// storeIndexEntries stores a mark under each of indexNames that has no record. The caller holds the mutex.
func (a *Acceptor) storeIndexEntries(indexNames []string) {
	for _, indexName := range indexNames {
		if indexKey := protocol.NewKey(protocol.SpaceValue, indexName); a.getHeader(indexKey).logIndex == 0 {
			a.storeMark(indexKey)
		}
	}
}

// loadIndexNames returns the index names of the record of key that header describes, or nil if it is chosen.
// They are never deleted, so a concurrent replacement of the record cannot hide them. It needs no lock.
func (a *Acceptor) loadIndexNames(key protocol.Key, header storedHeader) (indexNames []string) {
	if !header.HasIndexNames || header.IsChosen {
		return nil
	}
	if err := wire.Unmarshal(a.storage.Get(encodeIndexKey(prefixIndexNames, header.logIndex)), &indexNames); err != nil {
		a.storage.ReportCorruption(fmt.Errorf("the index names of key %q: %w", key, err))
	}
	return indexNames
}

// decodeValue is decodeContent with the index names of header. It needs no lock.
func (a *Acceptor) decodeValue(key protocol.Key, header storedHeader, content []byte) *protocol.Value {
	value := a.decodeContent(key, content)
	value.IndexNames = a.loadIndexNames(key, header)
	return value
}
