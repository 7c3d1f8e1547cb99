package notation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// A patient statement gives only qualifiers: a condition, a phrase of cancer_names.txt with "*", or the sites of metastases.
// A query can have it in the diagnosis or among the findings, with the same result.

// patientPhrase is a phrase of cancer_names.txt with "*". scopes is empty if it can accompany any cancer type.
type patientPhrase struct {
	term   string
	scopes []string
}

// loadPatientPhrases is keyed by the phrase without its spaces.
var loadPatientPhrases = sync.OnceValue(func() map[string]patientPhrase {
	phrases := map[string]patientPhrase{}
	for scopes, term := range iterateNameEntries("*") {
		phrases[strings.ReplaceAll(term, " ", "")] = patientPhrase{term, scopes}
	}
	// Only a query reads these spellings.
	phrases["relapse"], phrases["recurrence"], phrases["completelyresected"] = phrases["relapsed"], phrases["recurrent"], phrases["resected"]
	phrases["firstrelapse"], phrases["firstrecurrence"] = phrases["relapsed"], phrases["recurrent"]
	for _, group := range []string{"favorable", "favourable", "good", "intermediate", "poor"} {
		phrases["imdc"+group], phrases["imdc"+group+"risk"] = patientPhrase{term: otherDiagnosisTerm}, patientPhrase{term: otherDiagnosisTerm}
	}
	return phrases
})

var metastaticSitesPattern = lazyregexp.New(`(?i)^(?:` + metastaticSitePattern + ` )+(?:metastas[ei]s|mets|carcinomatosis)$`)

// ListPatientTerms returns the qualifiers of the patient statement at the start of text, or nil if there is none.
func ListPatientTerms(text string) []string {
	if term := FindConditionTerm(text); term != "" {
		return []string{term}
	}
	text, _, _ = strings.Cut(text[:min(len(text), profile.MaxTermLength)], ". ")
	if end := strings.IndexAny(text, ",;\n"); end >= 0 {
		text = text[:end]
	}
	text = strings.TrimSuffix(strings.TrimSpace(text), ".")
	switch {
	case strings.ContainsAny(text, Digits+":") || strings.HasSuffix(text, "-"): // the dash can be a minus sign
		return nil
	case metastaticSitesPattern.MatchString(text):
		return listSpreadTerms(text)
	}
	return listPhraseTerms(strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return r == ' ' || r == '-' }))
}

// listPhraseTerms returns nil unless each of words is in a patientPhrase. It takes the longest phrase first.
func listPhraseTerms(words []string) (terms []string) {
	for len(words) > 0 {
		count := len(words)
		for count > 0 && loadPatientPhrases()[strings.Join(words[:count], "")].term == "" {
			count--
		}
		if count == 0 {
			return nil
		}
		terms, words = append(terms, loadPatientPhrases()[strings.Join(words[:count], "")].term), words[count:]
	}
	return terms
}

// isPatientField reports whether text starts with a statement about the patient, which changes no finding beside it.
func isPatientField(text string) bool {
	return IsECOGField(text) || stageFieldPattern.MatchString(text) || ListPatientTerms(text) != nil
}

// CheckPatientTerms returns a *profile.FieldError for the first of terms that has its meaning only in other cancer types than code.
func CheckPatientTerms(v *vocabulary.Vocabulary, code string, terms []string) error {
	for _, term := range terms {
		scopes := loadPatientPhrases()[strings.ReplaceAll(term, " ", "")].scopes
		if len(scopes) == 0 || isDescendant(v, code, scopes) {
			continue
		}
		var names []string
		for _, scope := range scopes {
			names = append(names, vocabulary.BuiltinVocabulary().GetCancerTypeName(scope))
		}
		return profile.NewFieldError("cancer_type", nil, "%s is read only in these cancer types: %s; remove it, or correct the cancer type",
			profile.QuoteTerm(term), strings.Join(names, ", "))
	}
	return nil
}

