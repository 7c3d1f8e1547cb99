package form

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
)

// anyFinding is the key of Entry.Choices that applies to each finding without a key of its own.
const anyFinding = "*"

func (f *findingsField) getChoice(item Item) (isMatched, isExplicit bool) {
	entry := f.entries[item.entryIndex]
	for _, key := range []string{item.ID, anyFinding} {
		if isMatched, isExplicit := entry.Choices[key]; isExplicit {
			return isMatched, true
		}
	}
	return false, entry.Origin == ReopenedContext
}

func (f *findingsField) setChoice(item Item, isMatched bool) {
	entry := &f.entries[item.entryIndex]
	if entry.Choices == nil {
		entry.Choices = map[string]bool{}
	}
	entry.Choices[item.ID] = isMatched
}

func (f *findingsField) listFindings(isMatched bool) (findings []profile.Biomarker) {
	for _, item := range f.items {
		if item.isFinding() && item.IsMatched == isMatched {
			findings = append(findings, item.Biomarker)
		}
	}
	return findings
}

// selectMatches applies the explicit choices, and fills the free slots as a list's row would. Among equal ranks a typed finding
// precedes a reopened one, which can stem from the wording of a diagnosis. It returns the findings that may be matched.
func (f *findingsField) selectMatches(cancerType, therapyLevel string) []profile.Biomarker {
	f.recoverChoices(cancerType, therapyLevel)
	var candidates []Item
	for index, item := range f.items {
		if isMatched, isExplicit := f.getChoice(item); item.isFinding() && isExplicit {
			f.items[index].IsMatched = isMatched
		} else if item.isFinding() {
			candidates = append(candidates, item)
		}
	}
	slices.SortStableFunc(candidates, func(a, b Item) int {
		return cmp.Compare(f.entries[a.entryIndex].Origin, f.entries[b.entryIndex].Origin)
	})
	selected, undecided := f.listFindings(true), profile.ListSpecificFindings(listBiomarkers(candidates))
	hasTickedBox := len(selected) > 0
	criteria, _ := f.parser.Definition.ChooseFindings(cancerType, undecided, nil)
	slices.SortStableFunc(criteria, func(a, b profile.Biomarker) int {
		return f.parser.Definition.RankFinding(a) - f.parser.Definition.RankFinding(b)
	})
	for _, criterion := range criteria {
		index := slices.IndexFunc(f.items, func(item Item) bool {
			return slices.Contains(undecided, item.Biomarker) && profile.FindMatchableCriterion(item.Biomarker) == criterion
		})
		if index >= 0 && len(selected) < profile.MaxBiomarkerCount {
			f.items[index].IsMatched, selected = true, append(selected, f.items[index].Biomarker)
		}
	}
	if hasTickedBox {
		return selected
	}
	return undecided // NormalizeReport chooses among them and the findings of the diagnosis
}

func listBiomarkers(items []Item) (findings []profile.Biomarker) {
	for _, item := range items {
		findings = append(findings, item.Biomarker)
	}
	return findings
}

// recoverChoices records the matches of a reopened profile as explicit choices, unless they are the automatic ones.
func (f *findingsField) recoverChoices(cancerType, therapyLevel string) {
	listItems := func(origin Origin) []Item {
		return slices.DeleteFunc(slices.Clone(f.items), func(item Item) bool { return !item.isFinding() || f.entries[item.entryIndex].Origin != origin })
	}
	matched, context := listItems(Reopened), listItems(ReopenedContext)
	if len(context) == 0 || slices.ContainsFunc(f.items, Item.isInvalid) {
		return
	}
	reopened := slices.Concat(matched, context)
	automatic, _ := f.parser.NormalizeConsultation(profile.Profile{CancerType: cancerType, TherapyLevel: therapyLevel, Biomarkers: listBiomarkers(reopened)})
	stated, _ := f.parser.NormalizeConsultation(profile.Profile{CancerType: cancerType, TherapyLevel: therapyLevel, Biomarkers: listBiomarkers(matched), Context: listBiomarkers(context)})
	isAutomatic := len(stated.Biomarkers) > 0 && slices.Equal(automatic.Biomarkers, stated.Biomarkers) // both are empty after an error, which Parse reports
	for index, item := range reopened {
		entry, isMatched := &f.entries[item.entryIndex], index < len(matched)
		isAmongTooMany := isMatched && len(matched) > profile.MaxBiomarkerCount // a link can state a whole report
		if !isAutomatic && !isAmongTooMany && len(entry.Choices) == 0 {
			entry.Choices = map[string]bool{anyFinding: isMatched}
		}
	}
	for index, entry := range f.entries {
		if entry.Origin == ReopenedContext {
			f.entries[index].Origin = Reopened
		}
	}
}

// showMatches makes the items show what canonical matches, which can differ from the selection.
func (f *findingsField) showMatches(canonical profile.Profile) {
	for index, item := range f.items {
		// A finding that is matched by a broader criterion of its gene is in the context too.
		hasBroaderCriterion := item.IsMatched && slices.Contains(canonical.Context, item.Biomarker) &&
			slices.ContainsFunc(canonical.Biomarkers, func(criterion profile.Biomarker) bool { return criterion.Gene == item.Gene })
		f.items[index].IsMatched = hasBroaderCriterion || slices.Contains(canonical.Biomarkers, item.Biomarker)
	}
}

// listDisplacedChoices follows showMatches, and returns a warning for each ticked finding that canonical does not match.
func (f *findingsField) listDisplacedChoices(canonical profile.Profile) (warnings []profile.Warning) {
	for _, item := range f.items {
		if isTicked, _ := f.getChoice(item); isTicked && item.isFinding() && !item.IsMatched && len(canonical.Biomarkers) == profile.MaxBiomarkerCount {
			warnings = append(warnings, profile.Warning{Message: fmt.Sprintf("%s is not matched: at most %d findings are, and those of the cancer type count too.",
				strings.TrimSpace(item.Gene+" "+item.Variant), profile.MaxBiomarkerCount)})
		}
	}
	return warnings
}
