package evaluation

import (
	"sync"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/synth"
)

const (
	monthsPerYear = 12
	daysPerYear   = 365
)

// lifetimeShares is the mix of named dimensions in the lifetime study.
var lifetimeShares = synth.NamedShares{Regimen: 0.5, After: 0.3, ECOG: 0.1}

// monthlyQuery is a profile with one endpoint, and how often one month asks for it.
type monthlyQuery struct {
	profile profile.Profile
	count   int
	// isNew is set unless an earlier month has asked for it.
	isNew     bool
	reference *referenceCohort
	state     *profileState
}

// profileState is what the queries of one profile share across months.
type profileState struct {
	// once guards matches, the result of getNetworkMatches. Most queries never need it.
	once    sync.Once
	matches networkMatches
	// sample is nil unless agingNetwork follows the profile.
	sample *sampledProfile
}

func (q *monthlyQuery) getNetworkMatches() networkMatches {
	q.state.once.Do(func() { q.state.matches = q.reference.estimateMatches(q.profile) })
	return q.state.matches
}

// recurrence says when the profile of a request was last asked for.
type recurrence int

const (
	askedNever recurrence = iota
	askedInEarlierMonth
	askedThisMonth
	recurrenceCount
)

func (q *monthlyQuery) countRequests(r recurrence) int {
	switch {
	case r == askedThisMonth:
		return q.count - 1
	case q.isNew == (r == askedNever):
		return 1
	}
	return 0
}

// lifetimeTraffic draws the questions of successive months. A question is asked under every endpoint.
type lifetimeTraffic struct {
	seed                 uint64
	monthlyQuestionCount int
	hasDensePanel        bool
	reference            *referenceCohort
	generator            *synth.Traffic
	queries              []monthlyQuery
	// recurring holds, by the drawn profile's key, the states of each recurring question that has been asked.
	recurring map[string]*[profile.EndpointCount]profileState
}

// drawMonth returns the queries of month in the order of their first occurrence. They are valid until the next call.
func (t *lifetimeTraffic) drawMonth(month int) []monthlyQuery {
	if month%monthsPerYear == 0 { // A generator keeps every first-seen profile, and slows as it exhausts them.
		t.generator = synth.NewTraffic(t.seed<<8 + uint64(month/monthsPerYear))
		t.generator.NamedShares, t.generator.HasDensePanel = lifetimeShares, t.hasDensePanel
	}
	queries, startByKey := t.queries[:0], map[string]int{}
	for range t.monthlyQuestionCount {
		drawn := t.generator.DrawQuery()
		key := drawn.Profile.Key()
		start, isListed := startByKey[key]
		if !isListed {
			start, startByKey[key] = len(queries), len(queries)
			queries = t.appendQueries(queries, drawn, key)
		}
		for index := range profile.EndpointCount {
			queries[start+index].count++
		}
	}
	t.queries = queries
	return queries
}

// appendQueries appends a query without a count for each endpoint of drawn, whose profile is canonical.
func (t *lifetimeTraffic) appendQueries(queries []monthlyQuery, drawn synth.Query, key string) []monthlyQuery {
	states, isKnown := t.recurring[key]
	if !isKnown {
		states = new([profile.EndpointCount]profileState)
	}
	if !isKnown && drawn.Class != synth.ClassFirstSeen {
		t.recurring[key] = states
	}
	for index, endpoint := range profile.Endpoints {
		q := monthlyQuery{profile: drawn.Profile, isNew: !isKnown, reference: t.reference, state: &states[index]}
		q.profile.Endpoint = endpoint
		queries = append(queries, q)
	}
	return queries
}

// networkMatches holds the shares of all patients who match a profile, and who count toward its coarse catalog bound.
type networkMatches struct{ share, coarseShare float64 }

// referenceCohort is a sample of the network's patients.
type referenceCohort struct {
	index        *cohort.Index
	patientCount int
	rowPool      sync.Pool
}

// newReferenceCohort samples about patientCount patients, equally from every region.
func newReferenceCohort(seed uint64, patientCount int, hasDensePanel bool, networkDefinition *definition.Definition) (*referenceCohort, error) {
	const siteCount = 30
	network, err := synth.NewNetwork(synth.Options{SiteCount: siteCount, RegionCount: siteCount, Seed: ^seed, HasDensePanel: hasDensePanel})
	if err != nil {
		return nil, err
	}
	var courses []cohort.Course
	for _, site := range network.Sites {
		site.CaseCount = patientCount / siteCount
		for _, course := range site.ListCourses(0) {
			course.PatientID += site.Name
			courses = append(courses, course)
		}
	}
	source, err := cohort.NewSource(courses, networkDefinition, cohort.NewHasher(studyKey), nil)
	if err != nil {
		return nil, err
	}
	table, _, err := cohort.Build(source, networkDefinition, studyKey, nil)
	if err != nil {
		return nil, err
	}
	return &referenceCohort{index: cohort.NewIndex(table), patientCount: len(table.Pseudonyms), rowPool: sync.Pool{New: func() any { return new([]cohort.Row) }}}, nil
}

func (r *referenceCohort) estimateMatches(p profile.Profile) networkMatches {
	_, coarseCount := r.index.Resolve(profile.Profile{CancerType: p.CancerType, Biomarkers: p.Biomarkers, Endpoint: p.Endpoint})
	matches := networkMatches{coarseShare: float64(coarseCount) / float64(r.patientCount)}
	if query, maxPatientCount := r.index.Resolve(p); maxPatientCount > 0 {
		rows, _ := r.rowPool.Get().(*[]cohort.Row)
		*rows = r.index.Match((*rows)[:0], query)
		matches.share = float64(cohort.CountPatients(*rows)) / float64(r.patientCount)
		r.rowPool.Put(rows)
	}
	return matches
}
