package importer

import (
	"errors"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
)

func (t *courseTable) parseVitalStatus(row *tableRow, text string) {
	if text == "" {
		return
	}
	var err error
	row.vitalStatus, err = t.resolveVitalStatus(text)
	// checkFollowUp withholds the endpoints that unknown statuses can bias, so the item counts toward no limit.
	if item, isUnresolved := errors.AsType[*review.Item](err); isUnresolved && row.dates != nil {
		t.result.Review.Add(item, t.getLocation(int(row.number)), "")
	}
}

// applyVitalStatus returns the death of the patient with rows, given the date in its death column, which can be
// unknown.
// isUndated is set if the patient has died, or may have, on an unknown day after lastContact.
func (t *courseTable) applyVitalStatus(rows []datedRow, stated, lastContact timeline.Date) (
	death timeline.Date, isUndated bool,
) {
	var status mapping.VitalStatus
	var lastDose timeline.Date
	for index := range rows {
		status = max(status, rows[index].vitalStatus)
		lastDose = timeline.SelectLater(lastDose, rows[index].start)
		if t.terms.Dates.Contacts == timeline.ContactsAreTreatments {
			lastDose = timeline.SelectLater(lastDose, rows[index].end)
		}
	}
	hasDeathColumn := t.columns.hasDate(dateDeath)
	addNote := func(reason string) { t.addCellNote(rows[0].tableRow, columnVitalStatus, reason) }
	switch {
	case stated.IsKnown && status == mapping.StatusAlive:
		addNote("the patient is alive but has a date of death, so the patient counts as alive only until the last " +
			"contact")
		for index := range rows {
			rows[index].followUp.Death = timeline.Date{}
		}
	case stated.IsKnown, status == mapping.StatusAlive, status == 0 && hasDeathColumn:
		return stated, false
	case status != mapping.StatusDead:
		addNote("the status is unknown, so the patient counts as alive only until the last contact")
	case hasDeathColumn || lastContact == lastDose || !lastContact.IsKnown:
		addNote("the death has no date, so the patient counts as alive only until the last contact")
	default: // A registry has one date, that of the last contact or the death.
		return lastContact, false
	}
	return timeline.Date{}, true
}