// ParseQueryDiagnosis is ParseDiagnosis for a text that can also have patient statements. ListQualifiers returns their terms.
func ParseQueryDiagnosis(v *vocabulary.Vocabulary, text string) (Diagnosis, error) {
	name, terms := splitQueryDiagnosis(v, text)
	diagnosis, err := ParseDiagnosis(v, name)
	if invalid, isInvalid := errors.AsType[*profile.FieldError](err); isInvalid && strings.HasPrefix(invalid.Message, unknownTypePrefix) {
		describeUnreadPart(v, text, invalid)
	}
	isDistantSpreadTerm := func(term string) bool {
		return statesDistantMetastasis(removeRegionalSpread(v, "with "+term, diagnosis.CancerType, diagnosis.Stage))
	}
	switch {
	case err != nil:
		return Diagnosis{}, err
	case diagnosis.Stage != "" && diagnosis.Stage != "IV" && slices.ContainsFunc(terms, isDistantSpreadTerm):
		return Diagnosis{}, newSpreadError(text, diagnosis.Stage)
	}
	return diagnosis, CheckPatientTerms(v, diagnosis.CancerType, terms)
}

// splitQueryDiagnosis returns the diagnosis that remains of text without the fewest patient statements, and the terms of those.
// It returns text if none remains.
func splitQueryDiagnosis(v *vocabulary.Vocabulary, text string) (name string, terms []string) {
	for name = text; len(name) <= maxDiagnosisLength; {
		diagnosis, err := parseDiagnosis(v, name)
		canBeSite := slices.ContainsFunc(terms, metastasisPattern.MatchString) && len(v.Lineage(diagnosis.CancerType)) == 1 && !tumorWordPattern.MatchString(name)
		if err == nil && !canBeSite { // "brain, liver mets" is no brain tumor
			return name, terms
		}
		rest, statementTerms := cutPatientStatement(foldCharacters(name))
		if statementTerms == nil {
			break
		}
		name, terms = rest, append(terms, statementTerms...)
	}
	return text, nil
}

// diagnosisWordPattern matches a word of a diagnosis, with its signs.
var diagnosisWordPattern = lazyregexp.New(`[^ ,;()\n]+`)

// cutPatientStatement returns text without its first patient statement, and the terms of that statement.
func cutPatientStatement(text string) (rest string, terms []string) {
	words := diagnosisWordPattern.FindAllStringIndex(text, -1)
	for index, first := range words {
		for _, last := range slices.Backward(words[index:]) {
			statement := text[first[0]:last[1]]
			if strings.ContainsAny(statement, ",;()\n") || strings.Contains(statement, ". ") {
				continue
			}
			if terms = ListPatientTerms(statement); terms != nil && !slices.ContainsFunc(terms, canChangeCancerType) {
				return joinAroundStatement(text[:first[0]], text[last[1]:]), terms
			}
		}
	}
	return text, nil
}

// canChangeCancerType holds for the terms that only the grammar of names may read in a diagnosis:
// a grade can select a subtype, and "metastatic" can make a name the site of a metastasis.
func canChangeCancerType(term string) bool {
	return term == "grade" || strings.HasSuffix(term, "metastatic")
}

// joinAroundStatement joins the texts on both sides of a removed statement, without the word or punctuation that has introduced it.
func joinAroundStatement(before, after string) string {
	before = strings.TrimSuffix(before, "with ")
	if name, hasDash := strings.CutSuffix(before, " - "); hasDash && !endsWithSymbol(name) { // otherwise the dash can be a sign
		before = name
	}
	joined := emptyParenthesisPattern.ReplaceAllString(before+after, " ")
	return strings.Trim(strings.Join(strings.Fields(joined), " "), " ,;")
}

// describeUnreadPart makes invalid name the end of text that follows a diagnosis and a comma or parenthesis, if there is one.
// It then removes the suggestions that would omit that end.
func describeUnreadPart(v *vocabulary.Vocabulary, text string, invalid *profile.FieldError) {
	for end := strings.LastIndexAny(text, ",;("); end > 0 && len(text) <= maxDiagnosisLength; end = strings.LastIndexAny(text[:end], ",;(") {
		name, _ := splitQueryDiagnosis(v, strings.TrimSpace(text[:end]))
		if diagnosis, err := parseDiagnosis(v, name); err == nil {
			invalid.Message += fmt.Sprintf("; %s is not read after %s, so give it in its own field, or remove it",
				profile.QuoteTerm(strings.TrimLeft(text[end:], ",; ")), v.GetCancerTypeName(diagnosis.CancerType))
			invalid.Suggestions = correctMisspeltWord(v, text)
			return
		}
	}
}
