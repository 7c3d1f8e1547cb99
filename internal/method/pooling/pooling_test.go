package pooling

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"
	"pgregory.net/rapid"
)

// newCounts returns a site from pairs of responders and non-responders.
func newCounts(pairs ...int32) Counts {
	var counts Counts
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
			requireNear(t, "score", approximate.Score(), exact.Quantile(distuv.UnitNormal.CDF(-1)), tolerance)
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
	sites := slices.Concat(slices.Repeat([]Counts{newCounts(1, 0)}, 30), slices.Repeat([]Counts{newCounts(0, 1)}, 64))
	result := Pool(sites, 1)
	priorMean := (0.3 + 30.0/100) / (1 + 94.0/100)
	requireNear(t, "prior mean", result.PriorMean, priorMean, 1e-12)
	requireNear(t, "effective count", result.Estimates[0].EffectiveCount, 94, 1e-12)
	requireNear(t, "rate", result.Estimates[0].Mean(), (30+6*priorMean)/100, 1e-12)
}

func TestLargeSiteDoesNotDominate(t *testing.T) {
	sites := append(slices.Repeat([]Counts{newCounts(3, 7)}, 100), newCounts(80_000, 20_000))
	estimate := Pool(sites, 1).Estimates[0]
	requireNear(t, "rate", estimate.Mean(), 0.34, 0.04)
	if estimate.PatientCount != 101_000 || estimate.SiteCount != 101 {
		t.Errorf("%d patients at %d sites, expected 101000 at 101", estimate.PatientCount, estimate.SiteCount)
	}
}

func TestOneOfOneScoresBelowManyAtALowerRate(t *testing.T) {
	sites := append(slices.Repeat([]Counts{newCounts(0, 0, 6, 4)}, 50), newCounts(1, 0, 0, 0))
	estimates := Pool(sites, 2).Estimates
	if estimates[0].Score() >= estimates[1].Score() {
		t.Errorf("1 of 1 scores %v, expected less than the %v of 300 of 500", estimates[0].Score(), estimates[1].Score())
	}
}

func TestCompareWithinSites(t *testing.T) {
	// Therapy 0 is 10 points worse at every site, but goes mostly to the sites with good outcomes.
	sites := slices.Repeat([]Counts{newCounts(70, 30, 8, 2), newCounts(1, 9, 20, 80), newCounts(9, 1, 0, 0)}, 20)
	result := Pool(sites, 2)
	if result.Estimates[0].Mean() <= result.Estimates[1].Mean() {
		t.Fatal("the pooled rates are not reversed")
	}
	requireNear(t, "difference", result.CompareWithinSites(sites, 0, 1).Difference, -0.1, 1e-12)

	disjoint := []Counts{newCounts(5, 5, 0, 0), newCounts(0, 0, 5, 5)}
	if contrast := result.CompareWithinSites(disjoint, 0, 1); contrast.Difference != 0 || !math.IsInf(contrast.Deviation, 1) {
		t.Errorf("contrast without a shared site = %+v, expected 0 with infinite deviation", contrast)
	}
}

func TestResultIsFiniteAndIndependentOfOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sites := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Counts {
			noiseVariance := rapid.Int32Range(0, 3).Draw(t, "noise variance")
			counts := newCounts(rapid.SliceOfN(rapid.Int32Range(-5*noiseVariance, 1<<23), 6, 6).Draw(t, "counts")...)
			counts.NoiseVariance = float64(noiseVariance)
			return counts
		}), 0, 30).Draw(t, "sites")
		result := Pool(sites, 3)
		for _, estimate := range result.Estimates {
			lower, upper := estimate.Interval()
			if !(0 <= lower && lower <= estimate.Score() && estimate.Score() <= upper && upper <= 1 && estimate.Variance() > 0) {
				t.Fatalf("%+v has interval %v to %v and score %v", estimate, lower, upper, estimate.Score())
			}
		}
		if permuted := Pool(rapid.Permutation(sites).Draw(t, "order"), 3); !slices.Equal(permuted.Estimates, result.Estimates) {
			t.Fatalf("estimates %+v change to %+v with the order", result.Estimates, permuted.Estimates)
		}
	})
}

func drawSites(random *rand.Rand, siteCount, therapyCount int) []Counts {
	sites := make([]Counts, siteCount)
	for index := range sites {
		limit, noiseVariance := int32(2)<<random.IntN(13), random.Int32N(4)/3
		for range therapyCount {
			sites[index].Responders = append(sites[index].Responders, random.Int32N(limit)-noiseVariance)
			sites[index].NonResponders = append(sites[index].NonResponders, limit/2+random.Int32N(limit)-noiseVariance)
		}
		sites[index].NoiseVariance = float64(noiseVariance)
	}
	return sites
}

// An answer's rounding would hide most differences in the last bit, so this digest is of the raw
// values. tools/check-exactness.sh runs it for other processors.
func TestUnroundedResultsAreFrozen(t *testing.T) {
	const expected = "98d89a56c2c43df66aa32b6a5f4b6a297cfe35cf63459054307469ff5e030d6f"
	random, hash := rand.New(rand.NewPCG(1, 2)), sha256.New()
	for range 2000 {
		sites := drawSites(random, 1+random.IntN(40), 3)
		result := Pool(sites, 3)
		contrast := result.CompareWithinSites(sites, 0, 1)
		values := []float64{result.PriorMean, result.TauSquared, contrast.Difference, contrast.Deviation}
		for _, estimate := range result.Estimates {
			lower, upper := estimate.Interval()
			values = append(values, estimate.Mean(), estimate.Variance(), estimate.Score(), lower, upper)
		}
		if err := binary.Write(hash, binary.BigEndian, values); err != nil {
			t.Fatal(err)
		}
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != expected {
		t.Errorf("digest = %s, expected %s: saved answers would no longer verify", actual, expected)
	}
}

func BenchmarkPool(b *testing.B) {
	sites := drawSites(rand.New(rand.NewPCG(1, 2)), 400, 12)
	for b.Loop() {
		Pool(sites, 12)
	}
}
