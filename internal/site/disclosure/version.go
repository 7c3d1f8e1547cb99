// Package disclosure decides what a site may release for a tumor profile. A
// Version is one immutable evidence version: a cohort under a disclosure policy.
//
// A release is the set of courses that a packet counts. docs/evidence.md states the guard's two invariants. The second holds
// separately for therapy, line and outcome; for the stratum; for being a combination; and for the partners.
// Between two levels or lists it holds for the line and outcome of the distinct courses.
// Within a version the guard decides in this order:
//
//  1. A variant without stage or line that has 3 or 4 patients.
//  2. Variants; genes, codons and exons; cancer types alone; then normal results. Within each, profiles that give more of
//     cancer type, stage and line come first, then the smallest.
//  3. Two biomarkers.
//  4. The blocks and remainders of those packets.
//  5. Steps 1 to 3 at regimen level; then with "after" or "ecog" at class level, and at regimen level.
//  6. The blocks and remainders at regimen level.
//
// An import drops unsent releases from the history, so that they do not block a new rare variant. The site then delays new
// packets from the end of the build until it serves the version. The import keeps the whole history if the site is stopped,
// has a problem, or sends a new packet during the build. It also keeps the releases that precede a gap in the audit log,
// a change of the noise variance or the migration from format 2.
//
// A version keeps each course's cancer type, drugs and findings as imported, so a new definition needs no import, and
// a packet whose courses are unchanged keeps its release id. Format 2 stored only responses, listed therapies and findings with at
// least 3 patients, and no therapy names. If its list is neither the default nor the network's, the site asks for an import.
package disclosure

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"iter"
	"slices"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// Version is one evidence version. It is safe for concurrent use.
type Version struct {
	stored         *storedVersion
	index          *cohort.Index
	key            []byte
	releaseCipher  cipher.Block
	noise          *noiseSource // nil for exact counts
	noisePositions [][]int      // by list id
	patientCount   int
	courseCount    int
	// abstentionReasons is indexed by endpoint.
	abstentionReasons [profile.EndpointCount]evidence.Reason
	fileIdentity      FileIdentity
	// loadBuildState reads from the file of an opened Version, because serving does not need its result.
	loadBuildState func() (buildState, error)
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
	}
	v.patientCount, v.courseCount = stored.Table.CountImported()
	for endpoint := range v.abstentionReasons {
		if v.HasSections() && !stored.Table.HasOutcomes(endpoint, stored.Policy.Floor) {
			v.abstentionReasons[endpoint] = evidence.ReasonEndpointNotRecorded
		}
	}
	if !slices.Contains(v.abstentionReasons[:], evidence.ReasonNone) { // The site lacks patients, so no other endpoint would help.
		clear(v.abstentionReasons[:])
	}
	if variance := stored.Policy.NoiseVariance; variance > 0 {
		for listID := range max(len(stored.Table.RegimenLists), 1) {
			v.noisePositions = append(v.noisePositions, stored.listNoisePositions(uint8(listID)))
		}
		if v.noise, err = newNoiseSource(deriveKey(key, noisePurpose), variance); err != nil {
			return nil, err
		}
	}
	return v, nil
}

// Number returns the evidence version.
func (v *Version) Number() uint64 { return v.stored.Numbers[len(v.stored.Numbers)-1] }

// GetFirstNumber returns the earliest evidence version whose patients and releases this one knows.
func (v *Version) GetFirstNumber() uint64 { return v.stored.Numbers[0] }

// GetLastChangeNumber returns an evidence version since which no profile whose packet was sent has had another one, under one definition.
func (v *Version) GetLastChangeNumber() uint64 { return v.stored.Numbers[v.stored.ChangedGeneration] }

// PatientCount returns the number of imported patients that are not withdrawn.
func (v *Version) PatientCount() int { return v.patientCount }

// CourseCount returns the number of courses of those patients.
func (v *Version) CourseCount() int { return v.courseCount }

// Policy returns the policy that the version was built with.
func (v *Version) Policy() Policy { return v.stored.Policy }

// ListWithdrawn returns the sorted pseudonyms that the version excludes. Callers must not modify them.
func (v *Version) ListWithdrawn() []uint64 { return v.stored.Withdrawn }

// Changes returns how the patients differ from those of the previous version.
func (v *Version) Changes() cohort.Changes { return v.stored.Changes }

