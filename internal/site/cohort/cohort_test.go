package cohort

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
)

// Package disclosure compares matching and enumeration with a reference
// implementation on random cohorts. These tests cover the stated rules by example.

var (
	testDefinition = definition.DefaultDefinition()
	testKey        = []byte("key")
)

func newCourse(patientID string, line int, therapy string, responded bool, biomarkers ...string) Course {
	course := Course{PatientID: patientID, CancerType: "LUAD", Line: line, Therapy: therapy, Outcomes: Outcomes{NewOutcome(responded)}}
	for _, text := range biomarkers {
		course.Biomarkers = append(course.Biomarkers, profile.SplitBiomarker(text))
	}
	return course
}

// repeatForPatients returns the given courses for each of MinPatientCount patients.
func repeatForPatients(courses ...Course) []Course {
	var repeated []Course
	for index := range MinPatientCount {
		for _, course := range courses {
			course.PatientID = fmt.Sprint("patient-", index)
			repeated = append(repeated, course)
		}
	}
	return repeated
}

func buildFromCourses(courses []Course, previous *Table) (*Table, Changes, error) {
	source, err := NewSource(courses, testDefinition, NewHasher(testKey), previous)
	if err != nil {
		return nil, Changes{}, err
	}
	return Build(source, testDefinition, testKey, previous)
}

func buildTable(t *testing.T, courses []Course, previous *Table) (*Table, Changes) {
	t.Helper()
	table, changes, err := buildFromCourses(courses, previous)
	if err != nil {
		t.Fatal(err)
	}
	return table, changes
}

func TestMatchingRules(t *testing.T) {
	newProfile := func(cancerType string, line int, biomarkers ...string) profile.Profile {
		return profile.Profile{CancerType: cancerType, Line: line, Biomarkers: newCourse("", 0, "", false, biomarkers...).Biomarkers}
	}
	lines := []Course{newCourse("", 0, "taxane", false), newCourse("", 3, "taxane", false), newCourse("", 2, "taxane", true), newCourse("", 2, "taxane", false)}
	mutant := []Course{newCourse("", 1, "egfr_inhibitor", true, "EGFR:E746_A750del", "TP53:R273H"), newCourse("", 2, "taxane", false, "EGFR:E746_A750del", "TP53:R273H")}
	wildtype := []Course{newCourse("", 1, "egfr_inhibitor", false, "EGFR:wildtype")}
	for name, test := range map[string]struct {
		courses  []Course
		profile  profile.Profile
		expected string // the counted courses of one patient
	}{
		"lowest line, then file order": {lines, newProfile("LUAD", 0), "taxane:true"},
		"line":                         {lines, newProfile("LUAD", 3), "taxane:false"},
		"unknown line meets none":      {lines, newProfile("LUAD", 1), ""},
		"ancestor":                     {lines, newProfile("NSCLC", 0), "taxane:true"},
		"sibling":                      {lines, newProfile("LUSC", 0), ""},
		"empty profile":                {lines, newProfile("", 0), ""},
		"target gene not named":        {mutant, newProfile("LUAD", 0, "TP53"), "taxane:false"},
		"target gene named by a class": {mutant, newProfile("", 0, "EGFR:exon19del", "TP53"), "taxane:false egfr_inhibitor:true"},
		"wildtype is no alteration":    {wildtype, newProfile("LUAD", 0), "egfr_inhibitor:false"},
		"gene does not match wildtype": {wildtype, newProfile("LUAD", 0, "EGFR"), ""},
	} {
		table, _ := buildTable(t, repeatForPatients(test.courses...), nil)
		index := NewIndex(table)
		var counted []string
		if query, maxPatientCount := index.Resolve(test.profile); maxPatientCount > 0 {
			for _, row := range index.Match(nil, query) {
				if row.Patient == 0 {
					counted = append(counted, fmt.Sprint(testDefinition.Therapies[row.Attributes.GetTherapy()].Name, ":", row.Attributes.IsSuccess()))
				}
			}
		}
		if actual := strings.Join(counted, " "); actual != test.expected {
			t.Errorf("%s: got %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestChangesAndGenerations(t *testing.T) {
	previous, _ := buildTable(t, []Course{
		newCourse("same", 1, "taxane", true, "KRAS:G12C", "TP53:R273H"), newCourse("extended", 1, "taxane", true),
		newCourse("corrected", 1, "taxane", true), newCourse("displaced", 2, "taxane", true), newCourse("removed", 1, "taxane", true),
	}, nil)
	table, changes := buildTable(t, []Course{
		newCourse("added", 1, "taxane", true), newCourse("extended", 2, "platinum", true), newCourse("extended", 1, "taxane", true),
		newCourse("corrected", 1, "taxane", false), newCourse("displaced", 2, "taxane", true), newCourse("displaced", 1, "taxane", true),
		newCourse("same", 1, "taxane", true, "TP53:R273H", "KRAS:G12C"),
	}, previous)
	if expected := (Changes{Added: 1, Extended: 1, Corrected: 2, Removed: 1, Unchanged: 1}); changes != expected {
		t.Errorf("got %+v, expected %+v", changes, expected)
	}
	inherited := slices.DeleteFunc(slices.Clone(table.EndpointRows[0]), func(row Row) bool {
		return !slices.ContainsFunc(previous.EndpointRows[0], func(earlier Row) bool { return earlier.GetHash() == row.GetHash() })
	})
	if len(inherited) != 2 {
		t.Errorf("%d rows are identical in both generations, expected 2", len(inherited))
	}
}

func TestBuildRefusesInputPastItsLimits(t *testing.T) {
	wide := newCourse("a", 1, "taxane", true)
	for index := range MaxBiomarkerCount {
		wide.Biomarkers = append(wide.Biomarkers, profile.Biomarker{Gene: fmt.Sprint("G", index), Variant: "A1V"})
	}
	tooWide := wide
	tooWide.Biomarkers = append(slices.Clone(wide.Biomarkers), wide.Biomarkers[0])
	for expected, courses := range map[string][]Course{
		"line 4":               {newCourse("a", 4, "taxane", true)},
		"biomarker count 2001": {tooWide},
		"pairs of biomarker":   repeatForPatients(slices.Repeat([]Course{wide}, 9)...),
	} {
		if _, _, err := buildFromCourses(courses, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected an error with %q", err, expected)
		}
	}
}
