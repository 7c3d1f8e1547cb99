package form

import (
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
)

// Plan is what a consultation with strata will match for a patient.
type Plan struct {
	// Matched has everything else of the patient as its context and qualifiers.
	Matched        profile.Profile `json:"matched"`
	CancerTypeName string          `json:"cancer_type_name,omitempty"`
}

// NewPlan returns the plan for the canonical profile tumor.
func NewPlan(active *definition.Definition, tumor profile.Profile) *Plan {
	_, strata := active.PlanConsultation(tumor)
	matched := strata[0].Profile
	if len(strata) > 1 && strata[1].Role == profile.RoleOwn { // each possible line has a stratum
		matched.Line = 0
	}
	return &Plan{matched, active.Vocabulary.GetCancerTypeName(matched.CancerType)}
}
