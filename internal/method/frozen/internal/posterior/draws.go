package posterior

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// drawSet has one bit for each posterior draw.
type drawSet [drawCount / 64]uint64

func (s drawSet) computeUnion(other drawSet) drawSet {
	for index, word := range other {
		s[index] |= word
	}
	return s
}

func (s drawSet) countDraws() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// variateRow holds a value for each draw of the first half. The second half negates the variates of the first.
type variateRow [drawCount / 2]float64

// getVariates returns a fixed row of nearly normal variates for each therapy. Each is the sum of 12 values of a linear congruential generator.
var getVariates = sync.OnceValue(func() []variateRow {
	table, state := make([]variateRow, document.MaxTherapyCount), uint64(0)
	for therapy := range table {
		row := table[therapy][:]
		for draw := range row {
			for range 12 {
				state = state*6364136223846793005 + 1442695040888963407
				row[draw] += float64(state>>48) - 32767.5
			}
		}
		deviation := math.Sqrt(computeDot(row, row) / float64(len(row)))
		for draw := range row {
			row[draw] /= deviation
		}
	}
	return table
})

// deviationRow is the sum of the variates of therapies, each times its factor.
type deviationRow struct {
	therapies []int
	factors   []float64
	sums      variateRow
}

// drawWorkspace holds the last deviationRow of each therapy. Most completions
// of an answer move only the means, and so find their rows already computed.
type drawWorkspace struct {
	rows [document.MaxTherapyCount]*deviationRow
	// factor is scratch space of drawDeviations.
	factor matrix
}

var drawWorkspaces = sync.Pool{New: func() any { return new(drawWorkspace) }}

// sumVariates returns the deviations of the last of therapies. They are valid until the next call for that therapy.
func (w *drawWorkspace) sumVariates(therapies []int, factors []float64) *variateRow {
	therapy, variates := therapies[len(therapies)-1], getVariates()
	if w.rows[therapy] == nil {
		w.rows[therapy] = new(deviationRow)
	}
	row := w.rows[therapy]
	if slices.Equal(row.therapies, therapies) && slices.Equal(row.factors, factors) {
		return &row.sums
	}
	row.therapies, row.factors = append(row.therapies[:0], therapies...), append(row.factors[:0], factors...)
	sums, column := &row.sums, 0
	clear(sums[:])
	// Three columns share a pass. The order of the additions is that of the columns.
	for ; column+3 <= len(factors); column += 3 {
		first, second, third := &variates[therapies[column]], &variates[therapies[column+1]], &variates[therapies[column+2]]
		a, b, c := factors[column], factors[column+1], factors[column+2]
		for draw := range sums {
			sums[draw] = sums[draw] + float64(a*first[draw]) + float64(b*second[draw]) + float64(c*third[draw])
		}
	}
	for ; column < len(factors); column++ {
		factor := factors[column]
		for draw, variate := range &variates[therapies[column]] {
			sums[draw] += float64(factor * variate)
		}
	}
	return sums
}

// drawDeviations returns the deviations of the log odds of each of contenders from their mean. They are among rivals, in the same order.
// A therapy keeps its variates whatever its rank, so that a small change of the posterior changes few draws.
func (p *Posterior) drawDeviations(workspace *drawWorkspace, rivals, contenders []int) []*variateRow {
	if len(workspace.factor) < len(rivals) {
		workspace.factor = newMatrix(len(rivals), len(rivals))
	}
	factor := workspace.factor[:len(rivals)]
	for index, therapy := range rivals {
		for column, other := range rivals[:index+1] {
			factor[index][column] = p.getSelectionCovariance(therapy, other)
		}
	}
	factor.factorize(epsilon)
	deviations := make([]*variateRow, len(contenders))
	for index, therapy := range contenders {
		row := slices.Index(rivals, therapy)
		deviations[index] = workspace.sumVariates(rivals[:row+1], factor[row][:row+1])
	}
	return deviations
}

// findNearBestDraws returns, by therapy, the draws in which it is within Margin of the best of rivals. best is the rival with the highest rate.
func (p *Posterior) findNearBestDraws(rivals []int, best int) []drawSet {
	contenders := slices.DeleteFunc(slices.Clone(rivals), func(therapy int) bool {
		return p.Estimates[best].LogOdds-p.Estimates[therapy].LogOdds > contenderZ*p.computePairDeviation(best, therapy)
	})
	sets := make([]drawSet, len(p.Estimates))
	if len(contenders) == 1 {
		for index := range sets[best] {
			sets[best][index] = math.MaxUint64
		}
		return sets
	}
	workspace := drawWorkspaces.Get().(*drawWorkspace)
	defer drawWorkspaces.Put(workspace)
	deviations, margin := p.drawDeviations(workspace, rivals, contenders), Margin/computeOutcomeVariance(p.Estimates[best].Rate)
	// These hold the negated highest log odds of each half, because min is cheaper than max.
	var firstHalf, secondHalf variateRow
	getNegatedMean, last := func(index int) float64 { return -p.Estimates[contenders[index]].LogOdds }, len(contenders)-1
	negatedMean := getNegatedMean(0)
	for draw, deviation := range deviations[0] {
		firstHalf[draw], secondHalf[draw] = negatedMean-deviation, negatedMean+deviation
	}
	for index := 1; index < last; index++ {
		negatedMean = getNegatedMean(index)
		for draw, deviation := range deviations[index] {
			firstHalf[draw], secondHalf[draw] = min(firstHalf[draw], negatedMean-deviation), min(secondHalf[draw], negatedMean+deviation)
		}
	}
	// The last pass leaves the log odds that are near the best.
	negatedMean = getNegatedMean(last)
	for draw, deviation := range deviations[last] {
		firstHalf[draw], secondHalf[draw] = -margin-min(firstHalf[draw], negatedMean-deviation), -margin-min(secondHalf[draw], negatedMean+deviation)
	}
	const wordCount = len(variateRow{}) / 64
	for index, therapy := range contenders {
		mean, row := p.Estimates[therapy].LogOdds, deviations[index]
		for word := range wordCount {
			var firstBits, secondBits uint64
			values, first, second := (*[64]float64)(row[64*word:]), (*[64]float64)(firstHalf[64*word:]), (*[64]float64)(secondHalf[64*word:])
			for draw := 63; draw >= 0; draw-- {
				firstBits = 2*firstBits + convertToBit(mean+values[draw] >= first[draw])
				secondBits = 2*secondBits + convertToBit(mean-values[draw] >= second[draw])
			}
			sets[therapy][word], sets[therapy][wordCount+word] = firstBits, secondBits
		}
	}
	return sets
}

func convertToBit(isSet bool) (bit uint64) {
	if isSet {
		bit = 1
	}
	return bit
}
