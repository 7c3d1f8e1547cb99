package eligibility

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
)

// This file decides whether a component suits the patient. cohort.go decides whether the counted patients resemble the patient.

const (
	failedNote   = "It has already failed for this patient."
	unlistedNote = "No listed regimen of this cancer type has a drug of its class."
)

// evaluation is a component of therapy with only the uses that the patient's cancer type allows.
type evaluation struct {
	component
	therapy *Therapy
	patient *patient
	// selected holds the members with a use for one of the patient's findings, and standard those with a use that needs no finding.
	// majority and withoutRow hold those of the uses with NeedsMajority and NeedsOwnRow, which count as neither.
	selected, standard, majority, withoutRow memberSet
	// target is the finding of a use in selected. isPreferred reports whether that use is preferred, which it is if any is.
	target      profile.Biomarker
	isPreferred bool
	// isFirstChoice reports that a finding of the patient is certainly that of a use with IsFirstChoice.
	isFirstChoice bool
	// isImplied reports that a use is for the finding that the cancer type implies. Its members are in standard.
	isImplied bool
}

func (t *Therapy) evaluateComponents(p *patient) []evaluation {
	components := t.listComponents()
	evaluations := make([]evaluation, len(components))
	for index, c := range components {
		e := &evaluations[index]
		*e = evaluation{component: c, therapy: t, patient: p}
		e.uses = make([]boundRule, 0, len(c.uses))
		// No rule can name a network's own type without a built-in ancestor, so such a type alone bars no therapy.
		ignoresType := len(p.lineage) == 0 && p.GetPatientCancerType() != "" && !slices.ContainsFunc(c.uses, p.canHaveUse)
		for _, use := range c.uses {
			if ignoresType || p.canHaveUse(use) {
				e.addUse(use)
			}
		}
	}
	return evaluations
}

// findTarget returns the first finding of p that use can be for.
func (p *patient) findTarget(use boundRule) (profile.Biomarker, bool) {
	return findFirst(p.findings, func(b profile.Biomarker) bool { return use.canNameFinding(b, p.findings) })
}

func findFirst[T any](items []T, isMatch func(T) bool) (item T, isFound bool) {
	if index := slices.IndexFunc(items, isMatch); index >= 0 {
		return items[index], true
	}
	return item, false
}

// canHaveUse reports whether use holds in the cancer type of p. In a wider type than its own, a use for a finding needs that finding.
func (p *patient) canHaveUse(use boundRule) bool {
	switch {
	case !use.meetsConditions(p):
		return false
	case use.containsType(p):
		return true
	case !use.IncludesWiderTypes && !use.IsPreferred:
		return false
	case len(use.Findings) == 0:
		return use.hasSubtypeOf(p)
	}
	_, hasTarget := p.findTarget(use)
	return hasTarget && (len(p.lineage) == 0 || use.hasSubtypeOf(p))
}

// isRowFor reports whether the results of c describe the drugs of r.
func (c *component) isRowFor(r boundRule) bool { return !r.NeedsOwnRow || !c.isClass() }

func (e *evaluation) addUse(use boundRule) {
	target, hasTarget := e.patient.findTarget(use)
	switch {
	case !e.isRowFor(use):
		if hasTarget {
			e.withoutRow |= use.covered
		}
		return
	case use.NeedsMajority:
		e.majority |= use.covered
	case len(use.Findings) == 0:
		e.standard |= use.covered
	case hasTarget:
		if !e.isSelected() || use.IsPreferred && !e.isPreferred {
			e.target, e.isPreferred = target, use.IsPreferred
		}
		e.selected |= use.covered
		e.isFirstChoice = e.isFirstChoice || use.IsFirstChoice && use.namesFinding(target)
	}
	if implied := e.patient.implied; implied != nil && use.namesFinding(implied.Findings[0].Biomarker) {
		e.standard, e.isImplied = e.standard|use.covered, true
	}
	e.uses = append(e.uses, use)
}

func (e *evaluation) isSelected() bool { return e.selected != 0 }

func (e *evaluation) isStandard() bool { return e.standard != 0 }

func (e *evaluation) getIndicatedMembers() memberSet {
	return cmp.Or(e.selected, e.standard, e.majority, e.getAllMembers())
}

