package site

import (
	"encoding/binary"
	"iter"

	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/disclosure"
)

const (
	partReleasedOffset     = 0
	partReferenceOffset    = 1
	partNameLengthOffset   = 9
	partKindOffset         = 10
	partPatientCountOffset = 11
	partIDOffset           = 15
	partNameOffset         = 31
)

// cachedPart is a disclosure.Part in a cacheEntry. Only its released flag and its audit reference change, under the cache's mutex.
type cachedPart []byte

func appendParts(buffer []byte, parts []disclosure.Part) []byte {
	for index := range parts {
		part, start := &parts[index], len(buffer)
		var header [partNameOffset]byte
		header[partKindOffset] = byte(part.Kind)
		binary.LittleEndian.PutUint32(header[partPatientCountOffset:], uint32(part.PatientCount))
		copy(header[partIDOffset:], part.ID[:])
		buffer = part.AppendName(append(buffer, header[:]...))
		buffer[start+partNameLengthOffset] = byte(len(buffer) - start - partNameOffset)
	}
	return buffer
}

// listParts yields nothing unless the entry holds a packet.
func (e cacheEntry) listParts() iter.Seq[cachedPart] {
	return func(yield func(cachedPart) bool) {
		for parts := e.getEncodedParts(); len(parts) > 0; {
			length := partNameOffset + int(parts[partNameLengthOffset])
			if !yield(parts[:length]) {
				return
			}
			parts = parts[length:]
		}
	}
}

// getTotal returns the first part of an entry that holds a packet.
func (e cacheEntry) getTotal() cachedPart { return e.getEncodedParts()[:partNameOffset] }

// isReleased is set once the ledger is known to hold the part's durable charge.
func (p cachedPart) isReleased() bool { return p[partReleasedOffset] != 0 }

func (p cachedPart) markReleased() { p[partReleasedOffset] = 1 }

func (p cachedPart) getAuditReference() *audit.Reference {
	return (*audit.Reference)(p[partReferenceOffset:])
}

func (p cachedPart) getKind() disclosure.PartKind { return disclosure.PartKind(p[partKindOffset]) }

func (p cachedPart) getPatientCount() uint64 {
	return uint64(binary.LittleEndian.Uint32(p[partPatientCountOffset:]))
}

func (p cachedPart) getID() [16]byte { return [16]byte(p[partIDOffset:]) }

// describePart returns the audit record's view of a part of entry.
func (c *replyCache) describePart(entry cacheEntry, part cachedPart) audit.Release {
	return audit.Release{
		ID: part.getID(), EvidenceVersion: c.version.Number(), PatientCount: part.getPatientCount(),
		Profile: viewAsString(entry.getKey()), Section: viewAsString(part[partNameOffset:]),
	}
}
