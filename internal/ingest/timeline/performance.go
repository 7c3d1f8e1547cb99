package timeline

import (
	"slices"
	"strconv"
)

// A performance status describes a course if it is from at most these numbers of days before or after its start.
const (
	maxPerformanceAge   = 30
	maxPerformanceDelay = 7
)

// PerformanceStatus is a dated ECOG.
type PerformanceStatus struct {
	Date Date
	// ECOG is profile.ECOGLow, profile.ECOGHigh, or "" if the value is not understood.
	ECOG string
	// IsPoor marks a score of 3 or 4. No course records that.
	IsPoor bool
}

// HasPoorECOG reports whether the status that SelectECOG selects is poor.
func HasPoorECOG(statuses []PerformanceStatus, start Date) bool {
	const poor = "poor"
	statuses = slices.Clone(statuses)
	for index := range statuses {
		if statuses[index].IsPoor {
			statuses[index].ECOG = poor
		}
	}
	return SelectECOG(statuses, start) == poor
}

// HasUnclearECOG reports whether a status is near start, but those that SelectECOG selects are unread, or disagree on whether it is poor.
func HasUnclearECOG(statuses []PerformanceStatus, start Date) bool {
	anyStatuses, readStatuses := slices.Clone(statuses), slices.Clone(statuses)
	for index, status := range statuses {
		anyStatuses[index].ECOG = "any"
		if status.IsPoor || status.ECOG != "" {
			readStatuses[index].ECOG = strconv.FormatBool(status.IsPoor)
		}
	}
	return SelectECOG(anyStatuses, start) != "" && SelectECOG(readStatuses, start) == ""
}

// SelectECOG returns the ECOG of a course: that of the latest status up to start, or else of the first one after it.
// It returns "" if no status is certainly near start, or if those of the selected day disagree.
func SelectECOG(statuses []PerformanceStatus, start Date) (ecog string) {
	bestRank := int32(maxPerformanceAge + maxPerformanceDelay + 1)
	for _, status := range statuses {
		isNear := start.AddDays(-maxPerformanceAge).IsAtOrBefore(status.Date) && status.Date.IsAtOrBefore(start.AddDays(maxPerformanceDelay))
		if !isNear {
			continue
		}
		rank := start.First - status.Date.First
		if rank < 0 {
			rank = maxPerformanceAge - rank
		}
		if rank < bestRank {
			bestRank, ecog = rank, status.ECOG
		} else if rank == bestRank && status.ECOG != ecog {
			ecog = ""
		}
	}
	return ecog
}
