package notation

import (
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
)

// reading is the meaning of a clause: its findings, or the reason why it has none.
type reading struct {
	findings []profile.Biomarker
	reason   NonAlterationReason
}

var (
	// stainHomonyms are the symbols that mean another marker when they have one of stainResults.
	stainHomonyms = profile.NewWordSet("HR PGR TTF1")
	stainResults  = profile.NewWordSet("positive negative high low intermediate stable proficient")
)

func newReading(gene, variant string) (reading, *profile.FieldError) {
	if stainHomonyms[gene] && stainResults[variant] { // the words describe both the gene and the stain
		return newConflictError(gene)
	}
	finding, family := profile.Biomarker{Gene: gene, Variant: variant}, profile.GeneFamilies[gene]
	if family.Members == nil || slices.Contains(family.Variants, variant) {
		return reading{findings: []profile.Biomarker{finding}}, nil
	}
	if variant != "wildtype" && variant != "negative" {
		return reading{}, profile.NewFieldError("gene", slices.Clone(family.Members), "%s is a gene family; name the gene that has %s", gene, variant)
	}
	var result reading
	for _, member := range family.Members[:family.TestedCount] {
		result.findings = append(result.findings, profile.Biomarker{Gene: member, Variant: variant})
	}
	return result, nil
}

func newConflictError(gene string) (reading, *profile.FieldError) {
	return reading{}, profile.NewFieldError("variant", nil, "the words about %s contradict each other or describe more than one finding; separate findings with \";\"", gene)
}

func newNoResultError(gene string) (reading, *profile.FieldError) {
	return reading{}, profile.NewFieldError("variant", nil, "no result is given for %s", gene)
}

// interpretClause returns the meaning of the tokens that apply to gene, which can be a pair.
func interpretClause(gene string, tokens []token) (reading, *profile.FieldError) {
	if first, second, isPair := strings.Cut(gene, profile.FusionSeparator); isPair {
		gene = newFusion(first, second).Gene
	}
	if namesOnlyTest(tokens) || isEmptyField(tokens) {
		return newNoResultError(gene)
	}
	if gene != "CD274" && containsValue(tokens, labelToken, "ic") {
		return reading{}, profile.NewFieldError("variant", nil, "a result of %s in immune cells is not that of the tumor", gene)
	}
	isStain := !hasSpecificSubject(tokens) && hasOnlyClasses(tokens, "expression") && !containsValue(tokens, resultToken, "wildtype", "unmethylated")
	switch {
	case gene == "PGR" && isStain && !isBare(tokens):
		gene = "PR"
	case profile.ReceptorGenes[gene] != "" && containsKind(tokens, changeToken):
		gene = profile.ReceptorGenes[gene]
	case gene == "TTF1" && isStain && !isBare(tokens):
		gene = "NKX2-1"
	case gene == "P16" && !isStain:
		gene = "CDKN2A"
	}
	if gene == "ERBB2" && isHER2Status(tokens) {
		return interpretHER2Status(tokens)
	}
	if score := cutMissingHybridization(tokens); gene == "ERBB2" && score != nil && isHER2Status(score) {
		if result, err := interpretHER2Status(score); err == nil && result.findings != nil {
			return result, nil
		}
	}
	if reasons := filterTokens(tokens, reasonToken); reasons != nil {
		if isNegated(tokens) || containsKind(tokens, pathogenicToken) {
			return newConflictError(gene)
		}
		return reading{reason: NonAlterationReason(reasons[0].value)}, nil
	}
	if hasConflictingResults(tokens) || deniesCopyNumberAfterAlteration(tokens) {
		return newConflictError(gene)
	}
	switch {
	case profile.MarkerVariants[gene] != nil:
		return interpretMarker(gene, tokens)
	case gene == "CD274" && isNegated(tokens) && containsValue(tokens, labelToken, "ic") && !containsKind(tokens, numberToken): // it leaves the tumor cells open
		return reading{reason: ReasonAbsent}, nil
	case gene == "CD274" && isStain && containsKind(tokens, numberToken):
		return interpretPDL1Score(tokens)
	case isNegated(tokens):
		return interpretNegation(gene, tokens)
	}
	if index := slices.IndexFunc(tokens, func(t token) bool { return t.value == "+" }); index >= 0 && namesOnlyAmplificationTest(tokens[index+1:]) {
		return newNoResultError(gene)
	}
	if hasOtherTestBesideMutation(gene, tokens) {
		return newConflictError(gene)
	}
	if err := checkNumbers(gene, tokens); err != nil {
		return reading{}, err
	}
	if hasSpecificSubject(tokens) {
		return interpretSpecificSubject(gene, tokens)
	}
	return interpretClasses(gene, tokens)
}

