package suggestion

import (
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
	"tolvera.example/oncopool/internal/method/frozen/internal/sensitivity"
)

// rules holds what the clinical rules and the course counts allow. Its sets depend on no outcome.
type rules struct {
	*Inputs
	*pool
	// completion is nil for the answer itself. fit is heardFit under it.
	completion *sensitivity.Completion
	fit        *posterior.Posterior
	// eligible holds the therapies that suit the patient, and rankable those of them whose regimen does too.
	eligible, rankable document.TherapySet
	// foreign holds the eligible therapies whose results are those of other cancer types than the patient's.
	foreign document.TherapySet
	// targeted holds the eligible therapies that target a matched finding.
	targeted document.TherapySet
	// companions holds, for each therapy, those from whose results its own cannot be separated.
	companions []document.TherapySet
	// partners holds the companions that must lead with it.
	partners []document.TherapySet
}

func newRules(inputs *Inputs, p *pool, completion *sensitivity.Completion) *rules {
	r := &rules{Inputs: inputs, pool: p, completion: completion, fit: completion.Apply(p.heardFit)}
	for therapy := range r.Assessments {
		r.eligible.AddIf(therapy, r.isEligible(therapy))
		r.targeted.AddIf(therapy, r.Assessments[therapy].Standing == standingTargeted)
	}
	r.applyCombinations()
	r.restrictForeignTherapies()
	return r
}

func (r *rules) isEligible(therapy int) bool {
	switch assessment := &r.Assessments[therapy]; assessment.Standing {
	case standingEligible, standingTargeted:
		return true
	case standingOffTarget:
		return assessment.IsMajoritySufficient && r.isMajority(r.fit.Estimates[therapy].CourseCount, r.sums.PatientCount)
	}
	return false
}

// getConstraints keeps a targeted therapy as a rival if only its regimen is barred, so that no worse therapy takes its place.
func (r *rules) getConstraints() posterior.Constraints {
	return posterior.Constraints{Allowed: r.rankable, Rivals: r.targeted, Followers: r.foreign, Partners: r.partners}
}

// getRanked returns the rankable therapies that have a row.
func (r *rules) getRanked() document.TherapySet { return r.rankable & r.fit.Shown }

func (r *rules) isMajority(count, total int64) bool {
	return r.completion.ComputeShare(count, total) > 0.5
}

func (r *rules) exceedsPatientShare(count int64, share float64) bool {
	return r.completion.ComputeShare(count, r.sums.PatientCount) > share
}
