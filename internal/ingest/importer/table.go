package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"
	"unicode/utf8"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

var errTooManyRows = fmt.Errorf("row count exceeds the limit of %d", cohort.MaxCourseCount)

// courseTable turns the rows of a case file or study into courses. It reports every
// problem and continues. A course depends on the patient's other rows, so addCourses comes last.
type courseTable struct {
	*cellParser
	result         *Result
	locationPrefix string
	// sources is set for a table of several files, whose row numbers continue each other.
	sources  []rowSource
	columns  columnSet
	defaults [firstDayColumn]string
	dates    *dateReader
	// hasDiagnosisNames is set if the cancer type of a row is a name, so that the column is not one of OncoTree codes.
	hasDiagnosisNames bool
	// courses holds the course of each row, and becomes Result.Courses without a copy.
	rows    []tableRow
	courses []cohort.Course
	// administrations is the buffer of applyRegimens.
	administrations []timeline.Administration
}

// rowSource is a file whose rows have numberOffset added to their numbers.
type rowSource struct {
	name         string
	numberOffset int
}

// tableRow is a parsed row. A dropped row still tells what the patient was given.
type tableRow struct {
	course     *cohort.Course
	dropReason string
	// drugs is the whole regimen, or nil.
	drugs *drugCell
	// furtherTherapy is the therapy cell if the regimen cell has no drug of it, or nil.
	furtherTherapy *drugCell
	// dates is nil in a table without a start column.
	dates  *dateCells
	number int32
	// followUpIndex is the result of completeCourse.
	followUpIndex int32
	// statedLine is the line column's value, which course.Line caps.
	statedLine                int32
	isProgression, isAdjuvant bool
	// hasAmbiguousCode is set if the cancer type is a code that is also a common abbreviation of another type, such as ACC.
	hasAmbiguousCode bool
	hasCellError     bool
	// hasTherapy is set if the row counts for its therapy column alone.
	hasTherapy bool
	// namesOnlyTherapy is set for a class or a network therapy without a regimen, so that other drugs can be missing.
	namesOnlyTherapy bool
	// hasOutcome is set if the outcome cell has a value, which can be NE.
	hasOutcome bool
	// statesTreatment is set if a therapy, a line or a response shows that the row's drug was given for the cancer.
	statesTreatment bool
	// hasUnknownDeath is set if the cell of the death has the word "unknown".
	hasUnknownDeath bool
	vitalStatus     mapping.VitalStatus
	// isOral is set by the route. hasTumorStage is set if the stage is that of the diagnosis, and not of the course.
	isOral, hasTumorStage bool
}

func newCourseTable(locationPrefix string, columns columnSet, expectedRowCount int, terms *mapping.Mapping, result *Result) *courseTable {
	t := &courseTable{cellParser: newCellParser(terms), result: result, locationPrefix: locationPrefix,
		columns: columns, dates: newDateReader(columns, terms), rows: make([]tableRow, 0, expectedRowCount),
		courses: make([]cohort.Course, 0, expectedRowCount)}
	for column := range t.defaults {
		t.defaults[column] = terms.Defaults[mapping.ColumnNames[column]]
	}
	result.ColumnUsage.ValueCounts = map[string]int{}
	result.hasDayOffsets = !t.dates.isCalendar()
	t.checkDateColumns()
	return t
}

// checkDateColumns reports what the table's date columns lack for the landmark endpoints.
func (t *courseTable) checkDateColumns() {
	location := t.locationPrefix + "header"
	switch hasStart := t.columns.hasDate(dateStart); {
	case !hasStart && slices.Contains(t.columns[firstDayColumn:firstDateColumn+dateEnd], true), hasStart && !t.columns.hasDate(dateLastContact):
		t.result.addNote(location, "no_next_treatment_6m and alive_12m need the start and the last contact, such as start_date and last_contact_date")
	case hasStart:
		for kind := range dateEnd {
			if t.columns.hasDate(kind) && !t.columns[t.dates.firstColumn+kind] {
				t.result.addError(location, fmt.Sprintf("days and calendar dates are mixed: beside %s, expected %s", t.dates.getColumnName(dateStart), t.dates.getColumnName(kind)))
			}
		}
		if !t.columns.hasDate(dateDeath) && !t.columns[columnVitalStatus] {
			t.result.addNote(location, fmt.Sprintf("alive_12m needs the column %s or vital_status", t.dates.getColumnName(dateDeath)))
			t.result.isEndpointUnrecorded[aliveIndex] = true
			if t.result.getAscertainment().ExtendsTreatments() {
				t.result.addError(location, `with contacts = "treatments" and deaths_complete, all would count `+
					"as alive, because no column has the deaths; export them, or name their heading in [columns]")
			}
		}
	}
}