// hasOtherTestBesideMutation reports whether tokens have a sequence change and the result of a test that cannot show it, as in "HER2 S310F, IHC 3+".
func hasOtherTestBesideMutation(gene string, tokens []token) bool {
	hasStatus := containsValue(tokens, labelToken, "ihc", "ish") && hasVerdict(tokens) || gene != "MET" && slices.Index(tokens, plusSign) == 0
	return (gene == "ERBB2" || gene == "MET" || profile.RearrangedGenes[gene]) && hasStatus && hasOnlyClasses(tokens, "mutation", "insertion", "duplication", "skipping", "splice") &&
		(containsKind(tokens, changeToken, exonToken) || containsValue(tokens, classToken, "mutation"))
}

// isEmptyField reports whether tokens are a template's field with only a dash, which can mean negative or not tested.
func isEmptyField(tokens []token) bool {
	last := len(tokens) - 1
	return last > 0 && tokens[last].value == "minus" && tokens[last-1].kind == colonToken
}

// listValues returns the distinct values of the tokens of kind, without those in ignored.
func listValues(tokens []token, kind tokenKind, ignored ...string) (values []string) {
	for _, next := range tokens {
		if next.kind == kind && !slices.Contains(ignored, next.value) && !slices.Contains(values, next.value) {
			values = append(values, next.value)
		}
	}
	return values
}

func hasOnlyClasses(tokens []token, classes ...string) bool {
	return len(listValues(tokens, classToken, classes...)) == 0
}

// listLevels returns the results that say more than whether something was found.
func listLevels(tokens []token) []string {
	return listValues(tokens, resultToken, "positive", "detected", "negative", "minus", "wildtype")
}

func hasConflictingResults(tokens []token) bool {
	// In "EGFR- L858R", the hyphen can be a sign or punctuation.
	if index := slices.Index(tokens, token{kind: resultToken, value: "minus"}); index >= 0 && hasSubject(tokens[index:]) {
		return true
	}
	if containsValue(tokens, resultToken, "unmethylated") && slices.Contains(tokens, token{kind: resultToken, value: "positive", isImplied: true}) {
		return true // "methylated/unmethylated"
	}
	if index := slices.Index(tokens, token{kind: resultToken, value: "negative"}); index >= 0 && index+1 < len(tokens) && tokens[index+1] == (token{kind: resultToken, value: "deficient"}) {
		return true // "MMR negative (deficient)" is no denial, unlike "negative for deficiency"
	}
	isNegative := containsValue(tokens, resultToken, "negative", "minus", "wildtype")
	negatorIndex := slices.Index(tokens, token{kind: negatorToken})
	if negatorIndex < 0 {
		return isNegative && containsValue(tokens, resultToken, "positive", "detected")
	}
	if hasSpecificSubject(tokens[:negatorIndex]) && containsKind(tokens[negatorIndex:], changeToken, pairToken) ||
		containsKind(tokens[:negatorIndex], changeToken) && !hasOnlyClasses(tokens[negatorIndex:], "mutation") {
		return true // "EGFR L858R no T790M"
	}
	if rest := tokens[negatorIndex+1:]; len(rest) > 0 && rest[0].kind == pathogenicToken && !hasSubject(rest) {
		return true // "EGFR mutation, not actionable"
	}
	// "negative (not detected)" repeats itself, whereas "not negative" and "positive, no mutation" conflict.
	return containsValue(tokens[negatorIndex:min(negatorIndex+2, len(tokens))], resultToken, "negative", "wildtype") ||
		containsValue(tokens[:negatorIndex], resultToken, "positive", "detected")
}

func isStained(tokens []token) bool {
	return containsValue(tokens, classToken, "expression") || containsValue(tokens, labelToken, "ihc", "protein")
}

