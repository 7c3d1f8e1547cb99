package evaluation

import (
	"maps"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
)

// interval is a response rate with its 95% interval.
type interval struct{ rate, lower, upper float64 }

// sample is one site's counts for one therapy.
type sample struct{ responders, nonResponders float64 }

// listSamples returns the sites' counts for therapy. The baselines have no model of noise, so
// negative counts become 0.
func listSamples(sites []*evidence.Packet, therapy int) []sample {
	var samples []sample
	for _, site := range sites {
		s := sample{float64(max(site.Responders[therapy], 0)), float64(max(site.NonResponders[therapy], 0))}
		if s.responders+s.nonResponders > 0 {
			samples = append(samples, s)
		}
	}
	return samples
}

// poolInverseVariance is the DerSimonian-Laird estimate on log odds, with 0.5 added to both counts
// of a site that has a zero.
func poolInverseVariance(samples []sample) interval {
	logOdds, variances := make([]float64, len(samples)), make([]float64, len(samples))
	for index, s := range samples {
		if s.responders == 0 || s.nonResponders == 0 {
			s = sample{s.responders + 0.5, s.nonResponders + 0.5}
		}
		logOdds[index], variances[index] = math.Log(s.responders/s.nonResponders), 1/s.responders+1/s.nonResponders
	}
	computeWeightedMean := func(tauSquared float64) (mean, weightSum float64) {
		for index, variance := range variances {
			mean += logOdds[index] / (variance + tauSquared)
			weightSum += 1 / (variance + tauSquared)
		}
		return mean / weightSum, weightSum
	}
	mean, weightSum := computeWeightedMean(0)
	var cochranQ, squaredWeightSum float64
	for index, variance := range variances {
		cochranQ += (logOdds[index] - mean) * (logOdds[index] - mean) / variance
		squaredWeightSum += 1 / (variance * variance)
	}
	if len(samples) > 1 {
		mean, weightSum = computeWeightedMean(max(0, (cochranQ-float64(len(samples)-1))/(weightSum-squaredWeightSum/weightSum)))
	}
	margin := inspect.IntervalZ / math.Sqrt(weightSum)
	return interval{computeRate(mean), computeRate(mean - margin), computeRate(mean + margin)}
}

// poolSummedCounts treats all sites as one sample, with the Jeffreys interval.
func poolSummedCounts(samples []sample) interval {
	var total sample
	for _, s := range samples {
		total = sample{total.responders + s.responders, total.nonResponders + s.nonResponders}
	}
	posterior := distuv.Beta{Alpha: total.responders + 0.5, Beta: total.nonResponders + 0.5}
	return interval{total.responders / (total.responders + total.nonResponders), posterior.Quantile(0.025), posterior.Quantile(0.975)}
}

// poolHierarchical integrates the exact beta-binomial likelihood on a grid, with a uniform prior
// on the mean rate and a log-uniform prior from 2 to 2,048 on the concentration.
func poolHierarchical(samples []sample) interval {
	const gridSize, concentrationCount = 60, 11
	// The likelihood factors into terms of the responders, the non-responders and their sum.
	responders, nonResponders, totals := map[float64]float64{}, map[float64]float64{}, map[float64]float64{}
	for _, s := range samples {
		responders[s.responders]++
		nonResponders[s.nonResponders]++
		totals[s.responders+s.nonResponders]++
	}
	responderTerm, nonResponderTerm, totalTerm := newRisingFactorialSum(responders), newRisingFactorialSum(nonResponders), newRisingFactorialSum(totals)

	// The first pass locates the posterior, and the second resolves it.
	lower, upper := 0.0, 1.0
	var result interval
	for range 2 {
		step := (upper - lower) / gridSize
		logDensities := make([]float64, gridSize)
		var terms [concentrationCount]float64
		for index := range logDensities {
			mean := lower + (float64(index)+0.5)*step
			for level := range terms {
				concentration := math.Ldexp(2, level)
				terms[level] = responderTerm(mean*concentration) + nonResponderTerm((1-mean)*concentration) - totalTerm(concentration)
			}
			logDensities[index] = floats.LogSumExp(terms[:])
		}
		logTotal := floats.LogSumExp(logDensities)
		masses, mean := make([]float64, gridSize), 0.0
		for index := range masses {
			masses[index] = math.Exp(logDensities[index] - logTotal)
			mean += masses[index] * (lower + (float64(index)+0.5)*step)
		}
		cumulative, start := accumulate(masses), lower
		findQuantile := func(probability float64) float64 {
			index, _ := slices.BinarySearch(cumulative, probability)
			return start + step*(float64(index+1)-(cumulative[index]-probability)/masses[index])
		}
		result = interval{mean, findQuantile(0.025), findQuantile(0.975)}
		lower, upper = max(0, findQuantile(1e-5)-step), min(1, findQuantile(1-1e-5)+step)
	}
	return result
}

// newRisingFactorialSum returns x → Σ frequency·log(Γ(x+count)/Γ(x)) over the counts.
func newRisingFactorialSum(frequencyByCount map[float64]float64) func(x float64) float64 {
	counts := slices.Sorted(maps.Keys(frequencyByCount))
	frequencies := make([]float64, len(counts))
	for index, count := range counts {
		frequencies[index] = frequencyByCount[count]
	}
	return func(x float64) float64 {
		base, _ := math.Lgamma(x)
		sum := 0.0
		for index, count := range counts {
			term, _ := math.Lgamma(x + count)
			sum += frequencies[index] * (term - base)
		}
		return sum
	}
}

// listRankable returns the therapies with enough evidence to be ranked.
func listRankable(pooled *inspect.PooledResult) []int {
	var rankable []int
	for therapy := range pooled.Estimates {
		if estimate := &pooled.Estimates[therapy]; estimate.EffectiveCount >= 5 && estimate.SiteCount >= 2 {
			rankable = append(rankable, therapy)
		}
	}
	return rankable
}
