package evaluation

import (
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/posterior"
	"tolvera.example/oncopool/internal/method/version4"
)

// selectionView lets an observer invert the members of an answer other than its rates: the status, the leading set,
// its probability and tentative. They also depend on the therapies that have no row.
type selectionView struct {
	fit         *posterior.Posterior
	constraints posterior.Constraints
	// offsets is nil if no site is missing.
	offsets []posterior.Offset
	mode    int
}

// newSelectionView returns nil unless it reproduces the leading set of decision. It does not after a veto, which hides the selection.
func newSelectionView(inputs *answer.Inputs, decision *answer.Decision, sums *posterior.Sums, fit *posterior.Posterior, offsets []version4.Offset) *selectionView {
	constraints := posterior.Constraints{Partners: make([]document.TherapySet, len(inputs.Therapies))}
	for therapy, assessment := range eligibility.AssessTherapies(inputs.Profile, inputs.Therapies) {
		isBarredByPartner := slices.ContainsFunc(decision.Unranked, func(row answer.Row) bool {
			return row.Therapy == inputs.Therapies[therapy].Name && row.Reason == version4.ReasonPartnerNotRanked
		})
		constraints.Allowed.AddIf(therapy, assessment.Standing.IsRankable() && !isBarredByPartner)
	}
	for therapy := range inputs.Therapies {
		for partner := range constraints.Allowed.All() {
			constraints.Partners[therapy].AddIf(partner, sums.GetPartnerShare(therapy, partner) > 0.5)
		}
	}
	view := &selectionView{fit, constraints, version4.ListLogOddsOffsets(offsets), 0}
	if view.selectWithShift(0, 0).members.Count() != len(decision.ListLeadingSet()) {
		return nil
	}
	return view
}

// visibleSelection is what an answer shows of a selection.
type visibleSelection struct {
	members                 document.TherapySet
	leader, probabilityStep int
}

func newVisibleSelection(selection posterior.Selection) (visible visibleSelection) {
	for _, member := range selection.Therapies {
		visible.members.AddIf(member, true)
		visible.leader, visible.probabilityStep = selection.Therapies[0], min(int(20*selection.Probability), 19)
	}
	return visible
}

// computeLogOddsShift returns the change of the log odds of therapy if its rate is higher by shift.
func (v *selectionView) computeLogOddsShift(therapy int, shift float64) float64 {
	if shift == 0 {
		return 0
	}
	estimate := &v.fit.Estimates[therapy]
	return posterior.ComputeLogOdds(min(max(estimate.Rate+shift, 0.001), 0.999)) - estimate.LogOdds
}

func (v *selectionView) selectExactly(therapy int, logOddsShift float64) posterior.Selection {
	shifted := *v.fit
	shifted.Estimates = slices.Clone(v.fit.Estimates)
	estimate := &shifted.Estimates[therapy]
	estimate.LogOdds += logOddsShift
	estimate.Rate = posterior.ComputeRate(estimate.LogOdds)
	return shifted.ChooseLeadingSet(v.constraints)
}

func (v *selectionView) selectWithOffsets(therapy int, logOddsShift float64) posterior.Selection {
	if v.offsets == nil {
		return posterior.Selection{}
	}
	offsets := slices.Clone(v.offsets)
	offsets[therapy].Shift += logOddsShift
	return v.fit.ChooseOffsetSet(v.constraints, offsets)
}

func (v *selectionView) selectWithShift(therapy int, shift float64) visibleSelection {
	logOddsShift := v.computeLogOddsShift(therapy, shift)
	selection := v.selectExactly(therapy, logOddsShift)
	if v.mode == 2 {
		return visibleSelection{leader: min(len(selection.Therapies), 1)}
	}
	if v.mode == 3 && len(selection.Therapies) > 0 {
		return visibleSelection{leader: 1 + selection.Therapies[0]*(2-min(len(selection.Therapies), 2)), probabilityStep: min(len(selection.Therapies), 2)}
	}
	if len(selection.Therapies) > 0 {
		selection = selection.PreferOffsetSet(v.selectWithOffsets(therapy, logOddsShift))
	}
	return newVisibleSelection(selection)
}

