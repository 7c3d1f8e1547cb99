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
	roleState                       // is a state of the disease, which only the strata with the findings match
	roleSubtype                     // divides the cancer type, so the borrowed strata match it too
	roleOther                       // a passenger, or a test result that records often omit
	roleUsual                       // is in nearly every tumor of the cancer type
	roleCount
)

// chooseCriteria matches the most decisive finding, and a second one only if that decides the therapy too,
// because it discards most of the comparable patients. Subtypes take the free slots.
func (d *Definition) chooseCriteria(p profile.Profile) strataCriteria {
	byRole := d.groupFindings(p)
	standards := byRole[roleStandard]
	others := byRole[roleOther]
	c := strataCriteria{cancerType: d.chooseCancerType(p), subtypes: listMatchedCriteria(byRole[roleSubtype])}
	// A poor performance status changes the rates more than a driver without a standard of care does. Its floor of 11
	// patients leaves too few with a rarer finding. A good status is that of most treated patients.
	c.matchesECOG = p.ECOG == profile.ECOGHigh && p.CancerType != "" && len(standards) == 0
	var chosen []findingRating
	switch {
	case len(standards) > 0:
		chosen = d.chooseStandards(p, byRole)
	case c.matchesECOG:
	case len(byRole[roleDriver]) > 0:
		chosen = byRole[roleDriver][:1]
	case p.CancerType == "":
		c.findings = p.Biomarkers
		return c
	case len(others) == 1 && others[0].finding.IsAlteration() && slices.Contains(p.Biomarkers, others[0].finding):
		chosen = others // the clinician asks about this finding, and the rules need not know it
	}
	c.findings = listMatchedCriteria(slices.Concat(chosen, byRole[roleState], byRole[roleSubtype]))
	return c
}

// chooseStandards returns the first finding with a standard of care, and a second finding if the rules would
// otherwise require that one's therapy, or if no therapy for the first is left.
func (d *Definition) chooseStandards(p profile.Profile, byRole ratingsByRole) []findingRating {
	first := byRole[roleStandard][0]
	candidates := slices.DeleteFunc(slices.Concat(byRole[roleStandard][1:], byRole[roleDriver]),
		func(r findingRating) bool { return !r.isSelecting })
	if len(candidates) == 0 {
		return []findingRating{first}
	}
	alone := strataCriteria{cancerType: p.CancerType, findings: listMatchedCriteria([]findingRating{first})}
	assessments := eligibility.AssessTherapies(d.applyCriteria(p, alone), d.ListAssessedRows(p))
	isTargeted := func(a eligibility.Assessment) bool { return a.Standing == eligibility.StandingTargeted }
	for _, second := range candidates {
		isUnmet := func(a eligibility.Assessment) bool {
			return a.RequiredFor == second.finding.String() && !isTargeted(a)
		}
		if slices.ContainsFunc(assessments, isUnmet) ||
			!slices.ContainsFunc(assessments, isTargeted) && second.finding.Gene != first.finding.Gene {
			return []findingRating{first, second}
		}
	}
	return []findingRating{first}
}

// chooseCancerType returns the parent of the matched type if the rules declare that it can stand in for that type.
func (d *Definition) chooseCancerType(p profile.Profile) string {
	if p.ContextCancerType != "" || !eligibility.IsTreatedLikeParent(p.CancerType) {
		return p.CancerType
	}
	lineage := d.Vocabulary.Lineage(p.CancerType) // a network's own tree can have the type directly below its organ
	if len(lineage) < 3 || d.FindRegimenList(lineage[1]) != d.FindRegimenList(p.CancerType) {
		return p.CancerType
	}
	return lineage[1]
}

type ratingsByRole [roleCount][]findingRating

// groupFindings rates the matched and unmatched findings of p, the most decisive one of each role first.
// Of equivalent findings, it keeps the usual one.
func (d *Definition) groupFindings(p profile.Profile) (byRole ratingsByRole) {
	stated := eligibility.ListDecisiveFindings(p)
	ratings := make([]findingRating, 0, len(stated))
	for _, b := range stated {
		usual := eligibility.GetUsualEquivalent(b)
		isRestated := usual != b && slices.Contains(stated, usual) ||
			b.Gene == "PR" && slices.Contains(stated, erPositive)
		if !isRestated && !b.IsDeferred() {
			ratings = append(ratings, d.loadRating(p, b))
		}
	}
	slices.SortStableFunc(ratings, func(a, b findingRating) int { return a.rank - b.rank })
	for _, rating := range ratings {
		byRole[rating.role] = append(byRole[rating.role], rating)
	}
	return byRole
}

// findingRating is what a plan needs to know of one finding.
type findingRating struct {
	finding profile.Biomarker
	// criterion matches the variants that are treated like finding.
	criterion profile.Biomarker
	role      findingRole
	rank      int
	// isSelecting reports that the rules know a therapy for this very variant.
	isSelecting bool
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
	rating := findingRating{
		finding: b, criterion: findMatchedClass(b), role: roleOther,
		rank:        rater.rankInCancerType(cancerType, b, relevance),
		isSelecting: relevance.IsSelecting && !eligibility.IsUnnamedChange(b),
	}
	group, isInGroup := eligibility.FindVariantGroup(cancerType, b, d.Therapies)
	if isInGroup {
		rating.criterion = group
	}
	switch {
	case isInGroup && group == profile.Biomarker{}:
		rating.role = roleUsual
	case eligibility.IsDiseaseState(b):
		rating.role = roleState
	case eligibility.DividesCancerType(cancerType, b, d.Therapies):
		rating.role = roleSubtype
	case !b.IsAlteration(), profile.PredictiveMarkers[b.Gene]:
	case relevance.IsFirstChoice:
		rating.role = roleStandard
		rating.rank = rankFirstChoice
		if eligibility.IsResistanceVariant(b) { // most records have only the first biopsy, which lacks it
			rating.rank++
		}
	case relevance.IsPreferred:
		rating.role = roleStandard
	case relevance.IsSelecting || relevance.IsNegativePredictor || rater.IsDriver(b):
		rating.role = roleDriver
	}
	return rating
}

// rankFirstChoice and the next rank precede every result of rankInCancerType.
const rankFirstChoice = rankPreferredTarget - 2

// listMatchedCriteria returns the canonical criteria of the first ratings, up to MaxBiomarkerCount.
func listMatchedCriteria(ratings []findingRating) (criteria []profile.Biomarker) {
	for _, rating := range ratings {
		if len(criteria) < profile.MaxBiomarkerCount {
			criteria = profile.RemoveImpliedFindings(append(criteria, rating.criterion))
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
