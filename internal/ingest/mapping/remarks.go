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
	regimen, unknownNames := drug.ParseRegimen(groups[1])
	absent, unknownAbsent := drug.ParseRegimen(groups[2])
	isRemoved := func(given drug.Drug) bool {
		return !given.IsSupportive() && slices.ContainsFunc(absent, func(other drug.Drug) bool { return given.BelongsTo(other.Name) })
	}
	if len(unknownNames) > 0 || hasOpenAbsence(name) || !nonDrugPattern.MatchString(groups[2]) && (len(unknownAbsent) > 0 || slices.ContainsFunc(regimen, isRemoved)) {
		return name
	}
	if groups[3] != "" {
		return groups[1] + " + " + groups[3]
	}
	return groups[1]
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

// denialPattern matches an item with a drug that was not given. Its first group follows the denial, and its second precedes it.
var denialPattern = regexp.MustCompile(`(?i)\b(?:without|no|not|minus|except|declined|refused|planned|recommended|omitted)[\s:]+(.+)|` +
	`^(.+?)[\s(]+(?:not (?:given|started|administered)|declined|refused|planned|recommended|omitted)(?: by [\w ]+)?\)?\.?$`)

// scheduleDenialPattern matches a denial of only a day or a cycle, or their planned count.
var scheduleDenialPattern = regexp.MustCompile(`(?i)\b((?:days?|d|cycles?|c|weeks?) ?\d+|cycles?|doses?|as)\s+(?:not given|planned|omitted|declined|refused)\b`)

// hasOpenDenial reports whether the denial of one drug in a list can extend to another, as in "docetaxel, no trastuzumab, pertuzumab".
func hasOpenDenial(name string) bool {
	name = scheduleDenialPattern.ReplaceAllString(name, "$1")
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
		if !isClosed && len(listAnticancerDrugs(groups[1])) > 0 && isDrug(index+1) || len(listAnticancerDrugs(groups[2])) > 0 && !startsClause && isDrug(index-1) {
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
	return hasOpenAbsence(rewritten) || hasOpenDenial(removeAbsentItem(rewritten)) || slices.ContainsFunc(restrictionPattern.FindAllStringIndex(name, maxRestrictionCount), func(bounds []int) bool {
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
