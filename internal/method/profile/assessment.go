package profile

import (
	"fmt"
	"slices"
	"strings"
)

// Standing says whether a therapy's pooled results can speak for a profile.
type Standing string

// The standings. Only the first two allow a suggestion without reservation.
const (
	StandingEligible           Standing = "eligible"             // needs no target in this tumor
	StandingTargeted           Standing = "targeted"             // targets a matched alteration or prerequisite
	StandingOffTarget          Standing = "off_target"           // needs a target that the profile does not match
	StandingOtherCancer        Standing = "other_cancer"         // treats other cancer types
	StandingFailed             Standing = "failed"               // is a prior therapy
	StandingPrerequisiteNotMet Standing = "prerequisite_not_met" // the profile contradicts its prerequisites or its targets
	StandingOtherVariant       Standing = "other_variant"        // its results come from variants that the patient lacks
)

// Assessment is the standing of one therapy, with a sentence for its row or "".
type Assessment struct {
	Standing Standing
	Note     string
	// IsMajoritySufficient is only set with StandingOffTarget. It allows a rank if most matching patients received
	// the therapy, because that shows its listed use without the target.
	IsMajoritySufficient bool
	// IsTargetPresumed reports that the therapy targets the usual alteration of the cancer type, which the profile neither matches
	// nor denies. Sites then omit most of its courses. It is only set with StandingEligible and StandingOffTarget.
	IsTargetPresumed bool
}

// AssessTherapies returns the assessment of each of therapies for the canonical profile p.
func AssessTherapies(p Profile, therapies []Therapy) []Assessment {
	findings, history := listDecisiveFindings(p), newTreatmentHistory(p.PriorTherapies, therapies)
	assessments := make([]Assessment, len(therapies))
	for index, therapy := range therapies {
		switch failure := history.classifyFailure(therapy); {
		case failure == failureOfTherapy:
			assessments[index] = Assessment{Standing: StandingFailed, Note: "It has already failed for this patient."}
		case failure == failureOfClass:
			assessments[index] = Assessment{Standing: StandingFailed, Note: "Its class has already failed for this patient. Name the drug if it was another one."}
		// Where the therapy needs no altered target, other drugs treat: lapatinib's failure says nothing of cetuximab in colon cancer.
		case failure == failureOfSecondTarget && (!therapy.isStandardIn(p.CancerType) || slices.ContainsFunc(findings, therapy.isTarget)),
			history.hasFailedAlternativeTarget(therapy, p.CancerType, findings):
			assessments[index] = Assessment{Standing: StandingFailed, Note: "A drug with the same target has already failed for this patient."}
		default:
			assessments[index] = therapy.assessProfile(p, findings)
		}
	}
	return assessments
}

// assessProfile applies every rule other than failure. A rule can only bar the therapy, so none skips another.
func (t Therapy) assessProfile(p Profile, findings []Biomarker) Assessment {
	if t.IsRuledOut(p) {
		return Assessment{Standing: StandingPrerequisiteNotMet, Note: "It requires " + joinBiomarkers(t.Prerequisites, " or ") + ", which the profile contradicts."}
	}
	indication, cancerType := t.getIndication(), t.findBuiltinCancerType(p.CancerType)
	rules := t.newTargetRules(p.CancerType)
	assessment := rules.applyUsualTarget(rules.applyMajorityUse(rules.assessTargets(p.Biomarkers, findings), p, findings), p)
	switch {
	case len(indication.CancerTypes) == 0, p.CancerType != "" && cancerType == "", isWithinCancerTypes(cancerType, indication.CancerTypes):
	case cancerType != "" && !overlapsCancerTypes(cancerType, indication.CancerTypes):
		return Assessment{Standing: StandingOtherCancer, Note: "It treats other cancer types, so these patients may have received it for a second cancer."}
	case assessment.Standing == StandingTargeted:
	case cancerType == "":
		return Assessment{Standing: StandingOtherCancer, Note: "It treats only some cancer types, and the profile names none."}
	default:
		return Assessment{Standing: StandingOtherCancer, Note: "It treats only some subtypes of this cancer type, and the profile names none."}
	}
	return assessment
}

// isStandardIn reports whether t needs no altered target in cancerType.
func (t Therapy) isStandardIn(cancerType string) bool {
	codes := t.getIndication().StandardIn
	return len(codes) > 0 && overlapsCancerTypes(t.findBuiltinCancerType(cancerType), codes) ||
		slices.ContainsFunc(t.listFurtherUses(cancerType), func(use furtherUse) bool { return len(use.findings) == 0 && !use.needsMajority })
}

