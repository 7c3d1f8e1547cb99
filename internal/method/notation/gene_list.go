package notation

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
)

// This file gives each gene of a list the words that the list states once.

// shareSuffixes extends what follows the last gene of a list to its other genes, as in "EGFR, ALK, ROS1: negative".
func shareSuffixes(clauses []clause) *profile.FieldError {
	for last := len(clauses) - 1; last > 0; last-- {
		source, previous := clauses[last], clauses[last-1]
		if source.joiner == "" && isBare(source.tokens) && (hasResult(previous.tokens) || containsKind(previous.tokens, classToken) ||
			hasSubject(previous.prefix) && hasSubject(previous.tokens)) {
			return newScopeError(source.gene) // "EGFR L858R wild-type ALK"
		}
		if isBare(source.tokens) || !isBare(source.prefix) {
			continue
		}
		first := last
		for first > 0 && isBare(clauses[first].prefix) && isBare(clauses[first-1].tokens) && canShareResult(clauses[first-1].gene, source.gene) {
			first--
		}
		if first > 0 && isConjunction(clauses[first].joiner) && isBare(clauses[first].prefix) && isBare(clauses[first-1].tokens) &&
			isPredicate(source.tokens) && canJoinStains(clauses[first-1:last+1]) {
			return newScopeError(clauses[first-1].gene)
		}
		start, isCertain := findSuffixList(clauses[first : last+1])
		if !isCertain {
			return newScopeError(clauses[first+max(start-1, 0)].gene)
		}
		first += start
		clauses[first].startsList = start > 0
		if first > 0 && start == 0 && isBare(clauses[first].prefix) && mayExtendDenial(clauses[first-1], clauses[first].joiner, source) {
			// Only like items share a denial: each names its alteration, and the denial follows the last.
			denialIndex := slices.IndexFunc(source.tokens, func(t token) bool { return deniesAlteration([]token{t}) })
			if hasSpecificSubject(clauses[first-1].tokens) != hasSpecificSubject(source.tokens) || !isExplicitList(clauses[first-1:last+1]) || !hasSubject(source.tokens[:denialIndex]) {
				return newScopeError(clauses[first-1].gene)
			}
			clauses[first-1].tokens = slices.Concat(clauses[first-1].tokens, []token{{kind: colonToken}}, filterTokens(source.tokens, resultToken, negatorToken, reasonToken))
		}
		if err := shareSuffix(clauses[first : last+1]); err != nil {
			return err
		}
		last = min(last, first+1)
	}
	return nil
}

func isConjunction(joiner string) bool { return joiner == "and" || joiner == "or" || joiner == "slash" }

// checkListScopes refuses an alteration that the denial of another clause can be meant for too. It runs after the clauses
// have shared their words, so such an alteration must state that it was found. isCompact is true for a list of GENE:variant.
// hasPluralDenial is true if the sentence has a verb that can be meant for all of its items.
func checkListScopes(clauses []clause, isCompact, hasPluralDenial bool) *profile.FieldError {
	var denied *clause // the last clause with a denial
	isOpen := false    // a denial precedes its items, and no clause with its own verdict has followed
	for index := range clauses {
		current := &clauses[index]
		tokens := current.listTokens()
		if isCompact && current.isListMember && !current.isAlteration && clauses[index+1].joiner == "comma" && (!profile.IsDriverGene(current.gene) || !profile.IsDriverGene(clauses[index+1].gene)) {
			return newScopeError(current.gene) // "TP53,KRAS:wildtype" can be two canonical findings
		}
		if !current.isAlteration {
			if deniesAlteration(tokens) {
				denied, isOpen = current, startsDenial(current.prefix) || isOpen && !hasResult(tokens)
			}
			continue
		}
		if isOpen && containsKind(denied.prefix, negatorToken) { // "no A, and B was detected"
			tokens = slices.DeleteFunc(tokens, func(t token) bool { return t.value == "detected" })
		}
		isUnclear := false
		switch {
		case isBare(tokens) && len(clauses) > 1:
			isUnclear = current.joiner == "parenthesis" || profile.MarkerVariants[current.gene] != nil && !profile.NamesAbnormalResult(current.gene) ||
				denied != nil && (!isCompact || profile.IsDriverGene(denied.gene) && profile.IsDriverGene(current.gene))
		case denied == nil:
		case current.joiner == "or":
			isUnclear = true
		case !hasVerdict(tokens):
			isUnclear = isOpen || current.isContinuation && denied == &clauses[index-1] || current.gene == denied.gene && deniesNextSubject(denied.tokens)
		}
		isUnclear = isUnclear || hasPluralDenial && !isPredicate(tokens) && slices.ContainsFunc(clauses[index:], func(c clause) bool { return deniesAlteration(c.tokens) })
		if isUnclear || !hasVerdict(tokens) && canEndInDenial(clauses[index:]) {
			return newScopeError(current.gene)
		}
		isOpen = isOpen && !hasVerdict(tokens)
	}
	return nil
}

