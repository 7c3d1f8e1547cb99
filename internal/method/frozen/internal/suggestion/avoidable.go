package suggestion

import (
	"slices"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// avoidObjections returns the leading set, and the therapies that its selection has left out. It selects again without the
// targeted therapies with IsAvoidable, and then without all such, each time only if the set has one of them.
func (r *rules) avoidObjections() (c choice, omitted document.TherapySet) {
	c.Selection = r.chooseLeadingSet(0)
	var avoidable document.TherapySet
	for therapy := range r.Assessments {
		avoidable.AddIf(therapy, r.Assessments[therapy].IsAvoidable)
	}
	for step, excluded := range [...]document.TherapySet{avoidable & r.targeted, avoidable} {
		if !slices.ContainsFunc(c.Therapies, excluded.Contains) {
			continue
		}
		alternative := r.chooseLeadingSet(excluded)
		index := slices.IndexFunc(alternative.Therapies, func(therapy int) bool { return !avoidable.Contains(therapy) })
		if index < 0 {
			continue
		}
		// A replacement must suit under either reading. So it was a member before, or is the standard for
		// a finding in place of a targeted leader. The untargeted therapies with IsAvoidable compete with that standard.
		replacement := alternative.Therapies[index]
		isStandard := step == 0 && excluded.Contains(c.Therapies[0]) && r.Assessments[replacement].RequiredFor != ""
		if isStandard || slices.Contains(c.Therapies, replacement) {
			for _, therapy := range c.Therapies {
				c.avoided.AddIf(therapy, excluded.Contains(therapy))
			}
			c.Selection, omitted = alternative, excluded
		}
	}
	return c, omitted
}

// listAvoidedNotes returns a sentence for each therapy of avoided.
func (d *Decision) listAvoidedNotes(q *document.Query) (sentences []string) {
	for therapy := range d.avoided.All() {
		sentences = append(sentences, q.Therapies[therapy]+" may be as good or better, but is left out of that comparison: "+d.guidance.Assessments[therapy].Objection+".")
	}
	return sentences
}
