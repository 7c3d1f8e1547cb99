package oracle

import (
	"math"

	"tolvera.example/oncopool/internal/method/profile"
)

// LifeTableRow holds at_risk for each interval, and then events for each.
type LifeTableRow [6]int32

// followUp holds the days from the start of a course to its next treatment or death, and to its last contact.
// An unknown day is NaN, for which every comparison is false.
type followUp struct{ eventDay, lastContactDay float64 }

func newFollowUp(startDay, nextTreatmentDay, deathDay, lastContactDay float64) followUp {
	eventDay := nextTreatmentDay
	if math.IsNaN(eventDay) || deathDay < eventDay {
		eventDay = deathDay
	}
	return followUp{eventDay - startDay, lastContactDay - startDay}
}

// addTo counts the course in table. It returns false for one that no life table has.
func (f followUp) addTo(table *LifeTableRow) bool {
	if !(f.eventDay >= 0 || math.IsNaN(f.eventDay) && f.lastContactDay >= 91) {
		return false
	}
	start := -1.0
	for interval, end := range [...]float64{91, 182, 365} {
		if f.eventDay > start || math.IsNaN(f.eventDay) && f.lastContactDay >= (start+end)/2 {
			table[interval]++
		}
		if start < f.eventDay && f.eventDay <= end {
			table[3+interval]++
		}
		start = end
	}
	return true
}

// CountLifeTable is CountOnly for the packet with a life table of query, whose endpoint is no_next_treatment_6m.
func (c *Cases) CountLifeTable(query profile.Profile, patientIDs []string) Counts {
	rowCount := len(c.definition.ListRows(query))
	counts := Counts{
		Responders: make([]int32, rowCount), NonResponders: make([]int32, rowCount),
		LifeTable: make([]LifeTableRow, rowCount),
	}
	lastPatient := -1
	query.Endpoint = profile.EndpointAlive
	c.countRows(query, patientIDs, true, func(counted *row) {
		if !counted.followUp.addTo(&counts.LifeTable[counted.therapy]) {
			return
		}
		if counted.patient != lastPatient {
			lastPatient = counted.patient
			counts.PatientCount++
		}
		if counted.followUp.eventDay <= 182 {
			counts.NonResponders[counted.therapy]++
		} else {
			counts.Responders[counted.therapy]++
		}
		counts.addPartners(counted)
	})
	return counts
}
