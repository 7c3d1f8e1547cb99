package mcode

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

const (
	resultPositive = "positive"
	resultNegative = "negative"
)

// The values of testResult.assay for a marker.
const (
	assayStain         = "stain"
	assayHybridization = "hybridization"
)

const (
	reasonUnresolvedName  = "the test's name is not understood, or contradicts its code"
	reasonUnresolvedValue = "the test has no readable result: its value or interpretation is not understood, or they disagree"
	reasonStainedGenotype = "a stain establishes no genotype"
	reasonAbsent          = "the tested variants are reported as absent"
)

// isStainResult reports whether a stain can establish finding. The grammar writes a positive ALK stain, which selects therapy alone, as a fusion.
func isStainResult(finding profile.Biomarker) bool {
	return slices.Contains([]string{resultPositive, resultNegative, "low", "high", "stable", "expression", "loss", "proficient", "deficient"}, finding.Variant) ||
		finding == profile.Biomarker{Gene: "ALK", Variant: "fusion"}
}

// readTests reads an Observation, and each of its components, as the test of a gene or marker. The kind is kindNone if none is one.
func (c *Collector) readTests(item *resource, method string) content {
	read := c.readTest(&item.codedValue, method)
	var parts []content
	for index := range item.Component {
		if part := c.readTest(&item.Component[index], method); part.kind != kindNone && len(c.identifyTest(item.Component[index].Code).genes) > 0 {
			parts = append(parts, part)
		}
	}
	panel := c.identifyTest(item.Code)
	if panel.isIgnored || len(parts) == 0 || len(panel.genes) == 1 && item.hasCodedValue() {
		return read
	}
	read = content{kind: kindMarkerTest, result: testResult{assay: assayStain}}
	for _, part := range parts {
		read.reviewItems += part.reviewItems
		read.result.unreadGenes += part.result.unreadGenes
		read.result.qualifiers += part.result.qualifiers
		read.result.measuredGenes += part.result.measuredGenes
		read.result.panelVariants += part.result.panelVariants
		if part.kind == kindMarkerTest {
			read.result.biomarkers += part.result.biomarkers
			read.result.emptyResults += part.result.emptyResults
			read.result.isEquivocalStain = read.result.isEquivocalStain || part.result.isEquivocalStain
		} else {
			read.result.panelVariants += part.result.biomarkers
		}
		if part.note != "" {
			read.note, read.result.name = part.note, part.result.name
			read.result.isVariantTest = read.result.isVariantTest || part.result.isVariantTest
		}
	}
	if !panel.isResolved || panel.tokens.hasRole("detail") {
		read.addReviewItem(mapping.Tests, item.Code.toMappingKeys())
		read.markUnread(reasonUnresolvedName)
	}
	return read
}

// readTest reads one code and value. statedMethod is the resolved Observation.method, or "".
func (c *Collector) readTest(item *codedValue, statedMethod string) content {
	test := c.identifyTest(item.Code)
	if !test.isResolved {
		c.mapping.RecordText(cohort.ReadingGenes, item.Code.toTerm(), "")
	}
	switch {
	case test.isIgnored:
		return content{}
	case len(test.genes) == 0:
		return c.readComment(item)
	case !c.isGeneTest(test, item):
		return content{}
	}
	methods := append(test.tokens.listRoles(methodRoles...), statedMethod)
	code := item.Code.toTerm()
	r := &testReader{Collector: c, testName: test, item: item, method: cmp.Or(methods...)}
	if statedMethod == mapping.MethodIHC {
		r.method = statedMethod
	}
	r.read = content{kind: kindVariant, result: testResult{name: cmp.Or(append(code.Names, test.genes[0])...), isStain: r.method == mapping.MethodIHC}}
	switch scores := slices.Concat(test.tokens, c.tokenizeTexts(testLexicon, item.getValue().toTerm().Names...)).listRoles("cps", "ic"); {
	case !isMarker(test.tested):
		r.read.result.isVariantTest = !r.read.result.isStain
		if test.tested.Variant == "" {
			r.read.result.assay = cmp.Or(slices.Concat(code.Codes, code.Names)...)
		}
	case slices.Contains(methods, mapping.MethodISH):
		r.read.kind, r.read.result.assay = kindMarkerTest, assayHybridization
	default:
		r.read.kind, r.read.result.assay = kindMarkerTest, cmp.Or(append(scores, assayStain)...)
		r.read.result.isVariantTest = test.tested.Variant == "fusion" && !r.read.result.isStain
	}
	if r.readResult(); r.read.result.unreadGenes != "" {
		c.mapping.RecordSymbols(item.getValue().toTerm().Names)
	}
	return r.read
}

