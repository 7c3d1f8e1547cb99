package mapping

import (
	"regexp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
)

// abbreviationRewrites replace, in order, the abbreviations that the dictionary would read as a drug or regimen.
var abbreviationRewrites = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	// "5 F/U" starts an item. In "cycle 5 F/U", the number is no part of a name.
	{regexp.MustCompile(`(?i)((?:^|[,;+(/&]|\b(?:and|with|plus|bolus|infusional)\s)\s*)5\s+f\s*/\s*u\b`), "${1}5-FU"},
	{regexp.MustCompile(`(?i)(^|[\s,;+(])f\s*/\s*u\b`), "${1}follow-up"},
	{regexp.MustCompile(`(?i)\(i\.\s?e\.,?\s*`), "("},
	{regexp.MustCompile(`(?i),?\s+i\.\s?e\.,?\s+([^()]+)$`), " (${1})"},
	{regexp.MustCompile(`(?i)\bw/ ?or w/o\b`), "with or without"},
	{regexp.MustCompile(`(?i)\bw/o\b`), "without"},
	// After a dose or a frequency, "ac" means before meals.
	{regexp.MustCompile(`\b((?i:\d*mg|daily|qd|od|bid|tid|po))\s+(?:ac\b|a\.c\b\.?)`), "${1}"},
}

func rewriteAbbreviations(name string) string {
	for _, rewrite := range abbreviationRewrites {
		name = rewrite.pattern.ReplaceAllString(name, rewrite.replacement)
	}
	return name
}

var (
	// absencePattern matches a regimen and what it was given without. Its third group has the drugs that are added after that.
	absencePattern = regexp.MustCompile(`(?i)^(.+?)[\s,(]+without\s+([^+,;()]+?)\)?\s*(?:(?:\+|\b(?:plus|with)\b|\bw/)(.+))?$`)
	// conjunctionPattern matches a word after which a drug can be absent or added.
	conjunctionPattern = regexp.MustCompile(`(?i)\band\b|[&/]`)
	// nonDrugPattern matches what a regimen can lack without losing a drug.
	nonDrugPattern = regexp.MustCompile(`(?i)^(?:(?:the |5-?FU |fluorouracil )*bolus(?: 5-?FU| fluorouracil)?|chemo(?:therapy)?|x?rt|radiation|radiotherapy|surgery|maintenance)\s*$`)
)

// removeAbsentItem removes "without X" from name, unless X can be one of its drugs.
func removeAbsentItem(name string) string {
	groups := absencePattern.FindStringSubmatch(name)
	if groups == nil {
		return name
	}
	if !isDictionaryName(groups[1]) || hasOpenAbsence(name) || !isOtherTreatment(groups[1], groups[2]) {
		return name
	}
	if groups[3] != "" {
		return groups[1] + " + " + groups[3]
	}
	return groups[1]
}

// isOtherTreatment reports whether subject is a known treatment that regimen can lack without losing an anticancer drug.
func isOtherTreatment(regimen, subject string) bool {
	return nonDrugPattern.MatchString(subject) || isDictionaryName(subject) && !containsDrugOf(regimen, subject)
}

// containsDrugOf reports whether subject names one of the anticancer drugs of regimen, or its class.
func containsDrugOf(regimen, subject string) bool {
	named, _ := drug.ParseRegimen(subject)
	return slices.ContainsFunc(listAnticancerDrugs(regimen), func(given drug.Drug) bool {
		return slices.ContainsFunc(named, func(other drug.Drug) bool { return given.BelongsTo(other.Name) })
	})
}

// hasOpenAbsence reports whether a drug in name can be absent or added, as in "FOLFOX without bolus and bevacizumab".
func hasOpenAbsence(name string) bool {
	groups := absencePattern.FindStringSubmatch(name)
	if groups == nil {
		return false
	}
	isCombination := len(listAnticancerDrugs(groups[2])) > 0 && !nonDrugPattern.MatchString(groups[2]) || strings.Contains(strings.ToLower(groups[2]), "chemo")
	if isCombination && !strings.Contains(name, groups[2]+")") && len(listAnticancerDrugs(strings.Trim(groups[3], ") "))) > 0 { // "without trastuzumab + pertuzumab"
		return true
	}
	items := conjunctionPattern.Split(groups[2], 2)
	return len(items) == 2 && len(listAnticancerDrugs(items[0])) == 0 && len(listAnticancerDrugs(items[1])) > 0
}

