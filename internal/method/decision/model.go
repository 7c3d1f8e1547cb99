package decision

import (
	"slices"

	"tolvera.example/oncopool/internal/method/hazard"
	"tolvera.example/oncopool/internal/method/profile"
)

// model holds the experts of a pool, and their two posteriors. A lower effect is better under every endpoint.
type model struct {
	// strata begins with the findingCount strata that have the findings.
	strata                []hazard.Stratum
	findingCount          int
	priorVariances        []float64
	wideVariances         []float64
	pooledFit, findingFit *hazard.Fit
}

// newModel estimates the cells of p. If isSparse, the strata with the findings are summed into one,
// because each is too small to have a level of its own.
func newModel(inputs *Inputs, p *pool, specific therapySet, isSparse bool) *model {
	m := &model{wideVariances: slices.Repeat([]float64{wideEffectSD * wideEffectSD}, len(inputs.Therapies))}
	m.priorVariances = slices.Repeat([]float64{effectSD * effectSD}, len(inputs.Therapies))
	for therapy := range specific.all() {
		m.priorVariances[therapy] = wideEffectSD * wideEffectSD
	}
	add := func(totals hazard.Totals, interactionVariance, targetWeight float64) {
		cells := totals.EstimateCells()
		for therapy := 0; inputs.isEventSuccess() && therapy < len(cells); therapy++ {
			cells[therapy].Estimate = -cells[therapy].Estimate
		}
		m.strata = append(m.strata, hazard.Stratum{
			Cells: cells, InteractionVariance: interactionVariance, TargetWeight: targetWeight,
		})
	}
	const interactionVariance = interactionSD * interactionSD
	merged := make(hazard.Totals, len(inputs.Therapies))
	var ownCount int64
	for _, stratum := range p.strata {
		if stratum.Role == profile.RoleOwn {
			ownCount += stratum.getTargetCount()
		}
	}
	for _, stratum := range p.strata {
		switch {
		case !stratum.Role.HasFindings():
		case isSparse:
			merged.Add(stratum.totals)
		case stratum.Role == profile.RoleOwn:
			add(stratum.totals, interactionVariance, float64(stratum.getTargetCount())/float64(ownCount))
		case stratum.Role == profile.RoleAnyLine:
			add(stratum.totals, anyLineInteractionSD*anyLineInteractionSD, 0)
		default:
			add(stratum.totals, interactionVariance, 0)
		}
	}
	if isSparse {
		add(merged, interactionVariance, 1)
	}
	m.findingCount = len(m.strata)
	for _, stratum := range p.strata {
		if stratum.Role == profile.RoleBorrowed {
			add(stratum.totals, interactionVariance, 0)
		}
	}
	m.fit()
	return m
}

// getTargetCount returns the weight of one of the patient's possible lines.
func (s *pooledStratum) getTargetCount() int64 { return max(sum(s.courseCounts), 0) + 1 }

func (m *model) fit() {
	m.pooledFit = hazard.NewFit(m.strata, m.priorVariances)
	m.findingFit = hazard.NewFit(m.strata[:m.findingCount], m.wideVariances)
}

// complete returns the model with the precisions that the evidence of a would add. Only its variances have a meaning.
func (m *model) complete(a *absence) *model {
	completed := *m
	completed.strata = slices.Clone(m.strata)
	for index := range completed.strata {
		lack := &a.borrowed
		if index < m.findingCount {
			lack = &a.finding
		}
		cells := slices.Clone(m.strata[index].Cells)
		for therapy := range cells {
			cells[therapy].Precision = lack.completePrecision(cells[therapy].Precision)
		}
		completed.strata[index].Cells = cells
	}
	completed.fit()
	return &completed
}
