package unattended

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/testbed/require"
)

// listRefreshTimes checks the schedule every hour of 2027, after a success at its start. Every refresh ends with result.
func listRefreshTimes(siteName string, result control.RefreshResult) (times []time.Time) {
	last := control.RefreshRecord{StartedAt: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), Result: control.RefreshSucceeded}
	for now := last.StartedAt; now.Year() == 2027; now = now.Add(time.Hour) {
		if IsRefreshDue(siteName, last, now) {
			last, times = control.RefreshRecord{StartedAt: now, Result: result}, append(times, now)
		}
	}
	return times
}

func TestRefreshIsDueMonthlyAndAfterATransientFailure(t *testing.T) {
	require.Equal(t, IsRefreshDue("a", control.RefreshRecord{}, time.Now()), true)
	for _, result := range []control.RefreshResult{control.RefreshSucceeded, control.RefreshRefused, control.RefreshBackupFailed} {
		times := listRefreshTimes("a", result)
		require.Equal(t, len(times), 12)
		for index, startedAt := range times {
			require.Equal(t, startedAt.Month(), time.Month(index+1))
			require.Equal(t, startedAt.Day() >= 2 && startedAt.Day() <= 5, true)
		}
		require.Equal(t, times[0].Equal(listRefreshTimes("b", result)[0]), false)
	}
	for _, result := range []control.RefreshResult{control.RefreshFailed, control.RefreshSourceFailed} {
		times := listRefreshTimes("a", result)
		require.Equal(t, times[1].Sub(times[0]), 6*time.Hour)
	}
}

func TestRefreshIsDueAfterOneWithTheClockAhead(t *testing.T) {
	now := time.Date(2027, 1, 20, 0, 0, 0, 0, time.UTC)
	for offset, expected := range map[time.Duration]bool{time.Minute: false, 365 * 24 * time.Hour: true} {
		require.Equal(t, IsRefreshDue("a", control.RefreshRecord{StartedAt: now.Add(offset), Result: control.RefreshSucceeded}, now), expected)
	}
}
