package evaluation

import (
	"gonum.org/v1/gonum/floats"
	"math"
	"tolvera.example/oncopool/internal/method/posterior"
)

func computeViewProbabilities(l *shiftLikelihood, view *answerView, therapy int) (p [levelCount]float64) {
	const halfCount = 2 * levelCount
	v, actual := view.selection, view.selection.selectWithShift(therapy, 0)
	var levelShifts [levelCount]float64
	for level := range levelShifts {
		levelShifts[level] = v.computeLogOddsShift(therapy, l.getDifference(level))
	}
	exactSets := tabulateSelections(levelCount, func(level int) posterior.Selection { return v.selectExactly(therapy, levelShifts[level]) })
	step := 4 * l.getStep() / 2
	offsetSets := make([]posterior.Selection, 2*halfCount+1)
	if actual.members != 0 {
		offsetSets = tabulateSelections(len(offsetSets), func(index int) posterior.Selection {
			return v.selectWithOffsets(therapy, float64(index-halfCount)*step)
		})
	}
	o := observation{lower: math.Inf(-1), upper: math.Inf(1)}
	if view.isShown {
		o = observeShownRate(view)
	}
	off := v.offsets[therapy]
	for level := range p {
		for k := 0; k < 256; k++ {
			z := maxVariate * (2*float64(k)/255 - 1)
			w := math.Exp(-z*z/2) * 0.01085
			r := l.getDifference(level) + off.Deviation/4*z - view.offset.Outage.Shift
			index := min(max(halfCount+int(math.Round((4*l.getDifference(level)+off.Deviation*z-off.Shift)/step)), 0), 2*halfCount)
			if r >= o.lower && r <= o.upper && (posterior.ExperimentStatus == 2 || posterior.ExperimentStatus == 1 && (len(exactSets[level].Therapies) > 0) == (actual.members != 0) || posterior.ExperimentStatus == 0 && newVisibleSelection(exactSets[level].PreferOffsetSet(offsetSets[index])) == actual) {
				p[level] += w
			}
		}
		p[level] = max(p[level], 1e-4*1e-2)
	}
	return p
}
func newJointLikelihood(s *rowSeries) *shiftLikelihood {
	l := newShiftLikelihood(nil, 0.1+5*s.with[0].offset.ComputeDeviation()+2*math.Abs(s.slope), 0)
	l.with = computeViewProbabilities(l, &s.with[0], s.therapy)
	floats.Scale(1/floats.Max(l.with[:]), l.with[:])
	p := computeViewProbabilities(l, &s.without[0], s.therapy)
	l.addWithout(func(level int, _ float64) float64 { return p[level] })
	return l
}
