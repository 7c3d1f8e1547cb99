package importer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/site/cohort"
)

// This file reads a case file whose columns are spread over the CSV files of a directory. A file with a drug holds
// treatments. Each other file adds its columns to the treatments of its patient, or of its patient's tumor_id.
//
// Invariant: a value is joined only if all matching rows of its file agree on it. joined_follow_up.go has the deaths.

func isTableName(name string) bool {
	isHidden := strings.HasPrefix(filepath.Base(name), ".")
	return !isHidden && slices.Contains([]string{".csv", ".tsv"}, getContentExtension(name))
}

// tableFile is one file of the directory.
type tableFile struct {
	*layout
	name, path string
	// rowsByKey is nil for treatments. Its keys are results of getKey.
	rowsByKey map[string]*joinedRow
	followUps followUpIndex
}

// joinedRow holds the values that the rows of one key have.
type joinedRow struct {
	cells []clinicalCell
	// isAmbiguous is set if several rows differ in a column of the tumor.
	isAmbiguous bool
}

func (f *tableFile) holdsTreatments() bool {
	return f.columns[columnRegimen] || f.columns[columnTherapy]
}

func (f *tableFile) holdsDeaths() bool {
	return f.columns.hasDate(dateDeath) || f.columns[columnVitalStatus]
}

func (f *tableFile) getKey(values *record) string {
	key := norm.NFC.String(values[columnPatientID])
	if f.columns[columnTumorID] {
		key += cellSeparator + normalizeCell(values[columnTumorID])
	}
	return key
}

// joinedTables is the state of readJoinedTables.
type joinedTables struct {
	files               *inputFiles
	terms               *mapping.Mapping
	result              *Result
	treatments, lookups []*tableFile
	columns             columnSet
	expectedRowCount    int
	// isTreated holds the ids of the treatments that have been added.
	isTreated map[string]bool
}

