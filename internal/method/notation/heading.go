package notation

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// This file decides which test a statement is a result of. A report names its specimen, its method and the kind of
// alteration in headings of any depth, so each stays in force until a heading names another. "Negative:" and "Results:" end none.

// testScope is what the earlier statements of a text say about the test.
type testScope struct {
	specimen string  // "germline", "plasma", "tissue", "unknown" under an unread heading, or ""
	method   []token // as in "IHC:"
	kind     []token // the alteration or level, as in "Amplifications:" and "High:"
	// isMethodCertain is false if method is from a remark such as "Method: IHC", which can describe the statements before it.
	isMethodCertain bool
	// isKindList is true if the next item can still be in the list that the heading of kind starts.
	isKindList bool
	// isKindOuter is true if kind has a method as its subheading, so that the next method does not end it.
	isKindOuter bool
	// hasSeveralKinds is true if an item has any one word of kind, as under "Mutations and fusions:".
	hasSeveralKinds bool
	// isKindParticiple is true under "Lost:", which can list both genes and alterations that have disappeared.
	isKindParticiple bool
}

// headingForm is how a statement introduces those after it.
type headingForm struct {
	isCertain    bool // it has a colon, and is no remark
	isSubheading bool // it directly follows another heading
}

// enterUnreadHeading notes text that can name a test of the germline or plasma, such as a product's name.
func (s *testScope) enterUnreadHeading() {
	if !s.isLimited() {
		s.specimen = "unknown"
	}
}

// isLimited reports whether a normal result of the specimen leaves the tumor's gene open.
func (s *testScope) isLimited() bool { return s.specimen != "" && s.specimen != "tissue" }

// enterHeading replaces the parts of s that words name.
func (s *testScope) enterHeading(words []token, form headingForm) {
	method, kind, specimen := listMethods(words), listKindWords(words), findSpecimen(words)
	if deniesAlteration(words) && !form.isCertain { // "No fusions detected" is a complete result
		method, kind = nil, nil
	}
	isSibling := form.isCertain && !form.isSubheading
	switch {
	case specimen != "" && specimen != "tissue", specimen == "tissue" && (isSibling || !s.isLimited()):
		s.specimen = specimen
	case isSibling && (s.specimen == "germline" && containsValue(words, qualifierToken, "somatic") ||
		s.specimen == "unknown" && method != nil || containsValue(method, labelToken, "ihc", "ish")):
		s.specimen = ""
	}
	switch {
	case method != nil && (form.isSubheading || !form.isCertain && s.isMethodCertain):
		s.method, s.isMethodCertain = listMethods(slices.Concat(s.method, method)), s.isMethodCertain || form.isCertain
		s.isKindOuter = s.isKindOuter || form.isSubheading && s.kind != nil
	case method != nil:
		s.method, s.isMethodCertain = method, form.isCertain
	case isSibling && (containsValue(kind, classToken, "mutation") || specimen == "germline" || specimen == "plasma"): // neither is stained
		s.method, s.isMethodCertain = nil, false
	}
	switch {
	case kind != nil && form.isSubheading && !isGeneralKind(s.kind):
		s.kind, s.hasSeveralKinds = listKindWords(slices.Concat(s.kind, kind)), false
	case kind != nil:
		s.kind, s.isKindList, s.isKindOuter, s.hasSeveralKinds = kind, true, false, listsSeveralKinds(words)
		s.isKindParticiple = isPredicate(words)
	case isSibling && (!s.isKindOuter && (method != nil || specimen != "") || containsValue(words, qualifierToken, "overall")):
		s.kind = nil
	case isSibling && (hasResult(words) || containsKind(words, pathogenicToken) || containsValue(words, qualifierToken, "section")):
		s.isKindList = false
	}
}

func findSpecimen(words []token) string {
	for _, specimen := range [...]string{"germline", "plasma", "tissue"} {
		if containsValue(words, qualifierToken, specimen) {
			return specimen
		}
	}
	return ""
}

func namesLimitedTest(words []token) bool {
	return containsValue(words, qualifierToken, "germline", "plasma")
}

func listMethods(words []token) (methods []token) {
	for _, word := range words {
		if containsValue([]token{word}, labelToken, "ihc", "ish", "pcr", "sequencing") && !slices.Contains(methods, word) {
			methods = append(methods, word)
		}
	}
	return methods
}

