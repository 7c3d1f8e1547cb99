package importer

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

// simulatedExportDay is the last day of the simulated exports.
const simulatedExportDay = 1900

// simulatedPatient has a known day of death, which can follow the export.
type simulatedPatient struct {
	drug                            string
	startDay, lastDoseDay, deathDay int
	// lossDay is when the patient would move away, independently of the disease. draw is uniform in [0, 1).
	lossDay int
	draw    float64
}

// simulateCohort returns patients of whom 72% live a year after six cycles of carboplatin,
// and 52% after pembrolizumab, which is given until shortly before the death.
func simulateCohort(seed uint64, patientCount int) (patients []simulatedPatient) {
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range patientCount {
		p := simulatedPatient{drug: []string{"carboplatin", "pembrolizumab"}[index%2], draw: random.Float64()}
		p.startDay = 10 + random.IntN(simulatedExportDay-10)
		survival := []float64{0.72, 0.52}[index%2]
		p.deathDay = p.startDay + 1 + int(random.ExpFloat64()*365/-math.Log(survival))
		p.lossDay = p.startDay + int(random.ExpFloat64()*600)
		p.lastDoseDay = min(p.startDay+[]int{105, 420}[index%2], p.deathDay-1, simulatedExportDay)
		patients = append(patients, p)
	}
	return patients
}

// record returns what an export has of p, if its visits and its deaths end on these days.
func (p simulatedPatient) record(index, visitsEnd, deathsEnd int) modelPatient {
	lastDay := min(visitsEnd, p.deathDay-1, simulatedExportDay)
	endDay := p.startDay + (min(p.lastDoseDay, lastDay)-p.startDay)/21*21
	recorded := modelPatient{id: strconv.Itoa(index), cancerType: "LUAD"}
	recorded.courses = []modelCourse{{drugs: []string{p.drug}, startDay: p.startDay, endDay: endDay}}
	recorded.lastDay = max(endDay, lastDay-int(p.draw*60))
	recorded.isDeceased = p.deathDay <= min(deathsEnd, simulatedExportDay)
	if recorded.isDeceased {
		recorded.deathDelay = p.deathDay - recorded.lastDay
	}
	return recorded
}

// followUpKind is one way in which an export ascertains contacts and deaths.
type followUpKind struct {
	name string
	// getEnds returns the arguments of simulatedPatient.record.
	getEnds func(p simulatedPatient) (visitsEnd, deathsEnd int)
	// declaration is the true description in the mapping, and cause a part of the note without it, or "" for no note.
	declaration, cause string
}

const causeLostSurvivors = "have no contact after their first months"

var followUpKinds = []followUpKind{
	{"complete", func(simulatedPatient) (int, int) { return math.MaxInt, math.MaxInt }, `contacts = "visits"`, ""},
	{"prescribing system and register", func(p simulatedPatient) (int, int) { return p.lastDoseDay, math.MaxInt },
		`contacts = "treatments", deaths_complete = true`, causeLostSurvivors},
	{"half of the patients are discharged after the last dose", func(p simulatedPatient) (int, int) {
		return map[bool]int{true: p.lastDoseDay, false: math.MaxInt}[p.draw < 0.5], math.MaxInt
	}, `contacts = "visits", deaths_complete = true`, causeLostSurvivors},
	{"random loss and register", func(p simulatedPatient) (int, int) { return p.lossDay, math.MaxInt },
		`contacts = "visits", deaths_complete = true`, "courses end early"},
	{"random loss of contacts and deaths", func(p simulatedPatient) (int, int) { return p.lossDay, p.lossDay },
		`contacts = "follow-up"`, "courses end early"},
	{"prescribing system without register", func(p simulatedPatient) (int, int) {
		return p.lastDoseDay, p.lastDoseDay + 30
	},
		"", causeLostSurvivors},
	{"most deaths of one therapy are unrecorded", func(p simulatedPatient) (int, int) {
		return math.MaxInt, map[bool]int{true: 0, false: math.MaxInt}[p.drug == "pembrolizumab" && p.draw < 0.8]
	}, "", "unrecorded death"},
}

