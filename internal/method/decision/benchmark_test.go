package decision

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
)

// drawPacket returns a packet with a life table, whose courseCount courses are spread over the therapies by Zipf's law.
func drawPacket(courseCount, therapyCount int, random *rand.Rand) evidence.Packet {
	packet := evidence.Packet{
		EvidenceVersion: 1, PatientCount: int32(courseCount), LifeTable: make([]evidence.LifeTableRow, therapyCount),
		Responders: make([]int32, therapyCount), NonResponders: make([]int32, therapyCount),
	}
	binary.BigEndian.PutUint64(packet.ReleaseID[:], random.Uint64())
	binary.BigEndian.PutUint64(packet.ReleaseID[8:], random.Uint64())
	therapies := rand.NewZipf(random, 1.2, 2, uint64(therapyCount-1))
	for range courseCount {
		therapy := therapies.Uint64()
		interval := 0
		for ; interval < evidence.IntervalCount; interval++ {
			packet.LifeTable[therapy].AtRisk[interval]++
			if random.Float64() < 0.3+0.1*float64(therapy%3) {
				packet.LifeTable[therapy].Events[interval]++
				break
			}
		}
		if interval < 2 {
			packet.NonResponders[therapy]++
		} else {
			packet.Responders[therapy]++
		}
	}
	return packet
}

// drawInputs returns a consultation whose sites have up to maxCourseCount courses in the borrowed stratum,
// and a tenth as many in each of two strata with the finding. Every 33rd site can still reply.
func drawInputs(siteCount, therapyCount, maxCourseCount int) *Inputs {
	random := rand.New(rand.NewPCG(1, 2))
	inputs := newInputs(slices.Repeat([]string{standingEligible}, therapyCount)...)
	for index := range inputs.Strata {
		inputs.Strata[index].Sites = make([]evidence.SiteResult, siteCount)
	}
	for siteIndex := range siteCount {
		size := maxCourseCount / (1 + random.IntN(10))
		for index, courseCount := range [...]int{size / 10, size / 10, 0, size} {
			site := &inputs.Strata[index].Sites[siteIndex]
			switch site.State = evidence.Abstained; {
			case siteIndex%33 == 32:
				*site = evidence.SiteResult{Bound: int32(courseCount), CanReply: true}
			case courseCount >= evidence.MinPatientCount:
				site.Reply = evidence.Reply{State: evidence.Included,
					Packet: drawPacket(courseCount, therapyCount, random)}
			}
		}
	}
	return inputs
}

func BenchmarkDecide(b *testing.B) {
	for _, size := range [][3]int{{20, 40, 300}, {400, 12, 300}, {400, 40, 300}, {400, 40, 10_000}} {
		inputs := drawInputs(size[0], size[1], size[2])
		b.Run(fmt.Sprintf("sites=%d/rows=%d/courses=%d", size[0], size[1], size[2]), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				Decide(inputs)
			}
		})
	}
}

func BenchmarkIsCoveragePending(b *testing.B) {
	inputs := drawInputs(400, 40, 300)
	for b.Loop() {
		IsCoveragePending(inputs)
	}
}
