package omop

import (
	"errors"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

const (
	metastaticStage    = "IV"
	modifierVocabulary = "Cancer Modifier"
)

var (
	stageCodePattern = lazyregexp.New(`(?i)(?:^|AJCC/UICC-|FIGO-)Stage-([1-4])[A-C]?\d?$`)
	// categoryCodePattern matches the code of a T, N or M category.
	categoryCodePattern = lazyregexp.New(`(?i)(?:^|AJCC/UICC-|FIGO-)([TNM][\dXai])\w*$`)
	// regionalPattern matches the name of a Cancer Modifier metastasis that is denied or not distant.
	regionalPattern = lazyregexp.New(`(?i)\b(no|without|regional)\b|lymph node`)
	distantPattern  = lazyregexp.New(`(?i)\bdistant lymph node`)
	m1Pattern       = lazyregexp.New(`(?i)^[cp]?M1[a-d]?\d?( category)?$`)
	m0Pattern       = lazyregexp.New(`(?i)^[cp]?M[0X]( category)?$`)

	positivePattern = lazyregexp.New(`(?i)^(|positive|pos|present|detected|confirmed|yes|y|true)$`)
	negativePattern = lazyregexp.New(
		`(?i)^(negative|absent|not detected|none detected|undetected|not present|no|none|false|wild.?type|0(\.0*)?)$`)
	affirmedSpreadPattern = lazyregexp.New(`(?i)^(\+|1(\.0*)?|(stage[ -]?)?IV[A-C]?\d?|stage[ -]?4[A-C]?\d?)$`)
	stageFourPattern      = lazyregexp.New(`(?i)^4([A-C]\d?|\.0*)?$`)
	// dismissedSpreadPattern matches the values that deny a metastasis, doubt it or state that it was not assessed.
	dismissedSpreadPattern = lazyregexp.New(`(?i)^(-|n|neg|n/a|ruled out|possible|` +
		`not (identified|seen|applicable|assessed)|` +
		`no evidence of (disease|metastas[ei]s))$|^(unknown|indeterminate|equivocal|suspected)`)
)

// hasCategories reports whether every ICD-10 category of c is between first and last.
func (c *concept) hasCategories(first, last string) bool {
	return c.firstCategory >= first && c.lastCategory <= last
}

// getSpread returns the meaning and the stage of a metastasis, a TNM category or a stage group. Otherwise it is "".
func (c *concept) getSpread() (meaning mapping.Meaning, stage string) {
	isModifier := c.vocabulary == modifierVocabulary
	if match := stageCodePattern.FindStringSubmatch(c.code); isModifier && match != nil {
		stage, _ = notation.NormalizeStage(match[1]) // The pattern has only valid stages.
		return getStageMeaning(stage), stage
	}
	category := categoryCodePattern.FindStringSubmatch(c.code)
	switch {
	case isModifier && category != nil && strings.EqualFold(category[1], "M1"):
		return mapping.MeaningMetastasis, ""
	case isModifier && category != nil:
		return mapping.MeaningHarmless, ""
	case c.hasTrait("nodal"), c.hasCategories("C77", "C77"),
		isModifier && c.class == "Metastasis" && regionalPattern.MatchString(c.name) &&
			!distantPattern.MatchString(c.name):
		return mapping.MeaningNodal, ""
	case c.hasTrait("metastasis"), c.hasCategories("C78", "C79"), isModifier && c.class == "Metastasis":
		return mapping.MeaningMetastasis, ""
	}
	return "", ""
}

func getStageMeaning(stage string) mapping.Meaning {
	if stage == metastaticStage {
		return mapping.MeaningMetastasis
	}
	return mapping.MeaningHarmless
}

// applySpreadRule reports whether it has decided a record of a metastasis, a TNM category or a stage group.
func applySpreadRule(stated *record, result *fact) bool {
	named := stated.standard
	// In the other tables, the standard concept can say that the source code is only suspected, or a relative's.
	if meaning, _ := named.getSpread(); meaning == "" && (stated.table == tableCondition || named.isAbsent()) {
		named = stated.source
	}
	if code := stated.parseSourceCode(); code != nil {
		named = code
	}
	meaning, stage := named.getSpread()
	valueMeaning, valueStage := stated.value.getSpread()
	switch {
	case meaning == "" && valueMeaning != "" && stated.value.vocabulary == modifierVocabulary &&
		stated.value.class != "Metastasis":
		meaning, stage = valueMeaning, valueStage // A TNM category or a stage group answers a staging question.
	case meaning == "" && m1Pattern.MatchString(stated.value.name):
		meaning = mapping.MeaningMetastasis
	case meaning == "":
		return false
	case stated.source.hasCategories("C77", "C77"): // It can map to a metastasis of any site.
		meaning = mapping.MeaningNodal
	case meaning != mapping.MeaningMetastasis && stage == "":
	case valueMeaning == meaning || affirmsSpread(stated, named, stage):
	case isDismissed(stated.getValueName()):
		meaning, stage = mapping.MeaningHarmless, ""
	default:
		result.decidesCourse = meaning == mapping.MeaningMetastasis
		return false
	}
	result.meaning = meaning
	result.stage = stage
	return true
}

func isDismissed(value string) bool {
	return negativePattern.MatchString(value) || m0Pattern.MatchString(value) ||
		dismissedSpreadPattern.MatchString(value)
}

// affirmsSpread reports whether the value of stated affirms or repeats named, which has stage.
func affirmsSpread(stated *record, named *concept, stage string) bool {
	value := stated.getValueName()
	if valueStage, err := notation.NormalizeStage(value); stage != metastaticStage && stage != "" {
		return positivePattern.MatchString(value) || err == nil && valueStage == stage
	}
	const minRepeatedLength = 4
	return positivePattern.MatchString(value) || affirmedSpreadPattern.MatchString(value) ||
		m1Pattern.MatchString(value) ||
		stage != "" && stageFourPattern.MatchString(value) ||
		slices.Contains([]string{mapping.Fold(stated.source.code), mapping.Fold(named.code)}, mapping.Fold(value)) ||
		len(value) >= minRepeatedLength &&
			strings.Contains(strings.ToLower(" "+named.name+" "), strings.ToLower(" "+value+" "))
}

// applyStageValue reads the answer to a staging question, which is a stage group or an M category.
func (r *Reader) applyStageValue(term mapping.Term, result *fact) {
	value, isMapped := r.terms.LookupEntry(mapping.Stages, term)
	if !isMapped {
		value = term.Names[0]
	}
	stage, err := notation.NormalizeStage(value)
	result.meaning = mapping.MeaningHarmless
	switch {
	case m1Pattern.MatchString(value):
		result.meaning = mapping.MeaningMetastasis
	case value == mapping.Ignore || mapping.IsMissingValue(value) || m0Pattern.MatchString(value):
	case err == nil:
		result.meaning = getStageMeaning(stage)
		result.stage = stage
	default:
		result.item = mapping.Stages.NewItem(term)
		result.decidesCourse = true
	}
}

// toItem returns the review item that err is, or nil.
func toItem(err error) *review.Item {
	item, _ := errors.AsType[*review.Item](err)
	return item
}
