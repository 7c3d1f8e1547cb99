package hazard

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
)

// Constants on which saved answers depend.
const (
	// MaxIntervalCount is the number of intervals of a life table.
	MaxIntervalCount = evidence.IntervalCount
	// SiteVariance is that of a therapy's log hazard between sites. It limits a site to the weight of 25 events.
	SiteVariance = 0.04
	// PoolingCourses is the size at which a packet's own baseline and the shared one have equal weights.
	PoolingCourses = 15
	// IterationCount is the number of alternations between the baselines and the ratios.
	IterationCount = 4
	// weightScale is the number of units of a total in one event.
	weightScale = 1 << 20
)

// The slots of a therapy's totals. Each has its own baseline hazard.
const (
	// slotOwnBaseline holds the observed events, and as exposure those expected under each site's own baseline.
	slotOwnBaseline = iota
	slotBinary
	slotFirstInterval
	slotCount = slotFirstInterval + MaxIntervalCount
)

// Entry holds the counts of one therapy in a Table. A binary table has only the first interval.
type Entry struct {
	AtRisk, Events [MaxIntervalCount]int32
	Therapy        int32
	// Excess and Overlap are those of a packet, and only set in a table with IsStratified.
	Excess, Overlap int32
}

// getExposure returns twice the time at risk in interval, with each event at its midpoint.
func (e *Entry) getExposure(interval int) int64 {
	return 2*int64(e.AtRisk[interval]) - int64(e.Events[interval])
}

// Table is one site's counts in one stratum. It can omit the therapies without courses.
type Table struct {
	Entries     []Entry
	IsLifeTable bool
	// IsStratified marks a binary table that mixes stages or cancer types, so that only Excess compares therapies.
	IsStratified bool
	// NoiseVariance is that of each count of a binary table, and PatientCount stands for its size if that is positive.
	NoiseVariance, PatientCount int32
}

// TherapyTotals holds the weighted sums of one therapy in one stratum.
type TherapyTotals struct {
	// events is in units of 1/weightScale, and exposure in half of those.
	events, exposure [slotCount]int64
	// noiseVariance is that of the sum of events, in units of 1/weightScale.
	noiseVariance int64
}

// Totals holds the sums of one stratum, by therapy.
type Totals []TherapyTotals

// Add adds the totals of other sites, or of another stratum.
func (totals Totals) Add(other Totals) {
	for therapy := range totals {
		for slot := range slotCount {
			totals[therapy].events[slot] += other[therapy].events[slot]
			totals[therapy].exposure[slot] += other[therapy].exposure[slot]
		}
		totals[therapy].noiseVariance += other[therapy].noiseVariance
	}
}

// AddTable adds one site's expert. A large table compares its therapies with each other, which removes the site's own
// level. A small one can hardly do so, and is compared with the baseline of all small ones.
// This is most of the time of a decision, so the three intervals are spelled out.
func (totals Totals) AddTable(table *Table) {
	var sum Entry
	for index := range table.Entries {
		entry := &table.Entries[index]
		sum.AtRisk[0] += entry.AtRisk[0]
		sum.AtRisk[1] += entry.AtRisk[1]
		sum.AtRisk[2] += entry.AtRisk[2]
		sum.Events[0] += entry.Events[0]
		sum.Events[1] += entry.Events[1]
		sum.Events[2] += entry.Events[2]
	}
	if table.IsStratified {
		totals.addComparisons(table, float64(sum.Events[0]), float64(sum.AtRisk[0]))
		return
	}
	var baseline [MaxIntervalCount]float64
	for interval := range baseline {
		eventCount := max(int64(sum.Events[interval]), 0)
		exposure := max(sum.getExposure(interval), eventCount, 1)
		baseline[interval] = float64(eventCount) / float64(exposure)
	}
	size := float64(sum.AtRisk[0])
	variance, constantTerm := SiteVariance, 1.0
	if table.NoiseVariance > 0 {
		// A weight that depends on noisy counts would bias the sums. A typical therapy has an eighth as many events.
		size = float64(table.PatientCount)
		typicalEvents := float64(size / 8)
		variance = 0
		constantTerm = 1 + float64(SiteVariance*typicalEvents) + float64(table.NoiseVariance)/typicalEvents
		noiseVariance := int64(float64(weightScale*float64(table.NoiseVariance)) / float64(constantTerm*constantTerm))
		for index := range table.Entries {
			totals[table.Entries[index].Therapy].noiseVariance += noiseVariance
		}
	}
	sharedShare := PoolingCourses * PoolingCourses / (PoolingCourses*PoolingCourses + float64(size*size))
	firstSlot := slotBinary
	if table.IsLifeTable {
		firstSlot = slotFirstInterval
	}
	for index := range table.Entries {
		entry := &table.Entries[index]
		sums := &totals[entry.Therapy]
		first, second, third := entry.getExposure(0), entry.getExposure(1), entry.getExposure(2)
		expected := float64(float64(first)*baseline[0]) + float64(float64(second)*baseline[1]) +
			float64(float64(third)*baseline[2])
		weight := weightScale / (constantTerm + float64(variance*expected))
		sharedWeight := int64(weight * sharedShare)
		ownWeight := int64(weight) - sharedWeight
		sums.events[slotOwnBaseline] += ownWeight * int64(entry.Events[0]+entry.Events[1]+entry.Events[2])
		sums.exposure[slotOwnBaseline] += int64(float64(2*ownWeight) * expected)
		sums.events[firstSlot] += sharedWeight * int64(entry.Events[0])
		sums.exposure[firstSlot] += sharedWeight * first
		sums.events[slotFirstInterval+1] += sharedWeight * int64(entry.Events[1])
		sums.exposure[slotFirstInterval+1] += sharedWeight * second
		sums.events[slotFirstInterval+2] += sharedWeight * int64(entry.Events[2])
		sums.exposure[slotFirstInterval+2] += sharedWeight * third
	}
}

