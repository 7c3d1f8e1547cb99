package coverage

import (
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
)

// Estimator states the demands of queries from a roster and the catalogs that one coordinator holds. It is immutable.
type Estimator struct {
	sites    *roster.Roster
	network  *withholding.Network
	catalogs []*Catalog
}

// NewEstimator ignores the catalogs that are nil, unreadable or not those of sites.
func NewEstimator(sites *roster.Roster, catalogs map[Key]*Catalog) *Estimator {
	e, totalBounds := &Estimator{sites: sites}, make([]int32, len(sites.Sites))
	for index, site := range sites.Sites {
		totalBounds[index] = site.PatientBound
		if catalog := catalogs[Key{site.Name, site.CatalogDigest}]; catalog != nil && catalog.bounds != nil {
			e.catalogs = append(e.catalogs, catalog)
		}
	}
	e.network = withholding.NewNetwork(totalBounds)
	return e
}

// StateDemand returns the demand of the first request for a profile. It uses nothing from an earlier query.
func (e *Estimator) StateDemand(lookup *Lookup) withholding.Demand {
	const typicalCatalogCount = 64
	samples, noTokens := make([]withholding.Sample, 0, typicalCatalogCount), &evidence.TokenPair{}
	for _, catalog := range e.catalogs {
		bound, _ := catalog.GetBound(lookup, noTokens)
		samples = append(samples, withholding.Sample{TotalBound: catalog.bounds.Total, CoarseBound: bound})
	}
	return e.network.StateDemand(samples, withholding.CountFilters(&lookup.profile))
}

// GetEstimator returns the Estimator of sites and of the catalogs that have been read.
func (h *Holder) GetEstimator(sites *roster.Roster) *Estimator {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.estimator == nil || h.estimator.sites != sites {
		h.estimator = NewEstimator(sites, h.listCatalogs())
	}
	return h.estimator
}