func (k *followUpKind) export(patients []simulatedPatient) (recorded []modelPatient) {
	for index, p := range patients {
		visitsEnd, deathsEnd := k.getEnds(p)
		recorded = append(recorded, p.record(index, visitsEnd, deathsEnd))
	}
	return recorded
}

// readModel reads patients in format, with the entries of [dates] in declaration.
func readModel(t *testing.T, format string, patients []modelPatient, declaration string) *Result {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 0))
	name := "cases.csv"
	var files map[string]string
	switch format {
	case "dates":
		files = map[string]string{name: joinRows(listCaseRows(random, patients, formatModelDate), ",")}
	case "days":
		text := joinRows(listCaseRows(random, patients, strconv.Itoa), ",")
		files = map[string]string{name: strings.ReplaceAll(text, "_date", "_day")}
	case FormatCBioPortal:
		name = ""
		files = buildStudyFiles(random, patients)
	case FormatTables:
		name = ""
		files = buildTableFiles(random, patients)
	case FormatFHIR:
		name = ""
		files = buildFHIRFiles(random, patients)
	}
	result, err := readFiles(t, files, name, "dates = {"+declaration+"}")
	require.NoError(t, getRefusal(result, err))
	return result
}

// getSurvivalRate returns the rate of alive_12m of the courses with drug, or NaN.
func getSurvivalRate(result *Result, drug string) float64 {
	var counts [cohort.OutcomeSuccess + 1]float64
	for _, course := range result.Courses {
		if slices.Contains(course.Drugs, drug) {
			counts[course.Outcomes[aliveIndex]]++
		}
	}
	return counts[cohort.OutcomeSuccess] / (counts[cohort.OutcomeSuccess] + counts[cohort.OutcomeFailure])
}

// getLifeTableRate returns the share of the courses with drug that the life table leaves without an event at a year.
func getLifeTableRate(result *Result, drug string) float64 {
	dayCounts := map[cohort.EventTime]int32{
		cohort.EventByDay91: 91, cohort.EventByDay182: 182, cohort.EventByDay365: 365,
		cohort.CensoredAfterDay91: 91, cohort.CensoredAfterDay182: 182, cohort.EventFree: 365,
	}
	var table actuarialTable
	for _, course := range result.Courses {
		if dayCount, isCounted := dayCounts[course.EventTime]; isCounted && slices.Contains(course.Drugs, drug) {
			hasEvent := course.EventTime >= cohort.EventByDay91 && course.EventTime <= cohort.EventByDay365
			table.addCourse([]int32{91, 182, 365}, dayCount, hasEvent)
		}
	}
	return table.getRate()
}

func hasLifeTable(result *Result) bool {
	return slices.ContainsFunc(result.Courses, func(c cohort.Course) bool {
		return c.EventTime != cohort.EventTimeUnknown
	})
}

// requireTrueRates compares the published rates with those of all patients.
func requireTrueRates(t *testing.T, name string, result *Result, patients []simulatedPatient, tolerance float64) {
	t.Helper()
	for _, drug := range []string{"carboplatin", "pembrolizumab"} {
		var survivorCount, patientCount float64
		for _, p := range patients {
			if p.drug == drug {
				patientCount++
				survivorCount += float64(min(max(p.deathDay-p.startDay-365, 0), 1))
			}
		}
		expected := survivorCount / patientCount
		if actual := getSurvivalRate(result, drug); !(math.Abs(actual-expected) <= tolerance) {
			t.Errorf("%s: %s has the rate %.3f, expected %.3f; notes: %v", name, drug, actual, expected, result.Notes)
		}
		// No patient has a next treatment, so the life table ends at the survival too.
		// Heavy early loss lowers it by up to 5 points, which journal/incomplete-follow-up.md explains.
		if actual := getLifeTableRate(result, drug); hasLifeTable(result) &&
			math.Abs(actual-expected) > max(tolerance, 0.06) {
			t.Errorf("%s: the life table of %s ends at %.3f, expected %.3f", name, drug, actual, expected)
		}
	}
}

