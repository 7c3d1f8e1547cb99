package importer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/platform/workbook/workbooktest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// modelPatient is a generated patient. Its days count from modelOrigin.
type modelPatient struct {
	id, cancerType, change string // change is one of KRAS, or ""
	courses                []modelCourse
	lastDay                int
	isDeceased             bool
	// deathDelay is the time from lastDay, the last contact, to the death.
	deathDelay int
}

type modelCourse struct {
	drugs            []string
	startDay, endDay int
	outcome          string
	isAdjuvant       bool
}

var modelOrigin = time.Date(2015, 3, 9, 0, 0, 0, 0, time.UTC)

func formatModelDate(day int) string { return modelOrigin.AddDate(0, 0, day).Format(time.DateOnly) }

// generatePatient returns courses of different classes, none of which is maintenance of another, so each starts a line.
func generatePatient(random *rand.Rand, id string) modelPatient {
	patient := modelPatient{id: id, cancerType: []string{"LUAD", "COAD", "PAAD"}[random.IntN(3)], change: []string{"", "G12C", "G12D"}[random.IntN(3)], isDeceased: random.IntN(2) == 0}
	regimens := [][]string{{"capecitabine", "oxaliplatin"}, {"pembrolizumab"}, {"docetaxel", "gemcitabine"}, {"irinotecan"}, {"sotorasib"}}
	day := 10
	for index, regimenIndex := range random.Perm(len(regimens))[:1+random.IntN(4)] {
		course := modelCourse{regimens[regimenIndex], day, day + 21*(1+random.IntN(9)), []string{"CR", "PR", "SD", "PD", ""}[random.IntN(5)], index == 0 && random.IntN(4) == 0}
		patient.courses, patient.lastDay = append(patient.courses, course), course.endDay+random.IntN(400)
		day = course.endDay + 8 + random.IntN(150)
	}
	return patient
}

// listExpectedCourses applies the rules of docs/import.md to the patient.
func (p *modelPatient) listExpectedCourses() (lines []string) {
	decideLandmark := func(startDay, dayCount, eventDay int, hasEvent bool) string {
		switch {
		case hasEvent && eventDay <= startDay+dayCount:
			return "F"
		case hasEvent || p.lastDay >= startDay+dayCount/2:
			return "S"
		}
		return "-"
	}
	line, biomarkers := 0, "[]"
	if p.change != "" {
		biomarkers = "[KRAS:" + p.change + "]"
	}
	for index, course := range p.courses {
		if course.isAdjuvant {
			continue
		}
		eventDay, hasEvent := p.lastDay, p.isDeceased
		if line++; index+1 < len(p.courses) {
			eventDay, hasEvent = p.courses[index+1].startDay, true
		}
		outcomes := map[string]string{"CR": "S", "PR": "S", "SD": "F", "PD": "F", "": "-"}[course.outcome] +
			decideLandmark(course.startDay, 182, eventDay, hasEvent) + decideLandmark(course.startDay, 365, p.lastDay, p.isDeceased)
		if outcomes != "---" {
			lines = append(lines, fmt.Sprint(p.id, p.cancerType, "IV", min(line, 3), course.drugs, len(course.drugs) > 1, outcomes, biomarkers))
		}
	}
	return lines
}

func shuffleItems[T any](random *rand.Rand, items []T) []T {
	random.Shuffle(len(items), func(a, b int) { items[a], items[b] = items[b], items[a] })
	return items
}

// listCourseRows returns the rows of a course, as one row or as one for each drug.
func listCourseRows(random *rand.Rand, course modelCourse, buildRow func(regimen, setting string) []string) (rows [][]string) {
	regimens, setting := course.drugs, ""
	if random.IntN(2) == 0 {
		regimens = []string{strings.Join(regimens, " + ")}
	}
	if course.isAdjuvant {
		setting = "adjuvant"
	}
	for _, regimen := range regimens {
		rows = append(rows, buildRow(regimen, setting))
	}
	return rows
}

func listCaseRows(random *rand.Rand, patients []modelPatient, formatDate func(day int) string) [][]string {
	var rows [][]string
	for _, p := range patients {
		biomarkers, death := "", ""
		if p.change != "" {
			biomarkers = "KRAS " + p.change
		}
		if p.isDeceased {
			death = formatDate(p.lastDay + p.deathDelay)
		}
		for _, c := range p.courses {
			rows = append(rows, listCourseRows(random, c, func(regimen, setting string) []string {
				return []string{p.id, p.cancerType, "IV", biomarkers, regimen, setting, c.outcome, formatDate(c.startDay), formatDate(c.endDay), "", death, formatDate(p.lastDay)}
			})...)
		}
	}
	header := "patient_id cancer_type stage biomarkers regimen setting outcome start_date end_date next_treatment_date death_date last_contact_date"
	return append([][]string{strings.Fields(header)}, shuffleItems(random, rows)...)
}

