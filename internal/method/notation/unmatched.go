package notation

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// This file finds what an accepted text states beyond its canonical form. It reads the text again and accounts for each
// word, so no branch of the grammar has to report what it omits. Each result is a term of a closed vocabulary, never the user's text.

// The terms that are no phrase of cancer_names.txt or lexicon.txt.
const (
	otherDiagnosisTerm = "other detail of the diagnosis"
	otherFindingTerm   = "other detail of a finding"
	substageTerm       = "substage"
	laterLineTerm      = "fourth or later line"
	scoreTerm          = "exact score"
	fractionTerm       = "allele frequency"
	copyNumberTerm     = "copy number"
	noMutationTerm     = "absence of a mutation"
	// The clinical rules read these.
	lowStainTerm    = "low positive"
	noT790MTerm     = "absence of t790m"
	lowCPSTerm      = "cps under 10"
	lowTPSTerm      = "tps under 50"
	noHER2StainTerm = "her2 ihc 0"
)

var (
	// neutralNameWords state nothing about a tumor.
	neutralNameWords = strings.Fields(`cancer carcinoma adenocarcinoma tumor nos malignant primary unspecified site part parts other disorder morphologic abnormality
		histology origin biopsy proven histologically pathologically confirmed variant pattern predominant who no special nst activated`)
	// structuralQualifiers are the values of a qualifierToken that only build a sentence or name a method, or that the finding's variant expresses.
	structuralQualifiers = profile.NewWordSet(`analyte article codon contrast decreased increased level limited narrative normal overall plural possession
		protein quantifier reporting section specimen stain targets tissue transitive`)
)

// qualifierTables holds the phrases that give a term.
type qualifierTables struct {
	// byNarrowerName and bySpreadWord are keyed by the joined result of splitName, and byLexiconKey like loadLexicon.
	byNarrowerName, bySpreadWord, byLexiconKey map[string][]string
	terms                                      map[string]bool
}

var loadQualifierTables = sync.OnceValue(func() qualifierTables {
	tables := qualifierTables{map[string][]string{}, map[string][]string{}, map[string][]string{}, map[string]bool{}}
	addTerm := func(table map[string][]string, key, term string) {
		table[key], tables.terms[term] = append(table[key], term), true
	}
	for kind, table := range map[string]map[string][]string{"!": tables.byNarrowerName, ">": tables.bySpreadWord} {
		for words, phrase := range iterateNameEntries(kind) {
			if len(words) == 0 {
				words = []string{phrase}
			}
			addTerm(table, strings.Join(splitName(phrase), " "), strings.Join(words, " "))
		}
	}
	for phrase, tokens := range iterateLexicon() {
		switch origins := listValues(tokens, qualifierToken, "specimen", "narrative"); {
		case containsValue(tokens, qualifierToken, "germline", "somatic", "plasma"):
			addTerm(tables.byLexiconKey, foldPhrase(phrase), origins[0])
		case statesDetail(tokens):
			addTerm(tables.byLexiconKey, foldPhrase(phrase), phrase)
		}
	}
	for _, modifier := range loadNameModifiers() {
		tables.terms[modifier.term] = true
	}
	for _, c := range conditions {
		tables.terms[c.term] = true
	}
	for _, term := range [...]string{otherDiagnosisTerm, otherFindingTerm, substageTerm, laterLineTerm, scoreTerm, fractionTerm, copyNumberTerm, noMutationTerm, noT790MTerm, lowCPSTerm,
		lowTPSTerm, noHER2StainTerm, PoorECOGTerm} {
		tables.terms[term] = true
	}
	for _, dimension := range [...]profile.Dimension{profile.DimensionStage, profile.DimensionLine, profile.DimensionECOG} {
		for _, value := range profile.Dimensions[dimension].Values {
			tables.terms[dimension.FormatQualifier(value)] = true
		}
	}
	return tables
})

// ListTerms returns, sorted, every term that a profile's qualifiers can have.
func ListTerms() []string { return slices.Sorted(maps.Keys(loadQualifierTables().terms)) }