func (t *courseTable) getLocation(number int) string {
	if count := sort.Search(len(t.sources), func(index int) bool { return t.sources[index].numberOffset >= number }); count > 0 {
		return t.sources[count-1].name + " row " + strconv.Itoa(number-t.sources[count-1].numberOffset)
	}
	return t.locationPrefix + "row " + strconv.Itoa(number)
}

func (t *courseTable) addCellNote(row *tableRow, column int, reason string) {
	t.result.addNote(t.getLocation(int(row.number)), mapping.ColumnNames[column]+": "+reason)
}

// addCellError records the error of a cell, unless it is nil. A review item prevents the import only above the limit.
func (t *courseTable) addCellError(row *tableRow, column int, err error) {
	if err == nil {
		return
	}
	row.hasCellError = true
	name := mapping.ColumnNames[column]
	remark := Remark{t.getLocation(int(row.number)) + ", column " + name, strings.TrimPrefix(err.Error(), name+": ")}
	if item, isUnresolved := errors.AsType[*review.Item](err); !isUnresolved {
		t.result.Errors, row.dropReason = append(t.result.Errors, remark), reasonInvalidRow
	} else if !t.terms.IsDeclaredUnknown(item) {
		t.addReviewItem(row, item)
		t.result.unresolvedCells = append(t.result.unresolvedCells, remark)
	}
}

// addReviewItem records an unresolved term of row. It counts toward the limits unless the row is already dropped.
func (t *courseTable) addReviewItem(row *tableRow, item *review.Item) {
	patientID := row.course.PatientID
	if row.dropReason != "" {
		patientID = ""
	}
	t.result.Review.Add(item, t.getLocation(int(row.number)), patientID)
}

// addRecord parses the row with the given number. biomarkers and unreadGenes add findings from outside the row.
func (t *courseTable) addRecord(number int, fields *record, biomarkers []profile.Biomarker, unreadGenes []string) error {
	if len(t.rows) >= cohort.MaxCourseCount {
		return errTooManyRows
	}
	for column, text := range fields {
		if text == "" && column < firstDayColumn {
			fields[column] = t.defaults[column]
		} else if text != "" && !utf8.ValidString(text) {
			return fmt.Errorf(`%s, column %s: the text is not UTF-8; save the file as "CSV UTF-8" or .xlsx`, t.getLocation(number), mapping.ColumnNames[column])
		}
	}
	row := t.appendRow(number, fields)
	row.course.Biomarkers = biomarkers
	row.course.UnreadGenes = unreadGenes
	t.countValues(row, fields)
	t.parseSubject(row, fields)
	t.parseVitalStatus(row, fields[columnVitalStatus])
	t.parseGivenElsewhere(row, fields[columnGivenElsewhere])
	t.parseTreatment(row, fields)
	t.parseRoute(row, fields[columnRoute])
	t.parseLineOfTherapy(row, fields[columnLine])
	if row.needsResults() {
		t.parseResults(row, fields)
	} else if outcome, _ := t.parseOutcome(fields[columnOutcome]); outcome == mapping.ProgressiveDisease {
		row.isProgression = true
	}
	return nil
}

