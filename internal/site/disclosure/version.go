// Package disclosure decides what a site may release for a tumor profile. A
// Version is one immutable evidence version: a cohort under a disclosure policy.
package disclosure

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// Version is one evidence version. It is safe for concurrent use.
type Version struct {
	stored        *storedVersion
	index         *cohort.Index
	key           []byte
	releaseCipher cipher.Block
	noise         *noiseSource // nil for exact counts
	patientCount  int
	catalog       evidence.Catalog
	// loadRetired returns the releases that only earlier versions use. Serving does
	// not need them, so an opened Version leaves them in its file.
	loadRetired func() ([]sketch, error)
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
	if variance := stored.Policy.NoiseVariance; variance > 0 {
		if v.noise, err = newNoiseSource(deriveKey(key, noisePurpose), variance); err != nil {
			return nil, err
		}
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

// ListWithdrawn returns the sorted pseudonyms that the version excludes. Callers must not modify them.
func (v *Version) ListWithdrawn() []uint64 { return v.stored.Withdrawn }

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

// Release returns the packet for a canonical profile, or false if the site
// abstains. The same set of courses always gives the same packet, under the
// evidence version that first released it with the current noise variance.
func (v *Version) Release(p profile.Profile) (evidence.Packet, bool) {
	reply := v.ComputeReply(p, &Scratch{})
	return reply.Packet, reply.State == evidence.Included
}

// ComputeReply returns the result of Release with the profile's catalog bound. The
// packet's counts are valid until the next use of scratch.
func (v *Version) ComputeReply(p profile.Profile, scratch *Scratch) evidence.Reply {
	// The catalog is built from the index, so the index gives the bound without a second lookup.
	query, maxPatientCount := v.index.Resolve(p)
	if maxPatientCount < v.stored.Policy.Floor {
		return evidence.Reply{State: evidence.Abstained}
	}
	reply := evidence.Reply{State: evidence.Abstained, CatalogBound: evidence.RoundUpToBound(maxPatientCount)}
	if packet, isReleased := v.newPacket(v.computeTally(query, maxPatientCount, scratch), scratch); isReleased {
		reply.State, reply.Packet = evidence.Included, packet
	}
	return reply
}

func (v *Version) computeTally(query cohort.Query, maxPatientCount int, scratch *Scratch) tally {
	// A query over few patients rarely has a precomputed tally, and matching it gives the same one.
	if maxPatientCount >= broadCourseCount {
		if record, isBroad := v.stored.Tallies.findRecord(query.GetHash()); isBroad {
			return parseTally(record, v.countTherapies(), scratch)
		}
	}
	scratch.rows = v.index.Match(scratch.rows[:0], query)
	rows, generation := v.selectReleasedRows(scratch.rows)
	return v.newTally(rows, generation, scratch)
}

func (v *Version) countTherapies() int { return len(v.stored.Table.TargetGenes) }

// selectReleasedRows returns the part of the matched rows that the site releases,
// none if it abstains, and the generation that first released it. It overwrites matched.
func (v *Version) selectReleasedRows(matched []cohort.Row) ([]cohort.Row, uint16) {
	if cohort.CountPatients(matched) < v.stored.Policy.Floor {
		return nil, 0
	}
	record, isException := v.stored.Exceptions.findRecord(hashCourses(matched))
	if !isException {
		return matched, getDefaultDecision(matched).generation
	}
	d := parseDecision(record)
	return d.appendReleased(matched[:0], matched), d.generation
}

// newPacket returns the packet of t, or false if its patient count, before or after
// noise, is below the floor. The packet takes over t.counts.
func (v *Version) newPacket(t tally, scratch *Scratch) (evidence.Packet, bool) {
	floor := v.stored.Policy.Floor
	if int(t.patientCount) < floor {
		return evidence.Packet{}, false
	}
	if v.noise != nil {
		if v.noise.addTo(&t, scratch); int(t.patientCount) < floor {
			return evidence.Packet{}, false
		}
	}
	therapyCount := v.countTherapies()
	packet := evidence.Packet{
		EvidenceVersion: v.stored.Numbers[max(t.generation, v.stored.NoiseGeneration)],
		PatientCount:    t.patientCount,
		Responders:      t.counts[:therapyCount:therapyCount],
		NonResponders:   t.counts[therapyCount:],
		NoiseVariance:   v.stored.Policy.NoiseVariance,
	}
	packet.ReleaseID = scratch.encryptPair(v.releaseCipher, t.courseHash, packet.EvidenceVersion)
	return packet, true
}

// encryptPair is a pseudorandom function of two integers: one AES block.
func (s *Scratch) encryptPair(blockCipher cipher.Block, first, second uint64) [aes.BlockSize]byte {
	binary.LittleEndian.PutUint64(s.block[:], first)
	binary.LittleEndian.PutUint64(s.block[8:], second)
	blockCipher.Encrypt(s.block[:], s.block[:])
	return s.block
}