// assessComponent starts from the members that are given for such a tumor, and removes those that a failure or a negative predictor bars.
func (e *evaluation) assessComponent() (assessment Assessment) {
	indicated := e.getIndicatedMembers()
	failed, failedNames := e.findFailedMembers()
	predicted, predictorNote := e.findPredictedMembers(indicated &^ failed)
	switch available := indicated &^ failed &^ predicted; {
	case indicated&^failed == 0:
		assessment = Assessment{Standing: StandingFailed, Note: e.describeFailure()}
	case e.isRuledOut():
		assessment = Assessment{Standing: StandingPrerequisiteNotMet, Note: "It requires " + e.therapy.joinPrerequisites() + ", which the profile contradicts."}
	case len(e.uses) == 0:
		assessment = Assessment{Standing: StandingOtherCancer, Note: e.describeOtherCancer()}
	case available == 0:
		assessment = Assessment{Standing: StandingNegativePredictor, Note: predictorNote}
		// The tumor still calls for this standard, so another therapy's results are no substitute.
		if _, isExcluded := e.findExclusion(); isExcluded && e.isPreferred {
			assessment.RequiredFor = e.target.String()
		}
	default:
		assessment = e.assessCohort()
		if assessment.Standing.IsRankable() && e.isUnlisted() {
			assessment = Assessment{Standing: StandingOffTarget, Note: unlistedNote, IsMajoritySufficient: true, IsUnlisted: true}
		}
		if required, isUnmet := e.findUnmetResult(available, false); isUnmet && assessment.Standing.IsRankable() {
			assessment = describeUnmetResult(required)
		} else {
			e.setRequirement(&assessment, available, failedNames)
		}
		if assessment.Standing.IsRankable() {
			assessment.UnconfirmedFinding = e.findUnconfirmedFinding(available)
		}
		if assessment.canRank() {
			e.restrictMixedRow(&assessment, available, predicted)
			e.askForPredictedVariant(&assessment, available)
		}
		assessment.appendNote(e.describeExclusion())
		e.setUnstatedFinding(&assessment)
		e.setCombination(&assessment, available)
	}
	assessment.IsBackbone = e.isBackbone()
	return assessment
}

func (e *evaluation) isBackbone() bool {
	return slices.ContainsFunc(e.backbones, func(r boundRule) bool { return e.isContinuedBeside(*e.therapy, r) })
}

// assessPart is assessComponent for one of several components. A backbone is not continued against a negative predictor.
func (e *evaluation) assessPart() Assessment {
	assessment := e.assessComponent()
	if assessment.Standing == StandingFailed && assessment.IsBackbone {
		if predicted, note := e.findPredictedMembers(e.getAllMembers()); predicted == e.getAllMembers() {
			return Assessment{Standing: StandingNegativePredictor, Note: note}
		}
	}
	return assessment
}

// isContinuedBeside reports whether backbone lets the component accompany partner.
func (e *evaluation) isContinuedBeside(partner Therapy, backbone boundRule) bool {
	return e.isRowFor(backbone) && backbone.appliesTo(e.patient) && (len(backbone.Partners) == 0 || partner.hasPartner(backbone))
}

// findUnmetResult returns a rule with the given IsPresumed by which each available member needs a result that the profile lacks.
// The counted patients were selected by that result, whether or not their records have it.
func (e *evaluation) findUnmetResult(available memberSet, isPresumed bool) (boundRule, bool) {
	return findFirst(e.requiredResults, func(required boundRule) bool {
		coversTherapy := available&^required.covered == 0 && e.isRowFor(required) && !e.therapy.hasPartner(required)
		return required.IsPresumed == isPresumed && coversTherapy && required.isUnmetBy(e.patient)
	})
}

// findUnconfirmedFinding returns a result that the available members need, and that the profile neither states nor implies, or "".
func (e *evaluation) findUnconfirmedFinding(available memberSet) string {
	if required, isUnmet := e.findUnmetResult(available, true); isUnmet {
		return required.Findings[0].String()
	}
	// An earlier drug of the class was given for that result.
	if slices.ContainsFunc(e.patient.failedDrugs, func(prior drug.Drug) bool { return prior.Class == e.members[0].Class }) {
		return ""
	}
	// A presumed result of the cancer type also knows what implies it, so it replaces the prerequisites.
	hasPresumedResult := slices.ContainsFunc(e.requiredResults, func(r boundRule) bool { return r.IsPresumed && r.containsType(e.patient) })
	if !hasPresumedResult && e.lacksPrerequisite() {
		return e.therapy.joinPrerequisites()
	}
	isConfirmed := func(use boundRule) bool { return slices.ContainsFunc(e.patient.findings, use.namesFinding) }
	if !e.isSelected() || e.isStandard() || slices.ContainsFunc(e.uses, isConfirmed) {
		return ""
	}
	// A gene alone, or its exon, can be the variant of a use without being so for certain.
	use, _ := findFirst(e.uses, func(use boundRule) bool { return use.canNameFinding(e.target, nil) })
	variant, _ := findFirst(use.Findings, func(f ruleFinding) bool { return overlapsGene(f.Gene, e.target.Gene) })
	return variant.String()
}