const (
	definiteDenial = `(?:(?:not|never) (?:given|started|administered)|declined|refused|omitted|cancell?ed)`
	trailingDenial = `(?:` + definiteDenial + `|planned|recommended)`
)

// denialPattern matches an item with a drug that was not given. Its first group follows the denial, and its second precedes it.
var denialPattern = regexp.MustCompile(`(?i)\b(?:without|no|not|minus|except|declined|refused|planned|recommended|omitted)[\s:]+(.+)|` +
	`^(.+?)[\s(]+` + trailingDenial + `(?: by [\w ]+)?\)?\.?$`)

// scheduleDenialPattern matches a denial of only a day or a cycle, or their planned count.
var scheduleDenialPattern = regexp.MustCompile(`(?i)\b((?:days?|d|cycles?|c|weeks?) ?\d+|cycles?|doses?|as)\s+(?:not given|planned|omitted|declined|refused|cancell?ed)\b`)

// deniedDosesPattern matches a denial of uncounted doses. Its groups are the earlier items, the subject, the subject's last word, and the text from the denial on.
var deniedDosesPattern = regexp.MustCompile(`(?is)^(.*[+/,;&|\n])?([^+/,;&|\n]*?([\w-]+)\)?)(?:[\s(]+all)?\s+(?:doses|cycles)(?: were)?(\s+` + trailingDenial + `\b.*)$`)

// rewriteDeniedDoses rewrites "pertuzumab doses not given" as a denial of the drug. A schedule, or an earlier item with the drug, limits the denial to some doses.
func rewriteDeniedDoses(name string) string {
	groups := deniedDosesPattern.FindStringSubmatch(name)
	if groups == nil || schedulePattern.MatchString(groups[2]+" doses") || len(drug.ListNameWords(groups[3])) == 0 || containsDrugOf(groups[1], groups[2]) {
		return name
	}
	return groups[1] + groups[2] + groups[4]
}

// isConfinedDenial reports whether subject, which follows earlierItems in name and precedes a denial, ends in an open parenthesis with another treatment, as in "pemetrexed (G-CSF".
func isConfinedDenial(name string, earlierItems []string, subject string) bool {
	index := strings.LastIndexAny(subject, "()")
	if index < 0 || subject[index] != '(' {
		return false
	}
	denied := strings.TrimSpace(subject[index+1:])
	if laterPhasePattern.MatchString(denied) {
		return len(listAnticancerDrugs(denied)) > 0 || !hasLaterCombination(name[:max(strings.LastIndexByte(name, '('), 0)])
	}
	return !strings.Contains(strings.ToLower(denied), "chemo") && isOtherTreatment(strings.Join(earlierItems, "+")+"+"+subject[:index], denied)
}

// hasLaterCombination reports whether text has a clause with a drug and then several more drugs, which a remark on a later phase can describe.
func hasLaterCombination(text string) bool {
	hasJoinedDrugs := drugJoinerPattern.MatchString(text)
	return slices.ContainsFunc(clauseSeparatorPattern.FindAllStringIndex(text, maxRestrictionCount), func(bounds []int) bool {
		return (text[bounds[0]] != ',' || hasJoinedDrugs) && len(listAnticancerDrugs(text[:bounds[0]])) > 0 && len(listAnticancerDrugs(text[bounds[1]:])) > 1
	})
}

// subtractsListedDrug reports whether a dash in name can be a minus before one drug of a named regimen, as in "FOLFOX -oxaliplatin".
func subtractsListedDrug(name string) bool {
	groups := subtractionPattern.FindStringSubmatch(name)
	return groups != nil && len(listAnticancerDrugs(groups[2])) == 1 && slices.ContainsFunc(drug.SplitRegimen(groups[1]), func(item string) bool {
		return len(listAnticancerDrugs(item)) > len(drug.ListNameWords(item)) && containsDrugOf(item, groups[2]) && !containsDrugOf(item, groups[3])
	})
}

// hasZeroDose reports whether name gives an anticancer drug the dose 0 mg for the whole course.
func hasZeroDose(name string) bool {
	groups := zeroDosePattern.FindStringSubmatch(name)
	return groups != nil && len(listAnticancerDrugs(groups[1])) > 0 && !namesPartOfCourse(name)
}

