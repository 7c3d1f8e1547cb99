package cohort

import (
	"slices"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// targetRules holds the distinct classes of the drugs in targeted regimens, each with the target genes of its regimen.
// The target-gene rule applies to a regimen as it would to each of its rules as a class.
type targetRules []eligibility.Therapy

// addRules returns the indexes of the rules of row.
func (rules *targetRules) addRules(row eligibility.Therapy) (indexes []int) {
	if len(row.TargetGenes) == 0 {
		return nil
	}
	for _, d := range slices.Concat(row.Slots...) {
		index := slices.IndexFunc(*rules, func(rule eligibility.Therapy) bool {
			return rule.Name == d.Class && slices.Equal(rule.TargetGenes, row.TargetGenes)
		})
		if index < 0 {
			index, *rules = len(*rules), append(*rules, eligibility.Therapy{Name: d.Class, TargetGenes: row.TargetGenes})
		}
		if !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// targetFlags describes how biomarkers relate to the target genes of one therapy.
type targetFlags = byte

const (
	// These describe a finding, as the fields of resolvedFinding do.
	isTargeted targetFlags = 1 << iota
	isFullyTargeted
	isPartlyTargeted
	isUnread
	// These describe a criterion, as the fields of targetMasks do.
	isNamed
	isFullyNamed
)

// ruleFlags is parallel to a targetRules, or nil if every element would be 0.
type ruleFlags []targetFlags

// addFlag sets flag for each of rules whose target biomarker names, and for which predicate holds unless it is nil.
func (f *ruleFlags) addFlag(rules targetRules, flag targetFlags, biomarker profile.Biomarker,
	predicate func(eligibility.Therapy, profile.Biomarker) bool,
) {
	for index := range rules {
		rule := &rules[index]
		isTarget := slices.ContainsFunc(rule.TargetGenes, func(gene string) bool { return profile.InvolvesGene(biomarker, gene) })
		if isTarget && (predicate == nil || predicate(*rule, biomarker)) {
			if *f == nil {
				*f = make(ruleFlags, len(rules))
			}
			(*f)[index] |= flag
		}
	}
}

// mergeFlags returns the union of the flags at ruleIndexes.
func (f ruleFlags) mergeFlags(ruleIndexes []int) (merged targetFlags) {
	if f != nil {
		for _, index := range ruleIndexes {
			merged |= f[index]
		}
	}
	return merged
}

// addAlterationFlags adds the flags of an alteration, which meets criteria.
func (b *builder) addAlterationFlags(flags *ruleFlags, alteration profile.Biomarker, criteria []profile.Biomarker) {
	flags.addFlag(b.targetRules, isTargeted, alteration, nil)
	if *flags == nil || !b.source.ExcludesSecondTargets {
		return
	}
	flags.addFlag(b.targetRules, isFullyTargeted, alteration, eligibility.Therapy.IsFullyTargeted)
	for _, criterion := range criteria {
		flags.addFlag(b.targetRules, isPartlyTargeted, criterion, eligibility.Therapy.IsPartlyTargeted)
	}
}

// findRegimenFlags returns the flags of the findings of course for the regimen with ruleIndexes.
func (b *builder) findRegimenFlags(course *sourceCourse, ruleIndexes []int) (flags targetFlags) {
	if len(ruleIndexes) == 0 {
		return 0
	}
	var unread ruleFlags
	for _, gene := range b.source.Regimens[course.Regimen].UnreadGenes {
		unread.addFlag(b.targetRules, isUnread, profile.Biomarker{Gene: gene}, nil)
	}
	for _, finding := range b.source.getFindings(course) {
		flags |= b.findings[finding].ruleFlags.mergeFlags(ruleIndexes)
	}
	return flags | unread.mergeFlags(ruleIndexes)
}

// resolveCriterionTargets sets Table.CriterionTargets and each RegimenList.NamedRegimens. It follows numberCriteria.
func (b *builder) resolveCriterionTargets() {
	t := b.table
	allowsFullyTargeted := func(rule eligibility.Therapy, criterion profile.Biomarker) bool {
		return !rule.ExcludesFullyTargeted(criterion)
	}
	var distinct []ruleFlags
	indexes := map[string]uint32{}
	for criterion := range uint32(len(t.CriterionEnds)) {
		var flags ruleFlags
		if criterion != 0 {
			flags.addFlag(b.targetRules, isNamed, t.getCriterion(criterion), nil)
		}
		if flags != nil {
			flags.addFlag(b.targetRules, isFullyNamed, t.getCriterion(criterion), allowsFullyTargeted)
		}
		t.CriterionTargets = append(t.CriterionTargets, internValue(&distinct, indexes, string(flags), flags))
	}
	for listID := range t.RegimenLists {
		for _, flags := range distinct {
			t.RegimenLists[listID].NamedRegimens = append(t.RegimenLists[listID].NamedRegimens, flags.buildMasks(b.lists[listID].ruleIndexes))
		}
	}
}

// buildMasks returns the masks of a criterion with these flags, for regimens with the given rule indexes.
// A regimen is fully named only if each of its named rules is.
func (f ruleFlags) buildMasks(ruleIndexes [][]int) (masks targetMasks) {
	for row, indexes := range ruleIndexes {
		if f.mergeFlags(indexes)&isNamed == 0 {
			continue
		}
		masks.Named |= 1 << row
		if !slices.ContainsFunc(indexes, func(index int) bool { return f[index] == isNamed }) {
			masks.FullyNamed |= 1 << row
		}
	}
	return masks
}
