package importer

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/profile"
)

// applyRegimens gives the rows of one cancer what the table lacks: the line, or the next treatment.
// A row can be one drug of a regimen. If none of rows states a next treatment, it can also be one cycle.
func (t *courseTable) applyRegimens(rows []*datedRow) {
	hasNextColumn := t.columns.hasDate(dateNextTreatment)
	statesNextTreatment := slices.ContainsFunc(rows, func(row *datedRow) bool { return row.dates[dateNextTreatment] != nil })
	slices.SortStableFunc(rows, func(a, b *datedRow) int {
		return cmp.Or(cmp.Compare(a.start.First, b.start.First), cmp.Compare(a.number, b.number))
	})
	administrations := t.administrations[:0]
	var progressions []timeline.Assessment
	for _, row := range rows {
		line := int(row.statedLine)
		if !t.columns[columnLine] { // A default does not state that two rows are of one line.
			line = 0
		}
		end := row.end
		var supplyDayCount int32
		if row.isOral && !row.start.IsBefore(end) { // The date is that of the dispensing.
			end = timeline.Date{}
			supplyDayCount = defaultSupplyDayCount
		}
		for _, given := range row.drugs.drugs {
			administrations = append(administrations, timeline.Administration{
				SupplyDayCount: supplyDayCount,
				Drug:           given, Start: row.start, End: end, IsAdjuvant: row.isAdjuvant, IsAdvanced: !row.isAdjuvant, Line: line,
				MayBeSupportive: !row.statesTreatment && t.terms.MayHaveOtherUse(given, row.course.CancerType),
			})
		}
		if row.isProgression && row.start.IsKnown {
			progressions = append(progressions, timeline.Assessment{Date: timeline.NewDay(row.start.Last + 1), IsProgression: true})
		}
	}
	t.administrations = administrations
	regimens := timeline.DeriveRegimens(administrations, progressions)
	regimenIndexes, rowsByRegimen := timeline.ListRegimenIndexes(regimens, len(administrations)), make([][]*datedRow, len(regimens))
	for _, row := range rows {
		index := slices.Max(regimenIndexes[:len(row.drugs.drugs)])
		regimenIndexes = regimenIndexes[len(row.drugs.drugs):]
		if row.hasTumorStage && index != 0 && len(rows) > 1 && row.course.Stage != "IV" {
			row.course.Stage = "" // It can have changed since the first regimen.
		}
		if index < 0 {
			row.followUp.HasUndatedTreatment = !hasNextColumn && len(rows) > 1
			continue
		}
		regimen := &regimens[index]
		row.regimen = regimen
		row.dropIf(regimen.MayBeSupportive, reasonUnclearUse)
		if !t.columns[columnLine] && !t.result.isLineAbsent {
			row.course.Line = min(regimen.Line, profile.MaxLine)
		}
		if !hasNextColumn {
			row.followUp.NextTreatment, row.followUp.HasUndatedTreatment = regimen.NextTreatment, regimen.HasUndatedTreatment
		}
		if !statesNextTreatment {
			if first := rowsByRegimen[index]; len(first) == 0 || first[0].statedLine == row.statedLine {
				row.followUp.Start = regimen.Start
			}
			row.course.IsCombination = row.course.IsCombination || regimen.IsCombination
			row.concurrentDrugs = append(slices.Clip(regimen.Drugs), regimen.ContinuedDrugs...)
		}
		if row.dropReason == "" && !slices.ContainsFunc(rowsByRegimen[index], func(first *datedRow) bool { return row.mergeInto(first, regimen) }) {
			rowsByRegimen[index] = append(rowsByRegimen[index], row)
		}
	}
	for index := 0; index < len(regimens) && hasNextColumn; index++ {
		for _, row := range rowsByRegimen[index] {
			if row.followUp.NextTreatment.IsKnown {
				continue
			}
			// A row that resumes a drug of an earlier regimen keeps its own start, which can follow that regimen's end.
			current := regimens[index:]
			for timeline.FindCertainNextTreatment(current).IsBefore(row.followUp.Start) {
				current = current[1:]
			}
			row.followUp.NextTreatment = timeline.FindCertainNextTreatment(current)
			if regimen := &current[0]; regimen.NextTreatment != row.followUp.NextTreatment || regimen.HasUndatedTreatment {
				t.addCellNote(row.tableRow, t.dates.firstColumn+dateNextTreatment,
					"the cell is empty, so another row that is undated, of the same line or without a new drug is no next treatment; fill the cell if it is one, or remove the column")
			}
			if statesNextTreatment {
				row.applyLaterNextTreatments(rowsByRegimen[index:])
			}
		}
	}
}

