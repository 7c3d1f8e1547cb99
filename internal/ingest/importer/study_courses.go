package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/profile"
)

// addCourses joins each course row with its patient and tumor samples.
func (s *study) addCourses() error {
	rows, fileName := s.patientRows, s.tables[0].fileName
	if s.courseRows != nil {
		rows, fileName = s.courseRows, s.tables[len(s.tables)-1].fileName
	}
	columns := s.listColumns()
	if err := s.checkColumns(columns); err != nil {
		return err
	}
	table := newCourseTable(fileName+" ", columns, len(rows), s.terms, s.result)
	common, err := table.parseFindings(s.terms.Study.Biomarkers)
	if err != nil {
		return fmt.Errorf("[cbioportal] biomarkers: %w", err)
	} else if len(common.notes) > 0 {
		return fmt.Errorf("[cbioportal] biomarkers: %s", common.notes[0])
	}
	s.removeSharedCourseFacts(table)
	treatedIDs := map[string]bool{}
	for _, row := range rows {
		treatedIDs[row.patientID] = true
		if err := s.addCourse(table, row, common.biomarkers); err != nil {
			return err
		}
	}
	for _, patient := range s.patientRows {
		if !treatedIDs[patient.patientID] {
			s.result.addDropped(patient.source.getLocation(), "the patient has no row in the course file")
		}
	}
	for _, listed := range s.sampleRows {
		if !treatedIDs[listed.patientID] && s.patients[listed.patientID] == nil {
			s.result.addDropped(listed.source.getLocation(), "the sample's patient is not in the clinical patient file")
		}
	}
	return table.addCourses()
}

// isCourseColumn reports whether column describes one course, and not the patient or the tumor.
func isCourseColumn(column int) bool {
	if column >= firstDayColumn {
		return slices.Contains([]int{dateStart, dateNextTreatment, dateEnd}, (column-firstDayColumn)%dateCount)
	}
	return slices.Contains([]int{columnLine, columnTherapy, columnOutcome, columnSetting, columnRegimen, columnECOG, columnRoute}, column)
}

// listLaterRows returns the rows of one patient that are not known to belong to the first regimen. The result is empty if there is only one regimen.
func (s *study) listLaterRows(table *courseTable, rows []*clinicalRow) (laterRows []*clinicalRow) {
	var named, unnamed []timeline.Administration
	var namedRows []*clinicalRow
	for index, row := range rows {
		var values record
		row.fillRecord(&values)
		parseDate := func(kind int) timeline.Date {
			return cmp.Or(parseDayOffset(values[firstDayColumn+kind]), timeline.ParseDate(values[firstDateColumn+kind], s.terms.Dates.Order))
		}
		line, _ := table.parseLine(values[columnLine]) // addRecord reports the error.
		administration := timeline.Administration{Drug: timeline.Drug{Key: strconv.Itoa(index)}, Start: parseDate(dateStart), End: parseDate(dateEnd), Line: line}
		unnamed = append(unnamed, administration)
		if cell := cmp.Or(table.parseDrugs(values[columnRegimen]), table.parseDrugs(values[columnTherapy])); cell != nil {
			for _, administration.Drug = range cell.drugs {
				named, namedRows = append(named, administration), append(namedRows, row)
			}
		}
	}
	if len(named) == 0 { // The patient file or the mapping names the drug.
		named, namedRows = unnamed, rows
	}
	if namedRows[0] == namedRows[len(namedRows)-1] {
		return nil
	}
	for index, regimenIndex := range timeline.ListRegimenIndexes(timeline.DeriveRegimens(named, nil), len(named)) {
		if regimenIndex != 0 {
			laterRows = append(laterRows, namedRows[index])
		}
	}
	return laterRows
}