var (
	// clauseSeparatorPattern matches the end of a clause. A comma is one only if drugJoinerPattern matches another separator of drugs.
	clauseSeparatorPattern = regexp.MustCompile(`(?i)[;,\n>→]|\b(?:then|followed by)\b`)
	drugJoinerPattern      = regexp.MustCompile(`(?i)[+&]|[a-z]{3} ?/ ?[a-z]{3}`)
	// subtractionPattern matches a dash before one word and an optional count of cycles. Its groups are the earlier text, the word and the later items.
	subtractionPattern = regexp.MustCompile(`^(.+)\s[-−–] ?([\w-]+)(?i: \(?(?:[x×] ?\d+(?: cycles)?|(?:for )?\d+ cycles)\)?)?\s*(?:[+,;](.*))?$`)
	zeroDosePattern    = regexp.MustCompile(`(?i)([\w-]+)(?: \([a-z-]+\))?(?: (?:IV|PO|SC|SQ|IM))? \(?0(?:\.0+)? ?mg\b`)
	// denialReasonPattern matches a last denial, which is its first group, with an auxiliary verb or a reason.
	denialReasonPattern = regexp.MustCompile(`(?i)\b(?:(?:was|were) )?(` + definiteDenial + `)(?: (?:due to|because of|owing to|secondary to) [\w -]+)?(\)?\.?)$`)
	// finalCountPattern matches a count of cycles before a last remark, which is its group. The count can be the planned one.
	finalCountPattern = regexp.MustCompile(`(?i)\bx ?\d+(?: cycles)?\s*([,;(][^,;(]+)$`)
	// finalDenialPattern matches a regimen and a last remark with a denial. Its second or third group has the denial's subject.
	finalDenialPattern = regexp.MustCompile(`(?i)^(.+)[,;(]\s*(?:no ([^,;()]+?)|([^,;()]+?) ` + definiteDenial + `(?: by [\w ]+)?)\)?\.?$`)
	// clauseDenialPattern matches a last clause and a remark that denies all of it. Its group is the clause.
	clauseDenialPattern = regexp.MustCompile(`(?i)([^;]+)[,;(]\s*(?:(?:both|all|all doses|patient) )?` + definiteDenial + `(?: by [\w ]+)?\)?\.?$`)
)

// deniesListedDrug reports whether a last remark without a schedule denies a drug that name lists, as in "FOLFOX; oxaliplatin omitted" and "FOLFOX, not given".
func deniesListedDrug(name string) bool {
	if name = finalCountPattern.ReplaceAllString(name, "$1"); !namesPartOfCourse(denialReasonPattern.FindString(name)) {
		name = denialReasonPattern.ReplaceAllString(name, "$1$2")
	}
	if groups := clauseDenialPattern.FindStringSubmatch(name); groups != nil {
		items := drug.SplitRegimen(groups[1])
		return len(items) > 0 && len(listAnticancerDrugs(items[len(items)-1])) > 0 && !namesPartOfCourse(groups[1]) && len(listAnticancerDrugs(groups[0])) > 0
	}
	groups := finalDenialPattern.FindStringSubmatch(name)
	if groups == nil {
		return false
	}
	subject := groups[2] + groups[3]
	// A form, a dose or a phase, as in "5-FU pump", denies only a part of the drug's use.
	isUnqualified := Fold(strings.Join(drug.ListNameWords(strings.Join(drug.SplitRegimen(subject), " ")), "")) == Fold(subject)
	// A denied regimen, or a subclass such as "MEK inhibitor", can be an alternative to the listed drug.
	named := listAnticancerDrugs(subject)
	isExact := len(named) == 1 && (named[0].Name != named[0].Class || Fold(subject) == Fold(named[0].Class))
	return isUnqualified && isExact && !namesPartOfCourse(name) && containsDrugOf(groups[1], subject)
}

// namesPartOfCourse reports whether text has a day, a cycle, a later phase or a bolus, to which a denial can be limited.
func namesPartOfCourse(text string) bool {
	return schedulePattern.MatchString(text) || laterPhasePattern.MatchString(text) || strings.Contains(strings.ToLower(text), "bolus")
}

