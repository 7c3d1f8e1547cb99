package entryload

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

const consultationCount = 1500

// plannedConsultation holds the parts that each cohort sends for the strata of patient.
type plannedConsultation struct {
	patient profile.Profile
	strata  []profile.Stratum
	parts   [cohortCount][]cohortReply
}

// getConsultations returns the benchmark's traffic by regimen.
var getConsultations = sync.OnceValue(func() []plannedConsultation {
	active, stream := definition.DefaultDefinition(), synth.NewTraffic(1)
	stream.FirstSeenShare = 0.3
	consultations := make([]plannedConsultation, consultationCount)
	for index := range consultations {
		drawn, planned := stream.DrawQuery().Profile, &consultations[index]
		drawn.TherapyLevel = profile.LevelRegimen
		planned.patient, planned.strata = active.PlanConsultation(require.Value(active.NormalizeProfile(drawn, nil)))
		planned.strata = definition.AddOtherEndpoints(planned.strata, profile.Endpoints[:])
	}
	var builds sync.WaitGroup
	network := require.Value(synth.NewNetwork(synth.Options{SiteCount: cohortCount, RegionCount: 1, Seed: 1, MaxCaseCount: maxCaseCount}))
	for cohortIndex, site := range network.Sites {
		builds.Go(func() {
			input := disclosure.BuildInput{Number: 1, Courses: site.ListCourses(0), Definition: active, Key: make([]byte, 32)}
			version := require.Value(disclosure.Build(input))
			for index := range consultations {
				consultations[index].parts[cohortIndex] = computeParts(version, consultations[index].strata)
			}
		})
	}
	builds.Wait()
	return consultations
})

func computeParts(version *disclosure.Version, strata []profile.Stratum) (parts []cohortReply) {
	hasLine := false
	for _, stratum := range strata {
		reply := version.ComputeReply(stratum.Profile, &disclosure.Scratch{})
		reply.Packet.Blocks = nil
		reply.Packet.Earlier = nil
		bound := evidence.RoundUpToStep(int(reply.Packet.PatientCount))
		if stratum.Role == profile.RoleAnyLine && hasLine {
			reply = evidence.Reply{State: evidence.Abstained}
		}
		hasLine = hasLine || reply.State == evidence.Included
		parts = append(parts, cohortReply{evidence.AppendReply(nil, &reply), bound})
	}
	return parts
}

// BenchmarkConsultations is BenchmarkAnswers for consultations by regimen, and includes their responses.
// Run it with GOGC=250, -cpu 1 and -benchtime 1500x.
func BenchmarkConsultations(b *testing.B) {
	active, consultations := definition.DefaultDefinition(), getConsultations()
	for _, siteCount := range []int{400, 2000} {
		b.Run(fmt.Sprint("sites=", siteCount), func(b *testing.B) {
			sites, random := make([]evidence.SiteResult, siteCount), rand.New(rand.NewPCG(1, 1))
			for index := range sites {
				sites[index] = evidence.SiteResult{Name: fmt.Sprintf("site-%04d", index), Region: fmt.Sprintf("r%03d", index/20)}
			}
			var cache gather.PacketCache
			var number, strataCount, bodyBytes int
			table := answer.NewSiteTable(sites)
			b.ReportAllocs()
			for b.Loop() {
				number++
				planned := &consultations[number%consultationCount]
				inputs := &answer.Inputs{
					QueryID: fmt.Sprint("query-", number), Profile: planned.patient, Sites: sites, SiteTable: table,
					Therapies: active.ListAssessedRows(planned.strata[0].Profile),
				}
				for _, stratum := range planned.strata {
					inputs.Strata = append(inputs.Strata, answer.Stratum{Stratum: stratum})
				}
				record := gatherParts(&cache, inputs, planned, random)
				body, _ := record.Encode()
				record.Release()
				response := require.Value(consultation.New(record.AnswerJSON(), active.Vocabulary.GetCancerTypeName))
				require.Value(response.Encode())
				strataCount += len(planned.strata)
				bodyBytes += len(body)
			}
			b.ReportMetric(float64(strataCount)/float64(b.N), "strata/op")
			b.ReportMetric(float64(bodyBytes)/float64(b.N), "stored-B/op")
		})
	}
}

// gatherParts leaves 3% of the sites offline.
func gatherParts(cache *gather.PacketCache, inputs *answer.Inputs, planned *plannedConsultation, random *rand.Rand) *answer.Record {
	g := cache.NewGather(inputs, func(stratumIndex, index int) int32 { return planned.parts[index%cohortCount][stratumIndex].bound })
	parts := make([]*evidence.Reply, len(planned.strata))
	for index := range inputs.Sites {
		if random.IntN(100) < 3 {
			g.SetMissing(index, evidence.ReasonOffline)
			continue
		}
		for stratumIndex, part := range planned.parts[index%cohortCount] {
			parts[stratumIndex] = require.Value(g.ParseReply(stratumIndex, index, part.data))
		}
		g.Merge(index, parts...)
	}
	_, closedBy := g.TryClose(false)
	return g.NewRecord(closedBy)
}