// hasPluralDenial reports whether words have a plural verb before a denial, as in "EGFR L858R, ALK and ROS1 were negative".
func hasPluralDenial(words []token) bool {
	index := slices.Index(words, token{kind: qualifierToken, value: "plural"})
	return index >= 0 && deniesAlteration(words[index:])
}

var nonePattern = lazyregexp.New(`(?i)\bnone\b`)

// endsInCollectiveDenial reports whether "none" follows a list of alterations that have no labels of their own, as in "EGFR L858R, ALK fusion: none detected".
func endsInCollectiveDenial(text string, clauses []clause) bool {
	last := len(clauses) - 1
	return last > 0 && hasSubject(clauses[last].tokens) && !containsKind(clauses[0].tokens, colonToken) && nonePattern.MatchString(text)
}

// deniesNextSubject reports whether tokens have a denial before a change or an exon, as "negative for L858R" does.
func deniesNextSubject(tokens []token) bool {
	index := slices.IndexFunc(tokens, func(t token) bool { return deniesAlteration([]token{t}) })
	return index >= 0 && hasSpecificSubject(tokens[index:])
}

// canEndInDenial reports whether the first of clauses, an alteration without a verdict, can belong to a list that ends in a denial.
func canEndInDenial(clauses []clause) bool {
	first := clauses[0].listTokens()
	for index, next := range clauses[1:] {
		if !isBare(next.prefix) && hasResult(next.prefix) || next.isAlteration && hasVerdict(next.tokens) {
			return false
		}
		denialIndex := slices.IndexFunc(next.tokens, func(t token) bool { return startsDenial([]token{t}) })
		if next.isAlteration || next.isListMember && isBare(next.prefix) {
			continue
		}
		if denialIndex < 0 {
			return false
		}
		isNamedWithResult := containsKind(next.tokens[:denialIndex], resultToken) // "dMMR not detected"
		isMarker := profile.MarkerVariants[clauses[0].gene] != nil
		switch {
		case next.isContinuation && index == 0: // "missense, T1354M, VUS"
			return !hasSpecificSubject(first) && hasSpecificSubject(next.tokens) || containsKind(next.tokens, reasonToken)
		case isNamedWithResult:
			return hasResult(first) || isConjunction(next.joiner)
		case hasResult(first):
			return isMarker && isConjunction(next.joiner) && (hasSubject(next.tokens) || containsKind(next.tokens, negatorToken, reasonToken))
		}
		return index > 0 && hasSubject(next.tokens) && (next.joiner == "and" || next.joiner == "or") // "EGFR L858R, KRAS and BRAF mutations not detected"
	}
	return false
}

// canShareResult reports whether two genes can be in a list with one result. "KRAS, MSI high" is no such list.
func canShareResult(a, b string) bool {
	isStain := func(gene string) bool {
		return gene == "ERBB2" || gene == "AR" || slices.Contains(profile.MarkerVariants[gene], "positive") || gene == "PGR"
	}
	return profile.MarkerVariants[a] == nil && profile.MarkerVariants[b] == nil || isStain(a) && isStain(b) || profile.MarkerVariants[a] != nil && profile.MarkerVariants[b] != nil
}