// ListQualifiers returns, sorted, input.Qualifiers and the terms for what the other fields of input state
// beyond canonical, its canonical form. It returns a *profile.FieldError for a qualifier that is no term.
func ListQualifiers(v *vocabulary.Vocabulary, input, canonical profile.Profile) (terms []string, _ error) {
	for index, text := range input.Qualifiers {
		term := strings.ToLower(strings.TrimSpace(text))
		if !loadQualifierTables().terms[term] {
			term = strings.ReplaceAll(term, "-", " ")
		}
		if !loadQualifierTables().terms[term] {
			return nil, profile.NewFieldError(fmt.Sprintf("qualifiers[%d]", index), nil, `unknown qualifier %s; expected a term such as "brain metastases"`, profile.QuoteTerm(text))
		}
		if !isSuperseded(term, input) {
			terms = append(terms, term)
		}
	}
	if input.CancerType != canonical.CancerType && canonical.CancerType != "" {
		name, patientTerms := splitQueryDiagnosis(v, input.CancerType)
		terms = slices.Concat(terms, patientTerms, listDiagnosisQualifiers(v, name))
	}
	for _, b := range slices.Concat(input.Biomarkers, input.Context) {
		if !slices.Contains(canonical.Biomarkers, b) && !slices.Contains(canonical.Context, b) {
			terms = append(terms, ListFindingQualifiers(v, b.Gene+" "+b.Variant)...)
		}
	}
	if input.Stage != canonical.Stage && hasSubstage(input.Stage) {
		terms = append(terms, substageTerm)
	}
	if input.Line > 0 && canonical.After != "" {
		terms = append(terms, profile.DimensionLine.FormatQualifier(strconv.Itoa(min(input.Line, profile.MaxLine))))
	}
	terms = append(terms, ListECOGQualifiers(input.ECOG)...)
	if input.Line > profile.MaxLine {
		terms = append(terms, laterLineTerm)
	}
	if canonical.Stage == "IV" {
		terms = subtractWords(terms, []string{"metastatic", "advanced"})
	}
	return slices.Compact(slices.Sorted(slices.Values(terms))), nil
}

// isSuperseded reports whether term is a stage or a line that broadening has dropped, and input states one again.
func isSuperseded(term string, input profile.Profile) bool {
	return slices.ContainsFunc([]profile.Dimension{profile.DimensionStage, profile.DimensionLine}, func(dimension profile.Dimension) bool {
		isTerm := func(value string) bool { return dimension.FormatQualifier(value) == term }
		return input.GetValue(dimension) != "" && slices.ContainsFunc(profile.Dimensions[dimension].Values, isTerm)
	})
}

var loadSubstagePattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)[IV1-4][ -]?(?:[A-ES][1-3]?|[AB][ESX])\)?\s*$`) })

func hasSubstage(stage string) bool { return loadSubstagePattern().MatchString(foldCharacters(stage)) }

// listDiagnosisQualifiers requires that ParseDiagnosis accepts text.
func listDiagnosisQualifiers(v *vocabulary.Vocabulary, text string) (terms []string) {
	text = foldCharacters(text)
	withoutStage, stage := cutStage(text)
	if groups := namedStagePattern.FindStringSubmatch(strings.TrimSpace(text)); stage != "" && (hasSubstage(groups[1]+groups[2]) || tnmPattern.MatchString(text)) {
		terms = append(terms, substageTerm)
	}
	if metastaticPrefixPattern.MatchString(text) {
		terms = append(terms, "metastatic")
	}
	parsed, _ := parseCancerName(v, withoutStage)
	for _, word := range parsed.findingWords {
		if isGeneralModifier(word) {
			terms = append(terms, listNameQualifiers(v, word, parsed.code)...)
		}
	}
	return slices.Concat(terms, listNameQualifiers(v, parsed.name, parsed.code), ListFindingQualifiers(v, strings.Join(parsed.findingWords, " ")))
}

// listNameQualifiers returns a term for each word of name that code does not imply.
func listNameQualifiers(v *vocabulary.Vocabulary, name, code string) (terms []string) {
	tables := loadQualifierTables()
	name = pluralPattern.ReplaceAllString(removeGradeDetails(name), "$1")
	name = metastaticPrefixPattern.ReplaceAllStringFunc(name, cutFirstLetter)
	name = loadInnerSpreadPattern().ReplaceAllStringFunc(name, func(spread string) string {
		siteTerms := listSpreadTerms(spread)
		if siteTerms == nil {
			return " metastatic "
		}
		terms = append(terms, siteTerms...)
		return " "
	})
	// "Ovary/Fallopian Tube" has the words of both organs, and a tumor of the second is a special case of it.
	impliedWords, certainWords := slices.Clone(neutralNameWords), []string{}
	for _, ancestor := range v.Lineage(code) {
		firstName, _, _ := strings.Cut(v.GetCancerTypeName(ancestor), "/")
		impliedWords, certainWords = append(impliedWords, spellName(v.GetCancerTypeName(ancestor))...), append(certainWords, splitName(firstName)...)
	}
	for _, phraseTerms := range iteratePhrases(splitName(name), tables.byNarrowerName) {
		if phraseTerms != nil && len(subtractWords(splitName(phraseTerms[0]), certainWords)) > 0 {
			terms = append(terms, phraseTerms...)
		}
	}
	var otherWords []string
	for phrase, modifier := range iteratePhrases(spellName(name), loadNameModifiers()) {
		switch words := subtractWords(phrase, impliedWords); {
		case len(words) > 0 && modifier.words != nil && canModify(v, modifier, code):
			terms = append(terms, modifier.term)
		default:
			otherWords = append(otherWords, words...)
		}
	}
	if len(otherWords) > 0 && hasUnknownNameWord(v, otherWords, name, code) {
		terms = append(terms, otherDiagnosisTerm)
	}
	return terms
}

// listSpreadTerms returns the terms for the sites and the other details in a phrase about the spread of a tumor.
func listSpreadTerms(spread string) (terms []string) {
	for _, phraseTerms := range iteratePhrases(splitName(spread), loadQualifierTables().bySpreadWord) {
		terms = append(terms, phraseTerms...)
	}
	return terms
}

// ListMetastasisTerms returns the terms, such as "liver metastases", for the words of sites.
func ListMetastasisTerms(sites string) []string {
	return slices.DeleteFunc(listSpreadTerms(sites), func(term string) bool { return !strings.HasSuffix(term, "metastases") })
}

// loadInnerSpreadPattern is spreadPattern at any position.
var loadInnerSpreadPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(strings.TrimSuffix(spreadPattern.String(), "$")) })

// hasUnknownNameWord reports whether one of words is in no synonym of code or of an ancestor, and is not the abbreviation that name repeats in parentheses.
func hasUnknownNameWord(v *vocabulary.Vocabulary, words []string, name, code string) bool {
	lineage := v.Lineage(code)
	words = subtractWords(words, splitName(strings.Join(lineage, " ")))
	for key, codes := range getCancerNames(v).ByKey {
		if slices.ContainsFunc(codes, func(other string) bool { return slices.Contains(lineage, other) }) {
			words = subtractWords(words, strings.Fields(key))
		}
	}
	return slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(name, "("+strings.ToUpper(word)+")") })
}

// statesDetail reports whether the tokens of one phrase can say more than a finding's variant does.
func statesDetail(tokens []token) bool {
	isDetail := func(t token) bool { return isQualifier(t) && !structuralQualifiers[t.value] }
	return slices.ContainsFunc(tokens, isDetail) || containsValue(tokens, classToken, "submutation", "resistance") || containsValue(tokens, fillerToken, "detail")
}

// ListFindingQualifiers returns the terms for what text states beyond the findings of ParseFindings, in any order and with repetitions.
func ListFindingQualifiers(v *vocabulary.Vocabulary, text string) (terms []string) {
	addPhrase := func(phrase string, tokens []token) {
		if !statesDetail(tokens) {
			return
		}
		phraseTerms, isListed := loadQualifierTables().byLexiconKey[foldPhrase(phrase)]
		if !isListed {
			phraseTerms = []string{otherFindingTerm}
		}
		terms = append(terms, phraseTerms[0])
	}
	for rest := foldCharacters(text); rest != ""; {
		var current *statement
		current, rest = cutStatement(rest)
		terms = append(terms, ListPatientTerms(current.text)...)
		if IsECOGField(current.text) {
			terms = append(terms, ListECOGQualifiers(current.text)...)
		}
		if isPatientField(current.text) {
			continue
		}
		scanner := tokenizer{vocabulary: v, onPhrase: addPhrase}
		_ = scanner.scanText(current.text) // it continues after an unknown word, which ParseFindings reports
		terms = append(terms, listMeasurementTerms(scanner.tokens)...)
		terms = append(terms, listScoreTerms(scanner.tokens)...)
		if deniesOnlyMutation(scanner.tokens) && profile.MutationClassGenes[scanner.lastGene] {
			terms = append(terms, noMutationTerm)
		}
		if containsValue(scanner.tokens, changeToken, t790m.Variant) && deniesT790M(v, current.text) {
			terms = append(terms, noT790MTerm)
		}
	}
	return terms
}

// listScoreTerms returns the terms for the scores in tokens that a finding's variant does not tell apart from others:
// ER in 1 to 10% of the cells, PD-L1 in 1 to 49% of the tumor cells, and HER2 without any staining.
func listScoreTerms(tokens []token) (terms []string) {
	var gene, label string
	for _, t := range tokens {
		isShare := t.kind == numberToken && t.value == "%" && t.lower >= 1
		isTumorScore := isShare && label != "cps" && label != "ic" || t.kind == numberToken && label == "tps"
		switch {
		case t.kind == geneToken:
			gene = t.value
			label = ""
		case t.kind == labelToken:
			label = t.value
		case gene == "ER" && (isShare && t.upper <= 10 || t.kind == resultToken && t.value == "low"):
			terms = append(terms, lowStainTerm)
		case gene == "CD274" && isTumorScore && t.lower >= 1 && t.upper < 50:
			terms = append(terms, lowTPSTerm)
		case gene == "ERBB2" && t.kind == numberToken && t.upper == 0:
			terms = append(terms, noHER2StainTerm)
		}
	}
	return terms
}

var t790m = profile.Biomarker{Gene: "EGFR", Variant: "T790M"}

// deniesT790M reports whether statement, which names that change, says that it is absent.
func deniesT790M(v *vocabulary.Vocabulary, statement string) bool {
	parsed := ParseFindings(v, statement, nil)
	isAbsent := func(item NonAlteration) bool { return item.Reason == ReasonAbsent }
	return slices.ContainsFunc(parsed.NonAlterations, isAbsent) && !slices.Contains(parsed.Findings, t790m)
}

// listMeasurementTerms names the kinds of numbers in tokens. The variant expresses the score of a stain, such as 3+.
func listMeasurementTerms(tokens []token) (terms []string) {
	if !slices.ContainsFunc(tokens, func(t token) bool { return t.kind == numberToken && t.value != "+" }) {
		return nil
	}
	if containsValue(tokens, labelToken, "fraction") {
		terms = append(terms, fractionTerm)
	}
	if containsValue(tokens, labelToken, "copies", "ratio") {
		terms = append(terms, copyNumberTerm)
	}
	if terms == nil || containsValue(tokens, labelToken, "tps", "cps", "burden", "allred") {
		terms = append(terms, scoreTerm)
	}
	if index := slices.Index(tokens, token{kind: labelToken, value: "cps"}); index >= 0 {
		next := filterTokens(tokens[index:], numberToken, geneToken)
		if len(next) > 0 && next[0].kind == numberToken && next[0].upper >= 1 && next[0].upper < 10 { // a lower score is CD274:negative
			terms = append(terms, lowCPSTerm)
		}
	}
	return terms
}