// appendRow adds a row with the dates of fields. The result is valid until the next call.
func (t *courseTable) appendRow(number int, fields *record) *tableRow {
	t.courses = append(t.courses, cohort.Course{})
	t.rows = append(t.rows, tableRow{number: int32(number), course: &t.courses[len(t.rows)]})
	row := &t.rows[len(t.rows)-1]
	if t.columns.hasDate(dateStart) {
		row.dates = &dateCells{}
		if t.columns[columnOriginDay] {
			addOriginDay(fields)
		}
		for kind, text := range fields[t.dates.firstColumn:][:dateCount] {
			if text != "" {
				row.dates[kind] = t.dates.parseCell(text)
			}
		}
		if row.dates[dateDeath] == nil {
			row.hasUnknownDeath = mapping.Fold(fields[t.dates.firstColumn+dateDeath]) == "unknown"
			t.dates.countUndatedCell(row.hasUnknownDeath)
		}
	}
	return row
}

func (t *courseTable) countValues(row *tableRow, fields *record) {
	usage := &t.result.ColumnUsage
	usage.RowCount++
	if fields[columnSetting] != "" {
		usage.ValueCounts[mapping.ColumnNames[columnSetting]]++
	}
	for _, kind := range [...]int{dateNextTreatment, dateReport, dateEnd} {
		if row.dates != nil && row.dates[kind] != nil {
			usage.ValueCounts[strings.TrimSuffix(mapping.ColumnNames[firstDayColumn+kind], "_day")]++
		}
	}
}

func (row *tableRow) dropIf(condition bool, reason string) {
	if condition && row.dropReason == "" {
		row.dropReason = reason
	}
}

func describeMissingID(text string) string {
	if text == "" {
		return "patient_id is empty"
	}
	return "patient_id is a placeholder, such as #N/A or NULL"
}

// checkOmittedIDs refuses a table in which many patients are followed by a treatment without an id, as when merged cells are saved as CSV.
// If those rows were only dropped, the patients would lack their next treatments. It requires t.rows in file order.
func (t *courseTable) checkOmittedIDs() {
	const minRowCount, maxPercent = 3, 5
	var rowNumbers []int32
	isPatient := map[string]bool{}
	for index := 1; index < len(t.rows); index++ {
		if row := &t.rows[index]; t.courses[index].PatientID == "" && row.drugs != nil && t.courses[index-1].PatientID != "" {
			rowNumbers = append(rowNumbers, row.number)
		}
	}
	if len(rowNumbers) < minRowCount {
		return
	}
	for index := range t.courses {
		isPatient[t.courses[index].PatientID] = true
	}
	if 100*len(rowNumbers) > maxPercent*(len(isPatient)-1) {
		t.result.addError(t.getLocation(int(rowNumbers[0])), fmt.Sprintf("patient_id is empty or a placeholder in this row and after %d more patients, "+
			"so these rows can continue the patient above; write the id in each row, or delete them", len(rowNumbers)-1))
	}
}

// parseSubject parses the patient and the cancer type.
func (t *courseTable) parseSubject(row *tableRow, fields *record) {
	var err error
	row.course.PatientID, err = t.parsePatientID(fields[columnPatientID])
	t.addCellError(row, columnPatientID, err)
	row.dropIf(row.course.PatientID == "", describeMissingID(fields[columnPatientID]))
	if target := fields[columnMergedInto]; target != "" && !isNegativeFlag(target) {
		t.addCellError(row, columnMergedInto, t.result.declarePatient(row.course.PatientID, target))
		row.dropIf(strings.EqualFold(target, deletedKeyword), "merged_into declares the patient as deleted")
		row.dropIf(fields[columnCancerType] == "", "the row only declares a merge")
	}
	row.dropIf(fields[columnCancerType] == "", "cancer_type is empty")
	if fields[columnCancerType] == "" || row.course.PatientID == "" {
		return
	}
	diagnosis, err := t.resolveDiagnosis(row, fields)
	if err != nil && mapping.IsMissingValue(fields[columnCancerType]) {
		row.dropIf(true, "cancer_type is empty")
		return
	}
	t.addCellError(row, columnCancerType, err)
	row.dropIf(err != nil, reasonUnresolvedType)
	isCode := strings.EqualFold(fields[columnCancerType], diagnosis.CancerType)
	if err == nil && (!isCode || notation.IsAmbiguousCode(diagnosis.CancerType)) {
		_, isMapped := mapping.Lookup(t.terms.Diagnoses, mapping.NewTerm(fields[columnCancerType]))
		row.hasAmbiguousCode, t.hasDiagnosisNames = isCode && !isMapped, t.hasDiagnosisNames || !isCode && !isMapped
	}
	row.dropIf(diagnosis.CancerType == mapping.Ignore, reasonIgnoredType)
	row.course.CancerType, row.course.Stage = diagnosis.CancerType, diagnosis.Stage
	row.course.Biomarkers = mergeBiomarkers(row.course.Biomarkers, diagnosis.Findings)
}

