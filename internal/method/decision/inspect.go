package decision

// Observed is what one column of a row is derived from. No answer shows it.
type Observed struct {
	// Rate has no offset. Columns with the same OffsetKey have the same one.
	Rate      float64
	OffsetKey uint64
	// OffsetDeviation is the standard deviation of the offset, and StepCount the number of steps from 0 to 1.
	OffsetDeviation, StepCount float64
}

// ListObserved returns, by therapy, the sources of Row.WithFinding and Row.InLine. It is for studies of disclosure.
func ListObserved(inputs *Inputs) [][2]Observed {
	p := newPool(inputs, newTally(inputs).borrowed.isCovered())
	observed := make([][2]Observed, len(inputs.Therapies))
	for therapy := range observed {
		for index, counts := range [...]*therapyCounts{&p.finding[therapy], &p.line[therapy]} {
			c := newCoarsening(counts.courseCount)
			observed[therapy][index] = Observed{counts.computeRate(), counts.offsetKey, c.deviation, c.stepCount}
		}
	}
	return observed
}
