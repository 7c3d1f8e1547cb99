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

// sketch summarizes a set of courses in constant space. Two sketches tell whether
// their sets differ in fewer than minDistance patients, and in which. A comparison
// can report a false conflict, with a probability of under 0.001, but never misses
// a true one. The fields are exported for encoding/gob.
type sketch struct {
	// CourseHash is the value of hashCourses.
	CourseHash uint64
	// Moments[k] is the sum of h·x^k over the courses, modulo 2^64, where x is a hash
	// of the patient, and h one of the patient and the course's therapy, line and
	// outcome. A correction that changes none of these hides no other change.
	Moments [5]uint64
	// StratumMoments and CombinationMoments are the same modulo 2^32, for the further inputs of a packet's
	// excess and overlap, and of its combination courses. They are separate so that changes of one kind
	// hide no change of another. Format 2 released neither, and its zeros are near to no set.
	StratumMoments, CombinationMoments [5]uint32
	// Mask is the XOR of the patients' masks.
	Mask uint64
	// IndexSquareSum and IndexSum are sums over the patient indexes, with wraparound.
	IndexSquareSum uint64
	IndexSum       uint32
	PatientCount   uint32
	// Prefix holds the lowest patient indexes.
	Prefix [minDistance]uint32
	// Generation is the one that first made the set releasable.
	Generation uint16
	// Endpoint is the index of the endpoint whose outcomes the set holds.
	Endpoint uint8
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
	s := sketch{Generation: generation, Endpoint: endpoint}
	s.addRows(rows, 1)
	s.setPrefix(rows, nil)
	return s
}

// omitPatients returns the sketch of rows, which s summarizes, without the omitted patients.
func (s *sketch) omitPatients(rows []cohort.Row, omitted []uint32) sketch {
	subset := *s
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

func (s *sketch) setPrefix(rows []cohort.Row, omitted []uint32) {
	prefix := s.Prefix[:0]
	for index := 0; index < len(rows) && len(prefix) < minDistance; index++ {
		if patient := rows[index].Patient; !slices.Contains(prefix, patient) && !slices.Contains(omitted, patient) {
			prefix = append(prefix, patient)
		}
	}
}

// addRows adds whole patients to the sums if sign is 1, and removes them if it is −1.
func (s *sketch) addRows(rows []cohort.Row, sign int) {
	for index := 0; index < len(rows); {
		patient := rows[index].Patient
		patientHash := hashPatient(patient)
		var courseHash, result, stratum, combination uint64
		for ; index < len(rows) && rows[index].Patient == patient; index++ {
			row := &rows[index]
			courseHash += row.GetHash()
			result += cohort.MixBits(patientHash + row.GetResultCode())
			stratum += cohort.MixBits(patientHash + row.GetStratumCode())
			combination += cohort.MixBits(patientHash + row.GetCombinationCode())
		}
		s.CourseHash += uint64(sign) * courseHash
		s.PatientCount += uint32(sign)
		s.Mask ^= getPatientMask(patientHash)
		s.IndexSum += uint32(sign) * patient
		s.IndexSquareSum += uint64(sign) * uint64(patient) * uint64(patient)
		addPowers(&s.Moments, uint64(sign)*result, patientHash)
		addPowers(&s.StratumMoments, uint32(sign)*uint32(stratum), uint32(patientHash))
		addPowers(&s.CombinationMoments, uint32(sign)*uint32(combination), uint32(patientHash))
	}
}

// addPowers adds weight·x^k to moments[k].
func addPowers[T uint32 | uint64](moments *[5]T, weight, x T) {
	square := x * x
	moments[0] += weight
	moments[1] += weight * x
	moments[2] += weight * square
	moments[3] += weight * x * square
	moments[4] += weight * square * square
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

// comparePatients returns the difference between the patient sets of s and other,
// or false if it has at least minDistance patients. It solves the two sums for the
// patients that the counts imply, and checks the solution against the masks.
func (s *sketch) comparePatients(other *sketch) (difference, bool) {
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

// areCoursesNear reports whether s and other have the same endpoint, and 1 or 2 patients differ
// in the results, in the strata or in the combinations of their courses. Packets of two endpoints
// count different outcomes, so their difference does not isolate a course's outcome.
func (s *sketch) areCoursesNear(other *sketch) bool {
	return s.Endpoint == other.Endpoint && (areMomentsNear(&s.Moments, &other.Moments) ||
		areMomentsNear(&s.StratumMoments, &other.StratumMoments) || areMomentsNear(&s.CombinationMoments, &other.CombinationMoments))
}

// areMomentsNear reports whether 1 or 2 patients have other terms in a than in b. The differences of
// the moments are the power sums of one weighted point per such patient, and the 3×3 Hankel
// determinant of the power sums of at most two points is zero in any commutative ring.
func areMomentsNear[T uint32 | uint64](a, b *[5]T) bool {
	var m [5]T
	for power := range m {
		m[power] = a[power] - b[power]
	}
	return *a != *b && m[0]*(m[2]*m[4]-m[3]*m[3])-m[1]*(m[1]*m[4]-m[3]*m[2])+m[2]*(m[1]*m[3]-m[2]*m[2]) == 0
}
