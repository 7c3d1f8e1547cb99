package notation

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
)

// The grammar of findings:
//
//	text      = statement { (";" | "|" | line break | bullet | ". ") statement }
//	statement = [ predicate ] clause { separator clause }
//	clause    = ( gene | pair ) { subject | predicate | label | number }
//	subject   = change | dna | exon | class
//	predicate = result | negator | reason | pathogenic
//
// A clause without a gene continues the previous gene. A predicate or class before the first gene of a list,
// or after its last, applies to the whole list. Where its scope is uncertain, the statement is an error.

// clause is what a statement says about one gene.
type clause struct {
	gene   string
	joiner string  // the separator before the clause, or ""
	prefix []token // the tokens before the gene
	tokens []token // the tokens after the gene, and those that the clause shares with its list
	// isListMember is true if the clause was a gene alone and took the tokens of a later clause.
	isListMember bool
	startsList   bool // the prefix of an earlier clause does not apply to it
	isAdditive   bool // joiner is a word such as "along with"
	isLinked     bool // joiner is a word such as "but"
	// isContinuation is true if the clause has no gene of its own, and isAlteration if its reading has an alteration.
	isContinuation, isAlteration bool
	nonAlteration                NonAlteration // the clause's reading, if it has no finding
}

func (c *clause) listTokens() []token { return slices.Concat(c.prefix, c.tokens) }

// statementReading is the meaning of a statement.
type statementReading struct {
	findings       []profile.Biomarker
	nonAlterations []NonAlteration
	clauses        []clause
}

func containsKind(tokens []token, kinds ...tokenKind) bool {
	return slices.ContainsFunc(tokens, func(t token) bool { return slices.Contains(kinds, t.kind) })
}

func containsValue(tokens []token, kind tokenKind, values ...string) bool {
	return slices.ContainsFunc(tokens, func(t token) bool { return t.kind == kind && slices.Contains(values, t.value) })
}

func filterTokens(tokens []token, kinds ...tokenKind) (filtered []token) {
	for _, next := range tokens {
		if slices.Contains(kinds, next.kind) {
			filtered = append(filtered, next)
		}
	}
	return filtered
}

func hasSpecificSubject(tokens []token) bool {
	return containsKind(tokens, changeToken, dnaToken, exonToken, pairToken)
}
func hasSubject(tokens []token) bool {
	return hasSpecificSubject(tokens) || containsKind(tokens, classToken)
}
func hasResult(tokens []token) bool {
	return containsKind(tokens, resultToken, negatorToken, reasonToken)
}

// hasVerdict reports whether tokens say that their alteration was found, or measure it. "MSI-H", "amplified" and "TMB >10" only name one.
func hasVerdict(tokens []token) bool {
	return slices.ContainsFunc(tokens, func(t token) bool {
		return t.kind == numberToken && !math.IsInf(t.upper, 1) || t.kind == resultToken && !t.isImplied && (t.value == "positive" || t.value == "detected")
	})
}

// namesAlteration reports whether tokens name an alteration of gene, and neither deny it nor give a verdict.
func namesAlteration(gene string, tokens []token) bool {
	return !hasVerdict(tokens) && !deniesAlteration(tokens) &&
		(hasSubject(tokens) || profile.NamesAbnormalResult(gene) || containsValue(tokens, resultToken, "high", "deficient", "unstable"))
}

// isPredicate reports whether tokens have a verdict or a participle such as "mutated", which needs no verb to state a finding.
func isPredicate(tokens []token) bool {
	return hasVerdict(tokens) || containsValue(tokens, resultToken, "positive")
}

// isBare reports whether tokens say nothing about their gene.
func isBare(tokens []token) bool {
	return !hasSubject(tokens) && !hasResult(tokens) && !containsKind(tokens, numberToken, pathogenicToken)
}

func isNegated(tokens []token) bool {
	return containsKind(tokens, negatorToken) || containsValue(tokens, resultToken, "negative", "minus", "wildtype")
}

// deniesAlteration reports whether a gene that wrongly escaped the scope of tokens would be misread as altered.
func deniesAlteration(tokens []token) bool {
	return isNegated(tokens) || containsKind(tokens, reasonToken) || containsValue(tokens, resultToken, "proficient", "unmethylated")
}

func newScopeError(gene string) *profile.FieldError {
	return profile.NewFieldError("variant", nil, "it is unclear which result belongs to %s; give each finding its own result, and separate findings with \";\"", gene)
}

