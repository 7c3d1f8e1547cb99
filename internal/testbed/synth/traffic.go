package synth

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/method/profile"
)

// Class labels a query by how often its profile is asked.
type Class string

// The classes take about 62%, 33% and 5% of the traffic.
const (
	ClassCommon    Class = "common"     // one of the 500 most asked profiles
	ClassRare      Class = "rare"       // one of the other 19,500 recurring profiles
	ClassFirstSeen Class = "first_seen" // not recurring, and asked once per Traffic
)

const (
	// FirstSeenShare is the default of Traffic.FirstSeenShare.
	FirstSeenShare = 0.05

	recurringProfileCount = 20_000
	commonProfileCount    = 500
	popularitySampleCount = 150_000
	trafficRegionCount    = 30 // regions whose clustered variants appear in queries
	zipfExponent          = 1.01
)

// parentCancerTypes are the broader codes that a clinician may ask for instead.
var parentCancerTypes = map[string]string{
	"LUAD": "NSCLC", "LUSC": "NSCLC", "IDC": "BRCA", "ILC": "BRCA", "COAD": "COADREAD", "READ": "COADREAD",
	"SKCM": "MEL", "GB": "DIFG", "ASTR": "DIFG", "ODG": "DIFG", "CCRCC": "RCC", "PRCC": "RCC",
}

// Query is one element of a trace.
type Query struct {
	Profile profile.Profile `json:"profile"`
	Class   Class           `json:"class"`
}

// Traffic is a seeded stream of queries. It is not safe for concurrent use.
type Traffic struct {
	// FirstSeenShare is the probability that a query has ClassFirstSeen.
	FirstSeenShare float64
	// NamedShares changes no other field of the stream's profiles, except that "after" replaces the line.
	NamedShares NamedShares
	// HasDensePanel draws the first-seen profiles from patients with Options.HasDensePanel.
	HasDensePanel bool

	namedRandom *rand.Rand
	random      *rand.Rand
	zipf        *rand.Zipf
	generator   *patientGenerator
	usedKeys    map[string]bool
}

// getRecurringProfiles returns the profiles that patients of the model give
// rise to most often, most frequent first. They do not depend on any seed.
var getRecurringProfiles = sync.OnceValue(func() []profile.Profile {
	type entry struct {
		profile           profile.Profile
		count, firstIndex int
	}
	generator, random := newAverageGenerator(), rand.New(rand.NewPCG(0, 5))
	entries := map[string]*entry{}
	for index := range popularitySampleCount {
		drawn := generator.drawProfile(random, false)
		key := drawn.Key()
		if entries[key] == nil {
			entries[key] = &entry{profile: drawn, firstIndex: index}
		}
		entries[key].count++
	}
	ranked := slices.SortedFunc(maps.Values(entries), func(a, b *entry) int {
		return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(a.firstIndex, b.firstIndex))
	})
	profiles := make([]profile.Profile, recurringProfileCount)
	for rank := range profiles {
		profiles[rank] = ranked[rank].profile
	}
	return profiles
})

// NewTraffic returns a stream whose recurring profiles follow Zipf's law.
func NewTraffic(seed uint64) *Traffic {
	random := rand.New(rand.NewPCG(seed, 6))
	traffic := &Traffic{
		namedRandom: rand.New(rand.NewPCG(seed, 10)),
		random:      random, zipf: rand.NewZipf(random, zipfExponent, 1, recurringProfileCount-1),
		FirstSeenShare: FirstSeenShare, generator: newAverageGenerator(), usedKeys: map[string]bool{},
	}
	for _, recurring := range getRecurringProfiles() {
		traffic.usedKeys[recurring.Key()] = true
	}
	return traffic
}

// DrawQuery returns the next query. Callers must not modify its biomarkers.
func (traffic *Traffic) DrawQuery() Query {
	query := traffic.drawClassQuery()
	query.Profile = traffic.NamedShares.addNamedDimensions(query.Profile, traffic.namedRandom)
	return query
}