// targetRules holds what decides whether a therapy suits a profile's findings.
type targetRules struct {
	therapy    Therapy
	indication Indication
	// genes is the result of listSelectingGenes.
	genes []string
	// isStandard is set if the therapy needs no altered target in the profile's cancer type.
	isStandard  bool
	usualTarget usualTarget
}

// assessTargets compares the patient's findings with the patients whose courses sites count for criteria.
func (r *targetRules) assessTargets(criteria, findings []Biomarker) Assessment {
	if index := slices.IndexFunc(findings, func(finding Biomarker) bool { return r.isContraindication(finding, findings) }); index >= 0 {
		return Assessment{Standing: StandingOtherVariant, Note: fmt.Sprintf("It is not for tumors with %s.", findings[index])}
	}
	hasTarget := slices.ContainsFunc(findings, func(finding Biomarker) bool { return r.canBeTargeted(finding, findings) })
	hasAlternativeTarget := slices.ContainsFunc(findings, r.isAlternativeTarget)
	switch isCohortTargeted := slices.ContainsFunc(criteria, func(criterion Biomarker) bool { return r.canBeTargeted(criterion, nil) }); {
	case isCohortTargeted && hasTarget:
		return Assessment{Standing: StandingTargeted}
	case isCohortTargeted, !hasTarget && r.lacksAlternativeTargetOfCohort(criteria, findings):
		others := slices.DeleteFunc(slices.Clone(findings), func(finding Biomarker) bool {
			return slices.Contains(criteria, finding) || !slices.ContainsFunc(criteria, func(criterion Biomarker) bool { return overlapsGene(criterion.Gene, finding.Gene) })
		})
		if len(others) == 0 {
			others = findings
		}
		return Assessment{Standing: StandingOtherVariant, Note: fmt.Sprintf("Its results include other variants and do not apply to %s.", joinBiomarkers(others, " and "))}
	}
	if criterion, isFound := r.findUntargeted(criteria); isFound {
		return r.assessUntargetedCriterion(criterion, findings, hasTarget || hasAlternativeTarget)
	}
	uncontrolledGenes := r.listUncontrolledGenes(criteria)
	isUsualTargetLikely := r.usualTarget.isLikelyAltered(r.therapy, findings) && r.allowsUsualVariant()
	isSelected := hasTarget || isUsualTargetLikely || hasAlternativeTarget || r.isStandard
	untargeted, hasUntargeted := r.findUntargeted(findings)
	switch {
	case hasUntargeted && !r.indication.isPartlyTargeted(untargeted) && !hasTarget && !hasAlternativeTarget && !r.toleratesUntargetedVariants():
		return Assessment{Standing: StandingOtherVariant, Note: fmt.Sprintf("It does not target %s.", untargeted)}
	case !isSelected && len(r.genes) > 0 && !slices.ContainsFunc(r.genes, func(gene string) bool { return !isStatedNormal(findings, gene) }) && !hasUntargeted:
		return Assessment{Standing: StandingPrerequisiteNotMet, Note: "It targets " + strings.Join(r.genes, " or ") + ", for which the profile states a negative result."}
	case len(uncontrolledGenes) > 0 && !hasTarget && !isUsualTargetLikely:
		return Assessment{Standing: StandingOtherVariant, Note: "Its results can include patients with an alteration of " + strings.Join(uncontrolledGenes, " or ") +
			", which the matched biomarkers do not exclude."}
	case slices.ContainsFunc(criteria, r.indication.isAlternativeTarget):
		target := criteria[slices.IndexFunc(criteria, r.indication.isAlternativeTarget)]
		return Assessment{Standing: StandingTargeted, Note: fmt.Sprintf("Not every drug of this class is for %s.", target)}
	case slices.ContainsFunc(criteria, r.isAlternativeTarget):
		return Assessment{Standing: StandingTargeted}
	case len(r.genes) == 0:
		return Assessment{Standing: StandingEligible}
	}
	if negative, isFound := r.findNegativeMarker(findings); isFound && !hasTarget && !hasAlternativeTarget && !slices.Contains(criteria, negative) {
		return Assessment{Standing: StandingOffTarget, Note: fmt.Sprintf("Its results can include %s-positive patients, because %s is not matched.", negative.Gene, negative)}
	}
	assessment := Assessment{Standing: StandingOffTarget}
	// A matched negative result makes sites count the courses with the usual alteration too.
	if r.isStandard || isUsualTargetLikely && slices.ContainsFunc(criteria, r.therapy.IsTargetNamedBy) {
		assessment.Standing = StandingEligible
	}
	if len(uncontrolledGenes) == 0 {
		assessment.Note = "Counted in patients without a recorded " + strings.Join(r.genes, " or ") + " alteration."
	}
	return assessment
}