// isGeneTest reports whether the value of item fits a test of a gene. "EGFR: L858R" is one, unlike "EGFR: >60" and "PR segment: Normal".
func (c *Collector) isGeneTest(test testName, item *codedValue) bool {
	if test.isCertain {
		return true
	}
	value := item.getValue()
	tokens, _ := c.tokenizeConcept(interpretationLexicon, value)
	if tokens.hasRole(resultPositive, resultNegative) || hasAnyCode(item.Interpretation, "POS", "NEG", "DET", "ND") {
		return true
	}
	if test.isResolved {
		text := joinNames(value)
		return (strings.ContainsFunc(text, unicode.IsLetter) || strings.ContainsAny(text, "%+")) && !c.tokenizeTexts(testLexicon, text).hasRole("unrelated")
	}
	return tokens.hasRole(roleUnknown) && c.parseStatement("", test.genes[0]+": "+cmp.Or(value.toTerm().Names...)).hasAlteration()
}

// readComment reads an Observation whose name mentions no gene. A mention in its value counts only through [findings],
// because the name can make it a relative's result or a list of tested genes.
func (c *Collector) readComment(item *codedValue) content {
	value := item.getValue()
	text := joinNames(value)
	if !strings.ContainsFunc(text, unicode.IsLetter) {
		return content{}
	}
	mention := c.splitTestName(text)
	if len(mention.genes) == 0 || !mention.isCertain && !c.tokenizeTexts(interpretationLexicon, text).hasRole(resultPositive, resultNegative) {
		return content{}
	}
	read := content{kind: kindVariant, result: testResult{name: cmp.Or(item.Code.toTerm().Names...)}}
	if entry, isMapped := c.mapping.LookupEntry(mapping.Findings, value.toMappingKeys()); entry == mapping.Ignore {
		return content{isHarmless: true}
	} else if isMapped {
		read.kind, read.result.assay = kindMarkerTest, assayStain
		read.addFindings(c.parseStatement("", entry).findings)
		return read
	}
	advice, stated := c.tokenizeTexts(adviceLexicon, text), c.parseStatement("", text)
	isOtherWord := func(item token) bool {
		return item.role == roleUnknown && !c.mapping.Definition.Vocabulary.IsListedGene(item.entry)
	}
	if advice.hasRole("advice") && advice.hasRole("procedure") && !slices.ContainsFunc(advice, isOtherWord) {
		return content{isHarmless: true}
	}
	read.note = "the value mentions a gene or marker, but the Observation is no known test"
	read.addReviewItem(mapping.Findings, value.toMappingKeys())
	if stated.isEmpty() || stated.hasAlteration() {
		read.result.unreadGenes = newStringList(mention.genes)
	}
	return read
}

// testReader reads the value of a test whose name mentions a gene.
type testReader struct {
	*Collector
	testName
	item *codedValue
	// method is one of methodRoles, or "".
	method string
	read   content
}