func TestIncompleteFollowUpGivesTrueRatesOrNamesTheCause(t *testing.T) {
	patients := simulateCohort(1, 1000)
	for index, kind := range followUpKinds {
		recorded := kind.export(patients)
		formats := []string{"dates", "days", FormatCBioPortal}
		if index < 2 { // These formats have a record for each dose, which makes them slow.
			formats = append(formats, FormatTables, FormatFHIR)
		}
		for _, format := range formats {
			name := kind.name + ", " + format
			hasCalendar := format != "days" && format != FormatCBioPortal
			result := readModel(t, format, recorded, "")
			switch isWithheld := NewReport(result).Endpoints[aliveIndex].IsWithheld; {
			case kind.cause == "":
				requireTrueRates(t, name, result, patients, 0.03)
				if notes := fmt.Sprint(result.Notes); strings.Contains(notes, "withhold") ||
					len(result.ReviewEntries) > 0 {
					t.Errorf("%s: got the notes %s and the review items %v", name, notes, result.ReviewEntries)
				}
			case isWithheld:
				requireRemark(t, result.Notes, "export", map[bool]string{true: kind.cause,
					false: "withholds"}[hasCalendar])
				if result.countSuccesses(aliveIndex) > 0 || hasLifeTable(result) {
					t.Errorf("%s: a withheld endpoint has outcomes", name)
				}
			case hasCalendar:
				t.Errorf("%s: alive_12m is not withheld", name)
			default:
				requireTrueRates(t, name, result, patients, 0.10)
			}
			if hasCalendar && kind.declaration != "" {
				requireTrueRates(t, name+", declared", readModel(t, format, recorded, kind.declaration), patients, 0.03)
			}
		}
	}
}

func TestCompleteFollowUpIsNeverWithheld(t *testing.T) {
	for seed := range uint64(60) {
		recorded := followUpKinds[0].export(simulateCohort(seed, []int{20, 60, 300}[seed%3]))
		for _, format := range []string{"dates", "days"} {
			if result := readModel(t, format, recorded, ""); !hasLifeTable(result) {
				t.Errorf("seed %d, format %s: got the notes %v", seed, format, result.Notes)
			}
		}
	}
}

func TestLossInOneSmallTherapyIsFound(t *testing.T) {
	patients := simulateCohort(2, 2000)
	recorded := followUpKinds[0].export(patients)
	for index := 0; index < 160; index += 2 {
		patients[index].drug = "docetaxel"
		recorded[index] = patients[index].record(index, patients[index].lastDoseDay, math.MaxInt)
	}
	for _, format := range []string{"dates", "days"} {
		result := readModel(t, format, recorded, "deaths_complete = true")
		requireRemark(t, result.Notes, "export", "courses of docetaxel "+causeLostSurvivors)
		if result.countSuccesses(aliveIndex) > 0 {
			t.Errorf("format %s: the other therapies keep alive_12m, and would lead without their rival", format)
		}
	}
}

func TestFalseDeclarationDoesNotHideLostSurvivors(t *testing.T) {
	recorded := followUpKinds[1].export(simulateCohort(3, 400))
	for _, declaration := range []string{`contacts = "visits"`, `contacts = "follow-up"`, `deaths_complete = true`} {
		if result := readModel(t, "dates", recorded, declaration); result.countSuccesses(aliveIndex) > 0 {
			t.Errorf("%s: alive_12m is published with the rate %.2f", declaration, getSurvivalRate(result,
				"carboplatin"))
		}
	}
}

