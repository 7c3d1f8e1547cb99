package answer_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

// drawExtremePacket returns a packet whose counts are at the bounds that Packet.Validate allows.
func drawExtremePacket(random *rand.Rand, therapyCount int, patientCount, noiseVariance int32) evidence.Packet {
	packet := evidence.Packet{
		EvidenceVersion: math.MaxUint64 >> random.IntN(64), PatientCount: patientCount, NoiseVariance: noiseVariance,
		Responders: make([]int32, therapyCount), NonResponders: make([]int32, therapyCount),
		Excess: make([]int32, therapyCount), Overlap: make([]int32, therapyCount), CombinationCourses: make([]int32, therapyCount),
	}
	tolerance := 50 * noiseVariance
	pairs := [][2]int32{
		{patientCount, 0}, {0, patientCount}, {patientCount / 2, patientCount - patientCount/2}, {patientCount + 2*tolerance, -tolerance},
		{0, 0}, {-tolerance, -tolerance}, {tolerance, -tolerance}, {-tolerance, tolerance + 1},
	}
	for therapy := range therapyCount {
		pair := pairs[random.IntN(len(pairs))]
		if therapy == therapyCount-1 {
			pair = pairs[random.IntN(4)] // the courses cover the patients
		}
		packet.Responders[therapy], packet.NonResponders[therapy] = pair[0], pair[1]
		if noiseVariance == 0 {
			packet.CombinationCourses[therapy] = pair[0] + pair[1]
			packet.Overlap[therapy] = min(evidence.StratumScale*(pair[0]+pair[1]), []int32{0, 1, math.MaxInt32}[random.IntN(3)])
			packet.Excess[therapy] = packet.Overlap[therapy] * (random.Int32N(3) - 1)
		}
	}
	return packet
}

func TestRecordsAtTheLimitsRoundTripAndVerify(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, siteCount := range []int{3, 5, 10, 100, 101, 2000} {
		for _, patientCount := range []int32{evidence.MinPatientCount, 1025, evidence.MaxPatientCount} {
			for _, noiseVariance := range []int32{0, evidence.MaxNoiseVariance} {
				inputs := answergen.DrawInputs(random, answergen.Shape{SiteCount: siteCount, TherapyCount: eligibility.MaxTherapyCount, MaxPatientCount: 300, UnheardPercent: 2, FilterFactor: 1})
				for index := range inputs.Sites {
					if site := &inputs.Sites[index]; site.State == evidence.Included {
						site.Packet = drawExtremePacket(random, eligibility.MaxTherapyCount, patientCount, noiseVariance)
						parsed, err := evidence.ParseReply(evidence.AppendReply(nil, &site.Reply), eligibility.MaxTherapyCount)
						if err != nil || !reflect.DeepEqual(parsed, site.Reply) {
							t.Fatalf("parsed %+v, error %v, expected %+v", parsed, err, site.Reply)
						}
					}
				}
				slices.SortFunc(inputs.Sites, func(a, b evidence.SiteResult) int { return strings.Compare(a.Name, b.Name) })
				record := newRecord(inputs)
				checkAnswerDocument(t, record)
				decoded, err := answer.DecodeRecord(record.Encode())
				require.NoError(t, err)
				if !bytes.Equal(decoded.PacketsJSON(), record.PacketsJSON()) {
					t.Fatalf("the packets of %d sites with %d patients and noise %d changed in storage", siteCount, patientCount, noiseVariance)
				}
				require.NoError(t, answer.Verify(decoded.AnswerJSON(), decoded.PacketsJSON()))
				for _, entry := range slices.Concat(record.Decision.Frozen.Ranking, record.Decision.Frozen.Unranked) {
					if !(0 <= entry.Lower && entry.Lower <= entry.ResponseRate && entry.ResponseRate <= entry.Upper && entry.Upper <= 1) {
						t.Fatalf("%d sites with %d patients and noise %d give %+v", siteCount, patientCount, noiseVariance, entry)
					}
				}
			}
		}
	}
}
