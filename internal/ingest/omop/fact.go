package omop

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// fact is what a record states. It does not depend on the patient.
type fact struct {
	table   string
	meaning mapping.Meaning
	// item is set if the record is not fully understood.
	item *review.Item
	// decidesCourse is set if item decides whether the record is a metastasis or a diagnosis.
	decidesCourse bool
	stage         string
	diagnosis     *diagnosis
	drug          *drugUse
	variant       *variant
	// hasECOG is set for a performance status, also for one whose ecog is unknown.
	hasECOG bool
	ecog    string
}

func (r *Reader) interpret(stated *record) (*fact, error) {
	result := &fact{table: stated.table}
	switch stated.table {
	case tableVisit, tableDeath:
	case tableDrug:
		result.drug = r.interpretDrug(stated)
	case tableEpisode:
		r.interpretEpisode(stated, result)
	case tableCondition, tableMeasurement, tableObservation, tableProcedure:
		r.interpretClinicalRecord(stated, result)
	default:
		return nil, fmt.Errorf("omop_table is %.64q, which the query does not print", stated.table)
	}
	return result, nil
}

func (r *record) getValueName() string { return cmp.Or(r.value.name, r.valueText) }

func (r *Reader) interpretClinicalRecord(stated *record, result *fact) {
	isRuled := r.applyVariantRule(stated, result) || r.applyECOGRule(stated, result) || applySpreadRule(stated, result)
	if stated.table == tableCondition && r.applyDiagnosisRule(stated, result) {
		isRuled = true
	}
	if !isRuled {
		r.applyStatement(stated, result)
	}
	if result.item != nil && result.diagnosis == nil && !result.decidesCourse && stated.isOtherDisease() {
		result.item = nil
	}
	r.applyQualifier(stated, result)
}

func (c *concept) toStatementConcept(further *concept, text string) (converted mapping.Concept) {
	for _, part := range []*concept{c, further} {
		if !part.isAbsent() {
			converted.Codings = append(converted.Codings, mapping.Coding{System: part.vocabulary, Code: part.code})
		}
	}
	if name := cmp.Or(c.name, further.name, text); name != "" {
		converted.Names = []string{name}
	}
	return converted
}

// applyStatement passes a record without a rule to the account of codes.
func (r *Reader) applyStatement(stated *record, result *fact) {
	source := stated.source
	if stated.table == tableObservation && !stated.standard.isAbsent() {
		source = &concept{} // It can be the disease that the standard concept doubts.
	}
	statement := &mapping.Statement{
		Source: stated.table,
		Code:   stated.standard.toStatementConcept(source, stated.sourceText),
		Value:  stated.value.toStatementConcept(&concept{}, stated.valueText),
	}
	if class := cmp.Or(stated.standard.class, stated.source.class); class != "" {
		statement.Categories = []mapping.Coding{{Code: class}}
	}
	result.meaning, result.item = r.terms.ResolveStatement(statement)
	term := mapping.NewTerm(stated.getValueName())
	switch result.meaning {
	case mapping.MeaningResponse:
		outcome, err := r.terms.ResolveOutcome(term)
		result.meaning = mapping.Meaning(outcome)
		result.item = toItem(err)
	case mapping.MeaningStage:
		r.applyStageValue(term, result)
	case mapping.MeaningMorphology:
		result.diagnosis = newMorphology(cmp.Or(stated.value.code, stated.valueText))
	default:
	}
}

var (
	// certainStatusPattern matches each status that says only when or in which rank a diagnosis was made.
	certainStatusPattern = lazyregexp.New(`(?i)^((primary|secondary|principal|admission|admitting|discharge|final|` +
		`confirmed|postop|active|resolved|present) ?)*(diagnosis|condition)?$`)
	deathStatusPattern = lazyregexp.New(`(?i)^((contributory|immediate|underlying) )?cause of death$|^death diagnosis$`)
)

