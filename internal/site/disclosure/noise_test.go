package disclosure

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
)

func TestNoiseHasTheStatedMoments(t *testing.T) {
	const drawCount = 200_000
	for _, variance := range []int32{1, 4, evidence.MaxNoiseVariance} {
		source, err := newNoiseSource(testKey, variance)
		if err != nil {
			t.Fatal(err)
		}
		var sum, squareSum, productSum float64
		for courseHash := range uint64(drawCount) {
			first, second := float64(source.drawNoise(courseHash, 0, &Scratch{})), float64(source.drawNoise(courseHash, 1, &Scratch{}))
			sum, squareSum, productSum = sum+first, squareSum+first*first, productSum+first*second
		}
		scale := drawCount * float64(variance)
		if mean := sum / drawCount / math.Sqrt(float64(variance)); math.Abs(mean) > 0.01 || math.Abs(squareSum/scale-1) > 0.015 || math.Abs(productSum/scale) > 0.01 {
			t.Errorf("variance %d: standardized mean %.4f, variance %.4f, correlation %.4f", variance, mean, squareSum/scale, productSum/scale)
		}
	}
}

func rebuildWithNoise(t *testing.T, previous *Version, variance int32) *Version {
	t.Helper()
	version, err := Rebuild(BuildInput{
		Number: previous.Number() + 1, Previous: previous, Definition: testDefinition, Key: testKey, Policy: Policy{NoiseVariance: variance},
	})
	if err != nil {
		t.Fatal(err)
	}
	return version
}

func TestNoiseIsRepeatable(t *testing.T) {
	courses := generateCourses(rand.New(rand.NewPCG(9, 0)), 0, 150)
	exact := buildVersion(t, nil, courses)
	noisy := rebuildWithNoise(t, exact, 1)
	refreshed := reopenVersion(t, rebuildWithNoise(t, noisy, 1))
	toggled := rebuildWithNoise(t, rebuildWithNoise(t, refreshed, 0), 1)
	membership := noisy.NewMembership(listPatientIDs(courses)...)
	visitedCounts := listVisitedCounts(noisy)
	catalogCounts, total := noisy.CountCatalogPatients()
	negativeCount, abstentionCount := 0, 0
	for key := range listProfiles(courses) {
		p := parseKey(t, key)
		exactPacket, isExactReleased := exact.Release(p)
		packet, isReleased := noisy.Release(p)
		if includedCount := len(membership.ListIncluded(p)); (isReleased && includedCount != int(exactPacket.PatientCount)) || isReleased != (includedCount > 0) {
			t.Fatalf("%v: noisy packet %+v holds %d patients, the exact one is %+v", p, packet, includedCount, exactPacket)
		}
		if bound := findCatalogBound(catalogCounts, total, p); visitedCounts[key] != int(packet.PatientCount) || bound < visitedCounts[key] {
			t.Fatalf("%v: the packet has %d patients, VisitReleases %d and the catalog %d", p, packet.PatientCount, visitedCounts[key], bound)
		}
		if !isReleased {
			if isExactReleased {
				abstentionCount++
			}
			continue
		}
		if err := packet.Validate(); err != nil || packet.NoiseVariance != 1 || packet.EvidenceVersion != 2 || packet.ReleaseID == exactPacket.ReleaseID {
			t.Fatalf("%v: got %+v (%v), expected a new valid packet of version 2 with variance 1", p, packet, err)
		}
		if repeated, _ := refreshed.Release(p); !reflect.DeepEqual(repeated, packet) {
			t.Fatalf("%v: got %+v after a refresh, expected %+v", p, repeated, packet)
		}
		if repeated, _ := toggled.Release(p); !slices.Equal(repeated.Responders, packet.Responders) {
			t.Fatalf("%v: toggling the policy drew new noise", p)
		}
		if slices.Min(packet.Responders) < 0 {
			negativeCount++
		}
	}
	if negativeCount == 0 || abstentionCount == 0 {
		t.Errorf("%d packets have a negative count and %d abstain on the noisy total, expected some of both", negativeCount, abstentionCount)
	}
}
