package answergen

import (
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// regimenNetwork describes sites whose patients each receive one of a few regimens. Its rates are close
// to each other, so that decisions are near their thresholds.
type regimenNetwork struct {
	// isFirstConfined gives the first regimen only in the last cancer type.
	isFirstConfined bool
	therapyCount    int
	regimens        [][]int
	// percentRates holds the rate of each regimen, for the first cancer types of blockTypes.
	percentRates [][]int
	// minTypePatientCount is the lowest number of a site's patients with one cancer type.
	// At evidence.MinBlockPatientCount, every patient is in a block.
	minTypePatientCount int
	// maxSiteShift bounds how many percentage points a site adds to its rates or subtracts from them.
	maxSiteShift int
}

// drawRegimenNetwork replaces the therapies and sites of inputs.
func drawRegimenNetwork(random *rand.Rand, inputs *answer.Inputs) {
	network := regimenNetwork{
		therapyCount: 2 + random.IntN(6), maxSiteShift: choose(random, 0, 5, 10, 35),
		minTypePatientCount: choose(random, evidence.MinPatientCount, evidence.MinBlockPatientCount),
		isFirstConfined:     random.IntN(3) == 0,
	}
	hasCommonBackbone := random.IntN(4) == 0
	for range 2 + random.IntN(6) {
		regimen := random.Perm(network.therapyCount)[:choose(random, 1, 1, 2)]
		if hasCommonBackbone && !slices.Contains(regimen, 0) {
			regimen = append(regimen, 0)
		}
		network.regimens = append(network.regimens, regimen)
	}
	spread := choose(random, 10, 25, 50)
	for range choose(random, 1, 2, 4, evidence.MaxBlockCount) {
		rates := make([]int, len(network.regimens))
		for index := range rates {
			rates[index] = 15 + spread/(1+index) + random.IntN(spread)
		}
		network.percentRates = append(network.percentRates, rates)
	}
	source := DrawInputs(random, Shape{
		SiteCount: choose(random, 5, 8, 12, 30, 150), TherapyCount: network.therapyCount, MaxPatientCount: choose(random, 8, 30, 120),
		UnheardPercent: choose(random, 0, 5, 10), FilterFactor: 1,
	})
	inputs.Therapies, inputs.Sites = source.Therapies, source.Sites
	for _, packet := range evidence.ListPackets(inputs.Sites) {
		releaseID := packet.ReleaseID
		*packet = network.drawPacket(random, int(packet.PatientCount))
		packet.ReleaseID = releaseID
	}
}

type patient struct {
	regimen   []int
	isSuccess bool
}

func (n *regimenNetwork) drawPacket(random *rand.Rand, siteSize int) evidence.Packet {
	siteShift := random.IntN(2*n.maxSiteShift+1) - n.maxSiteShift
	var strata [][]patient
	var blocks []evidence.Block
	for typeIndex := random.IntN(len(n.percentRates)); typeIndex < len(n.percentRates); typeIndex += 1 + random.IntN(2) {
		patients := make([]patient, n.minTypePatientCount+random.IntN(siteSize))
		for index := range patients {
			regimenIndex := random.IntN(len(n.regimens))
			if n.isFirstConfined && typeIndex < len(n.percentRates)-1 {
				regimenIndex = max(regimenIndex, 1)
			}
			patients[index] = patient{n.regimens[regimenIndex], random.IntN(100) < n.percentRates[typeIndex][regimenIndex]+siteShift}
		}
		strata = append(strata, patients)
		if len(patients) >= evidence.MinBlockPatientCount {
			blocks = append(blocks, evidence.Block{CancerType: blockTypes[typeIndex], Packet: n.countCourses(patients)})
		}
	}
	packet := n.countCourses(strata...)
	packet.Blocks, packet.Partners = blocks, n.countPartners(slices.Concat(strata...))
	return packet
}

func (n *regimenNetwork) countCourses(patientsByStratum ...[]patient) evidence.Packet {
	strata, combinationCounts, patientCount := NewStrata(len(patientsByStratum), n.therapyCount), make([]int32, n.therapyCount), 0
	for index, patients := range patientsByStratum {
		patientCount += len(patients)
		for _, patient := range patients {
			for _, therapy := range patient.regimen {
				strata[index].AddCourse(therapy, patient.isSuccess)
				if len(patient.regimen) > 1 {
					combinationCounts[therapy]++
				}
			}
		}
	}
	packet := NewPacket(strata...)
	packet.PatientCount, packet.CombinationCourses = int32(patientCount), combinationCounts
	return packet
}

func (n *regimenNetwork) countPartners(patients []patient) (partners []evidence.Partner) {
	counts := make([]int32, n.therapyCount*n.therapyCount)
	for _, patient := range patients {
		for _, therapy := range patient.regimen {
			for _, partner := range patient.regimen {
				counts[therapy*n.therapyCount+partner]++
			}
		}
	}
	for index, count := range counts {
		if therapy, partner := index/n.therapyCount, index%n.therapyCount; count > 0 && therapy != partner {
			partners = append(partners, evidence.Partner{Therapy: uint8(therapy), Partner: uint8(partner), CourseCount: count})
		}
	}
	return partners
}
