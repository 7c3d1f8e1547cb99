package posterior_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
	"tolvera.example/oncopool/internal/testbed/answergen"
)

// arm is the outcomes of one therapy.
type arm struct{ successes, failures int32 }

func newStratum(arms ...arm) answergen.Stratum {
	stratum := answergen.NewStrata(1, len(arms))[0]
	for therapy, a := range arms {
		stratum.Responders[therapy], stratum.NonResponders[therapy] = a.successes, a.failures
	}
	return stratum
}

func newPacket(arms ...arm) *evidence.Packet { return new(answergen.NewPacket(newStratum(arms...))) }

func getTypeCode(index int) string { return fmt.Sprintf("TYPE%02d", index) }

// newBlockPacket has one block for each stratum, from the cancer type with firstTypeIndex on.
func newBlockPacket(firstTypeIndex int, strata ...answergen.Stratum) *evidence.Packet {
	packet := answergen.NewPacket(strata...)
	for index, stratum := range strata {
		block := evidence.Block{CancerType: getTypeCode(firstTypeIndex + index), Packet: answergen.NewPacket(stratum)}
		block.Packet.EvidenceVersion = 0
		packet.Blocks = append(packet.Blocks, block)
	}
	return &packet
}

// combineTherapies declares that every course of therapy 0 included the first classCount therapies.
func combineTherapies(packet *evidence.Packet, classCount uint8) *evidence.Packet {
	courseCount := packet.Responders[0] + packet.NonResponders[0]
	packet.PatientCount -= int32(classCount-1) * courseCount
	for therapy := range classCount {
		packet.CombinationCourses[therapy] = courseCount
		for partner := range classCount {
			if partner != therapy {
				packet.Partners = append(packet.Partners, evidence.Partner{Therapy: therapy, Partner: partner, CourseCount: courseCount})
			}
		}
	}
	return packet
}

func repeatPacket(count int, packet *evidence.Packet) []*evidence.Packet {
	return slices.Repeat([]*evidence.Packet{packet}, count)
}

func fitPackets(packets ...[]*evidence.Packet) *posterior.Posterior {
	return fitOwnType("", packets...)
}

func fitOwnType(cancerType string, packets ...[]*evidence.Packet) *posterior.Posterior {
	scope := posterior.Scope{TherapyCount: len(packets[0][0].Responders), IsSingleStratum: true, CancerType: cancerType}
	return posterior.Fit(posterior.Summarize(slices.Concat(packets...), scope))
}

var unconstrained = posterior.Constraints{Allowed: math.MaxUint64}

func requireSet(t *testing.T, selection posterior.Selection, expected ...int) {
	t.Helper()
	if actual := slices.Sorted(slices.Values(selection.Therapies)); !slices.Equal(actual, expected) {
		t.Errorf("selection = %+v, expected the therapies %v", selection, expected)
	}
}

func requireWithin(t *testing.T, name string, actual, lower, upper float64) {
	t.Helper()
	if !(lower <= actual && actual <= upper) {
		t.Errorf("%s = %v, expected %v to %v", name, actual, lower, upper)
	}
}

func chooseValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// drawExtremeCount returns 0 to limit, and mostly a value at either end.
func drawExtremeCount(random *rand.Rand, limit int32) int32 {
	return chooseValue(random, 0, min(1, limit), random.Int32N(limit+1), limit)
}

// drawExtremePacket returns a valid packet whose comparisons, partners and noise need not agree with its counts.
func drawExtremePacket(random *rand.Rand, therapyCount int) *evidence.Packet {
	strata := answergen.NewStrata(1+random.IntN(4), therapyCount)
	limit := chooseValue[int32](random, 2, 20, 1000, evidence.MaxPatientCount/int32(len(strata)*therapyCount)-evidence.MinBlockPatientCount)
	for _, stratum := range strata {
		for therapy := range therapyCount {
			courseCount := drawExtremeCount(random, limit)
			stratum.Responders[therapy] = drawExtremeCount(random, courseCount)
			stratum.NonResponders[therapy] = courseCount - stratum.Responders[therapy]
		}
		chooseValue(random, stratum.Responders, stratum.NonResponders)[random.IntN(therapyCount)] += evidence.MinBlockPatientCount
	}
	packet := newBlockPacket(random.IntN(9), strata...)
	packet.Blocks = packet.Blocks[:drawExtremeCount(random, int32(len(strata)))]
	switch random.IntN(4) {
	case 0:
		addExtremeNoise(random, packet)
	case 1:
		setExtremeComparisons(random, packet)
	case 2:
		setExtremePartners(random, packet)
	}
	return packet
}

func addExtremeNoise(random *rand.Rand, packet *evidence.Packet) {
	packet.NoiseVariance, packet.Blocks, packet.Excess, packet.Overlap = chooseValue[int32](random, 1, evidence.MaxNoiseVariance), nil, nil, nil
	amplitude := chooseValue(random, 2, 25*packet.NoiseVariance)
	for therapy := range packet.Responders {
		packet.Responders[therapy] += drawExtremeCount(random, 2*amplitude) - amplitude
		packet.NonResponders[therapy] += drawExtremeCount(random, 2*amplitude) - amplitude
	}
}

func setExtremeComparisons(random *rand.Rand, packet *evidence.Packet) {
	for therapy, successes := range packet.Responders {
		packet.Overlap[therapy] = drawExtremeCount(random, evidence.StratumScale*(successes+packet.NonResponders[therapy]))
		packet.Excess[therapy] = chooseValue[int32](random, 1, -1) * drawExtremeCount(random, packet.Overlap[therapy])
	}
}

func setExtremePartners(random *rand.Rand, packet *evidence.Packet) {
	for therapy, successes := range packet.Responders {
		packet.CombinationCourses[therapy] = successes + packet.NonResponders[therapy]
		for partner := range packet.Responders {
			if count := drawExtremeCount(random, packet.CombinationCourses[therapy]); count > 0 && partner != therapy {
				packet.Partners = append(packet.Partners, evidence.Partner{Therapy: uint8(therapy), Partner: uint8(partner), CourseCount: count})
			}
		}
	}
	packet.Blocks = nil
}

// extremeQuery is drawn with integers alone, so that it is the same on every processor.
type extremeQuery struct {
	packets     []*evidence.Packet
	scope       posterior.Scope
	constraints posterior.Constraints
}

func drawExtremeQuery(seed uint64) *extremeQuery {
	random := rand.New(rand.NewPCG(seed, 0))
	therapyCount := chooseValue(random, 1, 2, 2, 3, 3, 5, 12, 12, 12, 20, 1+random.IntN(document.MaxTherapyCount), document.MaxTherapyCount)
	q := &extremeQuery{scope: posterior.Scope{
		TherapyCount: therapyCount, IsSingleStratum: random.IntN(2) == 0, CancerType: chooseValue(random, "", getTypeCode(random.IntN(12))),
	}}
	for range chooseValue(random, 0, 1, 2, 3, 3, 5, 12) {
		q.packets = append(q.packets, repeatPacket(chooseValue(random, 1, 1, 3, 40), drawExtremePacket(random, therapyCount))...)
	}
	q.constraints = posterior.Constraints{Partners: make([]document.TherapySet, therapyCount)}
	for therapy := range therapyCount {
		q.constraints.Allowed.AddIf(therapy, random.IntN(6) > 0)
		q.constraints.Rivals.AddIf(therapy, random.IntN(6) == 0)
		q.constraints.Partners[therapy].AddIf(random.IntN(therapyCount), random.IntN(6) == 0)
	}
	return q
}
