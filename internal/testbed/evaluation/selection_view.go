package evaluation

import (
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
)

// selectionView lets an observer invert the members of an answer that have no offset: the status, the leading set,
// its probability and tentative. They also depend on the therapies that have no row.
type selectionView struct {
	fit         *inspect.Posterior
	constraints inspect.Constraints
}

// newSelectionView returns nil unless it reproduces the leading set of decision. It does not after a veto, which hides the selection.
func newSelectionView(inputs *answer.Inputs, decision *answer.Decision, sums *inspect.Sums, fit *inspect.Posterior) *selectionView {
	constraints := inspect.Constraints{Partners: make([]inspect.TherapySet, len(inputs.Therapies))}
	for therapy, assessment := range eligibility.AssessTherapies(inputs.Profile, inputs.Therapies) {
		isBarredByPartner := slices.ContainsFunc(decision.Frozen.Unranked, func(row answer.Row) bool {
			return row.Therapy == inputs.Therapies[therapy].Name && row.Reason == inspect.ReasonPartnerNotRanked
		})
		constraints.Allowed.AddIf(therapy, assessment.Standing.IsRankable() && !isBarredByPartner)
	}
	for therapy := range inputs.Therapies {
		for partner := range constraints.Allowed.All() {
			constraints.Partners[therapy].AddIf(partner, sums.GetPartnerShare(therapy, partner) > 0.5)
		}
	}
	if len(fit.ChooseLeadingSet(constraints).Therapies) != len(decision.LeadingSet) {
		return nil
	}
	return &selectionView{fit, constraints}
}

// visibleSelection is what an answer shows of a selection.
type visibleSelection struct {
	members                 inspect.TherapySet
	leader, probabilityStep int
}

func (v *selectionView) selectWithShift(therapy int, shift float64) (visible visibleSelection) {
	shifted := *v.fit
	shifted.Estimates = slices.Clone(v.fit.Estimates)
	estimate := &shifted.Estimates[therapy]
	estimate.Rate = min(max(estimate.Rate+shift, 0.001), 0.999)
	estimate.LogOdds = inspect.ComputeLogOdds(estimate.Rate)
	selection := shifted.ChooseLeadingSet(v.constraints)
	for _, member := range selection.Therapies {
		visible.members.AddIf(member, true)
		visible.leader, visible.probabilityStep = selection.Therapies[0], min(int(20*selection.Probability), 19)
	}
	return visible
}

// observeSelection returns the range of the rate of therapy in which the answer has its selection. Beyond radius, the range is unbounded.
func (v *selectionView) observeSelection(therapy int, radius float64) observation {
	// The same selection can recur beyond the range, as a suggestion does on both sides of an escalation. So the search goes outward.
	const firstProbeShare, precisionShare = 1.0 / 16, 1.0 / 64
	actual := v.selectWithShift(therapy, 0)
	findBoundary := func(limit float64) float64 {
		inside, outside := 0.0, firstProbeShare*limit
		for ; v.selectWithShift(therapy, outside) == actual; inside, outside = outside, 2*outside {
			if outside == limit {
				return math.Copysign(math.Inf(1), limit)
			}
		}
		for (outside-inside)/limit > 1.5*precisionShare {
			if middle := (inside + outside) / 2; v.selectWithShift(therapy, middle) == actual {
				inside = middle
			} else {
				outside = middle
			}
		}
		return (inside + outside) / 2
	}
	return observation{findBoundary(-radius), findBoundary(radius), precisionShare * radius}
}

// newSelectionLikelihood is newShiftLikelihood for the selections in the answers of s, a series of the target's therapy.
// The observer knows where their thresholds lie as well as two shown rates tell, and exactly how they move between the answers.
func newSelectionLikelihood(s *rowSeries, therapy int) func(shift float64) float64 {
	first := &s.with[0]
	halfStep := 0.5 / first.offset.GetStepCount()
	level := observation{-halfStep, halfStep, math.Sqrt2 * first.offset.ComputeDeviation()}
	radius := level.computeRadius() + 2*math.Abs(s.slope)
	observeAll := func(views []answerView) (observations []observation) {
		for _, view := range views {
			observations = append(observations, view.selection.observeSelection(therapy, radius))
		}
		return observations
	}
	return newShiftLikelihood(observeAll(s.with), append(observeAll(s.without), level), radius)
}
