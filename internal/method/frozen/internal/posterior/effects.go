package posterior

// effectFit is Laplace's approximation to the posterior of the levels and the confounded effects, each of which is an effect plus a shift.
type effectFit struct {
	*model
	shifts *shiftFit
	// effectVariance and interactionVariance are the prior variances of an ordinary effect and interaction.
	// effectTails and interactionTails add to them for each therapy and cell, by how much it stands out.
	effectVariance, interactionVariance float64
	effectTails                         []float64
	interactionTails                    matrix
	// tailErrors holds the mean squared error that each effect has if it does not stand out after all.
	tailErrors []float64
	// responses holds the working log odds of the cells less levelMean, and variances their sampling variances.
	// precisions also allows for the interactions. An empty cell has 0 in all three.
	responses, variances, precisions matrix
	// The prior of the confounded effects has the precision priorPrecision, whose product with its mean is priorScore.
	priorPrecision     matrix
	priorScore         []float64
	priorLogLikelihood float64
	// factor is the Cholesky factor of the posterior precision. Like solution, it has the therapies and then the groups.
	factor   matrix
	solution []float64
	// inverseColumns is scratch space of setEffectPrior.
	inverseColumns matrix
}

// fitEffects estimates both variances, and then takes Newton steps on m.logOdds.
func fitEffects(m *model, shifts *shiftFit) *effectFit {
	size := len(m.therapies) + len(m.groups)
	f := &effectFit{
		model: m, shifts: shifts, responses: m.newCellMatrix(), variances: m.newCellMatrix(), precisions: m.newCellMatrix(),
		effectTails: m.newVector(len(m.therapies)), tailErrors: m.newVector(len(m.therapies)), interactionTails: m.newCellMatrix(),
		priorScore: m.newVector(len(m.therapies)), factor: m.newMatrix(size, size), solution: m.newVector(size),
		priorPrecision: m.newMatrix(len(m.therapies), len(m.therapies)), inverseColumns: m.newMatrix(len(m.therapies), len(m.therapies)),
	}
	if len(m.groups) > 1 {
		f.interactionVariance = f.estimateInteractionVariance()
	}
	f.linearizeCells()
	f.effectVariance = estimateVariance(effectGrid, func(variance float64) float64 {
		f.setEffectPrior(variance)
		return f.computeLogLikelihood(f.interactionVariance)
	})
	f.estimateTails()
	f.setEffectPrior(f.effectVariance)
	for range iterationCount {
		f.linearizeCells()
		f.factorizeSystem(f.interactionVariance)
		f.updateLogOdds()
	}
	return f
}

// estimateInteractionVariance leaves out the remainder. It holds patients of the same types as the other groups, so it would seem to confirm them.
func (f *effectFit) estimateInteractionVariance() float64 {
	f.linearizeCells()
	if f.hasRemainder() {
		clear(f.variances[0])
	}
	f.setEffectPrior(1)
	return estimateVariance(interactionGrid, func(variance float64) float64 {
		logLikelihood, cellTerms := f.computeLogLikelihood(variance), 0.0
		for group, precisions := range f.precisions {
			for index, precision := range precisions {
				if response := f.responses[group][index]; precision > 0 {
					cellTerms += ComputeLog(precision) - float64(precision*response*response)
				}
			}
		}
		return logLikelihood + float64(cellTerms/2)
	})
}

// estimateTails gives the priors heavy tails. Under normal ones, many similar therapies would pull an outstanding one down to their rate.
func (f *effectFit) estimateTails() {
	f.setEffectPrior(f.effectVariance)
	f.factorizeSystem(f.interactionVariance)
	f.factor.solveUpper(f.solution)
	vector := f.newVector(len(f.solution))
	for index, row := range f.priorPrecision {
		clear(vector)
		copy(vector, row)
		score, information := computeDot(row, f.solution)-f.priorScore[index], f.computeInformation(row[index], vector)
		tail := estimateTail(score, information)
		change := tail * score * (1 - float64(f.effectVariance*information)) / (1 + float64(tail*information))
		f.effectTails[index], f.tailErrors[index] = tail, (1-float64(tail/(tailDeviation*tailDeviation)))*change*change
	}
	for group, precisions := range f.precisions {
		// A cell of the remainder stands out by its mix of cancer types, which is no effect.
		if len(f.groups) == 1 || f.groups[group].cancerType == "" {
			continue
		}
		level := len(f.therapies) + group
		for index, precision := range precisions {
			if precision > 0 {
				clear(vector)
				vector[index], vector[level] = precision, precision
				residual := f.responses[group][index] - f.solution[level] - f.solution[index]
				f.interactionTails[group][index] = estimateTail(precision*residual, f.computeInformation(precision, vector))
			}
		}
	}
}

// computeInformation returns precision less the posterior variance of the product of vector and solution. It overwrites vector.
func (f *effectFit) computeInformation(precision float64, vector []float64) float64 {
	f.factor.solveLower(vector)
	return max(precision-computeDot(vector, vector), 0)
}

// estimateTail returns the further variance of one term of the model. score and information
// are the first derivative of the log marginal likelihood by the term's mean, and the negated second.
func estimateTail(score, information float64) float64 {
	return estimateVariance(tailGrid, func(variance float64) float64 {
		ratio := 1 + float64(variance*information)
		return float64((variance*score*score/ratio - ComputeLog(ratio)) / 2)
	})
}

func (f *effectFit) getInteractionVariance(group, index int) float64 {
	return f.interactionVariance + f.interactionTails[group][index]
}

func (f *effectFit) linearizeCells() {
	for group, sizes := range f.sizes {
		for index, size := range sizes {
			if size > 0 {
				rate := ComputeRate(f.logOdds[group][index])
				variance := computeOutcomeVariance(rate)
				f.responses[group][index] = f.logOdds[group][index] + (f.rates[group][index]-rate)/variance - levelMean
				f.variances[group][index] = 1 / (size * variance)
			}
		}
	}
}

