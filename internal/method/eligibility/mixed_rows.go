package eligibility

import (
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
)

// A row can count the courses of several drugs or regimens. This file finds those that the patient cannot have, although the counted patients could.

const regimenAdvice = "; a comparison of regimens separates them"

// getCohort returns what the rules know of the counted patients, who share only the matched fields with p.
func (p *patient) getCohort() *patient {
	if p.cohort == nil {
		matched := p.Profile
		matched.Context, matched.PriorTherapies, matched.Qualifiers = nil, nil, nil
		p.cohort = newPatient(matched, p.therapies)
	}
	return p.cohort
}

// listBarredDrugs returns the drugs of a class whose courses the row can count, and that the patient has had or that a negative predictor bars.
func (e *evaluation) listBarredDrugs(predicted memberSet) []string {
	isOfClass := func(prior drug.Drug) bool { return prior.Class == e.members[0].Class }
	if predicted == 0 && !slices.ContainsFunc(e.patient.failedDrugs, isOfClass) {
		return nil
	}
	counted := *e
	counted.patient = e.patient.getCohort()
	absent, _ := counted.findFailedMembers()
	absentByPredictor, _ := counted.findPredictedMembers(e.getAllMembers())
	present := e.getAllMembers() &^ absent &^ absentByPredictor
	names := e.listMemberNames(predicted & present & e.getIndicatedMembers())
	for _, prior := range e.patient.failedDrugs {
		given := e.findMembers(func(member drug.Drug) bool { return canBe(prior, member) })
		if given == 0 { // the first member stands for the drugs that no rule names
			given = 1
		}
		isRelated := isOfClass(prior) && !slices.Contains(loadRules().UnrelatedClasses, prior.Class)
		if isRelated && given&present != 0 && !slices.Contains(names, prior.Name) {
			names = append(names, prior.Name)
		}
	}
	return names
}

// restrictMixedRow objects to a class with barred members. The members of a slot are interchangeable, so a caution names the available ones.
func (e *evaluation) restrictMixedRow(assessment *Assessment, available, predicted memberSet) {
	switch unavailable := e.getIndicatedMembers() &^ available; {
	case e.isClass():
		if names := e.listBarredDrugs(predicted); len(names) > 0 {
			assessment.Objection = "its results include " + joinAlternatives(names) + ", which has failed or is barred for this patient" + regimenAdvice
		}
	case unavailable == 0:
	case e.describeExclusion() != "":
		assessment.appendCaution(e.describeExclusion())
	case assessment.RequiredFor == "": // otherwise the headline has the note, which names them
		assessment.appendCaution(fmt.Sprintf("Only %s suits this patient, and the results also include %s.", e.joinMemberNames(available), e.joinMemberNames(unavailable)))
	}
}

// nameSubject replaces the pronoun at the start of note by subject. In another row's note, it would mean that row.
func nameSubject(note, subject string) string {
	if predicate, isCut := strings.CutPrefix(note, "It "); isCut {
		return subject + " " + predicate
	}
	if possession, isCut := strings.CutPrefix(note, "Its "); isCut {
		return subject + "'s " + possession
	}
	return note
}

// cautionAboutOptionalDrugs names each optional drug of the regimen t that has failed, or that a negative predictor bars.
func (t *Therapy) cautionAboutOptionalDrugs(assessment *Assessment, p *patient) {
	for _, optional := range t.loadRegimenRules().optionalComponents {
		e := evaluation{component: optional, therapy: t, patient: p}
		predicted, note := e.findPredictedMembers(e.getAllMembers())
		if predicted == 0 && !e.isBackbone() {
			predicted, note = e.findMembers(func(member drug.Drug) bool { return slices.Contains(p.failures, failure{Drug: member}) }), failedNote
		}
		if predicted != 0 {
			names := joinAlternatives(e.listMemberNames(predicted))
			assessment.appendCaution("Its results include courses with " + names + ", which must be omitted, because " +
				nameSubject(note, "that drug"))
		}
	}
}