// parseClauses returns the clauses of a statement that names a gene, each with every token that applies to it.
func parseClauses(tokens []token) ([]clause, *profile.FieldError) {
	if err := checkSuspendedHyphens(tokens); err != nil {
		return nil, err
	}
	tokens, err := joinFusionPartners(tokens)
	if err != nil {
		return nil, err
	}
	if err := checkTestedGenes(tokens); err != nil {
		return nil, err
	}
	segments, err := splitSegments(tokens)
	if err != nil {
		return nil, err
	}
	if err := checkSegments(segments); err != nil {
		return nil, err
	}
	clauses := mergeSegments(segments)
	if first := clauses[0]; isBare(first.tokens) && !deniesAlteration(first.prefix) && (len(clauses) > 1 || containsKind(first.prefix, colonToken)) &&
		listsSeveralKinds(tokens[:slices.IndexFunc(tokens, isGeneOrPair)]) { // "Mutations and fusions: EGFR, ALK"
		return nil, newScopeError(first.gene)
	}
	written := slices.Clone(clauses)
	if err := shareSuffixes(clauses); err != nil {
		return nil, err
	}
	if err := sharePrefixes(clauses); err != nil {
		return nil, err
	}
	for index := 1; index < len(clauses); index++ {
		sharesDenial := deniesAlteration(clauses[index].prefix) && !deniesAlteration(written[index].prefix) ||
			clauses[index-1].isListMember && deniesAlteration(clauses[index-1].tokens)
		if written[index].isLinked && sharesDenial || canDescribePrevious(written[index], clauses[index-1]) { // "no EGFR but ALK"
			return nil, newScopeError(clauses[index-1].gene)
		}
	}
	return clauses, nil
}

// checkTestedGenes refuses a list of genes alone whose result names one of them again, as in "KRAS, BRAF: BRAF V600E". The list has the tested genes.
func checkTestedGenes(tokens []token) *profile.FieldError {
	var genes []string // the current list
	start := 0         // of the tokens after its last gene
	for index, next := range tokens {
		if !isGeneOrPair(next) {
			continue
		}
		between := tokens[start:index]
		start = index + 1
		if len(genes) > 0 && next.value == genes[len(genes)-1] && (next.isAlias || len(between) == 1 && between[0].value == "slash") { // HER2/ERBB2
			continue
		}
		isMember := slices.ContainsFunc(genes, func(gene string) bool { return sharesGene(next.value, gene) })
		isMember = isMember && slices.ContainsFunc(genes, func(gene string) bool { return gene != next.value && canShareResult(gene, next.value) }) // unlike "TP53, MSI: MSS"
		if next.kind == pairToken {                                                                                                                 // "TP53, ALK (EML4-ALK)" and the canonical form list no tested genes
			isMember = isMember && !containsValue(between, colonToken, "compact") &&
				slices.ContainsFunc(genes, func(gene string) bool { return !sharesGene(next.value, gene) && canInheritClass(gene, "fusion") })
		}
		// "KRAS and TP53 mutations (KRAS G12D, TP53 R175H)" details each member.
		isDetail := isMember && hasSubject(between) && containsValue(between, separatorToken, "parenthesis") &&
			!slices.ContainsFunc(genes, func(gene string) bool { return !containsValue(tokens[index:], geneToken, gene) })
		if isMember && len(genes) > 1 && !isDetail && !hasOwnDescription(between) {
			return newScopeError(genes[0])
		}
		prefixStart := len(between)
		for prefixStart > 0 && between[prefixStart-1].kind != separatorToken {
			prefixStart--
		}
		switch {
		case next.kind == pairToken || !isBare(between[prefixStart:]): // "loss of MLH1 and PMS2"
			genes = nil
		case !isBare(between) || index == len(between) || isMember:
			genes = []string{next.value}
		case genes != nil:
			genes = append(genes, next.value)
		}
	}
	return nil
}

// hasOwnDescription reports whether tokens, which lie between a list of genes and a further gene, complete the list.
func hasOwnDescription(tokens []token) bool {
	for index, next := range tokens {
		if before := tokens[:index]; next.kind == separatorToken && next.value != "hyphen" &&
			(hasResult(before) || containsValue(before, classToken, "loss") || next.value != "parenthesis" && !isBare(before)) {
			return true
		}
	}
	return containsKind(tokens, changeToken)
}