func joinRows(rows [][]string, separator string) (text string) {
	for _, row := range rows {
		text += strings.Join(row, separator) + "\n"
	}
	return text
}

func buildStudyFiles(random *rand.Rand, patients []modelPatient) map[string]string {
	var patientRows, sampleRows, mutationRows, courseRows [][]string
	for _, p := range patients {
		status := map[bool]string{false: "0:LIVING", true: "1:DECEASED"}[p.isDeceased]
		patientRows = append(patientRows, []string{p.id, "IV", status, fmt.Sprintf("%.2f",
			float64(p.lastDay+p.deathDelay)*12/365.25)})
		sampleRows = append(sampleRows, []string{p.id, p.id + "-T", p.cancerType})
		mutationRows = append(mutationRows, []string{"BRAF", p.id + "-T", "p.V600E", "orientation"})
		if p.change != "" {
			mutationRows = append(mutationRows, []string{"KRAS", p.id + "-T", "p." + p.change, "PASS"})
		}
		for _, c := range p.courses {
			courseRows = append(courseRows, listCourseRows(random, c, func(regimen, setting string) []string {
				return []string{p.id, strconv.Itoa(c.startDay), strconv.Itoa(c.endDay), regimen, setting, c.outcome}
			})...)
		}
	}
	formatTable := func(header string, rows [][]string) string {
		return joinRows(append([][]string{strings.Fields(header)}, shuffleItems(random, rows)...), "\t")
	}
	return map[string]string{
		patientFile:                   formatTable("PATIENT_ID STAGE OS_STATUS OS_MONTHS", patientRows),
		sampleFile:                    formatTable("PATIENT_ID SAMPLE_ID ONCOTREE_CODE", sampleRows),
		mutationFile:                  formatTable("Hugo_Symbol Tumor_Sample_Barcode HGVSp_Short FILTER", mutationRows),
		"data_timeline_treatment.txt": formatTable("PATIENT_ID START_DATE STOP_DATE AGENT TREATMENT_SETTING BEST_RESPONSE", courseRows),
	}
}

func buildFHIRFiles(random *rand.Rand, patients []modelPatient) map[string]string {
	var lines []string
	for _, p := range patients {
		person := fhir.NewPatient(p.id)
		if p.isDeceased {
			person = person.With("deceasedDateTime", formatModelDate(p.lastDay+p.deathDelay))
		}
		newCondition := func(day int, stage string) fhir.Object {
			return fhir.NewCancer("", p.cancerType).With("onsetDateTime", formatModelDate(day)).With("stage", []fhir.Object{{"summary": fhir.Object{"text": stage}}})
		}
		resources := []fhir.Object{
			newCondition(-700, "II"), newCondition(-5, "IV"),
			{"resourceType": "Encounter", "status": "finished", "period": fhir.Object{"start": formatModelDate(p.lastDay)}},
		}
		if p.change != "" {
			resources = append(resources, fhir.NewVariant(formatModelDate(0), "KRAS", "p."+p.change))
		}
		for _, c := range p.courses {
			for _, name := range c.drugs {
				for day := c.startDay; day <= c.endDay; day += 21 {
					dose := fhir.NewAdministration(formatModelDate(day), name)
					if c.isAdjuvant && day == c.startDay {
						dose = dose.With("reasonCode", []fhir.Object{{"text": "Adjuvant chemotherapy"}})
					}
					resources = append(resources, dose)
				}
			}
			if c.outcome != "" {
				resources = append(resources, fhir.NewDiseaseStatus(formatModelDate(c.endDay), c.outcome))
			}
		}
		lines = append(lines, string(person.Encode()))
		for index, resource := range shuffleItems(random, resources) {
			lines = append(lines, string(resource.With("id", fmt.Sprint(p.id, "-", index)).With("subject", fhir.Object{"reference": "Patient/" + p.id}).Encode()))
		}
	}
	shuffleItems(random, lines)
	return map[string]string{"a.ndjson": strings.Join(lines[:len(lines)/2], "\n"), "b.ndjson": strings.Join(lines[len(lines)/2:], "\n")}
}

