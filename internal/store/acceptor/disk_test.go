package acceptor_test

import (
	"bytes"
	"slices"

	"tolvera.example/oncopool/internal/store/acceptor"
)

// memoryDisk is an acceptor.Storage that can be cut back to any earlier Apply.
type memoryDisk struct {
	values     map[string][]byte
	sortedKeys []string
	journal    [][]acceptor.Write
}

func newMemoryDisk(journal [][]acceptor.Write) *memoryDisk {
	disk := &memoryDisk{values: map[string][]byte{}, journal: slices.Clone(journal)}
	for _, writes := range journal {
		disk.execute(writes)
	}
	return disk
}

func (d *memoryDisk) Get(key []byte) []byte { return bytes.Clone(d.values[string(key)]) }

func (d *memoryDisk) Apply(writes []acceptor.Write) {
	owned := make([]acceptor.Write, len(writes))
	for index, write := range writes {
		owned[index] = acceptor.Write{Key: bytes.Clone(write.Key), Value: bytes.Clone(write.Value)}
	}
	d.journal = append(d.journal, owned)
	d.execute(owned)
}

func (d *memoryDisk) execute(writes []acceptor.Write) {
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

func (d *memoryDisk) listKeys(lower, upper []byte) []string {
	first, _ := slices.BinarySearch(d.sortedKeys, string(lower))
	end, _ := slices.BinarySearch(d.sortedKeys, string(upper))
	return d.sortedKeys[first:end]
}

func (d *memoryDisk) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	for _, key := range d.listKeys(lower, upper) {
		if !visit([]byte(key), d.values[key]) {
			return
		}
	}
}

func (d *memoryDisk) GetLastKey(lower, upper []byte) []byte {
	if keys := d.listKeys(lower, upper); len(keys) > 0 {
		return []byte(keys[len(keys)-1])
	}
	return nil
}

func (d *memoryDisk) Fail(cause error) { panic(cause) }