// checkSuspendedHyphens refuses a minus sign that can instead stand for the alteration after a later gene's hyphen, as in "ER- and PR-positive".
func checkSuspendedHyphens(tokens []token) *profile.FieldError {
	var signedGenes []string
	for index, next := range tokens {
		switch rest := tokens[index+1:]; {
		case next.kind == separatorToken || next.value == "minus":
		case next.kind == geneToken && len(rest) > 0 && rest[0].value == "minus":
			signedGenes = append(signedGenes, next.value)
		case next.kind == geneToken && len(rest) > 0 && (rest[0].value == "hyphen" || canEndSuspendedList(tokens, index)):
			suffix := rest
			for len(suffix) > 0 && suffix[0].value == "hyphen" {
				suffix = suffix[1:]
			}
			if next.value == "ERBB2" && containsValue(suffix[:min(len(suffix), 1)], resultToken, "low") { // HER2-low is a name of its own
				suffix = nil
			}
			if end := slices.IndexFunc(suffix, func(t token) bool { return t.kind == separatorToken || isGeneOrPair(t) }); end >= 0 {
				suffix = suffix[:end]
			}
			for _, gene := range signedGenes {
				isRepairStatus := gene == profile.HormoneReceptor && isConjunction(tokens[index-1].value) && containsValue(suffix, resultToken, "deficient", "proficient") // HR is also homologous recombination
				if shared, _ := interpretClause(gene, suffix); isRepairStatus || !isBare(suffix) && !hasSpecificSubject(suffix) && slices.ContainsFunc(shared.findings, profile.Biomarker.IsAlteration) {
					return profile.NewFieldError("variant", nil, "the hyphen after %s can be a minus sign or share the result of %s; give each its result in words", gene, next.value)
				}
			}
			signedGenes = nil
		default:
			signedGenes = nil
		}
	}
	return nil
}

// canEndSuspendedList reports whether the gene at index can share its result without a hyphen, as in "estrogen- and progesterone receptor positive".
// Beside a plus sign or a score, a hyphen is a minus sign.
func canEndSuspendedList(tokens []token, index int) bool {
	return index > 0 && tokens[index-1].value == "and" && tokens[index].value != "CD274" && !slices.Contains(tokens, plusSign) &&
		!containsKind(tokens[index+1:min(index+4, len(tokens))], numberToken)
}

// canDescribePrevious reports whether the words between a comma and the gene of current can instead complete previous,
// and would change its meaning, as in "BRCA2 N372H, benign TP53 mutation".
func canDescribePrevious(current, previous clause) bool {
	tokens := previous.listTokens()
	if current.joiner != "comma" || current.isContinuation || isBare(current.prefix) || containsKind(current.prefix, prepositionToken, colonToken, negatorToken) {
		return false
	}
	// Without the words, current must remain an item: a gene alone is one only beside another gene alone.
	if isBare(current.tokens) && (!isBare(tokens) || profile.MarkerVariants[current.gene] != nil) || deniesAlteration(tokens) {
		return false
	}
	alone, _ := interpretClause(previous.gene, tokens)
	joint, err := interpretClause(previous.gene, slices.Concat(tokens, current.prefix))
	return err == nil && !slices.Equal(alone.findings, joint.findings)
}

// checkSegments refuses a negative result that is not that of the alteration before it.
func checkSegments(segments []clause) *profile.FieldError {
	gene := ""
	for index, segment := range segments {
		if gene == "" && segment.gene != "" && index > 0 && segment.joiner == "comma" && deniesAlteration(segments[index-1].tokens) {
			return newScopeError(segment.gene) // "negative, BRCA2" can end the previous line
		}
		if gene == "" && segment.gene != "" && index > 0 && len(segment.prefix) == 0 && (segment.joiner == "comma" || isConjunction(segment.joiner)) &&
			!isBare(segment.tokens) && endsEarlierItem(segments[index-1].tokens) {
			return newScopeError(segment.gene)
		}
		if profile.NamesAbnormalResult(gene) && cmp.Or(segment.gene, gene) == gene && (segment.joiner == "or" || segment.joiner == "slash") && isBare(segments[index-1].listTokens()) &&
			containsValue(segment.tokens[:min(len(segment.tokens), 1)], resultToken, "stable", "low", "proficient") { // "MSI/MSS"
			return newScopeError(gene)
		}
		if gene != "" && segment.joiner == "comma" && isDescribedTwice(segment) {
			return newScopeError(segment.gene)
		}
		gene = cmp.Or(segment.gene, gene)
		if index == 0 || segment.gene != "" || gene == "" {
			continue
		}
		previous := segments[index-1].listTokens()
		isAlternative := (segment.joiner == "or" || segment.joiner == "slash" && !containsKind(segment.tokens, labelToken)) && // "mutation or wild-type"
			isNegated(segment.tokens) && !hasSubject(segment.tokens) && namesAlteration(gene, previous)
		isOtherTestDenied := deniesOtherTest(segment.tokens) || isNegated(segment.tokens) && !hasSubject(segment.tokens) && containsValue(segment.tokens, labelToken, "cnv") &&
			hasOnlyClasses(previous, "mutation")
		if isAlternative || isOtherTestMissing(gene, previous, segment) || segment.joiner == "comma" && namesAlteration(gene, previous) && isOtherTestDenied {
			return newScopeError(gene)
		}
		if canBeLostProtein(gene, previous, segment) || addsChangeToStatus(gene, previous, segment) || addsKindToList(segments[:index], segment) {
			return newScopeError(gene)
		}
	}
	return nil
}

