package decision

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
)

func TestRatesAreObservedAndIntervalsCover(t *testing.T) {
	const trialCount = 2000
	random := rand.New(rand.NewPCG(5, 6))
	for _, courseCount := range []int64{5, 15, 53, 1000} {
		for _, rate := range []float64{0.2, 0.72} {
			var coveredCount, rateSum float64
			for range trialCount {
				counts := &therapyCounts{courseCounts: courseCounts{courseCount: courseCount}}
				for range courseCount {
					if random.Float64() < rate {
						counts.successCount++
					}
				}
				f := newFigures(counts, drawVariate(random.Uint64(), 0))
				if rateSum += f.ResponseRate; f.Lower <= rate && rate <= f.Upper {
					coveredCount++
				}
				if f.IsCountOnly != (courseCount < minRateCourses) {
					t.Fatalf("count_only is %v for %d courses", f.IsCountOnly, courseCount)
				}
			}
			if coveredCount < 0.93*trialCount ||
				courseCount >= minRateCourses && math.Abs(rateSum/trialCount-rate) > 0.01 {
				t.Errorf("%d courses at %v: mean rate %v, and %v covered", courseCount, rate, rateSum/trialCount,
					coveredCount/trialCount)
			}
		}
	}
}

func TestLineHasOneOffsetForEveryFinding(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	var first Figures
	for index := range 10 {
		inputs := newInputs(standingEligible)
		setPackets(inputs, borrowedIndex, repeatSite(5, outcomes{{3, 3}})...)
		setPackets(inputs, ownIndex, repeatSite(3, outcomes{{2, 1}})...)
		binary.BigEndian.PutUint64(inputs.Strata[ownIndex].Sites[0].Packet.ReleaseID[:], random.Uint64())
		if shown := decide(t, inputs).Unranked[0].InLine.Figures; index == 0 {
			first = shown
		} else if shown != first {
			t.Fatalf("in_line is %+v for one finding and %+v for another, so their mean has less offset", first, shown)
		}
	}
}

func TestLifeTablesDecideAndGiveCurves(t *testing.T) {
	inputs := newInputs(standingEligible, standingEligible)
	setPackets(inputs, ownIndex, repeatSite(testSiteCount, outcomes{{70, 30}, {70, 30}})...)
	packets := evidence.ListPackets(inputs.Strata[ownIndex].Sites)
	for _, packet := range packets[2:] {
		packet.LifeTable = []evidence.LifeTableRow{
			{AtRisk: [3]int32{100, 90, 70}, Events: [3]int32{10, 20, 7}},
			{AtRisk: [3]int32{100, 90, 70}, Events: [3]int32{10, 20, 50}},
		}
	}
	m := decide(t, inputs)
	assertVerdict(t, m, []string{"a"}, []string{"a", "b"})
	if !hasWarning(m, WarningLifeTablesMissing) || m.Strata[ownIndex].SitesWithoutLifeTable != 2 {
		t.Errorf("warnings %v and strata %+v", m.Warnings, m.Strata)
	}
	for index, expected := range []struct {
		rates        []float64
		medianMonths float64
	}{{[]float64{0.9, 0.7, 0.63}, 0}, {[]float64{0.9, 0.7, 0.2}, 8}} {
		shown := m.Ranking[index].WithFinding
		isNear := func(point CurvePoint, rate float64) bool { return math.Abs(point.Rate-rate) < 0.03 }
		if !slices.EqualFunc(shown.Curve, expected.rates, isNear) || shown.MedianMonths != expected.medianMonths {
			t.Errorf("row %d has %+v, expected %+v", index, shown, expected)
		}
	}
}

func TestLifeTableAndSurvivalOfOneReleaseHaveDifferentOffsets(t *testing.T) {
	inputs := newInputs(standingEligible)
	setPackets(inputs, ownIndex, repeatSite(3, outcomes{{5, 5}})...)
	survivalKey := ListObserved(inputs)[0][0].OffsetKey
	for _, packet := range evidence.ListPackets(inputs.Strata[ownIndex].Sites) {
		packet.LifeTable = []evidence.LifeTableRow{{AtRisk: [3]int32{10, 5, 5}, Events: [3]int32{5}}}
	}
	if ListObserved(inputs)[0][0].OffsetKey == survivalKey {
		t.Error("both have the same offset key")
	}
}