// mayExtendDenial reports whether the negation or dismissal in source can also be meant for previous, which names an alteration.
func mayExtendDenial(previous clause, joiner string, source clause) bool {
	if !deniesAlteration(source.tokens) || hasResult(previous.tokens) || hasResult(previous.prefix) || containsKind(previous.tokens, numberToken, pathogenicToken) {
		return false
	}
	if !canShareResult(previous.gene, source.gene) {
		return isConjunction(joiner) && (isNegated(source.tokens) || containsKind(source.tokens, reasonToken)) || isBare(previous.tokens) && (joiner != "comma" || profile.MarkerVariants[previous.gene] != nil || containsKind(source.tokens, colonToken, reasonToken))
	}
	if isConjunction(joiner) {
		return hasSubject(source.tokens) || profile.MarkerVariants[source.gene] == nil
	}
	if !hasSubject(source.tokens) {
		return hasColonBeforeResult(source.tokens) && !containsKind(previous.tokens, colonToken) // "EGFR, BRAF V600E, ALK: negative"
	}
	// After a comma, only like subjects form a list: "EGFR L858R, ALK fusion negative" is two statements.
	return hasSpecificSubject(source.tokens) == hasSpecificSubject(previous.tokens) &&
		(isNegated(source.tokens) || hasColonBeforeResult(source.tokens))
}

func hasColonBeforeResult(tokens []token) bool {
	index := slices.IndexFunc(tokens, func(t token) bool { return hasResult([]token{t}) })
	return index > 0 && tokens[index-1].kind == colonToken
}

// isExplicitList reports whether a conjunction, a slash or a colon marks list as having one result.
func isExplicitList(list []clause) bool {
	last := list[len(list)-1]
	return isConjunction(last.joiner) || hasColonBeforeResult(last.tokens)
}

// shareSuffix gives the tokens of the last clause of list to the others, which are bare.
func shareSuffix(list []clause) *profile.FieldError {
	source := list[len(list)-1]
	isDenial := deniesAlteration(source.tokens)
	testIndex := slices.IndexFunc(source.tokens, func(t token) bool { return containsValue([]token{t}, labelToken, "test", "sequencing", "pcr") })
	switch {
	case len(list) == 1:
		return nil
	case hasResult(list[0].prefix) && !startsDenial(list[0].prefix) && !canFollowResult(list[0], source):
		if hasSubject(list[0].prefix) || deniesAlteration(list[0].prefix) {
			return nil // "mutant TP53, MLH1 loss" is two findings
		}
		return newScopeError(list[0].gene)
	case source.joiner == "comma" && hasSubject(source.tokens) && !isDenial && slices.Equal(list[0].prefix, []token{{kind: resultToken, value: "negative"}}): // "negative PD-L1, EGFR mutation"
		return newScopeError(source.gene)
	case source.joiner == "plus" && hasResult(source.tokens): // "ER + PR -"
		return newScopeError(list[0].gene)
	case !isDenial && testIndex >= 0 && hasSubject(source.tokens[testIndex:]): // "EGFR and KRAS testing: G12C" lists the tested genes
		return newScopeError(list[0].gene)
	case hasSpecificSubject(source.tokens) && describesTestedGenes(list):
		return newScopeError(list[0].gene)
	case hasSpecificSubject(source.tokens) || containsKind(source.tokens, numberToken) && !isExplicitList(list):
		if isDenial || !hasSpecificSubject(source.tokens) && countInheritingGenes(list) == len(list)-1 { // "EGFR, MET amplification (CN 12)"
			return newScopeError(list[0].gene)
		}
		return nil
	case isDenial && (isExplicitList(list) || len(list) > 2 || profile.IsDriverGene(list[0].gene) && profile.IsDriverGene(source.gene)):
	case isDenial:
		return newScopeError(list[0].gene)
	case followsGeneralHeading(list) && countInheritingGenes(list) > 0 && !describesWholeList(source.tokens): // "Mutations: KRAS, MET amplification"
		return newScopeError(list[0].gene)
	case isConjunction(source.joiner) || !isBare(list[0].prefix):
	case profile.MarkerVariants[list[0].gene] != nil || profile.LossStainedGenes[list[0].gene] && profile.LossStainedGenes[source.gene]:
	default:
		switch count := countInheritingGenes(list); {
		case count > 0 && describesWholeList(source.tokens):
		case count == len(list)-1 && !containsValue(source.tokens, colonToken, "canonical"):
			return newScopeError(list[0].gene) // "EGFR, MET amplification"
		default:
			return nil // in "TP53, MET amplification", TP53 cannot have the kind, so the list has genes alone
		}
	}
	for index := range list[:len(list)-1] {
		list[index].tokens = slices.Concat(list[index].tokens, adaptSharedTokens(source.tokens, source.gene, list[index].gene, isDenial || deniesAlteration(list[0].prefix)))
		list[index].isListMember = true
	}
	return nil
}