// findNegativeMarker returns the negative result of a marker that selects the therapy where it is standard, as HRD does.
// Unlike a rare gene alteration, such a marker can be positive in most of the counted patients.
func (r *targetRules) findNegativeMarker(findings []Biomarker) (Biomarker, bool) {
	for _, finding := range findings {
		if r.isStandard && !finding.IsAlteration() && markerVariants[finding.Gene] != nil && r.indication.isAlternativeTarget(Biomarker{finding.Gene, "positive"}) {
			return finding, true
		}
	}
	return Biomarker{}, false
}

// findUntargeted returns the one of biomarkers that decides if none is targeted. A partly targeted variant precedes any other untargeted one.
func (r *targetRules) findUntargeted(biomarkers []Biomarker) (untargeted Biomarker, isFound bool) {
	for _, b := range biomarkers {
		if r.isUntargeted(b) && (!isFound || r.indication.isPartlyTargeted(b) && !r.indication.isPartlyTargeted(untargeted)) {
			untargeted, isFound = b, true
		}
	}
	return untargeted, isFound
}

// assessUntargetedCriterion is for a matched alteration that the therapy does not target. Sites then count its courses
// whatever else is altered, and a patient with that alteration usually received it for a second, targeted one.
func (r *targetRules) assessUntargetedCriterion(criterion Biomarker, findings []Biomarker, hasTarget bool) Assessment {
	exceptionIndex := slices.IndexFunc(findings, func(finding Biomarker) bool { return finding.Matches(criterion) && r.canBeTargeted(finding, findings) })
	alterations := append([]Biomarker{criterion}, findings...)
	furtherUseIndex := slices.IndexFunc(alterations, func(b Biomarker) bool { return r.isUntargeted(b) && r.indication.isAlternativeTarget(b) })
	switch {
	case exceptionIndex >= 0:
		return Assessment{Standing: StandingOtherVariant, Note: fmt.Sprintf("It targets %s, but these results are of any %s.", findings[exceptionIndex], criterion)}
	case furtherUseIndex >= 0 && !slices.ContainsFunc(findings, func(finding Biomarker) bool { return r.canBeTargeted(finding, findings) }):
		return Assessment{Standing: StandingOffTarget, Note: fmt.Sprintf(
			"Only some drugs of this class target %s, and its results can come from patients who also have a targeted variant.", alterations[furtherUseIndex])}
	case hasTarget:
		return Assessment{Standing: StandingEligible, Note: fmt.Sprintf("Its results are of patients with %s, who need not have a targeted variant.", criterion)}
	case r.indication.isPartlyTargeted(criterion), r.toleratesUntargetedVariants():
		return Assessment{Standing: StandingEligible, Note: fmt.Sprintf("Most drugs of this class do not target %s.", criterion)}
	}
	return Assessment{Standing: StandingOtherVariant, Note: fmt.Sprintf("It does not target %s, so its results can come from patients who also have a targeted variant.", criterion)}
}

// toleratesUntargetedVariants reports whether the therapy is a default class in one of its standard cancer types. The
// default exceptions describe the class's drugs for other cancers, whereas a network's own rules hold in every cancer type.
func (r *targetRules) toleratesUntargetedVariants() bool {
	return r.isStandard && r.therapy.Indication == nil
}

// isContraindication reports whether the network's own except rule names b, in a gene that does not select the therapy.
// Unlike an untargeted variant of a target gene, it bars the therapy beside a targeted one too.
func (r *targetRules) isContraindication(b Biomarker, findings []Biomarker) bool {
	return r.therapy.Indication != nil && !r.isTargetAlteration(b) && r.isUntargeted(b) &&
		!slices.ContainsFunc(findings, func(finding Biomarker) bool { return finding.Gene == b.Gene && r.isAlternativeTarget(finding) })
}