// canBeLostProtein reports whether the denial in previous can be a stain's result beside the other test in next, as in "MLH1 absent, methylation negative".
// "Negative, no mutation detected" repeats one result.
func canBeLostProtein(gene string, previous []token, next clause) bool {
	if !isUsuallyStained(gene) || !startsDenial(previous) || !isNegated(previous) || hasSubject(previous) || hasOnlyClasses(next.tokens, "expression", "loss") {
		return false
	}
	return isStained(previous) || listMethods(previous) == nil && (!containsKind(previous, resultToken) || containsValue(next.tokens, classToken, "methylated"))
}

// addsChangeToStatus reports whether next has a sequence change after a positive result that alone means a fusion or a stain, as in "ALK-positive with L1196M".
func addsChangeToStatus(gene string, previous []token, next clause) bool {
	return (gene == "ERBB2" || profile.RearrangedGenes[gene]) && containsValue(previous, resultToken, "positive") && !hasSubject(previous) && !isNegated(next.tokens) &&
		(containsKind(next.tokens, changeToken) || containsValue(next.tokens, classToken, "mutation", "insertion")) && !containsValue(next.tokens, classToken, "fusion")
}

// isOtherTestMissing reports whether previous states a finding of gene and next a test without a result, as in "ER positive, NGS pending".
// The hybridization of HER2 is part of its status, and "BRAF V600E (PCR): pending" names one test.
func isOtherTestMissing(gene string, previous []token, next clause) bool {
	namesTest := listMethods(next.tokens) != nil || !hasOnlyClasses(next.tokens, "mutation", "alteration")
	isFinding := hasResult(previous) || containsValue(previous, classToken, "loss") || containsKind(previous, changeToken) && next.joiner == "comma"
	return namesTest && isFinding && containsValue(next.tokens, reasonToken, string(ReasonFailed)) && !containsKind(previous, reasonToken) &&
		(gene != "ERBB2" || !containsValue(next.tokens, labelToken, "ish"))
}

// endsEarlierItem reports whether tokens, which a separator follows, can be the end of the previous line, as in "G12C, TP53 mutation".
func endsEarlierItem(tokens []token) bool {
	return (!isGeneralKind(listKindWords(tokens)) || deniesAlteration(tokens)) && !containsKind(tokens, colonToken)
}

// isDescribedTwice reports whether segment has a change or a result on both sides of its gene.
// The first can then be that of the previous gene, as in "EGFR, L858R TP53 R175H".
func isDescribedTwice(segment clause) bool {
	hasOwnResult := listValues(segment.tokens, resultToken, "detected") != nil || containsKind(segment.tokens, negatorToken, reasonToken)
	return !containsKind(segment.prefix, prepositionToken, colonToken) && (containsKind(segment.prefix, changeToken) && hasSpecificSubject(segment.tokens) ||
		containsKind(segment.prefix, resultToken, reasonToken) && hasOwnResult)
}

// splitSegments splits tokens at each separator and before each further gene.
func splitSegments(tokens []token) ([]clause, *profile.FieldError) {
	segments := make([]clause, 1, 4)
	for index, next := range tokens {
		current := &segments[len(segments)-1]
		switch {
		case next.kind == separatorToken && next.value == "hyphen":
		case next.kind == separatorToken && next.value == "space":
			if containsKind(tokens[max(index-1, 0):index], prepositionToken, negatorToken) { // "BRAF (V600E) no ALK fusion"
				return nil, newScopeError(tokens[index+1].value)
			}
			segments = append(segments, clause{})
		case next.kind == separatorToken && current.gene == "" && len(current.tokens) == 0:
			current.joiner, current.isLinked, current.isAdditive = next.value, current.isLinked || next.isLink, next.isAdditive
		case next.kind == separatorToken:
			segments = append(segments, clause{joiner: next.value, isLinked: next.isLink, isAdditive: next.isAdditive})
		case next.kind != geneToken && next.kind != pairToken:
			current.tokens = append(current.tokens, next)
		case current.gene == "":
			current.gene, current.prefix, current.tokens = next.value, current.tokens, filterTokens([]token{next}, pairToken)
		case next.value == current.gene && containsKind(current.tokens, exonToken) && current.tokens[len(current.tokens)-1].kind == classToken && next.kind == geneToken:
			segments = append(segments, clause{gene: next.value}) // EGFR exon 19 del EGFR T790M
		case next.value == current.gene && next.kind == geneToken && startsFurtherChange(tokens, index):
			segments = append(segments, clause{gene: next.value})
		case sharesGene(current.gene, next.value):
			current.tokens = append(current.tokens, filterTokens([]token{next}, pairToken)...)
		case len(current.tokens) > 0 && containsKind(current.tokens[len(current.tokens)-1:], prepositionToken, negatorToken, colonToken) && !isBare(current.tokens):
			return nil, newScopeError(next.value)
		default:
			segments = append(segments, clause{gene: next.value, tokens: filterTokens([]token{next}, pairToken)})
		}
	}
	return segments, nil
}

