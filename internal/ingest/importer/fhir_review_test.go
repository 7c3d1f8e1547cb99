package importer

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/profile"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/testbed/require"
)

const ordinaryCourse = "LUAD IV/1 osimertinib S?? [ALK:negative CD274:high EGFR:L858R ER:negative MMR:deficient TMB:high]"

func TestUnknownWordInAFHIRExportIsReportedOrChangesNothing(t *testing.T) {
	original, err := readResources(t, fhir.ListOrdinaryResources()...)
	requireRegimens(t, original, err, ordinaryCourse)
	if entries := original.Review.ListEntries(); len(entries) != 1 || entries[0].Key != "Urine culture: No growth" {
		t.Fatalf("the ordinary export has the review items %+v, expected only its unread code", entries)
	}
	for seed := range uint64(3) {
		for _, mutation := range fhir.ListMutations(rand.New(rand.NewPCG(seed, 1))) {
			result, err := readResources(t, mutation.Resources...)
			require.NoError(t, err)
			entries := result.Review.ListEntries()
			isReported := slices.ContainsFunc(entries, func(entry review.Entry) bool { return strings.Contains(entry.Key, mutation.Word) })
			if isReported != (mutation.IsDecisive() || strings.HasPrefix(mutation.Path, "urine.")) {
				t.Errorf("%s = %q: got the review items %+v", mutation.Path, mutation.Text, entries)
			}
			if !mutation.IsDecisive() {
				requireRegimens(t, result, err, ordinaryCourse)
			}
			for _, course := range result.Courses {
				expected := original.Courses[0]
				hasNewFinding := slices.ContainsFunc(course.Biomarkers, func(finding profile.Biomarker) bool { return !slices.Contains(expected.Biomarkers, finding) })
				if hasNewFinding || course.CancerType != expected.CancerType || course.Outcomes != expected.Outcomes || course.Stage != expected.Stage && course.Stage != "" {
					t.Errorf("%s = %q: got the course %+v, which the export does not state", mutation.Path, mutation.Text, course)
				}
			}
		}
	}
}

func TestMedicationTermsDecideItsCourse(t *testing.T) {
	const counted, onlyLine, absent, unknown = "LUAD /1 docetaxel ?SS [];LUAD /2 cisplatin S?? []", "LUAD /2 cisplatin S?? []", "LUAD /1 cisplatin S?? []", "LUAD /0 cisplatin S?? []"
	earlier := fhir.NewAdministration("2019-01-10", "docetaxel")
	withText := func(element, text string) fhir.Object { return earlier.With(element, []fhir.Object{{"text": text}}) }
	for name, test := range map[string]struct {
		dose            fhir.Object
		entry, expected string
		itemCount       int
	}{
		"note":                 {withText("note", "Tolerated well"), "", counted, 0},
		"note, elsewhere":      {withText("note", "Given at outside hospital."), "", onlyLine, 0},
		"category, elsewhere":  {withText("category", "Historical Med"), "", onlyLine, 0},
		"source, elsewhere":    {earlier.With("resourceType", "MedicationStatement").With("informationSource", fhir.Object{"display": "Outside records"}), "", onlyLine, 0},
		"mention of elsewhere": {withText("note", "Not given elsewhere"), "", unknown, 1},
		"mapped requester":     {earlier.With("requester", fhir.Object{"display": "Lakeside Clinic"}), `reasons."Lakeside Clinic" = "elsewhere"`, onlyLine, 0},
		"unresolved reason":    {withText("reasonCode", "Bronchialkarzinom"), "", unknown, 1},
		"mapped to cancer":     {withText("reasonCode", "Bronchialkarzinom"), `reasons.Bronchialkarzinom = "cancer"`, counted, 0},
		"mapped to other":      {withText("reasonCode", "Restenose"), `reasons.Restenose = "other"`, absent, 0},
		"earlier adjuvant":     {withText("reasonCode", "Relapse after adjuvant therapy"), "", unknown, 1},
		"mapped route":         {earlier.With("dosage", fhir.Object{"route": fhir.Object{"text": "intravesical"}}), `routes.intravesical = "local"`, absent, 0},
	} {
		t.Run(name, func(t *testing.T) {
			bundle := fhir.NewBundle(lungCancer, fhir.NewPatient(fhir.PatientID), test.dose, firstDose, response)
			result, err := readFiles(t, map[string]string{"a.json": string(bundle.Encode())}, "a.json", test.entry)
			requireRegimens(t, result, err, strings.Split(test.expected, ";")...)
			if entries := result.Review.ListEntries(); len(entries) != test.itemCount {
				t.Errorf("got the review items %+v, expected %d", entries, test.itemCount)
			}
		})
	}
}

