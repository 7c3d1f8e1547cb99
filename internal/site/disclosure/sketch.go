package disclosure

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"tolvera.example/oncopool/internal/site/cohort"
)

// minDistance is the fewest patients in which two different releases differ.
const minDistance = 3

// sketch summarizes the patients of a set of courses in constant space. Two sketches tell
// whether their sets differ in fewer than minDistance patients, and in which. A comparison
// can report a false conflict, with a probability of under 0.001, but never misses a true one.
type sketch struct {
	// CourseHash is the value of hashCourses.
	CourseHash uint64
	patientSums
	patientKeys
	// CourseMoments is like moments.results, for the line and outcome of each distinct course, whatever therapies
	// it counts for. It compares releases of different levels or lists, and is zero before evidence format 5.
	CourseMoments [5]uint32
	// Generation is the one that first made the set releasable.
	Generation uint16
	releaseKind
	// tableDigest is zero unless Version.setTableDigest has set it.
	tableDigest
}

// patientSums holds what comparePatients needs.
type patientSums struct {
	// Mask is the XOR of the patients' masks.
	Mask uint64
	indexSums
}

type indexSums struct {
	// IndexSquareSum and IndexSum are sums over the patient indexes, with wraparound.
	IndexSquareSum uint64
	IndexSum       uint32
	PatientCount   uint32
}

// patientKeys holds the inputs of the keys of patientSetIndex.
type patientKeys struct {
	// Prefix holds the lowest patient indexes, and then 0 if there are too few.
	Prefix [minDistance]uint32
	// NextPatients follows Prefix, with 0 where there is none. ClassHashes holds a hash of the patients
	// in each of minDistance disjoint classes. Both are zero in a retired release of format 3.
	NextPatients [minDistance - 1]uint32
	ClassHashes  [minDistance]uint32
}

// releaseKind says which outcomes and therapies a set of courses counts.
type releaseKind struct {
	// Endpoint is the index of the endpoint whose outcomes the set holds.
	Endpoint uint8
	// ListID is that of the rows.
	ListID uint8
}

func hashPatient(patient uint32) uint64 { return cohort.MixBits(uint64(patient)) }

// maskBitCount is the number of bits in a patient's mask.
const maskBitCount = 4

// getPatientMask sets one bit in each 16-bit lane.
func getPatientMask(patientHash uint64) uint64 {
	return 1<<(patientHash>>60) | 1<<(16+patientHash>>56&15) | 1<<(32+patientHash>>52&15) | 1<<(48+patientHash>>48&15)
}

// areMasksNear is true for all sets that differ in fewer than minDistance patients.
func areMasksNear(a, b uint64) bool { return bits.OnesCount64(a^b) <= (minDistance-1)*maskBitCount }

// hashCourses returns the value that identifies a set of courses.
func hashCourses(rows []cohort.Row) uint64 {
	var sum uint64
	for index := range rows {
		sum += rows[index].GetHash()
	}
	return sum
}

// newSketch summarizes rows, which are sorted by patient.
func newSketch(rows []cohort.Row, endpoint uint8, generation uint16) sketch {
	s := sketch{Generation: generation, releaseKind: releaseKind{Endpoint: endpoint}}
	if len(rows) > 0 {
		s.ListID = rows[0].GetListID()
	}
	s.addRows(rows, 1)
	s.setPrefix(rows, nil)
	return s
}

// omitPatients returns the sketch of rows, which s summarizes, without the omitted patients.
func (s *sketch) omitPatients(rows []cohort.Row, omitted []uint32) sketch {
	subset := *s
	subset.tableDigest = tableDigest{}
	for _, patient := range omitted {
		start := sort.Search(len(rows), func(index int) bool { return rows[index].Patient >= patient })
		end := start
		for end < len(rows) && rows[end].Patient == patient {
			end++
		}
		subset.addRows(rows[start:end], -1)
	}
	subset.setPrefix(rows, omitted)
	return subset
}

// addDisjoint adds the patients of other, of whom s has none.
func (s *sketch) addDisjoint(other *sketch) {
	const lowestCount = 2*minDistance - 1
	var buffer [2 * lowestCount]uint32
	lowest := buffer[:0]
	for _, part := range [...]*sketch{s, other} {
		end := len(lowest) + min(int(part.PatientCount), lowestCount)
		lowest = append(append(lowest, part.Prefix[:]...), part.NextPatients[:]...)[:end]
	}
	slices.Sort(lowest)
	s.Prefix, s.NextPatients = [minDistance]uint32(buffer[:]), [minDistance - 1]uint32(buffer[minDistance:])
	s.CourseHash += other.CourseHash
	s.Mask ^= other.Mask
	s.IndexSquareSum += other.IndexSquareSum
	s.IndexSum += other.IndexSum
	s.PatientCount += other.PatientCount
	for class, hash := range other.ClassHashes {
		s.ClassHashes[class] += hash
	}
	for power, moment := range other.CourseMoments {
		s.CourseMoments[power] += moment
	}
	s.ListID |= other.ListID // It is 0 for an empty set.
	s.tableDigest = tableDigest{}
}

func (s *sketch) setPrefix(rows []cohort.Row, omitted []uint32) {
	var lowest [2*minDistance - 1]uint32
	prefix := lowest[:0]
	for index := 0; index < len(rows) && len(prefix) < len(lowest); index++ {
		if patient := rows[index].Patient; !slices.Contains(prefix, patient) && !slices.Contains(omitted, patient) {
			prefix = append(prefix, patient)
		}
	}
	s.Prefix, s.NextPatients = [minDistance]uint32(lowest[:]), [minDistance - 1]uint32(lowest[minDistance:])
}

