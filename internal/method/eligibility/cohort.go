package eligibility

import (
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
)

// This file compares the patient's findings with those of the patients whose courses sites count for the matched biomarkers.

// assessCohort returns the standing of a component that no rule bars for the patient.
func (e *evaluation) assessCohort() Assessment {
	assessment := e.compareTargets(e.isStandard())
	switch {
	case assessment.Standing.IsRankable():
	case e.withoutRow != 0 && !e.isSelected():
		return Assessment{Standing: StandingOffTarget, Note: "Of this class, only " + e.joinMemberNames(e.withoutRow) + " is for this variant, and the network does not list it by name."}
	case e.majority != 0 && e.compareTargets(true).Standing == StandingEligible:
		// The majority may have had a target that only the context denies.
		deniesTarget := slices.ContainsFunc(e.patient.Context, func(b profile.Biomarker) bool {
			return b.Variant == "wildtype" && slices.Contains(e.listUseGenes(), b.Gene)
		})
		assessment.IsMajoritySufficient = assessment.Standing == StandingOffTarget && !deniesTarget
		assessment.Standing = StandingOffTarget
	}
	return assessment
}

// compareTargets is assessCohort for a component that needs no target if isStandard is set.
func (e *evaluation) compareTargets(isStandard bool) Assessment {
	var otherVariants []profile.Biomarker
	for _, criterion := range e.patient.Biomarkers {
		// Most patients who match criterion received the component for its first use that criterion can mean.
		use, isSelecting := findFirst(e.uses, func(use boundRule) bool { return use.canNameFinding(criterion, nil) })
		if !isSelecting {
			continue
		}
		if _, hasTarget := e.patient.findTarget(use); hasTarget {
			return e.assessMatchedTarget()
		}
		otherVariants = slices.DeleteFunc(slices.Clone(e.patient.findings), func(b profile.Biomarker) bool { return !overlapsGene(b.Gene, criterion.Gene) })
	}
	if len(otherVariants) > 0 {
		return newAssessment(StandingOtherVariant, "Its results include other variants and do not apply to %s.", profile.JoinBiomarkers(otherVariants, " and "))
	}
	genes := e.targetGenes
	if len(genes) == 0 && !isStandard {
		genes = e.listUseGenes()
	}
	switch {
	case len(genes) == 0 && isStandard:
		return Assessment{Standing: StandingEligible}
	case len(genes) == 0:
		return Assessment{Standing: StandingOffTarget}
	case e.isSelected():
		return e.assessUnmatchedTarget(genes, isStandard)
	}
	return e.assessWithoutTarget(genes, isStandard)
}

func newAssessment(standing Standing, format string, argument any) Assessment {
	return Assessment{Standing: standing, Note: fmt.Sprintf(format, argument)}
}

// assessMatchedTarget is for a patient whose selecting finding is matched. Beside HRD, BRCA1:wildtype also matches patients with a BRCA2 alteration.
func (e *evaluation) assessMatchedTarget() Assessment {
	altersTargetGene := func(b profile.Biomarker) bool { return b.IsAlteration() && overlapsAnyGene(b, e.targetGenes) }
	if genes := e.listUncontrolledGenes(e.targetGenes); len(genes) > 0 && !slices.ContainsFunc(e.patient.findings, altersTargetGene) {
		return describeUncontrolledGenes(genes)
	}
	return Assessment{Standing: StandingTargeted}
}

func describeUncontrolledGenes(genes []string) Assessment {
	const format = "Its results can include patients with an alteration of %s, which the matched biomarkers do not exclude."
	return newAssessment(StandingOtherVariant, format, strings.Join(genes, " or "))
}

