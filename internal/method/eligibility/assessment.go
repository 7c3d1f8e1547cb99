// Package eligibility holds a network's therapies, and applies the clinical rules of rules.toml and of the
// therapies file to a profile. The code of the rules names no drug. It performs no I/O and reads no clock.
package eligibility

import (
	"cmp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
)

// Standing says whether a therapy's pooled results can speak for a profile.
type Standing string

// The standings.
const (
	StandingEligible           Standing = "eligible"             // needs no matched target in this tumor
	StandingTargeted           Standing = "targeted"             // is given for a matched finding
	StandingOffTarget          Standing = "off_target"           // needs a target that the profile does not match, or a listed regimen
	StandingOtherVariant       Standing = "other_variant"        // its results come from variants that the patient lacks
	StandingNegativePredictor  Standing = "negative_predictor"   // a finding or the histology predicts that it does not work
	StandingOtherCancer        Standing = "other_cancer"         // treats other cancer types
	StandingPrerequisiteNotMet Standing = "prerequisite_not_met" // the profile contradicts its prerequisites or its targets
	StandingFailed             Standing = "failed"               // a prior therapy bars it
	StandingUnlisted           Standing = "unlisted_regimens"    // is the remainder of a regimen list
)

// standingsByPrecedence orders the standings. A regimen has the last one that any of its drugs has.
var standingsByPrecedence = []Standing{
	StandingEligible, StandingTargeted, StandingOffTarget, StandingOtherVariant,
	StandingNegativePredictor, StandingOtherCancer, StandingPrerequisiteNotMet, StandingFailed,
}

// IsRankable reports whether a therapy with standing s may be suggested.
func (s Standing) IsRankable() bool { return s == StandingEligible || s == StandingTargeted }

// IsBarred reports whether s says that the patient cannot have the therapy, and not only that its results describe other patients.
func (s Standing) IsBarred() bool { return s == StandingFailed || s == StandingNegativePredictor }

// Assessment is what the clinical rules say about one therapy for one profile.
type Assessment struct {
	Standing Standing
	// Note has sentences for the therapy's row, or is empty. If RequiredFor is set, they say why.
	Note string
	// RequiredFor is empty or a finding. Nothing may be suggested unless, for each such finding, one of its therapies is ranked.
	RequiredFor string
	// UnstatedFinding is empty, or names the target genes of a therapy that no rule bars and on which the profile is silent.
	UnstatedFinding string
	// IsAddOn reports that the therapy is given only on top of another one in this cancer type.
	IsAddOn bool
	// IsBackbone reports that the therapy may accompany another one, whatever its own standing.
	IsBackbone bool
	// ContinuedPartners has the bit 1<<index of each failed therapy that is no backbone, and may still accompany this one.
	ContinuedPartners uint64
	// IsMajoritySufficient is only set with StandingOffTarget. It allows a rank if most matching patients received
	// the therapy, because that shows its listed use without the target.
	IsMajoritySufficient bool
	// IsUnlisted is only set with StandingOffTarget. It reports that the regimen list of the cancer type lacks a class of the therapy.
	IsUnlisted bool
	// IsTargetPresumed reports that UnstatedFinding is altered in most tumors of the cancer type.
	// It is for method version 3, whose packets do not report the courses that the target rule excludes.
	IsTargetPresumed bool
	// UnconfirmedFinding is empty, or a result or another fact that the therapy needs and the profile does not state.
	// The therapy is then an option under that condition, and nothing is suggested if it leads.
	UnconfirmedFinding string
	// Objection is empty, or a clause that says why the therapy's results do not describe the patient. The query escalates if the therapy leads.
	Objection string
	// ObjectionPartners is 0 unless Objection concerns only the courses with certain partners. It then
	// has the bit 1<<index of each of them. The therapy's own bit stands for any other drug.
	ObjectionPartners uint64
	// IsAvoidable reports that UnconfirmedFinding rests on an adjuvant course alone,
	// so that a therapy that is about as good may be suggested instead.
	IsAvoidable bool
	// NeedsMatch reports that the therapy is allowed only because the counted patients share a finding or the
	// performance status, so that the results of other patients must not be borrowed for it.
	NeedsMatch bool
	// Caution is empty, or sentences that must accompany a suggestion of the therapy.
	Caution string
}

// canRank reports whether the therapy is ranked, at least if most patients received it.
func (a *Assessment) canRank() bool { return a.Standing.IsRankable() || a.IsMajoritySufficient }

// FormatObjection returns "", or the clause that follows "NAME leads, but" in an escalation.
func (a *Assessment) FormatObjection() string {
	if a.UnconfirmedFinding != "" {
		return "needs " + a.UnconfirmedFinding + ", which the profile does not state"
	}
	return a.Objection
}

