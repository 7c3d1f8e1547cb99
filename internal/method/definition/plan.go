package definition

import (
	"slices"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// PlanConsultation returns the form of the canonical profile p that a consultation records, and the strata to ask for.
// Planning patient again gives the same result. The plan depends on no evidence, so it needs one scatter.
//
// The strata are ordered by role: own, adjacent_line, any_line, borrowed. They have one cancer type and therapy level,
// and so the same rows. Only the first one has unmatched statements. The results can share slices with p.
func (d *Definition) PlanConsultation(p profile.Profile) (patient profile.Profile, strata []profile.Stratum) {
	patient = d.restoreStatedLine(p)
	criteria := d.chooseCriteria(patient)
	first := d.applyCriteria(patient, criteria)
	own := profile.Profile{
		CancerType: first.CancerType, Biomarkers: first.Biomarkers, Stage: first.Stage, After: first.After,
		ECOG: first.ECOG, Endpoint: first.Endpoint, TherapyLevel: first.TherapyLevel,
	}
	addStrata := func(role profile.Role, base profile.Profile, lines ...int) {
		for _, line := range lines {
			base.Line = line
			strata = append(strata, profile.Stratum{Role: role, Profile: base})
		}
	}

	lines := []int{0} // After excludes a line
	if patient.After == "" {
		lines = eligibility.ListPossibleLines(patient)
	}
	first.Line = lines[0]
	addStrata(profile.RoleOwn, first, lines[0])
	addStrata(profile.RoleOwn, own, lines[1:]...)
	switch patient.Line {
	case 2:
		addStrata(profile.RoleAdjacentLine, own, 3)
	case 3:
		addStrata(profile.RoleAdjacentLine, own, 2)
	}

	anyLine := own
	anyLine.After = ""
	anyLine.Biomarkers = listUsualEquivalents(own.Biomarkers)
	addStrata(profile.RoleAnyLine, anyLine, 0)

	borrowed := own
	borrowed.ECOG = ""
	borrowed.Biomarkers = criteria.subtypes
	isWider := own.ECOG != "" || !slices.Equal(own.Biomarkers, borrowed.Biomarkers)
	if isWider && borrowed.CancerType != "" {
		addStrata(profile.RoleBorrowed, borrowed, lines...)
	}
	return patient, strata
}

// restoreStatedLine returns p with the line and the performance status that After has turned into qualifiers.
// After then is a prior therapy. A profile without such a line is returned unchanged.
func (d *Definition) restoreStatedLine(p profile.Profile) profile.Profile {
	if p.After == "" || findQualifiedValue(p, profile.DimensionLine) == "" {
		return p
	}
	after := p.After
	p.After = ""
	d.replaceAfter(&p, after)
	if p.ECOG = findQualifiedValue(p, profile.DimensionECOG); p.ECOG != "" {
		term := profile.DimensionECOG.FormatQualifier(p.ECOG)
		p.Qualifiers = slices.DeleteFunc(slices.Clone(p.Qualifiers), func(other string) bool { return other == term })
	}
	if len(p.Qualifiers) == 0 {
		p.Qualifiers = nil
	}
	return p
}

// findQualifiedValue returns the value of dimension that a qualifier of p states, or "".
func findQualifiedValue(p profile.Profile, dimension profile.Dimension) string {
	for _, value := range profile.Dimensions[dimension].Values {
		if slices.Contains(p.Qualifiers, dimension.FormatQualifier(value)) {
			return value
		}
	}
	return ""
}

// applyCriteria returns the canonical profile that matches c, and keeps every other statement of patient unmatched.
func (d *Definition) applyCriteria(patient profile.Profile, c strataCriteria) profile.Profile {
	p := patient
	if c.cancerType != p.CancerType {
		widenCancerType(&p, c.cancerType)
	}
	p.Biomarkers = c.findings
	isMatched := func(b profile.Biomarker) bool { return slices.Contains(c.findings, b) }
	p.Context = sortBiomarkers(slices.DeleteFunc(slices.Concat(patient.Biomarkers, patient.Context), isMatched))
	if p.ECOG != "" && !c.matchesECOG {
		d.relaxDimension(profile.DimensionECOG)(&p)
		slices.Sort(p.Qualifiers)
		p.Qualifiers = slices.Compact(p.Qualifiers)
	}
	return p
}

// listUsualEquivalents lets a site that records only the other test for a result answer the stratum of any line.
func listUsualEquivalents(findings []profile.Biomarker) []profile.Biomarker {
	equivalents := make([]profile.Biomarker, len(findings))
	for index, finding := range findings {
		equivalents[index] = eligibility.GetUsualEquivalent(finding)
	}
	return sortBiomarkers(equivalents)
}

// sortBiomarkers sorts biomarkers in place, and returns them in the canonical form: distinct, and nil if empty.
func sortBiomarkers(biomarkers []profile.Biomarker) []profile.Biomarker {
	if len(biomarkers) == 0 {
		return nil
	}
	slices.SortFunc(biomarkers, profile.CompareBiomarkers)
	return slices.Compact(biomarkers)
}
