package version1

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
)

func drawSites(random *rand.Rand, siteCount, therapyCount int) []*evidence.Packet {
	sites := make([]*evidence.Packet, siteCount)
	for index := range sites {
		sites[index] = &evidence.Packet{}
		limit, noiseVariance := int32(2)<<random.IntN(13), random.Int32N(4)/3
		for range therapyCount {
			sites[index].Responders = append(sites[index].Responders, random.Int32N(limit)-noiseVariance)
			sites[index].NonResponders = append(sites[index].NonResponders, limit/2+random.Int32N(limit)-noiseVariance)
		}
		sites[index].NoiseVariance = noiseVariance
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
		result := pooling.Pool(sites, 3)
		contrast := compareWithinSites(&result, sites, 0, 1)
		values := []float64{result.PriorMean, result.TauSquared, contrast.Difference, contrast.Deviation}
		for _, estimate := range result.Estimates {
			lower, upper := estimate.Interval()
			values = append(values, estimate.Mean(), estimate.Variance(), estimate.ComputeLowerQuantile(1), lower, upper)
		}
		if err := binary.Write(hash, binary.BigEndian, values); err != nil {
			t.Fatal(err)
		}
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != expected {
		t.Errorf("digest = %s, expected %s: saved answers would no longer verify", actual, expected)
	}
}
