package evidence

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/profile"
)

const (
	catalogFormat = 1
	// An entry is the top 43 bits of a key's hash and then a 5-bit bound code, big-endian.
	entryBytes    = 6
	boundCodeBits = 5
	boundCodeMask = 1<<boundCodeBits - 1
	// maxBoundCode is the code of MaxPatientCount.
	maxBoundCode = 25
)

// CatalogKey is a cancer type, a biomarker criterion, or both. Absent parts are empty.
type CatalogKey struct {
	CancerType string
	Biomarker  profile.Biomarker
}

// Catalog bounds the number of patients that a site holds for each key. It is the
// format byte and then sorted entries, and is used without decoding. Keys whose
// hashes collide share the larger bound, so a bound is never too low.
type Catalog []byte

// CatalogProbe holds the hashed keys of a profile, for lookups in many catalogs.
type CatalogProbe []uint64

// RoundUpToBound returns the catalog bound of patientCount: 0 below
// MinPatientCount, and otherwise the next power of two.
func RoundUpToBound(patientCount int) int32 {
	if patientCount < MinPatientCount {
		return 0
	}
	return 1 << bits.Len(uint(min(patientCount, MaxPatientCount)-1))
}

// BuildCatalog returns the catalog of the keys with at least MinPatientCount patients.
func BuildCatalog(patientCounts map[CatalogKey]int) Catalog {
	entries := make([]uint64, 0, len(patientCounts))
	for key, patientCount := range patientCounts {
		if bound := RoundUpToBound(patientCount); bound > 0 {
			entries = append(entries, hashCatalogKey(key)|uint64(encodeBound(bound)))
		}
	}
	slices.Sort(entries)
	catalog := append(make(Catalog, 0, 1+entryBytes*len(entries)), catalogFormat)
	for index, entry := range entries {
		if index+1 < len(entries) && entries[index+1]>>boundCodeBits == entry>>boundCodeBits {
			continue
		}
		var encoded [8]byte
		binary.BigEndian.PutUint64(encoded[:], entry)
		catalog = append(catalog, encoded[len(encoded)-entryBytes:]...)
	}
	return catalog
}

// Validate returns an error unless c is well formed. The other methods require that it is.
func (c Catalog) Validate() error {
	if len(c) == 0 || c[0] != catalogFormat || (len(c)-1)%entryBytes != 0 {
		return fmt.Errorf("catalog of %d bytes is not in format %d", len(c), catalogFormat)
	}
	for index := range c.countEntries() {
		entry := c.getEntry(index)
		if entry&boundCodeMask > maxBoundCode || index > 0 && c.getEntry(index-1)>>boundCodeBits >= entry>>boundCodeBits {
			return fmt.Errorf("catalog entry %d is out of order or has an invalid bound", index)
		}
	}
	return nil
}

// NewCatalogProbe returns the keys of p: each biomarker with the cancer type, or the cancer type alone.
func NewCatalogProbe(p profile.Profile) CatalogProbe {
	if len(p.Biomarkers) == 0 {
		return CatalogProbe{hashCatalogKey(CatalogKey{CancerType: p.CancerType})}
	}
	probe := make(CatalogProbe, len(p.Biomarkers))
	for index, biomarker := range p.Biomarkers {
		probe[index] = hashCatalogKey(CatalogKey{CancerType: p.CancerType, Biomarker: biomarker})
	}
	return probe
}

// NewProbe returns the probe that has only k.
func (k CatalogKey) NewProbe() CatalogProbe { return CatalogProbe{hashCatalogKey(k)} }

// Bound returns at most how many patients match p, or 0 if fewer than MinPatientCount do.
func (c Catalog) Bound(p profile.Profile) int32 { return c.LookUp(NewCatalogProbe(p)) }

// LookUp returns the smallest bound among the keys of probe.
func (c Catalog) LookUp(probe CatalogProbe) int32 {
	bound := int32(MaxPatientCount)
	for _, hash := range probe {
		index := c.findEntry(hash)
		if index == c.countEntries() || c.getEntry(index)&^boundCodeMask != hash {
			return 0
		}
		bound = min(bound, decodeBound(byte(c.getEntry(index)&boundCodeMask)))
	}
	return bound
}

// findEntry returns the index of the first entry that is at least hash. Hashes are uniform, so
// two interpolations come within a few entries of it; a binary search would miss the cache a dozen times.
func (c Catalog) findEntry(hash uint64) int {
	const windowSize = 16
	count := c.countEntries()
	if count == 0 {
		return 0
	}
	entriesPerHash := float64(count) / (1 << (8 * entryBytes))
	guess := min(int(float64(hash)*entriesPerHash), count-1)
	guess += int((float64(hash) - float64(c.getEntry(guess))) * entriesPerHash)
	low, high := min(max(guess-windowSize, 0), count), min(max(guess+windowSize, 0), count)
	if low > 0 && c.getEntry(low-1) >= hash {
		low = 0
	}
	if high < count && c.getEntry(high) < hash {
		high = count
	}
	return low + sort.Search(high-low, func(offset int) bool { return c.getEntry(low+offset) >= hash })
}

func (c Catalog) countEntries() int { return len(c) / entryBytes }

func (c Catalog) getEntry(index int) uint64 {
	entry := c[1+index*entryBytes:]
	return uint64(binary.BigEndian.Uint16(entry))<<32 | uint64(binary.BigEndian.Uint32(entry[2:]))
}

// hashCatalogKey returns the entry of key with a bound code of 0.
func hashCatalogKey(key CatalogKey) uint64 {
	hash := xxhash.Sum64String(key.CancerType + "\x00" + key.Biomarker.Gene + "\x00" + key.Biomarker.Variant)
	return hash >> (64 - 8*entryBytes) &^ boundCodeMask
}

// encodeBound returns 0 for the bound 0, and n+1 for the bound 2^n.
func encodeBound(bound int32) byte { return byte(bits.Len32(uint32(bound))) }

func decodeBound(code byte) int32 { return int32(1) << code >> 1 }
