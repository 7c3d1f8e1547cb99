package notation

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// This file reads the sentence around a finding, as in "FISH revealed MET amplification" and "HER2 2+; FISH not amplified".

// reportedLabel follows the name of a test whose result is the rest of the clause.
var reportedLabel = token{kind: labelToken, value: "reported"}

// markReportingVerbs turns "detected" into a verb where it describes the test and not an alteration:
// "NGS detected no EGFR mutation", "ALK negative, confirmed by FISH".
func markReportingVerbs(tokens []token) {
	for index, next := range tokens {
		before, after := tokens[:index], tokens[index+1:]
		if next != (token{kind: resultToken, value: "detected"}) || len(after) == 0 {
			continue
		}
		introducesDenial := isBare(before) && !containsKind(before, geneToken) && after[0].kind != colonToken &&
			(after[0].kind == negatorToken || containsValue(after[:min(2, len(after))], resultToken, "wildtype"))
		namesMethod := index > 1 && before[index-2].kind == resultToken && before[index-1].value == "comma" && !containsKind(before, labelToken) &&
			after[0].kind == labelToken && isBare(after) && !containsKind(after, geneToken)
		if introducesDenial || namesMethod {
			tokens[index] = token{kind: qualifierToken, value: "reporting"}
		}
	}
}

// scanFullName consumes a gene's full name before the symbol that its initials spell, as in "adenomatous polyposis coli (APC)".
func (t *tokenizer) scanFullName() bool {
	const minWordCount = 3
	name, rest, _ := strings.Cut(t.text, " (")
	var initials []byte
	for word := range strings.FieldsSeq(strings.ReplaceAll(name, "-", " ")) {
		if !isBare(loadLexicon()[word]) || vocabulary.MeasureWord(word, "") < len(word) {
			return false
		}
		initials = append(initials, word[0])
	}
	symbol := t.vocabulary.GeneSpellings[string(initials)]
	return len(initials) >= minWordCount && symbol != "" && strings.HasPrefix(rest, string(initials)+")") &&
		t.emitTokens(len(name)+len(" (")+len(initials), token{kind: geneToken, value: symbol}, token{kind: qualifierToken, value: "narrative"})
}

// applySentenceWord reports whether the qualifier at index, whose gene has scope, can be omitted without changing a finding.
func applySentenceWord(statement []token, index int, scope []token) bool {
	kind, before, after := statement[index].value, statement[:index], statement[index+1:]
	switch kind {
	case "further": // "no acquired EGFR mutation" does not deny an earlier one
		return !isBare(statement) && (!isNegated(scope) || hasSpecificSubject(scope))
	case "contrast": // inside a statement, it would have to end the scope of a result
		return index == 0 && statesResult(statement)
	case "quantifier":
		return !containsKind(before, geneToken, pairToken, negatorToken) && !isBare(statement) || applyQuantifier(statement, index)
	}
	switch {
	case !statesResult(statement), !hasResult(statement) && containsValue(after, prepositionToken, "for"): // "liquid biopsy for EGFR T790M"
		return false
	case kind == "narrative":
		return true
	case isBare(scope) && deniesAlteration(statement): // the verb can be the result: "negative for EGFR but showed ALK"
		return false
	case kind == "possession": // "did not have HER2 IHC"
		return hasSubject(statement) || containsKind(statement, resultToken, numberToken, reasonToken)
	case isBare(before) && containsKind(before, labelToken) && !containsKind(before, geneToken):
		statement[index] = reportedLabel
	}
	return !isBare(after) || !containsKind(before, labelToken) || hasResult(before) // "EGFR mutation testing is indicated" has no object
}

// statesResult reports whether tokens have more than a symbol that can be an ordinary abbreviation, as in "the patient had a confirmed PR".
func statesResult(tokens []token) bool {
	return hasSubject(tokens) || containsKind(tokens, numberToken, pathogenicToken, reasonToken) || listValues(tokens, resultToken, "detected") != nil ||
		containsKind(tokens, labelToken) && hasResult(tokens)
}

