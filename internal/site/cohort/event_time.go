package cohort

import "tolvera.example/oncopool/internal/method/profile"

// EventTime places a course in the life table of the next treatment or death. The values are stored.
//
// Only a course with an outcome for alive_12m has one, so the intervals of evidence.IntervalEndDays mature together.
type EventTime uint8

// The event times. Those after EventByDay182 are successes of no_next_treatment_6m.
const (
	// EventTimeUnknown keeps a course out of the life table.
	EventTimeUnknown EventTime = iota
	EventByDay91
	EventByDay182
	EventByDay365
	// CensoredAfterDay91 has no event, and follow-up from day 91 to before the midpoint of the second interval.
	CensoredAfterDay91
	// CensoredAfterDay182 has no event, and follow-up from that midpoint to before that of the last interval.
	CensoredAfterDay182
	// EventFree has no event by day 365, and follow-up to the last midpoint.
	EventFree

	// EventTimeCount is the number of event times.
	EventTimeCount
)

var aliveIndex = profile.EndpointAlive.Index()

// GetEventTime returns the event time of row in a release that generation made. It is unknown for every endpoint but
// alive_12m. Further follow-up does not change the result for an existing release, which therefore stays paid.
func (t *Table) GetEventTime(row *Row, generation uint16) EventTime {
	traits := t.GetTraits(row)
	if generation < traits.ExtendedGeneration {
		return traits.EarlierEventTime
	}
	return traits.EventTime
}

// canBecome reports whether further follow-up can change e into later.
func (e EventTime) canBecome(later EventTime) bool {
	switch e { //nolint:exhaustive // The others are final.
	case EventTimeUnknown:
		return true
	case CensoredAfterDay91:
		return later > EventByDay91
	case CensoredAfterDay182:
		return later == EventByDay365 || later == EventFree
	}
	return false
}

// AtSixMonths returns r with the outcome for no_next_treatment_6m that the known eventTime implies.
// The result keeps the fingerprint of r.
func (r *Row) AtSixMonths(eventTime EventTime) Row {
	projected := *r
	projected.Attributes &^= successBit
	if eventTime > EventByDay182 {
		projected.Attributes |= successBit
	}
	return projected
}

// hasEventTimes reports whether a course has an event time.
func (s *Source) hasEventTimes() bool {
	for index := range s.Courses {
		if s.Courses[index].EventTime != EventTimeUnknown {
			return true
		}
	}
	return false
}

// setTraits gives row the traits. indexes maps each of t.Traits to its index.
func (t *Table) setTraits(row *Row, traits Traits, indexes map[Traits]uint32) {
	row.Details = internValue(&t.Traits, indexes, traits, traits)<<courseNumberBitCount | row.GetCourseNumber()
}

// rowInheritor continues the rows of previous in table.
type rowInheritor struct {
	table, previous  *Table
	haveSamePartners func(row, previousRow *Row) bool
	traitsIndexes    map[Traits]uint32
}

func (t *Table) newRowInheritor(previous *Table) *rowInheritor {
	inheritor := &rowInheritor{t, previous, t.newPartnerComparer(previous), map[Traits]uint32{}}
	for index, traits := range t.Traits {
		inheritor.traitsIndexes[traits] = uint32(index)
	}
	return inheritor
}

// canInherit is false if row corrects previousRow. The first event times of a site correct nothing,
// and neither does the first change of one by further follow-up.
func (h *rowInheritor) canInherit(row, previousRow *Row) bool {
	if row.Fingerprint != previousRow.Fingerprint || !h.haveSamePartners(row, previousRow) {
		return false
	}
	eventTime := h.table.GetTraits(row).EventTime
	previous := h.previous.GetTraits(previousRow)
	if !h.previous.HasEventTimes || eventTime == previous.EventTime {
		return true
	}
	return previous.ExtendedGeneration == 0 && previous.EventTime.canBecome(eventTime)
}

// inheritRow requires canInherit.
func (h *rowInheritor) inheritRow(row, previousRow *Row) {
	row.Generation = previousRow.Generation
	traits := h.table.GetTraits(row)
	previous := h.previous.GetTraits(previousRow)
	switch {
	case h.previous.HasEventTimes && traits.EventTime != previous.EventTime:
		traits.EarlierEventTime = previous.EventTime
		traits.ExtendedGeneration = h.table.Generation
	case previous.ExtendedGeneration != 0:
		traits.EarlierEventTime = previous.EarlierEventTime
		traits.ExtendedGeneration = previous.ExtendedGeneration
	default:
		return
	}
	h.table.setTraits(row, traits, h.traitsIndexes)
}
