package timeline

import (
	"math"

	"tolvera.example/oncopool/internal/site/cohort"
)

// Landmarks of the endpoints, in days after the start of a course.
const (
	noNextTreatmentLandmark = 182
	aliveLandmark           = 365
)

// maxReportDelay is the latest day of a course's sequencing report. A patient had to
// survive until the report to be in the export, which would inflate the success rate.
const maxReportDelay = 91

// LandmarkResult is the state of a course at a landmark.
type LandmarkResult uint8

// The results.
const (
	Undecided LandmarkResult = iota
	Failure
	Success
	// PresumedSuccess has follow-up to half the landmark only. It is wrong if a death is unrecorded.
	PresumedSuccess
)

// GetOutcome returns what a course stores for r.
func (r LandmarkResult) GetOutcome() cohort.Outcome {
	if r == Undecided {
		return cohort.OutcomeUnknown
	}
	return cohort.NewOutcome(r != Failure)
}

// FollowUp holds the dates that decide a course's landmark endpoints. Each can be unknown.
type FollowUp struct {
	Start, NextTreatment, Death, LastContact Date
	// Report is the date of the sequencing report.
	Report Date
	// Cutoff is the last day that the export covers.
	Cutoff Date
	// HasUndatedTreatment is set if another treatment may be the next one.
	HasUndatedTreatment bool
	// IsDeathUndated is set if the patient has died on an unknown date.
	IsDeathUndated bool
}

// DecideNoNextTreatment returns the result for no_next_treatment_6m.
func (f *FollowUp) DecideNoNextTreatment() LandmarkResult {
	if f.HasUndatedTreatment {
		return Undecided
	}
	return f.decideAtLandmark(noNextTreatmentLandmark, SelectEarlier(f.NextTreatment, f.narrowDeath()))
}

// CanDeathChangeNoNextTreatment reports whether an unrecorded death would turn no_next_treatment_6m into a failure.
func (f *FollowUp) CanDeathChangeNoNextTreatment() bool {
	if f.Death.IsKnown || f.DecideNoNextTreatment() == Failure {
		return false
	}
	deceased := *f
	deceased.Death = f.Start
	if f.LastContact.IsKnown {
		earliestDay := max(f.LastContact.First+1, f.Start.First)
		deceased.Death = Date{earliestDay, earliestDay, true}
	}
	return deceased.DecideNoNextTreatment() == Failure
}

// DecideAlive returns the result for alive_12m.
func (f *FollowUp) DecideAlive() LandmarkResult {
	return f.decideAtLandmark(aliveLandmark, f.narrowDeath())
}

func (f *FollowUp) hasLateReport() bool {
	return f.Report.IsKnown && !f.Report.IsAtOrBefore(f.Start.AddDays(maxReportDelay))
}

// narrowDeath removes the days before the last contact from a partial date of death.
func (f *FollowUp) narrowDeath() Date {
	death := f.Death
	if f.IsDeathUndated {
		death = Date{f.Start.First, math.MaxInt32, true}
	}
	if death.IsKnown && f.LastContact.IsKnown && f.LastContact.First < death.Last {
		death.First = max(death.First, f.LastContact.First)
	}
	return death
}

// decideAtLandmark returns Undecided unless every day of every partial date gives the same result.
func (f *FollowUp) decideAtLandmark(dayCount int32, event Date) LandmarkResult {
	landmark := f.Start.AddDays(dayCount)
	switch {
	case f.hasLateReport(),
		f.Cutoff.IsKnown && !landmark.IsAtOrBefore(f.Cutoff),
		event.IsBefore(f.Start):
		return Undecided
	case event.IsAtOrBefore(landmark):
		return Failure
	case landmark.IsBefore(event):
		return Success
	case event.IsKnown:
		return Undecided
	case landmark.IsAtOrBefore(f.LastContact):
		return Success
	case f.Start.AddDays(dayCount / 2).IsAtOrBefore(f.LastContact):
		return PresumedSuccess
	}
	return Undecided
}
