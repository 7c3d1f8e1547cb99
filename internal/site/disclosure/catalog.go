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
	v.visitScope(cohort.ScopeAll, newVisitor)
}

func (v *Version) visitScope(scope cohort.Scope, newVisitor func() func(p profile.Profile, patientCount int)) {
	for range collectFromReleases(v, scope, func() releaseVisitor[struct{}] {
		visit := newVisitor()
		var scratch Scratch
		return func(_ []struct{}, r *releaseCursor, patientCount int) []struct{} {
			if v.noise != nil {
				patientCount += int(v.noise.drawNoise(r.getCourseHash(), patientCountPosition, &scratch))
			}
			if r.group.IsCanonical && patientCount >= v.getFloor(r.matched.Query) {
				p := v.index.GetProfile(&r.group, r.matched.Query)
				for _, p.CancerType = range r.group.CancerTypes {
					visit(p, patientCount)
				}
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