// applyQualifier removes what result states of a cancer unless the condition's status or the qualifier leaves it
// certain.
func (r *Reader) applyQualifier(stated *record, result *fact) {
	text := cmp.Or(stated.qualifier.name, stated.qualifierText)
	if deathStatusPattern.MatchString(text) {
		result.meaning = mapping.MeaningDead
		return
	}
	statesNothing := result.diagnosis == nil && result.variant == nil && result.stage == "" &&
		(result.meaning == "" || result.meaning == mapping.MeaningHarmless)
	if statesNothing || mapping.IsMissingValue(text) || certainStatusPattern.MatchString(text) {
		return
	}
	column := "qualifier"
	if stated.table == tableCondition {
		column = "condition_status"
	}
	term := mapping.NewTerm(column + ": " + text)
	switch value, isMapped := r.terms.LookupEntry(mapping.Calls, term); {
	case value == mapping.CallPresent:
	case isMapped:
		*result = fact{table: stated.table}
	default:
		*result = fact{table: stated.table, item: mapping.Calls.NewItem(term),
			decidesCourse: result.meaning == mapping.MeaningMetastasis || result.diagnosis != nil}
	}
}

// ecogCodes are the questions of LOINC and SNOMED CT for an ECOG score.
var ecogCodes = []string{"89247-1", "89262-0", "423740007"}

func (r *Reader) applyECOGRule(stated *record, result *fact) bool {
	if !slices.Contains(ecogCodes, stated.standard.code) {
		return false
	}
	result.hasECOG = true
	result.ecog, result.item = r.terms.ResolveECOG(mapping.NewTerm(stated.getValueName()))
	return true
}

// episodeMeanings has the concepts of the vocabulary Episode that are no drug treatment, by their folded names.
var episodeMeanings = map[string]mapping.Meaning{
	"metastaticdisease": mapping.MeaningMetastasis,
	"diseaserecurrence": mapping.MeaningRelapse,
	"progression":       mapping.ProgressiveDisease, "diseaseprogression": mapping.ProgressiveDisease,
	"completeremission": mapping.CompleteResponse, "partialremission": mapping.PartialResponse,
	"stabledisease":  mapping.StableDisease,
	"diseaseepisode": mapping.MeaningHarmless, "diseasefirstoccurrence": mapping.MeaningHarmless,
	"confineddisease": mapping.MeaningHarmless, "invasivedisease": mapping.MeaningHarmless,
	"episodeofcare": mapping.MeaningHarmless,
	"cancersurgery": mapping.MeaningHarmless, "cancerradiotherapy": mapping.MeaningHarmless,
	"treatmentregimen": mapping.MeaningTreatment, "treatmentcycle": mapping.MeaningTreatment,
	"cancerdrugtreatment": mapping.MeaningTreatment,
}

func getEpisodeMeaning(kind *concept) mapping.Meaning {
	if kind.vocabulary != "Episode" {
		return ""
	}
	return episodeMeanings[mapping.Fold(kind.name)]
}

// interpretEpisode reads an episode, whose value is its object: a disease, a regimen or a procedure.
func (r *Reader) interpretEpisode(stated *record, result *fact) {
	object := &record{table: tableEpisode, standard: stated.value, source: &concept{}, value: &concept{}}
	if stated.value.isAbsent() {
		object.sourceText = stated.valueText
	}
	switch meaning := getEpisodeMeaning(stated.standard); {
	case meaning == "":
		r.applyStatement(stated, result)
	case meaning == mapping.MeaningTreatment:
		r.interpretTreatmentEpisode(object, result)
	case meaning == mapping.ProgressiveDisease && !r.hasResponseEpisodes: // The response rate would be 0.
		result.meaning = mapping.MeaningRelapse
	default:
		if !stated.value.isAbsent() {
			r.applyDiagnosisRule(object, result)
		}
		result.meaning = meaning
	}
}

// interpretTreatmentEpisode reads object as drugs. Anything else can be surgery or radiotherapy too.
func (r *Reader) interpretTreatmentEpisode(object *record, result *fact) {
	name := cmp.Or(object.standard.name, object.sourceText)
	use := r.resolveDrugName(name)
	switch {
	case name == "":
		result.meaning = mapping.MeaningTreatment
	case use.items == nil || strings.Contains(object.standard.class, "Regimen") ||
		object.standard.class == "Ingredient":
		result.drug = use
	default:
		r.applyStatement(object, result)
		if result.item != nil {
			result.drug = &drugUse{items: []*review.Item{result.item}, mayBeNoDrug: true}
			result.item = nil
		}
	}
}
