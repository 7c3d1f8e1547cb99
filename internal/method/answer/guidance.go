package answer

import (
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/frozen"
)

func newVersion3Guidance(inputs *Inputs, assessments []eligibility.Assessment) frozen.Version3Guidance {
	g := frozen.Version3Guidance{Standings: make([]string, len(assessments)), Notes: make([]string, len(assessments)), IsSingleStratum: inputs.IsSingleStratum}
	for therapy, assessment := range assessments {
		g.Standings[therapy], g.Notes[therapy] = string(assessment.Standing), assessment.Note
		switch {
		case assessment.Standing == eligibility.StandingNegativePredictor:
			g.Standings[therapy] = string(eligibility.StandingPrerequisiteNotMet)
		// That standing has the effect of a requirement: nothing is suggested unless such a therapy is ranked.
		case assessment.IsUnlisted: // this method has no objections
			g.Standings[therapy] = string(eligibility.StandingOtherCancer)
		case assessment.IsTargetPresumed, assessment.RequiredFor != "" && assessment.Standing.IsRankable():
			g.Standings[therapy] = frozen.StandingPresumedTarget
		case assessment.IsMajoritySufficient:
			g.Standings[therapy] = frozen.StandingMajorityOnly
		}
	}
	return g
}

func newVersion4Guidance(inputs *Inputs, assessments []eligibility.Assessment) frozen.Guidance {
	names := listTherapyNames(inputs.Therapies)
	return frozen.Guidance{
		RulesVersion: eligibility.FormatRulesVersion(inputs.Therapies), NotMatched: inputs.Profile.ListNotMatched(),
		IsSingleStratum: inputs.IsSingleStratum, PatientBlock: inputs.PatientBlock,
		Assessments: convertItems(assessments, func(a eligibility.Assessment) frozen.Assessment {
			if inputs.getMethodVersion() < MethodVersion5 {
				a.IsAvoidable, a.ObjectionPartners = false, 0
			}
			return frozen.Assessment{
				Standing: string(a.Standing), Note: a.Note, RequiredFor: a.RequiredFor, UnstatedFinding: a.UnstatedFinding, Objection: a.FormatObjection(),
				ObjectionPartners: frozen.ListTherapyNames(a.ObjectionPartners, names), IsAvoidable: a.IsAvoidable,
				IsMajoritySufficient: a.IsMajoritySufficient, IsAddOn: a.IsAddOn, IsBackbone: a.IsBackbone,
				ContinuedPartners: frozen.ListTherapyNames(a.ContinuedPartners, names),
			}
		}),
	}
}