func (r *testReader) readResult() {
	valueKeys := r.item.getValue().toMappingKeys()
	valueKeys.Names = slices.Insert(valueKeys.Names, 0, r.formatSubject()+": "+valueKeys.Names[0])
	value, isIgnored := r.applyEntry(mapping.Results, valueKeys, r.item.getValue())
	if isIgnored {
		r.read = content{isHarmless: true}
		return
	}
	flags, areFlagsResolved := r.resolveResults(&r.read, interpretationLexicon, r.item.Interpretation)
	spellings := r.listSpellings(value, flags)
	isBoolean := slices.Contains(spellings, "yes") || slices.Contains(spellings, "no")
	isNumber := len(spellings) == 0 && (r.item.hasNumericValue() || !value.isEmpty())
	switch {
	case !r.isResolved && isNumber:
		r.read.addReviewItem(mapping.Tests, r.item.Code.toMappingKeys())
		r.read.note, r.read.result.measuredGenes = reasonUnresolvedName, newStringList(r.genes)
	case !r.isResolved:
		r.read.addReviewItem(mapping.Tests, r.item.Code.toMappingKeys())
		r.markUnread(reasonUnresolvedName)
	case r.tokens.hasRole("detail"), r.tokens.hasRole("completion") && isBoolean:
		r.read.note = "the Observation describes the test, and is no result"
	case !areFlagsResolved:
		r.markUnread(reasonUnresolvedValue)
	case len(spellings) == 0:
		r.read.note, r.read.result.measuredGenes = fmt.Sprintf("the %s test has no readable result category", r.genes[0]), newStringList(r.genes)
		if isNumber && r.read.kind == kindMarkerTest {
			r.addEmptyResult()
		}
	default:
		stated := r.parseSpellings(spellings)
		if stated.isEmpty() || contradictsFlags(stated, spellings, flags) {
			r.read.addReviewItem(mapping.Results, valueKeys)
			r.markUnread(reasonUnresolvedValue)
			return
		}
		r.addStatement(stated, spellings, flags)
	}
}

// resolveResults returns the tokens of values, after the replacements of [results]. It records each unresolved value in read.
func (c *Collector) resolveResults(read *content, field *lexicon, values []concept) (tokens tokenList, isResolved bool) {
	isResolved = true
	for _, value := range values {
		replacement, _ := c.applyEntry(mapping.Results, value.toMappingKeys(), value)
		if next, isUnderstood := c.tokenizeConcept(field, replacement); !isUnderstood {
			read.addReviewItem(mapping.Results, value.toMappingKeys())
			isResolved = false
		} else if !value.hasCode("UNK") || !next.hasRole("unknown") { // HL7's code of a missing value
			tokens = append(tokens, next...)
		}
	}
	return tokens, isResolved
}

// categoryRoles are the roles of the section interpretation that can be the whole value of a test.
var categoryRoles = []string{resultPositive, resultNegative, "yes", "no", "equivocal", "high", "low", "stable"}

// listSpellings returns the texts of value and the categories of its codes. Without any, it returns the categories of flags that state a result.
func (r *testReader) listSpellings(value concept, flags tokenList) (spellings []string) {
	term := value.toTerm()
	for _, name := range term.Names {
		if tokens := r.tokenizeTexts(interpretationLexicon, name); len(tokens) == 1 && tokens.hasRole(categoryRoles...) {
			name = tokens[0].role
		}
		if !r.tokens.hasRole("quantity") || strings.ContainsFunc(name, unicode.IsLetter) {
			spellings = append(spellings, name)
		}
	}
	for _, code := range term.Codes {
		if role := interpretationLexicon.loadRoles()["#"+code]; slices.Contains(categoryRoles, role) {
			spellings = append(spellings, role)
		}
	}
	switch {
	case len(spellings) > 0:
		return slices.Compact(spellings)
	case len(term.Names) == 0 && len(term.Codes) > 0:
		return []string{unknownCodeSpelling}
	case r.tested.Gene == "TMB", r.tested.Gene == "MSI", r.tested.Gene == "CD274" && r.item.hasHighExpression() && flags.hasRole("high"):
		return flags.listRoles(categoryRoles...)
	}
	// For other markers, "high" and "low" compare a number with a reference range: ER of 0% is low, but not low-positive.
	return flags.listRoles(resultPositive, resultNegative, "equivocal")
}

// unknownCodeSpelling stands for a value that has only unknown codes.
const unknownCodeSpelling = ""

// hasHighExpression reports whether the value is a percentage from which PD-L1 is high.
func (r *codedValue) hasHighExpression() bool {
	const minPercent = 50
	values := decodeList[quantity](r.ValueQuantity)
	return len(values) == 1 && values[0].Value != nil && *values[0].Value >= minPercent && cmp.Or(values[0].Code, values[0].Unit) == "%"
}

