package evidence

import (
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/method/profile"
)

const (
	// MaxTableKeyCount makes a table of at most 15.8 MB.
	MaxTableKeyCount = 7_000_000
	// omissibleFlag is above every step code. It marks an entry until the table is built.
	omissibleFlag = 0x80
	// visitorBufferLength is the number of entries that a visitor adds under one lock.
	visitorBufferLength = 4096
)

// TableBuilder collects the packets of an evidence version. Its memory is proportional to
// MaxKeyCount, and its result does not depend on the order of the packets.
type TableBuilder struct {
	CatalogKey    []byte
	PriorityGenes []string
	MaxKeyCount   int

	mutex       sync.Mutex
	buffers     []*[]uint64
	entries     []uint64
	omittedCode uint8
}

// NewVisitor returns a function that one goroutine calls for each profile that has a packet.
func (b *TableBuilder) NewVisitor() func(p profile.Profile, patientCount int) {
	tokenizer, buffer := NewTokenizer(b.CatalogKey), new([]uint64)
	b.buffers = append(b.buffers, buffer)
	var key []byte
	return func(p profile.Profile, patientCount int) {
		key = p.AppendKey(key[:0])
		token := tokenizer.ComputeToken(key)
		entry := token.getValue() | uint64(encodeStep(patientCount))
		if isOmissible(&p, b.PriorityGenes) {
			entry |= omissibleFlag
		}
		if *buffer = append(*buffer, entry); len(*buffer) == visitorBufferLength {
			b.flushBuffer(buffer)
		}
	}
}

// flushBuffer moves the entries of buffer to b, and omits the lowest steps while there are too many.
func (b *TableBuilder) flushBuffer(buffer *[]uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isOmitted := func(entry uint64) bool {
		return entry&omissibleFlag != 0 && uint8(entry)&^omissibleFlag <= b.omittedCode
	}
	if len(b.entries) <= b.MaxKeyCount {
		b.entries = append(b.entries, slices.DeleteFunc(*buffer, isOmitted)...)
	}
	for *buffer = (*buffer)[:0]; len(b.entries) > b.MaxKeyCount && b.omittedCode < encodeStep(MaxPatientCount); {
		b.omittedCode++
		b.entries = slices.DeleteFunc(b.entries, isOmitted)
	}
}

// Finish adds the table to bounds, whose coarse catalog must cover every visited packet.
// It adds none if the keys that cannot be omitted exceed MaxKeyCount. Each evidence version needs another seed.
func (b *TableBuilder) Finish(bounds *Bounds, seed uint64) {
	for _, buffer := range b.buffers {
		b.flushBuffer(buffer)
	}
	if len(b.entries) > b.MaxKeyCount {
		return
	}
	for index := range b.entries {
		b.entries[index] &^= omissibleFlag
	}
	bounds.keyID, bounds.omittedCode, bounds.priorityGenes = NewTokenizer(b.CatalogKey).KeyID(), b.omittedCode, b.PriorityGenes
	bounds.table = buildBoundTable(b.entries, seed)
}
