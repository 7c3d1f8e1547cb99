package control

import (
	"fmt"
	"strings"
	"time"
)

// RefreshResult is how `oncopool site refresh` ended.
type RefreshResult string

// The values of RefreshResult.
const (
	RefreshSucceeded RefreshResult = "succeeded"
	// RefreshRefused means that the export is invalid, incomplete or implausible.
	RefreshRefused RefreshResult = "refused"
	// RefreshSourceFailed means that the file, command or server delivered no export.
	RefreshSourceFailed RefreshResult = "source_failed"
	// RefreshBackupFailed means that the export was imported.
	RefreshBackupFailed RefreshResult = "backup_failed"
	RefreshFailed       RefreshResult = "failed"
)

// RefreshResults lists every RefreshResult.
var RefreshResults = []RefreshResult{RefreshSucceeded, RefreshRefused, RefreshSourceFailed, RefreshBackupFailed, RefreshFailed}

// RefreshRecord describes one refresh.
type RefreshRecord struct {
	StartedAt       time.Time     `json:"started_at"`
	Result          RefreshResult `json:"result"`
	Error           string        `json:"error,omitempty"`
	ReviewItemCount int           `json:"review_item_count"`
}

// Freshness says how current the site's data is. A field is zero if the event has not occurred.
type Freshness struct {
	// ImportedAt is the first import of the data in the newest loaded version.
	ImportedAt time.Time `json:"imported_at,omitzero"`
	BackedUpAt time.Time `json:"backed_up_at,omitzero"`
	// BackupError is set if BackedUpAt is unknown.
	BackupError string        `json:"backup_error,omitempty"`
	LastRefresh RefreshRecord `json:"last_refresh,omitzero"`
}

func (f *Freshness) printLines(printLine func(label, format string, values ...any)) {
	printLine("Last new data", "%s", formatAge(f.ImportedAt))
	if f.BackupError != "" {
		printLine("Last backup", "unknown: %s", f.BackupError)
	} else {
		printLine("Last backup", "%s", formatAge(f.BackedUpAt))
	}
	last := f.LastRefresh
	if last.Result != "" {
		printLine("Last refresh", "%s: %s; review items: %d", formatAge(last.StartedAt), last.Result, last.ReviewItemCount)
	}
	for line := range strings.Lines(last.Error) {
		printLine("Refresh error", "%s", strings.TrimSpace(line))
	}
}

func formatAge(instant time.Time) string {
	if instant.IsZero() {
		return "none recorded"
	}
	return fmt.Sprintf("%s (%.1f days ago)", instant.UTC().Format(time.RFC3339), time.Since(instant).Hours()/24)
}
