package mcode

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// This file holds what only CDS Hooks needs: it reads the search results of one patient, and not a whole export.

// namedTestCodes are LOINC codes that a search asks for, but whose tests are identified only by their names.
var namedTestCodes = []string{"55766-0", "55769-4", "58483-9", "79718-3", "81711-4", "81747-8", "84413-4", "90927-5", "97025-1"}

// ListObservationCodes returns the code of every Observation that a chart or ReadPatientConditions identifies by its code, and namedTestCodes.
func ListObservationCodes() []string {
	codes := slices.Concat(stageGroupCodes, metastasisCategoryCodes, diseaseStatusCodes, ecogCodes, ecogGradeCodes, karnofskyCodes, []string{variantCode, implicationCode},
		namedTestCodes, slices.Sorted(maps.Keys(testNamesByCode)))
	for _, test := range patientTests {
		codes = append(codes, test.codes...)
	}
	return codes
}

type bundleEntry struct {
	FullURL  string
	Resource resource
}

// listBundleEntries returns the entries of bundles. It skips a document that is absent or no Bundle.
func listBundleEntries(bundles ...json.RawMessage) (entries []*bundleEntry) {
	for _, encoded := range bundles {
		for _, bundle := range decodeList[struct{ Entry []*bundleEntry }](encoded) {
			entries = append(entries, bundle.Entry...)
		}
	}
	return slices.DeleteFunc(entries, func(item *bundleEntry) bool { return item == nil })
}

// HasAnticancerName reports whether a word of the product's name is that of an anticancer drug or abbreviates one, as OSIMERT does.
func (m *Medication) HasAnticancerName() bool {
	isAnticancer := func(entry drug.Drug) bool { return !entry.IsSupportive() }
	entries := drug.ListDrugs()
	for word := range strings.FieldsFuncSeq(strings.ToLower(m.Name), func(character rune) bool { return !unicode.IsLetter(character) }) {
		isAbbreviated := func(entry drug.Drug) bool {
			rest, isPrefix := strings.CutPrefix(entry.Name, word)
			return isPrefix && isAnticancer(entry) && !entry.IsUnspecified() && !strings.Contains(rest, " ")
		}
		if len(word) >= minDrugWordLength && (slices.ContainsFunc(drug.FindListedDrugs(word), isAnticancer) || slices.ContainsFunc(entries, isAbbreviated)) {
			return len(m.Drugs) > 0
		}
	}
	return false
}

// ListAbsentSpecimenNotes returns a note for each result of chart that refers to a Specimen that c lacks.
// That can be plasma or an in situ lesion, so the note has a ConflictGene if another result of the gene disagrees.
func (c *Collector) ListAbsentSpecimenNotes(chart *Chart) (notes []Note) {
	type outcome struct {
		gene      string
		isAltered bool
	}
	hasOutcome := map[outcome]bool{}
	for _, item := range chart.findings {
		if !item.hasNoFinding {
			hasOutcome[outcome{item.biomarker.Gene, item.biomarker.IsAlteration()}] = true
		}
	}
	for _, item := range chart.findings {
		if !strings.HasPrefix(item.specimen, "Specimen/") || c.records.findRecord(item.specimen) != nil ||
			item.isGermline || item.isPlasma || item.hasNoFinding {
			continue
		}
		note := Note{Key: item.Key, TestName: "a result", Reason: "the prefetch lacks its Specimen, which is taken for tumor tissue", Cancers: item.Cancers}
		if gene := item.biomarker.Gene; hasOutcome[outcome{gene, !item.biomarker.IsAlteration()}] {
			note.TestName, note.ConflictGene, note.Reason = gene, gene, "the results disagree, and the prefetch lacks the Specimen of one"
		}
		notes = append(notes, note)
	}
	return notes
}

var (
	relapseStatusPattern = lazyregexp.New(`(?i)recurr|relaps|metasta`)
	deniedStatusPattern  = lazyregexp.New(`(?i)\b(?:no|not|non|without|free|negative)\b`)
)

// HasRelapseStatus reports whether a disease status after the last stage group of cancer names a relapse or a metastasis.
func (c *Chart) HasRelapseStatus(cancer *Cancer) bool {
	var stageDate string
	for _, group := range cancer.stageGroups {
		stageDate = max(stageDate, group.Date)
	}
	return slices.ContainsFunc(c.Assessments, func(item Assessment) bool {
		name := strings.Join(item.Status.Names, "\n")
		return item.Cancer == cancer && !item.Date.IsAtOrBefore(toRange(stageDate)) && relapseStatusPattern.MatchString(name) && !deniedStatusPattern.MatchString(name)
	})
}

var favorableTrendPattern = lazyregexp.New(`(?i)^(?:patient(?:'s)? condition )?(?:improv(?:ed|ing)|responding|stable|` +
	`no evidence of (?:active )?disease(?: \(NED\))?|NED|not detected|(?:in )?(?:complete |full |partial )?remission)$`)

// IsImprovedOrStable reports whether the status is one of those two trends of mCODE, or a remission. They are no response categories, but exclude a progression.
func (a Assessment) IsImprovedOrStable() bool {
	return slices.Contains(a.Status.Codes, "268910001") || slices.Contains(a.Status.Codes, "359746009") || slices.ContainsFunc(a.Status.Names, favorableTrendPattern.MatchString)
}

// ListMetastasisTerms returns the qualifiers, such as "liver metastases", for the sites of the active metastases of cancer.
// possibleTerms holds those of the records that can also deny the metastasis, or belong to another cancer.
func (c *Chart) ListMetastasisTerms(cancer *Cancer) (terms, possibleTerms []string) {
	for _, item := range c.spreads {
		cancers := item.cancers
		if cancers == nil {
			cancers = filterCancers(c.Cancers, func(other *Cancer) bool { return other == cancer || other.IsActive && other.Type != "BCC" })
		}
		if !slices.Contains(cancers, cancer) {
			continue
		}
		if item.isUnclear || len(cancers) > 1 {
			item.sites, item.possibleSites = "", item.sites+item.possibleSites
		}
		terms = appendDistinct(terms, notation.ListMetastasisTerms(item.sites)...)
		possibleTerms = appendDistinct(possibleTerms, notation.ListMetastasisTerms(item.possibleSites)...)
	}
	return terms, possibleTerms
}