func (f *effectFit) setEffectPrior(effectVariance float64) {
	factor := f.factor[:len(f.therapies)]
	for index, row := range f.shifts.covariance {
		copy(factor[index], row)
		factor[index][index] += effectVariance + f.effectTails[index]
	}
	factor.factorize(effectVariance)
	factor.computeInverse(f.priorPrecision, f.inverseColumns)
	for index, row := range f.priorPrecision {
		f.priorScore[index] = computeDot(row, f.shifts.means)
	}
	f.priorLogLikelihood = -factor.computeLogDeterminant() - float64(computeDot(f.priorScore, f.shifts.means)/2)
}

// factorizeSystem sets precisions and factor, and solution to the transpose of factor times the posterior mean.
func (f *effectFit) factorizeSystem(interactionVariance float64) {
	clear(f.solution)
	copy(f.solution, f.priorScore)
	for index, row := range f.priorPrecision {
		copy(f.factor[index], row)
	}
	for group, variances := range f.variances {
		level := len(f.therapies) + group
		clear(f.factor[level])
		f.factor[level][level] = 1.0 / levelVariance
		for index, variance := range variances {
			if variance == 0 {
				continue
			}
			precision := 1 / (variance + interactionVariance + f.interactionTails[group][index])
			score := float64(precision * f.responses[group][index])
			f.precisions[group][index], f.factor[level][index] = precision, precision
			f.factor[level][level] += precision
			f.factor[index][index] += precision
			f.solution[level] += score
			f.solution[index] += score
		}
	}
	f.factor.factorize(ridge)
	f.factor.solveLower(f.solution)
}

// computeLogLikelihood returns the terms of the log marginal likelihood that depend on the prior of the effects.
func (f *effectFit) computeLogLikelihood(interactionVariance float64) float64 {
	f.factorizeSystem(interactionVariance)
	return f.priorLogLikelihood - f.factor.computeLogDeterminant() + float64(computeDot(f.solution, f.solution)/2)
}

// updateLogOdds follows factorizeSystem. It sets solution to the posterior mean.
func (f *effectFit) updateLogOdds() {
	f.factor.solveUpper(f.solution)
	for group, logOdds := range f.logOdds {
		for index := range logOdds {
			additive := f.solution[len(f.therapies)+group] + f.solution[index]
			interaction := float64(f.getInteractionVariance(group, index) * f.precisions[group][index] * (f.responses[group][index] - additive))
			logOdds[index] = clampLogOdds(levelMean + additive + interaction)
		}
	}
}

// standardizeRates sets the rates of p without the shifts, averaged over the groups by shares.
// It sets the lower triangle of their covariance by the delta method. A therapy without a course gets the prior.
func (f *effectFit) standardizeRates(p *Posterior, shares []float64) {
	count := len(f.therapies)
	p.residualVariance = f.shifts.residualVariance
	priorVariance := f.effectVariance + float64(f.interactionVariance*computeDot(shares, shares))
	level := clampLogOdds(levelMean + computeDot(shares, f.solution[count:]))
	for therapy := range p.Estimates {
		p.Estimates[therapy], p.Covariance[therapy][therapy] = Estimate{Rate: ComputeRate(level), LogOdds: level}, priorVariance
		p.priorVariances[therapy] = priorVariance
	}
	gradients, slopes := f.newMatrix(count, len(f.solution)), f.newVector(count)
	for index, therapy := range f.therapies {
		rate, weights := f.computeStandardizedRate(index, shares)
		p.Estimates[therapy] = Estimate{Rate: rate, LogOdds: ComputeLogOdds(rate)}
		gradient, slope, ownVariance := gradients[index], computeSum(weights[:len(shares)]), f.tailErrors[index]
		for group, weight := range weights[:len(shares)] {
			shrinkage := float64(f.getInteractionVariance(group, index) * f.precisions[group][index])
			p.priorVariances[therapy] += float64(shares[group] * shares[group] * f.interactionTails[group][index])
			gradient[count+group] = weight * (1 - shrinkage)
			gradient[index] -= float64(weight * shrinkage)
			ownVariance += float64(weight * weight * f.getInteractionVariance(group, index) * (1 - shrinkage))
		}
		p.priorVariances[therapy] += f.effectTails[index]
		slopes[index] = slope * (f.effectVariance + f.effectTails[index])
		for other, precision := range f.priorPrecision[index] {
			gradient[other] += float64(slopes[index] * precision)
		}
		f.factor.solveLower(gradient)
		for column, other := range f.therapies[:index+1] {
			p.Covariance[therapy][other] = computeDot(gradient, gradients[column]) - float64(slopes[index]*slopes[column]*f.priorPrecision[index][column])
		}
		p.Covariance[therapy][therapy] += ownVariance + float64(slope*slopes[index])
	}
}

// computeStandardizedRate returns the rate of f.therapies[index], and the derivative of its log odds by those of each group.
func (f *effectFit) computeStandardizedRate(index int, shares []float64) (rate float64, weights [maxGroupCount]float64) {
	effect := float64((f.effectVariance + f.effectTails[index]) * (computeDot(f.priorPrecision[index], f.solution) - f.priorScore[index]))
	for group, share := range shares {
		groupRate := ComputeRate(clampLogOdds(f.logOdds[group][index] - f.solution[index] + effect))
		rate, weights[group] = rate+float64(share*groupRate), share*computeOutcomeVariance(groupRate)
	}
	for group := range shares {
		weights[group] /= computeOutcomeVariance(rate)
	}
	return rate, weights
}