// interpretNegation distinguishes a normal gene from the absence of one alteration, which leaves the gene's state unknown.
func interpretNegation(gene string, tokens []token) (reading, *profile.FieldError) {
	classes := listValues(tokens, classToken, "mutation", "alteration")
	isWholeGene := !hasSpecificSubject(tokens) ||
		strings.HasSuffix(gene, "RAS") && containsValue(tokens, exonToken, "2,3,4", "2,4") && !containsKind(tokens, changeToken)
	switch class := strings.Join(classes, " "); {
	case !isWholeGene || listLevels(tokens) != nil:
	case profile.LossStainedGenes[gene] && isStained(tokens) && hasOnlyClasses(tokens, "expression") && !containsValue(tokens, resultToken, "wildtype"):
		return newReading(gene, "loss")
	case profile.LossStainedGenes[gene] && isStained(tokens) && hasOnlyClasses(tokens, "expression") && !containsKind(tokens, negatorToken) && !containsValue(tokens, resultToken, "negative", "minus"):
		return newReading(gene, "proficient")
	case class == "expression" && containsValue(tokens, resultToken, "wildtype"): // normal expression is no negative stain
		if gene == "TP53" {
			return newReading(gene, "wildtype")
		}
	case profile.LossStainedGenes[gene] && !hasSubject(tokens) && !containsKind(tokens, resultToken),
		isUsuallyStained(gene) && !hasSubject(tokens) && containsValue(tokens, resultToken, "negative", "minus") && !containsValue(tokens, labelToken, "sequencing", "pcr"),
		unstainedSuppressors[gene] && isStained(tokens) && !containsValue(tokens, resultToken, "wildtype"):
		return reading{}, profile.NewFieldError("variant", []string{"loss", "wildtype"}, "an absent or negative %s can be a lost protein or no mutation", gene)
	case profile.SequencedGenes[gene] && isStained(tokens), containsValue(tokens, labelToken, "ish") && !profile.RearrangedGenes[gene] && gene != "RET" && gene != "MYCN",
		(profile.IsGenotyped(gene) || class == "" && hasSubject(tokens)) && containsValue(tokens, labelToken, "ratio", "copies"),
		(profile.IsGenotyped(gene) || class == "" && gene != "MYCN") && deniesOnlyCopyNumber(tokens),
		gene != "TP53" && !profile.RearrangedGenes[gene] && !hasSubject(tokens) && containsValue(tokens, labelToken, "ihc") && containsValue(tokens, resultToken, "wildtype"): // the test does not read the gene's sequence
	case strings.HasSuffix(gene, "RAS") && containsValue(tokens, pathogenicToken, "actionable"): // most RAS mutations have no drug
	case (profile.RearrangedGenes[gene] || profile.MutationClassGenes[gene]) && deniesOnlyMutation(tokens): // it leaves the gene's usual alteration, a fusion or an amplification, open
	case class == "" && (hasSubject(tokens) || containsValue(tokens, resultToken, "wildtype")), class == "promoter" && gene == "TERT",
		class == "" && profile.SequencedGenes[gene] && !containsValue(tokens, resultToken, "negative", "minus"):
		return newReading(gene, "wildtype")
	case class == "", class == "expression" && !profile.SequencedGenes[gene], class == "fusion" && (profile.RearrangedGenes[gene] || gene == "RET"), class == "amp" && gene == "MYCN":
		return newReading(gene, "negative")
	case slices.Contains(classes, "methylated") && hasOnlyClasses(tokens, "methylated", "promoter"):
		return newReading(gene, "unmethylated")
	}
	return reading{reason: ReasonAbsent}, nil
}

// deniesOnlyCopyNumber reports whether the denial in tokens is that of a copy number test alone,
// unlike those of "no mutations or CNV" and "wild type, CNV negative".
func deniesOnlyCopyNumber(tokens []token) bool {
	index := slices.IndexFunc(tokens, func(t token) bool { return containsValue([]token{t}, labelToken, "ratio", "copies", "cnv") })
	if index < 0 || containsValue(tokens[:index], classToken, "mutation") {
		return false
	}
	wildtypeIndex := slices.Index(tokens[:index], token{kind: resultToken, value: "wildtype"})
	return wildtypeIndex < 0 || !isNegated(tokens[wildtypeIndex+1:])
}

// deniesCopyNumberAfterAlteration reports whether tokens name an alteration and then deny a copy number change,
// as "mutation, no CNV" does, unlike "mutation negative, CNV negative".
func deniesCopyNumberAfterAlteration(tokens []token) bool {
	index := slices.IndexFunc(tokens, func(t token) bool { return isNegated([]token{t}) })
	if index < 0 || !hasSubject(tokens[:index]) && !containsKind(tokens[:index], pathogenicToken) {
		return false
	}
	rest := tokens[index+1:]
	end := slices.IndexFunc(rest, func(t token) bool { return containsValue([]token{t}, labelToken, "copies", "cnv") })
	if end < 0 || hasResult(rest[:end]) || rest[end].value == "copies" && containsKind(rest, numberToken) { // "amplification absent, copy number 2"
		return false
	}
	return tokens[index].kind == negatorToken || containsValue(rest[:end], prepositionToken, "for") || !isNegated(rest) && !containsKind(rest, numberToken)
}

