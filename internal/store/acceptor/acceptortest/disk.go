// Package acceptortest runs acceptors in tests, without a real disk or network.
package acceptortest

import (
	"bytes"
	"slices"

	"tolvera.example/oncopool/internal/store/acceptor"
)

// Disk is an acceptor.Storage that can be cut back to any earlier Apply. It is not safe for concurrent use.
type Disk struct {
	// Journal holds the argument of each Apply.
	Journal [][]acceptor.Write
	// GetCount counts the calls of Get.
	GetCount   int
	values     map[string][]byte
	sortedKeys []string
}

// NewDisk returns a disk that holds the writes of journal.
func NewDisk(journal [][]acceptor.Write) *Disk {
	disk := &Disk{values: map[string][]byte{}, Journal: slices.Clone(journal)}
	for _, writes := range journal {
		disk.execute(writes)
	}
	return disk
}

// Get implements acceptor.Storage.
func (d *Disk) Get(key []byte) []byte {
	d.GetCount++
	return bytes.Clone(d.values[string(key)])
}

// Apply implements acceptor.Storage.
func (d *Disk) Apply(writes []acceptor.Write) {
	owned := make([]acceptor.Write, len(writes))
	for index, write := range writes {
		owned[index] = acceptor.Write{Key: bytes.Clone(write.Key), Value: bytes.Clone(write.Value)}
	}
	d.Journal = append(d.Journal, owned)
	d.execute(owned)
}

func (d *Disk) execute(writes []acceptor.Write) {
	for _, write := range writes {
		key := string(write.Key)
		index, isPresent := slices.BinarySearch(d.sortedKeys, key)
		switch {
		case write.Value == nil && isPresent:
			d.sortedKeys = slices.Delete(d.sortedKeys, index, index+1)
		case write.Value != nil && !isPresent:
			d.sortedKeys = slices.Insert(d.sortedKeys, index, key)
		}
		d.values[key] = write.Value
	}
}

func (d *Disk) listKeys(lower, upper []byte) []string {
	first, _ := slices.BinarySearch(d.sortedKeys, string(lower))
	end, _ := slices.BinarySearch(d.sortedKeys, string(upper))
	return d.sortedKeys[first:end]
}

// Scan implements acceptor.Storage.
func (d *Disk) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	for _, key := range d.listKeys(lower, upper) {
		if !visit([]byte(key), d.values[key]) {
			return
		}
	}
}

// GetLastKey implements acceptor.Storage.
func (d *Disk) GetLastKey(lower, upper []byte) []byte {
	if keys := d.listKeys(lower, upper); len(keys) > 0 {
		return []byte(keys[len(keys)-1])
	}
	return nil
}

// ReportCorruption implements acceptor.Storage.
func (d *Disk) ReportCorruption(cause error) { panic(&acceptor.CorruptionError{Cause: cause}) }
