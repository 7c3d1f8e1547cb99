package unattended

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/site/control"
)

// The schedule of IsRefreshDue equals that of deploy/systemd/oncopool-site-refresh.timer and its service.
const (
	scheduledDay = 2
	// scheduleSpread keeps the sites from registering their catalogs at once.
	scheduleSpread = 3 * 24 * time.Hour
	retryDelay     = 6 * time.Hour
)

// IsRefreshDue reports whether the site's monthly time has passed since the last refresh, or that refresh should be repeated.
// A refused export and a failed backup need a person, so they wait for the next month.
func IsRefreshDue(siteName string, last control.RefreshRecord, now time.Time) bool {
	offset := time.Duration(xxhash.Sum64String(siteName) % uint64(scheduleSpread))
	year, month, _ := now.UTC().Date()
	scheduledAt := time.Date(year, month, scheduledDay, 0, 0, 0, 0, time.UTC).Add(offset)
	if scheduledAt.After(now) {
		scheduledAt = scheduledAt.AddDate(0, -1, 0)
	}
	isTransientFailure := last.Result == control.RefreshFailed || last.Result == control.RefreshSourceFailed
	wasClockAhead := last.StartedAt.After(now.Add(retryDelay))
	return wasClockAhead || last.StartedAt.Before(scheduledAt) || isTransientFailure && now.Sub(last.StartedAt) >= retryDelay
}