// ListPatients yields the pseudonym and courses of each patient who is not withdrawn, in the terms of
// their import and without ids. The yielded slice is reused. For a version of format 2, definition
// supplies the therapy names, and the findings are those that cohort.Table.RecoverSource describes.
func (v *Version) ListPatients(definition *definition.Definition) (iter.Seq2[uint64, []cohort.Course], error) {
	state, err := v.loadBuildState()
	if err != nil {
		return nil, err
	}
	return v.getSource(state, definition).ListPatients(), nil
}

// getSource returns the source in the version's own state, or recovers it from format 2.
func (v *Version) getSource(state buildState, definition *definition.Definition) *cohort.Source {
	if state.source == nil {
		return v.stored.getNamedTable(definition).RecoverSource(v.key)
	}
	return state.source
}

// IsPruned reports whether the version's build dropped unsent releases from the guard's history.
func (v *Version) IsPruned() bool {
	return v.stored.PrunedGeneration > 0 && int(v.stored.PrunedGeneration) == len(v.stored.Numbers)-1
}

// DefinitionDigest returns the digest of the definition that the version was built with.
func (v *Version) DefinitionDigest() string { return v.stored.DefinitionDigest }

// CanServe reports whether the version may serve under the definition with the given digest, without a Rebuild.
func (v *Version) CanServe(definitionDigest string) bool {
	return v.stored.DefinitionDigest == definitionDigest && !v.stored.isFormat2()
}

// Release returns the packet for a canonical profile, or false if the site
// abstains. The same set of courses always gives the same packet, under the
// evidence version that first released it with the current noise variance.
func (v *Version) Release(p profile.Profile) (evidence.Packet, bool) {
	reply := v.ComputeReply(p, &Scratch{})
	return reply.Packet, reply.State == evidence.Included
}

// countTherapies returns the length of the arrays of a packet under listID.
func (v *Version) countTherapies(listID uint8) int { return len(v.stored.Table.ListTherapyIDs(listID)) }

// selectReleasedRows returns the part of the matched rows that the site releases,
// none if it abstains, and the generation that first released it. It overwrites matched.
func (v *Version) selectReleasedRows(matched []cohort.Row, scratch *Scratch) ([]cohort.Row, uint16) {
	d := v.findDecision(matched, scratch.omitted[:0])
	scratch.omitted = d.omitted
	return d.appendReleased(matched[:0], matched), d.generation
}

// newPacket returns the packet of t, or false if its patient count, before or after
// noise, is below the floor. The packet takes over t.counts.
func (v *Version) newPacket(t tally, query cohort.Query, scratch *Scratch) (evidence.Packet, bool) {
	floor := v.getFloor(query)
	if int(t.patientCount) < floor {
		return evidence.Packet{}, false
	}
	if v.noise != nil {
		v.noise.addTo(&t, v.noisePositions[query.GetListID()], scratch)
		if int(t.patientCount) < floor {
			return evidence.Packet{}, false
		}
	}
	packet := evidence.Packet{
		PatientCount:  t.patientCount,
		Responders:    t.getArray(successArray),
		NonResponders: t.getArray(failureArray),
		NoiseVariance: v.stored.Policy.NoiseVariance,
	}
	if v.noise == nil { // Exact values of these would reveal the counts that the noise hides.
		packet.Excess, packet.Overlap, packet.CombinationCourses = t.getArray(excessArray), t.getArray(overlapArray), t.getArray(combinationArray)
		if len(t.partners) > 0 && !v.stored.omitsPartners(t.courseHash) {
			packet.Partners = t.partners
		}
	}
	packet.ReleaseID, packet.EvidenceVersion = v.identifyRelease(t.courseHash, t.generation, scratch)
	return packet, true
}

// identifyRelease returns the release id and evidence version of the packet of a release.
func (v *Version) identifyRelease(courseHash uint64, generation uint16, scratch *Scratch) (evidence.ReleaseID, uint64) {
	number := v.stored.Numbers[max(generation, v.stored.NoiseGeneration)]
	return scratch.encryptPair(v.releaseCipher, courseHash, number), number
}

// encryptPair is a pseudorandom function of two integers: one AES block.
func (s *Scratch) encryptPair(blockCipher cipher.Block, first, second uint64) [aes.BlockSize]byte {
	binary.LittleEndian.PutUint64(s.block[:], first)
	binary.LittleEndian.PutUint64(s.block[8:], second)
	blockCipher.Encrypt(s.block[:], s.block[:])
	return s.block
}