// lacksAlternativeTargetOfCohort reports whether one of criteria also matches an alternative target, and the patient's variant is none.
func (r *targetRules) lacksAlternativeTargetOfCohort(criteria, findings []Biomarker) bool {
	canBeAlternativeTarget := func(b Biomarker) bool {
		return b.IsAlteration() && !r.isUntargeted(b) &&
			(r.indication.isAlternativeTarget(b) || slices.ContainsFunc(r.indication.alternativeTargets, func(target Biomarker) bool { return target.Matches(b) }))
	}
	return slices.ContainsFunc(criteria, func(criterion Biomarker) bool {
		return canBeAlternativeTarget(criterion) &&
			!slices.ContainsFunc(findings, func(finding Biomarker) bool { return finding.implies(criterion) && canBeAlternativeTarget(finding) })
	})
}

func (t Therapy) newTargetRules(cancerType string) targetRules {
	return targetRules{t, t.getIndicationIn(cancerType), t.listSelectingGenes(), t.isStandardIn(cancerType), t.findUsualTarget(cancerType)}
}

// canBeTargeted reports whether b can be an alteration that the therapy targets, in a patient with findings.
func (r *targetRules) canBeTargeted(b Biomarker, findings []Biomarker) bool {
	return b.IsAlteration() && slices.ContainsFunc(r.genes, func(gene string) bool {
		return involvesGene(b, gene) && (b.Gene == gene || !isStatedNormal(findings, gene)) && !r.indication.excludesVariant(Biomarker{gene, b.Variant}, findings...)
	})
}

func (r *targetRules) isTargetAlteration(b Biomarker) bool {
	return b.IsAlteration() && slices.ContainsFunc(r.genes, func(gene string) bool { return involvesGene(b, gene) })
}

// isUntargeted reports whether b is an alteration that a variants or except rule excludes.
func (r *targetRules) isUntargeted(b Biomarker) bool {
	if r.isTargetAlteration(b) {
		return !r.canBeTargeted(b, nil)
	}
	return b.IsAlteration() && b.impliesAny(r.indication.ExceptVariants)
}

// isAlternativeTarget reports whether b selects the therapy as an altered target does. Prerequisites do so, unless
// the therapy has target genes that none of them names: they are then a further condition.
func (r *targetRules) isAlternativeTarget(b Biomarker) bool {
	namesTarget := func(prerequisite Biomarker) bool {
		return slices.ContainsFunc(r.genes, func(gene string) bool { return involvesGene(prerequisite, gene) })
	}
	return r.indication.isAlternativeTarget(b) ||
		r.therapy.isPrerequisite(b) && !r.isUntargeted(b) && (len(r.genes) == 0 || slices.ContainsFunc(r.therapy.Prerequisites, namesTarget))
}

// listUncontrolledGenes returns the genes in which the counted patients can have an alteration that criteria do not ask for.
// Sites apply the target-gene rule only to a gene in TargetGenes, and only while no criterion names any of those, even as normal.
func (r *targetRules) listUncontrolledGenes(criteria []Biomarker) (genes []string) {
	isRuleApplied := !slices.ContainsFunc(criteria, r.therapy.IsTargetNamedBy)
	for _, gene := range r.genes {
		isNamed := slices.ContainsFunc(criteria, func(criterion Biomarker) bool { return criterion.Gene == gene })
		if !isNamed && (!isRuleApplied || !slices.Contains(r.therapy.TargetGenes, gene)) {
			genes = append(genes, gene)
		}
	}
	return genes
}

// isStatedNormal reports whether findings have a normal result of gene. Low PD-L1 expression is still expression.
func isStatedNormal(findings []Biomarker, gene string) bool {
	return slices.ContainsFunc(findings, func(b Biomarker) bool { return b.Gene == gene && !b.IsAlteration() && b != Biomarker{"CD274", "low"} })
}

// listSelectingGenes returns the target genes, or else those of the variants rule. A family is replaced by its members.
func (t Therapy) listSelectingGenes() (genes []string) {
	addGene := func(name string) {
		members := []string{name}
		if family, isFamily := geneFamilies[name]; isFamily {
			members = family.members
		}
		for _, member := range members {
			if !slices.Contains(genes, member) {
				genes = append(genes, member)
			}
		}
	}
	for _, gene := range t.TargetGenes {
		addGene(gene)
	}
	if t.Indication != nil && len(genes) == 0 {
		for _, variant := range t.Indication.Variants {
			addGene(variant.Gene)
		}
	}
	return genes
}

