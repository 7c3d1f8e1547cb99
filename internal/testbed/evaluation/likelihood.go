package evaluation

import (
	"math"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"
)

// An observer has two unknowns besides the outcomes in each series of answers: the level of the exact
// rate, and the variate that the target's site adds to the outage offset. It integrates over a grid of each.
const (
	levelCount, variateCount = 128, 64
	// maxVariate is the limit of pooling.DrawOffsetVariate.
	maxVariate = 3.47
	// minProbability allows for the error of the observer's linear model.
	minProbability = 1e-4
)

// variateRow holds a value for each point of the grid of variates.
type variateRow [variateCount]float64

func getVariate(index int) float64 { return maxVariate * (2*float64(index)/(variateCount-1) - 1) }

// integrateVariate returns the log of the mean of the likelihoods whose logs are in r, up to a constant.
func (r *variateRow) integrateVariate() float64 {
	var terms variateRow
	for index, logLikelihood := range r {
		terms[index] = logLikelihood + distuv.UnitNormal.LogProb(getVariate(index))
	}
	return floats.LogSumExp(terms[:])
}

// shiftLikelihood holds the probabilities of the answers of one series, by the difference of a candidate level from the true one.
type shiftLikelihood struct {
	radius float64
	// trueVariate is that of the target's site.
	trueVariate float64
	with        [levelCount]float64
	without     [variateCount][levelCount]float64
}

func newShiftLikelihood(with []observation, radius, trueVariate float64) *shiftLikelihood {
	l := &shiftLikelihood{radius: radius, trueVariate: trueVariate}
	for level := range levelCount {
		product := 1.0
		for _, o := range with {
			product *= o.computeProbability(l.getDifference(level))
		}
		l.with[level] = product
		for variate := range variateCount {
			l.without[variate][level] = 1
		}
	}
	floats.Scale(1/floats.Max(l.with[:]), l.with[:])
	return l
}

func (l *shiftLikelihood) getStep() float64 { return 2 * l.radius / (levelCount - 1) }

func (l *shiftLikelihood) getDifference(level int) float64 {
	return float64(level)*l.getStep() - l.radius
}

// addWithout adds an answer without the target. getProbability takes the index of a level, and the difference of a variate from the true one.
func (l *shiftLikelihood) addWithout(getProbability func(level int, variateDifference float64) float64) {
	for variate := range l.without {
		variateDifference := getVariate(variate) - l.trueVariate
		for level := range l.without[variate] {
			l.without[variate][level] *= getProbability(level, variateDifference)
		}
	}
}

// addObservationWithout is addWithout for o. It interpolates a table that extends the levels by their range on each side.
func (l *shiftLikelihood) addObservationWithout(o observation) {
	var table [3 * levelCount]float64
	for index := range table {
		table[index] = o.computeProbability(l.getDifference(index - levelCount))
	}
	levelsPerVariate := o.variateSlope / l.getStep()
	l.addWithout(func(level int, variateDifference float64) float64 {
		return interpolate(table[:], float64(levelCount+level)+levelsPerVariate*variateDifference)
	})
}

// interpolate returns the value at position, which it limits to the indexes of values.
func interpolate(values []float64, position float64) float64 {
	position = min(max(position, 0), float64(len(values)-2))
	index := int(position)
	return values[index] + (position-float64(index))*(values[index+1]-values[index])
}

// addLogLikelihoods adds to sums the log likelihood, up to a constant, that the rates with
// the target are higher than they truly are by shift, relative to those without it.
func (l *shiftLikelihood) addLogLikelihoods(sums *variateRow, shift float64) {
	var with [levelCount]float64
	for level := range with {
		// Interpolated logarithms would lose probability at every shift but the true one, which is 0, and so reveal it.
		with[level] = interpolate(l.with[:], float64(level)+shift/l.getStep())
	}
	for variate := range sums {
		sums[variate] += math.Log(max(floats.Dot(with[:], l.without[variate][:]), math.SmallestNonzeroFloat64))
	}
}
