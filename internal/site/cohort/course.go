package cohort

import "tolvera.example/oncopool/internal/method/profile"

// Outcome is a course's result for one endpoint. The values are stored.
type Outcome uint8

// The outcomes. A course with OutcomeUnknown is not counted for that endpoint.
const (
	OutcomeUnknown Outcome = iota
	OutcomeFailure
	OutcomeSuccess
)

// NewOutcome returns OutcomeSuccess or OutcomeFailure.
func NewOutcome(isSuccess bool) Outcome {
	if isSuccess {
		return OutcomeSuccess
	}
	return OutcomeFailure
}

// Outcomes holds a course's outcomes by profile.Endpoint.Index.
type Outcomes [profile.EndpointCount]Outcome

// Course is one treatment course. It does not depend on the network's therapy list: a site
// stores these terms, and resolves them again whenever the definition changes.
type Course struct {
	PatientID  string
	CancerType string // a canonical code
	Stage      string // "I" to "IV", or "" for unknown
	Line       int    // 1 to 3, or 0 for unknown
	// Therapy is the therapy or drug class that the export states, or "". It need not be one of the network's.
	Therapy string
	// Drugs holds the regimen's generic drug names, or a class where only that is known.
	// Courses can share the slice.
	Drugs []string
	// Regimen holds the sorted names of all anticancer drugs of the course, also those that the export lists in other rows.
	// It is empty unless all are known. Courses can share the slice.
	Regimen []string
	// EarlierDrugs holds the sorted drugs and therapies of the patient's earlier lines of the same cancer. Courses can share the slice.
	EarlierDrugs []string
	// ECOG is profile.ECOGLow, profile.ECOGHigh, or "" for unknown.
	ECOG string
	// IsCombination is set if the regimen has several drugs.
	IsCombination bool
	Outcomes      Outcomes
	// EventTime is ignored unless the course has an outcome for alive_12m.
	EventTime EventTime
	// Biomarkers holds canonical findings. Courses can share the slice.
	Biomarkers []profile.Biomarker
	// UnreadGenes holds the genes of findings that were neither understood nor deferred. The course is not counted if one of its therapies targets one.
	UnreadGenes []string
}

// IsResponder reports whether the best response was CR or PR.
func (c *Course) IsResponder() bool {
	return c.Outcomes[profile.EndpointResponse.Index()] == OutcomeSuccess
}
