package mapping

import (
	"cmp"
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/ingest/review"
)

// This file accounts for the coded records for which a reader has no rule of its own.
//
// Invariant: a reader passes each such record to ResolveStatement. The record then has a Meaning, from [codes] or from
// codes.txt, or else it has a review item. No record is skipped because of the words that its name has or lacks.

// Meaning is a value of [codes].
type Meaning string

// The meanings of a Statement. A canonical outcome other than NotEvaluable is one too.
const (
	// MeaningHarmless states no death, spread, response, intent or treatment.
	MeaningHarmless Meaning = "ignore"
	// MeaningAlive is MeaningHarmless, and shows that the patient was alive on the record's date.
	MeaningAlive Meaning = "alive"
	// MeaningLost says that nobody knew on the record's date whether the patient was alive.
	MeaningLost Meaning = "lost"
	// MeaningDeath has the date of the death. With MeaningDead, the patient has died on or before the record's date.
	MeaningDeath Meaning = "death"
	MeaningDead  Meaning = "dead"

	MeaningMetastasis Meaning = "metastasis"
	MeaningNodal      Meaning = "nodal"
	MeaningRelapse    Meaning = "relapse"

	// MeaningTreatment is a systemic anticancer treatment.
	MeaningTreatment   Meaning = "treatment"
	MeaningAdjuvant    Meaning = Adjuvant
	MeaningNeoadjuvant Meaning = "neoadjuvant"
	MeaningPalliative  Meaning = "palliative"

	// With these meanings, the reader parses the value as an outcome, a stage group or an ICD-O-3 morphology.
	MeaningResponse   Meaning = "response"
	MeaningStage      Meaning = "stage"
	MeaningMorphology Meaning = "morphology"

	// meaningValue marks a code whose values each have their own meaning. ResolveStatement does not return it.
	meaningValue Meaning = "value"
	// meaningYes and meaningNo occur only in codes.txt, for the values that affirm or deny their code.
	meaningYes Meaning = "yes"
	meaningNo  Meaning = "no"
)

var declarableMeanings = []Meaning{
	MeaningHarmless, MeaningAlive, MeaningLost, MeaningDeath, MeaningDead,
	MeaningMetastasis, MeaningNodal, MeaningRelapse,
	MeaningTreatment, MeaningAdjuvant, MeaningNeoadjuvant, MeaningPalliative,
	CompleteResponse, PartialResponse, StableDisease, ProgressiveDisease,
	MeaningResponse, MeaningStage, MeaningMorphology, meaningValue,
}

const codeValues = "ignore, alive, lost, death, dead, metastasis, nodal, relapse, treatment, adjuvant, neoadjuvant, " +
	"palliative, CR, PR, SD or PD; for all values of a code, also response, stage, morphology or value"

// Codes maps a code, a code with a value, or a group of codes to a Meaning.
var Codes = &Table{review.CodeTableName, codeValues, normalizeMeaning}

func normalizeMeaning(_ *Mapping, text string) (string, error) {
	for _, meaning := range declarableMeanings {
		if Fold(string(meaning)) == Fold(text) {
			return string(meaning), nil
		}
	}
	return "", fmt.Errorf("value is %.128q, expected %s", text, codeValues)
}

// GetOutcome returns the canonical outcome that m states, or "".
func (m Meaning) GetOutcome() string {
	if slices.Contains([]Meaning{CompleteResponse, PartialResponse, StableDisease, ProgressiveDisease}, m) {
		return string(m)
	}
	return ""
}

// coversAllValues reports whether m, as the meaning of a code, holds for any value.
func (m Meaning) coversAllValues() bool {
	return m == MeaningHarmless || m == MeaningResponse || m == MeaningStage || m == MeaningMorphology
}

// Coding is a code with its system: a FHIR URI or an OMOP vocabulary_id.
type Coding struct{ System, Code string }

// Concept is one concept in each of its codes and names.
type Concept struct {
	Codings []Coding
	Names   []string
}