// deniesOnlyMutation reports whether tokens deny every sequence change of their gene, and no other kind of alteration.
func deniesOnlyMutation(tokens []token) bool {
	return isNegated(tokens) && !hasSpecificSubject(tokens) && slices.Equal(listValues(tokens, classToken), []string{"mutation"}) &&
		!containsKind(tokens, reasonToken) && !containsValue(tokens, resultToken, "wildtype")
}

// isUsuallyStained reports whether "negative" alone can mean that the protein of gene is lost.
func isUsuallyStained(gene string) bool {
	return profile.LossStainedGenes[gene] && gene != "STK11" && gene != "ATM"
}

// checkNumbers accepts the numbers that only quantify a stated alteration, such as an allele frequency or a copy number.
func checkNumbers(gene string, tokens []token) *profile.FieldError {
	for _, number := range filterTokens(tokens, numberToken) {
		isStrongStain := number.value == "+" && number.lower == 3 && isStained(tokens)
		isMeasure := number.value == "%" || number.value == "X" || containsValue(tokens, labelToken, "measure") || isStained(tokens) && hasResult(tokens)
		if !isStrongStain && (!isMeasure || number.upper == 0 || !hasSubject(tokens) && !hasResult(tokens) || isStained(tokens) && !hasResult(tokens)) {
			return profile.NewFieldError("variant", nil, "the number %g states no result for %s; give the report's conclusion, such as amp, positive or negative", number.lower, gene)
		}
	}
	return nil
}

// interpretClasses reads a clause that is not negated and has no change, exon or fusion partner.
func interpretClasses(gene string, tokens []token) (reading, *profile.FieldError) {
	words := slices.Concat(listValues(tokens, classToken, "mutation", "alteration", "submutation"), listLevels(tokens))
	slices.Sort(words)
	phrase := strings.Join(words, " ")
	if variant, found := classesByWords[phrase]; found {
		phrase = variant
	}
	isPositive := containsValue(tokens, resultToken, "positive") || containsKind(tokens, numberToken) || isStained(tokens) && hasResult(tokens)
	switch {
	case slices.Equal(words, []string{"splice"}) && profile.Oncogenes[gene] && !hasSpecificSubject(tokens):
		return reading{}, profile.NewFieldError("variant", nil, "a splice variant of %s can activate or truncate it; give the exon or the DNA change", gene)
	case phrase == "" && (hasSubject(tokens) && containsValue(tokens, labelToken, "copies") || !isBare(tokens) && containsValue(tokens, labelToken, "cnv")) && !containsKind(tokens, numberToken):
		return reading{}, profile.NewFieldError("variant", []string{"amp", "gain", "loss"}, "a copy number change of %s can be a gain or a loss", gene)
	case phrase == "promoter" && (gene == "MGMT" || gene == "MLH1"):
		return reading{}, profile.NewFieldError("variant", []string{"methylated", "unmethylated"}, "the promoter of %s is tested for methylation; give the result", gene)
	case phrase == "insertion" && needsIndelPosition(gene, tokens), (gene == "EGFR" || gene == "KIT" || gene == "CALR") && slices.Equal(words, []string{"deletion"}):
		return reading{}, profile.NewFieldError("variant", nil, "%s %s is incomplete; give the exon or the protein change, or write \"loss\" for the whole gene", gene, words[0])
	case (gene == "ERBB2" || gene == "CD274") && phrase == "loss" && !containsValue(tokens, classToken, "deletion") && !containsValue(tokens, labelToken, "measure"):
		return reading{}, profile.NewFieldError("variant", []string{"negative", "deletion"}, "a loss of %s can be a negative stain or a deletion", gene)
	case profile.Oncogenes[gene] && phrase == "loss" && containsValue(tokens, classToken, "loss") && containsValue(tokens, classToken, "mutation"), // "loss of the EGFR mutation"
		listLevels(tokens) != nil && containsValue(tokens, classToken, "mutation"),
		phrase == "expression" && containsValue(tokens, classToken, "alteration", "mutation"): // "abnormal expression" can be a loss
		return newConflictError(gene)
	case phrase == "loss" && containsValue(tokens, classToken, "deletion") && containsValue(tokens, classToken, "mutation", "submutation"),
		phrase == "insertion", phrase == "" && containsValue(tokens, classToken, "mutation", "submutation"):
		return newReading(gene, getMutationVariant(gene))
	case phrase == "" && profile.LossStainedGenes[gene] && !isStained(tokens) && !hasSubject(tokens) && containsValue(tokens, resultToken, "detected"):
		return reading{}, profile.NewFieldError("variant", []string{"proficient", "mutation"}, "a present %s can be a retained protein or a mutation", gene)
	case phrase == "expression", phrase == "high" && gene == "ERBB2", phrase == "" && isPositive && !hasSubject(tokens) && !containsKind(tokens, pathogenicToken):
		return interpretPositiveResult(gene, tokens)
	case phrase == "" && isBare(tokens) && containsKind(tokens, labelToken, prepositionToken):
		return newNoResultError(gene)
	case phrase == "" || isValidClass(gene, phrase):
		return newReading(gene, phrase)
	case len(words) == 1:
		return reading{}, profile.NewFieldError("variant", nil, "%s %s is incomplete; give the exon or the protein change", gene, phrase)
	}
	return newConflictError(gene)
}