// formatSubject returns the subject with the method, where the grammar's result depends on that.
func (r *testReader) formatSubject() string {
	switch {
	case r.tokenizeTexts(testLexicon, r.subject).hasRole("alteration"):
	case r.method == mapping.MethodIHC:
		return r.subject + " IHC"
	case r.method == mapping.MethodISH:
		return r.subject + " FISH"
	}
	return r.subject
}

// parseSpellings returns the most specific statement of spellings, or the empty one unless all are understood and agree.
func (r *testReader) parseSpellings(spellings []string) (specific statement) {
	var generic statement // of a binary result, which a score or a variant refines
	for _, spelling := range spellings {
		stated, selected := r.parseSpelling(spelling), &specific
		if isBinary(spelling) {
			selected = &generic
		}
		// The grammar can take a stray word for the symbol of an unlisted gene.
		hasOtherGene := slices.ContainsFunc(stated.findings, func(finding profile.Biomarker) bool {
			return !slices.Contains(r.genes, finding.Gene) && !r.mapping.Definition.Vocabulary.IsListedGene(finding.Gene) && finding.Gene != r.tested.Gene
		})
		if stated.isEmpty() || hasOtherGene || !selected.isEmpty() && !selected.refines(stated) && !stated.refines(*selected) {
			return statement{}
		}
		if !selected.refines(stated) {
			*selected = stated
		}
	}
	switch {
	case specific.isEmpty():
		return generic
	case !generic.isEmpty() && generic.hasAlteration() != specific.hasAlteration():
		return statement{}
	}
	return specific
}

func isBinary(spelling string) bool {
	return slices.Contains([]string{resultPositive, resultNegative, "yes", "no"}, spelling)
}

// refines reports whether s implies all of other.
func (s statement) refines(other statement) bool {
	return s.reason == other.reason && !slices.ContainsFunc(other.findings, func(criterion profile.Biomarker) bool {
		return !slices.ContainsFunc(s.findings, func(held profile.Biomarker) bool { return held.Matches(criterion) })
	})
}

// parseSpelling passes the subject and one spelling of the value to the grammar.
func (r *testReader) parseSpelling(spelling string) statement {
	tokens, named := r.tokens, r.parseStatement("", r.subject)
	namesResult := len(named.findings) == 1 && named.findings[0].Variant != "" || named.reason != ""
	// "HER2 negative: Positive" has two meanings, unlike "PD-L1 <1%: Positive".
	namesDenial := r.tested.Variant == resultNegative && (!strings.Contains(r.subject, "<") || r.tokenizeTexts(interpretationLexicon, r.subject).hasRole(resultNegative))
	isConfirmation := spelling == "yes" || spelling == resultPositive
	// A yes or a no can also say whether the test took place.
	statesPresence := (namesResult || tokens.hasRole("presence", "alteration")) && (!tokens.hasRole("procedure") || strings.HasSuffix(strings.ToLower(r.subject), resultPositive))
	switch {
	case spelling == unknownCodeSpelling, (spelling == "yes" || spelling == "no") && !statesPresence:
		return statement{}
	case isConfirmation && r.tokens.hasRole("quantity") && !isMarker(r.tested):
		return statement{}
	case namesResult && isConfirmation && (spelling == "yes" || !namesDenial):
		return r.parseStatement("", r.formatSubject())
	case namesResult && !named.hasAlteration(): // "HER2 low: No" leaves the status open.
		return statement{}
	case len(r.genes) > 1 && !isBinary(spelling) && len(r.splitTestName(spelling).genes) > 0:
		return r.parseStatement("", spelling)
	case r.tested.Gene == "" && (spelling == resultNegative || spelling == "no") && r.method != mapping.MethodIHC:
		return statement{reason: notation.ReasonAbsent}
	}
	stated := r.parseStatement("", r.formatSubject()+": "+spelling)
	if r.tested.Gene == "" && len(r.genes) > 1 && stated.hasAlteration() { // The result does not say which gene is altered.
		return statement{}
	}
	return stated
}