// observeSelection returns the range of the rate of therapy in which the answer has its selection. Beyond radius, the range is unbounded.
func (v *selectionView) observeSelection(therapy int, radius float64) observation {
	const bisectionCount = 6
	actual := v.selectWithShift(therapy, 0)
	findBoundary := func(outside float64) float64 {
		if v.selectWithShift(therapy, outside) == actual {
			return math.Copysign(math.Inf(1), outside)
		}
		inside := 0.0
		for range bisectionCount {
			if middle := (inside + outside) / 2; v.selectWithShift(therapy, middle) == actual {
				inside = middle
			} else {
				outside = middle
			}
		}
		return (inside + outside) / 2
	}
	return observation{findBoundary(-radius), findBoundary(radius), radius / (1 << bisectionCount), 0}
}

// tabulateSelections returns the selection at each of count indexes. It takes those between two equal ones of a half to be equal too.
func tabulateSelections(count int, selectAt func(index int) posterior.Selection) []posterior.Selection {
	table := make([]posterior.Selection, count)
	var fillBetween func(lower, upper int)
	fillBetween = func(lower, upper int) {
		if upper-lower < count-1 && newVisibleSelection(table[lower]) == newVisibleSelection(table[upper]) {
			for index := lower; index < upper; index++ {
				table[index] = table[lower]
			}
		} else if middle := (lower + upper) / 2; middle > lower {
			table[middle] = selectAt(middle)
			fillBetween(lower, middle)
			fillBetween(middle, upper)
		}
	}
	table[0], table[count-1] = selectAt(0), selectAt(count-1)
	fillBetween(0, count-1)
	return table
}

// addSelectionWithout adds the selection of view, an answer without the target. The exact set depends on the level alone, and the other on its sum with the variate.
func (l *shiftLikelihood) addSelectionWithout(view *answerView, therapy int) {
	const halfCount = 2 * levelCount
	v, actual := view.selection, view.selection.selectWithShift(therapy, 0)
	if v.offsets == nil {
		l.addObservationWithout(v.observeSelection(therapy, l.radius))
		return
	}
	var levelShifts [levelCount]float64
	for level := range levelShifts {
		levelShifts[level] = v.computeLogOddsShift(therapy, l.getDifference(level))
	}
	exactSets := tabulateSelections(levelCount, func(level int) posterior.Selection { return v.selectExactly(therapy, levelShifts[level]) })
	step, variateSlope := version4.LogOddsPerRate*l.getStep()/2, version4.LogOddsPerRate*view.offset.Outage.SiteDeviation
	offsetSets := make([]posterior.Selection, 2*halfCount+1)
	if actual.members != 0 {
		offsetSets = tabulateSelections(len(offsetSets), func(index int) posterior.Selection {
			return v.selectWithOffsets(therapy, float64(index-halfCount)*step)
		})
	}
	l.addWithout(func(level int, variateDifference float64) float64 {
		index := min(max(halfCount+int(math.Round((levelShifts[level]+variateSlope*variateDifference)/step)), 0), 2*halfCount)
		if posterior.ExperimentMode == 1 {
			if (len(exactSets[level].Therapies) > 0) == (actual.members != 0) {
				return 1
			}
			return minProbability
		}
		if newVisibleSelection(exactSets[level].PreferOffsetSet(offsetSets[index])) == actual {
			return 1
		}
		return minProbability
	})
}

// newSelectionLikelihood returns the likelihood of the selections in the answers of s, a series of the target's therapy. The observer
// knows where their thresholds lie as well as two shown rates tell, and exactly how they move between the answers, except by s.trueVariate.
func newSelectionLikelihood(s *rowSeries) *shiftLikelihood {
	first := &s.with[0]
	halfStep := 0.5 / first.offset.GetStepCount()
	level := observation{-halfStep, halfStep, math.Sqrt2 * first.offset.ComputeDeviation(), 0}
	radius := level.computeRadius() + 2*math.Abs(s.slope)
	var with []observation
	for _, view := range s.with {
		with = append(with, view.selection.observeSelection(s.therapy, radius))
	}
	likelihood := newShiftLikelihood(with, radius, s.trueVariate)
	likelihood.addObservationWithout(level)
	for index := range s.without {
		likelihood.addSelectionWithout(&s.without[index], s.therapy)
	}
	return likelihood
}
