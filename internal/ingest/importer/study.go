package importer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// study holds the tables of a cBioPortal study directory.
type study struct {
	terms  *mapping.Mapping
	result *Result

	tables []*clinicalTable
	// courseRows has the rows of the course file, if there is one.
	patientRows, courseRows []*clinicalRow
	patients                map[string]*clinicalRow
	samples                 map[string]*sample
	sampleRows              []*sample
	// tumorSamples maps a patient id to its tumor samples, in file order.
	tumorSamples map[string][]*sample
	// unreadGenes maps a patient id to the genes of its unresolved findings.
	unreadGenes map[string][]string
	statusCells []statusCell
	// performanceStatuses is keyed by patient id. It is nil without such a timeline.
	performanceStatuses map[string][]timeline.PerformanceStatus
	hasSurvival         bool
	// normalizeBiomarker takes a gene and a variant, joined by a tab.
	normalizeBiomarker func(string) (profile.Biomarker, error)
}

// clinicalTable locates the case file columns in a patient, sample or course file.
type clinicalTable struct {
	*studyTable
	positions [columnCount]int
}

// clinicalRow holds the case file columns of one row that have a value.
type clinicalRow struct {
	source    studyRow // without its fields
	patientID string
	cells     []clinicalCell
	// followsFirstRegimen is set for a course row that is not known to belong to the patient's first regimen.
	followsFirstRegimen bool
	// statusCells holds those of a patient row, without a target.
	statusCells []statusCell
}

type clinicalCell struct {
	column int
	text   string
}

// fillRecord sets the empty fields of values. A nil row has no cells.
func (r *clinicalRow) fillRecord(values *record) {
	for index := 0; r != nil && index < len(r.cells); index++ {
		if cell := r.cells[index]; values[cell.column] == "" {
			values[cell.column] = cell.text
		}
	}
}

type sample struct {
	*clinicalRow
	// specimen is a value of [specimens], or "" if it is unresolved.
	specimen          string
	biomarkers        []profile.Biomarker
	sampled, reported timeline.Date
}

func readStudy(path string, files *inputFiles, terms *mapping.Mapping, result *Result) error {
	s := &study{terms: terms, result: result, patients: map[string]*clinicalRow{}, samples: map[string]*sample{}, tumorSamples: map[string][]*sample{},
		unreadGenes: map[string][]string{}}
	s.normalizeBiomarker = memoizeParser(func(text string) (profile.Biomarker, error) {
		terms.AliasRecorder.RecordText(text)
		gene, variant, _ := strings.Cut(text, "\t")
		return notation.NormalizeBiomarker(terms.Definition.Vocabulary, gene, variant)
	})
	directory, err := readStudyDirectory(path, files)
	if err != nil {
		return err
	}
	studyFiles, err := s.listFiles(directory)
	if err != nil {
		return err
	}
	if err := readStudyFiles(path, files, studyFiles); err != nil {
		return err
	}
	s.assignPatientStatuses()
	s.addStatuses()
	if name := s.selectCourseFile(directory); name != "" {
		studyFiles = append(studyFiles, studyFile{name, s.newCourseHandler})
		if err := readStudyFiles(path, files, studyFiles[len(studyFiles)-1:]); err != nil {
			return err
		}
	}
	slices.Sort(directory.names)
	for _, name := range slices.Compact(directory.names) {
		if !slices.ContainsFunc(studyFiles, func(file studyFile) bool { return file.name == name }) {
			result.addNote(name, "the file is not read")
		}
	}
	return s.addCourses()
}

func readStudyFiles(directory string, files *inputFiles, studyFiles []studyFile) error {
	for _, file := range studyFiles {
		if err := files.addSizes(filepath.Join(directory, file.name)); err != nil {
			return err
		}
	}
	for _, file := range studyFiles {
		if err := readStudyTable(filepath.Join(directory, file.name), files, file.newRowHandler); err != nil {
			return err
		}
	}
	return nil
}

// timelineColumnNames holds the names of columns in a treatment timeline, whose dates are day offsets.
var timelineColumnNames = [columnCount][]string{
	columnRegimen:              {"agent"},
	columnOutcome:              {"measure_of_response", "treatment_best_response"},
	firstDayColumn + dateStart: {"start_date"},
	firstDayColumn + dateEnd:   {"stop_date"},
}