// applyLaterNextTreatments limits the next treatment of row, which states none, to one that a later row states, such as that of its last cycle.
func (row *datedRow) applyLaterNextTreatments(rowsByRegimen [][]*datedRow) {
	for _, regimenRows := range rowsByRegimen {
		for _, later := range regimenRows {
			if next := later.followUp.NextTreatment; row.start.IsBefore(later.start) && later.start.IsBefore(next) {
				row.followUp.NextTreatment = timeline.SelectEarlier(row.followUp.NextTreatment, next)
			}
		}
	}
}

// mergeInto folds row into first, an earlier row of its regimen, if it is another cycle or another drug of the same course.
func (row *datedRow) mergeInto(first *datedRow, regimen *timeline.Regimen) bool {
	own, merged := row.course, first.course
	next := first.followUp.NextTreatment
	if first.statedLine != row.statedLine || merged.Therapy != own.Therapy || next != row.followUp.NextTreatment && next.IsKnown && row.followUp.NextTreatment.IsKnown {
		return false
	}
	added := slices.DeleteFunc(slices.Clone(own.Drugs), func(name string) bool { return slices.Contains(merged.Drugs, name) })
	switch {
	// The row keeps its own start only if the patient has a stated next treatment. Such a row is no cycle, but can be a drug that joins.
	case first.followUp.Start != row.followUp.Start && (len(added) == 0 || next.IsAtOrBefore(row.start) || timeline.IsAfterRegimenWindow(first.start, row.start)):
		return false
	case len(added) == 0:
		row.dropReason = "the row continues the course of an earlier row, which has their best response"
	case !row.canShareCourse(first), !row.hasSameResponse(first) && regimen.HasEndedBefore(first.drugs.drugs, row.start):
		return false
	default:
		row.dropReason = "the row is another drug of the regimen of an earlier row, whose course has the drugs of both"
		merged.Drugs, merged.IsCombination = slices.Concat(merged.Drugs, added), true
	}
	row.mergedInto = first
	if first.start == row.start {
		merged.Stage, merged.Biomarkers = cmp.Or(merged.Stage, own.Stage), mergeBiomarkers(merged.Biomarkers, own.Biomarkers)
		merged.ECOG = cmp.Or(merged.ECOG, own.ECOG)
	}
	if !first.isProgression || first.start == row.start {
		merged.Outcomes[responseIndex] = max(merged.Outcomes[responseIndex], own.Outcomes[responseIndex])
		first.isProgression, first.hasOutcome = first.isProgression || row.isProgression, first.hasOutcome || row.hasOutcome
	}
	// Each of the rows can state a date of the course.
	first.followUp.NextTreatment, first.followUp.Report = cmp.Or(first.followUp.NextTreatment, row.followUp.NextTreatment), cmp.Or(first.followUp.Report, row.followUp.Report)
	first.followUp.LastContact = timeline.SelectLater(first.followUp.LastContact, row.followUp.LastContact)
	return true
}

func (row *datedRow) hasSameResponse(other *datedRow) bool {
	return row.course.Outcomes[responseIndex] == other.course.Outcomes[responseIndex]
}

// canShareCourse is false if row counts for a stated therapy alone, or has a response, stage or finding of its own.
func (row *datedRow) canShareCourse(first *datedRow) bool {
	own, merged, hasSameStart := row.course, first.course, first.start == row.start
	return !row.hasTherapy && !first.hasTherapy && own.CancerType == merged.CancerType &&
		(row.hasSameResponse(first) || !row.hasOutcome || !first.hasOutcome) &&
		(own.Stage == merged.Stage || own.Stage == "" || merged.Stage == "" && hasSameStart) &&
		(slices.Equal(own.Biomarkers, merged.Biomarkers) || len(own.Biomarkers) == 0 || len(merged.Biomarkers) == 0 && hasSameStart)
}

// applyUnnamedTreatments widens the next treatment of each course that a dated row without a drug follows. Such a row can be surgery, or a drug.
func applyUnnamedTreatments(rows []datedRow) {
	for _, unnamed := range rows {
		for index := 0; index < len(rows) && unnamed.drugs == nil; index++ {
			if row := &rows[index]; timeline.IsAfterRegimenWindow(row.followUp.Start, unnamed.start) && row.dates[dateNextTreatment] == nil {
				row.followUp.NextTreatment = timeline.AddPossibleTreatment(row.followUp.NextTreatment, unnamed.start)
			}
		}
	}
}