// outcomeWeights holds an odd pseudorandom number for each result of Row.GetOutcomeCode.
var outcomeWeights = func() (weights [8]uint32) {
	for code := range weights {
		weights[code] = uint32(cohort.MixBits(uint64(code))) | 1
	}
	return weights
}()

// getCourseWeight returns the weight of a course in sketch.CourseMoments.
func getCourseWeight(outcomeCode uint32, patientHash uint64) uint32 {
	return outcomeWeights[outcomeCode%8] * (uint32(patientHash>>32) | 1)
}

// addRows adds whole patients to the sums if sign is 1, and removes them if it is −1. The
// loop has no branch on a row, because the number of a patient's rows is unpredictable.
func (s *sketch) addRows(rows []cohort.Row, sign int) {
	var courseHash, patientCount, mask, sum, squareSum uint64
	// countedCourses has a bit for each course number and outcome of the current patient. Number 0 never counts.
	var countedCourses uint64
	patientEnd := uint32(0)
	for index := range rows {
		row := &rows[index]
		patient, firstRowMask := uint64(row.Patient), -uint64(min(row.Patient+1-patientEnd, 1))
		patientEnd = row.Patient + 1
		courseHash += row.GetHash()
		patientCount -= firstRowMask
		patientHash := hashPatient(row.Patient)
		mask ^= getPatientMask(patientHash) & firstRowMask
		s.ClassHashes[uint16(patientHash>>32)%minDistance] += uint32(sign) * uint32(patientHash&firstRowMask)
		sum += patient & firstRowMask
		squareSum += patient * patient & firstRowMask

		outcomeCode := row.GetOutcomeCode()
		courseBit := (row.GetCourseNumber()<<1 | outcomeCode&1) % 64
		countedCourses = countedCourses&^firstRowMask | 0b11
		newCourseMask := uint32(countedCourses>>courseBit&1) - 1
		countedCourses |= 1 << courseBit
		weight := uint32(sign) * getCourseWeight(outcomeCode, patientHash)
		addPowers(&s.CourseMoments, weight&newCourseMask, uint32(patientHash))
	}
	s.CourseHash += uint64(sign) * courseHash
	s.PatientCount += uint32(sign) * uint32(patientCount)
	s.Mask ^= mask
	s.IndexSum += uint32(sign) * uint32(sum)
	s.IndexSquareSum += uint64(sign) * squareSum
}

// difference is a symmetric difference of fewer than minDistance patients.
type difference struct {
	// patients holds the extra patients, which only the first set has, and then the
	// missing ones, which only the second has.
	patients                 [minDistance - 1]uint32
	extraCount, missingCount int
}

func (d *difference) getExtra() []uint32 { return d.patients[:d.extraCount] }

func (d *difference) getDistance() int { return d.extraCount + d.missingCount }

// rankDifference orders the sets that differ from s by d: by distance, then by the position of the
// first common patient in s, and then by that in the other set. The guard's decisions depend on this order.
func (s *sketch) rankDifference(d *difference) int {
	position, otherPosition := 0, 0
	for position < minDistance-1 && slices.Contains(d.getExtra(), s.Prefix[position]) {
		position++
	}
	for _, missing := range d.patients[d.extraCount:d.getDistance()] {
		otherPosition += int(countIf(missing < s.Prefix[position]))
	}
	return (d.getDistance()*minDistance+position)*minDistance + otherPosition
}

// comparePatients returns the difference between the patient sets of s and other,
// or false if it has at least minDistance patients. It solves the two sums for the
// patients that the counts imply, and checks the solution against the masks.
func (s *patientSums) comparePatients(other patientSums) (difference, bool) {
	countDelta := int(s.PatientCount) - int(other.PatientCount)
	sum, squareSum := int64(int32(s.IndexSum-other.IndexSum)), int64(s.IndexSquareSum-other.IndexSquareSum)
	if countDelta < 0 {
		sum, squareSum = -sum, -squareSum
	}
	d := difference{extraCount: max(countDelta, 0), missingCount: max(-countDelta, 0)}
	var x, y int64
	isSolved := false
	switch {
	case d.getDistance() == 0 && sum == 0:
		isSolved = squareSum == 0
	case d.getDistance() == 0: // x − y = sum and x² − y² = squareSum
		d.extraCount, d.missingCount = 1, 1
		x = (squareSum/sum + sum) / 2
		y = x - sum
		isSolved = x*x-y*y == squareSum
	case d.getDistance() == 1:
		x = sum
		isSolved = x*x == squareSum
	case d.getDistance() == 2: // x + y = sum and x² + y² = squareSum
		x = (sum + int64(math.Round(math.Sqrt(float64(max(0, 2*squareSum-sum*sum)))))) / 2
		y = sum - x
		isSolved = x != y && x*x+y*y == squareSum
	}
	if !isSolved || x < 0 || y < 0 {
		return d, false
	}
	d.patients = [...]uint32{uint32(x), uint32(y)}
	mask := s.Mask ^ other.Mask
	for _, patient := range d.patients[:d.getDistance()] {
		mask ^= getPatientMask(hashPatient(patient))
	}
	return d, mask == 0
}
