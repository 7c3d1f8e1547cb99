package control

import (
	"encoding/csv"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/require"
)

// computeBudget returns the budget at the start of the day after the last of dailyPoints.
func computeBudget(dailyPoints []uint64, limit uint64, growth Growth) *Budget {
	pointsByDay := map[int64]uint64{}
	for day, points := range dailyPoints {
		pointsByDay[int64(day)] = points
	}
	trend := ledger.FitTrend(pointsByDay, time.Unix(0, 0).UTC().AddDate(0, 0, len(dailyPoints)))
	return NewBudget(ledger.Status{Limits: ledger.Limits{SitePoints: limit}, Spent: sumPoints(dailyPoints)}, trend, &growth)
}

func sumPoints(dailyPoints []uint64) (sum uint64) {
	for _, points := range dailyPoints {
		sum += points
	}
	return sum
}

func repeatPoints(points uint64, dayCount int) []uint64 {
	return slices.Repeat([]uint64{points}, dayCount)
}

func TestForecastWarnsBeforeTheBudgetRunsOut(t *testing.T) {
	for name, test := range map[string]struct {
		dailyPoints []uint64
		warning     string
	}{
		"no spending":       {nil, ""},
		"first day":         {[]uint64{500}, ""},
		"30 days left":      {repeatPoints(20, 20), ""},
		"28 days left":      {repeatPoints(21, 20), "30 days"},
		"rise after a year": {slices.Concat([]uint64{50}, repeatPoints(0, 365), repeatPoints(60, 10)), "30 days"},
		"low":               {[]uint64{801}, "20%"},
		"exhausted":         {[]uint64{1200}, "exhausted"},
	} {
		budget := computeBudget(test.dailyPoints, 1000, Growth{})
		if !strings.Contains(budget.Warning, test.warning) || (test.warning == "") != (budget.Warning == "") {
			t.Errorf("%s: got warning %q, expected %q", name, budget.Warning, test.warning)
		}
	}
}

func TestForecastNamesTheReserveOnlyWhileItApplies(t *testing.T) {
	const nearLimit = 10 * withholding.NearLimitPercent
	for spent, isNamed := range map[uint64]bool{nearLimit: false, nearLimit + 1: true, 1000: false} {
		if text := computeBudget([]uint64{spent}, 1000, Growth{}).DescribeForecast(); strings.Contains(text, "rare profiles") != isNamed {
			t.Errorf("%d of 1000 points: got %q", spent, text)
		}
	}
}

func TestForecastCountsOnlyRenewalsThatComeInTime(t *testing.T) {
	for _, test := range []struct {
		growth   Growth
		expected float64
	}{
		{Growth{}, 80},
		{Growth{YearlyAllowance: 1000, DaysUntilRenewal: 81}, 80},
		{Growth{YearlyAllowance: 1000, DaysUntilRenewal: 79}, 180},
		{Growth{YearlyAllowance: 4000, DaysUntilRenewal: 79}, maxForecastDayCount},
	} {
		if daysLeft := *computeBudget(repeatPoints(10, 20), 1000, test.growth).DaysLeft; math.Abs(daysLeft-test.expected) > 0.01 {
			t.Errorf("%+v: got %v days, expected %v", test.growth, daysLeft, test.expected)
		}
	}
	if daysLeft := *computeBudget(slices.Concat([]uint64{10}, repeatPoints(0, 20)), 1000, Growth{}).DaysLeft; daysLeft != maxForecastDayCount {
		t.Errorf("an idle site has %v days left, expected %d", daysLeft, maxForecastDayCount)
	}
}

func TestForecastFollowsSimulatedSpending(t *testing.T) {
	reader := csv.NewReader(strings.NewReader(string(require.Value(os.ReadFile("testdata/daily_spending.csv")))))
	reader.Comment = '#'
	for _, record := range require.Value(reader.ReadAll()) {
		var dailyPoints []uint64
		for _, field := range record[1:] {
			dailyPoints = append(dailyPoints, require.Value(strconv.ParseUint(field, 10, 64)))
		}
		for _, lastDay := range []int{150, 270, 400} {
			limit, firstWarningDay := sumPoints(dailyPoints[:lastDay]), 0
			for day := lastDay - 1; day > 0; day-- {
				if daysLeft := computeBudget(dailyPoints[:day], limit, Growth{}).DaysLeft; daysLeft != nil && *daysLeft < warningDayCount {
					firstWarningDay = day
				}
			}
			if notice := lastDay - firstWarningDay; notice < 14 || notice > 90 {
				t.Errorf("%s, exhausted on day %d: first forecast under 30 days on day %d, expected 14 to 90 days earlier", record[0], lastDay, firstWarningDay)
			}
		}
	}
}
