package decision

import "tolvera.example/oncopool/internal/method/profile"

// The values of Members.Status.
const (
	StatusSuggestion           = "suggestion"
	StatusInsufficientEvidence = "insufficient_evidence"
)

// EscalationMessage is the message of every answer without a suggestion.
const EscalationMessage = "insufficient evidence, escalate"

// The values of Members.Reasons, in the order in which an answer lists them.
const (
	ReasonSiteCoverage        = "site_coverage"
	ReasonEvidenceCoverage    = "evidence_coverage"
	ReasonBudgetExhausted     = "budget_exhausted"
	ReasonDecisiveSiteMissing = "decisive_site_missing"
	ReasonTooFewSites         = "too_few_sites"
	ReasonTooFewPatients      = "too_few_patients"
	ReasonNoClearBenefit      = "no_clear_benefit"
)

// The values of Row.Reason, beside ReasonNoClearBenefit for an option and the standings that bar a therapy.
const (
	// ReasonFewPatients marks a therapy that suits the patient, and that comparable patients seldom received.
	ReasonFewPatients = "few_patients"
	// ReasonObjection marks a therapy whose Therapy.Objection holds.
	ReasonObjection = "objection"
	// ReasonPartnerNotRanked marks a therapy whose results are those of a combination that cannot be suggested.
	ReasonPartnerNotRanked = "partner_not_ranked"
)

// The values of Members.Separation.
const (
	SeparationClear = "clear"
	SeparationClose = "close"
	SeparationNone  = "none"
)

// The values of Row.Basis.
const (
	BasisFinding = "with_finding"
	BasisLine    = "in_line"
)

// The codes of the warnings that follow from the sites' replies.
const (
	WarningEndpointNotRecorded    = "endpoint_not_recorded"
	WarningEndpointPartlyRecorded = "endpoint_partly_recorded"
	WarningDimensionNotRecorded   = "dimension_not_recorded"
	WarningTherapyNeedsPatients   = "therapy_needs_more_patients"
	WarningFindingNeeded          = "finding_needed"
	WarningSingleSiteTherapy      = "single_site_therapy"
	WarningUnboundedSite          = "unbounded_site"
	// WarningCaution repeats the Therapy.Caution of an option.
	WarningCaution = "caution"
	// WarningBorrowedOmitted reports that the borrowed strata are below the required coverage, and were not used.
	WarningBorrowedOmitted = "borrowed_stratum_omitted"
	// WarningCountsRefused reports sites that are listed as heard, and refused some of the deciding strata.
	WarningCountsRefused = "counts_refused"
	// WarningLifeTablesMissing reports sites that sent only the binary outcome.
	WarningLifeTablesMissing = "life_tables_missing"
	// WarningFewWithFinding reports a result that rests mostly on patients without the finding.
	WarningFewWithFinding = "few_with_finding"
	// WarningFewInLine reports a therapy whose results come from other lines.
	WarningFewInLine = "few_in_line"
)

// Decision is the result of Decide.
type Decision struct {
	Members Members
	Advice
}

// Advice tells a gather what the sites that can still be heard could do. It is in no document.
type Advice struct {
	// ShouldWait reports that the sites with CanReply could give figures to an answer that has none,
	// or are likely enough to change its result.
	ShouldWait bool
	// ShedCouldChangeResult reports that the shed requests could give the answer figures or change its result.
	ShedCouldChangeResult bool
	// NeedsWithheld reports that the evidence for which sites would pay could give figures to an answer that has none,
	// or is likely enough to change its result.
	NeedsWithheld bool
}

// Members holds the members of an answer from status to coverage. No slice in it is nil.
type Members struct {
	Status   string   `json:"status"`
	Message  string   `json:"message"`
	Headline string   `json:"headline"`
	Reasons  []string `json:"reasons"`
	// LeadingSet is empty without a suggestion. Ranking begins with it.
	LeadingSet []string `json:"leading_set"`
	// Options begins with LeadingSet. Without a suggestion, Unranked begins with it.
	Options     []string `json:"options"`
	IsTentative bool     `json:"tentative"`
	// LeadingProbability is the probability that the leader did better than the usual alternatives, rounded down.
	LeadingProbability float64  `json:"leading_probability"`
	NotMatched         []string `json:"not_matched"`
	Ranking            []Row    `json:"ranking"`
	Unranked           []Row    `json:"unranked"`
	Notes              []string `json:"notes"`
	// Withheld names the unranked therapies whose shown rate is above the leader's.
	Withheld   []string `json:"withheld"`
	Separation string   `json:"separation"`
	// IsReorderedWithinSites and ReversalPossible are documented members that this method leaves false and empty.
	IsReorderedWithinSites bool     `json:"reordered_within_sites"`
	ReversalPossible       []string `json:"reversal_possible"`
	// Strata follows Inputs.Strata.
	Strata                []StratumSummary  `json:"strata"`
	MissingCouldChangeTop bool              `json:"missing_could_change_top"`
	Warnings              []profile.Warning `json:"warnings"`
	Coverage              Coverage          `json:"coverage"`
}

