package suggestion

import (
	"slices"

	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
)

// findUnstatedRivalVeto returns the cause of a veto of the leading set, or "". It holds if many matching patients did better with a therapy whose
// target the profile does not state. Their records lack that result, so this patient can have it too. Method 4 has no such veto.
func (r *rules) findUnstatedRivalVeto(leading []int) string {
	if r.MethodVersion == MethodVersion4 || len(leading) == 0 {
		return ""
	}
	for rival := range (r.fit.Shown &^ r.eligible).All() {
		assessment := &r.Assessments[rival]
		if assessment.Standing != standingOffTarget || assessment.UnstatedFinding == "" || !r.exceedsPatientShare(r.fit.Estimates[rival].CourseCount, minRivalShare) {
			continue
		}
		if !slices.ContainsFunc(leading, func(member int) bool { return !isClearlyAhead(r.fit, rival, member) }) {
			return "many matching patients did better with " + r.Therapies[rival] + ", so enter the result for its target " + assessment.UnstatedFinding
		}
	}
	return ""
}

func isClearlyAhead(fit *posterior.Posterior, therapy, other int) bool {
	lead := fit.ComputeContrast(therapy, other)
	return lead.Mean-posterior.Margin > float64(contradictionZ*lead.Deviation)
}
