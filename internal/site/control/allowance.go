package control

import "time"

const (
	// AllowanceYear is the running time of the site after which an allowance renews.
	AllowanceYear = 365 * 24 * time.Hour
	// allowanceStep is the resolution of Allowance.RunningTime. The site writes its settings once per step, and a restart loses less than one.
	allowanceStep = time.Hour
	// maxYearlyPoints keeps the limit from overflowing.
	maxYearlyPoints = 1_000_000_000
)

// Allowance is the part of the limit that the officer grants by the year. One compare-and-swap of the settings
// changes RunningTime and PastPoints together, so every copy of them has granted each year once. See journal/yearly-allowance.md.
type Allowance struct {
	// YearlyPoints is the allowance of the current year and of each later one.
	YearlyPoints uint64
	// PastPoints is the sum of the allowances of the completed years.
	PastPoints uint64
	// RunningTime is at most the time for which a process of the site has run with YearlyPoints above 0.
	RunningTime time.Duration
}

// SumPoints returns what the allowances add to the limit.
func (a Allowance) SumPoints() uint64 { return a.PastPoints + a.YearlyPoints }

// GetTimeUntilRenewal returns the running time that remains of the current year.
func (a Allowance) GetTimeUntilRenewal() time.Duration {
	return AllowanceYear - a.RunningTime%AllowanceYear
}

// AllowanceClock derives Allowance.RunningTime from the uptime of one process. It never reads the wall clock.
type AllowanceClock struct {
	isRunning bool
	// offset is RunningTime less the uptime, as of the first Advance with an allowance.
	offset time.Duration
}

// Advance brings allowance to uptime. RunningTime is computed, not incremented, so a repeated write,
// a resumed memory snapshot and a second process count no interval twice.
func (c *AllowanceClock) Advance(allowance *Allowance, uptime time.Duration) {
	if !c.isRunning {
		c.offset = allowance.RunningTime - uptime
	}
	c.isRunning = allowance.YearlyPoints > 0
	if runningTime := (c.offset + uptime).Truncate(allowanceStep); c.isRunning && runningTime > allowance.RunningTime {
		allowance.PastPoints += allowance.YearlyPoints * uint64(runningTime/AllowanceYear-allowance.RunningTime/AllowanceYear)
		allowance.RunningTime = runningTime
	}
}
