package disclosure

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// VisitReleases passes every canonical profile that the version sends a packet for to a visitor, with the
// packet's patient count. newVisitor is called serially, once per goroutine, and the visitors run
// concurrently. A visitor must not retain or modify the profile's biomarkers.
func (v *Version) VisitReleases(newVisitor func() func(p profile.Profile, patientCount int)) {
	v.visitScope(cohort.ScopeAll, false, newVisitor)
}

// VisitBounds is VisitReleases for the counts that the catalog must bound. It passes a profile of no_next_treatment_6m
// a further time if its life table, which counts the patients of alive_12m, can have more patients.
func (v *Version) VisitBounds(newVisitor func() func(p profile.Profile, patientCount int)) {
	v.visitScope(cohort.ScopeAll, true, newVisitor)
}

func (v *Version) visitScope(scope cohort.Scope, hasTables bool, newVisitor func() func(profile.Profile, int)) {
	for range collectFromReleases(v, scope, func() releaseVisitor[struct{}] {
		visit := newVisitor()
		var scratch Scratch
		// sixMonthCounts holds the patient counts of that endpoint in the group being visited.
		// They precede those of alive_12m.
		var sixMonthCounts [cohort.StratumCount]int
		groupNumber := 0
		return func(_ []struct{}, r *releaseCursor, patientCount int) []struct{} {
			if v.noise != nil {
				patientCount += int(v.noise.drawNoise(r.getCourseHash(), patientCountPosition, &scratch))
			}
			query := r.matched.Query
			if !r.group.IsCanonical || patientCount < v.getFloor(query) {
				return nil
			}
			visitQuery := func(query cohort.Query) {
				p := v.index.GetProfile(&r.group, query)
				for _, p.CancerType = range r.group.CancerTypes {
					visit(p, patientCount)
				}
			}
			visitQuery(query)
			if !hasTables || !v.canSendLifeTable(query.GetEndpoint()) {
				return nil
			}
			if groupNumber != r.enumerator.GetGroupNumber() {
				groupNumber = r.enumerator.GetGroupNumber()
				clear(sixMonthCounts[:])
			}
			if sixMonthCount := &sixMonthCounts[query.GetStratum()]; query.GetEndpoint() == sixMonthIndex {
				*sixMonthCount = patientCount
			} else if patientCount > *sixMonthCount {
				visitQuery(query.WithEndpoint(profile.EndpointNoNextTreatment))
			}
			return nil
		}
	}) {
		continue // The visitors have no results.
	}
}

// CountCatalogPatients returns the number of patients under each catalog key that reaches the floor, and in
// the whole site. It counts every course with any outcome, so it holds under any therapy list and
// endpoint. Under noise a count is raised by the largest possible draw, because another list gives other draws.
func (v *Version) CountCatalogPatients() (patientCounts map[evidence.CatalogKey]int, total int) {
	patientCounts = map[evidence.CatalogKey]int{}
	margin := 0
	if v.noise != nil {
		margin = v.noise.getMaxMagnitude()
	}
	for holding := range v.index.ListHoldings() {
		if holding.PatientCount >= v.stored.Policy.Floor {
			patientCounts[evidence.CatalogKey{CancerType: holding.CancerType, Biomarker: holding.Criterion}] = holding.PatientCount + margin
		}
	}
	if len(patientCounts) > 0 {
		total = v.index.CountIndexedPatients() + margin
	}
	return patientCounts, total
}
