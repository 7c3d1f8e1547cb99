package ledger

import (
	"math"
	"time"
)

const (
	secondsPerDay = 24 * 60 * 60
	// windowDayCount covers one cycle of monthly imports.
	windowDayCount = 30
	// MinTrendDayCount leaves the burst of the first week out of the recent window, which then covers a whole week.
	MinTrendDayCount = 14
	// maxDecay keeps the integral of the rate a power of the age.
	maxDecay = 0.999
)

// Trend models spending that saturates, because each packet is paid for once: at an age of t days
// since the first charge, the rate is proportional to t^-decay. See journal/budget-forecast.md.
type Trend struct {
	// DailyPoints is the mean over the last 30 days, or since the first charge.
	DailyPoints float64
	// AgeDays counts the completed UTC days since that of the first charge.
	AgeDays int64
	// scale is the modeled rate at an age of 1 day.
	scale, decay float64
}

// IsKnown reports whether there is enough history for ProjectPoints.
func (t Trend) IsKnown() bool { return t.AgeDays >= MinTrendDayCount }

// ProjectPoints returns the points that the next dayCount days are expected to cost.
func (t Trend) ProjectPoints(dayCount float64) float64 {
	age, exponent := float64(t.AgeDays), 1-t.decay
	return t.scale * (math.Pow(age+dayCount, exponent) - math.Pow(age, exponent)) / exponent
}

// ProjectDays is the inverse of ProjectPoints. It returns +Inf if nothing is being spent.
func (t Trend) ProjectDays(points float64) float64 {
	if t.scale == 0 {
		return math.Inf(1)
	}
	age, exponent := float64(t.AgeDays), 1-t.decay
	return max(math.Pow(points*exponent/t.scale+math.Pow(age, exponent), 1/exponent)-age, 0)
}

// GetTrend returns the trend of the first releases in the journal.
func (l *Ledger) GetTrend() Trend {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return FitTrend(l.history.dailyPoints, l.options.Now())
}

// FitTrend fits the model through two mean rates: the recent one, and the one at half the age. dailyPoints is keyed by Unix day.
func FitTrend(dailyPoints map[int64]uint64, now time.Time) Trend {
	today := now.Unix() / secondsPerDay
	firstDay := today
	for day := range dailyPoints {
		firstDay = min(firstDay, day)
	}
	// measureRate returns the mean rate of the dayCount days before endAge, and their mean age.
	measureRate := func(endAge, dayCount int64) (rate, meanAge float64) {
		var points uint64
		for age := endAge - dayCount; age < endAge; age++ {
			points += dailyPoints[firstDay+age]
		}
		return float64(points) / float64(dayCount), float64(endAge) - float64(dayCount)/2
	}
	trend := Trend{AgeDays: today - firstDay}
	trend.DailyPoints, _ = measureRate(trend.AgeDays+1, min(trend.AgeDays+1, windowDayCount))
	if !trend.IsKnown() {
		return trend
	}
	recentRate, recentAge := measureRate(trend.AgeDays, min(trend.AgeDays/2, windowDayCount))
	earlierRate, earlierAge := measureRate(trend.AgeDays/2, min(trend.AgeDays/4, windowDayCount))
	if recentRate > 0 && earlierRate > recentRate {
		trend.decay = min(math.Log(earlierRate/recentRate)/math.Log(recentAge/earlierAge), maxDecay)
	}
	trend.scale = recentRate * math.Pow(recentAge, trend.decay)
	return trend
}
