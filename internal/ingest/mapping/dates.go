package mapping

import (
	"fmt"
	"time"

	"github.com/pelletier/go-toml/v2"

	"tolvera.example/oncopool/internal/ingest/timeline"
)

// Dates holds what the operator knows about the export's dates.
type Dates struct {
	// Order applies to dates such as 03/04/2021. By default the export's other dates decide.
	Order timeline.DateOrder `toml:"order"`
	// Cutoff is the last day that the export covers.
	Cutoff toml.LocalDate `toml:"cutoff"`
	// AreShifted is set if each patient's dates are moved by a secret offset.
	AreShifted bool `toml:"shifted"`
	// AreDeathsComplete confirms that every death is recorded, also after the last contact.
	AreDeathsComplete Declaration `toml:"deaths_complete"`
	// Contacts says which contacts the export records. It is empty if the operator has not declared that.
	Contacts timeline.ContactSource `toml:"contacts"`
}

// maxShiftDayCount is how far into the future a shifted date can lie. Placeholders such as 2999 lie beyond it.
const maxShiftDayCount = 300 * 365

// GetLatestDay returns the last day that is not in the future.
func (d *Dates) GetLatestDay(today timeline.Date) timeline.Date {
	if d.AreShifted {
		return today.AddDays(maxShiftDayCount)
	}
	return today
}

// GetCutoff returns the cutoff, which is unknown relative to shifted dates.
func (d *Dates) GetCutoff() timeline.Date {
	if d.AreShifted || d.Cutoff == (toml.LocalDate{}) {
		return timeline.Date{}
	}
	return timeline.NewCalendarDay(d.Cutoff.AsTime(time.UTC))
}

func (d *Dates) normalizeOrder() error {
	for _, order := range []timeline.DateOrder{"", timeline.DayFirst, timeline.MonthFirst, timeline.YearFirst} {
		if Fold(string(d.Order)) == Fold(string(order)) {
			d.Order = order
			return nil
		}
	}
	return fmt.Errorf("[dates] order is %q, expected %q, %q or %q", d.Order, timeline.DayFirst, timeline.MonthFirst, timeline.YearFirst)
}

// ContactSourceValues describes the valid values of Dates.Contacts.
const ContactSourceValues = `"treatments" if the contacts end with the last dose, "visits" if every visit is one, ` +
	`or "follow-up" for a registry that follows up every patient`

func (d *Dates) normalizeContacts() error {
	switch value := Fold(string(d.Contacts)); value {
	case "", "unknown":
		d.Contacts = ""
	case Fold(string(timeline.ContactsAreFollowUp)):
		d.Contacts = timeline.ContactsAreFollowUp
	case string(timeline.ContactsAreTreatments), string(timeline.ContactsAreVisits):
		d.Contacts = timeline.ContactSource(value)
	default:
		return fmt.Errorf("[dates] contacts is %.128q, expected %s", d.Contacts, ContactSourceValues)
	}
	return nil
}

// Declaration is a TOML boolean that can also be a string, as the value of a review item is.
type Declaration bool

// UnmarshalText reads "" and "unknown" as false.
func (d *Declaration) UnmarshalText(text []byte) error {
	switch Fold(string(text)) {
	case "true":
		*d = true
	case "false", "unknown", "":
		*d = false
	default:
		return fmt.Errorf("value is %.128q, expected true or false", text)
	}
	return nil
}