// applyQuantifier makes the genes before "all" or "both" at index one list, as in "EGFR, ALK were both negative".
// It returns false if an earlier gene has its own subject or result, because the list's start is then unknown.
func applyQuantifier(statement []token, index int) bool {
	lastGeneIndex := index - 1
	for lastGeneIndex > 0 && statement[lastGeneIndex].kind != geneToken {
		lastGeneIndex--
	}
	if lastGeneIndex < 2 || statement[lastGeneIndex-1].kind != separatorToken || !isBare(statement[:lastGeneIndex]) ||
		hasResult(statement[:index]) || !hasResult(statement[index:]) ||
		slices.ContainsFunc(listValues(statement[:index], geneToken), func(gene string) bool { return !canShareResult(gene, statement[lastGeneIndex].value) }) {
		return false
	}
	statement[lastGeneIndex-1].value = "and"
	return true
}

// deniesTest reports whether tokens say that a test was not done, as "no EGFR mutation testing" does.
func deniesTest(tokens []token) bool {
	index := slices.Index(tokens, token{kind: negatorToken})
	switch {
	case index < 0 || containsKind(tokens, resultToken, numberToken):
		return false
	case containsValue(tokens[index:], labelToken, "ish", "sequencing", "pcr"): // unlike "no ALK rearrangement by FISH analysis"
		return !hasSubject(tokens)
	}
	return containsValue(tokens[index:], labelToken, "test") && (!hasSubject(tokens) || !containsValue(tokens, labelToken, "ihc"))
}

// continueStatement parses the last statement again together with current, if that is a further test or score of its one gene.
// It reports whether it did.
func (p *textParser) continueStatement(current *statement) bool {
	previous, words := p.subject, current.words
	if previous == nil || previous != p.statements[len(p.statements)-1] || p.scope.coverage > coversBareGenes || current.err != nil || previous.err != nil ||
		isBare(words) || hasSpecificSubject(words) || current.endsWithColon() || len(previous.text) > profile.MaxTermLength {
		return false
	}
	genes := listValues(previous.words, geneToken)
	labels := continuationLabels[append(genes, "")[0]]
	isSecondScore := containsKind(words, numberToken) && containsKind(previous.words, numberToken) && !containsValue(words, labelToken, "ish", "cnv")
	switch {
	case len(genes) != 1 || labels == nil:
		return false
	case current.namesGene(): // "HER2 2+; HER2 FISH negative"
		if genes[0] != "ERBB2" || listValues(words, geneToken, "ERBB2") != nil || previous.isCompact() || !isHER2Status(words) || !isHER2Status(previous.words) ||
			containsValue(words, labelToken, "ish") == containsValue(previous.words, labelToken, "ish") && previous.nonAlterations == nil && !isSecondScore {
			return false
		}
	case containsKind(words, reasonToken) && !containsValue(words, labelToken, "ish"), !containsValue(words[:1], labelToken, labels...) && (words[0].kind != numberToken || !isBare(previous.words)):
		return false
	}
	p.statements, p.subject = p.statements[:len(p.statements)-1], nil
	p.parseStatement(&statement{text: previous.text + "; " + current.text, terminator: current.terminator, hasListMarker: previous.hasListMarker})
	return true
}

// findOmittedGene returns the gene of current if that only denies one protein change, as in "EGFR L858R; T790M negative", or else "". It is
// the gene of which the change is a hotspot, or that of the previous statement. Such a denial gives no finding, so a wrong gene selects no patient.
func (p *textParser) findOmittedGene(current *statement) string {
	changes := listValues(current.words, changeToken)
	if current.err != nil || current.namesGene() || len(changes) != 1 || !isNegated(current.words) || current.endsWithColon() {
		return ""
	}
	gene := findHotspotGene(changes[0])
	if count := len(p.statements); count > 0 {
		previous := p.statements[count-1]
		// After a gene without its own change or result, or after a line break, current can be the rest of previous.
		if previous.terminator != ';' || previous.err != nil || !hasSpecificSubject(previous.words) && !hasVerdict(previous.words) {
			return ""
		}
		if gene == "" && previous.namesGene() {
			gene = previous.getFirstGene()
		}
	}
	if alone := p.readAlone(gene + " " + current.text); alone.err != nil || len(alone.findings) > 0 {
		return ""
	}
	return gene
}

// continuationLabels maps a stain to the labels of the tests and scores that reports give in a statement of their own.
var continuationLabels = map[string][]string{"ERBB2": {"ihc", "ish"}, "CD274": {"tps", "cps"}, "ER": {"allred"}, "PR": {"allred"}}
