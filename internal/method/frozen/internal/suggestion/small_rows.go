package suggestion

import (
	"slices"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
)

// chooseLeadingSet tells the selection which therapies would cause a veto, so that a small row of them need not compete.
// The therapies of omitted are neither allowed nor rivals.
func (r *rules) chooseLeadingSet(omitted document.TherapySet) posterior.Selection {
	constraints := r.getConstraints()
	constraints.Allowed, constraints.Rivals = constraints.Allowed&^omitted, constraints.Rivals&^omitted
	// A completion understates the rate of a therapy that only the missing sites gave, so its wide interval must count.
	constraints.Exempt = r.targeted | r.fit.Observed&^r.heardFit.Observed
	for therapy := range r.getRanked().All() {
		constraints.Vetoing.AddIf(therapy, r.hasObjection(therapy))
	}
	for therapy := range r.Assessments {
		constraints.Exempt.AddIf(therapy, r.Assessments[therapy].RequiredFor != "")
	}
	selection := r.fit.ChooseLeadingSet(constraints)
	// The fit of the earlier endpoint costs as much as this one, so an escalation does without it.
	isContradicted := func(therapy int) bool { return r.findEarlierWinner(therapy) >= 0 }
	if r.Endpoint != survivalEndpoint || !slices.ContainsFunc(selection.Therapies, isContradicted) {
		return selection
	}
	for therapy := range r.getRanked().All() {
		constraints.Vetoing.AddIf(therapy, isContradicted(therapy))
	}
	return r.fit.ChooseLeadingSet(constraints)
}

// describeRank returns the predicate of a veto's clause about member. Method 4 says that every member leads.
func (r *rules) describeRank(member int, leading []int) string {
	if member == leading[0] || r.MethodVersion == MethodVersion4 {
		return "leads"
	}
	return "is among the leading therapies"
}
