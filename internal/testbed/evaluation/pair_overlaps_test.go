package evaluation

import (
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// Pair overlaps and excesses together give the successes of each stratum, so each stratum must pass the guard and the budget like a packet.
// The guard's decision on the profile with that stage and line stands in for its decision on the stratum.
func TestCostOfPairOverlaps(t *testing.T) {
	if os.Getenv("ONCOPOOL_PAIR_OVERLAPS") == "" {
		t.Skip("ONCOPOOL_PAIR_OVERLAPS is not set")
	}
	network := definition.DefaultDefinition()
	exportsByName := map[string][][]cohort.Course{}
	for _, path := range require.Value(filepath.Glob(os.Getenv("ONCOPOOL_CASES"))) {
		exportsByName["files"] = append(exportsByName["files"], require.Value(importer.Read(path, importer.Options{Definition: network})).Courses)
	}
	generator := require.Value(synth.NewNetwork(synth.Options{SiteCount: 6, RegionCount: 1, Seed: 1, MaxCaseCount: 20_000}))
	for index := range generator.Sites {
		exportsByName["synthetic"] = append(exportsByName["synthetic"], synth.KeepClassLevel(generator.Sites[index].ListCourses(0)))
	}
	for name, exports := range exportsByName {
		var packetCount, packetBytes, pairBytes, packetCost, stratumCost, patientCount int
		for _, courses := range exports {
			version := require.Value(disclosure.Build(disclosure.BuildInput{Number: 1, Courses: courses, Definition: network, Key: make([]byte, 32)}))
			for _, p := range listBroadProfiles(network, courses) {
				packet, isReleased := version.Release(p)
				if !isReleased || p.CancerType == "" {
					continue
				}
				usedCount := bits.OnesCount64(packet.ComputeTherapyMask())
				packetCount, packetBytes = packetCount+1, packetBytes+len(evidence.AppendPacket(nil, &packet))
				pairBytes += 1 + (usedCount*(usedCount-1)/2*bits.Len32(uint32(slices.Max(packet.Overlap)))+7)/8
				packetCost, patientCount = packetCost+int(ledger.ComputeCost(uint64(packet.PatientCount))), patientCount+int(packet.PatientCount)
				for _, p.Stage = range []string{"I", "II", "III", "IV"} {
					for p.Line = 1; p.Line <= 3; p.Line++ {
						if stratum, isReleased := version.Release(p); isReleased && stratum.ReleaseID != packet.ReleaseID {
							stratumCost += int(ledger.ComputeCost(uint64(stratum.PatientCount)))
						}
					}
				}
			}
		}
		t.Logf("%s: %d packets of %d patients; %d bytes and %d for the pairs; %d points and %d for the strata", name, packetCount, patientCount/packetCount, packetBytes/packetCount, pairBytes/packetCount, packetCost, stratumCost)
	}
}
