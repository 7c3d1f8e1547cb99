package store

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/platform/varint"
	"tolvera.example/oncopool/internal/store/acceptor"
)

// Headers have random keys, and one insert of a random key into Pebble's memtable costs some 20 cache
// misses. A header is therefore first appended to a journal, in the same batch as its record, and
// read from memory. After maxJournaledHeaderCount writes, one batch in key order replaces the journal.
const (
	// prefixJournal is followed by a counter. The value is a list of header keys and values.
	prefixJournal           = 'j'
	maxJournaledHeaderCount = 8192
)

// headerJournal holds the headers that are not yet stored under their own keys.
type headerJournal struct {
	values map[string][]byte
	// writeCount includes the overwritten and the stored values, so it bounds the journal's size.
	writeCount int
	// uncommitted is the value of the next journal key.
	uncommitted []byte
}

func isHeaderKey(key []byte) bool { return key[0] == acceptor.PrefixHeader }

func (j *headerJournal) set(key, value []byte) {
	j.values[string(key)] = value
	j.writeCount++
}

// loadJournal reads the journal of the previous run.
func (d *database) loadJournal() {
	d.journal.values = map[string][]byte{}
	d.Scan([]byte{prefixJournal}, []byte{prefixJournal + 1}, func(key, value []byte) bool {
		reader := varint.NewReader(slices.Clone(value))
		for reader.Len() > 0 {
			d.journal.set(reader.ReadBytes(), reader.ReadBytes())
		}
		if err := reader.Finish(); err != nil {
			d.ReportCorruption(fmt.Errorf("the journal entry %q: %w", key, err))
		}
		return true
	})
}

// journalHeader adds a write to the next commit. The caller holds the mutex.
func (d *database) journalHeader(write acceptor.Write) {
	d.journal.set(write.Key, write.Value)
	d.journal.uncommitted = varint.AppendBytes(varint.AppendBytes(d.journal.uncommitted, write.Key), write.Value)
}

// appendJournal moves the uncommitted headers into the batch. The caller holds the mutex.
func (d *database) appendJournal() {
	if j := &d.journal; len(j.uncommitted) > 0 {
		d.check(d.batch.Set(binary.BigEndian.AppendUint32([]byte{prefixJournal}, uint32(j.writeCount)), j.uncommitted, nil))
		j.uncommitted = j.uncommitted[:0]
	}
}

// storeHeaders adds each header to the batch under its own key, for a scan. The caller holds the mutex, and commits before it unlocks.
// The journal stays, and still ends with the latest value of each: a range tombstone for every scan would slow all reads until the next flush.
func (d *database) storeHeaders() {
	j := &d.journal
	for _, key := range slices.Sorted(maps.Keys(j.values)) {
		d.check(d.batch.Set([]byte(key), j.values[key], nil))
	}
	clear(j.values)
}

// mergeJournal commits each header under its own key, and deletes the journal. The caller holds the mutex.
func (d *database) mergeJournal() {
	d.storeHeaders()
	d.check(d.batch.DeleteRange([]byte{prefixJournal}, []byte{prefixJournal + 1}, nil))
	d.journal.writeCount, d.journal.uncommitted = 0, d.journal.uncommitted[:0]
	d.commitBatch()
}
