package answer_test

import (
	"encoding/binary"
	"math"
	"slices"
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

func TestOffsetMovesOnlyTheFiguresOfIncompleteAnswers(t *testing.T) {
	sites := newIncluded(20, 4, 1, 1, 4)
	complete := decideWithReleaseID(0, sites)
	var offsets []float64
	for releaseID := range uint64(2000) {
		if actual := decideWithReleaseID(releaseID, sites, newUnheard(1, evidence.ReasonOffline, 0)); !slices.Equal(actual.Ranking, complete.Ranking) {
			t.Fatalf("ranking = %+v with every holder heard, expected %+v", actual.Ranking, complete.Ranking)
		}
		incomplete := decideWithReleaseID(releaseID, sites, newUnheard(1, evidence.ReasonOffline, 4))
		offset := incomplete.Ranking[0].ResponseRate - complete.Ranking[0].ResponseRate
		if summarize(incomplete) != summarize(complete) || math.Abs(offset) > 0.0701 {
			t.Fatalf("decision = %s with offset %v, expected %s and at most 0.07", summarize(incomplete), offset, summarize(complete))
		}
		offsets = append(offsets, offset)
	}
	if mean, deviation := stat.MeanStdDev(offsets, nil); math.Abs(mean) > 0.005 || math.Abs(deviation-0.02) > 0.002 {
		t.Errorf("offsets have mean %v and standard deviation %v, expected 0 and 0.02", mean, deviation)
	}
}

func TestPacketWithoutTheTherapyDoesNotRedrawItsOffset(t *testing.T) {
	taxaneOnly, sites, offline := newIncluded(1, 0, 0, 1, 4), newIncluded(20, 4, 1, 1, 4), newUnheard(1, evidence.ReasonOffline, 4)
	platinumEntries, taxaneEntries := map[answer.RankedTherapy]bool{}, map[answer.RankedTherapy]bool{}
	for releaseID := range uint64(20) {
		ranking := decideWithReleaseID(releaseID, taxaneOnly, sites, offline).Ranking
		platinumEntries[ranking[0]], taxaneEntries[ranking[1]] = true, true
	}
	if len(platinumEntries) != 1 || len(taxaneEntries) < 5 {
		t.Errorf("platinum has %d distinct entries and taxane %d, expected 1 and at least 5", len(platinumEntries), len(taxaneEntries))
	}
}
