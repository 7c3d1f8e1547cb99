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
	// firstTable is nil until StartNamedTable.
	firstTable *keyedTable
}

// StartNamedTable follows Finish, and makes b collect the profiles with a named dimension, which a
// further Finish adds to bounds. It returns false if bounds has no table for the other profiles.
func (b *TableBuilder) StartNamedTable(bounds *Bounds) bool {
	b.buffers, b.entries, b.omittedCode, b.firstTable = nil, b.entries[:0], 0, &bounds.table
	return b.firstTable.isPresent()
}

// NewVisitor returns a function that one goroutine calls for each profile that has a packet.
func (b *TableBuilder) NewVisitor() func(p profile.Profile, patientCount int) {
	tokenizer, buffer := NewTokenizer(b.CatalogKey), new([]uint64)
	b.buffers = append(b.buffers, buffer)
	type selector struct {
		cancerType string
		digest     selectorDigest
	}
	// Consecutive profiles mostly share their biomarkers. selectors and flag are valid for those.
	var biomarkers []profile.Biomarker
	var selectors []selector
	var flag uint64
	var key []byte
	// Consecutive profiles also share their refinement.
	var refinement [2]string
	var refinementDigest selectorDigest
	refinementDigests := map[[2]string]selectorDigest{}
	return func(p profile.Profile, patientCount int) {
		if !slices.Equal(p.Biomarkers, biomarkers) {
			biomarkers, selectors, flag = append(biomarkers[:0], p.Biomarkers...), selectors[:0], 0
			if isOmissible(&p, b.PriorityGenes) {
				flag = omissibleFlag
			}
		}
		index := len(selectors) - 1
		for index >= 0 && selectors[index].cancerType != p.CancerType {
			index--
		}
		if index < 0 {
			key = p.AppendKey(key[:0])
			text, _ := cutSelector(key)
			index, selectors = len(selectors), append(selectors, selector{p.CancerType, tokenizer.hashSelector(text)})
		}
		if refinement != [2]string{p.After, p.ECOG} {
			refinement = [2]string{p.After, p.ECOG}
			if _, isKnown := refinementDigests[refinement]; !isKnown {
				refinementDigests[refinement] = tokenizer.hashRefinement(profile.Profile{After: p.After, ECOG: p.ECOG}.AppendKey(nil))
			}
			refinementDigest = refinementDigests[refinement]
		}
		digest := selectors[index].digest.addDigest(refinementDigest)
		value, code := tokenizer.computeValue(&digest, p.Stage, p.Line, p.Endpoint), encodeStep(patientCount)
		if b.firstTable != nil && !isRefined(&p) && b.firstTable.getCode(value)-uint16(code) <= sharedCodeTolerance {
			return
		}
		*buffer = append(*buffer, value|uint64(code)|flag)
		if len(*buffer) == visitorBufferLength {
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
		if cap(b.entries)-len(b.entries) < len(*buffer) { // append would grow by only a quarter
			b.entries = slices.Grow(b.entries, min(len(b.entries), b.MaxKeyCount-len(b.entries))+len(*buffer))
		}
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
	table := keyedTable{buildBoundTable(b.entries, seed), b.omittedCode}
	if b.firstTable != nil {
		bounds.namedTable = table
	} else {
		bounds.table, bounds.keyID, bounds.priorityGenes = table, NewTokenizer(b.CatalogKey).KeyID(), b.PriorityGenes
	}
}