// followsGeneralHeading reports whether list follows words that introduce any kind of alteration, and has commas alone or a gene that cannot have its last kind.
func followsGeneralHeading(list []clause) bool {
	prefix, source := list[0].prefix, list[len(list)-1]
	return !isBare(prefix) && !deniesAlteration(prefix) && hasOnlyClasses(prefix, "mutation", "alteration") && !containsKind(prefix, labelToken) &&
		(!isConjunction(source.joiner) || countInheritingGenes(list) < len(list)-1) && slices.ContainsFunc(listAlterationKinds(source.tokens), func(kind string) bool { return kind != "mutation" })
}

// describesTestedGenes reports whether the words after list can be the result of testing all its genes, as in "KIT, PDGFRA: exon 11 deletion".
func describesTestedGenes(list []clause) bool {
	source := list[len(list)-1]
	isPanel := isConjunction(source.joiner) || profile.IsDriverGene(source.gene) && profile.IsDriverGene(list[len(list)-2].gene)
	return isPanel && slices.Contains(source.tokens[:slices.IndexFunc(source.tokens, func(t token) bool { return hasSpecificSubject([]token{t}) })], token{kind: colonToken})
}

// countInheritingGenes returns the number of bare genes in list that would have the variant of its last clause if they shared its tokens.
func countInheritingGenes(list []clause) (count int) {
	source := list[len(list)-1]
	own, _ := interpretClause(source.gene, source.tokens)
	if len(own.findings) == 0 || own.findings[0].Variant == "" || !hasSubject(source.tokens) && own.findings[0].Variant != "fusion" {
		return 0
	}
	for _, member := range list[:len(list)-1] {
		shared, _ := interpretClause(member.gene, slices.Concat(member.tokens, adaptSharedTokens(source.tokens, source.gene, member.gene, false)))
		if len(shared.findings) > 0 && shared.findings[0].Variant == own.findings[0].Variant {
			count++
		}
	}
	return count
}

// describesWholeList reports whether tokens, which follow the last gene of a comma list, are certainly about all of its genes.
func describesWholeList(tokens []token) bool {
	index := slices.IndexFunc(tokens, func(t token) bool { return !isBare([]token{t}) })
	return tokens[index].isCollective || slices.Contains(tokens[:index], token{kind: colonToken})
}

// canFollowResult reports whether the words after source can complete the result before first,
// as in "positive for KRAS and NRAS mutations" and "retained MLH1 and PMS2 expression".
func canFollowResult(first, source clause) bool {
	switch {
	case hasSpecificSubject(source.tokens):
		return !deniesAlteration(first.prefix) // nothing is shared
	case containsKind(source.tokens, numberToken):
		return false
	case hasOnlyClasses(source.tokens, append(listValues(first.prefix, classToken), "expression")...):
		return true
	case hasSubject(first.prefix) || deniesAlteration(first.prefix):
		return false
	}
	return hasOnlyClasses(source.tokens, "mutation", "alteration") && !profile.MutationClassGenes[first.gene] ||
		hasOnlyClasses(source.tokens, "fusion") && profile.RearrangedGenes[first.gene] || hasOnlyClasses(source.tokens, "amp") && !profile.IsGenotyped(first.gene)
}