// dropAmbiguousCodes makes each ambiguous code a review item, unless the table has only codes.
func (t *courseTable) dropAmbiguousCodes() {
	for index := 0; index < len(t.rows) && t.hasDiagnosisNames; index++ {
		row := &t.rows[index]
		if code := row.course.CancerType; row.hasAmbiguousCode {
			t.addCellError(row, columnCancerType, &review.Item{Table: "diagnoses", Key: code, Hint: `an OncoTree code or "ignore"`, IsRequired: true,
				Cause: fmt.Errorf("%s is the code of %s, but beside names it can abbreviate another cancer type", code, t.vocabulary.GetCancerTypeName(code))})
			row.dropIf(true, reasonUnresolvedType)
			row.course.CancerType = ""
		}
	}
}

func isNegativeFlag(text string) bool {
	return slices.Contains([]string{"no", "n", "false", "0"}, mapping.Fold(text))
}

// parseGivenElsewhere drops a course of another hospital, which may count it too. The row still orders the patient's other courses.
func (t *courseTable) parseGivenElsewhere(row *tableRow, text string) {
	if text == "" {
		return
	}
	switch value := translateCell(t.terms, mapping.Elsewhere, text); {
	case value == "" || isNegativeFlag(value):
	case slices.Contains([]string{"yes", "y", "true", "1", "x"}, mapping.Fold(value)):
		row.dropIf(true, "the course was given elsewhere, so another hospital may count it")
	default:
		item := mapping.Elsewhere.NewItem(mapping.NewTerm(text))
		item.IsRequired = true
		t.addCellError(row, columnGivenElsewhere, item)
		row.dropIf(true, "given_elsewhere is unresolved")
	}
}

// parseTreatment parses the therapy, the regimen and the setting. therapy is a controlled
// column, so an unknown value needs a mapping. regimen is free text with a long tail of trial drugs.
func (t *courseTable) parseTreatment(row *tableRow, fields *record) {
	parseDrugs := t.parseDrugsOfType(row.course.CancerType)
	therapy, regimen := parseDrugs(fields[columnTherapy]), parseDrugs(fields[columnRegimen])
	t.recordDrugs(cohort.ReadingTherapy, therapy, fields[columnTherapy], row.course.CancerType)
	t.recordDrugs(cohort.ReadingRegimen, regimen, fields[columnRegimen], row.course.CancerType)
	setting, err := t.parseSetting(fields[columnSetting])
	t.addCellError(row, columnSetting, err)
	row.dropIf(err != nil, "the setting is unresolved, so the course can be adjuvant")
	row.isAdjuvant = setting == mapping.Adjuvant || therapy != nil && therapy.isAdjuvant || regimen != nil && regimen.isAdjuvant
	row.drugs = cmp.Or(regimen, therapy)
	if row.drugs == nil {
		if statesUnknownDrug(fields[columnTherapy]) || statesUnknownDrug(fields[columnRegimen]) {
			row.drugs = unnamedDrugs
			row.dropIf(true, "the drug is stated to be unknown; it counts for no therapy, but ends the previous course")
		}
		row.dropIf(true, "therapy and regimen are empty")
		return
	}
	outcome, _ := t.parseOutcome(fields[columnOutcome]) // parseResults reports the errors
	line, _ := t.parseLine(fields[columnLine])
	row.statesTreatment = therapy != nil || line > 0 || outcome != "" && outcome != mapping.NotEvaluable
	if therapy == nil {
		product := fields[columnRegimen]
		if row.statesTreatment && len(regimen.drugs) == 1 {
			product = ""
		}
		regimen = t.removeOtherUses(row, regimen, product)
		row.drugs = regimen
	}
	row.course.Drugs, row.course.IsCombination = row.drugs.names, len(row.drugs.drugs) > 1 || row.drugs.isList
	for _, shared := range cmp.Or(regimen, unnamedDrugs).items {
		item := *shared
		item.IsRequired = false
		t.addReviewItem(row, &item)
		t.addCellNote(row, columnRegimen, fmt.Sprintf("%.128q is unknown or not fully parsed, and counts for no therapy; [drugs] in a mapping file can name its drugs", item.Key))
	}
	for _, cell := range [...]*drugCell{therapy, regimen} {
		if cell != nil && cell.settingItem != nil {
			t.result.Review.Add(cell.settingItem, t.getLocation(int(row.number)), "")
		}
	}
	if therapy != nil {
		row.hasTherapy = true
		t.describeTherapyCell(row, therapy, regimen)
		for _, item := range therapy.items {
			t.addCellError(row, columnTherapy, item)
			row.dropIf(true, "the therapy is unresolved; the row still ends the previous course")
		}
		if len(therapy.names) == 1 {
			row.course.Therapy = therapy.names[0]
		} else {
			row.course.Drugs, row.course.IsCombination = therapy.names, true
		}
	}
	row.dropIf(len(cmp.Or(therapy, regimen).drugs) == 0, "the drug is supportive, or the mapping ignores it, or the row states that there is none")
	row.dropIf(row.isAdjuvant, reasonAdjuvant)
	row.dropIf(cmp.Or(therapy, regimen).isSequence, "the cell names treatments that follow each other, so the outcome fits several courses; give each its own row, or name the text in [drugs] of a mapping file")
}

