// Package synth generates seeded synthetic cohorts and query traffic. A case
// is one patient, who has one to three treatment courses.
//
// There are 33 cancer types and 52 genes, with hotspots and a power-law tail of variants, whose mix varies by region.
// Therapy choice and response depend on the cancer type, drivers, line and site. Response also depends on the stage, and its
// site effect has a standard deviation of 0.3 log odds. Responders stay longer on treatment, and follow-up is censored at random.
// Each month adds 1% more patients and some follow-up, withdraws 0.01% and corrects 0.01%.
package synth

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
)

const (
	// DefaultMaxCaseCount gives site sizes from 2,000 to 200,000 with a mean of about 43,000.
	DefaultMaxCaseCount = 200_000
	// MaxSiteCount is the limit of Options.SiteCount.
	MaxSiteCount     = 10_000
	maxSiteCaseCount = 10_000_000

	sizeRatio        = 100 // largest site / smallest site
	minCaseCount     = 100
	plantedSiteCount = 3
)

// Options selects a network. Equal options give identical case files.
type Options struct {
	SiteCount   int
	RegionCount int
	Seed        uint64
	// MaxCaseCount is the size of the largest site; 0 means DefaultMaxCaseCount.
	// Sizes are log-uniform from a hundredth of it, and at least 100.
	MaxCaseCount int
	// HasTestResults adds receptor status, PD-L1, MSI, TMB and fusion partners, so that a person's
	// questions find patients. It is off by default because Traffic asks for none of them and the
	// published measurements use the default cohort (journal/report-notation.md).
	HasTestResults bool
	// HasDensePanel raises the mean alteration count from about 2 to 7, as with a panel of hundreds of genes.
	// Use it to size a site's import and catalog. It is off by default because the profiles grow with the square
	// of that count, which slows the start of a large cluster (journal/course-derivation.md).
	HasDensePanel bool
}

// Network describes the sites. Cases are generated on demand, for any site alone.
type Network struct {
	Sites   []Site           `json:"sites"` // sorted by name
	Planted []PlantedVariant `json:"planted"`
}

// Site is one hospital.
type Site struct {
	Name      string `json:"name"`
	Region    string `json:"region"`
	CaseCount int    `json:"case_count"` // patients in month 0, planted ones included

	regionIndex      int
	seed, regionSeed uint64
	recordsECOG      bool
	hasTestResults   bool
	hasDensePanel    bool
	plantedIndexes   []int // into plantedTable
}

// PlantedVariant is a rare variant that only Sites hold. With all of them
// heard, Therapy leads the ranking for Profile.
type PlantedVariant struct {
	Profile profile.Profile `json:"profile"`
	Therapy string          `json:"therapy"`
	Sites   []string        `json:"sites"`
}

// NewNetwork assigns names, regions, sizes and planted variants. A network
// with fewer than three sites has no planted variant.
func NewNetwork(options Options) (*Network, error) {
	maxCaseCount := cmp.Or(options.MaxCaseCount, DefaultMaxCaseCount)
	switch {
	case options.SiteCount < 1 || options.SiteCount > MaxSiteCount:
		return nil, fmt.Errorf("site count %d is outside 1 to %d", options.SiteCount, MaxSiteCount)
	case options.RegionCount < 1 || options.RegionCount > options.SiteCount:
		return nil, fmt.Errorf("region count %d is outside 1 to the site count %d", options.RegionCount, options.SiteCount)
	case maxCaseCount < minCaseCount || maxCaseCount > maxSiteCaseCount:
		return nil, fmt.Errorf("maximum case count %d is outside %d to %d", maxCaseCount, minCaseCount, maxSiteCaseCount)
	}
	random := rand.New(rand.NewPCG(options.Seed, 1))
	regionSeeds := make([]uint64, options.RegionCount)
	for index := range regionSeeds {
		regionSeeds[index] = random.Uint64()
	}
	smallest := float64(max(maxCaseCount/sizeRatio, minCaseCount))
	network := &Network{}
	// Sizes are evenly spaced quantiles, so the total does not depend on the seed.
	for index, sizeRank := range random.Perm(options.SiteCount) {
		quantile := 1.0
		if options.SiteCount > 1 {
			quantile = float64(sizeRank) / float64(options.SiteCount-1)
		}
		regionIndex := index % options.RegionCount
		region := fmt.Sprintf("r%02d", regionIndex+1)
		network.Sites = append(network.Sites, Site{
			Name:        fmt.Sprintf("%s-s%03d", region, index/options.RegionCount+1),
			Region:      region,
			CaseCount:   int(math.Round(smallest * math.Pow(float64(maxCaseCount)/smallest, quantile))),
			regionIndex: regionIndex, seed: random.Uint64(), regionSeed: regionSeeds[regionIndex],
			recordsECOG:    index%3 == 0,
			hasTestResults: options.HasTestResults, hasDensePanel: options.HasDensePanel,
		})
	}
	network.plantVariants()
	slices.SortFunc(network.Sites, func(a, b Site) int { return cmp.Compare(a.Name, b.Name) })
	return network, nil
}

// plantVariants gives each planted variant to the next three smallest sites,
// among the smaller half of the network.
func (network *Network) plantVariants() {
	if len(network.Sites) < plantedSiteCount {
		return
	}
	slices.SortStableFunc(network.Sites, func(a, b Site) int { return cmp.Compare(a.CaseCount, b.CaseCount) })
	candidateCount := max(len(network.Sites)/2, plantedSiteCount)
	for plantedIndex, row := range plantedTable {
		planted := PlantedVariant{
			Profile: profile.Profile{CancerType: row.cancerType, Biomarkers: []profile.Biomarker{{Gene: row.gene, Variant: row.variant}}},
			Therapy: therapyNames[row.therapy],
		}
		for offset := range plantedSiteCount {
			site := &network.Sites[(plantedIndex*plantedSiteCount+offset)%candidateCount]
			site.plantedIndexes = append(site.plantedIndexes, plantedIndex)
			planted.Sites = append(planted.Sites, site.Name)
		}
		slices.Sort(planted.Sites)
		network.Planted = append(network.Planted, planted)
	}
}

// SelectSites returns the sites whose name or region is in names, or all sites when names is empty.
func (network *Network) SelectSites(names []string) ([]Site, error) {
	for _, name := range names {
		if !slices.ContainsFunc(network.Sites, func(site Site) bool { return site.Name == name || site.Region == name }) {
			return nil, fmt.Errorf("%q is no site or region of the network; the first site is %s", name, network.Sites[0].Name)
		}
	}
	return slices.DeleteFunc(slices.Clone(network.Sites), func(site Site) bool {
		return len(names) > 0 && !slices.Contains(names, site.Name) && !slices.Contains(names, site.Region)
	}), nil
}