// buildTableFiles returns a table of administrations in two files, and tables of the patients and their tumors.
func buildTableFiles(random *rand.Rand, patients []modelPatient) map[string]string {
	var patientRows, tumorRows, doseRows [][]string
	for _, p := range patients {
		status := map[bool]string{false: "A", true: "D"}[p.isDeceased]
		death := map[bool]string{true: formatModelDate(p.lastDay + p.deathDelay)}[p.isDeceased]
		patientRows = append(patientRows, []string{p.id, status, death, formatModelDate(p.lastDay)})
		biomarkers := map[bool]string{true: "KRAS " + p.change}[p.change != ""]
		tumorRows = append(tumorRows, []string{p.id, "1", "BCC", "I", ""}, []string{p.id, "2", p.cancerType, "IV",
			biomarkers})
		for _, c := range p.courses {
			setting := map[bool]string{true: "adjuvant"}[c.isAdjuvant]
			for _, name := range append([]string{"ondansetron"}, c.drugs...) {
				for day := c.startDay; day <= c.endDay; day += 21 {
					outcome := map[bool]string{true: c.outcome}[day == c.endDay]
					doseRows = append(doseRows, []string{p.id, "2", name, formatModelDate(day), setting, outcome})
				}
			}
		}
	}
	formatTable := func(header string, rows [][]string) string {
		return joinRows(append([][]string{strings.Fields(header)}, shuffleItems(random, rows)...), ",")
	}
	const doseHeader = "patient_id tumor_id regimen start_date setting outcome"
	return map[string]string{
		"patients.csv": formatTable("patient_id vital_status death_date last_contact_date", patientRows),
		"tumors.csv":   formatTable("patient_id tumor_id cancer_type stage biomarkers", tumorRows),
		"doses-1.csv":  formatTable(doseHeader, doseRows[:len(doseRows)/2]),
		"doses-2.csv":  formatTable(doseHeader, doseRows[len(doseRows)/2:]),
	}
}

// generatePatients returns 40 patients, and their sorted courses by the rules of docs/import.md.
func generatePatients(random *rand.Rand) (patients []modelPatient, expected []string) {
	for index := range 40 {
		patients = append(patients, generatePatient(random, fmt.Sprint(100+index)))
		expected = append(expected, patients[index].listExpectedCourses()...)
	}
	slices.Sort(expected)
	return patients, expected
}

// listStoredCourses returns every field of each course, sorted. Equal results give equal packets.
func listStoredCourses(result *Result) (lines []string) {
	for _, course := range result.Courses {
		course.Drugs = slices.Sorted(slices.Values(course.Drugs))
		lines = append(lines, fmt.Sprintf("%+v", course))
	}
	slices.Sort(lines)
	return lines
}

func requireEqualLines(t *testing.T, name string, actual, expected []string) {
	t.Helper()
	listOthers := func(lines, others []string) []string {
		return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) })
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s: got the unexpected courses %q, and not %q", name, listOthers(actual, expected),
			listOthers(expected, actual))
	}
}

func TestEveryFormatGivesTheCoursesOfTheModel(t *testing.T) {
	const originSerial = 42072
	formatSerial := func(day int) string { return workbooktest.FormatNumber(originSerial+day, workbooktest.StyleDate) }
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		patients, expected := generatePatients(random)
		sheet := workbooktest.Sheet{Name: "Cases", Content: workbooktest.FormatRows(listCaseRows(random, patients, formatSerial)...)}
		var stored []string
		for index, export := range []struct {
			path  string
			files map[string]string
		}{
			{"cases.csv", map[string]string{"cases.csv": joinRows(listCaseRows(random, patients, formatModelDate), ",")}},
			{"cases.xlsx", map[string]string{"cases.xlsx": string(workbooktest.BuildFile(t, sheet))}},
			{"", buildStudyFiles(random, patients)},
			{"", buildFHIRFiles(random, patients)},
			{"", buildTableFiles(random, patients)},
		} {
			result, err := readFiles(t, export.files, export.path, "")
			require.NoError(t, getRefusal(result, err))
			var actual []string
			for index, outcomes := range strings.Fields(formatOutcomes(result)) {
				c := result.Courses[index]
				actual = append(actual, fmt.Sprint(c.PatientID, c.CancerType, c.Stage, c.Line, slices.Sorted(slices.Values(c.Drugs)), c.IsCombination, outcomes, fmt.Sprint(c.Biomarkers)))
			}
			slices.Sort(actual)
			name := fmt.Sprintf("seed %d, format %s %s", seed, result.Format, export.path)
			requireEqualLines(t, name, actual, expected)
			if index == 0 {
				stored = listStoredCourses(result)
			}
			requireEqualLines(t, name, listStoredCourses(result), stored)
		}
	}
}