// restrictHiddenRegimens finds the listed regimens that are barred for p by a drug that is no barred one of therapies, so that no packet reports it
// as a partner. Each therapy with a drug of such a regimen gets an objection, and the ObjectionPartners that bound the courses of those regimens.
func restrictHiddenRegimens(assessments []Assessment, therapies []Therapy, p *patient) {
	if len(therapies) == 0 || therapies[0].RegimenLists == nil || len(p.failedDrugs)+len(p.Qualifiers)+len(p.Context) == 0 {
		return
	}
	rows := therapies[0].RegimenLists.ListRegimens(p.GetPatientCancerType())
	var barredDrugs []drug.Drug
	for index := range therapies {
		// The method unranks each therapy that has a barred one as its partner, unless that one may be continued.
		isContinuedBy := func(other Assessment) bool { return other.ContinuedPartners>>index&1 == 1 }
		isReported := assessments[index].Standing.IsBarred() && !assessments[index].IsBackbone && !slices.ContainsFunc(assessments, isContinuedBy)
		if drugs := therapies[index].listDrugs(); len(drugs) == 1 && isReported {
			barredDrugs = append(barredDrugs, drugs[0])
		}
	}
	// A regimen has several classes, and its assessment is the costly part.
	noteByName := map[string]string{}
	isBarred := func(row *Therapy) bool {
		note, isKnown := noteByName[row.Name]
		if !isKnown {
			note = row.describeHiddenBar(p, barredDrugs)
			noteByName[row.Name] = note
		}
		return note != ""
	}
	for index := range therapies {
		if assessment, drugs := &assessments[index], therapies[index].listDrugs(); assessment.canRank() && assessment.Objection == "" && len(drugs) == 1 {
			if barredRows := slices.DeleteFunc(listRegimensWith(drugs[0], rows), func(row *Therapy) bool { return !isBarred(row) }); len(barredRows) > 0 {
				row := barredRows[0]
				assessment.Objection = "its results can include " + row.Name + ", which this patient cannot have" + regimenAdvice
				assessment.appendNote("Its results can include " + row.Name + ", which this patient cannot have. " +
					nameSubject(noteByName[row.Name], "That regimen"))
				// An unconfirmed finding concerns every course. A contraindication holds whatever the counts are, since a site can record a regimen as one class.
				lacksFailedSlot := func(row *Therapy) bool { return !slices.ContainsFunc(row.listComponents(), p.hasFailedClassOf) }
				if assessment.UnconfirmedFinding == "" && !slices.ContainsFunc(barredRows, lacksFailedSlot) {
					for _, barredRow := range barredRows {
						assessment.ObjectionPartners |= barredRow.findBarredPartners(p, therapies, index)
					}
				}
			}
		}
	}
}

// findBarredPartners returns the bits of those therapies of which packets report at least one as a partner of
// therapies[ownIndex] in each course of the regimen t. If no failed slot of t has such therapies, it returns 1<<ownIndex.
func (t *Therapy) findBarredPartners(p *patient, therapies []Therapy, ownIndex int) uint64 {
	for _, slot := range t.listComponents() {
		var partners uint64
		isReported := p.hasFailedClassOf(slot)
		for _, member := range slot.members {
			memberTherapies := findTherapiesOfDrug(member, therapies)
			partners, isReported = partners|memberTherapies, isReported && memberTherapies != 0
		}
		if isReported && partners>>ownIndex&1 == 0 {
			return partners
		}
	}
	return 1 << ownIndex
}

// findTherapiesOfDrug returns the bit 1<<index of each of therapies that is d or its class.
func findTherapiesOfDrug(d drug.Drug, therapies []Therapy) (mask uint64) {
	for index := range therapies {
		if drugs := therapies[index].listDrugs(); len(drugs) == 1 && (drugs[0] == d || drugs[0].Name == d.Class) {
			mask |= 1 << index
		}
	}
	return mask
}

func listRegimensWith(drugOrClass drug.Drug, rows []Therapy) (regimens []*Therapy) {
	for index := range rows {
		if slices.ContainsFunc(rows[index].loadRegimenRules().drugs, func(d drug.Drug) bool { return d == drugOrClass || d.Class == drugOrClass.Name }) {
			regimens = append(regimens, &rows[index])
		}
	}
	return regimens
}

// describeHiddenBar returns the note of the regimen t if it is barred for p alone, and by none of reportedDrugs. Otherwise it returns "".
func (t *Therapy) describeHiddenBar(p *patient, reportedDrugs []drug.Drug) string {
	isReported := func(c component) bool {
		return slices.ContainsFunc(reportedDrugs, func(d drug.Drug) bool { return canBe(d, c.members[0]) })
	}
	// restrictMixedRow deals with the rows of one term.
	if len(t.Slots) < 2 || !slices.ContainsFunc(t.listComponents(), p.canBar) || slices.ContainsFunc(t.listComponents(), isReported) {
		return ""
	}
	assessment := assessRegimen(t.evaluateComponents(p))
	if !assessment.Standing.IsBarred() {
		return ""
	}
	// The counted patients can have had a target that is not matched, or a drug against a negative predictor, unless they are resistant to it.
	counted := assessRegimen(t.evaluateComponents(p.getCohort())).Standing
	isGivenOffLabel := counted == StandingNegativePredictor && assessment.Standing == StandingFailed && !slices.ContainsFunc(t.listComponents(), p.getCohort().isResistantTo)
	if !counted.IsRankable() && counted != StandingOffTarget && !isGivenOffLabel {
		return ""
	}
	return assessment.Note
}

// isResistantTo reports whether a finding of p is a known cause of resistance to a drug of c.
func (p *patient) isResistantTo(c component) bool {
	return slices.ContainsFunc(c.resistances, func(r boundRule) bool { return slices.ContainsFunc(p.findings, r.namesFinding) })
}

func (p *patient) hasFailedClassOf(c component) bool {
	return slices.ContainsFunc(p.failedDrugs, func(prior drug.Drug) bool { return prior.Class == c.members[0].Class })
}

// canBar reports whether a failure or a condition of p concerns c. It is much faster than an assessment.
func (p *patient) canBar(c component) bool {
	return p.hasFailedClassOf(c) || slices.ContainsFunc(c.negativePredictors, func(r boundRule) bool {
		return (len(r.Qualifiers) > 0 || slices.ContainsFunc(p.Context, r.namesFinding)) && r.appliesTo(p)
	})
}
