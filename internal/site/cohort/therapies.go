package cohort

import (
	"slices"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
)

// ResolveTherapies returns the bit mask, by index in definition.Therapies, of the therapies that a
// course with the given Course.Therapy and Course.Drugs counts for. It can be 0. The result
// may depend only on what definition.Digest covers.
func ResolveTherapies(definition *definition.Definition, therapy string, drugs []string) uint64 {
	return resolveNamedTherapies(definition, therapy, drugs, eligibility.Therapy.IsNamedIn)
}

func resolveNamedTherapies(definition *definition.Definition, therapy string, drugs []string, isNamedIn func(eligibility.Therapy, []string) bool) uint64 {
	given, therapy := drug.ParseNames(drugs...), definition.GetOriginalName(therapy)
	if therapy != "" {
		// The row speaks for the stated therapy only: the regimen's other drugs can have their own rows.
		given = slices.DeleteFunc(given, func(d drug.Drug) bool { return !d.BelongsTo(therapy) })
		given, drugs = append(given, drug.ParseNames(therapy)...), []string{therapy}
	}
	var mask uint64
	for index, listed := range definition.Therapies {
		if isNamedIn(listed, drugs) || drug.ContainsTherapy(given, listed.GetOriginalName()) {
			mask |= 1 << index
		}
	}
	return mask
}

// resolveTherapies returns the mask of ResolveTherapies that an import under definition would give a course with r.
func (r *treatment) resolveTherapies(definition *definition.Definition) uint64 {
	mask := ResolveTherapies(definition, r.Therapy, r.Drugs)
	for index, therapy := range definition.Therapies {
		if slices.Contains(r.ExcludedTherapies, therapy.GetOriginalName()) {
			mask &^= 1 << index
		}
	}
	if HasUnreadTarget(definition, mask, r.UnreadGenes) {
		return 0
	}
	return mask
}

// HasUnreadTarget reports whether a therapy in therapyMask targets one of unreadGenes.
// Without the finding, the therapy's result would count for tumors that lack the target.
func HasUnreadTarget(definition *definition.Definition, therapyMask uint64, unreadGenes []string) bool {
	for _, gene := range unreadGenes {
		for index, therapy := range definition.Therapies {
			if therapyMask>>index&1 == 1 && slices.Contains(therapy.TargetGenes, gene) {
				return true
			}
		}
	}
	return false
}
