package importer

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// drugSet collects the drugs of Course.Regimen or Course.EarlierDrugs. Its zero value is empty.
type drugSet struct {
	// names is sorted, and holds only the drugs with a class.
	names          []string
	hasUnknownDrug bool
	// sharedLists lets courses share equal results.
	sharedLists map[string][]string
	key         []byte
}

func (s *drugSet) addDrugs(drugs []timeline.Drug) {
	for _, given := range drugs {
		index, isListed := slices.BinarySearch(s.names, given.Name)
		if given.Class == "" {
			s.hasUnknownDrug = true
		} else if !isListed {
			s.names = slices.Insert(s.names, index, given.Name)
		}
	}
}

// takeKnown empties s, and returns its known drugs.
func (s *drugSet) takeKnown() []string {
	names := s.names
	s.names, s.hasUnknownDrug, s.key = names[:0], false, s.key[:0]
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		s.key = append(append(s.key, name...), 0)
	}
	if s.sharedLists == nil {
		s.sharedLists = map[string][]string{}
	}
	if s.sharedLists[string(s.key)] == nil {
		s.sharedLists[string(s.key)] = slices.Clone(names)
	}
	return s.sharedLists[string(s.key)]
}

// takeComplete is takeKnown, but returns nil if a drug is unknown: the others alone would be a smaller regimen.
func (s *drugSet) takeComplete() []string {
	if s.hasUnknownDrug {
		s.names = s.names[:0]
	}
	return s.takeKnown()
}

// hasEndedBy reports whether a line whose next treatment starts on nextTreatment precedes a course that starts on start.
func hasEndedBy(nextTreatment, start timeline.Date) bool {
	return nextTreatment.IsAtOrBefore(start) || start.IsKnown && nextTreatment == start
}

// setDrugLists sets the regimen and the earlier drugs of course, which is regimens[index].
func (r *Result) setDrugLists(course *cohort.Course, regimens []timeline.Regimen, index int) {
	regimen, drugs := &regimens[index], &r.drugSet
	drugs.addDrugs(regimen.Drugs)
	drugs.addDrugs(regimen.ContinuedDrugs)
	drugs.hasUnknownDrug = drugs.hasUnknownDrug || regimen.MayHaveFurtherDrug
	course.Regimen = drugs.takeComplete()
	for position := range index {
		earlier := &regimens[position]
		if !earlier.IsAdjuvant && !earlier.MayBeSupportive && hasEndedBy(earlier.NextTreatment, regimen.Start) {
			drugs.addDrugs(earlier.Drugs)
		}
	}
	course.EarlierDrugs = drugs.takeKnown()
}

// setDrugLists sets the regimen and the earlier drugs of each kept row of one cancer. It follows applyRegimens.
func (t *courseTable) setDrugLists(rows []*datedRow) {
	drugs := &t.result.drugSet
	for _, row := range rows {
		if row.dropReason != "" {
			continue
		}
		drugs.addDrugs(row.concurrentDrugs)
		for _, other := range rows {
			if other == row || other.isGivenWith(row) {
				other.addDrugsTo(drugs)
				drugs.hasUnknownDrug = drugs.hasUnknownDrug || other.namesOnlyTherapy
			}
		}
		row.course.Regimen = drugs.takeComplete()
		for _, other := range rows {
			if other != row && other.isEarlierLineThan(row) {
				other.addDrugsTo(drugs)
			}
		}
		row.course.EarlierDrugs = drugs.takeKnown()
	}
}

func (row *tableRow) addDrugsTo(drugs *drugSet) {
	drugs.addDrugs(row.drugs.drugs)
	if row.furtherTherapy != nil {
		drugs.addDrugs(row.furtherTherapy.drugs)
	}
}

// isGivenWith reports whether two rows are drugs of one regimen.
func (row *datedRow) isGivenWith(other *datedRow) bool {
	isApart := func(first, second *datedRow) bool {
		return timeline.IsAfterRegimenWindow(first.start, second.start) || first.isEarlierLineThan(second)
	}
	hasSameRegimen := row.regimen != nil && row.regimen == other.regimen
	return hasSameRegimen && !isApart(row, other) && !isApart(other, row)
}

// isEarlierLineThan decides by the stated lines, and otherwise by the dates. Adjuvant treatment is a line only if the export numbers it.
func (row *datedRow) isEarlierLineThan(other *datedRow) bool {
	areBothStated := row.statedLine != 0 && other.statedLine != 0
	areBothLate := row.statedLine == profile.MaxLine && other.statedLine == profile.MaxLine // It stands for any later line too.
	if areBothStated && !areBothLate {
		return row.statedLine < other.statedLine
	}
	mayBeSupportive := row.regimen != nil && row.regimen.MayBeSupportive
	return !row.isAdjuvant && !mayBeSupportive && hasEndedBy(cmp.Or(row.mergedInto, row).followUp.NextTreatment, other.start)
}

// describeTherapyCell sets what the therapy column adds to the regimen column of row. regimen can be nil.
func (t *courseTable) describeTherapyCell(row *tableRow, therapy, regimen *drugCell) {
	for _, stated := range therapy.drugs {
		if regimen == nil {
			row.namesOnlyTherapy = row.namesOnlyTherapy || stated.Name == stated.Class || t.isNetworkTherapy(stated.Name)
			continue
		}
		isInRegimen := slices.ContainsFunc(regimen.drugs, func(given timeline.Drug) bool { return given.Class == stated.Class })
		if !isInRegimen && len(drug.FindListedDrugs(stated.Name)) == 1 {
			row.furtherTherapy = therapy
		}
	}
}