// classesByWords maps the sorted classes and levels of a clause to the one class that they mean.
var classesByWords = map[string]string{
	"deletion": "loss", "deletion loss": "loss", "deficient": "loss", "deficient loss": "loss", "expression loss": "loss",
	"splice": "truncating", "splice truncating": "truncating", "deletion truncating": "truncating", "insertion truncating": "truncating",
	"amp high": "amp", "amp gain": "amp", "amp expression": "amp", "expression high": "high", "expression low": "low", "expression proficient": "proficient",
	"methylated promoter": "methylated", "promoter unmethylated": "unmethylated", "methylated unmethylated": "unmethylated",
	"methylated promoter unmethylated": "unmethylated", "breakpoint fusion": "fusion", "splice v7": "v7", "expression v7": "v7",
	"deletion viii": "viii", "expression viii": "viii", "insertion itd": "itd",
}

// generalClasses are the canonical variants that are valid for any gene, besides protein changes, exons and fusions.
var generalClasses = profile.NewWordSet(`fusion amp gain loss loh truncating promoter methylated unmethylated itd ptd tkd kdd exonuclease reversion viii
	wildtype negative high low intermediate stable proficient`)

func isValidClass(gene, class string) bool {
	return generalClasses[class] || slices.Contains([]profile.Biomarker{{Gene: "AR", Variant: "v7"}, {Gene: "BRAF", Variant: "nonv600"}, {Gene: "KRAS", Variant: "nong12c"}}, profile.Biomarker{Gene: gene, Variant: class})
}

func getMutationVariant(gene string) string {
	if profile.MutationClassGenes[gene] {
		return "mutation"
	}
	return ""
}

// interpretPositiveResult reads "positive" by the test that is usual for gene, unless tokens name another.
func interpretPositiveResult(gene string, tokens []token) (reading, *profile.FieldError) {
	isHybridization := containsValue(tokens, labelToken, "ish")
	switch {
	case profile.RearrangedGenes[gene] && gene != "ALK" && !isHybridization && isStained(tokens) && !containsValue(tokens, classToken, "expression"):
		return reading{}, profile.NewFieldError("variant", nil, "a stain of %s only screens for a fusion; give the result of the confirming test", gene)
	case gene == "ALK" && !isHybridization && slices.ContainsFunc(tokens, func(t token) bool { return t.kind == numberToken && t.value == "+" && t.lower < 3 }):
		return reading{}, profile.NewFieldError("variant", nil, "an ALK stain below 3+ is equivocal; give the result of the confirming test")
	case isHybridization && (profile.RearrangedGenes[gene] || gene == "RET"), profile.RearrangedGenes[gene] && !containsValue(tokens, classToken, "expression"):
		return newReading(gene, "fusion")
	case isHybridization:
		return reading{}, profile.NewFieldError("variant", []string{"amp", "fusion", "loss"}, "a positive in situ hybridization of %s does not name the alteration", gene)
	case profile.LossStainedGenes[gene] && isStained(tokens):
		return newReading(gene, "proficient")
	case profile.LossStainedGenes[gene]:
		return reading{}, profile.NewFieldError("variant", []string{"proficient", "mutation"}, "a positive %s can be a retained protein or a mutation", gene)
	case (gene == "BRAF" || gene == "NRAS" || gene == "IDH1") && isStained(tokens) && !containsValue(tokens, classToken, "expression"):
		return reading{}, profile.NewFieldError("variant", nil, "the usual stain of %s binds only one mutant protein; give the result of a DNA test, or write \"expression\"", gene)
	case (profile.IsGenotyped(gene) || profile.UnstainedGenes[gene]) && isStained(tokens):
		return newReading(gene, "expression")
	case gene == "EGFR" && listMeasurements(tokens).percentages != nil && listMethods(tokens) == nil:
		return reading{}, profile.NewFieldError("variant", []string{"expression", "mutation"}, "a percentage of EGFR can be a stain or an allele frequency")
	case gene == "MGMT" && isDNATest(tokens):
		return reading{}, profile.NewFieldError("variant", []string{"methylated", "mutation"}, "a positive DNA test of MGMT can be a methylated promoter or a mutation")
	case gene == "AR" && containsValue(tokens, labelToken, "pcr") && !isStained(tokens):
		return reading{}, profile.NewFieldError("variant", []string{"v7", "expression", "mutation"}, "a positive PCR of AR can be a splice variant, an expression or a mutation")
	case profile.SequencedGenes[gene], isDNATest(tokens) && !profile.ProteinMarkerGenes[gene]:
		return newReading(gene, "")
	}
	return newReading(gene, "positive")
}

