package definition

import (
	"slices"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// The ranks of findings, in the order in which they are matched.
const (
	rankPreferredTarget = iota - 3 // sites count the courses for it only if it is matched
	rankPreferred
	rankSpecific
	rankTarget
	rankDriver
	rankPredictiveMarker
	rankNormalPredictor
	rankSecondReceptor
	rankFrequentGene
	rankOtherAlteration
	rankNormalDriver
	rankOtherNormal
	rankRepeatedFamily
)

var erPositive = profile.Biomarker{Gene: "ER", Variant: "positive"}

// ChooseFindings returns the criteria of the MaxBiomarkerCount canonical findings that decide the treatment most, and the other
// findings. A finding that another one implies is in neither list. diagnosisFindings follow the others of their rank, and their
// normal results, and PR beside ER, all others.
func (d *Definition) ChooseFindings(cancerType string, findings, diagnosisFindings []profile.Biomarker) (matched, others []profile.Biomarker) {
	candidates := slices.Concat(findings, slices.DeleteFunc(slices.Clone(diagnosisFindings), func(b profile.Biomarker) bool {
		isBesideER := b.Gene == "PR" && slices.Contains(diagnosisFindings, erPositive)
		return isBesideER || !b.IsAlteration() && !d.rateFinding(cancerType, b).IsSelecting
	}))
	if len(candidates) > profile.MaxBiomarkerCount {
		candidates = d.sortFindings(cancerType, candidates)
	}
	candidates = profile.RemoveImpliedFindings(append(candidates, diagnosisFindings...))
	for _, finding := range candidates {
		if len(matched) < profile.MaxBiomarkerCount {
			criterion := profile.FindMatchableCriterion(finding)
			// The mutation becomes context: as a criterion the gene alone also matches the copy number change, and adds nothing to it.
			if index := slices.IndexFunc(candidates, criterion.IsMutationBeside); index >= 0 {
				criterion = candidates[index]
			}
			matched = profile.RemoveImpliedFindings(append(matched, criterion))
		}
		if !slices.Contains(matched, finding) {
			others = append(others, finding)
		}
	}
	return matched, others
}

func (d *Definition) rateFinding(cancerType string, b profile.Biomarker) eligibility.Relevance {
	return eligibility.RateFindings(cancerType, []profile.Biomarker{b}, d.Therapies)[0]
}

// sortFindings returns findings by their rank in cancerType. Equivalent findings, and the normal results of one gene family, take one slot: the others come last.
func (d *Definition) sortFindings(cancerType string, findings []profile.Biomarker) []profile.Biomarker {
	ranks := map[profile.Biomarker]int{}
	for index, relevance := range eligibility.RateFindings(cancerType, findings, d.Therapies) {
		b := findings[index]
		isNormalSibling := func(other profile.Biomarker) bool {
			family := profile.FamilyByGene[other.Gene]
			return family != "" && family == profile.FamilyByGene[b.Gene] && !other.IsAlteration()
		}
		firstSibling := slices.IndexFunc(findings, isNormalSibling)
		isRestated := slices.ContainsFunc(findings[:index], func(earlier profile.Biomarker) bool { return earlier != b && eligibility.AreEquivalent(earlier, b) })
		switch rank := d.RankFinding(b); {
		case isRestated, !b.IsAlteration() && firstSibling >= 0 && findings[firstSibling].Gene != b.Gene:
			ranks[b] = rankRepeatedFamily
		case rank == rankSecondReceptor && slices.Contains(findings, erPositive):
			ranks[b] = rank
		default:
			ranks[b] = d.rankInCancerType(cancerType, b, relevance)
		}
	}
	return slices.SortedStableFunc(slices.Values(findings), func(a, b profile.Biomarker) int { return ranks[a] - ranks[b] })
}

// rankInCancerType returns the rank of b, which has relevance in cancerType, whatever the other findings are.
func (d *Definition) rankInCancerType(cancerType string, b profile.Biomarker, relevance eligibility.Relevance) int {
	switch rank := d.RankFinding(b); {
	case rank == rankPredictiveMarker:
		return rank
	case relevance.IsPreferred && rank == rankTarget:
		return rankPreferredTarget
	case relevance.IsPreferred:
		return rankPreferred
	case relevance.IsRequiredResult && !b.IsAlteration(),
		(rank <= rankDriver || relevance.IsSelecting) && eligibility.IsNamedInCancerType(cancerType, b, d.Therapies):
		return rankSpecific
	case rank <= rankDriver && eligibility.IsUnnamedChange(b):
		return rankPredictiveMarker
	case relevance.IsSelecting:
		return rankTarget
	case relevance.IsNegativePredictor, relevance.IsRequiredResult, relevance.IsSubtype:
		return min(rank, rankNormalPredictor)
	default:
		return rank
	}
}

// resolvePartialNegatives changes the criteria of p if matched negative results for only some of a therapy's targets bar it:
// BRCA1:wildtype alone also matches patients with a BRCA2 alteration. They become context beside a driver, or a finding that decides that therapy.
// So they do beside a predictive marker if every target is negative: sites then omit the therapy's courses with an altered target.
// Otherwise the other targets' negative results are matched too, in place of a finding that predicts no response.
func (d *Definition) resolvePartialNegatives(p profile.Profile) profile.Profile {
	for index, therapy := range d.Therapies {
		isNegativeTarget := func(b profile.Biomarker) bool { return !b.IsAlteration() && therapy.IsTargetNamedBy(b) }
		getStanding := func(candidate profile.Profile) eligibility.Standing {
			candidate.PriorTherapies = nil
			return eligibility.AssessDrugs(candidate, d.Therapies[index:index+1])[0].Standing
		}
		if !slices.ContainsFunc(p.Biomarkers, isNegativeTarget) || getStanding(p) != eligibility.StandingOtherVariant {
			continue
		}
		otherCriteria := slices.DeleteFunc(slices.Clone(p.Biomarkers), isNegativeTarget)
		negatives := slices.DeleteFunc(eligibility.ListDecisiveFindings(p), func(b profile.Biomarker) bool { return !isNegativeTarget(b) })
		isEveryTargetNegative := len(negatives) >= len(therapy.TargetGenes)
		isDecisive := func(b profile.Biomarker) bool {
			isRelevant := d.IsDriver(b) || eligibility.RateFindings(p.GetPatientCancerType(), []profile.Biomarker{b}, d.Therapies[index:index+1])[0] != eligibility.Relevance{}
			return isRelevant || isEveryTargetNegative && profile.IsPredictive(b)
		}
		changed := p
		switch {
		case slices.ContainsFunc(otherCriteria, isDecisive):
			changed.Biomarkers = otherCriteria
		case len(negatives) <= profile.MaxBiomarkerCount && !slices.ContainsFunc(otherCriteria, profile.IsPredictive):
			changed.Biomarkers = negatives
		default:
			continue
		}
		changed.Context = slices.Concat(p.Context, p.Biomarkers) // the caller removes those that are matched
		if getStanding(changed).IsRankable() {
			return changed
		}
	}
	return p
}

// HasAlternativeTarget reports whether a finding in gene, which need not be a target gene, can select one of d.Therapies, as a ROS1 fusion does.
func (d *Definition) HasAlternativeTarget(gene string) bool {
	return slices.ContainsFunc(d.Therapies, func(t eligibility.Therapy) bool { return t.HasAlternativeTarget(gene) })
}

// IsDriver reports whether the canonical finding b is an alteration that selects a treatment, within the network or outside it.
func (d *Definition) IsDriver(b profile.Biomarker) bool { return d.RankFinding(b) <= rankDriver }

// RankFinding returns the rank of b in any cancer type. A lower rank is matched first.
func (d *Definition) RankFinding(b profile.Biomarker) int {
	isTarget, isDriver := eligibility.IsTargetGene(d.Therapies, b.Gene), profile.IsDriverGene(b.Gene)
	// An oncogene drives a tumor when it is mutated or fused, and only ERBB2 and MET when they are amplified.
	isIncidental := slices.Contains([]string{"gain", "loh", "expression"}, b.Variant) || b.IsExpressionOnly() || b.Variant == "amp" && b.Gene != "ERBB2" && b.Gene != "MET" ||
		profile.Oncogenes[b.Gene] && (b.Variant == "loss" || b.Matches(profile.Biomarker{Gene: b.Gene, Variant: "truncating"}))
	switch {
	case b.IsAlteration() && isTarget && !isIncidental:
		return rankTarget
	case b.IsAlteration() && isDriver && b.Gene != "PR" && !isIncidental:
		return rankDriver
	case b.IsAlteration() && profile.PredictiveMarkers[b.Gene] && !isIncidental:
		return rankPredictiveMarker
	case b.IsAlteration() && b.Gene == "PR": // it selects the same therapy as ER
		return rankSecondReceptor
	case b.IsAlteration() && slices.Contains(profile.PriorityGenes, b.Gene):
		return rankFrequentGene
	case b.IsAlteration():
		return rankOtherAlteration
	case isTarget || isDriver:
		return rankNormalDriver
	}
	return rankOtherNormal
}