// HasFigures reports whether the answer shows any therapy.
func (m *Members) HasFigures() bool { return len(m.Ranking)+len(m.Unranked) > 0 }

// Coverage is the share of the network that an answer heard from.
type Coverage struct {
	Site float64 `json:"site"`
	// Evidence is that of the strata with the patient's findings.
	Evidence         float64 `json:"evidence"`
	RequiredSite     float64 `json:"required_site"`
	RequiredEvidence float64 `json:"required_evidence"`
}

// StratumSummary says what one stratum contributed, and what it lacks.
type StratumSummary struct {
	Role     profile.Role     `json:"role"`
	Line     int              `json:"line,omitempty"`
	Endpoint profile.Endpoint `json:"endpoint"`
	// IsUsed is false in an answer without figures, and for a stratum whose group is below the required coverage.
	IsUsed bool `json:"used"`
	// SiteCount counts the packets, and PatientCount their patients, rounded to 5.
	// They and SitesWithoutLifeTable are 0 if the stratum is not used, or has fewer than 3 packets.
	SiteCount    int `json:"site_count"`
	PatientCount int `json:"patient_count"`
	// UnsentSiteCount counts the sites that may hold patients of the stratum whom the answer lacks.
	UnsentSiteCount int `json:"unsent_site_count"`
	// SitesWithoutLifeTable counts the packets that have only the binary outcome, where a life table would be used.
	SitesWithoutLifeTable int `json:"sites_without_life_table"`
	// EvidenceCoverage is that of the stratum's group: the findings, the borrowed strata, or one other endpoint.
	EvidenceCoverage float64 `json:"evidence_coverage"`
}

// Figures holds the observed success rate of some courses, with the privacy offset.
type Figures struct {
	ResponseRate float64 `json:"response_rate"`
	Lower        float64 `json:"lower"`
	Upper        float64 `json:"upper"`
	// PatientCount is the number of courses, rounded to 5.
	PatientCount int `json:"patient_count"`
	SiteCount    int `json:"site_count"`
	// IsCountOnly tells a display to show no rate, because the courses are so few that the offset dominates it.
	IsCountOnly bool `json:"count_only"`
}

// Column is the figures of one therapy in one group of patients.
type Column struct {
	Figures
	// Curve is absent unless enough of the courses are in life tables.
	Curve []CurvePoint `json:"curve,omitempty"`
	// MedianMonths is when Curve reaches one half, and is absent if it does not.
	MedianMonths float64 `json:"median_months,omitempty"`
}

// CurvePoint is the share of the patients who are alive and without a next treatment after Month months.
type CurvePoint struct {
	Month int     `json:"month"`
	Rate  float64 `json:"rate"`
}

// EndpointFigures is a therapy's figures under an endpoint that does not decide, in the patient's own strata.
type EndpointFigures struct {
	Endpoint profile.Endpoint `json:"endpoint"`
	Figures
}

// Row is one therapy's entry in an answer.
type Row struct {
	Therapy string `json:"therapy"`
	// Figures repeats the column that Basis names.
	Figures
	IsTiedWithLeader bool `json:"tied_with_leader"`
	// Rank is only set in Members.Ranking, and Reason only in Members.Unranked.
	Rank             int      `json:"rank,omitempty"`
	Reason           string   `json:"reason,omitempty"`
	CombinationShare float64  `json:"combination_share"`
	Drugs            []string `json:"drugs,omitzero"`
	Note             string   `json:"note,omitempty"`
	// IsTargeted reports that the therapy is given for a matched finding.
	IsTargeted bool `json:"targeted,omitempty"`
	// Condition is Therapy.UnconfirmedFinding.
	Condition string `json:"condition,omitempty"`
	Basis     string `json:"basis"`
	// WithFinding has the patients with the findings, in the lines of all strata. InLine has those of the patient's
	// line, with or without the findings. Each is absent if it has too few courses or sites.
	WithFinding    *Column           `json:"with_finding,omitempty"`
	InLine         *Column           `json:"in_line,omitempty"`
	OtherEndpoints []EndpointFigures `json:"other_endpoints,omitempty"`
}
