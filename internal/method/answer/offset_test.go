package answer_test

import (
	"encoding/binary"
	"math"
	"testing"

	"gonum.org/v1/gonum/stat"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// decideWithReleaseID decides on groups, with releaseID in the first site's packet.
func decideWithReleaseID(releaseID uint64, groups ...[]evidence.SiteResult) *answer.Decision {
	inputs := newInputs(stratifiedProfile, groups...)
	binary.BigEndian.PutUint64(inputs.Sites[0].Packet.ReleaseID[:], releaseID)
	return answer.Decide(inputs)
}

func TestOffsetMovesOnlyTheFigures(t *testing.T) {
	sites := newIncluded(30, 4, 1, 1, 4)
	var rates []float64
	for releaseID := range uint64(2000) {
		decision := decideWithReleaseID(releaseID, sites)
		if actual := summarize(decision); actual != "[platinum taxane clear]" {
			t.Fatalf("decision = %s with release id %d", actual, releaseID)
		}
		rates = append(rates, decision.Frozen.Ranking[0].ResponseRate)
	}
	// The prior pulls the rate from 0.8 by at most 0.012. The offset has a deviation of 0.016, and rounding to 0.05 one of 0.014.
	if mean, deviation := stat.MeanStdDev(rates, nil); math.Abs(mean-0.797) > 0.005 || math.Abs(deviation-0.02) > 0.004 {
		t.Errorf("shown rates have mean %v and standard deviation %v, expected 0.797 and 0.02", mean, deviation)
	}
}

func TestOffsetPutsNoRivalAboveTheLeader(t *testing.T) {
	for releaseID := range uint64(200) {
		if ranking := decideWithReleaseID(releaseID, newIncluded(10, 6, 4, 6, 4, 0, 0, 1, 9)).Frozen.Ranking; ranking[1].ResponseRate > ranking[0].ResponseRate {
			t.Fatalf("ranking = %+v", ranking)
		}
	}
}

func TestPacketWithoutTheTherapyDoesNotRedrawItsOffset(t *testing.T) {
	taxaneOnly, sites, offline := newIncluded(1, 0, 0, 1, 4), newIncluded(20, 4, 1, 1, 4), newUnheard(1, evidence.ReasonOffline, 4)
	platinumEntries, taxaneEntries := map[answer.Row]bool{}, map[answer.Row]bool{}
	for releaseID := range uint64(20) {
		ranking := decideWithReleaseID(releaseID, taxaneOnly, sites, offline).Frozen.Ranking
		platinumEntries[ranking[0]], taxaneEntries[ranking[1]] = true, true
	}
	if len(platinumEntries) != 1 || len(taxaneEntries) < 3 {
		t.Errorf("platinum has %d distinct entries and taxane %d, expected 1 and at least 3", len(platinumEntries), len(taxaneEntries))
	}
}
