package disclosure

import (
	"cmp"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// fingerprint is a sorted set of keyed hashes: one for each outcome of a patient's courses, and one
// for each criterion that they meet. A record that has grown has a superset of its earlier fingerprint.
type fingerprint []uint64

func (s fingerprint) isSubsetOf(other fingerprint) bool {
	return !slices.ContainsFunc(s, func(hash uint64) bool { return !containsSorted(other, hash) })
}

// computeSum is equal for equal fingerprints.
func (s fingerprint) computeSum() (sum uint64) {
	for _, hash := range s {
		sum += hash
	}
	return sum
}

func containsSorted(hashes []uint64, hash uint64) bool {
	_, isFound := slices.BinarySearch(hashes, hash)
	return isFound
}

// outcomeTerm is the input of the hash of one outcome. Stored fingerprints depend on how it is printed.
type outcomeTerm struct {
	cancerType, stage, regimen string
	endpoint                   int
	outcome                    cohort.Outcome
}

// fingerprinter computes fingerprints. A record has the same one in an export and in a cohort.Source, also of an earlier definition.
type fingerprinter struct {
	hasher        *cohort.Hasher
	definition    *definition.Definition
	outcomeHashes map[outcomeTerm]uint64
	findingHashes map[profile.Biomarker][]uint64
	// otherCodes maps a renamed cancer type to its other codes.
	otherCodes map[string][]string
}

func newFingerprinter(key []byte, definition *definition.Definition) *fingerprinter {
	return &fingerprinter{cohort.NewHasher(key), definition, map[outcomeTerm]uint64{}, map[profile.Biomarker][]uint64{}, map[string][]string{}}
}

func (s *fingerprinter) computeFingerprint(courses []cohort.Course) fingerprint {
	return s.extendFingerprint(nil, courses, s.definition.GetOriginalName)
}

// computeSuperset also has the outcomes under earlier cancer codes, and under the therapy names of courses, which format 3 used for some fingerprints.
func (s *fingerprinter) computeSuperset(courses []cohort.Course) (hashes fingerprint) {
	for _, variant := range s.listVariants(courses) {
		hashes = s.extendFingerprint(hashes, variant, s.definition.GetOriginalName)
	}
	return s.extendFingerprint(hashes, courses, func(name string) string { return name })
}

func (s *fingerprinter) extendFingerprint(hashes fingerprint, courses []cohort.Course, getName func(string) string) fingerprint {
	for _, course := range courses {
		drugs := slices.Clone(course.Drugs)
		for index, name := range drugs {
			drugs[index] = getName(name)
		}
		slices.Sort(drugs)
		regimen := cmp.Or(getName(course.Therapy), fmt.Sprint(drugs))
		for endpoint, outcome := range course.Outcomes {
			if outcome != cohort.OutcomeUnknown {
				hashes = append(hashes, s.hashOutcome(outcomeTerm{course.CancerType, course.Stage, regimen, endpoint, outcome}))
			}
		}
		for _, finding := range course.Biomarkers {
			hashes = append(hashes, s.hashFinding(finding)...)
		}
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

func (s *fingerprinter) hashOutcome(term outcomeTerm) uint64 {
	hash, isKnown := s.outcomeHashes[term]
	if !isKnown {
		hash = s.hasher.HashTerm(fmt.Sprintln(term.cancerType, term.stage, term.regimen, term.endpoint, term.outcome))
		s.outcomeHashes[term] = hash
	}
	return hash
}

func (s *fingerprinter) hashFinding(finding profile.Biomarker) []uint64 {
	hashes, isKnown := s.findingHashes[finding]
	if !isKnown {
		for _, canonical := range notation.RenormalizeFinding(s.definition.Vocabulary, finding) {
			for _, criterion := range profile.ListSignatureCriteria(canonical) {
				hashes = append(hashes, s.hasher.HashTerm(criterion.String()))
			}
		}
		s.findingHashes[finding] = hashes
	}
	return hashes
}

// fingerprintIndex holds fingerprints by their first hash, and then by pseudonym.
type fingerprintIndex map[uint64]map[uint64]fingerprint

// addFingerprint ignores an empty fingerprint.
func (x fingerprintIndex) addFingerprint(pseudonym uint64, s fingerprint) {
	if len(s) == 0 {
		return
	}
	if x[s[0]] == nil {
		x[s[0]] = map[uint64]fingerprint{}
	}
	x[s[0]][pseudonym] = s
}

// listSubsets returns the pseudonyms whose fingerprints are subsets of s, in any order.
func (x fingerprintIndex) listSubsets(s fingerprint) (pseudonyms []uint64) {
	for _, hash := range s {
		for pseudonym, other := range x[hash] {
			if other.isSubsetOf(s) {
				pseudonyms = append(pseudonyms, pseudonym)
			}
		}
	}
	return pseudonyms
}
