package boardlist

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// This file reads a heading word by word. One word outside the closed vocabulary leaves the whole heading unread,
// because that word can reverse the others, as in "Genes tested" and "Family cancer history".

// headingForm describes the headings of one role.
type headingForm struct {
	// required holds groups of words. A heading has a word of each group.
	required []string
	// optional holds the words that do not change what the cells mean.
	optional string
}

const findingNouns = `finding findings marker markers biomarker biomarkers mutation mutations variant variants
	alteration alterations molecular genomic genomics genetic genetics ngs receptor receptors driver drivers`

// testNouns name a test without saying whether it found anything.
const testNouns = "gene genes test tests"

var headingForms = map[Role]headingForm{
	CancerType: {
		required: []string{"diagnosis diagnose dx histology disease cancer tumor tumour primary malignancy oncotree"},
		optional: "type subtype site code main current final histologic histological pathological oncological of and",
	},
	Findings: {
		required: []string{findingNouns},
		optional: `other further additional key main relevant actionable pathogenic somatic tumor tumour gene
			result results status profile profiling summary detected and`,
	},
	Result: {
		required: []string{"result results findings variant mutation alteration change score value detected status"},
		optional: "test final protein summary details",
	},
	Detail: {
		required: []string{`method methodology assay class classification significance pathogenicity interpretation
			vaf allele exon`},
		optional: "test detection variant acmg clinical frequency fraction",
	},
	Stage: {
		required: []string{"stage staging stadium"},
		optional: "current overall ajcc uicc figo tnm disease cancer tumor tumour of",
	},
	Line: {required: []string{"line"}, optional: "of therapy treatment tx systemic"},
	PriorTherapies: {
		required: []string{
			"prior prev previous past earlier failed history hx received",
			"therapy therapies treatment treatments tx rx regimen regimens chemo chemotherapy drugs",
		},
		optional: "systemic anticancer cancer lines of s",
	},
	ECOG:     {required: []string{"ecog ps performance"}, optional: "current status score who"},
	Endpoint: {required: []string{"endpoint"}},
}

// isHeadingCharacter holds for letters, and for the symbols that can stand for a word, such as a cross or "!".
func isHeadingCharacter(character rune) bool {
	return unicode.IsLetter(character) || strings.ContainsRune("!=~", character) ||
		character > unicode.MaxASCII && unicode.IsSymbol(character)
}

// splitHeading returns the lowercase words of heading, without numbers. A minus sign is the last word.
func splitHeading(heading string) []string {
	isSeparator := func(character rune) bool { return !isHeadingCharacter(character) }
	words := strings.FieldsFunc(strings.ToLower(norm.NFKC.String(heading)), isSeparator)
	if minusSignPattern.MatchString(heading) {
		words = append(words, "-")
	}
	return words
}

func containsWord(vocabulary, word string) bool {
	return slices.Contains(strings.Fields(vocabulary), word)
}

func hasAnyWord(heading, vocabulary string) bool {
	return slices.ContainsFunc(splitHeading(heading), func(word string) bool { return containsWord(vocabulary, word) })
}

func hasOnlyWords(heading, vocabulary string) bool {
	words := splitHeading(heading)
	isOutside := func(word string) bool { return !containsWord(vocabulary, word) }
	return len(words) > 0 && !slices.ContainsFunc(words, isOutside)
}

// statesRole reports whether heading names role, and has no other word.
func statesRole(heading string, role Role) bool {
	form := headingForms[role]
	return findKnownRole(heading) == role ||
		!slices.ContainsFunc(form.required, func(group string) bool { return !hasAnyWord(heading, group) }) &&
			hasOnlyWords(heading, strings.Join(form.required, " ")+" "+form.optional)
}

// mentionsRole reports whether heading has the noun of role, among any other words.
func mentionsRole(heading string, role Role) bool {
	required := headingForms[role].required
	return hasAnyWord(heading, required[len(required)-1])
}

// cutResultWord returns "Negative" for a heading such as "Negative markers", whose noun the grammar does not know.
// It returns "" unless the other words of heading only name findings.
func cutResultWord(heading string) string {
	for _, result := range []string{"Positive", "Negative"} {
		word := strings.ToLower(result)
		if hasAnyWord(heading, word) && hasOnlyWords(heading, word+" for results "+findingNouns+" "+testNouns) {
			return result
		}
	}
	return ""
}
