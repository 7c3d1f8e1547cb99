package definition

import (
	"slices"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// ListBroaderProfiles returns the canonical profiles that relax one criterion of the canonical profile p: first its passengers, and then
// the least change first. A biomarker that no therapy targets is relaxed and removed before one that a therapy does.
// A biomarker or cancer type that is generalized or removed moves to the context, so that the clinical rules still apply to it.
func (d *Definition) ListBroaderProfiles(p profile.Profile) []profile.Profile {
	var profiles []profile.Profile
	addProfile := func(relax func(*profile.Profile)) {
		candidate := p
		relax(&candidate)
		canonical, isBroader := d.normalizeBroader(candidate, p)
		if isBroader && !slices.ContainsFunc(profiles, func(other profile.Profile) bool { return other.Key() == canonical.Key() }) {
			profiles = append(profiles, canonical)
		}
	}
	addProfile(func(c *profile.Profile) { d.relaxPassengers(c) })
	replaceBiomarker := func(index int, replacement ...profile.Biomarker) {
		addProfile(func(c *profile.Profile) {
			c.Biomarkers = slices.Replace(slices.Clone(p.Biomarkers), index, index+1, replacement...)
			c.Context = append(slices.Clone(p.Context), p.Biomarkers[index])
		})
	}
	for _, dimension := range listCriteria() {
		addProfile(func(c *profile.Profile) { d.relaxDimension(dimension)(c) })
	}
	generalizeBiomarker := func(index int) {
		if _, isMarker := profile.MarkerVariants[p.Biomarkers[index].Gene]; !isMarker && p.Biomarkers[index].IsAlteration() {
			for _, criterion := range profile.MatchedCriteria(p.Biomarkers[index])[1:] {
				// A region, a fusion partner or a whole family is not a group that is treated alike.
				isOwnGene, isFamilyClass := criterion.Gene == p.Biomarkers[index].Gene, !profile.IsSingleGene(criterion.Gene) && criterion.Variant != ""
				if (!criterion.IsRegion() || criterion.Variant == "mutation") && (isOwnGene || isFamilyClass) && !d.addsTargetedMutation(p, p.Biomarkers[index], criterion) {
					replaceBiomarker(index, criterion)
				}
			}
		}
	}
	isTarget := func(b profile.Biomarker) bool {
		return b.IsAlteration() && eligibility.IsTargetGene(d.Therapies, b.Gene)
	}
	for index, biomarker := range p.Biomarkers {
		if !isTarget(biomarker) && slices.ContainsFunc(p.Biomarkers, isTarget) {
			generalizeBiomarker(index)
			replaceBiomarker(index)
		}
	}
	for index := range p.Biomarkers {
		generalizeBiomarker(index)
	}
	if lineage := d.Vocabulary.Lineage(p.CancerType); len(lineage) > 1 {
		parent := lineage[1]
		if eligibility.IsPrecursor(parent) {
			parent = lineage[len(lineage)-1]
		}
		addProfile(func(c *profile.Profile) { widenCancerType(c, parent) })
	}
	for index := range p.Biomarkers {
		replaceBiomarker(index)
	}
	addProfile(func(c *profile.Profile) { widenCancerType(c, "") })
	return profiles
}

// normalizeBroader returns the canonical form of candidate, which keeps its endpoint even if that is empty, and whether it matches other cases than p.
func (d *Definition) normalizeBroader(candidate, p profile.Profile) (canonical profile.Profile, isBroader bool) {
	withoutDefault := &Definition{Therapies: d.Therapies, Vocabulary: d.Vocabulary}
	canonical, err := withoutDefault.normalizeTumor(candidate, func(string) bool { return true })
	return canonical, err == nil && canonical.Key() != p.Key()
}

func widenCancerType(p *profile.Profile, code string) {
	p.CancerType, p.ContextCancerType = code, p.GetPatientCancerType()
}

// addsTargetedMutation reports whether matching criterion in place of finding would state a mutation that the clinical
// rules treat otherwise than finding. Beside a copy number change, a gene alone is read as its mutation.
func (d *Definition) addsTargetedMutation(p profile.Profile, finding, criterion profile.Biomarker) bool {
	cancerType := p.GetPatientCancerType()
	return criterion.IsMutationBeside(finding) && d.rateFinding(cancerType, criterion) != d.rateFinding(cancerType, finding)
}