func readJoinedTables(root string, files *inputFiles, terms *mapping.Mapping, result *Result) error {
	j := &joinedTables{files: files, terms: terms, result: result, isTreated: map[string]bool{}}
	err := WalkExport(root, func(name string, entry fs.DirEntry) error {
		if entry.IsDir() || !isTableName(name) {
			result.addNote(name, "the file is not read")
		} else if err := j.addHeader(name, filepath.Join(root, name)); err != nil {
			return fmt.Errorf("%s: %w", formatFileName(name), err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := j.checkColumns(); err != nil {
		return err
	}
	for _, file := range j.lookups {
		if err := j.readRecords(file, func(number int, values *record) error {
			j.addLookupRow(file, number, values)
			return nil
		}); err != nil {
			return err
		}
	}
	return j.addTreatments()
}

// addHeader finds the role of the file at path.
func (j *joinedTables) addHeader(name, path string) error {
	file := &tableFile{name: name, path: path}
	sizes := &inputFiles{}
	if err := sizes.addSizes(path); err != nil {
		return err
	}
	err := sizes.readFile(path, func(input io.Reader) error {
		content, err := openCSV(input)
		if err != nil {
			return err
		}
		if file.layout, err = findCSVLayout(content.head, j.terms); file.layout == nil {
			return err
		}
		if file.holdsTreatments() {
			j.expectedRowCount += content.estimateRowCount(sizes.totalByteCount)
		}
		return file.ambiguityErr
	})
	if err != nil {
		return err
	}
	if file.holdsTreatments() {
		j.treatments = append(j.treatments, file)
		return j.files.addSizes(path)
	}
	file.rowsByKey = map[string]*joinedRow{}
	hasValues := false
	for column, isPresent := range file.columns {
		if isPresent && isCourseColumn(column) {
			file.columns[column] = false
			j.result.addNote(name, mapping.ColumnNames[column]+" describes a course, so it is read only in a table "+
				"of treatments")
		} else if isPresent && column != columnPatientID && column != columnTumorID {
			hasValues = true
		}
	}
	if !hasValues {
		j.result.addNote(name, "the file has no column of a case file besides its ids, and is not read; [columns] "+
			"can name one")
		return nil
	}
	j.lookups = append(j.lookups, file)
	return j.files.addSizes(path)
}

// checkColumns sets j.columns, and returns an error unless the files together are a case file.
func (j *joinedTables) checkColumns() error {
	var unreadHeadings []string
	for _, file := range slices.Concat(j.treatments, j.lookups) {
		for column, isPresent := range file.columns {
			j.columns[column] = j.columns[column] || isPresent
		}
		unreadHeadings = append(unreadHeadings, file.unreadHeadings...)
	}
	if err := j.columns.checkComplete(j.terms, unreadHeadings); err != nil {
		return err
	}
	if len(j.treatments) == 0 {
		return errors.New("no CSV file has the column regimen or therapy; [columns] in a mapping file can name it")
	}
	first := j.treatments[0]
	for _, file := range slices.Concat(j.treatments, j.lookups) {
		switch {
		case !file.columns[columnPatientID]:
			return fmt.Errorf(`%s lacks the column patient_id; [columns] can name several headings, as in `+
				`"NHS_Number | PATIENTID"`,
				formatFileName(file.name))
		case file.holdsTreatments() && file.columns != first.columns:
			return fmt.Errorf("%s and %s both hold treatments, but in different columns; remove one, or give them "+
				"one header",
				formatFileName(first.name), formatFileName(file.name))
		}
		file.columns[columnTumorID] = file.columns[columnTumorID] && first.columns[columnTumorID]
	}
	slices.Sort(unreadHeadings)
	reportUnreadHeadings(slices.Compact(unreadHeadings), j.terms, j.result)
	return nil
}

func (j *joinedTables) readRecords(file *tableFile, addRecord func(int, *record) error) error {
	err := j.files.readFile(file.path, func(input io.Reader) error {
		content, err := openCSV(input)
		if err != nil {
			return err
		}
		return content.readRecords(file.layout, file.name+" ", j.result, addRecord)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", formatFileName(file.name), err)
	}
	return nil
}

// isTumorColumn reports whether a patient can have different values in column, one for each tumor.
func isTumorColumn(column int) bool {
	isReport := column >= firstDayColumn && (column-firstDayColumn)%dateCount == dateReport
	return isReport || slices.Contains(
		[]int{columnCancerType, columnMorphology, columnBehavior, columnStage, columnBiomarkers, columnOriginDay},
		column)
}

func (j *joinedTables) addLookupRow(file *tableFile, number int, values *record) {
	getLocation := func() string { return fmt.Sprint(file.name, " row ", number) }
	if isPlaceholderID(values[columnPatientID]) {
		j.result.addDropped(getLocation(), describeMissingID(values[columnPatientID]))
		return
	}
	if !j.addFollowUpRow(file, values) {
		column := firstDateColumn + dateDeath
		if values[column] == "" {
			column = firstDayColumn + dateDeath
		}
		j.result.addError(getLocation(), "an earlier row of the patient has another "+mapping.ColumnNames[column])
	}
	key := file.getKey(values)
	row := file.rowsByKey[key]
	for column, text := range values {
		if !file.columns[column] || text == "" || column == columnPatientID || column == columnTumorID ||
			slices.Contains(followUpColumns[:], column) {
			continue
		}
		if row == nil {
			row = &joinedRow{}
			file.rowsByKey[strings.Clone(key)] = row
		}
		switch index := slices.IndexFunc(row.cells, func(cell clinicalCell) bool { return cell.column == column }); {
		case index < 0:
			row.cells = append(row.cells, clinicalCell{column, strings.Clone(text)})
		case row.cells[index].text == text:
		case isTumorColumn(column):
			row.isAmbiguous = true
		default:
			j.result.addError(getLocation(), "an earlier row of the patient has another "+mapping.ColumnNames[column])
		}
	}
}

func (j *joinedTables) addTreatments() error {
	// A patient whom a table of vital statuses lacks has an unknown one.
	j.columns[columnVitalStatus] = j.columns[columnVitalStatus] ||
		slices.ContainsFunc(j.lookups, (*tableFile).holdsDeaths)
	table := newCourseTable("", j.columns, min(j.expectedRowCount, cohort.MaxCourseCount), j.terms, j.result)
	numberOffset := 0
	for _, file := range j.treatments {
		table.sources = append(table.sources, rowSource{file.name, numberOffset})
		firstOffset := numberOffset
		err := j.readRecords(file, func(number int, values *record) error {
			numberOffset = firstOffset + number
			return j.addTreatment(table, numberOffset, values)
		})
		if err != nil {
			return err
		}
	}
	for _, file := range j.lookups {
		j.checkAbsentPatients(file)
	}
	return table.addCourses()
}

func (j *joinedTables) addTreatment(table *courseTable, number int, values *record) error {
	hasOwnStage := values[columnStage] != ""
	hasOwnDiagnosis := values[columnCancerType] != ""
	isAmbiguous := false
	for _, file := range j.lookups {
		row := file.rowsByKey[file.getKey(values)]
		if row == nil {
			continue
		}
		// The tumor of another diagnosis does not describe the treated one.
		isOtherTumor := hasOwnDiagnosis && !file.columns[columnTumorID] &&
			slices.ContainsFunc(row.cells, func(cell clinicalCell) bool {
				return cell.column == columnCancerType && !canBeOneDiagnosis(cell.text, values[columnCancerType])
			})
		isAmbiguous = isAmbiguous || row.isAmbiguous || isOtherTumor
		for _, cell := range row.cells {
			if values[cell.column] == "" && (!isTumorColumn(cell.column) || !row.isAmbiguous && !isOtherTumor) {
				values[cell.column] = cell.text
			}
		}
	}
	differing := j.joinFollowUp(values)
	if err := table.addRecord(number, values, nil, nil); err != nil {
		return err
	}
	row := &table.rows[len(table.rows)-1]
	row.hasTumorStage = !hasOwnStage
	const reason = "the tables give the patient several tumors, and no tumor_id says which one is treated"
	if isAmbiguous && hasOwnDiagnosis {
		j.result.addNote(table.getLocation(number), reason+", so only the treatment's own diagnosis is read")
	} else if isAmbiguous && row.dropReason != reasonInvalidRow {
		row.dropReason = reason
	}
	for _, cells := range differing {
		table.addFollowUpRecord(cells)
	}
	return nil
}

// canBeOneDiagnosis reports whether a and b are equal, or one is the ICD category of the other.
func canBeOneDiagnosis(a, b string) bool {
	const categoryLength = len("C34")
	a, b = mapping.Fold(a), mapping.Fold(b)
	return a == b || min(len(a), len(b)) == categoryLength && a[:categoryLength] == b[:categoryLength]
}