// newClinicalHandler returns a handler that passes the case file columns of each row to handleRow.
func (s *study) newClinicalHandler(table *studyTable, isTimeline bool, handleRow func(studyRow, *clinicalRow) error) (func(studyRow) error, error) {
	clinical := &clinicalTable{studyTable: table}
	for column := range columnCount {
		names := listColumnNames(s.terms, column)
		if column == columnCancerType {
			slices.Reverse(names) // CANCER_TYPE is a broad category here, and ONCOTREE_CODE the diagnosis.
		}
		_, isMapped := s.terms.Columns[mapping.ColumnNames[column]]
		if isTimeline && !isMapped && (column < firstDayColumn || s.terms.Columns["start_date"] == "") {
			names = append(names, timelineColumnNames[column]...)
		}
		var err error
		if clinical.positions[column], err = findColumn(table.foldedHeader, names...); err != nil {
			return nil, err
		}
		if isIgnoredHeading(s.terms, table.header, clinical.positions[column], column) {
			clinical.positions[column] = absentColumn
		}
	}
	if _, err := table.findColumns(1, listColumnNames(s.terms, columnPatientID)); err != nil {
		return nil, err
	}
	s.tables = append(s.tables, clinical)
	return func(row studyRow) error {
		parsed := &clinicalRow{source: studyRow{table: table, number: row.number}, patientID: strings.Clone(row.getField(clinical.positions[columnPatientID]))}
		if isPlaceholderID(parsed.patientID) {
			s.result.addDropped(row.getLocation(), describeMissingID(parsed.patientID))
			return nil
		}
		for column, position := range clinical.positions {
			// The mapping can translate "NA" as an outcome, and a timeline's unknown drug is a treatment.
			keepsMissingValue := column == columnOutcome || isTimeline && (column == columnTherapy || column == columnRegimen) && statesUnknownDrug(row.getField(position))
			if value := row.getField(position); value != "" && column != columnPatientID && (keepsMissingValue || !mapping.IsMissingValue(value)) {
				parsed.cells = append(parsed.cells, clinicalCell{column, strings.Clone(value)})
			}
		}
		return handleRow(row, parsed)
	}, nil
}

func (s *study) newPatientHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(0, []string{"OS_STATUS"}, []string{"OS_MONTHS"})
	statusPositions, statusErr := findStatusColumns(table)
	if err := errors.Join(err, statusErr); err != nil {
		return nil, err
	}
	s.hasSurvival = !slices.Contains(positions, absentColumn) && !isDeclaredAbsent(s.terms, firstDayColumn+dateLastContact)
	return s.newClinicalHandler(table, false, func(row studyRow, patient *clinicalRow) error {
		if previous := s.patients[patient.patientID]; previous != nil {
			s.result.addError(row.getLocation(), "the patient id repeats that of "+previous.source.getLocation())
			return nil
		}
		if s.hasSurvival {
			cells := convertSurvival(row.getField(positions[0]), row.getField(positions[1]))
			patient.cells = append(patient.cells, cells...)
			if cells == nil && hasDeceasedStatus(row.getField(positions[0])) {
				s.result.addNote(row.getLocation(), "the patient has died, but OS_MONTHS is missing, so the death counts for no endpoint")
			}
		}
		patient.statusCells = listStatusCells(row, statusPositions, nil)
		s.patients[patient.patientID], s.patientRows = patient, append(s.patientRows, patient)
		return nil
	})
}

func hasDeceasedStatus(status string) bool {
	return slices.Contains([]string{"1", "deceased", "dead"}, strings.TrimPrefix(mapping.Fold(status), "1:"))
}

// convertSurvival returns the death and the last contact. Both OS_MONTHS and the timelines count from the diagnosis.
func convertSurvival(status, monthsText string) []clinicalCell {
	const daysPerMonth = 365.25 / 12
	months, err := strconv.ParseFloat(monthsText, 64)
	day := strconv.FormatFloat(math.Round(months*daysPerMonth), 'f', 0, 64)
	contact, death := clinicalCell{firstDayColumn + dateLastContact, day}, clinicalCell{firstDayColumn + dateDeath, day}
	switch status = strings.ToLower(status); {
	case mapping.IsMissingValue(status) || mapping.IsMissingValue(monthsText):
		return nil
	case err == nil && slices.Contains([]string{"0", "living", "alive", "censored"}, strings.TrimPrefix(mapping.Fold(status), "0:")):
		return []clinicalCell{contact}
	case err == nil && hasDeceasedStatus(status):
		return []clinicalCell{contact, death}
	}
	death.text = fmt.Sprintf("OS_STATUS %s, OS_MONTHS %s", status, monthsText) // It is reported as unreadable.
	return []clinicalCell{death}
}

