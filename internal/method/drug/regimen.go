package drug

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// A regimen is phases, a phase is a list of items, and an item is names with their doses and schedules.
// A text is resolved only if every word has its role in this grammar.

// maxPhaseCount bounds the time for one text.
const maxPhaseCount = 16

var (
	phaseSeparatorPattern = lazyregexp.New(`(?i)\b(?:then|followed by)\b|[-=]*>|[→⇒]`)
	// restrictionPattern matches the qualifiers that say that no other drug was given, and a minus sign in a parenthesis.
	restrictionPattern = lazyregexp.New(`(?i)\b(?:only|alone|monotherapy|single)\b|\(\s*[-−–]`)
	// remarkPattern matches the start of a remark on earlier items.
	remarkPattern = lazyregexp.New(`\(|\s[-−–]`)
	// absencePattern matches the signs and qualifiers by which a drug was not given, or is only planned.
	absencePattern = lazyregexp.New(`(?i)\( ?- ?\)|[ :]-$|^for `)
)

// LocalNames looks up a name that the caller defines, such as a key of a mapping file. It precedes the dictionary. drugNames identifies
// its anticancer drugs. A name without any must be a whole item, because "placebo" or "omitted" qualifies the drug beside it.
type LocalNames func(name string) (drugNames []string, isDefined bool)

// Mention is one name in a regimen.
type Mention struct {
	// LocalName is empty for a name of the dictionary.
	LocalName string
	// Drugs includes supportive drugs. Those of a local name have no class.
	Drugs []Drug
}

// SplitPhases returns the parts of text that follow each other in time.
func SplitPhases(text string) []string { return phaseSeparatorPattern.Split(text, maxPhaseCount) }

// ResolveRegimen reads what a patient was given, in an export or a query. localNames may be nil.
// The result is nil if a word is unknown, or if text can mean other drugs than it names.
func ResolveRegimen(text string, localNames LocalNames) (mentions []Mention) {
	for index, phase := range SplitPhases(text) {
		if index > 0 && len(ListNameWords(phase)) == 0 {
			continue // "FOLFOX then maintenance"
		}
		phase = strings.TrimSpace(phase)
		added := localNames.listMentions(phase)
		if added == nil || absencePattern.MatchString(phase) || hasUnclearAcronym(phase) {
			return nil
		}
		mentions = append(mentions, added...)
	}
	return mentions
}

// listMentions returns one mention for each name in phase, or nil if a word is unknown.
func (l LocalNames) listMentions(phase string) (mentions []Mention) {
	items := SplitRegimen(phase)
	if whole := l.findMention(phase, strings.Join(items, "+"), strings.Join(items, "/"), strings.Join(items, ",")); whole != nil {
		return whole
	}
	for _, item := range items {
		added := l.findMention(item, strings.Join(ListNameWords(item), " "))
		if added == nil {
			added = l.listItemMentions(item)
		}
		if added == nil {
			return nil
		}
		mentions = append(mentions, added...)
	}
	// The items of a plain list, such as "CAPOX, capecitabine maintenance", do not qualify each other.
	isPlainList := len(mentions) == len(items) && !restrictionPattern.MatchString(phase) && !remarkPattern.MatchString(phase)
	if !isPlainList && hasPartialRepetition(mentions, phase) {
		return nil
	}
	return mentions
}

// findMention returns one mention for the first of spellings that l defines, or nil.
func (l LocalNames) findMention(spellings ...string) []Mention {
	if l == nil {
		return nil
	}
	for _, spelling := range spellings {
		if drugNames, isDefined := l(spelling); isDefined && spelling != "" {
			mention := Mention{LocalName: spelling}
			for _, name := range drugNames {
				mention.Drugs = append(mention.Drugs, Drug{Name: name})
			}
			return []Mention{mention}
		}
	}
	return nil
}

// hasPartialRepetition reports whether mentions name some drugs again, but not all. The repetition then keeps or omits those drugs, as in
// "FOLFOX (5-FU only)" and "FOLFOX -oxaliplatin". Unless text has a restriction, only a single drug after its acronym is such a repetition.
// A taxane in parentheses is none, because "TCHP (docetaxel)" says which drug the T stands for.
func hasPartialRepetition(mentions []Mention, text string) bool {
	isRestricted := restrictionPattern.MatchString(text)
	isInAcronym, isRepeated := map[string]bool{}, map[string]bool{}
	for _, mention := range mentions {
		drugs := slices.DeleteFunc(slices.Clone(mention.Drugs), Drug.IsSupportive)
		for _, given := range drugs {
			wasInAcronym, wasNamed := isInAcronym[given.Name]
			explainsInitial := given.Class == "taxane" && strings.Contains(text, "(")
			if wasInAcronym && len(drugs) == 1 && !explainsInitial || wasNamed && isRestricted {
				isRepeated[given.Name] = true
			}
			isInAcronym[given.Name] = wasInAcronym || len(drugs) > 1
		}
	}
	return len(isRepeated) > 0 && len(isRepeated) < len(isInAcronym)
}