// startsFurtherChange reports whether the repeated gene at index stands between an alteration and a change, as in "MET amp MET D1228V".
// With a denial or an assay, the first can be the name of a test: "BRAF mutation BRAF V600E not detected".
func startsFurtherChange(tokens []token, index int) bool {
	previous, rest := tokens[index-1:index], tokens[index+1:]
	return (containsKind(previous, changeToken) || containsValue(previous, classToken, "amp", "gain", "loss")) &&
		len(rest) > 0 && rest[0].kind == changeToken && !deniesAlteration(tokens) && !containsKind(tokens, labelToken)
}

// sharesGene reports whether a and b are the same gene, or a pair and one of its partners.
func sharesGene(a, b string) bool {
	hasPartner := func(pair, gene string) bool {
		first, second, _ := strings.Cut(pair, profile.FusionSeparator)
		return first == gene || second == gene
	}
	return a == b || hasPartner(a, b) || hasPartner(b, a)
}

// mergeSegments gives each segment without a gene to a neighbor, or makes it a further clause of the previous gene.
func mergeSegments(segments []clause) (clauses []clause) {
	var leadingTokens []token
	for position, segment := range segments {
		if len(clauses) == 0 {
			if segment.gene == "" {
				leadingTokens = append(leadingTokens, segment.tokens...)
			} else {
				segment.prefix = slices.Concat(leadingTokens, segment.prefix)
				clauses = append(clauses, segment)
			}
			continue
		}
		previous := &clauses[len(clauses)-1]
		status := segment.tokens
		if isBare(status) && position+1 < len(segments) && segments[position+1].gene == "" { // "HER2 (FISH): negative"
			status = segments[position+1].tokens
		}
		endsList := segment.joiner == "comma" && isConjunction(previous.joiner) && // "loss of MSH2 and MSH6, MSH6 mutation"
			slices.ContainsFunc(clauses, func(c clause) bool { return introducesKind(c.prefix) })
		isAnnotation := segment.joiner == "parenthesis" || isBare(previous.tokens) && isBare(previous.prefix) && !endsList ||
			segment.gene == "ERBB2" && isHER2Status(previous.tokens) && isHER2Status(status)
		switch {
		case namesFusionPartner(segment, *previous):
			previous.tokens = append(previous.tokens, token{kind: pairToken, value: previous.gene + profile.FusionSeparator + segment.gene})
		case segment.gene != "" && (!isAnnotation || !sharesGene(previous.gene, segment.gene)):
			clauses = append(clauses, segment)
		case segment.gene == "" && startsFinding(segment, *previous):
			index := slices.IndexFunc(segment.tokens, func(t token) bool { return hasSubject([]token{t}) })
			clauses = append(clauses, clause{gene: previous.gene, joiner: segment.joiner, prefix: segment.tokens[:index:index], tokens: segment.tokens[index:], isContinuation: true})
		default:
			previous.tokens = slices.Concat(previous.tokens, segment.prefix, segment.tokens)
		}
	}
	return clauses
}

// namesFusionPartner reports whether segment is the partner in "RET fusion (KIF5B)" or "ALK fusion with EML4".
func namesFusionPartner(segment, previous clause) bool {
	isGene := func(symbol string) bool {
		return symbol != "" && profile.IsSingleGene(symbol) && !strings.Contains(symbol, profile.FusionSeparator)
	}
	return isGene(segment.gene) && isGene(previous.gene) && segment.gene != previous.gene && isBare(segment.prefix) && isBare(segment.tokens) &&
		containsValue(previous.tokens, classToken, "fusion") && (segment.joiner == "parenthesis" || commonPartners[segment.gene])
}