// listKindWords returns the words of a heading that name what its items have.
func listKindWords(words []token) (kind []token) {
	for _, word := range words {
		if word.kind == labelToken && word.value == "measure" {
			word = token{kind: classToken, value: "amp"}
		}
		word.isCollective = false
		switch {
		case slices.Contains(kind, word):
		case containsKind([]token{word}, classToken, changeToken, exonToken), containsValue([]token{word}, resultToken, "high", "low", "intermediate", "deficient", "proficient", "unmethylated"):
			kind = append(kind, word)
		}
	}
	return kind
}

// listsSeveralKinds reports whether words join different kinds of alteration, as "Mutations and fusions" does.
// A gene that they introduce can have any one of them.
func listsSeveralKinds(words []token) bool {
	var firstKind []string
	start := 0
	for end := 0; end <= len(words); end++ {
		if end < len(words) && (words[end].kind != separatorToken || words[end].value == "hyphen" || words[end].value == "parenthesis") {
			continue
		}
		kind := listDistinctKinds(words[start:end])
		if firstKind != nil && kind != nil && !slices.Equal(firstKind, kind) {
			return true
		}
		start = end + 1
		if firstKind == nil {
			firstKind = kind
		}
	}
	return false
}

// listDistinctKinds returns the sorted values of listKindWords(words), with one value for the words that mean the same kind.
func listDistinctKinds(words []token) (kinds []string) {
	for _, word := range listKindWords(words) {
		kinds = append(kinds, cmp.Or(kindSynonyms[word.value], word.value))
	}
	slices.Sort(kinds)
	return slices.Compact(kinds)
}

var kindSynonyms = map[string]string{"submutation": "mutation", "alteration": "mutation", "deletion": "loss", "deficient": "loss"}

// isGeneralKind reports whether kind is empty or a word such as "mutations", under which reports list any alteration.
func isGeneralKind(kind []token) bool {
	return !containsKind(kind, resultToken, changeToken, exonToken) && hasOnlyClasses(kind, "mutation", "alteration")
}

// changesMeaning reports whether current, which was read by itself or with the words of its heading, can mean something else
// as a result of s. isFirstItem is true directly below a heading.
func (s *testScope) changesMeaning(current *statement, isFirstItem bool) bool {
	if s.isLimited() && slices.ContainsFunc(current.findings, isNormalGene) {
		return true
	}
	return (s.method != nil || s.kind != nil) && slices.ContainsFunc(current.clauses, func(c clause) bool {
		return !slices.ContainsFunc(s.listAlternatives(c), func(test testScope) bool {
			return !test.changesResult(c) && (current.isInherited || !test.changesAlteration(c, isFirstItem))
		})
	})
}

// listAlternatives returns a scope for each kind of s that c can have. Only a change or a result selects among several.
func (s *testScope) listAlternatives(c clause) (alternatives []testScope) {
	tokens := c.listTokens()
	if !s.hasSeveralKinds || len(s.kind) != len(filterTokens(s.kind, classToken)) || s.kind == nil || !containsKind(tokens, changeToken, pairToken) && !hasResult(tokens) {
		return []testScope{*s}
	}
	for index := range s.kind {
		alternatives = append(alternatives, *s)
		alternatives[index].kind = s.kind[index : index+1]
	}
	return alternatives
}

// changesResult reports whether c has a result, such as "negative" or "no alteration", that means something else in s.
func (s *testScope) changesResult(c clause) bool {
	tokens := c.listTokens()
	if hasSubject(tokens) && (!isNegated(tokens) || hasSpecificSubject(tokens) || !hasOnlyClasses(tokens, "mutation", "alteration")) ||
		!hasResult(tokens) || profile.MarkerVariants[c.gene] != nil || containsValue(tokens, labelToken, "ihc", "ish") {
		return false
	}
	var topic []token
	if !containsValue(tokens, classToken, "mutation") && (c.gene != "CD274" || s.isKindList) {
		topic = filterTokens(s.kind, classToken, changeToken, exonToken)
	}
	if listMethods(tokens) == nil && containsValue(s.method, labelToken, "ihc", "ish") {
		topic = slices.Concat(s.method, topic)
	}
	return topic != nil && !keepsFindings(c, topic, func(alone, inTopic profile.Biomarker) bool {
		return inTopic == alone || alone.Variant != "" && inTopic.Matches(alone)
	})
}