// removeSharedCourseFacts removes a response, line or other fact of one course from the rows of each patient,
// and of the samples, if the course file has several regimens. An adjuvant or unresolved setting stays, because it can be that of any of them.
func (s *study) removeSharedCourseFacts(table *courseTable) {
	rowsByID, hasSeveralRegimens := map[string][]*clinicalRow{}, map[string]bool{}
	for _, row := range s.courseRows {
		rowsByID[row.patientID] = append(rowsByID[row.patientID], row)
	}
	for id, rows := range rowsByID {
		if len(rows) > 1 && len(rows) <= maxPatientRowCount {
			for _, row := range s.listLaterRows(table, rows) {
				row.followsFirstRegimen = true
			}
		}
		hasSeveralRegimens[id] = len(rows) > maxPatientRowCount || slices.ContainsFunc(rows, func(row *clinicalRow) bool { return row.followsFirstRegimen })
	}
	removeFacts := func(row *clinicalRow) {
		row.cells = slices.DeleteFunc(row.cells, func(cell clinicalCell) bool {
			if !hasSeveralRegimens[row.patientID] || !isCourseColumn(cell.column) {
				return false
			}
			if cell.column == columnSetting {
				if setting, err := table.parseSetting(cell.text); setting == mapping.Adjuvant || err != nil {
					return false
				}
			}
			if !mapping.IsMissingValue(cell.text) {
				s.result.addNote(row.source.getLocation(), mapping.ColumnNames[cell.column]+": the patient has several courses, so the value is used for none; put it in the course file")
			}
			return true
		})
	}
	for _, row := range s.patientRows {
		removeFacts(row)
	}
	for _, listed := range s.sampleRows {
		removeFacts(listed.clinicalRow)
	}
}

// listColumns returns the case file columns of the files that have been read.
func (s *study) listColumns() (columns columnSet) {
	for column := range columns {
		columns[column] = slices.ContainsFunc(s.tables, func(table *clinicalTable) bool { return table.positions[column] != absentColumn })
	}
	columns[columnECOG] = columns[columnECOG] || s.performanceStatuses != nil
	if s.hasSurvival && columns[firstDayColumn+dateStart] {
		columns[firstDayColumn+dateDeath], columns[firstDayColumn+dateLastContact] = true, true
	}
	return columns
}

// checkColumns records the mappings that every course needs.
func (s *study) checkColumns(columns columnSet) error {
	for column, name := range mapping.ColumnNames {
		if mapped := s.terms.Columns[name]; !columns[column] && mapped != "" {
			return fmt.Errorf("[columns] %s is %q, but no clinical file has that column", name, mapped)
		}
		columns[column] = columns[column] || s.terms.Defaults[name] != ""
	}
	for _, column := range []int{columnCancerType, columnTherapy, columnOutcome} {
		if columns[column] || !columns.requiresColumn(column) {
			continue
		}
		name := mapping.ColumnNames[column]
		missing := &review.Item{Table: "defaults", Key: name,
			Hint: fmt.Sprintf("the %s of every patient; or name its column in [columns]", strings.ReplaceAll(name, "_", " "))}
		if candidate := s.findColumnContaining("therapy", "treatment", "drug", "agent"); column == columnTherapy && candidate != "" {
			missing.Table, missing.Hint, missing.Suggestion = "columns", "the column with the drug", candidate
		} else if column == columnOutcome {
			missing.Table, missing.Hint, missing.Suggestion = "columns", "the column with the best response", s.findColumnContaining("response", "recist")
		}
		s.result.addMissingMapping(missing)
	}
	return nil
}

func (s *study) findColumnContaining(words ...string) string {
	for _, table := range s.tables {
		if position := slices.IndexFunc(table.foldedHeader, func(name string) bool { return containsAny(name, words...) }); position >= 0 {
			return table.header[position]
		}
	}
	return ""
}

