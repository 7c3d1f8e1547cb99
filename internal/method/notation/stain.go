package notation

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// restrictToStainResults keeps a stain from stating a genotype. A pattern of p53 becomes a result of the stain, and any other genotype refuses s.
func (s *statement) restrictToStainResults() {
	for index, finding := range s.findings {
		switch {
		case !isGenotype(finding) || !s.isOnlyStained(finding):
		case finding == profile.Biomarker{Gene: "TP53", Variant: "wildtype"}:
			s.findings[index].Variant = "proficient"
		case finding == profile.Biomarker{Gene: "TP53"}:
			s.findings[index].Variant = "positive"
		default:
			s.refuse(profile.NewFieldError("variant", nil, "a stain cannot show %[1]s; give the stain's result, or write %[1]q if the genotype is confirmed", finding))
			return
		}
	}
}

// stainedAlterations are no changes of a sequence, apart from the ALK fusion, whose stain alone selects a therapy.
var stainedAlterations = profile.SplitBiomarkers("ALK:fusion AR:v7 CDKN2A:loss EGFR:viii")

// isGenotype reports whether no stain can establish finding.
func isGenotype(finding profile.Biomarker) bool {
	isProteinLoss := finding.Variant == "loss" && profile.LossStainedGenes[finding.Gene]
	isStainResult := stainResults[finding.Variant] || finding.Variant == "expression" || profile.MarkerVariants[finding.Gene] != nil
	return !isProteinLoss && !isStainResult && !slices.Contains(stainedAlterations, finding)
}

// mutationStainedGenes have a stain for a mutation. A sequence change of another gene under "IHC:" is from another test.
var mutationStainedGenes = profile.NewWordSet("BRAF H3 H3-3A IDH1 NRAS")

// isOnlyStained reports whether s or its headings name a stain for each clause about the gene of finding, and no test of the DNA.
func (s *statement) isOnlyStained(finding profile.Biomarker) (hasStain bool) {
	for _, c := range s.clauses {
		if !slices.Contains(strings.Split(c.gene, profile.FusionSeparator), finding.Gene) {
			continue
		}
		tokens := c.listTokens()
		if mutationStainedGenes[finding.Gene] || !profile.IsSequenceChange(finding) {
			tokens = slices.Concat(s.test.method, tokens)
		}
		hasDNATest := containsValue(tokens, labelToken, "sequencing", "pcr", "fraction", "ish", "copies", "ratio", "cnv") || containsKind(tokens, dnaToken)
		hasTwoResults := finding.Variant == "amp" && (finding.Gene == "ERBB2" || !containsValue(tokens, labelToken, "ihc")) // "IHC 2+, amplified"
		hasStain = isStained(tokens) && !hasDNATest && !hasTwoResults
		if !hasStain {
			return false
		}
	}
	return hasStain
}

// isDNATest reports whether tokens name a method or a measure that no stain has.
func isDNATest(tokens []token) bool {
	return !isStained(tokens) && containsValue(tokens, labelToken, "sequencing", "pcr", "fraction")
}

var sequencingLabel = token{kind: labelToken, value: "sequencing"}

// canBePositiveStain reports whether tokens are only a positive result of gene, which is read as a stain unless a DNA test is named.
func canBePositiveStain(gene string, tokens []token) bool {
	return profile.Biomarker{Gene: gene, Variant: "positive"}.IsExpressionOnly() && !profile.IsGenotyped(gene) && !profile.LossStainedGenes[gene] && !hasSubject(tokens) && !isNegated(tokens) &&
		!isStained(tokens) && containsValue(tokens, resultToken, "positive")
}

// applyDNATest reads each positive result of current as an alteration, if the headings of s name only a DNA test.
func (s *testScope) applyDNATest(current *statement) {
	if containsValue(s.method, labelToken, "ihc", "ish") || s.specimen != "germline" && s.specimen != "plasma" && (!s.isMethodCertain || !isDNATest(s.method)) {
		return
	}
	for _, c := range current.clauses {
		index := slices.Index(current.findings, profile.Biomarker{Gene: c.gene, Variant: "positive"})
		if index < 0 || !canBePositiveStain(c.gene, c.listTokens()) {
			continue
		}
		sequenced, err := interpretClause(c.gene, slices.Concat(s.method, []token{sequencingLabel}, c.listTokens()))
		if err == nil && (!IsAmbiguousPositive(current.findings[index]) || !hasSymbol(current.text, c.gene)) { // "TTF-1 positive" can have ended the heading's list
			err = newAmbiguousPositiveError(c.gene)
		}
		if err != nil {
			current.refuse(err)
			return
		}
		current.findings = slices.Replace(current.findings, index, index+1, sequenced.findings...)
	}
}

// IsAmbiguousPositive reports whether the canonical finding b is a positive stain of a gene whose mutations reports also call positive.
func IsAmbiguousPositive(b profile.Biomarker) bool {
	return b.Variant == "positive" && b.IsExpressionOnly() && !profile.DiagnosticStainGenes[b.Gene] && vocabulary.BuiltinVocabulary().IsListedGene(b.Gene)
}

// refuseAmbiguousPositives refuses s if it has an ambiguous positive result and neither it nor its headings name a stain. A canonical form means itself.
func (s *statement) refuseAmbiguousPositives() {
	for _, c := range s.clauses {
		finding := profile.Biomarker{Gene: c.gene, Variant: "positive"}
		if !slices.Contains(s.findings, finding) || !IsAmbiguousPositive(finding) || s.text == finding.String() {
			continue
		}
		tokens := slices.Concat(s.test.method, c.listTokens())
		if !isStained(tokens) && !containsKind(tokens, numberToken) && !containsValue(s.words, qualifierToken, "stain", "protein") && hasSymbol(s.text, c.gene) {
			s.refuse(newAmbiguousPositiveError(c.gene))
		}
	}
}

func newAmbiguousPositiveError(gene string) *profile.FieldError {
	return profile.NewFieldError("variant", nil, `a positive %[1]s can be a stain or an alteration; write "%[1]s IHC positive" or "%[1]s mutation"`, gene)
}

// hasSymbol reports whether a word of text starts with symbol. HER3 and c-MET are names of proteins, and do not.
func hasSymbol(text, symbol string) bool {
	for _, word := range strings.FieldsFunc(strings.ToUpper(text), func(r rune) bool { return strings.ContainsRune(" \t,:/&+([", r) }) {
		if strings.HasPrefix(word, symbol) || strings.Contains(word, "-"+symbol) && !strings.HasPrefix(word, "C-") {
			return true
		}
	}
	return false
}
