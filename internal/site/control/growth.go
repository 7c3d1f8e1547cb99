package control

import (
	"fmt"
	"strings"

	"tolvera.example/oncopool/internal/platform/config"
)

// Growth states every way in which the limit rises without a further command.
type Growth struct {
	// PointsPerPatient is 0 for a limit that an import does not raise.
	PointsPerPatient uint64 `json:"points_per_patient"`
	// IsConfirmed is false while the limit rises with imports and no officer has confirmed that.
	IsConfirmed     bool   `json:"is_confirmed"`
	YearlyAllowance uint64 `json:"yearly_allowance"`
	// AllowancePoints is the part of the limit that the allowances of this and earlier years make up.
	AllowancePoints uint64 `json:"allowance_points"`
	// DaysUntilRenewal counts running time, and is 0 without an allowance.
	DaysUntilRenewal float64 `json:"days_until_renewal,omitempty"`
}

// ComputeGrowth describes the limit that ComputeLimits returns.
func (s *Settings) ComputeGrowth(cfg *config.Site) *Growth {
	growth := &Growth{IsConfirmed: true, YearlyAllowance: s.Allowance.YearlyPoints, AllowancePoints: s.Allowance.SumPoints()}
	if s.GetBudgetLimit(cfg) == nil {
		growth.PointsPerPatient, growth.IsConfirmed = defaultPointsPerPatient, s.IsGrowthConfirmed
	}
	if growth.YearlyAllowance > 0 {
		growth.DaysUntilRenewal = s.Allowance.GetTimeUntilRenewal().Hours() / 24
	}
	return growth
}

// DescribeUnconfirmedGrowth returns the statement that the officer confirms when enabling the site, or "" if there is nothing to confirm.
func (s *Status) DescribeUnconfirmedGrowth() string {
	if s.Budget == nil || s.Budget.Growth == nil || s.Budget.Growth.IsConfirmed {
		return ""
	}
	return fmt.Sprintf("The disclosure limit is %d points for the %d imported patients. It rises by %d points for each patient that an import adds, "+
		"without a further approval. That is an average: a patient with rare findings carries many more points.",
		s.computeLimitOnceEnabled(), s.ImportedPatientCount, s.Budget.Growth.PointsPerPatient)
}

// computeLimitOnceEnabled includes the imported patients that a paused site has not published. s.Budget.Growth must not be nil.
func (s *Status) computeLimitOnceEnabled() uint64 {
	growth := s.Budget.Growth
	return max(s.Budget.Limit, growth.PointsPerPatient*uint64(s.ImportedPatientCount)+growth.AllowancePoints)
}

// DescribePendingLimit states the limit that enabling the site would set, or returns "" if that is the current one.
func (s *Status) DescribePendingLimit() string {
	if s.Budget == nil || s.Budget.Growth == nil || s.Mode == ModeEnabled || s.computeLimitOnceEnabled() == s.Budget.Limit {
		return ""
	}
	return fmt.Sprintf("%d points for the %d imported patients", s.computeLimitOnceEnabled(), s.ImportedPatientCount)
}

// Describe returns the growth in words.
func (g *Growth) Describe() string {
	var causes []string
	if g.PointsPerPatient > 0 {
		cause := fmt.Sprintf("%d points for each patient that an import adds", g.PointsPerPatient)
		if !g.IsConfirmed {
			cause += " (not confirmed by the privacy officer)"
		}
		causes = append(causes, cause)
	}
	if g.YearlyAllowance > 0 {
		causes = append(causes, fmt.Sprintf("%d points a year, next in %.0f days", g.YearlyAllowance, g.DaysUntilRenewal))
	}
	if len(causes) == 0 {
		return "none; only the privacy officer can raise the limit"
	}
	return strings.Join(causes, ", and ")
}