// interpretSpecificSubject reads a clause by its most specific subject. The other subjects must describe the same alteration.
func interpretSpecificSubject(gene string, tokens []token) (reading, *profile.FieldError) {
	if listLevels(tokens) != nil {
		return newConflictError(gene)
	}
	if containsKind(tokens, pairToken) {
		return interpretFusion(gene, tokens)
	}
	var variants []string
	for _, text := range listValues(tokens, changeToken) {
		// Beside one DNA change or "nonsense", X is a stop codon and not any residue.
		if codon, hasX := strings.CutSuffix(text, "X"); hasX && profile.IsDigit(codon[len(codon)-1]) && (listValues(tokens, dnaToken, "") != nil || containsValue(tokens, classToken, "truncating")) {
			text = codon + "*"
		} else if change, _ := profile.ParseProteinChange(text); change.Kind == profile.AnyChange && containsValue(tokens, classToken, "splice") {
			text = codon + "_SPLICE"
		}
		variant, err := normalizeChange(gene, text)
		if err != nil {
			return reading{}, err
		}
		if upper := strings.ToUpper(variant); upper != "" && (&tokenizer{original: upper, text: upper, lastGene: gene}).scanExonRange() {
			return reading{}, profile.NewFieldError("variant", nil, "%s spans an exon of %s; write the gene before it, or give the exon", variant, gene)
		}
		if canCountBases(gene, text, variant) {
			return reading{}, profile.NewFieldError("variant", nil, "the positions of %s %s can be bases; add \"c.\" or give the protein change", gene, variant)
		}
		if profile.CanMeanExon(gene, variant) {
			return reading{}, profile.NewFieldError("variant", nil, "%s %s can mean an exon or a codon; write \"exon %s\" or the protein change", gene, variant, variant[1:])
		}
		variants = append(variants, variant)
	}
	if text := findOtherDNAChange(gene, variants, tokens); text != "" {
		return reading{}, profile.NewFieldError("variant", nil, "c.%s does not give this protein change of %s; correct either, or separate two findings with \";\"", text, gene)
	}
	if variants == nil {
		texts := listValues(tokens, dnaToken)
		for _, text := range texts {
			if slices.ContainsFunc(texts, func(other string) bool { return isInSameCodon(other, parseSubstitutionPosition(text)) }) {
				return reading{}, profile.NewFieldError("variant", nil, "two bases of one %s codon are changed; add the protein change", gene)
			}
			// A deletion across a splice site of an oncogene can keep the reading frame, and activate it.
			if variant := translateDNAChange(gene, text); variant != "" && (variant != "truncating" || !profile.Oncogenes[gene] || !strings.Contains(text, "_")) {
				variants = append(variants, variant)
			}
		}
		if variants != nil && slices.ContainsFunc(texts, func(text string) bool {
			return parseSubstitutionPosition(text) > 0 && translateDNAChange(gene, text) == ""
		}) {
			return reading{}, profile.NewFieldError("variant", nil, "the effect of one of these %s DNA changes is unknown; add the protein changes", gene)
		}
	}
	switch {
	case variants != nil:
		return interpretChanges(gene, slices.Compact(variants), tokens)
	case containsKind(tokens, dnaToken) && !containsKind(tokens, pathogenicToken) && hasOnlyClasses(tokens, "mutation", "alteration", "submutation"):
		return reading{}, profile.NewFieldError("variant", nil, "the effect of this %s DNA change is unknown; add the protein change, as in c.1799T>A (p.V600E)", gene)
	case containsKind(tokens, exonToken):
		return interpretExon(gene, tokens)
	}
	return interpretClasses(gene, append(slices.Clip(tokens), token{kind: classToken, value: "mutation"}))
}

// codingSubstitutionPattern matches the text of a dnaToken that changes one coding base. Its group is the position.
var codingSubstitutionPattern = lazyregexp.New(`^(\d{1,6})[ACGT]>[ACGT]$`)