// hasOpenDenial reports whether the denial of one drug in a list can extend to another, as in "docetaxel, no trastuzumab, pertuzumab".
func hasOpenDenial(name string) bool {
	name = scheduleDenialPattern.ReplaceAllString(rewriteDeniedDoses(name), "$1")
	items := drug.SplitRegimen(name)
	isDrug := func(index int) bool {
		return index >= 0 && index < len(items) && len(listAnticancerDrugs(items[index])) > 0
	}
	for index, item := range items {
		groups := denialPattern.FindStringSubmatch(item)
		if groups == nil || strings.Contains(strings.ToLower(item), "bolus") { // A regimen without its bolus keeps its drugs.
			continue
		}
		isClosed := strings.HasSuffix(groups[1], ")") && !strings.Contains(groups[1], "(")
		startsClause := strings.Contains(strings.ToLower(name), "; "+strings.ToLower(item))
		if !isClosed && len(listAnticancerDrugs(groups[1])) > 0 && isDrug(index+1) ||
			len(listAnticancerDrugs(groups[2])) > 0 && !startsClause && isDrug(index-1) && !isConfinedDenial(name, items[:index], groups[2]) {
			return true
		}
	}
	return false
}

func listAnticancerDrugs(text string) []drug.Drug {
	entries, _ := drug.ParseRegimen(text)
	return slices.DeleteFunc(entries, drug.Drug.IsSupportive)
}

// restrictionPattern matches a remark such as "(5-FU only)" or "(-oxaliplatin)". One of its groups has the remark's subject.
var restrictionPattern = regexp.MustCompile(`(?i)[(,;:]\s*(?:([^(),;:]+?)\s+(?:only|alone|monotherapy)\b|(?:only|single[- ]agent)\s([^(),;:]+))|\(\s*[-−–]([^()]+)\)`)

// restrictsRegimen reports whether a remark in name keeps or omits only some of the drugs that precede it.
func restrictsRegimen(name string) bool {
	rewritten := rewriteAbbreviations(name)
	return hasOpenAbsence(rewritten) || deniesListedDrug(rewritten) || subtractsListedDrug(rewritten) || hasZeroDose(rewritten) ||
		hasOpenDenial(removeAbsentItem(rewritten)) || slices.ContainsFunc(restrictionPattern.FindAllStringIndex(name, maxRestrictionCount), func(bounds []int) bool {
		groups := restrictionPattern.FindStringSubmatch(name[bounds[0]:bounds[1]])
		subject := strings.Join(groups[1:], "")
		// "alone" and "monotherapy" never restrict a schedule.
		isSchedule := strings.HasSuffix(strings.ToLower(groups[0]), "only") && (schedulePattern.MatchString(groups[1]) || scheduleSuffixPattern.MatchString(name[bounds[1]:]))
		named := listAnticancerDrugs(subject)
		// A platinum or an anthracycline commonly ends early. "Capecitabine only for 8 cycles" can also mean that it was the only drug.
		if cycleCountPattern.MatchString(groups[1]+" "+scheduleSuffixPattern.FindString(name[bounds[1]:])) &&
			slices.ContainsFunc(listAnticancerDrugs(cycleCountPattern.ReplaceAllString(subject, "")), func(entry drug.Drug) bool { return entry.Class != "platinum" && entry.Class != "anthracycline" }) {
			isSchedule, named = false, listAnticancerDrugs(cycleCountPattern.ReplaceAllString(subject, ""))
		}
		if isSchedule || laterPhasePattern.MatchString(subject) {
			return false
		}
		if len(named) == 0 {
			return false
		}
		regimen := listAnticancerDrugs(name[:bounds[0]])
		return len(named) < len(regimen) && slices.ContainsFunc(named, func(entry drug.Drug) bool { return slices.Contains(regimen, entry) })
	})
}

// maxRestrictionCount bounds the remarks that restrictsRegimen examines in one name, because each parses the text before it.
const maxRestrictionCount = 16

var (
	// schedulePattern matches the days or cycles that "only" restricts in "cisplatin day 1 only".
	schedulePattern   = regexp.MustCompile(`(?i)\b(?:(?:days?|d|cycles?|c|weeks?|wk|x) ?\d|(?:\d+|one|two|three|four|five|six|eight|first|last) (?:cycles?|doses?|days?|weeks?)\b|once\b)`)
	cycleCountPattern = regexp.MustCompile(`(?i)\bx ?\d+|\b(?:\d+|two|three|four|five|six|eight) cycles\b`)
	// scheduleSuffixPattern matches the schedule after "only" in "cisplatin only on day 1".
	scheduleSuffixPattern = regexp.MustCompile(`(?i)^\s+(?:(?:(?:on|in) )?(?:days?|d|cycles?|c|weeks?) ?\d|for (?:\d+|one|two|three|four|five|six|eight) (?:cycles?|doses?))`)
)

// laterPhasePattern matches a remark about the time after the whole regimen was given.
var laterPhasePattern = regexp.MustCompile(`(?i)\b(?:then|followed|maintenance|later)\b`)
