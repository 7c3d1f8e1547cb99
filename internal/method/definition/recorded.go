package definition

import (
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// LastMethodWithoutQualifiers is the newest method version whose answers record neither Profile.Qualifiers nor Profile.ContextCancerType.
const LastMethodWithoutQualifiers = 3

// CanBeRecordedAs reports whether an answer to the profile p can hold recorded. That can lack a prior drug
// beside its therapy, and up to LastMethodWithoutQualifiers also the two fields.
func CanBeRecordedAs(p, recorded profile.Profile) bool {
	p.PriorTherapies = slices.DeleteFunc(slices.Clone(p.PriorTherapies), func(name string) bool {
		return !slices.Contains(recorded.PriorTherapies, name) && isDrugOfAny(name, recorded.PriorTherapies)
	})
	if p.Equal(recorded) {
		return true
	}
	p.Qualifiers, p.ContextCancerType = nil, ""
	return p.Equal(recorded)
}

// isDrugOfAny reports whether name is a named or unnamed drug that belongs to another one of therapyNames.
func isDrugOfAny(name string, therapyNames []string) bool {
	drugs := drug.FindListedDrugs(strings.TrimSuffix(name, eligibility.UnnamedDrugSuffix))
	return len(drugs) == 1 && slices.ContainsFunc(therapyNames, func(other string) bool { return other != name && drugs[0].BelongsTo(other) })
}