// assessUnmatchedTarget is for a patient whose selecting finding is only in the context.
func (e *evaluation) assessUnmatchedTarget(genes []string, isStandard bool) Assessment {
	if criterion, isFound := e.findUntargeted(e.patient.Biomarkers, genes); isFound {
		return newAssessment(StandingEligible, "Its results are of patients with %s, who need not have a targeted variant.", criterion)
	}
	// Only patients with the target receive the component among those with the normal result that includes it,
	// as with HER2-low among the HER2-negative ones. Most records have only that result.
	if !e.target.IsAlteration() && e.target.MatchesAny(e.patient.Biomarkers) {
		return Assessment{Standing: StandingTargeted}
	}
	isExcludedBySites := e.isTargetRuleApplied() && overlapsAnyGene(e.target, e.therapy.TargetGenes)
	if isStandard && (!e.isPreferred || !isExcludedBySites) {
		return e.describeTargetRule(StandingEligible, genes)
	}
	return e.describeTargetRule(StandingOffTarget, genes)
}

// assessWithoutTarget is for a patient without a selecting finding.
func (e *evaluation) assessWithoutTarget(genes []string, isStandard bool) Assessment {
	untargeted, hasUntargeted := e.findUntargeted(e.patient.findings, genes)
	criterion, isUntargetedMatched := e.findUntargeted(e.patient.Biomarkers, genes)
	isEveryGeneNormal := !slices.ContainsFunc(genes, func(gene string) bool { return !isStatedNormal(e.patient.findings, gene) })
	uncontrolledGenes := e.listUncontrolledGenes(genes)
	switch {
	// A built-in exception describes the drugs for other cancer types, whereas a network's own holds in every one.
	case hasUntargeted && (!isStandard || e.therapy.Indication != nil):
		return newAssessment(StandingOtherVariant, "It does not target %s.", untargeted)
	case isUntargetedMatched:
		return newAssessment(StandingEligible, "Most drugs of this class do not target %s.", criterion)
	case isEveryGeneNormal && !isStandard:
		return newAssessment(StandingPrerequisiteNotMet, "It targets %s, for which the profile states a negative result.", strings.Join(genes, " or "))
	case len(uncontrolledGenes) > 0 && !e.isImplied:
		return describeUncontrolledGenes(uncontrolledGenes)
	case isStandard:
		return e.describeTargetRule(StandingEligible, genes)
	}
	return e.describeTargetRule(StandingOffTarget, genes)
}

func (e *evaluation) describeTargetRule(standing Standing, genes []string) Assessment {
	if len(e.listUncontrolledGenes(genes)) > 0 {
		return Assessment{Standing: standing}
	}
	return Assessment{Standing: standing, Note: "Counted in patients without a recorded " + strings.Join(genes, " or ") + " alteration."}
}

func (e *evaluation) listUseGenes() (genes []string) {
	for _, use := range e.uses {
		genes = use.Findings.appendGenes(genes)
	}
	return genes
}

// findUntargeted returns the first of biomarkers that no use is for, although it alters one of genes or a use excepts it.
func (e *evaluation) findUntargeted(biomarkers []profile.Biomarker, genes []string) (profile.Biomarker, bool) {
	return findFirst(biomarkers, func(b profile.Biomarker) bool {
		isExcepted := func(use boundRule) bool { return use.isInSet(b, use.ExceptFindings) }
		return b.IsAlteration() && (overlapsAnyGene(b, genes) || slices.ContainsFunc(e.uses, isExcepted)) && !e.isSelectedBy(b)
	})
}

func (e *evaluation) isSelectedBy(b profile.Biomarker) bool {
	return slices.ContainsFunc(e.uses, func(use boundRule) bool { return use.canNameFinding(b, nil) })
}

// isTargetRuleApplied reports whether sites leave out the therapy's courses with an altered target gene.
func (e *evaluation) isTargetRuleApplied() bool {
	return !slices.ContainsFunc(e.patient.Biomarkers, e.therapy.IsTargetNamedBy)
}

// listUncontrolledGenes returns those of genes in which the counted patients can have an alteration that no matched biomarker asks for.
func (e *evaluation) listUncontrolledGenes(genes []string) (uncontrolled []string) {
	isRuleApplied := e.isTargetRuleApplied()
	for _, gene := range genes {
		isMatched := slices.ContainsFunc(e.patient.Biomarkers, func(criterion profile.Biomarker) bool { return criterion.Gene == gene })
		if !isMatched && (!isRuleApplied || !slices.Contains(e.therapy.TargetGenes, gene)) {
			uncontrolled = append(uncontrolled, gene)
		}
	}
	return uncontrolled
}
