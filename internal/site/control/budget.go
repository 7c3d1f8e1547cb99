package control

import (
	"fmt"

	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/site/ledger"
)

const (
	// A budget gets a warning below this share of its limit, or this many days of use.
	warningPercent  = 20
	warningDayCount = 30
	daysPerYear     = 365
	// maxForecastDayCount bounds Budget.DaysLeft.
	maxForecastDayCount = 5 * daysPerYear
)

// Budget is the body of GET /v1/budget.
type Budget struct {
	Limit uint64 `json:"limit"`
	// Spent includes forfeited blocks, and never decreases.
	Spent uint64 `json:"spent"`
	// Forfeited is the part of Spent that crashes and outages cost.
	Forfeited uint64 `json:"forfeited"`
	// Reserved is what Spent becomes if the process crashes.
	Reserved uint64 `json:"reserved"`
	// RequesterLimit is the most that one limited requester can spend.
	RequesterLimit uint64 `json:"requester_limit"`
	// DailyPoints is the mean over the last 30 days.
	DailyPoints float64 `json:"daily_points"`
	// DaysLeft and NextYearPoints are the forecast. DaysLeft is nil until there is one, and counts on the yearly allowance but not on imports.
	DaysLeft       *float64 `json:"days_left,omitempty"`
	NextYearPoints float64  `json:"next_year_points,omitempty"`
	Warning        string   `json:"warning,omitempty"`
	// Growth is nil in the status of an earlier release.
	Growth *Growth `json:"growth,omitempty"`
}

// NewBudget returns the budget with its forecast and warning.
func NewBudget(status ledger.Status, trend ledger.Trend, growth *Growth) *Budget {
	budget := &Budget{
		Limit: status.SitePoints, Spent: status.Spent, Forfeited: status.Forfeited, Reserved: status.Reserved,
		RequesterLimit: status.RequesterPoints, DailyPoints: trend.DailyPoints, Growth: growth,
	}
	remaining := float64(budget.Limit - min(budget.Spent, budget.Limit))
	if trend.IsKnown() {
		budget.DaysLeft, budget.NextYearPoints = new(forecastDaysLeft(remaining, trend, growth)), trend.ProjectPoints(daysPerYear)
	}
	switch {
	case budget.Limit == 0 && budget.Spent == 0: // the default limit before the first import
	case remaining == 0:
		budget.Warning = "the disclosure budget is exhausted"
	case 100*remaining < warningPercent*float64(budget.Limit):
		budget.Warning = fmt.Sprintf("less than %d%% of the disclosure budget remains", warningPercent)
	case budget.DaysLeft != nil && *budget.DaysLeft < warningDayCount:
		budget.Warning = fmt.Sprintf("by its forecast the disclosure budget lasts less than %d days", warningDayCount)
	}
	return budget
}

// forecastDaysLeft returns the days until spending first reaches the limit, which rises at each renewal before then.
func forecastDaysLeft(remaining float64, trend ledger.Trend, growth *Growth) float64 {
	if remaining == 0 {
		return 0
	}
	for renewalDay := growth.DaysUntilRenewal; renewalDay < min(trend.ProjectDays(remaining), maxForecastDayCount); renewalDay += daysPerYear {
		remaining += float64(growth.YearlyAllowance)
	}
	return min(trend.ProjectDays(remaining), maxForecastDayCount)
}

// DescribeForecast returns the forecast in words.
func (b *Budget) DescribeForecast() string {
	if b.Spent < b.Limit && b.Spent > ledger.ComputeShare(b.Limit, withholding.NearLimitPercent) {
		return b.describeTrend() + fmt.Sprintf(". Above %d%% of its limit the site saves points for rare profiles, so the rest can last for years", withholding.NearLimitPercent)
	}
	return b.describeTrend()
}

func (b *Budget) describeTrend() string {
	if b.DaysLeft == nil {
		return fmt.Sprintf("none until %d days after the first charge, because the first days cost far more than later ones", ledger.MinTrendDayCount)
	}
	duration := fmt.Sprintf("about %.0f days left", *b.DaysLeft)
	if *b.DaysLeft >= maxForecastDayCount {
		duration = fmt.Sprintf("over %d years left", maxForecastDayCount/daysPerYear)
	}
	if b.Growth != nil && b.Growth.PointsPerPatient > 0 {
		duration += " without further patients"
	}
	return fmt.Sprintf("%s; the next year costs about %.0f points", duration, b.NextYearPoints)
}

// DescribeForfeits explains why Spent exceeds the sum of the audit log's costs.
func (b *Budget) DescribeForfeits() string {
	return fmt.Sprintf("%d of the spent points were reserved at a crash or an outage, and have no row in the audit log", b.Forfeited)
}