// sharePrefixes extends what precedes the first gene of a list to its other genes, as in "negative for EGFR, ALK and ROS1".
func sharePrefixes(clauses []clause) *profile.FieldError {
	var prefix []token
	source := 0 // the clause that prefix is from
	for index := range clauses {
		current := &clauses[index]
		isListItem := isBare(current.tokens) || slices.Equal(current.tokens, []token{{kind: classToken, value: "expression"}}) ||
			completesLoss(prefix, current.tokens) && clauses[index-1].isListMember
		hasOwnResult := hasResult(current.tokens) &&
			(!containsKind(prefix, negatorToken) || isNegated(current.tokens) || !containsValue(current.tokens, resultToken, "detected"))
		switch {
		case !isBare(current.prefix) || index == 0:
			prefix, source = current.prefix, index
		case isBare(prefix):
		case current.startsList && !deniesAlteration(prefix):
			prefix = nil
		case current.startsList && !startsDenial(prefix) && !hasResult(current.tokens), // "wild-type EGFR and ALK, KRAS, TP53 mutated"
			isBare(current.tokens) && listLevels(prefix) != nil && !canShareResult(clauses[source].gene, current.gene): // "stable MSI, KRAS"
			return newScopeError(current.gene)
		case hasOwnResult && hasResult(prefix) && containsKind(prefix, reasonToken) == containsKind(current.tokens, reasonToken),
			!isListItem && (profile.MarkerVariants[current.gene] != nil || !deniesAlteration(prefix)):
			prefix = nil
		case hasSpecificSubject(prefix) && deniesAlteration(prefix), current.startsList && current.isListMember,
			deniesAlteration(prefix) && clauses[source].isContinuation && current.gene != clauses[source].gene, // "EGFR L858R without T790M, TP53"
			slices.Equal(prefix, []token{{kind: negatorToken}}) && isBare(current.tokens) && !isBare(clauses[index-1].tokens) && !current.isListMember &&
				!slices.ContainsFunc(clauses[index:], func(c clause) bool { return c.joiner == "or" }): // "no ALK fusion, TP53"
			return newScopeError(current.gene)
		case hasSpecificSubject(prefix):
			prefix = nil
		case isListItem, current.isListMember, clauses[index-1].isListMember, containsKind(prefix, colonToken),
			slices.ContainsFunc(clauses[index:], func(c clause) bool { return c.joiner == "or" }):
			current.prefix = slices.Concat(adaptSharedTokens(prefix, "", current.gene, deniesAlteration(prefix) || deniesAlteration(current.tokens)), current.prefix)
		default:
			return newScopeError(current.gene)
		}
	}
	return nil
}

// adaptSharedTokens returns the tokens that gene takes from sourceGene. A class that cannot describe gene becomes
// any alteration, which holds under either reading of the list: "NPM1 and FLT3-ITD" has no ITD of NPM1.
// A denial keeps its class, because the denial of any alteration would say more than the text.
func adaptSharedTokens(tokens []token, sourceGene, gene string, isDenial bool) []token {
	adapted := slices.Clone(tokens)
	if isDenial || profile.MarkerVariants[gene] != nil {
		return adapted
	}
	isMethylation := containsValue(tokens, classToken, "methylated")
	for index, next := range tokens {
		if next.kind != classToken {
			continue
		}
		if next.value == "promoter" && isMethylation {
			next.value = "methylated"
		}
		if isChromosome(sourceGene) && !isChromosome(gene) || !canInheritClass(gene, next.value) {
			adapted[index].value = "alteration"
		}
	}
	return adapted
}

// canInheritClass reports whether class is usual enough for gene to be implied by another gene of its list.
func canInheritClass(gene, class string) bool {
	switch class {
	case "itd", "ptd", "tkd", "kdd", "viii", "v7", "nonv600", "nong12c":
		return false
	case "promoter":
		return gene == "TERT"
	case "exonuclease":
		return gene == "POLE" || gene == "POLD1"
	case "methylated":
		return gene == "BRCA1" || !profile.SequencedGenes[gene] && gene != "TP53"
	case "fusion":
		return slices.Contains(fusionGenes, gene) || commonPartners[gene] || gene == "NTRK" || gene == "FGFR"
	case "amp", "gain":
		return !profile.LossStainedGenes[gene] && !unstainedSuppressors[gene]
	case "loss", "deletion":
		return !isActivatedTarget(gene) && gene != "RAS" && !strings.HasPrefix(gene, "IDH")
	}
	return true
}

// unstainedSuppressors are the common tumor suppressors outside lossStainedGenes.
var unstainedSuppressors = profile.NewWordSet("APC BRCA BRCA1 BRCA2 CDKN2A CDKN2B FBXW7 KEAP1 NF1 NF2 PALB2 TP53 TSC1 TSC2 VHL")

// isChromosome reports whether symbol is a chromosome or an arm, such as CHR17P, unlike the gene CHRNA3.
func isChromosome(symbol string) bool {
	return strings.HasPrefix(symbol, "CHR") && strings.IndexAny(symbol, Digits+"X") == len("CHR")
}