// startsFinding reports whether segment, which has no gene, names another alteration than previous does.
func startsFinding(segment, previous clause) bool {
	previousTokens := slices.Concat(previous.prefix, previous.tokens)
	switch {
	case containsValue(previousTokens, resultToken, "positive") && isNegated(segment.tokens) && containsKind(segment.tokens, changeToken):
		return true // EGFR+/T790M-
	case !hasSubject(previousTokens) || !hasSubject(segment.tokens) || profile.MarkerVariants[previous.gene] != nil:
		return false
	case segment.joiner == "parenthesis": // "exon 19 deletion (T790M negative)", but not "mutation (V600E) negative"
		return isNegated(segment.tokens) && (hasResult(previousTokens) || hasSpecificSubject(previousTokens))
	case segment.joiner == "slash" && containsKind(previousTokens, changeToken) && containsKind(segment.tokens, changeToken):
		return false // one clause, in which two changes of one codon are an error
	case segment.joiner == "comma" && profile.ExonRanges[previous.gene] == nil && previous.gene != "MET" && !isNegated(segment.tokens) && !isNegated(previousTokens) &&
		(locatesChange(previousTokens, segment.tokens) || locatesChange(segment.tokens, previousTokens)):
		return false // "KRAS mutation exon 2, G12D"
	case segment.joiner == "comma" && !hasSpecificSubject(previousTokens) && hasSpecificSubject(segment.tokens) && !hasResult(previousTokens) && !isNegated(segment.tokens) &&
		containsValue(previousTokens, classToken, "deletion", "insertion", "duplication", "skipping", "splice"):
		return false // "deletion, exon 19"
	case !hasSpecificSubject(segment.tokens) && !hasResult(segment.tokens) && hasOnlyClasses(segment.tokens, listValues(previousTokens, classToken)...):
		return false // "fusion or rearrangement"
	case (segment.joiner == "and" || segment.joiner == "plus") && !hasOnlyClasses(segment.tokens, "deletion", "insertion", "duplication"):
		return true // "amplification and mutation", unlike "insertions and deletions"
	}
	return isNegated(segment.tokens) || containsKind(segment.tokens, changeToken, exonToken) ||
		containsValue(segment.tokens, classToken, "amp", "gain", "loss", "loh", "fusion", "expression", "itd", "tkd", "viii") || segment.joiner == "or"
}

// locatesChange reports whether location has nothing but the exon that change lacks.
func locatesChange(location, change []token) bool {
	return containsKind(location, exonToken) && !containsKind(location, changeToken) && hasOnlyClasses(location, "mutation", "alteration", "submutation") &&
		containsKind(change, changeToken) && !containsKind(change, exonToken)
}

// interpretStatement returns the meaning of words that name a gene. One error rejects the whole
// statement, because the part that was not understood can change the meaning of the rest.
func interpretStatement(text string, words []token) (statementReading, *profile.FieldError) {
	if last := words[len(words)-1]; last.kind == separatorToken && isConjunction(last.value) {
		return statementReading{}, profile.NewFieldError("variant", nil, "%s ends before its last item", profile.QuoteTerm(text))
	}
	if deniesNormalResult(words) {
		return statementReading{}, profile.NewFieldError("variant", nil, "%s can deny or repeat a normal result; state the result that the tumor has", profile.QuoteTerm(text))
	}
	if err := checkSigns(text, words); err != nil {
		return statementReading{}, err
	}
	return interpretQualifiedWords(text, words)
}

// interpretQualifiedWords is interpretStatement after the checks of its words.
func interpretQualifiedWords(text string, words []token) (statementReading, *profile.FieldError) {
	tokens, err := applyQualifiers(slices.Clone(words))
	if err != nil {
		return statementReading{}, err
	}
	clauses, err := parseClauses(slices.Clone(tokens))
	if err != nil {
		return statementReading{}, err
	}
	whole := statementReading{clauses: clauses}
	for index := range clauses {
		if index > 0 && clauses[index].joiner == "slash" && profile.MarkerVariants[clauses[index-1].gene] != nil && isBare(tokens) { // "ER/PR/HER2" names a panel
			_, err = newNoResultError(clauses[index].gene)
		} else {
			err = whole.addClause(text, index)
		}
		if err != nil {
			return statementReading{}, err
		}
	}
	if err := checkListScopes(clauses, isCompactText(text), hasPluralDenial(words) || endsInCollectiveDenial(text, clauses)); err != nil {
		return statementReading{}, err
	}
	whole.findings = profile.ListSpecificFindings(mergeCodeletion(whole.findings))
	whole.omitMutationDenials(listStructurallyAltered(whole.findings))
	if a, b, isFound := FindContradiction(whole.findings, whole.findings); isFound {
		return statementReading{}, NewContradictionError("variant", a, b)
	}
	return whole, nil
}

