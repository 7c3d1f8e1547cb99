package answer

import (
	"tolvera.example/oncopool/internal/method/decision"
	"tolvera.example/oncopool/internal/method/evidence"
)

// A method version identifies the operations, the constants and the document layout.
const (
	MethodVersion1 = 1
	MethodVersion2 = 2
	MethodVersion3 = 3
	MethodVersion4 = 4
	MethodVersion5 = 5
	// MethodVersion6 is that of a consultation from network version 6 on.
	MethodVersion6 = decision.MethodVersion
	// MethodVersion is that of a new query.
	MethodVersion = MethodVersion5
)

// The minimums below which an answer has no figures.
const (
	RequiredSiteCoverage     = evidence.RequiredSiteCoverage
	RequiredEvidenceCoverage = evidence.RequiredEvidenceCoverage
	MinContributingSites     = evidence.MinContributingSites
)

// MaxWithheldPercent limits the bounds of an answer's withheld packets, as a share of the patients in its packets.
const MaxWithheldPercent = evidence.MaxWithheldPercent

// Values of Summary.Status.
const (
	StatusSuggestion           = "suggestion"
	StatusInsufficientEvidence = "insufficient_evidence"
)

// Values of Summary.Reasons.
const (
	ReasonSiteCoverage        = "site_coverage"
	ReasonEvidenceCoverage    = "evidence_coverage"
	ReasonBudgetExhausted     = "budget_exhausted"
	ReasonDecisiveSiteMissing = "decisive_site_missing"
	ReasonTooFewSites         = "too_few_sites"
	ReasonTooFewPatients      = "too_few_patients"
	ReasonNoClearBenefit      = "no_clear_benefit"
)

// Values of an answer's separation. An escalation has SeparationNone.
const (
	SeparationClear = "clear"
	SeparationClose = "close"
	SeparationNone  = "none"
)

// EscalationMessage is the message of every answer without a suggestion.
const EscalationMessage = "insufficient evidence, escalate"
