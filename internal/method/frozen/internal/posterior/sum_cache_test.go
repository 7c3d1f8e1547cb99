package posterior_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
)

// drawSite returns a site with one of blockCounts blocks, or with noise, or without a packet.
func drawSite(random *rand.Rand, therapyCount int, blockCounts []int) (site evidence.SiteResult) {
	if random.IntN(8) == 0 {
		return site
	}
	packet := drawBenchmarkPacket(random, therapyCount, blockCounts[random.IntN(len(blockCounts))], 3)
	if random.IntN(20) == 0 {
		packet = &evidence.Packet{PatientCount: packet.PatientCount, Responders: packet.Responders, NonResponders: packet.NonResponders, NoiseVariance: 2}
	} else if packet.Responders[0] > 0 && packet.Responders[1] > 0 {
		packet.CombinationCourses = slices.Concat([]int32{1, 1}, make([]int32, therapyCount-2))
		packet.Partners = []evidence.Partner{{Therapy: 0, Partner: 1, CourseCount: 1}, {Therapy: 1, Partner: 0, CourseCount: 1}}
	}
	packet.EvidenceVersion = 1
	site.State, site.Packet = evidence.Included, *packet
	return site
}

func TestSumCacheChangesNoSum(t *testing.T) {
	var cache posterior.SumCache
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 40 {
		scope := posterior.Scope{MethodVersion: 4 + round%2, TherapyCount: 3 + round/2%3*4, CancerType: []string{"", getTypeCode(1)}[round/6%2]}
		sites, blockCounts := make([]evidence.SiteResult, 60+round/12), [][]int{{1}, {1, 3}, {1, 2, evidence.MaxBlockCount}}[random.IntN(3)]
		for index := range sites {
			sites[index] = drawSite(random, scope.TherapyCount, blockCounts)
		}
		for _, changeCount := range []int{0, 1, 0, 2, 5, 1, 40, 3} {
			for range changeCount {
				sites[random.IntN(len(sites))] = drawSite(random, scope.TherapyCount, blockCounts)
			}
			packets := evidence.ListPackets(sites)
			if expected, actual := posterior.Summarize(packets, scope), cache.Summarize(sites, packets, scope); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("round %d: after %d changes the sums are\n%+v, expected\n%+v", round, changeCount, actual, expected)
			}
		}
	}
}

func TestSumCacheSumsEqualPacketsOnce(t *testing.T) {
	var cache posterior.SumCache
	random, sites, scope := rand.New(rand.NewPCG(1, 2)), make([]evidence.SiteResult, 40), posterior.Scope{TherapyCount: 5}
	for index := range sites {
		sites[index].State, sites[index].Packet = evidence.Included, *drawBenchmarkPacket(random, scope.TherapyCount, 1, 3)
	}
	copied := slices.Clone(sites)
	if first, second := cache.Summarize(sites, evidence.ListPackets(sites), scope), cache.Summarize(copied, evidence.ListPackets(copied), scope); first != second {
		t.Error("equal packets were summed again")
	}
}
