// Package timeline derives regimens, lines of therapy and endpoint outcomes from
// dates. It is independent of the export's format.
package timeline

import "time"

// Date is an inclusive range of days: one day, or a whole month or year. Calendar
// dates count from 1970-01-01; offsets count from any origin that is fixed per
// patient. The zero value is an unknown date.
type Date struct {
	First, Last int32
	IsKnown     bool
}

// NewDay returns the date that is exactly day.
func NewDay(day int32) Date { return Date{day, day, true} }

// NewCalendarDay returns the calendar day of moment, in its own time zone.
func NewCalendarDay(moment time.Time) Date {
	year, month, day := moment.Date()
	return NewDay(int32(time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() / secondsPerDay))
}

const secondsPerDay = 24 * 60 * 60

// GetFirstTime returns the midnight at which the calendar date d begins, in UTC.
func (d Date) GetFirstTime() time.Time { return time.Unix(int64(d.First)*secondsPerDay, 0).UTC() }

// IsBefore reports whether both dates are known and every day of d precedes every day of other.
func (d Date) IsBefore(other Date) bool { return d.IsKnown && other.IsKnown && d.Last < other.First }

// IsAtOrBefore reports whether both dates are known and no day of d follows a day of other.
func (d Date) IsAtOrBefore(other Date) bool { return d.IsBefore(other.AddDays(1)) }

func (d Date) isPartial() bool { return d.First != d.Last }

// AddDays shifts d. An unknown date stays unknown.
func (d Date) AddDays(dayCount int32) Date {
	if !d.IsKnown {
		return d
	}
	return Date{d.First + dayCount, d.Last + dayCount, true}
}

// SelectEarlier returns the range of the earlier of a and b. It ignores an unknown date.
func SelectEarlier(a, b Date) Date {
	switch {
	case !a.IsKnown:
		return b
	case !b.IsKnown:
		return a
	}
	return Date{min(a.First, b.First), min(a.Last, b.Last), true}
}

// SelectLater returns the range of the later of a and b. It ignores an unknown date.
func SelectLater(a, b Date) Date {
	if !a.IsKnown || !b.IsKnown {
		return SelectEarlier(a, b)
	}
	return Date{max(a.First, b.First), max(a.Last, b.Last), true}
}

// IsPlausible reports whether the calendar date d can be that of a clinical event.
// Placeholders are the zero of a date type (0001, 1753, 1899, 1900, 1904, 1960 and
// 1970-01-01) or lie in the future. birth can be unknown.
func (d Date) IsPlausible(birth, today Date) bool {
	return d.IsKnown && d.First > 0 && !d.IsBefore(birth) && !today.AddDays(1).IsBefore(d) // one day for time zones
}

// IsPlaceholder reports whether the implausible calendar date d, which patientCount patients have, stands for no date.
// That is a round value or a shared one, such as a database's last day 2079-06-06. Any other is mistyped.
func (d Date) IsPlaceholder(patientCount int) bool {
	const minSharedCount = 3
	year, month, day := d.GetFirstTime().Date()
	return patientCount >= minSharedCount || year >= 9000 || month == time.January && day <= 2 || month == time.December && day >= 30 || year < 1905
}
