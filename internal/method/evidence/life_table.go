package evidence

import (
	"errors"
	"fmt"
	"math/bits"

	"tolvera.example/oncopool/internal/platform/varint"
)

// IntervalCount is the number of intervals of a life table.
const IntervalCount = 3

// IntervalEndDays holds the last day of each interval, counted from the start of the course.
var IntervalEndDays = [IntervalCount]int{91, 182, 365}

// LifeTableRow follows the courses of one therapy until the next treatment or death, whichever is first.
type LifeTableRow struct {
	// AtRisk counts the courses that have the event in the interval, or are followed without it to the midpoint.
	AtRisk [IntervalCount]int32
	// Events counts the courses that have the event in the interval.
	Events [IntervalCount]int32
}

// validateLifeTable requires that validateCounts has passed.
func (p *Packet) validateLifeTable() error {
	if len(p.LifeTable) == 0 {
		return nil
	}
	if len(p.LifeTable) != len(p.Responders) {
		return fmt.Errorf("life_table has %d rows, expected %d", len(p.LifeTable), len(p.Responders))
	}
	if p.NoiseVariance != 0 {
		return errors.New("a packet with noise has a life_table")
	}
	var courseTotal int64
	for therapy, row := range p.LifeTable {
		remainingCount := p.Responders[therapy] + p.NonResponders[therapy]
		for interval, atRisk := range row.AtRisk {
			if events := row.Events[interval]; events < 0 || events > atRisk || atRisk > remainingCount {
				return fmt.Errorf("therapy %d has %d events and %d at_risk in interval %d, of %d remaining courses",
					therapy, events, atRisk, interval, remainingCount)
			}
			remainingCount = atRisk - row.Events[interval]
		}
		courseTotal += int64(row.AtRisk[0])
	}
	if courseTotal < MinPatientCount {
		return fmt.Errorf("life_table has %d courses, expected at least %d", courseTotal, MinPatientCount)
	}
	return nil
}

// appendLifeTable appends a column of appendColumn for at_risk and for events in each interval.
// It stores at_risk as the courses that were censored before it, which are usually none.
func appendLifeTable(buffer []byte, packet *Packet) []byte {
	var remaining, censored, events [MaxTherapyCount]int32
	for therapy := range packet.LifeTable {
		remaining[therapy] = packet.Responders[therapy] + packet.NonResponders[therapy]
	}
	mask := packet.ComputeTherapyMask()
	for interval := range IntervalCount {
		for therapy := range packet.LifeTable {
			row := &packet.LifeTable[therapy]
			censored[therapy] = remaining[therapy] - row.AtRisk[interval]
			events[therapy] = row.Events[interval]
			remaining[therapy] = row.AtRisk[interval] - row.Events[interval]
		}
		buffer = appendColumn(buffer, censored[:], mask)
		buffer = appendColumn(buffer, events[:], mask)
	}
	return buffer
}

// readLifeTable decodes what appendLifeTable wrote, without validation. packet has its validated totals.
func (p *ReplyParser) readLifeTable(reader *varint.Reader, packet *Packet) error {
	packet.LifeTable = p.lifeTables.Allocate(len(packet.Responders))
	mask := packet.ComputeTherapyMask()
	for interval := range IntervalCount {
		var censored, events [MaxTherapyCount]int32
		if err := readColumn(reader, censored[:], mask, &p.packed); err != nil {
			return err
		}
		if err := readColumn(reader, events[:], mask, &p.packed); err != nil {
			return err
		}
		for therapies := mask; therapies != 0; therapies &= therapies - 1 {
			therapy := bits.TrailingZeros64(therapies)
			row := &packet.LifeTable[therapy]
			remainingCount := packet.Responders[therapy] + packet.NonResponders[therapy]
			if interval > 0 {
				remainingCount = row.AtRisk[interval-1] - row.Events[interval-1]
			}
			row.AtRisk[interval] = remainingCount - censored[therapy]
			row.Events[interval] = events[therapy]
		}
	}
	return nil
}
