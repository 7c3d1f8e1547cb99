package disclosure

import (
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// keyScheme selects the keys of a set of patients by its size. Under that scheme, every set that differs
// from it in fewer than minDistance patients has one of its keys, and few other sets have.
type keyScheme int

const (
	// keyByPair uses each two of the first four patients. The first two common patients are among those of both sets.
	keyByPair keyScheme = iota
	// keyByTriple likewise uses each three of the first five. A set of 4 or more patients shares 3 with every near set.
	keyByTriple
	// keyByClass uses ClassHashes. The differing patients leave at least one class equal. Many sets have an empty class, so that is combined with each patient of Prefix.
	keyByClass
	// keyByPatient uses each patient of Prefix. It serves the sets without hasKeys, whatever their size.
	keyByPatient
)

func selectKeyScheme(patientCount uint32) keyScheme {
	switch {
	case patientCount <= minDistance:
		return keyByPair
	case patientCount < 10:
		return keyByTriple
	}
	return keyByClass
}

// hasKeys is false for a retired release of format 3, and for a set that is renumbered to one patient.
func (k *patientKeys) hasKeys(patientCount uint32) bool {
	return k.ClassHashes != [minDistance]uint32{} && patientCount > 1
}

// selectOwnScheme returns the scheme under which the set is indexed.
func (k *patientKeys) selectOwnScheme(patientCount uint32) keyScheme {
	if !k.hasKeys(patientCount) {
		return keyByPatient
	}
	return selectKeyScheme(patientCount)
}

func (k *patientKeys) appendKeys(keys []uint64, scheme keyScheme, patientCount uint32) []uint64 {
	switch scheme {
	case keyByPatient:
		return k.appendPrefixKeys(keys, 0)
	case keyByClass:
		for class, hash := range k.ClassHashes {
			if key := cohort.MixBits(uint64(class+1)<<32 | uint64(hash)); hash != 0 {
				keys = append(keys, key)
			} else {
				keys = k.appendPrefixKeys(keys, key)
			}
		}
		return keys
	}
	lowest := [...]uint64{hashPatient(k.Prefix[0]), hashPatient(k.Prefix[1]), hashPatient(k.Prefix[2]), hashPatient(k.NextPatients[0]), hashPatient(k.NextPatients[1])}
	hashes := lowest[:min(int(patientCount), minDistance+1+int(scheme-keyByPair))]
	for first := range hashes {
		for second := range first {
			if scheme == keyByPair {
				keys = append(keys, cohort.MixBits(hashes[first]+hashes[second]))
				continue
			}
			for third := range second {
				keys = append(keys, hashes[first]+hashes[second]+hashes[third])
			}
		}
	}
	return keys
}

func (k *patientKeys) appendPrefixKeys(keys []uint64, base uint64) []uint64 {
	return append(keys, base+hashPatient(k.Prefix[0]), base+hashPatient(k.Prefix[1]), base+hashPatient(k.Prefix[2]))
}

// patientSet is the part of a set of patients that stays in memory. It splits its mask, so that it has no padding.
type patientSet struct {
	maskLow, maskHigh uint32
	// lastReleaseEnd is the index of the set's latest release plus 1. Endpoints and levels give a set about three releases.
	lastReleaseEnd uint32
}

func (s *patientSet) getMask() uint64 { return uint64(s.maskLow) | uint64(s.maskHigh)<<32 }

// patientSetIndex holds the distinct sets of patients of a history, and finds those near a set.
type patientSetIndex struct {
	sets blockList[patientSet]
	// sumsOf and keysOf are parallel to sets.
	sumsOf          *pagedList[indexSums]
	keysOf          *pagedList[patientKeys]
	indexesOf       hashIndex
	hasKeyByPatient bool
	keys            []uint64
	candidates      []uint32
}

func (x *patientSetIndex) getSums(index uint32) patientSums {
	return patientSums{x.sets.getElement(index).getMask(), *x.sumsOf.getElement(index)}
}

// addSet returns the index of the patients of s, which it adds unless it has them.
func (x *patientSetIndex) addSet(s *sketch) uint32 {
	scheme := s.selectOwnScheme(s.PatientCount)
	x.hasKeyByPatient = x.hasKeyByPatient || scheme == keyByPatient
	x.keys = s.appendKeys(x.keys[:0], scheme, s.PatientCount)
	x.candidates = x.indexesOf.appendValues(x.candidates[:0], x.keys[len(x.keys)-1])
	for _, index := range x.candidates {
		// A set of format 3 lacks some of the keys of an equal later one.
		if x.sets.getElement(index).getMask() == s.Mask && *x.sumsOf.getElement(index) == s.indexSums && (!x.hasKeyByPatient || *x.keysOf.getElement(index) == s.patientKeys) {
			return index
		}
	}
	x.indexesOf.prefetchKeys(x.keys)
	set, index := x.sets.addElement()
	set.maskLow, set.maskHigh = uint32(s.Mask), uint32(s.Mask>>32)
	x.sumsOf.addElement(&s.indexSums)
	x.keysOf.addElement(&s.patientKeys)
	x.indexesOf.addEntries(x.keys, index, x.listEntries)
	return index
}

func (x *patientSetIndex) listEntries(yield func(key uint64, index uint32) bool) {
	var keys []uint64
	for index, k := range x.keysOf.listElements() {
		patientCount := x.sumsOf.getElement(index).PatientCount
		keys = k.appendKeys(keys[:0], k.selectOwnScheme(patientCount), patientCount)
		for _, key := range keys {
			if !yield(key, index) {
				return
			}
		}
	}
}

// listCandidates returns the distinct indexes of sets that include all those near s, if that has minDistance patients. They are valid until the next call of a method.
func (x *patientSetIndex) listCandidates(s *sketch) []uint32 {
	x.keys = x.keys[:0]
	for scheme := selectKeyScheme(s.PatientCount - (minDistance - 1)); scheme <= selectKeyScheme(s.PatientCount+(minDistance-1)); scheme++ {
		x.keys = s.appendKeys(x.keys, scheme, s.PatientCount)
	}
	if x.hasKeyByPatient {
		x.keys = s.appendKeys(x.keys, keyByPatient, s.PatientCount)
	}
	x.indexesOf.prefetchKeys(x.keys)
	candidates := x.candidates[:0]
	for _, key := range x.keys {
		candidates = x.indexesOf.appendValues(candidates, key)
	}
	nearCount := 0
	for _, index := range candidates { // This loop has no branch on a set, so the processor overlaps its cache misses.
		candidates[nearCount] = index
		nearCount += int(countIf(areMasksNear(x.sets.getElement(index).getMask(), s.Mask)))
	}
	x.candidates = candidates[:nearCount]
	slices.Sort(x.candidates)
	return slices.Compact(x.candidates)
}