// suspendedReceptorPattern matches a hormone whose hyphen stands for a later "receptor", which the lexicon reads as part of another name.
var suspendedReceptorPattern = lazyregexp.New(`(?i)(?:estrogen|progesterone)-[ ,/].*receptor`)

// checkSigns refuses a minus sign that can be punctuation before the result, as in "MMR- deficient", and a genotype, as in "BRCA2 -/-".
func checkSigns(text string, words []token) *profile.FieldError {
	var asColons []token
	gene := ""
	for index, next := range words {
		if next.kind == geneToken {
			gene = next.value
		}
		if next.value != "minus" && next != plusSign || index == 0 {
			continue
		}
		rest := words[index+1:]
		if isSplitFusion(words[:index+1], rest) {
			return profile.NewFieldError("variant", nil, `a hyphen in %s can be a minus sign or join fusion partners; write "::" or "negative"`, profile.QuoteTerm(text))
		}
		if len(rest) > 1 && rest[0].value == "slash" && rest[1] == next && profile.ReceptorGenes[gene] == "" && gene != "PGR" && gene != "ERBB2" {
			return profile.NewFieldError("variant", nil, "the signs in %s can be a genotype or results; give the result in words", profile.QuoteTerm(text))
		}
		// "FISH-" is the usual negative result, and interpretHER2Status checks what follows it.
		if next.value == "minus" && !containsKind(words[index-1:index], separatorToken, colonToken) && words[index-1].value != "ish" && startsWithResult(rest) {
			if asColons == nil {
				asColons = slices.Clone(words)
			}
			asColons[index] = token{kind: colonToken}
		}
	}
	isUnclear := containsValue(words, resultToken, "minus") && suspendedReceptorPattern.MatchString(text)
	if asColons != nil && !isUnclear {
		signed, _ := interpretQualifiedWords(text, words)
		punctuated, err := interpretQualifiedWords(text, asColons)
		isUnclear = err != nil || !slices.Equal(signed.findings, punctuated.findings)
	}
	if isUnclear {
		return profile.NewFieldError("variant", nil, `a hyphen in %s can be a minus sign or punctuation; write a colon or "negative"`, profile.QuoteTerm(text))
	}
	return nil
}

// startsWithResult reports whether words, which follow a minus sign, can be another result of its gene.
// After a comma or a parenthesis, a score or an alteration is a detail of the sign, as in "HER2- (2+)".
func startsWithResult(words []token) bool {
	if end := slices.IndexFunc(words, isGeneOrPair); end >= 0 {
		for end > 0 && words[end].kind != separatorToken && containsKind(words[:end], separatorToken) {
			end--
		}
		words = words[:end]
	}
	adjacent := words
	if end := slices.IndexFunc(words, func(t token) bool { return t.kind == separatorToken }); end >= 0 {
		adjacent = words[:end]
	}
	return !isNegated(adjacent) && !isBare(adjacent) ||
		!isNegated(words) && (listLevels(words) != nil || containsKind(words, pathogenicToken) || containsValue(words, qualifierToken, "intensity", "weak"))
}

// deniesNormalResult reports whether words have a normal result as the label of a negative answer, as in "KRAS wild-type: no" and "pMMR negative".
func deniesNormalResult(words []token) bool {
	words = slices.DeleteFunc(slices.Clone(words), func(t token) bool { return t.kind == colonToken || isQualifier(t) })
	for index := 1; index < len(words); index++ {
		label, answer, rest := words[index-1:index], words[index:index+1], words[index+1:]
		isNotDetected := containsValue(rest[:min(len(rest), 1)], resultToken, "detected")
		if isNotDetected {
			rest = rest[1:]
		}
		if !isNegated(answer) || answer[0].value == "wildtype" || len(rest) > 0 && rest[0].kind != separatorToken {
			continue
		}
		// "negative - not detected" and "<1% negative" repeat themselves.
		isNegative := containsValue(label, resultToken, "negative") || label[0].kind == numberToken && label[0].lower == 0
		if isNegative && (label[0].isImplied || answer[0].kind == negatorToken && !isNotDetected) || containsValue(label, resultToken, "wildtype", "proficient", "stable", "low", "unmethylated") {
			return true
		}
	}
	return false
}

