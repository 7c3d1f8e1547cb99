package suggestion

import "tolvera.example/oncopool/internal/method/frozen/internal/document"

// restrictForeignTherapies sets foreign. Results from other subtypes of the patient's cancer can still add such a
// therapy to a set. Results from other tissues cannot, so it is then removed from rankable and from the partners.
func (r *rules) restrictForeignTherapies() {
	if r.PatientBlock == "" {
		return
	}
	for therapy := range (r.rankable &^ r.fit.GivenInOwnType).All() {
		r.foreign.AddIf(therapy, !r.canBorrowEvidence(therapy))
	}
	if !r.SpansTissues {
		return
	}
	var loneAddOns document.TherapySet
	for therapy, companions := range r.companions {
		loneAddOns.AddIf(therapy, r.Assessments[therapy].IsAddOn && companions&^r.foreign == 0)
	}
	r.rankable &^= r.foreign | loneAddOns
	for therapy := range r.partners {
		r.partners[therapy] &= r.rankable
	}
}

// canBorrowEvidence reports whether therapy may lead without a known course in the patient's own cancer type.
// A finding carries its therapy across types. Otherwise only the subtypes of one cancer stand in for each other, and
// only where the patient's own has too few patients to show its practice.
func (r *rules) canBorrowEvidence(therapy int) bool {
	isSelectedByFinding := r.targeted.Contains(therapy) || r.Assessments[therapy].RequiredFor != ""
	isUsualInSubtypes := !r.SpansTissues && !r.fit.Confined.Contains(therapy)
	return isSelectedByFinding || isUsualInSubtypes && !r.fit.IsForOwnType
}
