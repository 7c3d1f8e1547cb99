package mcode

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// testNamesByCode gives each known LOINC code a name, which must agree with the names that an Observation has.
var testNamesByCode = map[string]string{
	"85337-4": "ER IHC presence", "40556-3": "ER IHC presence", "16112-5": "ER",
	"85339-0": "PR IHC presence", "40557-1": "PR IHC presence", "16113-3": "PR",
	"85319-2": "HER2 IHC presence", "18474-7": "HER2 IHC presence", "72383-3": "HER2 presence", "48676-1": "HER2",
	"85318-4": "HER2 FISH presence", "31150-6": "HER2 FISH presence", "74885-5": "HER2 FISH", "49683-6": "HER2 FISH ratio", "74860-8": "HER2 FISH copy number",
	"83052-1": "PD-L1 IHC presence", "83055-4": "PD-L1 IHC presence", "83057-0": "PD-L1 IHC presence", "83054-7": "PD-L1 IHC", "83056-2": "PD-L1 IHC",
	"81695-9": "MSI", "62862-8": "MSI presence", "94076-7": "TMB",
	"78205-2": "ALK FISH presence", "47303-3": "ALK IHC presence",
	"53844-7": "BRAF mutation", "21636-6": "BRCA1 mutation", "21719-0": "NRAS mutation", "21665-5": "EGFR mutation", "21702-6": "KRAS mutation",
}

// Roles of the section method that identify a method.
var methodRoles = []string{mapping.MethodIHC, mapping.MethodISH, mapping.MethodSequencing, mapping.MethodPCR, "sanger", "digital", "karyotype"}

// proteinChangePattern matches a token such as "l858r".
var proteinChangePattern = lazyregexp.New(`^(?:[a-z]\d{2,}[a-z]|[a-z]{3}\d{2,}[a-z]{3})$`)

const digits = "0123456789"

// testName is the meaning of the code and the names of a test.
type testName struct {
	// subject is the part of the name that the profile grammar reads, such as "EGFR mutation".
	subject string
	tokens  tokenList
	// genes lists the genes and markers that the name mentions.
	genes []string
	// tested is the finding that subject states, or else that a positive result establishes.
	tested profile.Biomarker
	// isCertain is false if genes can be clinical abbreviations, as in "PR segment".
	isCertain bool
	// isResolved is true if the grammar accounts for subject, and every name agrees with it.
	isResolved          bool
	isIgnored, isPlasma bool
}

// isMarker reports whether finding is a status, which the next test of its gene replaces. A variant holds beside later ones.
func isMarker(finding profile.Biomarker) bool {
	switch finding.Gene {
	case "MSI", "MMR", "TMB":
		return true
	case "ER", "PR", "CD274", "ERBB2":
		return isStainResult(finding) || finding == profile.Biomarker{Gene: "ERBB2", Variant: "amp"}
	case "ALK", "ROS1", "RET":
		return finding.Variant == resultNegative || isStructural(finding) && finding.Variant != "amp"
	}
	return false
}

// identifyTest reads the code of an Observation or of a component.
func (c *Collector) identifyTest(code concept) testName {
	return c.tests.getValue(newStoredTerm(code.toTerm()), func() testName {
		replacement, isIgnored := c.applyEntry(mapping.Tests, code.toMappingKeys(), code)
		term := replacement.toTerm()
		test := testName{isResolved: true, isIgnored: isIgnored, isCertain: replacement.Text != code.Text}
		for _, value := range term.Codes {
			if name := testNamesByCode[value]; name != "" {
				term.Names, test.isCertain = append(term.Names, name), true
			}
		}
		for _, name := range term.Names {
			test.addName(c.parseTestName(name))
		}
		if !test.isResolved && test.tested.Gene == "" && len(test.genes) == 1 { // The result can be a later one of that gene's usual test.
			name := test.genes[0]
			if index := test.tokens.findRole("alteration"); index >= 0 {
				name += " " + test.tokens[index].entry
			}
			test.tested = c.parseTestName(name).tested
		}
		return test
	})
}

// addName merges another name of the test into t. The most specific subject holds.
func (t *testName) addName(other testName) {
	isCompatible := t.tested == other.tested || t.tested.Gene == other.tested.Gene && isMarker(t.tested) == isMarker(other.tested) &&
		(isMarker(t.tested) || t.tested.Matches(other.tested) || other.tested.Matches(t.tested))
	hasConflict := len(t.genes) > 0 && len(other.genes) > 0 && (!isCompatible || len(t.genes) != len(other.genes))
	isMoreSpecific := len(other.subject) > len(t.subject)
	if t.tested != other.tested && !isMarker(t.tested) {
		isMoreSpecific = other.tested.Matches(t.tested)
	}
	if len(other.genes) > 0 && (len(t.genes) == 0 || isMoreSpecific) {
		t.subject, t.tested = other.subject, other.tested
	}
	t.isResolved, t.isCertain = t.isResolved && other.isResolved && !hasConflict, t.isCertain || other.isCertain
	t.isPlasma = t.isPlasma || isPlasma(other.tokens)
	t.tokens, t.genes = append(t.tokens, other.tokens...), appendDistinct(t.genes, other.genes...)
}

