package answer_test

import (
	"math/rand/v2"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// Sizes span five orders of magnitude, and the heard sites say nothing about the others.
func TestStatedCoverageNeverExceedsTheTrueOne(t *testing.T) {
	random, figuresCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 3000 {
		var sites []evidence.SiteResult
		var heardCount, patientCount float64
		for range 5 + random.IntN(30) {
			count := 3 + random.Int32N(1<<random.IntN(18))
			if patientCount += float64(count); random.IntN(10) == 0 {
				reason := []evidence.Reason{evidence.ReasonOffline, evidence.ReasonLate, evidence.ReasonPaused}[random.IntN(3)]
				sites = append(sites, newUnheard(1, reason, count+random.Int32N(1+count/4))...)
			} else {
				sites, heardCount = append(sites, newIncluded(1, count/2, 0, 0, count-count/2)...), heardCount+float64(count)
			}
		}
		decision := answer.Decide(newLungInputs(sites))
		if share := heardCount / patientCount; decision.EvidenceCoverage > share || decision.HasFigures() && share < 0.9 {
			t.Fatalf("outcome %+v at a true coverage of %v", decision.Frozen.Outcome, share)
		}
		if decision.HasFigures() && heardCount < patientCount {
			figuresCount++
		}
	}
	if figuresCount < 500 {
		t.Errorf("%d incomplete answers have figures, expected at least 500", figuresCount)
	}
}
