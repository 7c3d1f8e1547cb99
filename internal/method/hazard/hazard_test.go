package hazard

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat/distuv"
)

func TestApproximationsMatchTheLibraries(t *testing.T) {
	for value := 1e-4; value < 1e4; value *= 1.7 {
		if actual := ComputeLog(value); math.Abs(actual-math.Log(value)) > 1e-7 {
			t.Errorf("ComputeLog(%v) = %v, expected %v", value, actual, math.Log(value))
		}
	}
	for alpha := 0.0005; alpha <= 0.5; alpha *= 1.5 {
		actual, expected := ComputeCriticalZ(alpha), -distuv.UnitNormal.Quantile(alpha)
		if math.Abs(actual-expected) > 0.00045 {
			t.Errorf("ComputeCriticalZ(%v) = %v, expected %v", alpha, actual, expected)
		}
	}
}

// newBinaryTable returns a table with the courses and the events of each therapy.
func newBinaryTable(counts ...[2]int32) *Table {
	table := &Table{}
	for therapy, count := range counts {
		table.Entries = append(table.Entries,
			Entry{Therapy: int32(therapy), AtRisk: [3]int32{count[0]}, Events: [3]int32{count[1]}})
	}
	return table
}

func estimateRatio(tables ...*Table) float64 {
	totals := make(Totals, 2)
	for _, table := range tables {
		totals.AddTable(table)
	}
	cells := totals.EstimateCells()
	return math.Exp(cells[0].Estimate - cells[1].Estimate)
}

func TestTotalsAreIndependentOfOrderAndGrouping(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var tables []*Table
	for range 50 {
		first, second := random.Int32N(200), random.Int32N(20)
		tables = append(tables, newBinaryTable([2]int32{first, random.Int32N(first + 1)}, [2]int32{second, second / 3}))
	}
	inOrder, groups := make(Totals, 2), [2]Totals{make(Totals, 2), make(Totals, 2)}
	for index := range tables {
		inOrder.AddTable(tables[index])
		groups[index%2].AddTable(tables[len(tables)-1-index])
	}
	if groups[0].Add(groups[1]); !slices.Equal(inOrder, groups[0]) {
		t.Errorf("totals %v in order, and %v in two reversed groups", inOrder, groups[0])
	}
}

func TestSiteLevelsDoNotConfoundTheRatio(t *testing.T) {
	// The summed counts have 26% and 74% of events.
	ratio := estimateRatio(newBinaryTable([2]int32{450, 90}, [2]int32{50, 10}),
		newBinaryTable([2]int32{50, 40}, [2]int32{450, 360}))
	if math.Abs(ratio-1) > 0.02 {
		t.Errorf("the ratio of equal therapies is %v", ratio)
	}
}

func TestSmallSitesAreComparedWithEachOther(t *testing.T) {
	tables := slices.Repeat([]*Table{newBinaryTable([2]int32{4, 1}, [2]int32{}),
		newBinaryTable([2]int32{}, [2]int32{4, 3})}, 20)
	if ratio := estimateRatio(tables...); ratio > 0.33 {
		t.Errorf("the ratio of 25%% against 75%% of events is %v, although no site has both therapies", ratio)
	}
}

func TestOneSiteCannotOutweighManyOthers(t *testing.T) {
	tables := slices.Repeat([]*Table{newBinaryTable([2]int32{100, 30}, [2]int32{100, 60})}, 10)
	if ratio := estimateRatio(append(tables, newBinaryTable([2]int32{1e6, 6e5}, [2]int32{1e6, 3e5}))...); ratio > 0.6 {
		t.Errorf("the ratio is %v with one large opposing site, and %v without it", ratio, estimateRatio(tables...))
	}
}

// The reference has one parameter for each level, effect and interaction, and inverts the whole matrix.
func TestFitEqualsTheDensePosterior(t *testing.T) {
	const stratumCount, therapyCount = 3, 4
	const size = stratumCount + therapyCount + stratumCount*therapyCount
	random, priorVariances := rand.New(rand.NewPCG(3, 4)), []float64{4, 0.16, 0.16, 0.16}
	strata := []Stratum{{nil, 0.01, 0.7}, {nil, 0.01, 0.3}, {nil, 0.1225, 0}}
	information, scores := mat.NewDense(size, size, nil), mat.NewVecDense(size, nil)
	terms, contrast := []Term{{1, 1}, {0, -0.25}, {3, -0.75}}, mat.NewVecDense(size, nil)
	getInteraction := func(g, therapy int) int { return stratumCount + therapyCount + g*therapyCount + therapy }
	for therapy, variance := range priorVariances {
		information.Set(stratumCount+therapy, stratumCount+therapy, 1/variance)
	}
	for g := range strata {
		information.Set(g, g, levelPrecision)
		for therapy := range therapyCount {
			cell := Cell{random.NormFloat64(), float64(random.IntN(4) * 20)}
			strata[g].Cells = append(strata[g].Cells, cell)
			information.Set(getInteraction(g, therapy), getInteraction(g, therapy), 1/strata[g].InteractionVariance)
			design := mat.NewVecDense(size, nil)
			for _, index := range []int{g, stratumCount + therapy, getInteraction(g, therapy)} {
				design.SetVec(index, 1)
			}
			information.RankOne(information, cell.Precision, design, design)
			scores.AddScaledVec(scores, cell.Precision*cell.Estimate, design)
		}
		for _, term := range terms {
			contrast.SetVec(stratumCount+term.Therapy, term.Weight)
			contrast.SetVec(getInteraction(g, term.Therapy), term.Weight*strata[g].TargetWeight)
		}
	}
	var covariance mat.Dense
	if err := covariance.Inverse(information); err != nil {
		t.Fatal(err)
	}
	expected := Contrast{mat.Inner(contrast, &covariance, scores), mat.Inner(contrast, &covariance, contrast)}
	actual := NewFit(strata, priorVariances).ComputeContrast(terms, 0)
	if math.Abs(actual.Mean-expected.Mean) > 1e-9 || math.Abs(actual.Variance-expected.Variance) > 1e-9 {
		t.Errorf("contrast %+v, expected %+v", actual, expected)
	}
}