// changesAlteration reports whether the kind of s can complete or reverse what c names, as "Deletions:" does "EGFR exon 19"
// and "Lost:" does "EGFR T790M".
func (s *testScope) changesAlteration(c clause, isFirstItem bool) bool {
	tokens := c.listTokens()
	if s.kind == nil || isNegated(tokens) || containsValue(tokens, resultToken, "detected") && !hasOnlyClasses(tokens, "expression", "promoter") {
		return false
	}
	isIncomplete := !hasResult(tokens) && !containsKind(tokens, changeToken, dnaToken, pairToken, numberToken) && profile.MarkerVariants[c.gene] == nil &&
		(hasOnlyClasses(tokens, "expression", "promoter") || containsKind(tokens, exonToken) && hasOnlyClasses(tokens, "mutation", "alteration"))
	canReverse := !hasVerdict(tokens) && (containsValue(s.kind, classToken, "loss") || listLevels(s.kind) != nil && !hasSpecificSubject(tokens))
	isListed := s.isKindList && !isGeneralKind(s.kind) && (isFirstItem || canReverse && (profile.MarkerVariants[c.gene] == nil || !hasResult(tokens)))
	if isFirstItem && isListed && containsValue(s.kind, classToken, "loss") && containsKind(tokens, pairToken, changeToken) {
		return true
	}
	isIncomplete = isIncomplete && (!isGeneralKind(s.kind) || !containsKind(tokens, classToken))
	return (isIncomplete || isListed) && !keepsFindings(c, s.kind, func(alone, inKind profile.Biomarker) bool { return inKind == alone })
}

// keepsFindings reports whether each finding of c has an equivalent one when c is read after words.
func keepsFindings(c clause, words []token, isEquivalent func(alone, joint profile.Biomarker) bool) bool {
	alone, _ := interpretClause(c.gene, c.listTokens())
	joint, _ := interpretClause(c.gene, slices.Concat(words, c.listTokens()))
	return !slices.ContainsFunc(alone.findings, func(b profile.Biomarker) bool {
		return !slices.ContainsFunc(joint.findings, func(other profile.Biomarker) bool { return isEquivalent(b, other) })
	})
}

// isSuppressorLoss reports whether b shows that a heading such as "Loss:" lists genes, and not alterations that have disappeared.
func isSuppressorLoss(b profile.Biomarker) bool {
	return b.Variant == "loss" && (profile.LossStainedGenes[b.Gene] || unstainedSuppressors[b.Gene])
}

// continuesList reports whether current, which has its own description, is an item of the list under heading.
// After any other statement, a gene alone can be outside the list.
func continuesList(heading []token, current *statement) bool {
	kind := listKindWords(heading)
	if current.err != nil {
		return isBare(current.words) || kind == nil && !deniesAlteration(current.words)
	}
	return !slices.ContainsFunc(current.clauses, func(c clause) bool {
		tokens := c.listTokens()
		switch {
		case !c.isAlteration:
			return true
		case isGeneralKind(kind) && !containsValue(kind, classToken, "mutation"):
			return false
		case isGeneralKind(kind):
			return !containsKind(tokens, changeToken, dnaToken, exonToken) && !containsValue(tokens, classToken, "mutation")
		}
		return !containsValue(kind, classToken, "fusion") || !containsKind(tokens, pairToken)
	})
}

// refuseEarlierResults refuses the statements whose meaning changes if they are results of the test that words name.
// A statement under a heading that names its own method or specimen is not one.
func refuseEarlierResults(earlier []*statement, words []token) {
	for _, current := range earlier {
		var test testScope
		if current.test.specimen != "tissue" {
			test.specimen = findSpecimen(words)
		}
		if current.test.method == nil || !current.test.isMethodCertain {
			test.method = listMethods(words)
		}
		if test.changesMeaning(current, false) {
			current.refuse(newScopeError(current.getFirstGene()))
		}
	}
}

// shareLimitedTest refuses a normal result whose sentence starts or ends with a germline or plasma test of another gene,
// as in "EGFR negative; KRAS negative (plasma)". It runs when current is read.
func (p *textParser) shareLimitedTest(current *statement) {
	if p.isSentenceLimited && slices.ContainsFunc(current.findings, isNormalGene) {
		current.refuse(newScopeError(current.getFirstGene()))
	}
	words := current.words
	if lastWord := words[len(words)-1:]; current.err != nil && namesLimitedTest(lastWord) {
		refuseEarlierResults(p.statements, lastWord)
	}
	if !namesLimitedTest(words) || !isNegated(words) {
		return
	}
	p.isSentenceLimited = p.isSentenceLimited || namesLimitedTest(words[:slices.IndexFunc(words, isGeneOrPair)])
	if namesLimitedTest(words[slices.IndexFunc(words, func(t token) bool { return isNegated([]token{t}) }):]) {
		refuseEarlierResults(p.statements[min(p.sentenceStart, len(p.statements)):], filterTokens(words, qualifierToken))
		p.sentenceStart = len(p.statements)
	}
}