func (s *study) newCourseHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(0, []string{"TREATMENT_TYPE"}, []string{"TREATMENT_SUBTYPE"}, []string{"SUBTYPE"}, []string{"REGIMEN_INDICATION"},
		[]string{"TREATMENT_INTENT"}, []string{"INTENT"})
	eventPosition, eventErr := findColumn(table.foldedHeader, "event_type")
	var unreadPositions []int
	parseDrugs := memoizeFunction(func(text string) *drugCell { return parseDrugCell(s.terms, text, s.terms.ResolveDrugs) })
	canBeAdjuvant := memoizeFunction(s.canBeAdjuvant)
	handleRow, clinicalErr := s.newClinicalHandler(table, true, func(row studyRow, course *clinicalRow) error {
		var values record
		course.fillRecord(&values)
		regimen, treatmentType := parseDrugs(cmp.Or(values[columnRegimen], values[columnTherapy])), row.getField(positions[0])
		isProcedure := containsAny(treatmentType, "radiation", "radiotherapy", "surgery") && !containsAny(treatmentType, "chemo") &&
			!radioligandPattern.MatchString(cmp.Or(values[columnRegimen], values[columnTherapy]))
		if isProcedure && (regimen == nil || regimen.items != nil) {
			s.terms.RecordText(cohort.ReadingTherapy, mapping.NewTerm(cmp.Or(values[columnRegimen], values[columnTherapy])), "")
			s.result.addDropped(row.getLocation(), "the treatment is not a drug therapy")
			return nil
		}
		if _, isMapped := s.terms.Columns["setting"]; !isMapped {
			var texts []string
			for _, position := range positions {
				texts = append(texts, row.getField(position))
			}
			if event := row.getField(eventPosition); containsAny(event, "planned", "intended") {
				texts = append(texts, event)
			}
			texts = append(texts, findAdjuvantCell(row, unreadPositions))
			if index := slices.IndexFunc(texts, canBeAdjuvant); index >= 0 {
				course.cells = slices.Insert(course.cells, 0, clinicalCell{columnSetting, strings.Clone(texts[index])})
			}
		}
		s.courseRows = append(s.courseRows, course)
		return nil
	})
	if err := errors.Join(err, eventErr, clinicalErr); err != nil {
		return nil, err
	}
	for position, heading := range table.header {
		_, isMapped := s.terms.LookupEntry(mapping.Headings, mapping.NewTerm(heading))
		if !isMapped && !slices.Contains(positions, position) && !slices.Contains(s.tables[len(s.tables)-1].positions[:], position) {
			unreadPositions = append(unreadPositions, position)
		}
	}
	s.courseRows = []*clinicalRow{}
	return handleRow, nil
}

// findAdjuvantCell returns the first cell of row at positions that mentions the adjuvant setting, or that affirms a heading that does so.
func findAdjuvantCell(row studyRow, positions []int) string {
	for _, position := range positions {
		text, heading := row.getField(position), row.table.header[position]
		if mapping.MentionsAdjuvant(text) {
			return text
		} else if slices.Contains([]string{"yes", "y", "true", "1"}, strings.ToLower(text)) && mapping.MentionsAdjuvant(heading) {
			return heading
		}
	}
	return ""
}

// radioligandPattern matches the isotopes of systemic drugs that studies list as radiation.
var radioligandPattern = lazyregexp.New(`(?i)lutetium|radium|actinium|(lu|ra|ac|pb)[- ]?(177|223|225|212)|(177|223|225|212)[- ]?(lu|ra|ac|pb)`)

// treatmentKindPattern matches a whole folded type, subtype, indication or intent of cBioPortal and TCGA that states no setting.
var treatmentKindPattern = lazyregexp.New(`^(?:medical|medication|drug|systemic|pharmaceutical|chemo|cytotoxic|hormon(?:e|al|o)|endocrine|targeted|molecular|immuno|biologic(?:al)?|antibody|vaccine|` +
	`radiation|radio|investigational|clinicaltrial|bone|ancillary|supportive|primary|initial|progression|recurrence|therapy|treatment|other|specify|innotes|nos|and|[,+])+$`)

// canBeAdjuvant reports whether the type, subtype, indication or intent of a treatment is adjuvant or unresolved. It is then the course's setting.
func (s *study) canBeAdjuvant(text string) bool {
	setting, err := s.terms.ResolveSetting(mapping.NewTerm(text))
	return setting == mapping.Adjuvant || err != nil && !treatmentKindPattern.MatchString(mapping.Fold(text)) && drug.ResolveRegimen(text, nil) == nil
}