// contradictsFlags reports whether the interpretation doubts a binary value, or is the opposite of stated.
func contradictsFlags(stated statement, spellings []string, flags tokenList) bool {
	switch {
	case slices.Contains(spellings, resultPositive), slices.Contains(spellings, "yes"):
		return flags.hasRole(resultNegative, "equivocal")
	case slices.Contains(spellings, resultNegative), slices.Contains(spellings, "no"):
		return flags.hasRole(resultPositive, "equivocal")
	}
	// The interpretation of these depends on a cutoff, or can refer to a protein as well as to its loss.
	hasOpenPolarity := func(finding profile.Biomarker) bool {
		return finding.Gene == "CD274" || slices.Contains([]string{"low", "intermediate", "loss", "deficient", "proficient"}, finding.Variant)
	}
	switch {
	case stated.reason == notation.ReasonUncertain, slices.ContainsFunc(stated.findings, hasOpenPolarity):
		return false
	case stated.hasAlteration():
		return flags.hasRole(resultNegative, "equivocal")
	}
	return flags.hasRole(resultPositive)
}

func (r *testReader) addStatement(stated statement, spellings []string, flags tokenList) {
	findings := slices.Clone(stated.findings)
	for index, finding := range findings {
		if r.read.kind == kindMarkerTest && finding == (profile.Biomarker{Gene: "ERBB2", Variant: "amp"}) {
			findings[index].Variant = resultPositive
		}
	}
	if r.read.kind == kindVariant { // A test of selected variants says nothing of the rest of the gene.
		findings = slices.DeleteFunc(findings, func(finding profile.Biomarker) bool {
			return finding.Variant == "wildtype" || finding.Variant == resultNegative
		})
	}
	isGenotype := slices.ContainsFunc(findings, func(finding profile.Biomarker) bool { return !isStainResult(finding) })
	mayBeStain := r.method == "" && slices.Contains(r.genes, strings.ToUpper(r.subject)) && !r.tokens.hasRole("genetic") &&
		!slices.ContainsFunc(spellings, func(spelling string) bool { return !isBinary(spelling) })
	significance := classifySignificance(flags)
	switch {
	case r.read.kind == kindVariant && significance.exclusion != "" && len(findings) > 0:
		r.read.note = significance.exclusion
		if significance.isAmbiguous {
			r.read.result.unreadGenes = newStringList(r.genes)
		}
	case slices.Contains(findings, profile.Biomarker{Gene: "CD274", Variant: "high"}) && r.tokens.hasRole("cps", "ic"):
		r.markUnread("only a tumor proportion score makes PD-L1 high")
	case isGenotype && r.read.result.isStain:
		r.markUnread(reasonStainedGenotype)
	case isGenotype && mayBeStain:
		r.read.addReviewItem(mapping.Tests, r.item.Code.toMappingKeys())
		r.markUnread("the test's name does not say whether it is a stain or a test for variants")
	case len(findings) > 0:
		r.read.addFindings(findings)
		if findings[0].Variant == "" && slices.Contains(r.genes, findings[0].Gene) {
			r.read.note = reasonUnspecified
		}
	case stated.reason == notation.ReasonFailed: // It is no later result.
		r.read.note = describeNonAlteration(stated.reason)
	case stated.reason == "", stated.reason == notation.ReasonAbsent:
		r.read.note = reasonAbsent
		r.addEmptyResult()
	default:
		r.read.note = describeNonAlteration(stated.reason)
		r.read.result.isEquivocalStain = r.tested.Gene == "ERBB2" && r.read.result.assay == assayStain && stated.reason == notation.ReasonUncertain
		r.addEmptyResult()
	}
	for _, term := range stated.qualifiers {
		if r.read.result.unreadGenes == "" {
			r.read.result.qualifiers += newStringList([]string{r.tested.Gene, r.tested.Variant, term})
		}
	}
	r.read.result.hasNegativeValue = r.read.note == reasonAbsent || len(findings) == 1 && findings[0].Variant == resultNegative
}

// markUnread leaves the result out. It still outdates an earlier status of its marker, and corrects an earlier version.
func (r *testReader) markUnread(reason string) {
	r.read.note, r.read.result.unreadGenes = reason, newStringList(r.genes)
	r.addEmptyResult()
}

func (r *testReader) addEmptyResult() {
	if r.tested.Gene != "" {
		r.read.result.emptyResults += newStringList([]string{r.tested.Gene, r.tested.Variant})
	}
}
