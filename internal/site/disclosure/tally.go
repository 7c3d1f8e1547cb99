package disclosure

import (
	"crypto/aes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/cohort"
)

// The arrays of a tally, in the order of tally.counts.
const (
	successArray = iota
	failureArray
	excessArray
	overlapArray
	combinationArray
	arrayCount
)

// tally holds the exact counts of a release. patientCount is 0 for an abstention.
type tally struct {
	courseHash   uint64
	generation   uint16
	patientCount int32
	// counts concatenates arrayCount arrays, each indexed by therapy.
	counts   []int32
	partners []evidence.Partner
}

func (t *tally) getArray(array int) []int32 {
	therapyCount := len(t.counts) / arrayCount
	return t.counts[array*therapyCount:][:therapyCount:therapyCount]
}

// Scratch holds the buffers that Version.ComputeReply reuses. The zero value is ready for use.
type Scratch struct {
	lookups          []lookup
	indexPrefetcher  cohort.Prefetcher
	recordPrefetcher recordPrefetcher
	rows, matched    []cohort.Row
	omitted          []uint32
	counts           []int32
	block            [aes.BlockSize]byte
	// strata holds the case-mix strata of the release being counted, and stratumNumbers maps a stratum
	// to its index in strata plus 1. Between tallies both are zero up to their capacity.
	strata         []stratumCounts
	stratumNumbers []int32
	partners       []evidence.Partner
	// partnerCounts is a square matrix by therapy and partner. Between tallies it is zero.
	partnerCounts []int32
	sectionBuffers
}

// stratumCounts counts the courses with one result of Row.GetCaseMixStratum.
type stratumCounts struct {
	stratum, patientCount int32
	// patientEnd is the index of the last counted patient plus 1.
	patientEnd  uint32
	therapyMask uint64
	// byTherapy holds the numbers of failures and of successes.
	byTherapy [eligibility.MaxTherapyCount][2]int32
}

func (s *Scratch) resetCounts(therapyCount int) []int32 {
	s.counts = slices.Grow(s.counts[:0], arrayCount*therapyCount)[:arrayCount*therapyCount]
	clear(s.counts)
	return s.counts
}

func (v *Version) newTally(rows []cohort.Row, generation uint16, scratch *Scratch) tally {
	return v.countRows(rows, hashCourses(rows), int32(cohort.CountPatients(rows)), generation, scratch)
}

// countRows is newTally for rows whose hash and patient count are known.
func (v *Version) countRows(rows []cohort.Row, courseHash uint64, patientCount int32, generation uint16, scratch *Scratch) tally {
	if len(rows) == 0 {
		return tally{}
	}
	listID := rows[0].GetListID()
	t := tally{courseHash, generation, patientCount, scratch.resetCounts(v.countTherapies(listID)), nil}
	if listID == 0 {
		t.partners = v.countPartners(rows, scratch)
	}
	if stratumCount := v.stored.Table.CountCaseMixStrata(); len(scratch.stratumNumbers) < stratumCount {
		scratch.stratumNumbers = make([]int32, stratumCount)
	}
	successes, failures, combinations := t.getArray(successArray), t.getArray(failureArray), t.getArray(combinationArray)
	for index := range rows {
		row := &rows[index]
		therapy, successCount := row.Attributes.GetTherapy(), countIf(row.Attributes.IsSuccess())
		successes[therapy] += successCount
		failures[therapy] += 1 - successCount
		combinations[therapy] += countIf(row.Attributes.IsCombination())
		if stratum, isKnown := row.GetCaseMixStratum(); isKnown {
			s := scratch.getStratum(stratum)
			s.patientCount += countIf(s.patientEnd != row.Patient+1)
			s.patientEnd = row.Patient + 1
			s.therapyMask |= 1 << therapy
			s.byTherapy[therapy][successCount&1]++
		}
	}
	scratch.sumStrata(&t)
	return t
}

func (v *Version) countPartners(rows []cohort.Row, scratch *Scratch) []evidence.Partner {
	therapyCount := v.countTherapies(0)
	if len(scratch.partnerCounts) < therapyCount*therapyCount {
		scratch.partnerCounts = make([]int32, therapyCount*therapyCount)
	}
	var partnerMasks [evidence.MaxTherapyCount]uint64
	for index := range rows {
		therapy, mask := rows[index].Attributes.GetTherapy(), v.stored.Table.GetTraits(&rows[index]).Partners
		for partnerMasks[therapy] |= mask; mask != 0; mask &= mask - 1 {
			scratch.partnerCounts[therapy*therapyCount+bits.TrailingZeros64(mask)]++
		}
	}
	scratch.partners = scratch.partners[:0]
	for therapy, mask := range partnerMasks[:therapyCount] {
		for ; mask != 0; mask &= mask - 1 {
			partner := bits.TrailingZeros64(mask)
			count := &scratch.partnerCounts[therapy*therapyCount+partner]
			scratch.partners = append(scratch.partners, evidence.Partner{Therapy: uint8(therapy), Partner: uint8(partner), CourseCount: *count})
			*count = 0
		}
	}
	return scratch.partners
}

