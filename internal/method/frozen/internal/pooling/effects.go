package pooling

// solveEffects returns each therapy's advantage over the average one. It overwrites scores.
//
// The equations take a difference of rates to be the same in all strata, but it is smaller where prognoses are poor.
// Each further solution therefore removes what the previous one's odds ratios explain in the patients that two therapies share.
// The first solution keeps a part of the pooled rates' confounding, so it replaces them as the prior mean. See journal/stricter-leader.md.
func (f *Fit) solveEffects(precision, scores, rates []float64) []float64 {
	therapyCount := len(scores)
	effects := make([]float64, therapyCount)
	solveEquations := func(rightSide []float64) {
		for therapy := range effects {
			effects[therapy] = computeDotProduct(f.covariance[therapy*therapyCount:], rightSide)
		}
		meanEffect := f.computeCourseMean(effects)
		for therapy := range effects {
			effects[therapy] -= meanEffect
		}
	}
	solveEquations(scores)
	var baselines, corrected [maxTherapyCount]float64
	for therapy, effect := range effects {
		scores[therapy] += float64(PooledPrecision * (effect - f.Estimates[therapy].Pooled.Mean()))
	}
	meanRate := f.computeCourseMean(rates)
	for range CorrectionCount {
		for therapy, effect := range effects {
			baselines[therapy], corrected[therapy] = rates[therapy]-effect, scores[therapy]
		}
		for first := range therapyCount {
			for second := range first {
				// The shared patients differ from the average by the case mix of both therapies.
				difference := standardizeRate(rates[first], meanRate, baselines[second]) - standardizeRate(rates[second], meanRate, baselines[first])
				correction := float64(precision[first*therapyCount+second] * (difference - (effects[first] - effects[second])))
				corrected[first] += correction
				corrected[second] -= correction
			}
		}
		solveEquations(corrected[:therapyCount])
	}
	return effects
}

// computeCourseMean weights each therapy's value by its effective count.
func (f *Fit) computeCourseMean(values []float64) float64 {
	return f.computeWeightedMean(func(therapy int) float64 {
		return float64(f.Estimates[therapy].Pooled.EffectiveCount * values[therapy])
	})
}

// standardizeRate carries ownRate from patients in whom the average therapy has the rate baseline to those in whom it has
// targetBaseline. It keeps the odds ratio.
func standardizeRate(ownRate, baseline, targetBaseline float64) float64 {
	baseline, targetBaseline = clamp(baseline, MinWorkingRate, MaxWorkingRate), clamp(targetBaseline, MinWorkingRate, MaxWorkingRate)
	success := float64(float64(ownRate*targetBaseline) * (1 - baseline))
	return success / (success + float64(float64((1-ownRate)*(1-targetBaseline))*baseline))
}