// removeOtherUses returns regimen without the drugs that are no treatment of the row's cancer type.
func (t *courseTable) removeOtherUses(row *tableRow, regimen *drugCell, product string) *drugCell {
	for _, given := range regimen.drugs {
		if reason := t.terms.DescribeOtherUse(given, row.course.CancerType, product); reason != "" {
			t.addCellNote(row, columnRegimen, reason)
			regimen = new(*regimen) // Rows share a cell.
			regimen.drugs = slices.DeleteFunc(slices.Clone(regimen.drugs), func(other timeline.Drug) bool { return other == given })
			regimen.names = listDrugNames(regimen.drugs)
		}
	}
	return regimen
}

// parseLineOfTherapy also applies to a dropped row, whose line can end an earlier course.
func (t *courseTable) parseLineOfTherapy(row *tableRow, text string) {
	line, err := t.parseLine(text)
	row.statedLine, row.course.Line = int32(line), min(line, profile.MaxLine)
	if err == nil {
		return
	}
	isAdjuvant, settingItem := findAdjuvantMention(t.terms, text) // Registries write the setting in this column.
	if settingItem != nil {
		t.addReviewItem(row, settingItem)
	}
	row.isAdjuvant = row.isAdjuvant || isAdjuvant
	row.dropIf(row.isAdjuvant, reasonAdjuvant)
	if !row.needsResults() {
		return
	}
	t.addCellNote(row, columnLine, fmt.Sprintf("%.64q is not a line of therapy; it is read as unknown", text))
	if _, err := t.parseSetting(text); err != nil {
		t.addReviewItem(row, mapping.Lines.NewItem(mapping.NewTerm(text)))
	}
}

// needsResults reports whether row is kept, or would be after a correction. One check then reports all of its cells.
func (row *tableRow) needsResults() bool { return row.dropReason == "" || row.hasCellError }