// addCourse looks each column up in row, then in the patient, then in the samples of the course's cancer.
func (s *study) addCourse(table *courseTable, row *clinicalRow, commonBiomarkers []profile.Biomarker) error {
	values := record{columnPatientID: row.patientID}
	row.fillRecord(&values)
	if values[columnECOG] == "" {
		values[columnECOG] = timeline.SelectECOG(s.performanceStatuses[row.patientID], parseDayOffset(values[firstDayColumn+dateStart]))
	}
	hasOwnStage := values[columnStage] != ""
	s.patients[row.patientID].fillRecord(&values)
	removeEarlyStage := func() {
		if stage, _ := table.parseStage(values[columnStage]); row.followsFirstRegimen && !hasOwnStage && stage != "" && stage != "IV" {
			values[columnStage] = ""
			s.result.addNote(row.source.getLocation(), "stage: the patient's stage is below IV and can have changed since the first regimen, so it is not used; put it in the course file")
		}
	}
	removeEarlyStage()
	samples := s.tumorSamples[row.patientID]
	if s.terms.Study.Samples == mapping.SamplesFirst {
		samples = samples[:min(len(samples), 1)]
	}
	isConsistent := true
	if values[columnCancerType] == "" {
		values[columnCancerType], isConsistent = selectDiagnosis(table, samples)
	} else if related := selectRelatedSamples(table, samples, values[columnCancerType]); len(related) < len(samples) {
		s.result.addNote(row.source.getLocation(), "the findings of a sample of another cancer type are left out")
		samples = related
	}
	start := parseDayOffset(values[firstDayColumn+dateStart])
	isDated := start.IsKnown && !slices.ContainsFunc(samples, func(tumor *sample) bool { return !cmp.Or(tumor.sampled, tumor.reported).IsKnown })
	if len(samples) > 1 && !isDated && s.terms.Study.Samples == "" {
		s.result.addMissingMapping(&review.Item{Table: "cbioportal", Key: "samples",
			Hint: `some patients have several tumor samples without dates: "first" if the first listed precedes treatment, "all" if all do`})
	}
	s.result.UncountedPatientIDs = append(s.result.UncountedPatientIDs, row.patientID) // countPatients removes those with a course.
	switch {
	case !isConsistent:
		s.result.addDropped(row.source.getLocation(), "the patient's tumor samples have unrelated cancer types")
		return nil
	case len(samples) == 0 && values[columnCancerType] == "" && table.defaults[columnCancerType] == "":
		s.result.addDropped(row.source.getLocation(), "the patient has no tumor sample, so the cancer type is unknown")
		return nil
	}
	var findings []timeline.Finding
	for _, tumor := range samples {
		findings = tumor.appendFindings(findings, table.columns[firstDayColumn+dateStart])
		if !start.IsBefore(cmp.Or(tumor.sampled, tumor.reported)) {
			tumor.fillRecord(&values)
			removeEarlyStage()
		}
	}
	biomarkers, report := timeline.SelectFindings(findings, start)
	if report.IsKnown && values[firstDayColumn+dateReport] == "" {
		values[firstDayColumn+dateReport] = strconv.Itoa(int(report.First))
	}
	return table.addRecord(row.source.number, &values, mergeBiomarkers(biomarkers, commonBiomarkers), s.unreadGenes[row.patientID])
}

// appendFindings adds one entry for the sample itself, which dates its report, and one per finding.
func (s *sample) appendFindings(findings []timeline.Finding, isDated bool) []timeline.Finding {
	var finding timeline.Finding
	if isDated {
		finding.Sampled, finding.Reported = s.sampled, s.reported
	}
	findings = append(findings, finding)
	for _, biomarker := range s.biomarkers {
		finding.Biomarker, finding.Key = biomarker, ""
		if isStatus(biomarker) {
			finding.Key = biomarker.Gene // A status holds until the next one.
		}
		findings = append(findings, finding)
	}
	return findings
}

func (s *sample) getDiagnosis() string {
	var values record
	s.fillRecord(&values)
	return values[columnCancerType]
}

// selectRelatedSamples returns the samples that can be from the cancer with the given diagnosis.
func selectRelatedSamples(table *courseTable, samples []*sample, diagnosis string) []*sample {
	own, err := table.parseDiagnosis(diagnosis)
	if err != nil {
		return samples // addRecord reports it
	}
	return slices.DeleteFunc(slices.Clone(samples), func(tumor *sample) bool {
		other, err := table.parseDiagnosis(cmp.Or(tumor.getDiagnosis(), diagnosis))
		return err != nil || !areRelatedTypes(table.vocabulary, own.CancerType, other.CancerType)
	})
}

// selectDiagnosis returns the most specific diagnosis of samples, if the others are its ancestors.
func selectDiagnosis(table *courseTable, samples []*sample) (diagnosis string, isConsistent bool) {
	selectedType := ""
	for _, tumor := range samples {
		text := tumor.getDiagnosis()
		if text == "" {
			continue
		}
		switch parsed, err := table.parseDiagnosis(text); {
		case err != nil:
			return text, true // addRecord reports it
		case selectedType != "" && !areRelatedTypes(table.vocabulary, selectedType, parsed.CancerType):
			return "", false
		case len(table.vocabulary.Lineage(parsed.CancerType)) >= len(table.vocabulary.Lineage(selectedType)):
			diagnosis, selectedType = text, parsed.CancerType
		}
	}
	return diagnosis, true
}