// Statement is a coded record of an export.
type Statement struct {
	// Source is the resource type or the table.
	Source string
	// Value is empty if the record has none, or if it is a date.
	Code, Value Concept
	Categories  []Coding
	// IsMeasurement is set if the value is a number with a physical unit. Without an entry, the record is harmless.
	IsMeasurement bool
}

// listKeys returns the keys under which a mapping file can have c. The first one joins all codes and names.
func (c Concept) listKeys() []string {
	var codes []string
	for _, coding := range c.Codings {
		codes = append(codes, coding.Code)
	}
	names := strings.Join(slices.Compact(slices.Clone(c.Names)), " | ")
	keys := append([]string{strings.TrimSpace(strings.Join(codes, " ") + " " + names), names}, codes...)
	return slices.Compact(slices.DeleteFunc(keys, func(key string) bool { return key == "" }))
}

// listGroupKeys returns the keys that cover several codes, narrowest first.
func (s *Statement) listGroupKeys() (keys []string) {
	const maxPrefixLength = 16
	for _, coding := range s.Code.Codings {
		for length := min(len(coding.Code), maxPrefixLength); length > 0; length-- {
			keys = append(keys, s.Source+" code "+coding.Code[:length]+"*")
		}
	}
	return append(keys, s.listWideGroupKeys()...)
}

func (s *Statement) listWideGroupKeys() (keys []string) {
	for _, category := range s.Categories {
		keys = append(keys, s.Source+" category "+category.Code)
	}
	for _, coding := range s.Code.Codings {
		if coding.System != "" {
			keys = append(keys, s.Source+" system "+coding.System)
		}
	}
	return append(keys, s.Source+" *")
}

func (m *Mapping) lookupMeaning(keys []string) Meaning {
	value, _ := m.LookupEntry(Codes, Term{Names: keys})
	return Meaning(value)
}

// ResolveStatement returns the meaning of s, or else its review item. The first of these decides: an entry for the
// code with its value, one for the code, codes.txt, and an entry for a group. The meaning of a code, such as a death,
// holds only without a value or with one that affirms it. Any other value needs its own entry, or one for "CODE: *".
func (m *Mapping) ResolveStatement(s *Statement) (Meaning, *review.Item) {
	codeKeys := s.Code.listKeys()
	if len(codeKeys) == 0 {
		codeKeys = []string{s.Source + " without a code"}
	}
	valueKeys := s.Value.listKeys()
	var declared, grouped Meaning
	if m.HasEntries(Codes) {
		if len(valueKeys) > 0 {
			meaning := m.lookupMeaning(joinKeys(codeKeys, append(valueKeys, "*")))
			if meaning != "" && meaning != meaningValue {
				return meaning, nil
			}
		}
		declared = m.lookupMeaning(codeKeys)
		grouped = m.lookupMeaning(s.listGroupKeys())
	}
	if declared.coversAllValues() {
		return declared, nil
	}
	known := loadKnownCodes()
	answer := known.findMeaning("answers", s.Value)
	stated := known.findMeaning("values", s.Value)
	meaning := cmp.Or(declared, stated, known.findMeaning("facts", s.Code))
	switch {
	case declared != "" || meaning == "":
	case answer == meaningNo && !meaning.coversAllValues():
		return MeaningHarmless, nil
	default:
		return meaning, nil
	}
	meaning = cmp.Or(meaning, known.findMeaning("questions", s.Code), grouped,
		known.findMeaning("categories", Concept{Codings: s.Categories}))
	if meaning == "" && s.IsMeasurement {
		meaning = MeaningHarmless
	}
	if resolved := applyValue(meaning, cmp.Or(stated, answer), len(valueKeys) > 0); resolved != "" {
		return resolved, nil
	}
	return "", s.newItem(codeKeys[0], valueKeys, meaning)
}