// parseResults parses the fields that matter only for a course that is kept.
func (t *courseTable) parseResults(row *tableRow, fields *record) {
	course, therapyMask := row.course, t.result.resolveTherapies(row.course)
	stage, err := t.parseStage(fields[columnStage])
	if err != nil {
		t.addCellNote(row, columnStage, fmt.Sprintf("%.64q is not a stage from I to IV; it is read as unknown", fields[columnStage]))
		t.addReviewItem(row, mapping.Stages.NewItem(mapping.NewTerm(fields[columnStage])))
	}
	if stage != "" && course.Stage != "" && stage != course.Stage {
		t.addCellNote(row, columnStage, fmt.Sprintf("stage %s is used, although cancer_type states stage %s", stage, course.Stage))
	}
	course.Stage, row.hasOutcome = cmp.Or(stage, course.Stage), !mapping.IsMissingValue(fields[columnOutcome])
	switch outcome, err := t.parseOutcome(fields[columnOutcome]); {
	case err != nil && therapyMask == 0 && row.dropReason == "":
		t.addCellNote(row, columnOutcome, fmt.Sprintf("%.64q is read as unknown, because the course counts for no therapy", fields[columnOutcome]))
	case err != nil:
		t.addCellError(row, columnOutcome, err)
	case outcome != mapping.NotEvaluable:
		course.Outcomes[responseIndex], row.isProgression = cohort.NewOutcome(isResponse(outcome)), outcome == mapping.ProgressiveDisease
	}
	ecog := t.parseECOG(fields[columnECOG])
	course.ECOG = ecog.value
	if ecog.item != nil {
		t.addCellNote(row, columnECOG, fmt.Sprintf("%.64q is not an ECOG score from 0 to 4; it is read as unknown", fields[columnECOG]))
		t.addReviewItem(row, ecog.item)
	}
	findings, err := t.parseFindings(fields[columnBiomarkers])
	t.addCellError(row, columnBiomarkers, err)
	for _, note := range findings.notes {
		t.addCellNote(row, columnBiomarkers, note)
	}
	course.Biomarkers = mergeBiomarkers(t.removeOppositeResults(row, findings.biomarkers), course.Biomarkers)
	for _, item := range findings.items {
		t.addReviewItem(row, item)
	}
	t.terms.RecordSymbols(findings.unreadTexts)
	for _, item := range findings.deferredItems {
		t.result.Review.Add(item, t.getLocation(int(row.number)), "")
	}
	if course.UnreadGenes != nil {
		findings.unreadGenes, findings.storedGenes = slices.Concat(findings.unreadGenes, course.UnreadGenes), slices.Concat(findings.storedGenes, course.UnreadGenes)
	}
	course.UnreadGenes = findings.storedGenes
	hasUnreadTarget := cohort.HasUnreadTarget(t.terms.Definition, therapyMask, findings.unreadGenes)
	if row.dropReason == "" && (hasUnreadTarget || findings.unknownSymbols != nil) {
		t.result.DefinitionDependentRowCount++
		t.result.DependentTerms.AddUnknownSymbols(findings.unknownSymbols)
		if hasUnreadTarget {
			t.result.DependentTerms.AddUnknownSymbols(findings.deferredSymbols)
			t.result.DependentTerms.AddDroppedCourse(t.terms.Definition, course, findings.unreadGenes)
		}
	}
	row.dropIf(hasUnreadTarget, reasonUnreadTarget)
}

// removeOppositeResults returns biomarkers without the results that exclude each other. It does not modify its argument.
func (t *courseTable) removeOppositeResults(row *tableRow, biomarkers []profile.Biomarker) []profile.Biomarker {
	opposite := notation.ListContradictoryFindings(biomarkers)
	if opposite == nil {
		return biomarkers
	}
	for _, result := range slices.CompactFunc(slices.Clone(opposite), func(a, b profile.Biomarker) bool { return a.Gene == b.Gene }) {
		t.addCellNote(row, columnBiomarkers, result.Gene+" is both positive and negative; it is read as unknown")
	}
	return slices.DeleteFunc(slices.Clone(biomarkers), func(listed profile.Biomarker) bool { return slices.Contains(opposite, listed) })
}

// mergeBiomarkers returns the union of a and b, and modifies neither.
func mergeBiomarkers(a, b []profile.Biomarker) []profile.Biomarker {
	if len(b) == 0 {
		return a
	}
	merged := slices.Concat(a, b)
	slices.SortFunc(merged, profile.CompareBiomarkers)
	return slices.Compact(merged)
}
