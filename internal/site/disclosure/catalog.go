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
	for range collectFromReleases(v, func() releaseVisitor[struct{}] {
		visit := newVisitor()
		var scratch Scratch
		return func(_ []struct{}, group *cohort.ProfileGroup, r *releaseSummary) []struct{} {
			patientCount := r.patientCount
			if v.noise != nil {
				patientCount += int(v.noise.drawNoise(r.courseHash, patientCountPosition, &scratch))
			}
			if p := group.Profile; group.IsCanonical && patientCount >= v.stored.Policy.Floor {
				for _, p.CancerType = range group.CancerTypes {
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
// endpoint. Under noise a count is raised to the largest patient count of a packet under its key.
func (v *Version) CountCatalogPatients() (patientCounts map[evidence.CatalogKey]int, total int) {
	patientCounts = map[evidence.CatalogKey]int{}
	for holding := range v.index.ListHoldings() {
		if holding.PatientCount >= v.stored.Policy.Floor {
			patientCounts[evidence.CatalogKey{CancerType: holding.CancerType, Biomarker: holding.Criterion}] = holding.PatientCount
		}
	}
	if len(patientCounts) > 0 {
		total = v.index.CountIndexedPatients()
	}
	if v.noise == nil {
		return patientCounts, total
	}
	var maximaByWorker []map[evidence.CatalogKey]int
	v.VisitReleases(func() func(profile.Profile, int) {
		maxima, noBiomarker := map[evidence.CatalogKey]int{}, []profile.Biomarker{{}}
		maximaByWorker = append(maximaByWorker, maxima)
		return func(p profile.Profile, patientCount int) {
			if len(p.Biomarkers) == 0 {
				p.Biomarkers = noBiomarker
			}
			for _, biomarker := range p.Biomarkers {
				key := evidence.CatalogKey{CancerType: p.CancerType, Biomarker: biomarker}
				maxima[key] = max(maxima[key], patientCount)
			}
		}
	})
	for _, maxima := range maximaByWorker {
		for key, patientCount := range maxima {
			patientCounts[key], total = max(patientCounts[key], patientCount), max(total, patientCount)
		}
	}
	return patientCounts, total
}
