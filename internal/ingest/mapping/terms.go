package mapping

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/notation"
)

// Values of [specimens].
const (
	SpecimenTumor  = "tumor"  // tissue or cells of the invasive cancer
	SpecimenPlasma = "plasma" // circulating tumor DNA
	SpecimenOther  = "other"  // normal tissue, or a benign or in situ lesion
)

// Values of [methods].
const (
	MethodIHC        = "ihc"
	MethodISH        = "ish"
	MethodSequencing = "sequencing"
	MethodPCR        = "pcr"
	MethodOther      = "other"
)

// CallPresent is the value of [calls] for an alteration.
const CallPresent = "present"

// WarningHarmless is the value of [warnings] that accepts an export.
const WarningHarmless = "harmless"

// Table describes a table of the mapping file whose keys are free text or local codes. review.FoldKey compares them.
type Table struct {
	Name string
	// hint describes the valid values.
	hint string
	// normalizeValue returns the canonical form of a value of the table.
	normalizeValue func(m *Mapping, text string) (string, error)
}

// The tables of free text.
var (
	Specimens = newKeywordTable("specimens", SpecimenTumor, SpecimenPlasma, SpecimenOther)
	Methods   = newKeywordTable("methods", MethodIHC, MethodISH, MethodSequencing, MethodPCR, "sanger", "digital", "karyotype", MethodOther)
	// Tests maps the name of a test to Ignore, or to a name that the reader parses in its place.
	Tests = &Table{"tests", `a plain test name, such as "HER2 IHC" or "EGFR mutation", or "ignore"`, normalizeReplacement}
	// Results maps the value of a test to Ignore, or to a value that the reader parses in its place.
	Results = &Table{"results", `a plain result, such as "positive", "negative" or "L858R", or "ignore"`, normalizeReplacement}
	// Findings maps a text to Ignore, or to a text that the profile grammar parses without an error.
	Findings = &Table{"findings", `findings such as "EGFR:L858R; ALK:negative", or "ignore" if the text states none`, (*Mapping).normalizeFindings}
	// Conditions says what a further condition of a patient with cancer is.
	Conditions = newKeywordTable("conditions", "primary", "metastasis", "nodal", "relapse", "other")
	// Reasons says why a medication was given.
	Reasons     = newKeywordTable("reasons", "cancer", Adjuvant, "neoadjuvant", "palliative", "symptom", "elsewhere", "other")
	StopReasons = newKeywordTable("stop_reasons", "refused", "ineffective", "other")
	Routes      = newKeywordTable("routes", "systemic", "oral", "local")
	Stages      = &Table{"stages", `a stage such as "IIIA", or "ignore"; in FHIR also "M0", "M1", "clinical stage", "pathologic stage" or "grade"`, normalizeReplacement}
	Lines       = newKeywordTable("lines", "1", "2", "3")
	// Calls says whether a variant with a value in an annotation column of a study is an alteration. A key is "COLUMN: value".
	Calls = newKeywordTable("calls", CallPresent, "ignore")
	// Elsewhere has the values of the column given_elsewhere.
	Elsewhere = newKeywordTable("given_elsewhere", "yes", "no")
	// Warnings says whether a warning of a FHIR server means that its export lacks a record of a cancer.
	Warnings = newKeywordTable("warnings", WarningHarmless, "incomplete")

	textTables = []*Table{
		Headings, Lines, Calls, Elsewhere, Specimens, Methods, Tests, Results, Findings, Conditions, Reasons,
		StopReasons, Routes, Stages, ECOG, Warnings, Codes, VitalStatuses,
	}
)

func newKeywordTable(name string, keywords ...string) *Table {
	hint := strings.Join(keywords[:len(keywords)-1], ", ") + " or " + keywords[len(keywords)-1]
	return &Table{name, hint, func(_ *Mapping, text string) (string, error) {
		if !slices.Contains(keywords, Fold(text)) {
			return "", fmt.Errorf("value is %.128q, expected %s", text, hint)
		}
		return Fold(text), nil
	}}
}

func normalizeReplacement(_ *Mapping, text string) (string, error) {
	if Fold(text) == Fold(Ignore) {
		return Ignore, nil
	}
	return strings.TrimSpace(text), nil
}

func (m *Mapping) normalizeFindings(text string) (string, error) {
	if Fold(text) == Fold(Ignore) {
		return Ignore, nil
	}
	if parsed := notation.ParseFindings(m.Definition.Vocabulary, text, nil); len(parsed.Errors) > 0 {
		return "", fmt.Errorf("%.128q is not understood: %s", parsed.Errors[0].Text, parsed.Errors[0].Message)
	}
	return text, nil
}

// HasEntries reports whether the mapping file has an entry in table.
func (m *Mapping) HasEntries(table *Table) bool { return len(m.entries[table.Name]) > 0 }

// LookupEntry returns the value that table has for the first mapped spelling of term. An entry overrides the reader's own parser.
func (m *Mapping) LookupEntry(table *Table, term Term) (value string, isMapped bool) {
	entries := m.entries[table.Name]
	if len(entries) == 0 {
		return "", false
	}
	for _, spelling := range slices.Concat(term.Codes, term.Names) {
		if value, isMapped := entries[review.FoldKey(spelling)]; isMapped {
			return value, true
		}
	}
	return "", false
}

// NewItem returns the review item for term. Its key is the first spelling of term.
func (t *Table) NewItem(term Term) *review.Item { return newReviewItem(t.Name, term, t.hint) }

func newReviewItem(tableName string, term Term, validValues string) *review.Item {
	item := &review.Item{Table: tableName, Key: cmp.Or(slices.Concat(term.Codes, term.Names)...), Hint: validValues}
	if len(term.Codes) > 0 && len(term.Names) > 0 {
		item.Hint = fmt.Sprintf("%q: %s", term.Names[0], validValues)
	}
	return item
}

// removeUnknownEntries removes the entries with the value "unknown" from tables, and returns Mapping.unknownKeys.
// [outcomes] and [settings] keep them, because there the word is an ordinary value.
func removeUnknownEntries(tables map[string]map[string]string) map[[2]string]bool {
	keys := map[[2]string]bool{}
	for name, entries := range tables {
		for key, value := range entries {
			if name != "outcomes" && name != "settings" && Fold(value) == "unknown" {
				keys[[2]string{name, review.FoldKey(key)}] = true
				delete(entries, key)
			}
		}
	}
	return keys
}

// IsDeclaredUnknown reports whether the hospital has answered item with "unknown".
func (m *Mapping) IsDeclaredUnknown(item *review.Item) bool {
	return len(m.unknownKeys) > 0 && m.unknownKeys[[2]string{item.Table, review.FoldKey(item.Key)}]
}