// isTarget reports whether b is an alteration of one of t.TargetGenes, or of a member of one.
func (t Therapy) isTarget(b Biomarker) bool { return b.IsAlteration() && t.hasTargetGene(b.Gene) }

// hasTargetGene reports whether gene and one of t.TargetGenes are equal, or a family and its member.
func (t Therapy) hasTargetGene(gene string) bool {
	return slices.ContainsFunc(t.TargetGenes, func(target string) bool { return overlapsGene(gene, target) })
}

// overlapsGene reports whether a and b are equal, or a family and its member.
func overlapsGene(a, b string) bool { return a == b || familyByGene[a] == b || familyByGene[b] == a }

// IsTargetNamedBy reports whether criterion names one of t.TargetGenes: itself or through its gene family.
func (t Therapy) IsTargetNamedBy(criterion Biomarker) bool {
	return slices.ContainsFunc(t.TargetGenes, func(gene string) bool { return involvesGene(criterion, gene) })
}

// findBuiltinCancerType returns the built-in code of cancerType, in whose terms the rules are written: the code
// itself, its former one or its nearest ancestor's. It is "" if there is none, and then no cancer type rule applies.
func (t Therapy) findBuiltinCancerType(cancerType string) string {
	builtin := BuiltinVocabulary()
	if builtin.Lineage(cancerType) != nil {
		return cancerType
	}
	if t.vocabulary != nil {
		for _, ancestor := range t.vocabulary.Lineage(cancerType) {
			for _, code := range append([]string{ancestor}, t.vocabulary.cancerTypes[ancestor].retiredCodes...) {
				if builtin.Lineage(code) != nil {
					return code
				}
			}
		}
	}
	return ""
}

// isWithinCancerTypes reports whether the built-in cancerType is one of codes or a descendant.
func isWithinCancerTypes(cancerType string, codes []string) bool {
	return slices.ContainsFunc(codes, func(code string) bool { return slices.Contains(BuiltinVocabulary().Lineage(cancerType), code) })
}

// overlapsCancerTypes reports whether a tumor of the built-in cancerType can be of one of codes.
func overlapsCancerTypes(cancerType string, codes []string) bool {
	return isWithinCancerTypes(cancerType, codes) ||
		slices.ContainsFunc(codes, func(code string) bool { return slices.Contains(BuiltinVocabulary().Lineage(code), cancerType) })
}

// listDecisiveFindings returns the findings of p without those that a more specific one implies.
func listDecisiveFindings(p Profile) []Biomarker {
	findings := removeImpliedFindings(slices.Concat(p.Biomarkers, p.Context))
	if len(findings) < 2 {
		return findings
	}
	return slices.DeleteFunc(slices.Clone(findings), func(finding Biomarker) bool {
		return slices.ContainsFunc(findings, func(other Biomarker) bool { return other != finding && other.isWithinRegion(finding) })
	})
}

// removeImpliedFindings returns findings without repetitions and without those that
// a more specific one implies, as EGFR:L858R does EGFR.
func removeImpliedFindings(findings []Biomarker) []Biomarker {
	if len(findings) < 2 {
		return findings
	}
	var specific []Biomarker
	for _, finding := range findings {
		isImplied := slices.ContainsFunc(findings, func(other Biomarker) bool {
			return other.Matches(finding) && !finding.Matches(other) && !finding.isMutationBeside(other)
		})
		if !isImplied && !slices.ContainsFunc(specific, func(other Biomarker) bool { return finding.Matches(other) && other.Matches(finding) }) {
			specific = append(specific, finding)
		}
	}
	return specific
}

// isMutationBeside reports whether b is a gene alone, the canonical form of its mutation, and other is a copy number change of that gene.
func (b Biomarker) isMutationBeside(other Biomarker) bool {
	return b == Biomarker{Gene: other.Gene} && !mutationClassGenes[b.Gene] && slices.Contains([]string{"amp", "gain", "loh", "loss"}, other.Variant)
}

func joinBiomarkers(biomarkers []Biomarker, separator string) string {
	texts := make([]string, len(biomarkers))
	for index, biomarker := range biomarkers {
		texts[index] = biomarker.String()
	}
	return strings.Join(texts, separator)
}
