// Package sequence numbers the batches of a database, so that a missing range is found when it opens.
//
// Recovery repairs a disk that lacks a suffix of its writes, but not one with a gap: the cursors after the gap
// claim records that the disk lacks. Pebble opens with a gap when it takes a damaged MANIFEST record for the torn end of
// that file, drops the tables that the record added, and replays the write-ahead log on top.
//
// Each batch sets the key of its number and deletes that of the one before. The first also sets key 0.
// An intact database therefore has two keys. A gap leaves a third, or removes key 0.
package sequence

import (
	"encoding/binary"
	"fmt"

	"tolvera.example/oncopool/internal/store/acceptor"
)

// prefixBatch starts no key of package acceptor.
const prefixBatch = 'b'

func encodeKey(batchNumber uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixBatch}, batchNumber)
}

// ListWrites returns the writes to add to the batch with batchNumber, which counts from 1.
func ListWrites(batchNumber uint64) []acceptor.Write {
	previous := acceptor.Write{Key: encodeKey(batchNumber - 1)}
	if batchNumber == 1 {
		previous.Value = []byte{}
	}
	return []acceptor.Write{previous, {Key: encodeKey(batchNumber), Value: []byte{}}}
}

// FindLast returns the number of the last batch in storage, or 0 if none has a number.
// It returns an *acceptor.CorruptionError if an earlier batch is missing.
func FindLast(storage acceptor.Storage) (uint64, error) {
	var numbers []uint64
	storage.Scan([]byte{prefixBatch}, []byte{prefixBatch + 1}, func(key, _ []byte) bool {
		numbers = append(numbers, binary.BigEndian.Uint64(key[1:]))
		return true
	})
	switch {
	case len(numbers) == 0:
		return 0, nil
	case len(numbers) == 2 && numbers[0] == 0:
		return numbers[1], nil
	}
	return 0, &acceptor.CorruptionError{Cause: fmt.Errorf("write batches are missing: found the batch numbers %v, expected 0 and one other", numbers)}
}
