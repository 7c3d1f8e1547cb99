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

// maxKeyCount is the number of keys under keyByTriple, which has the most.
const maxKeyCount = 10

// overflowIndex holds the releases whose candidate lists are full. It takes more memory per release than those.
// The releases with one key form a chain. A link of it is maxKeyCount times the index of an entry, plus the position of the key among that release's.
type overflowIndex struct {
	// lastLinkOf maps a key to its last link.
	lastLinkOf hashMap
	entries    blockList[overflowEntry]
	keys       []uint64
	// ends is a buffer of appendCandidates.
	ends []uint32
	// prefetchSum keeps the compiler from removing the loads of prefetchKeys.
	prefetchSum uint64
}

// overflowEntry splits its mask, so that it has no padding.
type overflowEntry struct {
	maskLow, maskHigh uint32
	releaseIndex      uint32
	// previousEnds holds, for each key of the release, 0 or 1 more than the preceding link with that key.
	previousEnds [maxKeyCount]uint32
}

func (x *overflowIndex) addRelease(s *sketch, releaseIndex uint32) {
	x.keys = s.appendKeys(x.keys[:0], selectKeyScheme(s.PatientCount))
	x.prefetchKeys()
	entry, index := x.entries.addElement()
	entry.maskLow, entry.maskHigh, entry.releaseIndex = uint32(s.Mask), uint32(s.Mask>>32), releaseIndex
	for position, key := range x.keys {
		entry.previousEnds[position] = x.getEnd(key)
		x.lastLinkOf.setValue(key, index*maxKeyCount+uint32(position))
	}
}

// prefetchKeys overlaps the cache misses of the lookups of x.keys.
func (x *overflowIndex) prefetchKeys() {
	for _, key := range x.keys {
		x.prefetchSum += x.lastLinkOf.prefetchSlot(key)
	}
}

func (x *overflowIndex) getEnd(key uint64) uint32 {
	if link, isFound := x.lastLinkOf.getValue(key); isFound {
		return link + 1
	}
	return 0
}

// appendCandidates appends the indexes of releases that include all those near s. It sorts them and removes repeats.
func (x *overflowIndex) appendCandidates(indexes []uint32, s *sketch) []uint32 {
	if x.entries.length == 0 {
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
		link := x.ends[position] - 1
		entry := x.entries.getElement(link / maxKeyCount)
		if end := entry.previousEnds[link%maxKeyCount]; end > 0 {
			x.ends = append(x.ends, end)
		}
		if areMasksNear(uint64(entry.maskLow)|uint64(entry.maskHigh)<<32, s.Mask) {
			indexes = append(indexes, entry.releaseIndex)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}
