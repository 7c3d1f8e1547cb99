package timeline

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/cohort"
)

// DecideEventTime places the course in the life table of the next treatment or death.
// The result counts only if the course has an outcome for alive_12m, which other dates can decide.
//
// A course without an event needs follow-up to day 91, as for no_next_treatment_6m, which the table determines.
// A partial date counts as its midpoint. Leaving out each event whose month spans the end of an interval
// would remove events only, and so raise the rates.
func (f *FollowUp) DecideEventTime() cohort.EventTime {
	event := SelectEarlier(f.NextTreatment, f.narrowDeath())
	ends := &evidence.IntervalEndDays
	switch {
	case f.HasUndatedTreatment || event.IsBefore(f.Start):
		return cohort.EventTimeUnknown
	case event.IsKnown:
	case !f.Start.AddDays(noNextTreatmentLandmark / 2).IsAtOrBefore(f.LastContact):
		return cohort.EventTimeUnknown
	case countDaysBetween(f.Start, f.LastContact) < float64(ends[0]+ends[1])/2:
		return cohort.CensoredAfterDay91
	case countDaysBetween(f.Start, f.LastContact) < float64(ends[1]+ends[2])/2:
		return cohort.CensoredAfterDay182
	default:
		return cohort.EventFree
	}
	for interval, endDay := range ends {
		if countDaysBetween(f.Start, event) <= float64(endDay) {
			return cohort.EventByDay91 + cohort.EventTime(interval)
		}
	}
	return cohort.EventFree
}

// countDaysBetween returns the days from the midpoint of start to that of end. Both must be known.
func countDaysBetween(start, end Date) float64 {
	return (float64(end.First) + float64(end.Last) - float64(start.First) - float64(start.Last)) / 2
}