func describeUnmetResult(required boundRule) Assessment {
	return newAssessment(StandingOffTarget, "Here it is given only for %s, and the profile states no such result. If the tumor has one, add it.", required.Tumors)
}

// findFailedMembers returns the members that a failed drug bars, and the names of the failed drugs that act on the component's own class.
func (e *evaluation) findFailedMembers() (failed memberSet, names []string) {
	var given memberSet
	for _, prior := range e.patient.failedDrugs {
		priorClasses := slices.DeleteFunc(prior.ListClasses(), func(class string) bool { return slices.Contains(loadRules().UnrelatedClasses, class) })
		if slices.Contains(priorClasses, e.members[0].Class) && !slices.Contains(names, prior.Name) { // After can repeat a prior therapy
			names = append(names, prior.Name)
		}
		successors, possible := e.findSuccessorsOf(prior), e.findMembers(func(member drug.Drug) bool { return canBe(prior, member) })
		if !e.patient.isLenient {
			successors &^= possible
		}
		for index, member := range e.members {
			isRepeated := member == prior || member.IsUnspecified() && member.Class == prior.Class
			if isRepeated || successors>>index&1 == 0 && e.sharesClass(member, priorClasses) {
				failed |= 1 << index
				given |= possible & (1 << index)
			}
		}
	}
	// The results of a slot include those of its failed member.
	if e.isSlot && given&e.getIndicatedMembers() != 0 {
		failed = e.getAllMembers()
	}
	return failed, names
}

// findSuccessorsOf returns the members that can follow every drug that prior can have been, or for a lenient patient any of them.
// A whole class still bars its own row, and a profile that names a class of chemotherapy means all of it.
func (e *evaluation) findSuccessorsOf(prior drug.Drug) (successors memberSet) {
	if s := getSubclass(prior.Name); s != nil {
		common := e.getAllMembers()
		for _, name := range s.Drugs {
			own := e.findSuccessorsOf(drug.Drug{Name: name, Class: s.class})
			common, successors = common&own, successors|own
		}
		if e.patient.isLenient {
			return successors
		}
		return common
	}
	isAnyDrugSufficient := e.patient.isLenient && e.isSlot && prior.IsUnspecified() && !prior.IsCytotoxic()
	isOfPriorClass := func(name string) bool { return drug.FindListedDrugs(name)[0].Class == prior.Class }
	for _, order := range e.orders {
		if namesDrug(order.After, prior) || isAnyDrugSufficient && slices.ContainsFunc(order.After, isOfPriorClass) {
			successors |= e.findSuccessors(order)
		}
	}
	return successors
}

// findSuccessors returns the indicated members that order lists as later drugs for the patient.
func (e *evaluation) findSuccessors(order boundRule) memberSet {
	lacksHistory := e.isSlot && order.NeedsHistory && !slices.Contains(order.After, e.patient.After)
	if lacksHistory || !e.isRowFor(order) || !order.appliesTo(e.patient) {
		return 0
	}
	return order.covered & (e.selected | e.standard)
}

// sharesClass counts the further classes of member only if a finding selects the component, as MET does crizotinib.
func (e *evaluation) sharesClass(member drug.Drug, classes []string) bool {
	if !e.isSelected() {
		return slices.Contains(classes, member.Class)
	}
	return slices.ContainsFunc(member.ListClasses(), func(class string) bool { return slices.Contains(classes, class) })
}

