package notation

import (
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// A qualifier is a word that means nothing alone, and can change what it qualifies: an "in-frame deletion"
// and a "deletion, heterozygous" are no loss of the gene. Each is applied here, or its statement is an error.

func isQualifier(t token) bool { return t.kind == qualifierToken }

// applyQualifiers returns tokens with the meaning of each qualifierToken moved into the other tokens.
func applyQualifiers(tokens []token) ([]token, *profile.FieldError) {
	tokens = moveHybridizationBeforeResult(tokens)
	tokens = extendLimitedTest(removeLoci(tokens))
	markReportingVerbs(tokens)
	var err *profile.FieldError
	for index := 0; index < len(tokens) && err == nil; index++ {
		if !isQualifier(tokens[index]) {
			continue
		}
		if gene, scope := findQualifierScope(tokens, index); gene != "" {
			err = applyQualifier(tokens, index, gene, scope)
		}
	}
	return slices.DeleteFunc(tokens, isQualifier), err
}

// extendLimitedTest repeats "germline" or "plasma" for each gene, if it is in the statement's heading or beside a denial.
func extendLimitedTest(tokens []token) []token {
	index := slices.IndexFunc(tokens, func(t token) bool { return containsValue([]token{t}, qualifierToken, "germline", "plasma") })
	if index < 0 || len(listValues(tokens, geneToken)) < 2 {
		return tokens
	}
	_, scope := findQualifierScope(tokens, index)
	geneIndex := slices.IndexFunc(tokens, isGeneOrPair)
	if isHeading := index < geneIndex && containsKind(tokens[index:geneIndex], colonToken); !isHeading && !isNegated(scope) && !isBare(scope) {
		return tokens
	}
	var extended []token
	for position, next := range tokens {
		extended = append(extended, next)
		if isNegated(tokens[position:position+1]) && !next.isImplied {
			extended = append(extended, token{kind: qualifierToken, value: "limited"})
		}
	}
	return extended
}

// removeLoci removes each chromosome band that only locates the gene beside it, as in "MDM2 (12q15) amplification".
func removeLoci(tokens []token) []token {
	isBand := func(t token) bool { return t.kind == geneToken && t.lower != 0 }
	isGene := func(t token) bool {
		return t.kind == geneToken && profile.IsSingleGene(t.value) && !isChromosome(t.value)
	}
	for index := 0; index+1 < len(tokens); index++ {
		next := index + 1
		if tokens[next].value == "parenthesis" && next+1 < len(tokens) {
			next++
		}
		if isGene(tokens[index]) && isBand(tokens[next]) {
			tokens = slices.Delete(tokens, index+1, next+1)
		} else if isBand(tokens[index]) && isGene(tokens[next]) {
			tokens = slices.Delete(tokens, index, next)
		}
	}
	return tokens
}

// findQualifierScope returns the gene that the token at index is about, or "", and the part of tokens about that gene.
func findQualifierScope(tokens []token, index int) (gene string, scope []token) {
	start, segmentStart := 0, 0
	for position, next := range tokens {
		switch {
		case next.kind == separatorToken && next.value != "hyphen" && next.value != "pair":
			segmentStart = position
		case next.kind != geneToken && next.kind != pairToken:
		case gene == "":
			gene, segmentStart = next.value, 0
		case segmentStart > index:
			return gene, tokens[start:segmentStart]
		case segmentStart > start:
			gene, start = next.value, segmentStart
		}
	}
	return gene, tokens[start:]
}

func applyQualifier(statement []token, index int, gene string, scope []token) *profile.FieldError {
	qualifier, before, after := &statement[index], statement[:index], statement[index+1:]
	replaceClasses := func(replacement token, classes ...string) {
		for index := range scope {
			if containsValue(scope[index:index+1], classToken, classes...) && !hasSpecificSubject(scope) {
				scope[index] = replacement
			}
		}
	}
	isValid := true
	switch qualifier.value {
	case "specimen":
		isValid = !isBare(statement) && !describesSpecimen(before, after, gene)
	case "normal": // "in tumor and normal DNA" names a control, and a normal HER2 can be a stain
		isValid = !containsValue(after[:min(len(after), 1)], qualifierToken, "specimen") && (!hasSubject(scope) || !containsValue(before, qualifierToken, "specimen")) &&
			(gene != "ERBB2" || hasSubject(scope)) && !containsKind(before[max(index-2, 0):], prepositionToken)
	case "attribute": // its denial says nothing about the alteration, as in "mutation, not biallelic"
		isValid = !isNegated(scope)
	case "functional": // a class of BRAF is its mechanism, whereas the IARC classes 1 to 3 are benign or uncertain
		if gene != "BRAF" || !containsKind(scope, changeToken) {
			return profile.NewFieldError("variant", nil, "a class from 1 to 3 is read only beside a protein change of BRAF; give the change of %s with pathogenic, VUS or benign", gene)
		}
		isValid = !isNegated(scope)
	case "transitive":
		isValid = len(after) > 0 && after[0].kind != separatorToken && !isBare(statement[index+1:]) || containsKind(after, geneToken, pairToken) || containsKind(after, labelToken)
	case "level": // microsatellites are also a feature of melanomas
		isValid = listLevels(scope) != nil || containsKind(scope, reasonToken) || len(filterTokens(scope, geneToken)) > 1
	case "other": // it refers to text that the statement does not have
		isValid = false
	case "targets": // "Test: BRAF V600E" names what was looked for
		isValid = deniesAlteration(statement) || hasVerdict(statement) || slices.ContainsFunc(before, isGeneOrPair) || containsValue(statement, qualifierToken, "section")
	case "protein":
		isValid = !isBare(statement) || containsValue(statement, separatorToken, "hyphen", "pair")
		if !hasSpecificSubject(scope) && hasOnlyClasses(scope, "expression") && !containsKind(scope[min(len(scope), 1):], pairToken) && !isBare(scope) {
			*qualifier = token{kind: labelToken, value: "protein"}
		}
	case "stain": // "EGFR strongly positive" is no mutation
		isSequenced := profile.IsGenotyped(gene) || containsValue(scope, resultToken, "wildtype") || profile.UnstainedGenes[gene] || gene == "KIT" || gene == "TP53"
		isAbnormal := hasOnlyClasses(scope, "alteration") || containsValue(scope, qualifierToken, "intensity")
		isPattern := gene == "TP53" && isAbnormal && containsValue(scope, resultToken, "positive") // "p53 abnormal", "mutant pattern"
		statesOnlyResult := !isBare(scope) && !hasSpecificSubject(scope) && listMethods(scope) == nil
		if statesOnlyResult && (isPattern || isSequenced && hasOnlyClasses(scope, "expression")) {
			*qualifier = token{kind: labelToken, value: "protein"}
		}
	case "analyte": // "EGFR ctDNA" names a test
		isValid = !isBare(statement) || containsValue(statement, separatorToken, "hyphen", "pair")
	case "intensity":
		lossIndex := slices.IndexFunc(before, func(t token) bool { return t.kind == classToken && t.value == "loss" })
		canEndLoss := lossIndex >= 0 && statement[lossIndex+1].kind == prepositionToken && before[index-1].kind != classToken && // "loss of PMS2, MLH1 strong staining"
			namesOnlyExpression(scope) && !hasResult(scope)
		isValid = !canEndLoss && !isBare(scope) && (!containsKind(before, negatorToken) || !containsKind(scope, negatorToken))
	case "partial": // such a stain of HER2 or p16 is not positive, and that of a suppressor neither retained nor lost
		isValid = containsValue(scope, classToken, "amp", "gain", "deletion") || canBeWeaklyPositive(gene, scope)
	case "narrative", "possession", "reporting", "further", "contrast", "quantifier":
		isValid = applySentenceWord(statement, index, scope)
	case "count": // of mutations, and not of copies or a score
		isValid = containsValue(scope, classToken, "mutation", "alteration", "submutation") && hasSubject(after) && !isNegated(scope)
	case "article": // the letter can be a residue, as in "G12D/A"
		isValid = !isBare(statement) && len(after) > 0 && after[0].kind != separatorToken && (index == 0 || after[0].kind == geneToken ||
			!hasSpecificSubject(before) && !containsValue(before[index-1:], separatorToken, "slash", "hyphen"))
	case "codon": // a change outside the listed codons makes them further findings, as in "E380Q, codons 537, 538"
		if !containsKind(scope, changeToken) && !deniesAlteration(scope) {
			return newAlternativesError(gene, "codons")
		}
		isValid = !slices.ContainsFunc(filterTokens(scope, changeToken), func(t token) bool {
			change, _ := profile.ParseProteinChange(t.value)
			return !slices.Contains(scope, token{kind: qualifierToken, value: "codon", lower: float64(change.Start)})
		})
	case "weak": // a weak stain is neither retained nor lost
		isValid = !isBare(scope) && canBeWeaklyPositive(gene, scope) && !containsKind(scope, negatorToken)
	case "decreased": // "ER low" and "HER2 low" are categories of a stain, and no decrease
		isValid = profile.MarkerVariants[gene] == nil && gene != "ERBB2" && gene != "PGR"
	case "increased":
		if gene == "TP53" && containsValue(scope, classToken, "expression") && !containsValue(scope, classToken, "mutation") { // it says which pattern is abnormal
			replaceClasses(token{kind: classToken, value: "expression"}, "alteration")
		}
		if profile.LossStainedGenes[gene] && !isNegated(scope) {
			*qualifier = token{kind: resultToken, value: "high"}
		} else if gene == "ERBB2" || profile.RearrangedGenes[gene] || containsValue(scope, classToken, "expression") {
			*qualifier = token{kind: labelToken, value: "increased"}
		}
		isValid = !profile.LossStainedGenes[gene] || !isNegated(scope)
	case "inactivating": // it would count as a target of the gene's inhibitors
		isValid = hasSpecificSubject(scope) || containsValue(scope, classToken, "truncating", "loss") || !isActivatedTarget(gene)
	case "germline", "plasma", "limited": // a normal germline or plasma leaves the tumor's state unknown
		isValid = (qualifier.value != "germline" || !isBare(scope) || !isNegated(after)) && !isDeniedAlone(before, after)
		if isNegated(scope) && profile.MarkerVariants[gene] == nil {
			*qualifier = token{kind: classToken, value: "submutation"}
		} else if canBePositiveStain(gene, scope) && listMethods(scope) == nil {
			*qualifier = sequencingLabel
		}
	case "somatic": // it leaves a germline variant open
		isValid = !isNegated(scope) || !hasSubject(before) && !isDeniedAlone(before, after)
		if isNegated(scope) && hereditaryGenes[gene] {
			*qualifier = token{kind: classToken, value: "submutation"}
		}
	case "inframe":
		isValid = hasSpecificSubject(scope) || isNegated(scope) || !needsIndelPosition(gene, scope)
		replaceClasses(token{kind: classToken, value: "submutation"}, "deletion", "insertion", "duplication")
	case "monoallelic":
		isValid = !isNegated(scope)
		if profile.MarkerVariants[gene] == nil && !isChromosome(gene) {
			replaceClasses(token{kind: classToken, value: "loh"}, "deletion", "loss")
		}
	case "region":
		isValid = !isBare(scope)
		replaceClasses(token{kind: classToken, value: "submutation"}, "deletion", "insertion", "duplication")
		*qualifier = token{kind: classToken, value: "submutation"}
	case "extent": // of a structural change; a partial deletion can activate an oncogene
		isValid = containsValue(scope, classToken, "fusion") || containsValue(scope, classToken, "deletion", "truncating") && !profile.Oncogenes[gene]
	case "karyotype": // an unlisted translocation describes only the gene that it follows
		isValid = containsValue(scope, classToken, "fusion") && !containsKind(scope[1:], separatorToken)
	case "intron": // it locates a breakpoint or a splice site; another intronic change has an unknown effect
		isValid = containsValue(scope, classToken, "fusion", "truncating", "splice", "skipping") && !isNegated(scope) || containsKind(scope, dnaToken)
	}
	if !isValid {
		return profile.NewFieldError("variant", nil, "the description of %s states no result that has a canonical form; give the alteration or the report's conclusion", gene)
	}
	return nil
}

// hereditaryGenes are those whose germline variants select a treatment.
var hereditaryGenes = profile.NewWordSet("ATM BRCA BRCA1 BRCA2 CHEK2 MLH1 MSH2 MSH6 PALB2 PMS2 VHL")

// canBeWeaklyPositive reports whether a weak or partial stain of gene has a result without, or with the score in, tokens.
func canBeWeaklyPositive(gene string, tokens []token) bool {
	hasScore := slices.ContainsFunc(tokens, func(t token) bool { return t.kind == numberToken && t.value != "%" })
	return !profile.LossStainedGenes[gene] && !profile.RearrangedGenes[gene] && gene != "P16" && (gene != "ERBB2" || hasScore)
}

// findNeighbors returns the nearest tokens on both sides of a qualifier that are neither qualifiers nor of the skipped kinds.
func findNeighbors(before, after []token, skipped ...tokenKind) (previous, rest []token) {
	for len(before) > 0 && (isQualifier(before[len(before)-1]) || containsKind(before[len(before)-1:], skipped...)) {
		before = before[:len(before)-1]
	}
	return before[max(len(before)-1, 0):], slices.DeleteFunc(slices.Clone(after), isQualifier)
}

// isDeniedAlone reports whether the qualifier between before and after is the whole object of a negator, as in "not somatic".
func isDeniedAlone(before, after []token) bool {
	previous, rest := findNeighbors(before, after, prepositionToken)
	return containsKind(previous, negatorToken) && (len(rest) == 0 || containsKind(rest[:1], separatorToken, colonToken, prepositionToken))
}

// describesSpecimen reports whether a result beside the specimen's word, which stands between before and after,
// is about the specimen and not about gene, as in "no tumor in the sample" and "tumor cells present".
func describesSpecimen(before, after []token, gene string) bool {
	previous, rest := findNeighbors(before, after, prepositionToken)
	if containsKind(previous, negatorToken) { // unlike "no tumor BRCA mutation"
		return len(rest) == 0 || !containsKind(rest[:1], geneToken, classToken, pathogenicToken) || !hasSubject(rest)
	}
	if containsValue(previous, resultToken, "low", "high") && !previous[0].isImplied && containsKind(before, colonToken) {
		return true
	}
	if adjacent, _ := findNeighbors(before, nil); containsKind(adjacent, prepositionToken, pairToken, changeToken) || gene == "HPV" || gene == "EBV" {
		return false
	}
	end := slices.IndexFunc(rest, func(t token) bool {
		return t.kind != negatorToken && t.kind != colonToken && !containsValue([]token{t}, resultToken, "detected")
	})
	if end < 0 {
		end = len(rest)
	}
	return hasResult(rest[:end]) && (end == len(rest) || containsKind(rest[end:end+1], separatorToken, prepositionToken))
}

// needsIndelPosition reports whether tokens name an insertion or deletion that gene alone would count as its usual target.
func needsIndelPosition(gene string, tokens []token) bool {
	return containsValue(tokens, classToken, "insertion", "duplication") && (gene == "EGFR" || gene == "BRAF" || gene == "KRAS") ||
		containsValue(tokens, classToken, "deletion") && (gene == "BRAF" || gene == "KRAS")
}

// newAlternativesError reports an alteration in one of several regions. No criterion means that, and the gene alone would match more.
func newAlternativesError(gene, regions string) *profile.FieldError {
	return profile.NewFieldError("variant", nil, "several %s of %s are given; give the one that is altered, or only %s for any alteration", regions, gene, gene)
}

func isActivatedTarget(gene string) bool {
	return slices.Contains(targetedKinases, gene) && gene != "JAK2" || slices.Contains([]string{"KRAS", "NRAS", "HRAS", "KIT", "FLT3", "PIK3CA", "AKT1"}, gene)
}
