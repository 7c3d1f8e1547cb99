// Package profile defines the canonical tumor profile, its biomarkers and how they match criteria.
// It reads no free text: package notation does.
package profile

import (
	"cmp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
)

// Limits of a profile.
const (
	MaxBiomarkerCount = 2  // matched biomarkers
	MaxContextCount   = 32 // context biomarkers
	MaxLine           = 3  // stands for the third and every later line
)

// Profile describes one tumor. Sites match on CancerType, Biomarkers and the
// Dimensions, and count Endpoint. The other fields are for the clinical rules and the reader, and never reach a site.
type Profile struct {
	CancerType string      `json:"cancer_type,omitempty"`
	Biomarkers []Biomarker `json:"biomarkers,omitempty"`
	Stage      string      `json:"stage,omitempty"`
	Line       int         `json:"line,omitempty"`
	Endpoint   Endpoint    `json:"endpoint,omitempty" enum:"response,no_next_treatment_6m,alive_12m"`
	// After is a drug or class that the matched patients received in an earlier line of the same cancer.
	After string `json:"after,omitempty"`
	// ECOG is the performance status at the start of the course: ECOGLow or ECOGHigh.
	ECOG string `json:"ecog,omitempty"`
	// TherapyLevel is LevelRegimen, or empty for classes.
	TherapyLevel   string      `json:"therapy_level,omitempty"`
	Context        []Biomarker `json:"context,omitempty"`
	PriorTherapies []string    `json:"prior_therapies,omitempty"`
	// Qualifiers holds a vocabulary term, such as "brain metastases", for each statement that no other field can hold.
	Qualifiers []string `json:"qualifiers,omitempty"`
	// ContextCancerType is the patient's own cancer type if CancerType is wider, and otherwise empty.
	ContextCancerType string `json:"context_cancer_type,omitempty"`
}

// GetPatientCancerType returns the most specific cancer type of p.
func (p Profile) GetPatientCancerType() string { return cmp.Or(p.ContextCancerType, p.CancerType) }

// ListNotMatched returns every statement of the canonical profile p that selects no patients. Saved answers depend on its result.
func (p Profile) ListNotMatched() []string {
	statements := slices.Clone(p.Qualifiers)
	var matchedNames []string
	if p.After != "" {
		for _, earlier := range drug.FindListedDrugs(p.After) {
			matchedNames = earlier.AppendAfterValues(matchedNames)
		}
	}
	for _, name := range p.PriorTherapies {
		if !slices.Contains(matchedNames, name) {
			statements = append(statements, "prior therapy: "+name)
		}
	}
	for _, finding := range p.Context {
		statements = append(statements, "context: "+finding.String())
	}
	if p.ContextCancerType != "" {
		statements = append(statements, "cancer type: "+p.ContextCancerType)
	}
	return statements
}

// Equal reports whether two canonical profiles agree in every field.
func (p Profile) Equal(other Profile) bool {
	for dimension := range DimensionCount {
		if p.GetValue(dimension) != other.GetValue(dimension) {
			return false
		}
	}
	return p.CancerType == other.CancerType && p.Endpoint.Index() == other.Endpoint.Index() &&
		slices.Equal(p.Biomarkers, other.Biomarkers) && slices.Equal(p.Context, other.Context) &&
		slices.Equal(p.PriorTherapies, other.PriorTherapies) && slices.Equal(p.Qualifiers, other.Qualifiers) && p.ContextCancerType == other.ContextCancerType
}

// String returns the matched fields for display, such as "LUAD, EGFR:L858R, stage IV, line 2".
func (p Profile) String() string {
	parts := []string{p.CancerType}
	if p.CancerType == "" {
		parts[0] = "any cancer type"
	}
	for _, biomarker := range p.Biomarkers {
		parts = append(parts, biomarker.String())
	}
	for dimension := range DimensionCount {
		if value := p.GetValue(dimension); value != "" {
			parts = append(parts, dimension.FormatValue(value))
		}
	}
	if p.Endpoint.Index() != 0 {
		parts = append(parts, "endpoint "+string(p.Endpoint))
	}
	return strings.Join(parts, ", ")
}