func TestRegisterThatLagsBehindTheTreatmentsGivesTrueRates(t *testing.T) {
	patients := simulateCohort(4, 2000)
	kind := followUpKind{getEnds: func(p simulatedPatient) (int, int) {
		return p.lastDoseDay,
			simulatedExportDay - 400
	}}
	requireTrueRates(t, "lag", readModel(t, "dates", kind.export(patients), followUpKinds[1].declaration), patients,
		0.03)
}

func TestEarlyDeathsOfANewDrugDoNotCountWithoutItsSurvivors(t *testing.T) {
	patients := simulateCohort(5, 1000)
	for index := range 200 {
		delay := simulatedExportDay - index*170/200 - patients[index].startDay
		patients[index].drug = "sotorasib"
		patients[index].startDay += delay
		patients[index].lastDoseDay = patients[index].startDay
		patients[index].deathDay += delay
	}
	result := readModel(t, "dates", followUpKinds[0].export(patients), "")
	requireRemark(t, result.Notes, "export", "courses of sotorasib that lack a result started recently")
	if rate := getSurvivalRate(result, "sotorasib"); !math.IsNaN(rate) {
		t.Errorf("got the rate %.2f for sotorasib, expected no outcome", rate)
	}
	requireTrueRates(t, "other drugs", result, patients[200:], 0.03)
}

func TestDeclaredSourcesDecideShortFollowUp(t *testing.T) {
	const survivor, lateDeath = "2020-01-01,,2020-02-01", "2020-01-01,2020-06-01,2020-02-01"
	content := newDatedFile("start_date,death_date,last_contact_date", survivor, lateDeath, "2021-10-01,,2021-11-01")
	for declaration, expected := range map[string]string{
		`deaths_complete = false`:                                              "S-- SFF S--",
		`contacts = "visits"`:                                                  "S-- S-- S--",
		`deaths_complete = true, cutoff = 2021-12-31`:                          "S-S SFF S--",
		`deaths_complete = true, cutoff = 2021-12-31, contacts = "Visits"`:     "S-S S-F S--",
		`deaths_complete = true, cutoff = 2021-12-31, contacts = "treatments"`: "SSS SFF S--",
		`deaths_complete = true, contacts = "treatments", shifted = true`:      "S-- SFF S--",
		// The deaths end before the landmarks.
		`deaths_complete = true, contacts = "treatments"`: "S-- S-- S--",
	} {
		result := require.Value(readCaseText(t, content, "dates = {"+declaration+"}"))
		if actual := formatOutcomes(result); actual != expected {
			t.Errorf("%s: got the outcomes %s, expected %s", declaration, actual, expected)
		}
	}
	_, err := readCaseText(t, content, `dates.contacts = "all"`)
	requireError(t, err, `[dates] contacts is "all", expected "treatments"`)
}

