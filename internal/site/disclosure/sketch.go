package disclosure

import (
	"math"
	"math/bits"

	"tolvera.example/oncopool/internal/site/cohort"
)

// minDistance is the fewest patients in which two different releases differ.
const minDistance = 3

// sketch summarizes a set of courses in constant space. Two sketches tell whether
// their sets differ in fewer than minDistance patients, and in which. A comparison
// can report a false conflict, with a probability of about 2^-20, but never misses
// a true one. The fields are exported for encoding/gob.
type sketch struct {
	// CourseHash is the value of hashCourses.
	CourseHash uint64
	// Moments[k] is the sum of h·x^k over the courses, modulo 2^64, where x is a hash
	// of the patient, and h one of the patient and the course's therapy, line and
	// outcome. A correction that changes none of these hides no other change.
	Moments [5]uint64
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
}

func hashPatient(patient uint32) uint64 { return mixBits(uint64(patient)) }

// mixBits is the output function of SplitMix64.
func mixBits(x uint64) uint64 {
	x = (x + 1) * 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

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
	for _, row := range rows {
		sum += row.GetHash()
	}
	return sum
}

// newSketch summarizes rows, which are sorted by patient.
func newSketch(rows []cohort.Row, generation uint16) sketch {
	s := sketch{Generation: generation}
	var patientHash uint64
	for index, row := range rows {
		if index == 0 || row.Patient != rows[index-1].Patient {
			if s.PatientCount < minDistance {
				s.Prefix[s.PatientCount] = row.Patient
			}
			patientHash = hashPatient(row.Patient)
			s.PatientCount++
			s.Mask ^= getPatientMask(patientHash)
			s.IndexSum += row.Patient
			s.IndexSquareSum += uint64(row.Patient) * uint64(row.Patient)
		}
		s.CourseHash += row.GetHash()
		term := mixBits(patientHash + row.Attributes.GetResultCode())
		for power := range s.Moments {
			s.Moments[power] += term
			term *= patientHash
		}
	}
	return s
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

// areCoursesNear reports whether the number of patients with different courses in s
// and other is 1 or 2. The differences of the moments are the power sums of one
// weighted point per such patient, and the 3×3 Hankel determinant of the power sums
// of at most two points is zero in any commutative ring.
func (s *sketch) areCoursesNear(other *sketch) bool {
	var m [len(s.Moments)]uint64
	for power := range m {
		m[power] = s.Moments[power] - other.Moments[power]
	}
	return s.Moments != other.Moments && m[0]*(m[2]*m[4]-m[3]*m[3])-m[1]*(m[1]*m[4]-m[3]*m[2])+m[2]*(m[1]*m[3]-m[2]*m[2]) == 0
}
