package pooling

import (
	"math"
	"slices"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"
	"pgregory.net/rapid"

	"tolvera.example/oncopool/internal/method/evidence"
)

// newCounts returns a site from pairs of responders and non-responders.
func newCounts(pairs ...int32) *evidence.Packet {
	counts := &evidence.Packet{}
	for pair := range slices.Chunk(pairs, 2) {
		counts.Responders, counts.NonResponders = append(counts.Responders, pair[0]), append(counts.NonResponders, pair[1])
	}
	return counts
}

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance) {
		t.Errorf("%s = %v, expected %v ± %v", name, actual, expected, tolerance)
	}
}

func TestQuantilesMatchExactBeta(t *testing.T) {
	shapes := []float64{1.5, 3, 10, 80, 5000}
	for _, alpha := range shapes {
		for _, beta := range shapes {
			exact, approximate := distuv.Beta{Alpha: alpha, Beta: beta}, Beta{alpha, beta}
			tolerance := 0.05 * exact.StdDev()
			lower, upper := approximate.Interval()
			requireNear(t, "lower", lower, exact.Quantile(0.025), tolerance)
			requireNear(t, "upper", upper, exact.Quantile(0.975), tolerance)
			requireNear(t, "score", approximate.ComputeLowerQuantile(1), exact.Quantile(distuv.UnitNormal.CDF(-1)), tolerance)
			requireNear(t, "variance", approximate.Variance(), exact.Variance(), 1e-15)
		}
	}
}

func TestStandardError(t *testing.T) {
	requireNear(t, "1 of 3", ComputeStandardError(1, 2), 0.2, 1e-15)
	requireNear(t, "negative noisy counts", ComputeStandardError(-2, -1), math.Sqrt(1.0/12), 1e-15)
}

func TestBucketBoundaries(t *testing.T) {
	for courseCount, expected := range map[int64]int{-3: 0, 15: 0, 16: 1, 63: 1, 64: 2, 255: 2, 256: 3, 1023: 3, 1024: 4, 4095: 4, 4096: 5, 1 << 24: 5} {
		if actual := getBucketIndex(courseCount); actual != expected {
			t.Errorf("getBucketIndex(%d) = %d, expected %d", courseCount, actual, expected)
		}
	}
}

func TestSitesWithOneCourseHaveFullWeight(t *testing.T) {
	sites := slices.Concat(slices.Repeat([]*evidence.Packet{newCounts(1, 0)}, 30), slices.Repeat([]*evidence.Packet{newCounts(0, 1)}, 64))
	result := Pool(sites, 1)
	priorMean := (0.3 + 30.0/100) / (1 + 94.0/100)
	requireNear(t, "prior mean", result.PriorMean, priorMean, 1e-12)
	requireNear(t, "effective count", result.Estimates[0].EffectiveCount, 94, 1e-12)
	requireNear(t, "rate", result.Estimates[0].Mean(), (30+6*priorMean)/100, 1e-12)
}

func TestLargeSiteDoesNotDominate(t *testing.T) {
	sites := append(slices.Repeat([]*evidence.Packet{newCounts(3, 7)}, 100), newCounts(80_000, 20_000))
	estimate := Pool(sites, 1).Estimates[0]
	requireNear(t, "rate", estimate.Mean(), 0.34, 0.04)
	if estimate.PatientCount != 101_000 || estimate.SiteCount != 101 {
		t.Errorf("%d patients at %d sites, expected 101000 at 101", estimate.PatientCount, estimate.SiteCount)
	}
}

func TestOneOfOneScoresBelowManyAtALowerRate(t *testing.T) {
	sites := append(slices.Repeat([]*evidence.Packet{newCounts(0, 0, 6, 4)}, 50), newCounts(1, 0, 0, 0))
	estimates := Pool(sites, 2).Estimates
	if estimates[0].ComputeLowerQuantile(1) >= estimates[1].ComputeLowerQuantile(1) {
		t.Errorf("1 of 1 scores %v, expected less than the %v of 300 of 500", estimates[0].ComputeLowerQuantile(1), estimates[1].ComputeLowerQuantile(1))
	}
}

func TestResultIsFiniteAndIndependentOfOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sites := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *evidence.Packet {
			noiseVariance := rapid.Int32Range(0, 3).Draw(t, "noise variance")
			counts := newCounts(rapid.SliceOfN(rapid.Int32Range(-5*noiseVariance, 1<<23), 6, 6).Draw(t, "counts")...)
			counts.NoiseVariance = noiseVariance
			return counts
		}), 0, 30).Draw(t, "sites")
		result := Pool(sites, 3)
		for _, estimate := range result.Estimates {
			lower, upper := estimate.Interval()
			if !(0 <= lower && lower <= estimate.ComputeLowerQuantile(1) && estimate.ComputeLowerQuantile(1) <= upper && upper <= 1 && estimate.Variance() > 0) {
				t.Fatalf("%+v has interval %v to %v and score %v", estimate, lower, upper, estimate.ComputeLowerQuantile(1))
			}
		}
		if permuted := Pool(rapid.Permutation(sites).Draw(t, "order"), 3); !slices.Equal(permuted.Estimates, result.Estimates) {
			t.Fatalf("estimates %+v change to %+v with the order", result.Estimates, permuted.Estimates)
		}
	})
}
