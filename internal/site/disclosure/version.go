// Package disclosure decides what a site may release for a tumor profile. A
// Version is one immutable evidence version: a cohort under a disclosure policy.
package disclosure

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/evidence"
	"tolvera.example/oncopool/internal/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// Version is one evidence version. It is safe for concurrent use.
type Version struct {
	stored        *storedVersion
	index         *cohort.Index
	key           []byte
	releaseCipher cipher.Block
	patientCount  int
	catalog       evidence.Catalog
}

func newVersion(stored *storedVersion, key []byte) (*Version, error) {
	releaseCipher, err := aes.NewCipher(deriveKey(key, releaseIDPurpose))
	if err != nil {
		return nil, err
	}
	v := &Version{
		stored:        stored,
		index:         cohort.NewIndex(stored.Table),
		key:           slices.Clone(key),
		releaseCipher: releaseCipher,
		patientCount:  stored.Table.CountPatients(),
	}
	v.catalog = evidence.BuildCatalog(v.ListCatalog())
	return v, nil
}

// Number returns the evidence version.
func (v *Version) Number() uint64 { return v.stored.Numbers[len(v.stored.Numbers)-1] }

// PatientCount returns the number of imported patients that are not withdrawn.
func (v *Version) PatientCount() int { return v.patientCount }

// CourseCount returns the number of courses of those patients.
func (v *Version) CourseCount() int { return len(v.stored.Table.Rows) }

// Policy returns the policy that the version was built with.
func (v *Version) Policy() Policy { return v.stored.Policy }

// Changes returns how the patients differ from those of the previous version.
func (v *Version) Changes() cohort.Changes { return v.stored.Changes }

// Catalog returns the catalog that the site publishes. Callers must not modify it.
func (v *Version) Catalog() evidence.Catalog { return v.catalog }

// ListCatalog returns the keys of the catalog in clear text, each with its bound.
func (v *Version) ListCatalog() map[evidence.CatalogKey]int {
	bounds := map[evidence.CatalogKey]int{}
	for holding := range v.index.ListHoldings() {
		if holding.PatientCount >= v.stored.Policy.Floor {
			key := evidence.CatalogKey{CancerType: holding.CancerType, Biomarker: holding.Criterion}
			bounds[key] = int(evidence.RoundUpToBound(holding.PatientCount))
		}
	}
	return bounds
}

var rowBuffers = sync.Pool{New: func() any { return new([]cohort.Row) }}

// Release returns the packet for a canonical profile, or false if the site
// abstains. The same set of courses always gives the same packet, under the
// evidence version that first released it.
func (v *Version) Release(p profile.Profile) (evidence.Packet, bool) {
	query, isMatchable := v.index.Resolve(p)
	if !isMatchable {
		return evidence.Packet{}, false
	}
	buffer := rowBuffers.Get().(*[]cohort.Row)
	defer rowBuffers.Put(buffer)
	*buffer = v.index.Match((*buffer)[:0], query)
	rows, generation := v.selectReleasedRows(*buffer)
	if len(rows) == 0 {
		return evidence.Packet{}, false
	}
	return v.newPacket(rows, generation), true
}

// selectReleasedRows returns the part of the matched rows that the site releases,
// none if it abstains, and the generation that first released it.
func (v *Version) selectReleasedRows(matched []cohort.Row) ([]cohort.Row, uint16) {
	if cohort.CountPatients(matched) < v.stored.Policy.Floor {
		return nil, 0
	}
	var generation uint16
	for _, row := range matched {
		generation = max(generation, row.Generation)
	}
	return matched, generation
}

func (v *Version) newPacket(rows []cohort.Row, generation uint16) evidence.Packet {
	therapyCount := len(v.stored.Table.TargetGenes)
	counts := make([]int32, 2*therapyCount)
	packet := evidence.Packet{
		EvidenceVersion: v.stored.Numbers[generation],
		PatientCount:    int32(cohort.CountPatients(rows)),
		Responders:      counts[:therapyCount:therapyCount],
		NonResponders:   counts[therapyCount:],
	}
	var courseHash uint64
	for _, row := range rows {
		courseHash += row.GetHash()
		if row.Attributes.IsResponder() {
			packet.Responders[row.Attributes.GetTherapy()]++
		} else {
			packet.NonResponders[row.Attributes.GetTherapy()]++
		}
	}
	// One AES block is a pseudorandom function of the course set and its version.
	var block [aes.BlockSize]byte
	binary.LittleEndian.PutUint64(block[:], courseHash)
	binary.LittleEndian.PutUint64(block[8:], packet.EvidenceVersion)
	v.releaseCipher.Encrypt(block[:], block[:])
	packet.ReleaseID = block
	return packet
}