func TestVitalStatus(t *testing.T) {
	const withDeath, withoutDeath = "start_day,death_day,last_contact_day,Vital status",
		"start_day,last_contact_day,vital_status"
	for _, test := range []struct{ columns, rows, mappingText, expected, note string }{
		{withoutDeath, "0,300,Dead 0,300,alive 0,400,1:DECEASED 0,100,D", "", "SSF SSS SSS SFF", ""},
		{withoutDeath, "0,300, 0,300,Unknown 0,400,lost 0,100,dead", "", "SS- SS- SSS SFF", "the status is unknown"},
		{withoutDeath, "0,300,0 0,300,1", "[vital_status]\n0 = 'dead'\n1 = 'alive'", "SSF SSS", ""},
		{withoutDeath, "0,0,dead", "", "S--", "the death has no date"},
		{"end_day," + withoutDeath, "300,0,300,dead 200,0,300,dead", "dates.contacts = 'treatments'", "SS- SSF",
			"has no date"},
		{withDeath, "0,,300,dead 0,,300, 0,320,300,dead 0,,400,dead", "", "SS- SSS SSF SSS", "the death has no date"},
		{withDeath, "0,320,300,0 0,,300,1 0,,400,1", "", "SSF SS- SSS", "the status is unknown"},
		{withDeath, "0,320,300,0 0,,300,1", "headings.'Vital status' = 'ignore'", "SSF SSS", ""},
		{withDeath, "0,320,300,alive 0,320,300,", "", "SS- SSF", "is alive but has a date of death"},
	} {
		result, err := readCaseText(t, newDatedFile(test.columns, strings.Fields(test.rows)...), test.mappingText)
		require.NoError(t, getRefusal(result, err))
		notes := fmt.Sprint(result.Notes)
		if actual := formatOutcomes(result); actual != test.expected ||
			!strings.Contains(notes, cmp.Or(test.note, "[]")) {
			t.Errorf("rows %s: got the outcomes %s, expected %s; notes: %s", test.rows, actual, test.expected, notes)
		}
	}
	result, err := readCaseText(t, newDatedFile(withoutDeath, "0,300,0", "0,300,1"), "")
	require.NoError(t, getRefusal(result, err))
	require.Equal(t, formatOutcomes(result), "SS- SS-")
	requireReviewKeys(t, result.ReviewEntries, "vital_status.0,vital_status.1")
	rows := strings.Fields(strings.Repeat("0,,500,alive 0,,500,alive 0,200,200,dead 0,,200,dead ", 10))
	result = require.Value(readCaseText(t, newDatedFile(withDeath, rows...), ""))
	requireRemark(t, result.Notes, "export", "withholds alive_12m: 10 of 40 courses have an undated or unknown death")
}

func TestDeathsBetweenYearlyContactsDoNotRaiseTheRate(t *testing.T) {
	rows := strings.Fields(strings.Repeat("0,,430 0,,795 0,300,65 ", 30))
	content := newDatedFile("start_day,death_day,last_contact_day", rows...)
	result := require.Value(readCaseText(t, content, `dates = {contacts = "follow-up"}`))
	requireRemark(t, result.Notes, "export", "withholds alive_12m: 30 of 90 courses have a death over 90 days after")
	result = require.Value(readCaseText(t, content, `dates = {deaths_complete = false}`))
	require.Equal(t, formatOutcomes(result)+" ", strings.Repeat("SSS SSS SSF ", 30))
}

func TestUnknownStatusesDoNotLeaveOnlyTheDeaths(t *testing.T) {
	rows := strings.Fields(strings.Repeat("0,,60,0 0,,60,0 0,150,60,1 ", 10))
	result, err := readCaseText(t, newDatedFile("start_day,death_day,last_contact_day,vital_status", rows...), "")
	require.NoError(t, getRefusal(result, err))
	require.Equal(t, formatOutcomes(result), strings.TrimSpace(strings.Repeat("S-- ", 30)))
	requireRemark(t, result.Notes, "export", "withholds alive_12m: 20 of 30 courses have an undated or unknown death")
}

func TestTreatmentsThatLagBehindTheRegisterGiveNoLaterOutcome(t *testing.T) {
	content := newDatedFile("start_date,death_date,last_contact_date",
		"2020-01-01,,2022-01-01", "2020-10-01,,2022-01-01", "2020-11-01,2021-12-01,2021-12-01")
	result := require.Value(readCaseText(t, content, "dates = {"+followUpKinds[1].declaration+"}"))
	require.Equal(t, formatOutcomes(result), "SSS S-S S-S")
}

func TestContactsThatEndAfterHalfAYearWithholdOnlyTheLifeTable(t *testing.T) {
	patients := simulateCohort(6, 1000)
	kind := followUpKind{getEnds: func(p simulatedPatient) (int, int) { return p.startDay + 260, math.MaxInt }}
	for _, format := range []string{"dates", "days"} {
		result := readModel(t, format, kind.export(patients), "deaths_complete = true")
		requireRemark(t, result.Notes, "export", "withholds the 12-month life table")
		requireTrueRates(t, format, result, patients, 0.03)
		require.Equal(t, hasLifeTable(result), false)
	}
}
