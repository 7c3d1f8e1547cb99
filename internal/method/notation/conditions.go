package notation

import (
	"regexp"
	"slices"
	"sync"
)

// This file reads the conditions of a patient, which give a qualifier in place of a finding.

// condition is a qualifier's term with the pattern of a whole statement.
type condition struct{ term, pattern string }

const zygosityPattern = `(?:,? \(?(?:(?:hetero|homo)zygous|carrier|(?:poor|intermediate) metaboli[sz]er)\)?)*`

// The clinical rules read those before "normal lvef".
var conditions = []condition{
	{"dpd deficiency", `(?:partial |complete )?(?:dpd|dihydropyrimidine dehydrogenase) deficien(?:t|cy)|dpyd (?:poor|intermediate) metaboli[sz]er|` +
		`dpyd:? ?(?:\*1/)?\*(?:2a|13)(?:/\*(?:1|2a|13))?` + zygosityPattern},
	{"ugt1a1 deficiency", `ugt1a1 (?:deficien(?:t|cy)|poor metaboli[sz]er)|ugt1a1:? ?\*(?:28|6)(?:/\*(?:28|6)| homozygous)` + zygosityPattern},
	{"cisplatin ineligible", `cisplatin[ -](?:ineligible|unfit)|(?:ineligible|unfit|not eligible) for cisplatin`},
	{"platinum ineligible", `platinum[ -](?:ineligible|unfit)|(?:ineligible|unfit|not eligible) for platinum`},
	{"reduced lvef", `(?:reduced|low) lvef|lvef:? (?:of )?(?:[1-4]\d|< ?50) ?%`},
	{"interstitial lung disease", `interstitial lung disease|ild|(?:pulmonary|lung) fibrosis`},
	{"autoimmune disease", `(?:active )?autoimmune disease`},
	{"organ transplant", `(?:organ|kidney|renal|liver|heart|lung) transplant(?: recipient)?`},
	// These two are no modifiers of a name, because an import would then count a course with that diagnosis as advanced.
	{"adjuvant", `adjuvant(?: setting| intent)?`},
	{"neoadjuvant", `neo-?adjuvant(?: setting| intent)?`},
	{"hla a02 negative", `hla[ -]a\*?0?2(?::01)?[ -]neg(?:ative)?`},
	{"hla a02 positive", `hla[ -]a\*?0?2(?::01)?[ -]pos(?:itive)?`},
	{"normal lvef", `normal lvef|lvef:? (?:of )?(?:>=? ?)?[5-8]\d ?%`},
	{"age", `aged?:? ?\d\d|\d\d[ -]?(?:y/?o|years?[ -]old)`},
	{"grade", `(?:nottingham |nuclear |histologic )?grade:? ?(?:[1-4]|I{1,3}|IV)|gleason(?: score)?:? ?\d[\d+= ]*`},
	{"smoking history", `(?:never|non|ex|former|current)?[ -]?smoker`},
	{"no driver", `no (?:known |actionable )?driver(?:s| mutations?| alterations?)?`},
}

// loadConditionPattern has one group for each of conditions, and ends like ecogFieldPattern.
var loadConditionPattern = sync.OnceValue(func() *regexp.Regexp {
	alternatives := ""
	for _, c := range conditions {
		alternatives += "|(" + c.pattern + ")"
	}
	return regexp.MustCompile(`(?i)^ *(?:` + alternatives[1:] + `) *(?:[,;\n]|\.?$|\. )`)
})

// loadExclusionPattern has one group for each of conditions that can exclude a drug, and matches at any position.
var loadExclusionPattern = sync.OnceValue(func() *regexp.Regexp {
	alternatives := ""
	for _, c := range conditions[:slices.IndexFunc(conditions, func(c condition) bool { return c.term == "adjuvant" })] {
		alternatives += "|(" + c.pattern + ")"
	}
	return regexp.MustCompile(`(?i)\b(?:` + alternatives[1:] + `)(?:\W|$)`)
})

// ListMentionedExclusions returns the qualifiers that can exclude a drug, for the statements anywhere in text. The other words can deny them.
func ListMentionedExclusions(text string) (terms []string) {
	for _, groups := range loadExclusionPattern().FindAllStringSubmatch(text, -1) {
		terms = append(terms, conditions[slices.IndexFunc(groups[1:], func(group string) bool { return group != "" })].term)
	}
	return terms
}

// FindConditionTerm returns the qualifier for the statement at the start of text, such as "cisplatin-ineligible", or "".
func FindConditionTerm(text string) string {
	groups := loadConditionPattern().FindStringSubmatch(text)
	if groups == nil {
		return ""
	}
	return conditions[slices.IndexFunc(groups[1:], func(group string) bool { return group != "" })].term
}