// parseSubstitutionPosition returns the position of a base change such as 35G>A, or 0.
func parseSubstitutionPosition(text string) (position int) {
	if groups := codingSubstitutionPattern.FindStringSubmatch(text); groups != nil {
		position, _ = strconv.Atoi(groups[1])
	}
	return position
}

// isInSameCodon reports whether the base change in text is at another base of the codon that has position.
func isInSameCodon(text string, position int) bool {
	other := parseSubstitutionPosition(text)
	return other != position && (other+2)/3 == (position+2)/3
}

// findOtherDNAChange returns a base change in tokens that gives none of their protein changes, whose canonical forms are variants, or "".
func findOtherDNAChange(gene string, variants []string, tokens []token) string {
	// The older numbering of histones omits the first codon, and BIC's positions of BRCA1 and BRCA2 count from the start of the transcript.
	const maxCodonOffset = 1
	if variants == nil || profile.FamilyByGene[gene] == "BRCA" {
		return ""
	}
	texts := listValues(tokens, dnaToken)
	for _, text := range texts {
		position := parseSubstitutionPosition(text)
		if position == 0 {
			continue
		}
		sharesCodon := slices.ContainsFunc(texts, func(other string) bool { return isInSameCodon(other, position) })
		known := profile.Biomarker{Gene: gene, Variant: translateDNAChange(gene, text)}
		isAtCodon := slices.ContainsFunc(slices.Concat(listValues(tokens, changeToken), variants), func(variant string) bool {
			change, isChange := profile.ParseProteinChange(variant)
			offset := change.Start - (position+2)/3
			return !isChange || max(offset, -offset) <= maxCodonOffset
		})
		isKnownVariant := slices.ContainsFunc(variants, func(variant string) bool { return known.Matches(profile.Biomarker{Gene: gene, Variant: variant}) })
		// A change of the codon's first or second base leaves no known variant as it is.
		changesResidueAgain := slices.ContainsFunc(texts, func(other string) bool {
			return isInSameCodon(other, position) && parseSubstitutionPosition(other)%3 != 0
		})
		if isKnownVariant && changesResidueAgain && profile.IsCanonicalSubstitution(known.Variant) && slices.Contains(variants, known.Variant) || !isKnownVariant && (!isAtCodon || profile.IsCanonicalSubstitution(known.Variant) && !sharesCodon) {
			return text
		}
	}
	return ""
}

var (
	// proteinLengths has the residue count of each gene in exonRanges.
	proteinLengths      = map[string]int{"EGFR": 1210, "ERBB2": 1255, "KIT": 976, "PDGFRA": 1089}
	deletedBasesPattern = lazyregexp.New(`(?i)\d(?:DEL|DUP)[ACGT]+$`)
)

// canCountBases reports whether the change in text, whose canonical form is variant, has no residue, and lists bases or lies beyond the protein.
func canCountBases(gene, text, variant string) bool {
	change, isChange := profile.ParseProteinChange(variant)
	length, isKnown := proteinLengths[gene]
	return isChange && profile.IsDigit(variant[0]) && (isKnown && change.Start > length || deletedBasesPattern.MatchString(text))
}

func interpretFusion(gene string, tokens []token) (reading, *profile.FieldError) {
	var fusions []profile.Biomarker
	for _, pair := range listValues(tokens, pairToken) {
		first, second, _ := strings.Cut(pair, profile.FusionSeparator)
		fusions = append(fusions, newFusion(first, second))
	}
	if hasOtherBands(fusions[0].Variant, tokens) || len(slices.Compact(fusions)) > 1 || containsKind(tokens, changeToken) || !hasOnlyClasses(tokens, "fusion", "breakpoint", "alteration", "mutation") {
		// In "BCR-ABL1 T315I", the change is in the kinase of the fusion.
		if changes := filterTokens(tokens, changeToken); len(fusions) == 1 && changes != nil && hasOnlyClasses(tokens, "fusion", "mutation", "resistance", "tkd") {
			result, err := interpretSpecificSubject(fusions[0].Gene, changes)
			return reading{findings: append(fusions, result.findings...)}, err
		}
		return newConflictError(gene)
	}
	return reading{findings: fusions[:1]}, nil
}

