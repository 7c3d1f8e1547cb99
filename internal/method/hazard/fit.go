package hazard

import "math"

// levelPrecision is that of the prior of a stratum's level.
const levelPrecision = 0.01

// Stratum holds the experts of one stratum for NewFit.
type Stratum struct {
	Cells []Cell
	// InteractionVariance is the prior variance of a therapy's effect in this stratum around its common effect.
	InteractionVariance float64
	// TargetWeight is the stratum's share in the patient's effect. The shares of all strata sum to 1 or 0.
	TargetWeight float64
}

// Fit is the Gaussian posterior of the therapies' effects for the patient. A lower effect is a lower hazard.
// Its covariance is diagonal, plus one term of rank 1 for each stratum.
type Fit struct {
	means, variances []float64
	// loadings holds stratumCount values for each therapy.
	loadings     []float64
	stratumCount int
}

// NewFit solves the model estimate[g,t] = level[g] + effect[t] + interaction[g,t] + error. priorVariances holds those
// of the effects. Given the levels the therapies are independent, so only a matrix of the strata is factorized.
func NewFit(strata []Stratum, priorVariances []float64) *Fit {
	count := len(strata)
	therapyCount := len(priorVariances)
	f := &Fit{
		means: make([]float64, therapyCount), variances: make([]float64, therapyCount),
		loadings: make([]float64, therapyCount*count), stratumCount: count,
	}
	information := make([]float64, count*count)
	scores := make([]float64, count)
	weights := make([]float64, count)
	for g := range count {
		information[g*count+g] = levelPrecision
	}
	for therapy, priorVariance := range priorVariances {
		loadings := f.getLoadings(therapy)
		precision := 1 / priorVariance
		commonShare := 1.0
		var score, ownMean, ownVariance float64
		for g := range strata {
			stratum := &strata[g]
			cell := stratum.Cells[therapy]
			weights[g] = cell.Precision / (1 + float64(cell.Precision*stratum.InteractionVariance))
			precision += weights[g]
			score += float64(weights[g] * cell.Estimate)
			// gain is the share of the cell's residual that the model attributes to the interaction.
			gain := float64(weights[g] * stratum.InteractionVariance)
			loadings[g] = float64(gain * stratum.TargetWeight)
			commonShare -= loadings[g]
			ownMean += float64(loadings[g] * cell.Estimate)
			ownVariance += float64(stratum.TargetWeight * stratum.TargetWeight * stratum.InteractionVariance *
				(1 - gain))
		}
		effect := score / precision
		for g := range strata {
			share := weights[g] / precision
			scores[g] += float64(weights[g] * (strata[g].Cells[therapy].Estimate - effect))
			information[g*count+g] += weights[g]
			for h := range g + 1 {
				information[g*count+h] -= float64(share * weights[h])
			}
			loadings[g] += float64(commonShare * share)
		}
		f.means[therapy] = ownMean + float64(commonShare*effect)
		f.variances[therapy] = ownVariance + float64(commonShare*commonShare)/precision
	}
	factorize(information, count)
	solveLower(information, scores)
	for therapy := range therapyCount {
		loadings := f.getLoadings(therapy)
		solveLower(information, loadings)
		for g, loading := range loadings {
			f.means[therapy] -= float64(loading * scores[g])
		}
	}
	return f
}

func (f *Fit) getLoadings(therapy int) []float64 {
	return f.loadings[therapy*f.stratumCount : (therapy+1)*f.stratumCount]
}

// factorize replaces the lower triangle of a positive definite matrix of size rows by its Cholesky factor.
func factorize(matrix []float64, size int) {
	for row := range size {
		for column := range row + 1 {
			value := matrix[row*size+column]
			for index := range column {
				value -= float64(matrix[row*size+index] * matrix[column*size+index])
			}
			if column < row {
				matrix[row*size+column] = value / matrix[column*size+column]
			} else {
				matrix[row*size+column] = math.Sqrt(value)
			}
		}
	}
}

// solveLower replaces vector by the solution of factor × solution = vector.
func solveLower(factor, vector []float64) {
	size := len(vector)
	for row := range size {
		for column := range row {
			vector[row] -= float64(factor[row*size+column] * vector[column])
		}
		vector[row] /= factor[row*size+row]
	}
}

// GetMean returns the posterior mean of the effect of therapy.
func (f *Fit) GetMean(therapy int) float64 { return f.means[therapy] }

// Contrast is the posterior of a weighted sum of effects.
type Contrast struct {
	Mean, Variance float64
}

// Term is one therapy's weight in a contrast.
type Term struct {
	Therapy int
	Weight  float64
}

// ComputeContrast returns the posterior of the sum of terms, whose therapies are distinct.
// biasVariance is added to the variance of each effect.
func (f *Fit) ComputeContrast(terms []Term, biasVariance float64) (c Contrast) {
	for _, term := range terms {
		c.Mean += float64(term.Weight * f.means[term.Therapy])
		c.Variance += float64(term.Weight * term.Weight * (f.variances[term.Therapy] + biasVariance))
	}
	for g := range f.stratumCount {
		loading := 0.0
		for _, term := range terms {
			loading += float64(term.Weight * f.loadings[term.Therapy*f.stratumCount+g])
		}
		c.Variance += float64(loading * loading)
	}
	return c
}