func (a *Assessment) addCondition(condition string) {
	if a.UnconfirmedFinding != "" {
		condition = a.UnconfirmedFinding + " and " + condition
	}
	a.UnconfirmedFinding = condition
}

func (a *Assessment) appendNote(sentence string) {
	if !strings.Contains(a.Note, sentence) {
		a.Note = strings.TrimSpace(a.Note + " " + sentence)
	}
}

// AssessTherapies returns the assessment of each of therapies for the canonical profile p.
func AssessTherapies(p profile.Profile, therapies []Therapy) []Assessment {
	subject := newPatient(p, therapies)
	assessments, evaluations := assessOwnDrugs(subject, therapies)
	if !p.IsRegimenLevel() {
		restrictHiddenRegimens(assessments, therapies, subject)
	}
	applyIndications(assessments, evaluations, subject)
	waiveLaterStandards(assessments, evaluations)
	markMatchedRows(assessments, evaluations, subject)
	setCautions(assessments, evaluations, subject)
	return assessments
}

// AssessDrugs is AssessTherapies without the indications, the cautions and the objections to hidden regimens.
// The choice of the matched findings reads it, because saved consultations depend on that choice.
func AssessDrugs(p profile.Profile, therapies []Therapy) []Assessment {
	assessments, _ := assessOwnDrugs(newPatient(p, therapies), therapies)
	return assessments
}

// AreAssessedAlike reports whether the rules say the same about the drugs of each of therapies for the canonical profiles a and b.
func AreAssessedAlike(a, b profile.Profile, therapies []Therapy) bool {
	first, _ := assessOwnDrugs(newPatient(a, therapies), therapies)
	second, _ := assessOwnDrugs(newPatient(b, therapies), therapies)
	return slices.Equal(first, second)
}

// assessOwnDrugs returns the assessment of each of therapies without the regimens that its courses can be part of, and its evaluated components.
func assessOwnDrugs(subject *patient, therapies []Therapy) ([]Assessment, [][]evaluation) {
	assessments, evaluations := make([]Assessment, len(therapies)), make([][]evaluation, len(therapies))
	for index := range therapies {
		evaluations[index] = therapies[index].evaluateComponents(subject)
		assessments[index] = assessRegimen(evaluations[index])
	}
	compareDoubtfulFailures(assessments, evaluations, subject)
	shareRequirements(assessments, evaluations)
	setObjections(assessments, therapies, subject)
	if !subject.IsRegimenLevel() { // a regimen has no partner outside its own row
		setContinuedPartners(assessments, evaluations, therapies)
	}
	return assessments, evaluations
}

// compareDoubtfulFailures gives an objection or a condition to each therapy that has failed under only one reading
// of the prior therapies. If it were unranked, a worse therapy could be suggested under the other reading.
// A backbone stays failed, so that it blocks no partner.
func compareDoubtfulFailures(assessments []Assessment, evaluations [][]evaluation, p *patient) {
	lenient := p.excuseDoubtfulFailures()
	if lenient == nil {
		return
	}
	for index, strict := range assessments {
		if strict.Standing != StandingFailed || strict.IsBackbone && !p.IsRegimenLevel() {
			continue
		}
		therapy := evaluations[index][0].therapy
		components := therapy.evaluateComponents(lenient)
		if assessment := assessRegimen(components); assessment.Standing.IsRankable() {
			doubtful := p.findDoubtfulFailure(therapy)
			assessment.IsAvoidable = doubtful.isAdjuvant && (assessment.Standing != StandingTargeted || addsToRequiredRow(therapy, p, assessments))
			assessment.RequiredFor = ""
			if doubtful.isAdjuvant {
				assessment.addCondition(doubtful.doubt)
			} else {
				assessment.Objection = cmp.Or(doubtful.doubt, describeUnnamedDrug(doubtful.Name))
			}
			assessment.Note = "A prior therapy may rule it out."
			assessments[index], evaluations[index] = assessment, components
		}
	}
}

// addsToRequiredRow reports whether the regimen t only adds chemotherapy to a row that is a standard
// for a matched finding by itself, under either reading. assessments follows p.therapies.
func addsToRequiredRow(t *Therapy, p *patient, assessments []Assessment) bool {
	if !p.IsRegimenLevel() {
		return false
	}
	targetedDrugs := slices.DeleteFunc(slices.Clone(t.listDrugs()), drug.Drug.IsCytotoxic)
	for index := range p.therapies {
		isSuitable := assessments[index].Standing == StandingTargeted && assessments[index].RequiredFor != "" && assessments[index].FormatObjection() == ""
		lacksDrug := func(d drug.Drug) bool { return !slices.Contains(p.therapies[index].listDrugs(), d) }
		if isSuitable && len(targetedDrugs) > 0 && len(p.therapies[index].Slots) == 1 && !slices.ContainsFunc(targetedDrugs, lacksDrug) {
			return true
		}
	}
	return false
}

