package suggestion

import (
	"slices"

	"tolvera.example/oncopool/internal/method/document"
)

// avoidObjections returns the leading set, and the therapies that its selection has left out. If the set has a member with IsAvoidable, it
// is replaced by the set without all such therapies, provided that the first of that one is a member too, or is the
// standard for a finding in place of a targeted leader. It then suits under either reading.
func (r *rules) avoidObjections() (c choice, omitted document.TherapySet) {
	c.Selection = r.chooseLeadingSet(0)
	for therapy := range r.Assessments {
		omitted.AddIf(therapy, r.Assessments[therapy].IsAvoidable)
	}
	if !slices.ContainsFunc(c.Therapies, omitted.Contains) {
		return c, 0
	}
	alternative := choice{Selection: r.chooseLeadingSet(omitted)}
	if len(alternative.Therapies) == 0 {
		return c, 0
	}
	first := alternative.Therapies[0]
	isStandard := (r.targeted & omitted).Contains(c.Therapies[0]) && r.Assessments[first].RequiredFor != ""
	if !isStandard && !slices.Contains(c.Therapies, first) {
		return c, 0
	}
	for _, therapy := range c.Therapies {
		alternative.avoided.AddIf(therapy, omitted.Contains(therapy))
	}
	return alternative, omitted
}

// listAvoidedNotes returns a sentence for each therapy of avoided.
func (d *Decision) listAvoidedNotes(q *document.Query) (sentences []string) {
	for therapy := range d.avoided.All() {
		sentences = append(sentences, q.Therapies[therapy]+" may be as good or better, but is left out of that comparison: "+d.guidance.Assessments[therapy].Objection+".")
	}
	return sentences
}