func TestIgnoredCommentKeepsItsCourse(t *testing.T) {
	comment := fhir.NewObservation("", "2020-01-05", "", "Discussed the EGFR mutation with the family").With("code", fhir.Object{"text": "Comment"})
	bundle := fhir.NewBundle(lungCancer, fhir.NewPatient(fhir.PatientID), comment, fhir.NewAdministration("2020-01-10", "erlotinib"), response)
	for entry, expected := range map[string]int{"": 0, `tests.Comment = "ignore"`: 1, `findings."Discussed the EGFR mutation with the family" = "ignore"`: 1} {
		result, err := readFiles(t, map[string]string{"a.json": string(bundle.Encode())}, "a.json", entry)
		require.NoError(t, err)
		if len(result.Courses) != expected || len(result.Review.ListEntries()) != 1-expected {
			t.Errorf("%q: got %+v and the review items %+v, expected %d courses", entry, result.Courses, result.Review.ListEntries(), expected)
		}
	}
}

func TestAdjuvantReasonInOtherWordsCountsNoCourse(t *testing.T) {
	countCourses := func(reason string) (courseCount, reviewItemCount int) {
		dose := fhir.NewAdministration("2020-01-10", "cisplatin").With("reasonCode", []fhir.Object{{"text": reason}})
		result, err := readResources(t, dose, response)
		require.NoError(t, err)
		return NewReport(result).CourseCount, len(result.ReviewEntries)
	}
	if courseCount, reviewItemCount := countCourses("Palliative chemotherapy"); courseCount != 1 || reviewItemCount != 0 {
		t.Fatalf("the control has %d courses and %d review items, expected 1 and 0", courseCount, reviewItemCount)
	}
	for _, reason := range []string{
		"Stage III colon cancer on adjuvant FOLFOX", "s/p mastectomy, adjuvant chemotherapy", "adjuvant, to prevent recurrence", "Adjuvant for recurrence prevention",
		"Adjuvant chemotherapy recurrence score 31", "Surgery completed, adjuvant chemotherapy", "Non-metastatic breast cancer on adjuvant chemotherapy",
		"No metastasis on staging CT. Adjuvant chemotherapy", "FOLFOX (adjuvant no recurrence)", "FOLFOX x12 completed (adjuvant)",
		"Reduce risk of recurrence following resection - adjuvant chemotherapy", "High risk of recurrence on adjuvant osimertinib",
	} {
		if courseCount, _ := countCourses(reason); courseCount != 0 {
			t.Errorf("%q: %d courses count, expected none", reason, courseCount)
		}
	}
	// These courses follow an adjuvant one, so only the hospital can exclude them.
	for _, reason := range []string{
		"High risk recurrence on adjuvant osimertinib", "Relapse without metastasis on adjuvant therapy", "Carboplatin for recurrence on adjuvant therapy",
		"Resected. Progression on adjuvant therapy", "Metastatic lung cancer, s/p adjuvant chemotherapy", "Recurrence following adjuvant therapy",
	} {
		if courseCount, reviewItemCount := countCourses(reason); courseCount == 0 && reviewItemCount == 0 {
			t.Errorf("%q: the course is excluded without a review item", reason)
		}
	}
}