// addComparisons adds only the courses that the site could compare with another therapy in the same stage and line.
func (totals Totals) addComparisons(table *Table, eventCount, courseCount float64) {
	for index := range table.Entries {
		entry := &table.Entries[index]
		ownCount := float64(entry.AtRisk[0])
		overlap := float64(float64(entry.Overlap) / evidence.StratumScale)
		excess := float64(float64(entry.Excess) / evidence.StratumScale)
		comparableCount := min(float64(overlap*courseCount)/max(courseCount-ownCount, 1), ownCount)
		expected := float64(comparableCount*eventCount) / courseCount
		weight := weightScale / (1 + float64(SiteVariance*expected))
		totals[entry.Therapy].events[slotOwnBaseline] += int64(weight * (expected + excess))
		totals[entry.Therapy].exposure[slotOwnBaseline] += int64(2 * weight * expected)
	}
}

// Cell is the Gaussian expert for one therapy's log hazard ratio against the baseline of one stratum.
type Cell struct {
	// Precision is 0 without any course.
	Estimate, Precision float64
}

// EstimateCells returns the expert of each therapy.
func (totals Totals) EstimateCells() []Cell {
	type therapyState struct {
		therapy         int
		exposure        [slotCount]float64
		observed, ratio float64
	}
	states := make([]therapyState, 0, len(totals))
	var slotEvents [slotCount]float64
	for therapy := range totals {
		state := therapyState{therapy: therapy, ratio: 1}
		hasExposure := false
		for slot := range slotCount {
			if exposure := totals[therapy].exposure[slot]; exposure > 0 {
				events := float64(float64(max(totals[therapy].events[slot], 0)) / weightScale)
				state.exposure[slot] = float64(exposure) / (2 * weightScale)
				state.observed += events
				slotEvents[slot] += events
				hasExposure = true
			}
		}
		if hasExposure {
			states = append(states, state)
		}
	}
	for range IterationCount {
		var baseline [slotCount]float64
		for slot := range baseline {
			fitted := 0.0
			for index := range states {
				fitted += float64(states[index].exposure[slot] * states[index].ratio)
			}
			baseline[slot] = (slotEvents[slot] + 0.125) / (fitted + 0.5)
		}
		for index := range states {
			expected := 0.0
			for slot, hazard := range baseline {
				expected += float64(states[index].exposure[slot] * hazard)
			}
			states[index].ratio = (states[index].observed + 0.5) / (expected + 0.5)
		}
	}
	cells := make([]Cell, len(totals))
	for _, state := range states {
		// The curvature at the estimate says almost nothing about a therapy without events, even of many courses.
		// That on the way to the baseline gives about the likelihood ratio.
		precision := (state.observed + 0.5) / math.Sqrt(math.Sqrt(state.ratio))
		noiseVariance := float64(float64(totals[state.therapy].noiseVariance) / weightScale)
		cells[state.therapy] = Cell{ComputeLog(state.ratio), precision / (1 + noiseVariance/precision)}
	}
	return cells
}
