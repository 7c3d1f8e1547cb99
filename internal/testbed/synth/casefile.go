package synth

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/ingest/timeline"
)

// WriteCaseFiles writes the given month of sites to directory/REGION/SITE.csv, in parallel.
func WriteCaseFiles(directory string, sites []Site, month int) error {
	if month < 0 || month > MaxMonth {
		return fmt.Errorf("month %d is outside 0 to %d", month, MaxMonth)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, site := range sites {
		group.Go(func() error { return site.writeCaseFile(site.GetCasePath(directory), month) })
	}
	return group.Wait()
}

// GetCasePath returns the path of the site's case file under directory.
func (site *Site) GetCasePath(directory string) string {
	return filepath.Join(directory, site.Region, site.Name+".csv")
}

// writeCaseFile renames a finished file into position, so that an interrupted
// run leaves no truncated case file.
func (site *Site) writeCaseFile(path string, month int) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	file, err := os.Create(path + ".partial")
	if err != nil {
		return err
	}
	if err := errors.Join(site.WriteCSV(file, month), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return os.Rename(file.Name(), path)
}

const caseFileHeader = "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers,regimen,start_day,next_treatment_day,death_day,last_contact_day,report_day,ecog"

// WriteCSV writes the site's export of the given month in the case file format. After month 0, its last rows declare the deleted patients.
func (site *Site) WriteCSV(output io.Writer, month int) error {
	writer := bufio.NewWriterSize(output, 1<<18)
	rows, rowEnd := []byte(caseFileHeader+"\n"), "\n"
	if month > 0 {
		rows, rowEnd = []byte(caseFileHeader+",merged_into\n"), ",\n"
	}
	var deletions []byte
	nextNumber := 1
	declareDeletionsBelow := func(number int) {
		for ; nextNumber < number && month > 0; nextNumber++ {
			deletions = fmt.Appendf(deletions, "P%d%s,deleted\n", nextNumber, strings.Repeat(",", strings.Count(caseFileHeader, ",")))
		}
		nextNumber = number + 1
	}
	for patient := range site.generatePatients(month) {
		declareDeletionsBelow(patient.Number)
		for index := range patient.Courses {
			rows = append(appendRow(rows, patient, index), rowEnd...)
		}
		if _, err := writer.Write(rows); err != nil {
			return err
		}
		rows = rows[:0]
	}
	declareDeletionsBelow(site.computeLastNumber(month) + 1)
	_, _ = writer.Write(append(rows, deletions...)) // Flush returns the error.
	return writer.Flush()
}

func appendRow(row []byte, patient *Patient, courseIndex int) []byte {
	course, followUp := &patient.Courses[courseIndex], patient.getFollowUp(courseIndex)
	row = strconv.AppendInt(append(row, 'P'), int64(patient.Number), 10)
	row = append(append(row, ','), patient.CancerType...)
	row = append(append(append(row, ','), patient.Stage...), ',')
	if course.Line != 0 {
		row = strconv.AppendInt(row, int64(course.Line), 10)
	}
	row = append(append(row, ','), course.Therapy...)
	row = append(append(append(row, ','), course.Outcome...), ',')
	for index, biomarker := range patient.Biomarkers {
		if index > 0 {
			row = append(row, ';')
		}
		row = append(append(append(row, biomarker.Gene...), ':'), biomarker.Variant...)
	}
	row = append(append(row, ','), course.Regimen...)
	for _, day := range [...]timeline.Date{followUp.Start, followUp.NextTreatment, followUp.Death, followUp.LastContact, followUp.Report} {
		row = append(row, ',')
		if day.IsKnown {
			row = strconv.AppendInt(row, int64(day.First), 10)
		}
	}
	row = append(row, ',')
	if course.ECOG != UnknownECOG {
		row = strconv.AppendInt(row, int64(course.ECOG), 10)
	}
	return row
}