// containsAny reports whether text has one of the lower-case words, in any letter case.
func containsAny(text string, words ...string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(text, word) })
}

// findStatusColumns returns the positions for listStatusCells.
func findStatusColumns(table *studyTable) ([]int, error) {
	return table.findColumns(0, []string{"MSI_TYPE", "MSI_STATUS"}, []string{"ER_STATUS"}, []string{"PR_STATUS"}, []string{"HER2_STATUS"})
}

func listStatusCells(row studyRow, positions []int, target *sample) (cells []statusCell) {
	for index, gene := range []string{"MSI", "ER", "PR", "ERBB2"} {
		if text := row.getField(positions[index]); text != "" {
			cells = append(cells, statusCell{target, gene, row.table.header[positions[index]], strings.Clone(text)})
		}
	}
	return cells
}

// assignPatientStatuses gives a status of the patient file to the patient's only tumor sample, unless that has its own.
func (s *study) assignPatientStatuses() {
	hasStatus := map[statusCell]bool{}
	for _, cell := range s.statusCells {
		if !mapping.IsMissingValue(cell.text) || cell.text == "-" {
			hasStatus[statusCell{target: cell.target, gene: cell.gene}] = true
		}
	}
	for _, patient := range s.patientRows {
		for _, cell := range patient.statusCells {
			if samples := s.tumorSamples[patient.patientID]; len(samples) == 1 && !hasStatus[statusCell{target: samples[0], gene: cell.gene}] {
				cell.target = samples[0]
				s.statusCells = append(s.statusCells, cell)
			} else if len(samples) > 1 && !mapping.IsMissingValue(cell.text) {
				s.result.addNote(patient.source.getLocation(), cell.heading+" is not used, because the patient has several tumor samples; move it to the sample file")
			}
		}
	}
}

func (s *study) newSampleHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(1, []string{"SAMPLE_ID"}, []string{"SAMPLE_TYPE"}, []string{"SAMPLE_CLASS"}, []string{"ONCOTREE_CODE"}, []string{"CANCER_TYPE"})
	statusPositions, statusErr := findStatusColumns(table)
	if err := errors.Join(err, statusErr); err != nil {
		return nil, err
	}
	return s.newClinicalHandler(table, false, func(row studyRow, clinical *clinicalRow) error {
		id := strings.Clone(row.getField(positions[0]))
		if previous := s.samples[id]; previous != nil {
			s.result.addError(row.getLocation(), "the sample id repeats that of "+previous.source.getLocation())
			return nil
		}
		added := &sample{clinicalRow: clinical, specimen: s.resolveSpecimen(row, clinical.patientID, positions[1:3], positions[3:])}
		s.samples[id], s.sampleRows = added, append(s.sampleRows, added)
		if added.specimen == mapping.SpecimenTumor {
			s.tumorSamples[clinical.patientID] = append(s.tumorSamples[clinical.patientID], added)
			s.statusCells = append(s.statusCells, listStatusCells(row, statusPositions, added)...)
		}
		return nil
	})
}

// sampleEventPattern matches a whole folded EVENT_TYPE that dates a sample or its report.
var sampleEventPattern = lazyregexp.New(`^(?:specimen|sample|acquisition|collection|surgery|biopsy|pathology|sequencing)*$`)

// newSampleDateHandler reads a timeline of the days on which samples were taken or sequenced.
func (s *study) newSampleDateHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(1, []string{"START_DATE"}, []string{"SAMPLE_ID", "SPECIMEN_REFERENCE_NUMBER"}, []string{"EVENT_TYPE"})
	return func(row studyRow) error {
		switch target, date := s.samples[row.getField(positions[1])], parseDayOffset(row.getField(positions[0])); {
		case target == nil:
			s.result.addNote(row.getLocation(), reasonUnlistedSample)
		case !date.IsKnown:
			s.result.addNote(row.getLocation(), fmt.Sprintf("START_DATE is not a whole number of days, so the sample has no date: %.64q", row.getField(positions[0])))
		case !sampleEventPattern.MatchString(mapping.Fold(normalizeCell(row.getField(positions[2])))) && s.resolveSpecimen(row, target.patientID, positions[2:], nil) != mapping.SpecimenTumor:
			target.specimen = ""
		case containsAny(row.getField(positions[2])+table.fileName, "sequenc"):
			target.reported = timeline.SelectLater(target.reported, date)
		default:
			target.sampled = timeline.SelectLater(target.sampled, date)
		}
		return nil
	}, err
}
