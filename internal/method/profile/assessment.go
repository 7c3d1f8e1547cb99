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
	StandingPrerequisiteNotMet Standing = "prerequisite_not_met" // the profile contradicts its prerequisites
	StandingOtherVariant       Standing = "other_variant"        // its results come from variants that the patient lacks
)

// Assessment is the standing of one therapy, with a sentence for its row or "".
type Assessment struct {
	Standing Standing
	Note     string
}

// AssessTherapies returns the assessment of each of therapies for the canonical profile p.
func AssessTherapies(p Profile, therapies []Therapy) []Assessment {
	findings := removeImpliedFindings(slices.Concat(p.Biomarkers, p.Context))
	assessments := make([]Assessment, len(therapies))
	for index := range therapies {
		assessments[index] = therapies[index].assessProfile(p, findings)
	}
	return assessments
}

func (t Therapy) assessProfile(p Profile, findings []Biomarker) Assessment {
	indication := t.getIndication()
	switch {
	case slices.Contains(p.PriorTherapies, t.Name):
		return Assessment{StandingFailed, "It has already failed for this patient."}
	case len(t.TargetGenes)+len(t.Prerequisites)+len(indication.CancerTypes) == 0:
		return Assessment{Standing: StandingEligible}
	case t.IsRuledOut(p):
		return Assessment{StandingPrerequisiteNotMet, "It requires " + joinBiomarkers(t.Prerequisites, " or ") + ", which the profile contradicts."}
	case len(indication.CancerTypes) > 0 && p.CancerType != "" && !overlapsCancerTypes(p.CancerType, indication.CancerTypes):
		return Assessment{StandingOtherCancer, "It treats other cancer types, so these patients may have received it for a second cancer."}
	case t.Prerequisites != nil && slices.ContainsFunc(p.Biomarkers, t.isPrerequisite):
		return Assessment{Standing: StandingTargeted}
	case len(indication.CancerTypes) > 0 && p.CancerType == "" && !slices.ContainsFunc(p.Biomarkers, t.isTarget):
		return Assessment{StandingOtherCancer, "It treats only some cancer types, and the profile names none."}
	}
	// A matched criterion that the therapy does not cover selects only patients with the same kind of variant.
	isCoveredTarget := func(b Biomarker) bool { return t.isTarget(b) && !indication.excludesVariant(b) }
	isCohortCovered := slices.ContainsFunc(p.Biomarkers, isCoveredTarget)
	ownIndex := slices.IndexFunc(findings, func(finding Biomarker) bool {
		return slices.ContainsFunc(p.Biomarkers, func(criterion Biomarker) bool { return t.isTarget(criterion) && finding.Matches(criterion) })
	})
	switch {
	case isCohortCovered && slices.ContainsFunc(findings, isCoveredTarget):
		return Assessment{Standing: StandingTargeted}
	case isCohortCovered:
		return Assessment{StandingOtherVariant, fmt.Sprintf("Its results include other variants and do not apply to %s.", findings[ownIndex])}
	case ownIndex >= 0:
		return Assessment{StandingEligible, fmt.Sprintf("Most drugs of this class do not target %s.", findings[ownIndex])}
	case len(t.TargetGenes) == 0:
		return Assessment{Standing: StandingEligible}
	}
	note := "Counted in patients without a recorded " + strings.Join(t.TargetGenes, " or ") + " alteration."
	if BuiltinVocabulary().Lineage(p.CancerType) != nil && overlapsCancerTypes(p.CancerType, indication.StandardIn) {
		return Assessment{StandingEligible, note}
	}
	return Assessment{StandingOffTarget, note}
}

// isTarget reports whether b is an alteration that involves one of t.TargetGenes.
func (t Therapy) isTarget(b Biomarker) bool { return b.IsAlteration() && t.IsTargetNamedBy(b) }

// IsTargetNamedBy reports whether criterion names one of t.TargetGenes: itself or through its gene family.
func (t Therapy) IsTargetNamedBy(criterion Biomarker) bool {
	return slices.ContainsFunc(t.TargetGenes, func(gene string) bool { return involvesGene(criterion, gene) })
}

// overlapsCancerTypes reports whether a tumor of cancerType can be of one of codes. A code that is not built in can.
func overlapsCancerTypes(cancerType string, codes []string) bool {
	v := BuiltinVocabulary()
	return v.Lineage(cancerType) == nil || slices.ContainsFunc(codes, func(code string) bool {
		return slices.Contains(v.Lineage(cancerType), code) || slices.Contains(v.Lineage(code), cancerType)
	})
}

// isPrerequisite reports whether finding meets one of t.Prerequisites. A family's finding must do so for each member.
func (t Therapy) isPrerequisite(finding Biomarker) bool {
	members := geneFamilies[finding.Gene].members
	return slices.ContainsFunc(t.Prerequisites, finding.Matches) ||
		members != nil && !slices.ContainsFunc(members, func(member string) bool { return !t.isPrerequisite(Biomarker{member, finding.Variant}) })
}

// removeImpliedFindings returns findings without repetitions and without those that
// a more specific one implies, as EGFR:L858R does EGFR.
func removeImpliedFindings(findings []Biomarker) []Biomarker {
	if len(findings) < 2 {
		return findings
	}
	var specific []Biomarker
	for _, finding := range findings {
		isImplied := slices.ContainsFunc(findings, func(other Biomarker) bool { return other.Matches(finding) && !finding.Matches(other) })
		if !isImplied && !slices.ContainsFunc(specific, finding.Matches) {
			specific = append(specific, finding)
		}
	}
	return specific
}

func joinBiomarkers(biomarkers []Biomarker, separator string) string {
	texts := make([]string, len(biomarkers))
	for index, biomarker := range biomarkers {
		texts[index] = biomarker.String()
	}
	return strings.Join(texts, separator)
}
