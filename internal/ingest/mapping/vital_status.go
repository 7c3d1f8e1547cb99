package mapping

// VitalStatus is the value of the column vital_status. Of the values in one patient's rows, the greatest holds.
type VitalStatus uint8

// The statuses. The zero value is an empty cell.
const (
	StatusAlive VitalStatus = iota + 1
	// StatusUnknown is a patient whom the register has not traced.
	StatusUnknown
	StatusDead
)

// VitalStatuses has the values of the column vital_status.
var VitalStatuses = newKeywordTable("vital_status", "alive", "dead", "lost")

// statusesByWord has no number, because 0 is a death in the NAACCR standard and a survivor in cBioPortal.
var statusesByWord = map[string]VitalStatus{
	"alive": StatusAlive, "a": StatusAlive, "living": StatusAlive, "0:living": StatusAlive,
	"dead": StatusDead, "d": StatusDead, "deceased": StatusDead, "died": StatusDead, "1:deceased": StatusDead,
	"unknown": StatusUnknown, "lost": StatusUnknown, "losttofollowup": StatusUnknown,
}

// ResolveVitalStatus returns the status that text states. An unresolved text gives StatusUnknown and a *review.Item.
func (m *Mapping) ResolveVitalStatus(text string) (VitalStatus, error) {
	if value, isMapped := m.LookupEntry(VitalStatuses, NewTerm(text)); isMapped {
		return statusesByWord[value], nil
	}
	if status, isKnown := statusesByWord[Fold(text)]; isKnown || IsMissingValue(text) {
		return status, nil
	}
	return StatusUnknown, VitalStatuses.NewItem(NewTerm(text))
}
