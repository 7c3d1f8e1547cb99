package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
)

func TestGuardCheckerAgreesWithAComparisonOfAllPairs(t *testing.T) {
	random, countsByResult := rand.New(rand.NewPCG(1, 0)), map[bool]int{}
	for range 200 {
		var checker guardChecker
		var accepted []*roaring.Bitmap
		for range 30 {
			patients := roaring.New()
			for _, patient := range random.Perm(10)[:3+random.IntN(6)] {
				patients.AddInt(patient)
			}
			isNear := slices.ContainsFunc(accepted, func(other *roaring.Bitmap) bool {
				distance := roaring.Xor(patients, other).GetCardinality()
				return distance == 1 || distance == 2
			})
			if err := checker.addPacket("profile", patients); (err != nil) != isNear {
				t.Fatalf("adding %v to %v returned %v", patients, accepted, err)
			}
			if countsByResult[isNear]++; !isNear {
				accepted = append(accepted, patients)
			}
		}
	}
	if min(countsByResult[true], countsByResult[false]) < 1000 {
		t.Errorf("the counts of near and distant packets are %v, expected over 1000 of each", countsByResult)
	}
}
