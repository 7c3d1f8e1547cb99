package profile

import "slices"

// This file decides where a list of genes ends, if one description precedes it and another follows it.

// kindByClass groups the classes that name one kind of alteration. Other classes, such as "truncating", only refine a kind.
var kindByClass = map[string]string{
	"mutation": "mutation", "amp": "amp", "gain": "amp", "loss": "loss", "deletion": "loss", "fusion": "fusion", "methylated": "methylated", "expression": "expression",
}

func listAlterationKinds(tokens []token) (kinds []string) {
	for _, class := range listValues(tokens, classToken) {
		if kind := kindByClass[class]; kind != "" {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// introducesKind reports whether prefix gives the genes after it a kind of alteration, as "mutations in" and "Deletions:" do.
// Reports list every kind under the heading "Mutations:".
func introducesKind(prefix []token) bool {
	kinds := listAlterationKinds(prefix)
	if kinds == nil || deniesAlteration(prefix) {
		return false
	}
	if containsKind(prefix, colonToken) {
		return !slices.Contains(kinds, "mutation")
	}
	return containsKind(prefix, prepositionToken)
}

// statesLostExpression reports whether the words after list can be the predicate of those before it, as in "expression of MLH1 and PMS2 is lost".
func statesLostExpression(list []clause) bool {
	prefix, suffix := list[0].prefix, list[len(list)-1].tokens
	return lossStainedGenes[list[0].gene] && slices.Equal(listValues(prefix, classToken), []string{"expression"}) && !hasResult(prefix) && containsValue(suffix, classToken, "loss")
}

// findSuffixList returns the index of the first clause that the words after the last of clauses describe. It is 0 unless another kind
// of alteration precedes them, as in "mutations in KRAS and TP53, MET amplification". isCertain is false if a gene can have either kind.
func findSuffixList(clauses []clause) (start int, isCertain bool) {
	last := len(clauses) - 1
	prefix, suffix := clauses[0].prefix, clauses[last].tokens
	prefixKinds := listAlterationKinds(prefix)
	suffixKinds := slices.DeleteFunc(listAlterationKinds(suffix), func(kind string) bool {
		return slices.Contains(prefixKinds, kind) || kind == "expression" && slices.Contains(prefixKinds, "loss") && lossStainedGenes[clauses[last].gene] == lossStainedGenes[clauses[0].gene]
	})
	if last == 0 || !hasSubject(prefix) || len(suffixKinds) == 0 || hasSpecificSubject(suffix) || hasResult(prefix) && deniesAlteration(suffix) {
		return 0, true
	}
	if start = findSecondList(clauses); start > 0 {
		return start, true
	}
	hasConjunction := isConjunction(clauses[last].joiner)
	if statesLostExpression(clauses) { // after a comma, the earlier genes can be expressed
		return 0, hasConjunction || containsKind(prefix, colonToken)
	}
	if !introducesKind(prefix) || hasConjunction && suffix[0].kind == colonToken {
		return 0, true
	}
	for start = 1; start < last && canHaveKinds(clauses[start].gene, prefixKinds); {
		start++
	}
	return start, start == 1 || !canHaveKinds(clauses[start-1].gene, suffixKinds)
}

// findSecondList returns the index after the conjunction and comma that end the first list of clauses, or 0 if there are none.
func findSecondList(clauses []clause) int {
	for start := 2; start < len(clauses); start++ {
		if joiner := clauses[start-1].joiner; clauses[start].joiner == "comma" && isConjunction(joiner) &&
			(joiner != "slash" || !slices.ContainsFunc(clauses[start+1:], func(c clause) bool { return c.joiner != "slash" })) {
			return start
		}
	}
	return 0
}

// canExtendResult reports whether the result after list can also be about its earlier genes, as in "mutations in KRAS, NRAS, BRAF: negative".
func canExtendResult(list []clause) bool {
	prefix, source := list[0].prefix, list[len(list)-1]
	if len(list) == 1 {
		return false
	}
	if previous := list[len(list)-2]; len(list) > 2 && previous.joiner == "comma" && (isConjunction(source.joiner) || isOnePanel(previous.gene, source.gene)) {
		return true
	}
	isExpression := slices.Equal(listAlterationKinds(prefix), []string{"expression"})
	switch {
	case source.joiner != "comma":
		return !hasResult(prefix) && (deniesAlteration(source.tokens) || isExpression && listLevels(source.tokens) != nil && !containsValue(source.tokens, resultToken, "high"))
	case hasResult(prefix) || !hasSubject(prefix) || !startsDenial(source.tokens) || !canHaveKinds(source.gene, listAlterationKinds(prefix)):
		return false
	}
	return isExpression && !isGenotyped(source.gene) || source.gene != "ERBB2" && source.gene != "CD274" && hasColonBeforeResult(source.tokens) && !containsKind(prefix, colonToken)
}

func canHaveKinds(gene string, kinds []string) bool {
	return !slices.ContainsFunc(kinds, func(kind string) bool { return !canInheritClass(gene, kind) })
}

// isOnePanel reports whether reports often give the genes a and b one result.
func isOnePanel(a, b string) bool {
	if receptorGenes[a] != "" || b == "ERBB2" {
		return receptorGenes[a] != ""
	}
	return isUsuallyStained(a) && isUsuallyStained(b) || isDriverGene(a) && isDriverGene(b)
}