func interpretChanges(gene string, variants []string, tokens []token) (reading, *profile.FieldError) {
	if slices.Equal(variants, []string{synonymousVariant}) {
		return reading{reason: ReasonSynonymous}, nil
	}
	var result reading
	if containsValue(tokens, classToken, "fusion") && profile.IsSingleGene(gene) { // ALK fusion G1202R
		result.findings = []profile.Biomarker{{Gene: gene, Variant: "fusion"}}
	}
	var codons []int
	for _, variant := range variants {
		change, isChange := profile.ParseProteinChange(variant)
		if variant == synonymousVariant || isChange && !fitsDescription(&change, gene, tokens) ||
			!hasOnlyClasses(tokens, listDescribingClasses(gene, variant)...) ||
			change.Kind == profile.AnyChange && len(variants) > 1 && !slices.ContainsFunc(variants, func(other string) bool { return len(other) > len(variant) && strings.HasPrefix(other, variant) }) {
			return newConflictError(gene)
		}
		if isChange && change.Kind == profile.Substitution {
			if slices.Contains(codons, change.Start) {
				return reading{}, profile.NewFieldError("variant", []string{change.FormatCodon()}, "two changes of one %s codon are given; give one, or the codon", gene)
			}
			codons = append(codons, change.Start)
		}
		next, err := newReading(gene, variant)
		if err != nil {
			return reading{}, err
		}
		result.findings = append(result.findings, next.findings...)
	}
	return result, nil
}

// listDescribingClasses returns the classes that say nothing beyond variant, so that they can be omitted beside it.
func listDescribingClasses(gene, variant string) []string {
	classes := []string{"mutation", "alteration", "submutation", "resistance", "deletion", "insertion", "duplication", "splice", "skipping",
		"truncating", "fusion", "itd", "ptd", "tkd", "promoter", "exonuclease", "expression"}
	if profile.IsCanonicalSubstitution(variant) && gene == "KRAS" && variant != "G12C" {
		classes = append(classes, "nong12c")
	} else if gene == "BRAF" && !strings.HasPrefix(variant, "V600") {
		classes = append(classes, "nonv600")
	}
	return classes
}

// fitsDescription reports whether the exons and classes in tokens can describe c, as in "exon 19 deletion E746_A750del".
func fitsDescription(c *profile.ProteinChange, gene string, tokens []token) bool {
	exon := profile.FindExon(gene, c.Start)
	if exons := listValues(tokens, exonToken, strconv.Itoa(exon)); exon != 0 && exons != nil {
		return false
	}
	return c.Kind != profile.Substitution && c.Kind != profile.AnyChange || c.Sequence == "*" ||
		!containsValue(tokens, classToken, "deletion", "insertion", "duplication", "itd", "truncating")
}

func interpretExon(gene string, tokens []token) (reading, *profile.FieldError) {
	exons := listValues(tokens, exonToken)
	classes := listValues(tokens, classToken, "mutation", "alteration", "submutation", "tkd")
	slices.Sort(classes)
	suffixes := map[string]string{
		"": "", "deletion": "del", "loss": "del", "insertion": "ins", "duplication": "ins", "duplication insertion": "ins",
		"skipping": "skip", "skipping splice": "skip", "deletion skipping": "skip",
	}
	suffix, isExonClass := suffixes[strings.Join(classes, " ")]
	isMETExon14 := gene == "MET" && slices.Equal(exons, []string{"14"})
	switch {
	case isMETExon14 && isExonClass && (suffix == "ins" || suffix == "" && containsValue(tokens, classToken, "submutation")),
		slices.Equal(classes, []string{"duplication"}) && profile.ExonRanges[gene] == nil: // a duplication of the whole exon is no insertion in it
		return newReading(gene, getMutationVariant(gene))
	case isMETExon14 && (isExonClass || hasOnlyClasses(tokens, "mutation", "alteration", "deletion", "skipping", "splice")):
		return newReading(gene, "exon14skip")
	case !isExonClass && !containsValue(tokens, classToken, "fusion", "truncating", "splice", "itd", "ptd", "kdd", "viii"):
		return newConflictError(gene)
	case !isExonClass:
		return interpretClasses(gene, tokens)
	case len(exons) > 1:
		return newConflictError(gene)
	case strings.Contains(exons[0], ",") && !containsKind(tokens, classToken, resultToken): // the exons that a test covers
		return newNoResultError(gene)
	case strings.Contains(exons[0], ",") && suffix == "del" && !profile.Oncogenes[gene] && profile.IsSingleGene(gene): // in an oncogene, such a deletion can activate
		return newReading(gene, "loss")
	case strings.Contains(exons[0], ",") && (suffix == "" || isActivatedTarget(gene)):
		return reading{}, newAlternativesError(gene, "exons")
	case strings.Contains(exons[0], ",") || exons[0][0] == '0':
		return newReading(gene, getMutationVariant(gene))
	}
	return newReading(gene, "exon"+exons[0]+suffix)
}