func countIf(condition bool) int32 {
	if condition {
		return 1
	}
	return 0
}

func (s *Scratch) getStratum(stratum int) *stratumCounts {
	if s.stratumNumbers[stratum] == 0 {
		s.strata = slices.Grow(s.strata, 1)[:len(s.strata)+1]
		s.strata[len(s.strata)-1].stratum, s.stratumNumbers[stratum] = int32(stratum), int32(len(s.strata))
	}
	return &s.strata[s.stratumNumbers[stratum]-1]
}

// sumStrata sets the excess and overlap of t (see evidence.Packet) from the strata with at
// least cohort.MinPatientCount patients, and clears the strata.
func (s *Scratch) sumStrata(t *tally) {
	var excess, overlap [eligibility.MaxTherapyCount]float64
	for index := range s.strata {
		stratum := &s.strata[index]
		var total, successTotal int64
		for mask := stratum.therapyMask; mask != 0; mask &= mask - 1 {
			counts := stratum.byTherapy[bits.TrailingZeros64(mask)]
			total, successTotal = total+int64(counts[0]+counts[1]), successTotal+int64(counts[1])
		}
		for ; stratum.therapyMask != 0; stratum.therapyMask &= stratum.therapyMask - 1 {
			therapy := bits.TrailingZeros64(stratum.therapyMask)
			if counts := stratum.byTherapy[therapy]; stratum.patientCount >= cohort.MinPatientCount {
				courseCount := int64(counts[0] + counts[1])
				excess[therapy] += float64(int64(counts[1])*total-courseCount*successTotal) / float64(total)
				overlap[therapy] += float64(courseCount*(total-courseCount)) / float64(total)
			}
			stratum.byTherapy[therapy] = [2]int32{}
		}
		stratum.patientCount, stratum.patientEnd = 0, 0
		s.stratumNumbers[stratum.stratum] = 0
	}
	s.strata = s.strata[:0]
	excessUnits, overlapUnits := t.getArray(excessArray), t.getArray(overlapArray)
	for therapy := range excessUnits {
		excessUnits[therapy], overlapUnits[therapy] = roundToUnits(excess[therapy]), roundToUnits(overlap[therapy])
	}
}

// roundToUnits rounds half up. The tolerance keeps the error of a floating-point sum from deciding an exact half.
func roundToUnits(courses float64) int32 {
	const tolerance = 1e-9
	return int32(math.Floor(evidence.StratumScale*courses + (0.5 + tolerance)))
}

// The record of a tally is its course hash, its generation, its patient count, the bit mask of
// the therapies with courses, each such therapy's element of every array, and the partners.
func (t *tally) appendRecord(record []byte) []byte {
	record = binary.AppendUvarint(appendTallyIdentity(record, t.courseHash, t.generation), uint64(t.patientCount))
	successes, failures := t.getArray(successArray), t.getArray(failureArray)
	var mask uint64
	for therapy := range successes {
		mask |= uint64(min(successes[therapy]+failures[therapy], 1)) << therapy
	}
	for record = binary.AppendUvarint(record, mask); mask != 0; mask &= mask - 1 {
		for index := bits.TrailingZeros64(mask); index < len(t.counts); index += len(successes) {
			record = binary.AppendVarint(record, int64(t.counts[index]))
		}
	}
	for _, pair := range t.partners {
		record = binary.AppendUvarint(append(record, pair.Therapy, pair.Partner), uint64(pair.CourseCount))
	}
	return record
}

func appendTallyIdentity(record []byte, courseHash uint64, generation uint16) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(record, courseHash), uint64(generation))
}

func cutTallyIdentity(record *[]byte) (courseHash uint64, generation uint16) {
	courseHash, *record = binary.LittleEndian.Uint64(*record), (*record)[8:]
	return courseHash, uint16(cutUvarint(record))
}

func parsePatientCount(record []byte) int {
	cutTallyIdentity(&record)
	return int(cutUvarint(&record))
}

func parseTally(record []byte, therapyCount int, scratch *Scratch) tally {
	t := tally{counts: scratch.resetCounts(therapyCount)}
	t.courseHash, t.generation = cutTallyIdentity(&record)
	t.patientCount = int32(cutUvarint(&record))
	for mask := cutUvarint(&record); mask != 0; mask &= mask - 1 {
		for index := bits.TrailingZeros64(mask); index < len(t.counts); index += therapyCount {
			count, length := binary.Varint(record)
			t.counts[index], record = int32(count), record[length:]
		}
	}
	for scratch.partners = scratch.partners[:0]; len(record) > 0; {
		pair := evidence.Partner{Therapy: record[0], Partner: record[1]}
		record = record[2:]
		pair.CourseCount = int32(cutUvarint(&record))
		scratch.partners = append(scratch.partners, pair)
	}
	t.partners = scratch.partners
	return t
}
