package control

import (
	"cmp"
	"fmt"
	"io"
)

// Status is the result of a Command. Mode is empty, and Budget is nil, until the
// site has read its settings from the store.
type Status struct {
	Mode Mode `json:"mode"`
	// Problem says why the site is not ready, and is empty if it is.
	Problem string `json:"problem,omitempty"`
	// EvidenceVersion is 0 while the site serves none.
	EvidenceVersion     uint64  `json:"evidence_version"`
	PatientCount        int     `json:"patient_count"`
	WithdrawnCount      int     `json:"withdrawn_count"`
	Floor               int     `json:"floor"`
	NoiseVariance       int32   `json:"noise_variance"`
	AttachedStreamCount int     `json:"attached_stream_count"`
	Budget              *Budget `json:"budget,omitempty"`
	// ImportedPatientCount is the size of the newest version, which a paused site has not published.
	ImportedPatientCount int `json:"imported_patient_count"`
	// IsEvidenceKnown says that the site has read its newest version, or has found that it has none.
	IsEvidenceKnown  bool     `json:"is_evidence_known"`
	DeniedRequesters []string `json:"denied_requesters,omitempty"`
	// Warnings name what the officer should review, such as an ignored configuration value.
	Warnings []string `json:"warnings,omitempty"`
	// IsAuditCurrent says that the audit log holds this process's epoch, and so shows whether the disk is old.
	IsAuditCurrent bool `json:"is_audit_current"`
	// ReleaseCount counts the first releases in the ledger. It is 0 in the status of an earlier release.
	ReleaseCount int `json:"release_count"`
	// EvidenceFormat is the newest format of evidence files that the process reads. It is 0 for format 3 and earlier.
	EvidenceFormat int `json:"evidence_format"`
	// Freshness is set only for a read-only Command.
	Freshness *Freshness `json:"freshness,omitempty"`
	// IsPausePending says that the store does not hold the site's pause yet.
	IsPausePending bool `json:"is_pause_pending,omitempty"`
	// Effect is set by the sender of a command that names patients or requesters.
	Effect *Effect `json:"effect,omitempty"`
}

// WriteText prints the status for a privacy officer.
func (s *Status) WriteText(output io.Writer) {
	printLine := func(label, format string, values ...any) {
		fmt.Fprintf(output, "%-18s%s\n", label, fmt.Sprintf(format, values...))
	}
	if s.Effect != nil {
		printLine("Result", "%s", s.Effect.Summary)
	}
	printLine("Mode", "%s", cmp.Or(s.Mode, "unknown"))
	if s.Problem != "" {
		printLine("Problem", "%s", s.Problem)
	}
	if s.EvidenceVersion > 0 {
		printLine("Evidence", "version %d, %d patients", s.EvidenceVersion, s.PatientCount)
	}
	if s.Freshness != nil {
		s.Freshness.printLines(printLine)
	}
	for _, warning := range s.Warnings {
		printLine("Warning", "%s", warning)
	}
	if s.Budget == nil {
		return
	}
	printLine("Policy", "floor %d, noise variance %d, %d ids on the withdrawal list", s.Floor, s.NoiseVariance, s.WithdrawnCount)
	for _, requester := range s.DeniedRequesters {
		printLine("Denied", "%s", requester)
	}
	printLine("Budget", "%d of %d points spent; one requester may spend %d", s.Budget.Spent, s.Budget.Limit, s.Budget.RequesterLimit)
	if s.Budget.Forfeited > 0 {
		printLine("Forfeited", "%s", s.Budget.DescribeForfeits())
	}
	if pendingLimit := s.DescribePendingLimit(); pendingLimit != "" {
		printLine("Once enabled", "a limit of %s", pendingLimit)
	}
	if s.Budget.Growth != nil {
		printLine("Limit growth", "%s", s.Budget.Growth.Describe())
	}
	printLine("Forecast", "%s", s.Budget.DescribeForecast())
	if s.Budget.Warning != "" {
		printLine("Warning", "%s", s.Budget.Warning)
	}
}

// HasReadStore reports whether s is that of a running site that has read its settings and budget from the store.
func (s *Status) HasReadStore() bool { return s.Budget != nil }

// HasSettings reports whether the policy, the withdrawals and the denials of s are known.
func (s *Status) HasSettings() bool { return s.Floor > 0 }
