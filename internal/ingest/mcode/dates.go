package mcode

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/ingest/timeline"
)

// A date in this package is YYYY-MM-DD, YYYY-MM, YYYY or empty. Dates compare as
// strings, so a partial date sorts as its first day.

// latestDate is a date after every recorded one.
const latestDate = "9999"

// Now is a day after every recorded one, for the present state of a chart.
var Now = toRange("9999-12-31")

// dates holds the dates of one resource.
type dates struct {
	// start and end are the onset and abatement of a Condition, or the period of a
	// medication. For an Observation or Specimen, start is when the sample was taken.
	start, end string
	// recorded is when a Condition was recorded, an order written or a result issued.
	recorded string
}

func (r *resource) readDates() dates {
	switch r.ResourceType {
	case "Condition":
		_, assertedDate := r.getExtension("condition-assertedDate")
		return dates{cmp.Or(r.OnsetDateTime, r.OnsetPeriod.Start), cmp.Or(r.AbatementDateTime, r.AbatementPeriod.End), cmp.Or(assertedDate, r.RecordedDate)}
	case "MedicationRequest":
		return r.readOrderDates()
	case "Procedure":
		return dates{start: cmp.Or(r.PerformedDateTime, r.PerformedPeriod.Start), end: r.PerformedPeriod.End}
	case "Observation":
		r.EffectivePeriod.End = ""
	}
	return dates{
		cmp.Or(r.Collection.CollectedDateTime, r.Collection.CollectedPeriod.Start, r.EffectiveDateTime, r.EffectiveInstant, r.EffectivePeriod.Start),
		r.EffectivePeriod.End, cmp.Or(r.Issued, r.DateAsserted),
	}
}

// getContactDate returns the day on which a visit or a measurement shows that the patient was alive, or "".
func (r *resource) getContactDate() (date string) {
	switch {
	case r.ResourceType == "Encounter" && (r.Status == "finished" || r.Status == "in-progress" || r.Status == "arrived") && !r.isNoShow():
		date = r.Period.Start
	case r.ResourceType == "Observation" && !r.isVoid():
		date = cmp.Or(r.EffectiveDateTime, r.EffectiveInstant, r.EffectivePeriod.Start)
	}
	if truncateDates(&date) != nil || !isCompleteDate(date) {
		return ""
	}
	return date
}

// isNoShow reports whether the type of an Encounter is FHIR's status of a missed appointment. Some systems close such a visit as finished.
func (r *resource) isNoShow() bool {
	return slices.ContainsFunc(decodeList[concept](r.Type), func(kind concept) bool {
		return kind.hasCode("noshow") || kind.mentionsAny("no show", "no-show", "noshow")
	})
}

// truncateDates removes the time from each FHIR dateTime.
func truncateDates(dateTimes ...*string) error {
	for _, dateTime := range dateTimes {
		date, _, _ := strings.Cut(*dateTime, "T")
		if *dateTime != "" && !isValidDate(date) {
			return fmt.Errorf("date %.32q is not a FHIR date, expected YYYY-MM-DD", date)
		}
		*dateTime = date
	}
	return nil
}

// isValidDate reports whether date is YYYY, YYYY-MM or YYYY-MM-DD.
func isValidDate(date string) bool {
	if isCompleteDate(date) {
		return timeline.ParseISODay(date).IsKnown
	}
	_, err := time.Parse(time.DateOnly[:min(len(date), len(time.DateOnly))], date)
	return err == nil && slices.Contains([]int{4, 7}, len(date))
}

func isCompleteDate(date string) bool { return len(date) == len(time.DateOnly) }

// toRange returns the days that date can mean.
func toRange(date string) timeline.Date {
	if date == "" {
		return timeline.Date{}
	}
	return timeline.ParseDate(date, "")
}

// addDays returns the day that is dayCount days after the last day of date, or "" for an empty date.
func addDays(date string, dayCount int32) string {
	if date == "" {
		return ""
	}
	return timeline.NewDay(toRange(date).Last + dayCount).GetFirstTime().Format(time.DateOnly)
}

// isPlaceholder reports whether date stands for "unknown" or "ongoing".
func (c *Collector) isPlaceholder(date string, birth timeline.Date) bool {
	return date != "" && !toRange(date).IsPlausible(birth, c.latestDay)
}
