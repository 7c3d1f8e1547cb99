package definition

import (
	"slices"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// strataCriteria is what the strata of a consultation match, apart from the stage and the line.
type strataCriteria struct {
	cancerType string
	// findings is for the strata with the patient's findings, and subtypes for the borrowed ones. Both are canonical.
	findings, subtypes []profile.Biomarker
	matchesECOG        bool
}

// findingRole says how a finding is used. A lower value takes a slot first.
type findingRole int

const (
	roleStandard findingRole = iota // selects a standard of care, whose courses sites count only if it is matched
	roleDriver                      // selects another therapy, or drives the tumor
	roleSubtype                     // divides the cancer type, so the borrowed strata match it too
	roleOther                       // a passenger, or a test result that records often omit
)

// chooseCriteria matches every finding that selects a standard of care, as far as the slots allow, and otherwise the
// most decisive driver. Subtypes take the free slots. A second driver would discard most of the comparable patients.
func (d *Definition) chooseCriteria(p profile.Profile) strataCriteria {
	c := strataCriteria{cancerType: d.chooseCancerType(p)}
	byRole := d.groupFindings(p)
	chosen := byRole[roleStandard]
	others := byRole[roleOther]
	// A poor performance status changes the rates more than a driver without a standard of care does. Its floor of 11
	// patients leaves too few with a rarer finding. A good status is that of most treated patients.
	c.matchesECOG = p.ECOG == profile.ECOGHigh && p.CancerType != "" && len(chosen) == 0
	switch {
	case len(chosen) > 0 || c.matchesECOG:
	case len(byRole[roleDriver]) > 0:
		chosen = byRole[roleDriver][:1]
	case p.CancerType == "":
		chosen = p.Biomarkers
	case len(others) == 1 && others[0].IsAlteration() && slices.Contains(p.Biomarkers, others[0]):
		chosen = others // the clinician asks about this finding, and the rules need not know it
	}
	c.findings = listMatchedClasses(slices.Concat(chosen, byRole[roleSubtype]))
	c.subtypes = listMatchedClasses(byRole[roleSubtype])
	return c
}

// chooseCancerType returns the parent of the matched type where its subtypes are treated alike.
func (d *Definition) chooseCancerType(p profile.Profile) string {
	wider := p
	if p.ContextCancerType == "" {
		d.relaxCancerType(&wider)
	}
	if d.FindRegimenList(wider.CancerType) != d.FindRegimenList(p.CancerType) {
		return p.CancerType
	}
	return wider.CancerType
}

// groupFindings returns the matched and unmatched findings of p by their role, the most decisive one first.
// Of equivalent findings, it keeps the usual one.
func (d *Definition) groupFindings(p profile.Profile) (byRole [roleOther + 1][]profile.Biomarker) {
	stated := eligibility.ListDecisiveFindings(p)
	ratings := make([]findingRating, 0, len(stated))
	for _, b := range stated {
		usual := eligibility.GetUsualEquivalent(b)
		isRestated := usual != b && slices.Contains(stated, usual) || b.Gene == "PR" && slices.Contains(stated, erPositive)
		if !isRestated && !b.IsDeferred() {
			ratings = append(ratings, d.loadRating(p, b))
		}
	}
	slices.SortStableFunc(ratings, func(a, b findingRating) int { return a.rank - b.rank })
	for _, rating := range ratings {
		byRole[rating.role] = append(byRole[rating.role], rating.finding)
	}
	return byRole
}

// findingRating is what a plan needs to know of one finding.
type findingRating struct {
	finding profile.Biomarker
	role    findingRole
	rank    int
}

// ratingKey holds everything that a findingRating depends on within one definition.
type ratingKey struct {
	finding                       profile.Biomarker
	cancerType, patientCancerType string
	therapyLevel                  string
}

// maxRatingCount bounds the cached ratings to about 10 MB.
const maxRatingCount = 1 << 15

// loadRating is computeRating with a cache, because a rating reads the rules of every row.
func (d *Definition) loadRating(p profile.Profile, b profile.Biomarker) findingRating {
	if d.cache == nil || d.cache.owner != d {
		return d.computeRating(p, b)
	}
	key := ratingKey{b, p.CancerType, p.GetPatientCancerType(), p.TherapyLevel}
	rating, isCached := d.cache.ratings.Get(key)
	if !isCached {
		rating = d.computeRating(p, b)
		d.cache.ratings.Add(key, rating)
	}
	return rating
}

// computeRating rates the finding b for the cancer type and the rows of p.
func (d *Definition) computeRating(p profile.Profile, b profile.Biomarker) findingRating {
	cancerType := p.GetPatientCancerType()
	rater := d.withRowsOf(p)
	relevance := rater.rateFinding(cancerType, b)
	rating := findingRating{finding: b, role: roleOther, rank: rater.rankInCancerType(cancerType, b, relevance)}
	switch {
	case eligibility.DividesCancerType(cancerType, b, d.Therapies):
		rating.role = roleSubtype
	case !b.IsAlteration():
	case relevance.IsPreferred || relevance.IsFirstChoice:
		rating.role = roleStandard
	case relevance.IsSelecting || relevance.IsNegativePredictor || rater.IsDriver(b):
		rating.role = roleDriver
	}
	return rating
}

// listMatchedClasses returns the canonical criteria for the first findings, up to MaxBiomarkerCount.
func listMatchedClasses(findings []profile.Biomarker) (criteria []profile.Biomarker) {
	for _, finding := range findings {
		if len(criteria) < profile.MaxBiomarkerCount {
			criteria = profile.RemoveImpliedFindings(append(criteria, findMatchedClass(finding)))
		}
	}
	return sortBiomarkers(criteria)
}

// findMatchedClass returns the narrowest class of b if its variants are treated alike, and otherwise b.
func findMatchedClass(b profile.Biomarker) profile.Biomarker {
	b = profile.FindMatchableCriterion(b)
	classes := profile.FindClasses(b)
	_, isMarker := profile.MarkerVariants[b.Gene]
	if len(classes) == 0 || isMarker || b.Variant == "high" || !b.IsAlteration() && b.Variant != "low" {
		return b
	}
	if class := (profile.Biomarker{Gene: b.Gene, Variant: classes[0]}); !class.IsRegion() {
		return class
	}
	return b
}
