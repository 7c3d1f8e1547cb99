package history

import (
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"
)

// minPatientDistance is the promised least number of patients by which two different packets differ.
const minPatientDistance = 3

// guardChecker checks the site's choice of omitted patients against the case file, without the site's code.
// It holds the packets of one evidence version. The zero value is ready for use.
type guardChecker struct {
	// packetsByPatient lists each packet under its first minPatientDistance patients.
	// Two packets that differ by fewer have their first common patient among those of both.
	packetsByPatient map[uint32][]patientSet
}

type patientSet struct {
	profileKey string
	patients   *roaring.Bitmap
	count      uint64
}

// addPacket returns an error if patients differs from an earlier packet by 1 or 2 patients.
func (g *guardChecker) addPacket(profileKey string, patients *roaring.Bitmap) error {
	added, firstPatients := patientSet{profileKey, patients, patients.GetCardinality()}, make([]uint32, minPatientDistance)
	firstPatients = firstPatients[:patients.ManyIterator().NextMany(firstPatients)]
	for _, patient := range firstPatients {
		for _, other := range g.packetsByPatient[patient] {
			if max(added.count, other.count)-min(added.count, other.count) >= minPatientDistance {
				continue
			}
			if distance := added.count + other.count - 2*patients.AndCardinality(other.patients); distance == 0 {
				return nil
			} else if distance < minPatientDistance {
				return fmt.Errorf("the packets for %s and %s differ by %d patients", profileKey, other.profileKey, distance)
			}
		}
	}
	if g.packetsByPatient == nil {
		g.packetsByPatient = map[uint32][]patientSet{}
	}
	for _, patient := range firstPatients {
		g.packetsByPatient[patient] = append(g.packetsByPatient[patient], added)
	}
	return nil
}