// setContinuedPartners applies the backbones that name their partners to the failed therapies of one component.
func setContinuedPartners(assessments []Assessment, evaluations [][]evaluation, therapies []Therapy) {
	for index, components := range evaluations {
		if assessments[index].Standing != StandingFailed || assessments[index].IsBackbone || len(components) > 1 {
			continue
		}
		for _, backbone := range components[0].backbones {
			for partnerIndex, partner := range therapies {
				if components[0].isContinuedBeside(partner, backbone) {
					assessments[partnerIndex].ContinuedPartners |= 1 << index
				}
			}
		}
	}
}

// shareRequirements lets any therapy for a matched finding meet the requirement of another one for it, as sunitinib does for KIT after imatinib.
func shareRequirements(assessments []Assessment, evaluations [][]evaluation) {
	for index := range assessments {
		assessment := &assessments[index]
		if assessment.Standing != StandingTargeted || assessment.RequiredFor != "" {
			continue
		}
		for _, e := range evaluations[index] {
			target := e.target.String()
			if e.isSelected() && slices.ContainsFunc(assessments, func(other Assessment) bool { return other.RequiredFor == target }) {
				assessment.RequiredFor = target
				assessment.appendNote("It is given for " + target + ".")
			}
		}
	}
}

// assessRegimen combines the assessments of a therapy's components. A failed backbone is ignored beside a new drug that is no add-on.
func assessRegimen(components []evaluation) Assessment {
	if components[0].therapy.IsRemainder {
		return Assessment{Standing: StandingUnlisted, Note: remainderNote}
	} else if len(components) == 1 {
		assessment := components[0].assessComponent()
		// A headline has the note of a required therapy as a sentence of its own.
		if predicate, hasPronoun := strings.CutPrefix(assessment.Note, "It "); hasPronoun && assessment.Standing == StandingNegativePredictor && assessment.RequiredFor != "" {
			assessment.Note = components[0].therapy.Name + " " + predicate
		}
		return assessment
	}
	parts, hasActiveDrug := make([]Assessment, 0, len(components)), false
	for index := range components {
		part := components[index].assessPart()
		if part.Note != "" {
			part.Note = components[index].nameNote(part.Note)
		}
		if part.Standing != StandingFailed || !part.IsBackbone {
			parts, hasActiveDrug = append(parts, part), hasActiveDrug || !components[index].isAddOn()
		}
	}
	if len(parts) < len(components) && !hasActiveDrug {
		return Assessment{Standing: StandingFailed, Note: "Its main drugs have already failed for this patient."}
	}
	regimen := slices.MaxFunc(parts, func(a, b Assessment) int {
		return slices.Index(standingsByPrecedence, a.Standing) - slices.Index(standingsByPrecedence, b.Standing)
	})
	for _, part := range parts {
		regimen.IsAddOn, regimen.IsBackbone = regimen.IsAddOn && part.IsAddOn, regimen.IsBackbone && part.IsBackbone
		regimen.IsMajoritySufficient = regimen.IsMajoritySufficient && (part.IsMajoritySufficient || part.Standing.IsRankable())
		if regimen.Standing.IsRankable() {
			regimen.appendNote(part.Note)
			regimen.RequiredFor, regimen.UnstatedFinding = cmp.Or(regimen.RequiredFor, part.RequiredFor), cmp.Or(regimen.UnstatedFinding, part.UnstatedFinding)
			regimen.UnconfirmedFinding = cmp.Or(regimen.UnconfirmedFinding, part.UnconfirmedFinding)
		}
		regimen.Objection = cmp.Or(regimen.Objection, part.Objection)
		regimen.appendCaution(part.Caution)
	}
	if !regimen.canRank() {
		regimen.Objection = ""
	}
	return regimen
}

// NeedsTargetIn reports whether the therapy is used in cancerType only for an altered target.
func (t Therapy) NeedsTargetIn(cancerType string) bool {
	components := t.evaluateComponents(newPatient(profile.Profile{CancerType: cancerType}, []Therapy{t}))
	return len(t.TargetGenes) > 0 && slices.ContainsFunc(components, func(e evaluation) bool { return !e.isStandard() })
}

// HasAlternativeTarget reports whether t has target genes, and a finding in gene, which need not be one, selects it in any cancer type.
func (t Therapy) HasAlternativeTarget(gene string) bool {
	namesGene := func(use boundRule) bool {
		return len(use.CancerTypes) == 0 && slices.Contains(use.Findings.appendGenes(nil), gene)
	}
	return len(t.TargetGenes) > 0 && slices.ContainsFunc(t.listComponents(), func(c component) bool { return slices.ContainsFunc(c.uses, namesGene) })
}