// splitTestName sets the fields of a testName that need no result of the grammar.
func (c *Collector) splitTestName(name string) testName {
	test := testName{tokens: c.tokenizeTexts(testLexicon, name)}
	test.subject = extractSubject(name, test.tokens)
	hasAssayWord := test.tokens.hasRole("alteration", "genetic") || test.tokens.hasRole(methodRoles...) ||
		slices.ContainsFunc(test.tokens, func(item token) bool {
			return strings.HasPrefix(item.role, "=") && !strings.HasSuffix(item.role, "?") || proteinChangePattern.MatchString(item.entry)
		})
	for word := range strings.FieldsFuncSeq(test.subject, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
		isCertain := hasAssayWord || strings.ContainsAny(word, digits) || word == "MSI"
		if gene := c.findMentionedGene(word); gene != "" && (isCertain || word == strings.ToUpper(word)) {
			test.genes, test.isCertain = appendDistinct(test.genes, gene), test.isCertain || isCertain
		}
	}
	if test.tokens.hasRole("unrelated") && !test.tokens.hasRole("alteration") {
		test.genes = nil
	}
	return test
}

func (c *Collector) parseTestName(name string) testName {
	test := c.splitTestName(name)
	if len(test.genes) == 0 && !test.tokens.hasRole("unrelated") {
		test.genes = c.listImpliedGenes(test.subject)
	}
	if len(test.genes) == 0 {
		test.isResolved = !test.tokens.hasRole(roleUnknown, "unrelated")
		return test
	}
	named := c.parseStatement("", test.subject)
	stated := named
	if len(named.findings) != 1 || named.findings[0].Variant == "" {
		stated = c.parseStatement("", test.subject+": positive")
	}
	if stated.isEmpty() && test.genes[0] == "MMR" {
		stated = c.parseStatement("", test.subject+": deficient")
	}
	switch {
	case test.tokens.hasRole("unrelated", "ambiguous"):
		return test
	case named.reason != "": // a test for benign or uncertain variants
		test.isResolved = named.reason != notation.ReasonAbsent
	case len(stated.findings) == 1:
		test.tested = stated.findings[0]
		test.isResolved = !slices.Contains([]string{"wildtype", resultNegative}, test.tested.Variant) || isMarker(test.tested)
	default: // A further finding comes from a word that is also the symbol of an unlisted gene.
		test.isResolved = len(stated.findings) == len(test.genes) || test.subject == test.genes[0]
	}
	// The grammar has no result for a list such as "ALK/ROS1/RET fusion", whose value names the gene.
	isOtherWord := func(item token) bool { return item.role == roleUnknown && c.findMentionedGene(item.entry) == "" }
	test.isResolved = test.isResolved || len(test.genes) > 1 && !slices.ContainsFunc(test.tokens, isOtherWord)
	return test
}

// listImpliedGenes returns the tumor markers that the grammar reads in a subject without a symbol, such as "dMMR" or "Claudin 18.2".
// A short subject can be a clinical abbreviation, such as HR, and a virus need not be in the tumor.
func (c *Collector) listImpliedGenes(subject string) (genes []string) {
	const minSubjectLength = 4
	if len(subject) < minSubjectLength || slices.ContainsFunc(strings.Fields(subject), c.mapping.Definition.Vocabulary.IsListedGene) {
		return nil
	}
	findings := c.parseStatement("", subject).findings
	if len(findings) == 0 {
		findings = c.parseStatement("", subject+": positive").findings
	}
	for _, finding := range findings {
		if profile.IsDriverGene(finding.Gene) || profile.ProteinMarkerGenes[finding.Gene] || finding.Gene == "1P19Q" {
			genes = appendDistinct(genes, finding.Gene)
		}
	}
	return genes
}

// findMentionedGene returns the listed gene that word names, alone or with a variant as in "BRAFV600E", or "".
func (c *Collector) findMentionedGene(word string) string {
	const maxSymbolLength = 10
	for length := min(len(word), maxSymbolLength); length > 1; length-- {
		isCandidate := length == len(word) || strings.ContainsAny(word[length:], digits)
		if isCandidate && c.mapping.Definition.Vocabulary.IsListedGene(word[:length]) {
			if findings := c.parseStatement(strings.ToUpper(word[:length]), word[length:]).findings; len(findings) > 0 {
				return findings[0].Gene
			} else if length == len(word) {
				return strings.ToUpper(word)
			}
		}
	}
	return ""
}

// extractSubject returns name without the tokens that describe only its method, specimen or order.
func extractSubject(name string, tokens tokenList) string {
	var text strings.Builder
	offset := 0
	for _, item := range tokens {
		if slices.Contains([]string{roleUnknown, "alteration", "cps", "ic"}, item.role) {
			continue
		}
		text.WriteString(name[offset:item.start])
		replacement, _ := strings.CutPrefix(item.role, "=")
		if replacement == item.role {
			replacement = ""
		}
		text.WriteString(cmp.Or(strings.ReplaceAll(replacement, "_", " "), " "))
		offset = item.end
	}
	text.WriteString(name[offset:])
	words := strings.FieldsFunc(text.String(), func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(")[]®™", r) })
	words = slices.DeleteFunc(words, func(word string) bool { return strings.Trim(word, "-–/.:_") == "" })
	return strings.Join(slices.Compact(words), " ")
}