// addClause adds the meaning of the clause at index.
func (r *statementReading) addClause(text string, index int) *profile.FieldError {
	next := &r.clauses[index]
	if tokens := next.listTokens(); isBare(tokens) && containsKind(next.tokens, colonToken) ||
		containsKind(next.tokens[max(len(next.tokens)-1, 0):], colonToken) && !hasVerdict(tokens) && !deniesAlteration(tokens) { // "KRAS:" is a field that was not filled in
		_, err := newNoResultError(next.gene)
		return err
	}
	result, err := interpretClause(next.gene, next.listTokens())
	if err != nil {
		return err
	}
	if result.reason != "" {
		if hasScoreBeforeOtherTest(next.gene, next.listTokens()) {
			_, err := newConflictError(next.gene)
			return err
		}
		if len(r.clauses) > 1 {
			text = next.gene + " in " + text
		}
		next.nonAlteration = NonAlteration{text, result.reason}
		r.nonAlterations = append(r.nonAlterations, next.nonAlteration)
		return nil
	}
	finding := result.findings[0]
	if containsKind(next.listTokens(), numberToken) && !isSupportedByNumbers(finding, next.listTokens()) {
		return profile.NewFieldError("variant", nil, "the numbers do not support %s; give only the report's conclusion", finding)
	}
	if index > 0 && next.gene == "MSI" && r.clauses[index-1].gene == "MSI" && isConjunction(next.joiner) && !slices.Contains(r.findings, finding) { // "MSI-L/MSS"
		_, err := newConflictError(next.gene)
		return err
	}
	next.isAlteration = finding.IsAlteration()
	if len(r.findings) > 0 && next.isAlteration && isAlternative(r.clauses[index-1], *next, finding) {
		family := profile.Biomarker{Gene: profile.FamilyByGene[finding.Gene], Variant: finding.Variant}
		if previous := r.findings[len(r.findings)-1]; previous.Gene == finding.Gene || previous.Variant != finding.Variant || !previous.Matches(family) {
			return profile.NewFieldError("variant", nil, "%s gives alternatives; state the finding that the tumor has", profile.QuoteTerm(text))
		}
		r.findings = append(slices.DeleteFunc(r.findings, func(b profile.Biomarker) bool { return b.Variant == family.Variant && b.Matches(family) }), family)
		return nil
	}
	r.findings = append(r.findings, result.findings...)
	return nil
}

// hasScoreBeforeOtherTest reports whether tokens start with a score or a category that is a finding by itself,
// and continue with the result of another test, as in "HER2 3+, no mutations detected".
func hasScoreBeforeOtherTest(gene string, tokens []token) bool {
	namesOtherTest := func(words []token, hasScore bool) bool {
		// Without a score, the method can be that of the category: "MSI-H not detected by PCR".
		return hasSpecificSubject(words) || !hasOnlyClasses(words, "expression") ||
			hasScore && containsValue(words, labelToken, "sequencing", "pcr", "cnv", "ish") && !containsValue(tokens, reasonToken, string(ReasonUncertain))
	}
	end := slices.IndexFunc(tokens, func(t token) bool {
		return t.kind == negatorToken || t.kind == reasonToken || namesOtherTest([]token{t}, true)
	})
	if end < 0 {
		return false
	}
	first, hasScore := tokens[:end], containsKind(tokens[:end], numberToken)
	if !namesOtherTest(tokens[end:], hasScore) || !hasScore && listLevels(first) == nil && (!isNegated(first) || tokens[end].kind != negatorToken) {
		return false
	}
	if !hasScore && (first[end-1].kind == colonToken || tokens[end].value == "amp" && gene != "CD274" && !isStained(first)) { // a heading, or "high-level amplification"
		return false
	}
	score, err := interpretClause(gene, first)
	return score.findings != nil || err != nil && hasScore && isNegated(first)
}

// mergeCodeletion replaces the losses of both 1p and 19q by their marker, which other reports state as one finding.
func mergeCodeletion(findings []profile.Biomarker) []profile.Biomarker {
	first, second := slices.Index(findings, profile.Biomarker{Gene: "CHR1P", Variant: "loss"}), slices.Index(findings, profile.Biomarker{Gene: "CHR19Q", Variant: "loss"})
	if first < 0 || second < 0 {
		return findings
	}
	findings[first] = profile.Biomarker{Gene: "1P19Q", Variant: "codeleted"}
	return slices.Delete(findings, second, second+1)
}

// isAlternative reports whether a tumor has the alteration of previous or of next, as in "KRAS/NRAS mutant", and not both.
func isAlternative(previous, next clause, finding profile.Biomarker) bool {
	if next.joiner != "slash" || profile.MarkerVariants[finding.Gene] != nil || !previous.isListMember && !isBare(previous.tokens) {
		return next.joiner == "or"
	}
	return profile.MarkerVariants[previous.gene] == nil && profile.IsDriverGene(previous.gene) && profile.IsDriverGene(next.gene)
}
