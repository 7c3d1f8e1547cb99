package cohort

import (
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

// ResolveTherapies returns the bit mask, by index in definition.Therapies, of the therapies that a
// course with the given Course.Therapy and Course.Drugs counts for. It can be 0. The result
// may depend only on what definition.Digest covers.
func ResolveTherapies(definition *profile.Definition, therapy string, drugs []string) uint64 {
	if therapy != "" {
		drugs = []string{therapy}
	}
	var mask uint64
	for index, listed := range definition.Therapies {
		if slices.Contains(drugs, listed.Name) {
			mask |= 1 << index
		}
	}
	return mask
}