func (e *evaluation) describeFailure() string {
	failedDrugs := e.patient.failedDrugs
	prior, isSameClass := findFirst(failedDrugs, func(d drug.Drug) bool {
		return slices.ContainsFunc(e.members, func(member drug.Drug) bool { return d.Class == member.Class })
	})
	hasSuccessors := slices.ContainsFunc(e.orders, func(order boundRule) bool { return e.findSuccessors(order) != 0 })
	needsHistory := slices.ContainsFunc(e.orders, func(order boundRule) bool {
		return e.isSlot && order.NeedsHistory && namesPrior(order.After, prior) && order.appliesTo(e.patient) && e.findSuccessors(order) == 0
	})
	switch given := e.findMembers(func(member drug.Drug) bool { return slices.Contains(failedDrugs, member) }); {
	case !isSameClass:
		return "A drug with the same target has already failed for this patient."
	case prior.IsUnspecified() && hasSuccessors:
		return "Its class has already failed for this patient. Name the drug, because another one can follow some of them."
	case e.isClass() || given == e.getAllMembers():
		return failedNote
	case given != 0:
		return "Its results include " + e.joinMemberNames(given) + ", which has already failed for this patient."
	case needsHistory:
		return fmt.Sprintf("Its results are mostly those of a first drug of its class. To rank it, compare patients after %s.", prior.Name)
	}
	return "Its class has already failed for this patient."
}

func (e *evaluation) describeOtherCancer() string {
	if e.patient.GetPatientCancerType() == "" {
		return "It treats only some cancer types, and the profile names none."
	}
	return "It treats other cancer types or subtypes, so these patients may have received it for one of those."
}

// findPredictedMembers returns those of candidates that a negative predictor bars, and a sentence about the first such rule.
func (e *evaluation) findPredictedMembers(candidates memberSet) (predicted memberSet, note string) {
	for _, predictor := range e.negativePredictors {
		finding, hasFinding := findFirst(e.patient.findings, predictor.namesFinding)
		isForDiagnosis := len(predictor.Findings) == 0 && predictor.containsType(e.patient)
		if !hasFinding && !isForDiagnosis || predictor.covered&candidates == 0 || !e.isInForce(predictor) {
			continue
		}
		predicted |= predictor.covered
		switch {
		case note != "":
		case predictor.Tumors != "":
			note = "It is not for " + predictor.Tumors + "."
		case predictor.UnlessMatched:
			note = fmt.Sprintf("It works less often with %s, and its results include patients without that finding. %s", finding, FormatMatchAdvice(finding.String()))
		case len(predictor.Partners) > 0:
			note = fmt.Sprintf("It is not for tumors with %s, except together with %s.", finding, joinAlternatives(predictor.Partners))
		default:
			note = fmt.Sprintf("It is not for tumors with %s.", finding)
		}
	}
	return predicted, note
}

// askForPredictedVariant restricts the available members if a gene or a region of the profile can be the variant of a negative predictor.
// A gene that selects the members is not read as one of its rare resistant variants, unless the profile speaks of resistance.
func (e *evaluation) askForPredictedVariant(assessment *Assessment, available memberSet) {
	for _, predictor := range e.negativePredictors {
		covered := predictor.covered & available
		for _, finding := range e.patient.findings {
			variant, isPossible := predictor.findPossibleVariant(finding, e.patient.findings)
			if !isPossible || covered == 0 || !e.isInForce(predictor) {
				continue
			}
			isMatched := slices.Contains(e.patient.Biomarkers, finding)
			selectsMembers := slices.ContainsFunc(e.uses, func(use boundRule) bool { return use.covered&covered != 0 && use.canNameFinding(finding, nil) })
			isLikely := profile.IsSequenceChange(finding) || predictor.IsUsualVariant || slices.ContainsFunc(loadRules().resistanceTerms, e.patient.hasQualifier)
			switch {
			case isMatched && predictor.UnlessMatched, selectsMembers && !isLikely:
			case covered == available || e.isClass() && !isMatched:
				assessment.Objection = cmp.Or(assessment.Objection,
					fmt.Sprintf("%s can be a variant that is resistant to it, such as %s; enter the variant", finding, variant))
			default:
				assessment.appendCaution(fmt.Sprintf("%s can be a variant that is resistant to %s, such as %s. Enter the variant.",
					finding, joinAlternatives(e.listMemberNames(covered)), variant))
			}
		}
	}
}

// isInForce reports whether the negative predictor applies, and neither a matched finding nor another drug of the therapy lifts it.
func (e *evaluation) isInForce(predictor boundRule) bool {
	isMatched := predictor.UnlessMatched && slices.ContainsFunc(e.patient.Biomarkers, predictor.namesFinding)
	return predictor.appliesTo(e.patient) && e.isRowFor(predictor) && !isMatched && predictor.holdsInTherapy(e.therapy)
}

