package entryload

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/testbed/require"
)

// BenchmarkAnswers measures the queries from their encoded replies to their stored records, on one goroutine.
// Of the sites, 3% are offline. Run it with GOGC=250, -cpu 1 and -benchtime 3000x.
func BenchmarkAnswers(b *testing.B) {
	active, traffic := definition.DefaultDefinition(), getTraffic()
	for _, siteCount := range []int{400, 2000} {
		b.Run(fmt.Sprint("sites=", siteCount), func(b *testing.B) {
			sites, random := make([]evidence.SiteResult, siteCount), rand.New(rand.NewPCG(1, 1))
			for index := range sites {
				sites[index] = evidence.SiteResult{Name: fmt.Sprintf("site-%04d", index), Region: fmt.Sprintf("r%03d", index/20)}
			}
			var cache gather.PacketCache
			table, number := answer.NewSiteTable(sites), 0
			firstCPUMillis, _ := readUsage()
			b.ReportAllocs()
			for b.Loop() {
				number++
				queried := traffic.profiles[number%queryCount]
				replies := traffic.repliesByKey[string(queried.AppendKey(nil))]
				g := cache.NewGather(&answer.Inputs{
					QueryID: fmt.Sprint("query-", number), Profile: queried, Therapies: active.ListAssessedRows(queried), Sites: sites, SiteTable: table,
					IsSingleStratum: active.Vocabulary.IsSingleStratum(queried), PatientBlock: active.Vocabulary.FindPatientBlock(queried),
				}, func(_, index int) int32 { return replies[index%cohortCount].bound })
				for index := range sites {
					if random.IntN(100) < 3 {
						g.SetMissing(index, evidence.ReasonOffline)
					} else {
						g.Merge(index, require.Value(g.ParseReply(0, index, replies[index%cohortCount].data)))
					}
				}
				_, closedBy := g.TryClose(false)
				record := g.NewRecord(closedBy)
				record.Encode()
				record.Release()
			}
			lastCPUMillis, _ := readUsage()
			b.ReportMetric((lastCPUMillis-firstCPUMillis)/float64(b.N), "cpu-ms/answer")
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc>>20), "live-MB")
			runtime.KeepAlive(&cache)
		})
	}
}
