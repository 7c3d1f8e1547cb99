package disclosure

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// generateExport returns the export of a synthetic site in the given month.
func generateExport(t testing.TB, patientCount, month int) []cohort.Course {
	t.Helper()
	network, err := synth.NewNetwork(synth.Options{SiteCount: 1, RegionCount: 1, Seed: 1, MaxCaseCount: patientCount})
	if err != nil {
		t.Fatal(err)
	}
	return network.Sites[0].ListCourses(month)
}

func runAtSizes(b *testing.B, run func(b *testing.B, patientCount int)) {
	for _, patientCount := range []int{20_000, 200_000, 2_000_000} {
		b.Run(fmt.Sprintf("patients=%d", patientCount), func(b *testing.B) { run(b, patientCount) })
	}
}

func BenchmarkBuild(b *testing.B) {
	runAtSizes(b, func(b *testing.B, patientCount int) {
		courses := generateExport(b, patientCount, 0)
		var version *Version
		for b.Loop() {
			version = buildVersion(b, nil, courses)
		}
		b.ReportMetric(float64(version.stored.exceptions.recordCount), "exceptions")
		b.ReportMetric(float64(len(version.stored.Tallies.Hashes)), "tallies")
	})
}

func BenchmarkRefresh(b *testing.B) {
	runAtSizes(b, func(b *testing.B, patientCount int) {
		previous, courses := buildVersion(b, nil, generateExport(b, patientCount, 0)), generateExport(b, patientCount, 1)
		var state buildState
		for b.Loop() {
			state, _ = buildVersion(b, previous, courses).loadBuildState()
		}
		retiredCount := 0
		require.NoError(b, state.readRetired(func(*retiredRelease) { retiredCount++ }))
		b.ReportMetric(float64(retiredCount), "retired")
	})
}

func BenchmarkOpen(b *testing.B) {
	runAtSizes(b, func(b *testing.B, patientCount int) {
		path := filepath.Join(b.TempDir(), "evidence")
		if err := buildVersion(b, nil, generateExport(b, patientCount, 0)).WriteFile(path); err != nil {
			b.Fatal(err)
		}
		heapBefore := measureHeap()
		var version *Version
		for b.Loop() {
			var err error
			if version, err = Open(path, testKey); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric((measureHeap()-heapBefore)/1e6, "heap-MB")
		runtime.KeepAlive(version)
		info, err := os.Stat(path)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(info.Size())/1e6, "file-MB")
	})
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // frees the pooled batches
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func BenchmarkRelease(b *testing.B) {
	profiles := map[synth.Class][]profile.Profile{}
	traffic := synth.NewTraffic(1)
	for range 200_000 {
		query := traffic.DrawQuery()
		profiles[query.Class] = append(profiles[query.Class], query.Profile)
	}
	runAtSizes(b, func(b *testing.B, patientCount int) {
		version := buildVersion(b, nil, generateExport(b, patientCount, 0))
		for _, class := range []synth.Class{synth.ClassCommon, synth.ClassRare, synth.ClassFirstSeen} {
			b.Run(string(class), func(b *testing.B) {
				selected := profiles[class]
				for index := 0; b.Loop(); index++ {
					version.Release(selected[index%len(selected)])
				}
			})
		}
	})
}

func BenchmarkBuildBounds(b *testing.B) {
	runAtSizes(b, func(b *testing.B, patientCount int) {
		version := buildVersion(b, nil, generateExport(b, patientCount, 0))
		var bounds *evidence.Bounds
		for b.Loop() {
			bounds = version.BuildBounds(testDefinition.Vocabulary, testKey, evidence.MaxTableKeyCount)
		}
		b.ReportMetric(float64(len(bounds.Encode()))/1e6, "catalog-MB")
	})
}

// BenchmarkSections reports what a site sends and spends for five minutes of the peak's traffic, without and with sections.
func BenchmarkSections(b *testing.B) {
	traffic, profiles := synth.NewTraffic(1), make([]profile.Profile, 60_000)
	for index := range profiles {
		profiles[index] = traffic.DrawQuery().Profile
	}
	for _, patientCount := range []int{2_000, 20_000, 200_000} {
		for _, hasSections := range []bool{false, true} {
			b.Run(fmt.Sprintf("patients=%d/sections=%t", patientCount, hasSections), func(b *testing.B) {
				input := BuildInput{Number: 1, Courses: generateExport(b, patientCount, 0), Definition: testDefinition, Key: testKey, OmitsSections: !hasSections}
				version := require.Value(Build(input))
				b.Run("traffic", func(b *testing.B) { measureReplies(b, version, profiles) })
				survivalProfiles := slices.Clone(profiles)
				for index := range survivalProfiles {
					survivalProfiles[index].Endpoint = profile.EndpointAlive
				}
				b.Run("alive_12m", func(b *testing.B) { measureReplies(b, version, survivalProfiles) })
			})
		}
	}
}

// measureReplies times the computation of a reply that no cache holds.
func measureReplies(b *testing.B, version *Version, profiles []profile.Profile) {
	var scratch Scratch
	for index := 0; b.Loop(); index++ {
		version.ComputeReply(profiles[index%len(profiles)], &scratch)
	}
	var packetCount, byteCount, partCount, points float64
	isPaid := map[evidence.ReleaseID]bool{}
	for _, p := range profiles {
		if reply := version.ComputeReply(p, &scratch); reply.State == evidence.Included {
			packetCount, byteCount = packetCount+1, byteCount+float64(len(evidence.AppendReply(nil, &reply)))
		}
		for _, part := range scratch.ListParts() {
			if !isPaid[part.ID] {
				points += float64(ledger.ComputeCost(uint64(part.PatientCount)))
			}
			isPaid[part.ID], partCount = true, partCount+1
		}
	}
	b.ReportMetric(byteCount/packetCount, "bytes/packet")
	b.ReportMetric(partCount/packetCount, "parts/packet")
	b.ReportMetric(points, "points")
}

// BenchmarkNamedDimensions is BenchmarkSections for traffic that also asks by regimen, and with "after" and "ecog".
func BenchmarkNamedDimensions(b *testing.B) {
	for _, patientCount := range []int{2_000, 20_000, 200_000} {
		b.Run(fmt.Sprintf("patients=%d", patientCount), func(b *testing.B) {
			version := buildVersion(b, nil, generateExport(b, patientCount, 0))
			for _, shares := range []synth.NamedShares{{}, {Regimen: 1}, {Regimen: 1, After: 1}, {Regimen: 0.5, After: 0.3, ECOG: 0.1}} {
				traffic, profiles := synth.NewTraffic(1), make([]profile.Profile, 60_000)
				traffic.NamedShares = shares
				for index := range profiles {
					profiles[index] = traffic.DrawQuery().Profile
				}
				b.Run(fmt.Sprintf("%+v", shares), func(b *testing.B) { measureReplies(b, version, profiles) })
			}
		})
	}
}