func (traffic *Traffic) drawClassQuery() Query {
	if traffic.random.Float64() >= traffic.FirstSeenShare {
		rank := traffic.zipf.Uint64()
		if rank < commonProfileCount {
			return Query{getRecurringProfiles()[rank], ClassCommon}
		}
		return Query{getRecurringProfiles()[rank], ClassRare}
	}
	for {
		drawn := traffic.generator.drawProfile(traffic.random, traffic.HasDensePanel)
		if key := drawn.Key(); !traffic.usedKeys[key] {
			traffic.usedKeys[key] = true
			return Query{drawn, ClassFirstSeen}
		}
	}
}

// drawProfile draws a patient and returns what a clinician would ask about that patient.
func (generator *patientGenerator) drawProfile(random *rand.Rand, hasDensePanel bool) profile.Profile {
	var patient Patient
	generator.regionIndex = random.IntN(trafficRegionCount)
	generator.drawPatient(&patient, random)
	if hasDensePanel {
		addPanelFindings(&patient, generator.regionIndex, random)
	}

	drawn := profile.Profile{CancerType: patient.CancerType}
	candidates := patient.Biomarkers
	for range drawWeightedIndex(random, []float64{8, 70, 22}) {
		if len(candidates) == 0 {
			break
		}
		index := 0 // the driver, if the patient has one
		if random.Float64() < 0.4 {
			index = random.IntN(len(candidates))
		}
		biomarker := candidates[index]
		candidates = slices.Delete(candidates, index, index+1)
		if biomarker.IsAlteration() && random.Float64() < 0.35 {
			biomarker.Variant = ""
		}
		drawn.Biomarkers = append(drawn.Biomarkers, biomarker)
	}
	slices.SortFunc(drawn.Biomarkers, func(a, b profile.Biomarker) int { return cmp.Compare(a.Gene, b.Gene) })

	switch draw := random.Float64(); {
	case draw < 0.05 && len(drawn.Biomarkers) > 0:
		drawn.CancerType = ""
	case draw < 0.20:
		drawn.CancerType = cmp.Or(parentCancerTypes[drawn.CancerType], drawn.CancerType)
	}
	if random.Float64() < 0.4 {
		drawn.Stage = patient.Stage
	}
	if random.Float64() < 0.3 {
		drawn.Line = patient.Courses[len(patient.Courses)-1].Line
	}
	return moveNegativeResultToContext(drawn)
}

// driverPassengerGenes are those of passengerGenes whose alteration selects a treatment.
var driverPassengerGenes = []string{"ALK", "BRAF", "BRCA2", "EGFR", "ERBB2", "FGFR2", "KIT", "MET", "NTRK1", "RET", "ROS1"}

// moveNegativeResultToContext applies the rule of docs/profiles.md for a BRCA1 wildtype beside a driver. The checkers compare
// each saved profile with the submitted one, so the traffic must be canonical without the product's normalizer.
func moveNegativeResultToContext(drawn profile.Profile) profile.Profile {
	negative := profile.Biomarker{Gene: "BRCA1", Variant: "wildtype"}
	if index := slices.Index(drawn.Biomarkers, negative); index >= 0 && len(drawn.Biomarkers) == 2 && slices.Contains(driverPassengerGenes, drawn.Biomarkers[1-index].Gene) {
		drawn.Biomarkers, drawn.Context = slices.Delete(drawn.Biomarkers, index, index+1), []profile.Biomarker{negative}
	}
	return drawn
}

// WriteQueryTrace writes the first queryCount queries of NewTraffic(seed) to path as JSON lines.
func WriteQueryTrace(path string, seed uint64, queryCount int) error {
	var trace bytes.Buffer
	traffic, encoder := NewTraffic(seed), json.NewEncoder(&trace)
	for range queryCount {
		if err := encoder.Encode(traffic.DrawQuery()); err != nil {
			return err
		}
	}
	return os.WriteFile(path, trace.Bytes(), 0o600)
}