// findExclusion returns the first negative predictor by which the patient's own condition bars an indicated member.
func (e *evaluation) findExclusion() (boundRule, bool) {
	return findFirst(e.negativePredictors, func(r boundRule) bool {
		return r.IsAboutPatient && r.covered&e.getIndicatedMembers() != 0 && e.isInForce(r) &&
			(len(r.Findings) == 0 || slices.ContainsFunc(e.patient.findings, r.namesFinding))
	})
}

// describeExclusion returns "", or the sentence for a row of which findExclusion bars only some members.
func (e *evaluation) describeExclusion() string {
	if exclusion, isExcluded := e.findExclusion(); isExcluded {
		return fmt.Sprintf("Its results include %s, which is not for %s.", e.joinMemberNames(exclusion.covered), exclusion.Tumors)
	}
	return ""
}

// isMaintenance reports whether a negative predictor with IsMaintenance is the only one that bars the component.
func (e *evaluation) isMaintenance() bool {
	others := *e
	others.negativePredictors = slices.DeleteFunc(slices.Clone(e.negativePredictors), func(r boundRule) bool { return r.IsMaintenance })
	return e.assessComponent().Standing == StandingNegativePredictor && others.assessComponent().Standing == StandingTargeted
}

func (t Therapy) hasPartner(r boundRule) bool {
	return len(r.Partners) > 0 && slices.ContainsFunc(t.listDrugs(), func(d drug.Drug) bool { return namesDrug(r.Partners, d) })
}

// setRequirement names the available members of a class, and requires the component if they follow a failed drug
// for a matched target, or if the finding of a preferred use is not matched.
func (e *evaluation) setRequirement(assessment *Assessment, available memberSet, failedNames []string) {
	isTargeted := assessment.Standing == StandingTargeted
	if isTargeted && len(failedNames) > 0 || !isTargeted && e.isPreferred {
		assessment.RequiredFor = e.target.String()
	}
	if !isTargeted && e.isPreferred {
		assessment.appendNote(fmt.Sprintf("It is given for %s, which is not matched.", e.target))
	}
	if isTargeted && e.isSlot {
		e.setSlotRequirement(assessment, len(failedNames) > 0)
	}
	if !assessment.Standing.IsRankable() || len(failedNames) == 0 && !isTargeted {
		return
	}
	switch names, priors := e.joinMemberNames(available), strings.Join(failedNames, " and "); {
	case priors != "" && names != "":
		assessment.appendNote(fmt.Sprintf("Of this class, only %s can follow %s. Its results also include its other drugs.", names, priors))
	case priors != "" && slices.Contains(failedNames, e.patient.After):
		assessment.appendNote(fmt.Sprintf("It can follow %s.", priors))
	case priors != "":
		assessment.appendNote(fmt.Sprintf("It can follow %s. Its results also include patients without that history.", priors))
	case names != "":
		assessment.appendNote(fmt.Sprintf("Of this class, only %s is for %s.", names, e.target))
	}
}

func (e *evaluation) setUnstatedFinding(assessment *Assessment) {
	isPossible := assessment.Standing == StandingEligible || assessment.Standing == StandingOffTarget
	if !isPossible || e.isSelected() || len(e.targetGenes) == 0 {
		return
	}
	// The alteration that nearly every such tumor has does not select the component, so asking for it would change nothing.
	isUsuallyUntargeted := e.patient.implied != nil && !e.isImplied && overlapsAnyGene(e.patient.implied.Findings[0].Biomarker, e.targetGenes)
	if !e.patient.statesAnyGene(e.targetGenes) && !isUsuallyUntargeted {
		assessment.UnstatedFinding = strings.Join(e.therapy.TargetGenes, " or ")
	}
	if implied := e.patient.implied; e.isImplied && e.isTargetRuleApplied() {
		assessment.UnstatedFinding, assessment.IsTargetPresumed = implied.Findings[0].Gene, !implied.IsForLaterLines || e.patient.Line != 1
	}
}

// setCombination applies the combinations that cover every available member, unless the therapy has the partner.
func (e *evaluation) setCombination(assessment *Assessment, available memberSet) {
	for _, combination := range e.combinations {
		hasPartner := e.therapy.hasPartner(combination) || combination.IsAddOn && len(e.therapy.Slots) > 1
		if available&^combination.covered == 0 && combination.appliesTo(e.patient) && !hasPartner {
			assessment.IsAddOn = assessment.IsAddOn || combination.IsAddOn
			assessment.appendNote("It is usually given together with " + joinAlternatives(combination.Partners) + ".")
		}
	}
}