// applyValue combines the meaning of a code with answer, which is the known meaning of its value. "" is unresolved.
func applyValue(meaning, answer Meaning, hasValue bool) Meaning {
	switch {
	case meaning == "" || meaning.coversAllValues():
		return meaning
	case answer != "" && answer != meaningYes && answer != meaningNo:
		return answer
	case meaning == meaningValue && !hasValue:
		return MeaningHarmless
	case meaning == meaningValue:
		return ""
	case !hasValue || answer == meaningYes:
		return meaning
	case answer == meaningNo && meaning != MeaningAlive:
		return MeaningHarmless
	}
	return ""
}

func joinKeys(codeKeys, valueKeys []string) (keys []string) {
	const maxKeyCount = 16 // It bounds the product.
	for _, valueKey := range valueKeys[:min(len(valueKeys), maxKeyCount)] {
		for _, codeKey := range codeKeys[:min(len(codeKeys), maxKeyCount)] {
			keys = append(keys, codeKey+": "+valueKey)
		}
	}
	return keys
}

// newItem returns the item of s with its value. codeMeaning is that of the code alone, or "".
func (s *Statement) newItem(codeKey string, valueKeys []string, codeMeaning Meaning) *review.Item {
	const hint = "ignore, or a meaning of docs/codes.md, such as death or metastasis"
	general := &review.Item{Table: Codes.Name, Key: codeKey, Hint: hint, GroupKey: s.listWideGroupKeys()[0]}
	if len(valueKeys) == 0 {
		return general
	}
	item := &review.Item{Table: Codes.Name, Key: codeKey + ": " + valueKeys[0], Hint: hint}
	if codeMeaning == "" {
		item.General = general
		item.GroupKey = general.GroupKey
	}
	return item
}

//go:embed codes.txt
var knownCodesText string

// knownCodes holds the entries of codes.txt by section, system name and code. A prefix ends with "*".
type knownCodes map[[3]string]Meaning

// textSystem is the system of the entries of codes.txt that are names.
const textSystem = "text"

var loadKnownCodes = sync.OnceValue(func() knownCodes {
	codes := knownCodes{}
	section := ""
	for line := range strings.Lines(knownCodesText) {
		line, _, _ = strings.Cut(line, "//")
		switch fields := strings.Fields(line); {
		case len(fields) == 1:
			section = strings.Trim(fields[0], "[]")
		case len(fields) > 2:
			for _, code := range fields[2:] {
				codes[[3]string{section, fields[1], code}] = Meaning(strings.TrimSuffix(fields[0], ":"))
			}
		}
	}
	return codes
})

// systemAliases maps an OMOP vocabulary_id or an OID to the last segment of the system's FHIR URI.
var systemAliases = map[string]string{
	"snomed": "sct", "urn:oid:2.16.840.1.113883.6.96": "sct",
	"loinc": "loinc.org", "urn:oid:2.16.840.1.113883.6.1": "loinc.org",
	"cpt4": "cpt", "urn:oid:2.16.840.1.113883.6.12": "cpt",
}

func getSystemName(system string) string {
	system = strings.TrimSuffix(system, "/")
	name := strings.ToLower(system[strings.LastIndexByte(system, '/')+1:])
	return cmp.Or(systemAliases[name], name)
}

// findMeaning returns the meaning that section has for concept, or "". Its last coding with an entry decides, except
// that a harmless one yields to any other. A name counts only if no coding has an entry, and all names agree.
func (k knownCodes) findMeaning(section string, concept Concept) (found Meaning) {
	const maxPrefixLength = 6
	for _, coding := range concept.Codings {
		system := getSystemName(coding.System)
		meaning := k[[3]string{section, system, coding.Code}]
		for length := min(len(coding.Code), maxPrefixLength); meaning == "" && length >= 0; length-- {
			meaning = k[[3]string{section, system, coding.Code[:length] + "*"}]
		}
		if meaning != "" && (found == "" || meaning != MeaningHarmless) {
			found = meaning
		}
	}
	if found != "" {
		return found
	}
	for index, name := range concept.Names {
		meaning := k[[3]string{section, textSystem, Fold(name)}]
		if index > 0 && meaning != found {
			return ""
		}
		found = meaning
	}
	return found
}
