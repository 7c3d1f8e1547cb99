package evaluation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// query is a profile with the reply that each site would give.
type query struct {
	profile                      profile.Profile
	isSingleStratum, isFirstSeen bool
	replies                      []evidence.Reply
	// coarseBounds follows replies. Only newCohortWorkload sets it.
	coarseBounds []int32
	// allSites and allSitesVersion3 are the decisions with every site heard.
	allSites, allSitesVersion3 *answer.Decision
}

func (q *query) getCompleteDecision(methodVersion int) *answer.Decision {
	if methodVersion == answer.MethodVersion3 {
		return q.allSitesVersion3
	}
	return q.allSites
}

func (q *query) countHolders() int {
	holderCount := 0
	for index := range q.replies {
		if q.replies[index].State == evidence.Included {
			holderCount++
		}
	}
	return holderCount
}

// The traffic is that of the benchmark. In the rare mix, scarceShare of it has minScarceHolders to maxScarceHolders holders.
const (
	firstSeenShare                     = 0.3
	scarceShare                        = 1.0 / 3
	minScarceHolders, maxScarceHolders = 3, 39
)

// workload is a network and its traffic.
type workload struct {
	name      string
	sites     []synth.Site
	therapies []eligibility.Therapy
	// traffic repeats a query as often as it is asked.
	traffic []*query
	// planted holds rare variants that only a few small sites have.
	planted []*query
}

func (w *workload) newInputs(q *query, methodVersion int) *answer.Inputs {
	inputs := &answer.Inputs{
		MethodVersion: methodVersion, Profile: q.profile, IsSingleStratum: q.isSingleStratum,
		Therapies: w.therapies, Sites: make([]evidence.SiteResult, len(w.sites)),
	}
	for index, site := range w.sites {
		inputs.Sites[index] = evidence.SiteResult{Name: site.Name, Region: site.Region, Reply: q.replies[index]}
		inputs.NetworkPatientBound += int64(evidence.RoundUpToBound(site.CaseCount))
	}
	return inputs
}

func (w *workload) decideWithAllSites(queries []*query) {
	mapInParallel(len(queries), func(index int) *query {
		q := queries[index]
		q.allSites, q.allSitesVersion3 = answer.Decide(w.newInputs(q, answer.MethodVersion)), answer.Decide(w.newInputs(q, answer.MethodVersion3))
		return q
	})
}

// newRareMix returns w with scarceShare of its traffic replaced by first-seen profiles of few sites. It returns w if that has none.
func (w *workload) newRareMix(seed uint64) *workload {
	scarce := slices.DeleteFunc(slices.Clone(w.traffic), func(q *query) bool {
		holderCount := q.countHolders()
		return !q.isFirstSeen || holderCount < minScarceHolders || holderCount > maxScarceHolders
	})
	mix, random := *w, newRandom(seed, "rare mix")
	mix.traffic = slices.Clone(w.traffic)
	for index := range mix.traffic {
		if len(scarce) > 0 && random.Float64() < scarceShare {
			mix.traffic[index] = scarce[random.IntN(len(scarce))]
		}
	}
	return &mix
}

// newCohortWorkload generates patients and traffic with package synth, and passes each site's cases
// through the real import: matching, target-gene rule, floor, differencing guard and catalog.
func newCohortWorkload(network *synth.Network, definition *definition.Definition, seed uint64, drawCount int) (*workload, error) {
	w := &workload{name: "patient-level", sites: network.Sites, therapies: definition.Therapies}
	var distinct []*query
	queryByKey := map[string]*query{}
	var err error
	addQuery := func(p profile.Profile) *query {
		canonical, normalizeErr := definition.NormalizeProfile(p, nil)
		err = errors.Join(err, normalizeErr)
		key := canonical.Key()
		if queryByKey[key] == nil {
			queryByKey[key] = &query{
				profile: canonical, isSingleStratum: definition.Vocabulary.IsSingleStratum(canonical), replies: make([]evidence.Reply, len(w.sites)),
				coarseBounds: make([]int32, len(w.sites)),
			}
			distinct = append(distinct, queryByKey[key])
		}
		return queryByKey[key]
	}
	traffic := synth.NewTraffic(seed)
	traffic.FirstSeenShare = firstSeenShare
	for range drawCount {
		drawn := traffic.DrawQuery()
		q := addQuery(drawn.Profile)
		q.isFirstSeen = drawn.Class == synth.ClassFirstSeen
		w.traffic = append(w.traffic, q)
	}
	for _, planted := range network.Planted {
		w.planted = append(w.planted, addQuery(planted.Profile))
	}
	if err != nil {
		return nil, err
	}
	err = errors.Join(mapInParallel(len(w.sites), func(index int) error {
		courses := synth.KeepClassLevel(w.sites[index].ListCourses(0))
		version, err := disclosure.Build(disclosure.BuildInput{Number: 1, Courses: courses, Definition: definition, Key: make([]byte, 32)})
		if err != nil {
			return fmt.Errorf("site %s: %w", w.sites[index].Name, err)
		}
		for _, q := range distinct {
			q.replies[index], q.coarseBounds[index] = askVersion(version, q.profile), version.GetCoarseBound(q.profile)
		}
		return nil
	})...)
	if err != nil {
		return nil, err
	}
	w.decideWithAllSites(distinct)
	return w, nil
}

func askVersion(version *disclosure.Version, p profile.Profile) evidence.Reply {
	return version.ComputeReply(p, &disclosure.Scratch{})
}

// newModelWorkload draws profiles from m, with 10 to 50,000 cases. Half of
// them have a filter, such as a stage or a second biomarker, that leaves fewer.
func newModelWorkload(m *model, sites []synth.Site, seed uint64, drawCount int) *workload {
	w := &workload{name: m.name, sites: sites, therapies: therapies}
	sizes := make([]float64, len(sites))
	for index, site := range sites {
		sizes[index] = float64(site.CaseCount)
	}
	cumulativeSizes := accumulate(sizes)
	w.traffic = mapInParallel(drawCount, func(index int) *query {
		random := newRandom(seed, m.name, "traffic", index)
		matchShare := min(1, drawLogUniform(0.03, 30, random))
		caseCounts := make([]int, len(sites))
		for range int(drawLogUniform(10, 50_000, random)) {
			site := drawIndex(cumulativeSizes, random)
			if random.Float64() < matchShare {
				caseCounts[site]++
			}
		}
		return m.drawQuery(&regime{tau: 0.3, therapyCount: 4 + random.IntN(9)}, caseCounts, random)
	})
	w.decideWithAllSites(w.traffic)
	return w
}

// plantRareVariants adds count variants, each with 3 to 12 cases at 3 to 8 sites.
func (w *workload) plantRareVariants(m *model, seed uint64, count int) {
	planted := mapInParallel(count, func(index int) *query {
		random := newRandom(seed, m.name, "planted", index)
		caseCounts := make([]int, len(w.sites))
		for _, site := range random.Perm(len(w.sites))[:3+random.IntN(6)] {
			caseCounts[site] = 3 + random.IntN(10)
		}
		return m.drawQuery(&regime{tau: 0.3, therapyCount: 2 + random.IntN(3)}, caseCounts, random)
	})
	w.decideWithAllSites(planted)
	w.planted = append(w.planted, planted...)
}

func (m *model) drawQuery(r *regime, caseCounts []int, random *rand.Rand) *query {
	q := &query{profile: stratifiedProfile, isFirstSeen: true}
	for _, site := range m.drawOutcomes(r, caseCounts, random).sites {
		q.replies = append(q.replies, site.Reply)
	}
	return q
}
