package hazard

import "math"

// SiteTable is a Table with its stratum and site.
type SiteTable struct {
	Stratum, Site int
	Table
}

// EstimateIteratively is the alternative to Totals: it estimates a hazard multiplier of each site from all strata,
// so it needs every packet in each iteration. It ignores noise and hidden strata.
func EstimateIteratively(tables []SiteTable, stratumCount, siteCount, therapyCount int) [][]Cell {
	type state struct {
		events, exposure [slotCount]float64
		ratio, observed  float64
	}
	states := make([]state, stratumCount*therapyCount)
	visit := func(use func(table *SiteTable, entry *Entry, s *state, firstSlot int)) {
		for index := range tables {
			table := &tables[index]
			firstSlot := slotBinary + min(table.IntervalCount-1, 1)
			for entryIndex := range table.Entries {
				entry := &table.Entries[entryIndex]
				use(table, entry, &states[table.Stratum*therapyCount+entry.Therapy], firstSlot)
			}
		}
	}
	visit(func(table *SiteTable, entry *Entry, s *state, firstSlot int) {
		s.ratio = 1
		for interval := range table.IntervalCount {
			s.events[firstSlot+interval] += float64(entry.Events[interval])
			s.exposure[firstSlot+interval] += float64(float64(entry.getExposure(interval)) / 2)
		}
	})
	baselines := make([][slotCount]float64, stratumCount)
	count := func(table *SiteTable, entry *Entry, firstSlot int) (observed, expected float64) {
		for interval := range table.IntervalCount {
			observed += float64(entry.Events[interval])
			expected += float64(float64(entry.getExposure(interval)) / 2 * baselines[table.Stratum][firstSlot+interval])
		}
		return observed, expected
	}
	for range IterationCount {
		for stratum := range baselines {
			for slot := range slotCount {
				events, fitted := 0.125, 0.5
				for _, s := range states[stratum*therapyCount:][:therapyCount] {
					events += s.events[slot]
					fitted += float64(s.exposure[slot] * s.ratio)
				}
				baselines[stratum][slot] = events / fitted
			}
		}
		siteEvents, siteFitted := make([]float64, siteCount), make([]float64, siteCount)
		visit(func(table *SiteTable, entry *Entry, s *state, firstSlot int) {
			observed, expected := count(table, entry, firstSlot)
			siteEvents[table.Site] += observed
			siteFitted[table.Site] += float64(expected * s.ratio)
		})
		sums := make([][2]float64, len(states))
		visit(func(table *SiteTable, entry *Entry, s *state, firstSlot int) {
			observed, expected := count(table, entry, firstSlot)
			weight := 1 / (1 + float64(SiteVariance*expected*s.ratio))
			sum := &sums[table.Stratum*therapyCount+entry.Therapy]
			sum[0] += float64(weight * observed)
			sum[1] += float64(weight*expected*(siteEvents[table.Site]+10)) / (siteFitted[table.Site] + 10)
		})
		for index := range states {
			if states[index].ratio > 0 {
				states[index].observed = sums[index][0] + 0.5
				states[index].ratio = states[index].observed / (sums[index][1] + 0.5)
			}
		}
	}
	cells := make([][]Cell, stratumCount)
	for index, s := range states {
		var cell Cell
		if s.ratio > 0 {
			cell = Cell{ComputeLog(s.ratio), s.observed / math.Sqrt(math.Sqrt(s.ratio))}
		}
		cells[index/therapyCount] = append(cells[index/therapyCount], cell)
	}
	return cells
}
