package disclosure

import (
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// maxCandidateCount bounds a candidate list of history. Where patients share many findings, a list
// would otherwise hold a fixed share of all releases, and the guard's time would be quadratic.
const maxCandidateCount = 128

// keyScheme selects the keys of a release by its size. Under that scheme, every set that differs from the
// release in fewer than minDistance patients has one of its keys, and few other sets have.
type keyScheme int

const (
	// keyByPair uses each two of the first four patients. The first two common patients are among those of both sets.
	keyByPair keyScheme = iota
	// keyByTriple likewise uses each three of the first five. A set of 4 or more patients shares 3 with every near set.
	keyByTriple
	// keyByPatientAndClass combines each patient of sketch.Prefix with each key of keyByClass, since a class can be empty.
	keyByPatientAndClass
	// keyByClass uses sketch.ClassHashes. The differing patients leave at least one class equal.
	keyByClass
)

func selectKeyScheme(patientCount uint32) keyScheme {
	switch {
	case patientCount <= minDistance:
		return keyByPair
	case patientCount < 10:
		return keyByTriple
	case patientCount < 24:
		return keyByPatientAndClass
	}
	return keyByClass
}

// appendSubsetKeys appends key plus the sum of the hashes of each subset of patients with the given size.
func appendSubsetKeys(keys []uint64, key uint64, patients []uint32, size int) []uint64 {
	if size == 0 {
		return append(keys, key)
	}
	for position := range len(patients) - size + 1 {
		keys = appendSubsetKeys(keys, key+hashPatient(patients[position]), patients[position+1:], size-1)
	}
	return keys
}

func (s *sketch) appendKeys(keys []uint64, scheme keyScheme) []uint64 {
	lowest := [...]uint32{s.Prefix[0], s.Prefix[1], s.Prefix[2], s.NextPatients[0], s.NextPatients[1]}
	if scheme <= keyByTriple {
		size := 2 + int(scheme-keyByPair)
		return appendSubsetKeys(keys, 0, lowest[:min(int(s.PatientCount), size+minDistance-1)], size)
	}
	for class, hash := range s.ClassHashes {
		key := cohort.MixBits(uint64(class+1)<<32 | uint64(hash))
		if scheme == keyByClass {
			keys = append(keys, key)
		} else {
			keys = appendSubsetKeys(keys, key, s.Prefix[:], 1)
		}
	}
	return keys
}

// overflowIndex holds the releases whose candidate lists are full. It takes more memory per release than those.
type overflowIndex struct {
	// lastEntryOf maps a key to the index of its last entry.
	lastEntryOf hashMap
	entries     []overflowEntry
	keys        []uint64
	// ends is a buffer of appendCandidates.
	ends []uint32
	// prefetchSum keeps the compiler from removing the loads of prefetchKeys.
	prefetchSum uint64
}

type overflowEntry struct {
	mask         uint64
	releaseIndex uint32
	// previousEnd is 0, or 1 more than the index of the preceding entry with the same key.
	previousEnd uint32
}

func (x *overflowIndex) addRelease(s *sketch, releaseIndex uint32) {
	x.keys = s.appendKeys(x.keys[:0], selectKeyScheme(s.PatientCount))
	x.prefetchKeys()
	for _, key := range x.keys {
		x.entries = append(x.entries, overflowEntry{s.Mask, releaseIndex, x.getEnd(key)})
		x.lastEntryOf.setValue(key, uint32(len(x.entries)-1))
	}
}

// prefetchKeys overlaps the cache misses of the lookups of x.keys.
func (x *overflowIndex) prefetchKeys() {
	for _, key := range x.keys {
		x.prefetchSum += x.lastEntryOf.prefetchSlot(key)
	}
}

func (x *overflowIndex) getEnd(key uint64) uint32 {
	if index, isFound := x.lastEntryOf.getValue(key); isFound {
		return index + 1
	}
	return 0
}

// appendCandidates appends the indexes of releases that include all those near s. It sorts them and removes repeats.
func (x *overflowIndex) appendCandidates(indexes []uint32, s *sketch) []uint32 {
	if len(x.entries) == 0 {
		return indexes
	}
	x.keys = x.keys[:0]
	for scheme := selectKeyScheme(s.PatientCount - (minDistance - 1)); scheme <= selectKeyScheme(s.PatientCount+(minDistance-1)); scheme++ {
		x.keys = s.appendKeys(x.keys, scheme)
	}
	x.prefetchKeys()
	x.ends = x.ends[:0]
	for _, key := range x.keys {
		if end := x.getEnd(key); end > 0 {
			x.ends = append(x.ends, end)
		}
	}
	// Following all chains in turn overlaps their cache misses.
	for position := 0; position < len(x.ends); position++ { // x.ends grows.
		entry := &x.entries[x.ends[position]-1]
		if entry.previousEnd > 0 {
			x.ends = append(x.ends, entry.previousEnd)
		}
		if areMasksNear(entry.mask, s.Mask) {
			indexes = append(indexes, entry.releaseIndex)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}
