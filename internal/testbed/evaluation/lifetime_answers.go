package evaluation

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// minSharedPatientCount is the number of matches from which the queries of one month and prevalence share their
// drawn outcomes. Drawing those takes longer than a gather.
const minSharedPatientCount = 20_000

// The events of one query.
const (
	eventSecondRound = iota
	eventRefusal
	eventBudgetEscalation
	// eventOutsideLeader is set if both the answer and that of all packets are suggestions, and the leader of the latter is outside the former's set.
	eventOutsideLeader
	eventSuggestion
	eventCount
)

// answerMonth holds the share of a month's queries that have each event.
type answerMonth [eventCount]float64

func (m *answerMonth) computeOutsideLeaderPercent() float64 {
	return 100 * m[eventOutsideLeader] / m[eventSuggestion]
}

// agedNetwork is the whole network in one month. Each site has the points of the simulated site of the nearest size at the
// end of that month, and has paid for a packet with the probability that this site found for its packetClass.
// It never has an earlier packet to replay. Matches are Poisson, and outcomes come from a model.
type agedNetwork struct {
	*withholdingNetwork
	outcomes *model
	seed     uint64
	month    int
	// siteMonths follows sites.
	siteMonths []*siteMonth
	// sharedQueries holds a func() *query for each networkMatches with minSharedPatientCount.
	sharedQueries sync.Map
	patientCount  int
}

func newAgedNetwork(sites []synth.Site, histories []*siteHistory, outcomes *model, seed uint64, month int) *agedNetwork {
	n, grown := &agedNetwork{outcomes: outcomes, seed: seed, month: month}, slices.Clone(sites)
	for index, site := range sites {
		grown[index].CaseCount = int(computeGrownSize(site.CaseCount, month))
		n.siteMonths, n.patientCount = append(n.siteMonths, &findNearestHistory(histories, site.CaseCount).Months[month]), n.patientCount+grown[index].CaseCount
	}
	n.withholdingNetwork = newWithholdingNetwork(&workload{sites: grown, therapies: therapies})
	return n
}

// measureAnswers runs sampleCount gathers for each recurrence, and weights them by its share of queries.
func (n *agedNetwork) measureAnswers(queries []monthlyQuery, sampleCount int) (result answerMonth) {
	totalCount := 0
	for index := range queries {
		totalCount += queries[index].count
	}
	for r := range recurrenceCount {
		counts := make([]float64, len(queries))
		for index := range queries {
			counts[index] = float64(queries[index].countRequests(r))
		}
		cumulativeCounts := accumulate(counts)
		weight := cumulativeCounts[len(queries)-1] / float64(totalCount*sampleCount)
		if weight == 0 {
			continue
		}
		for _, events := range mapInParallel(sampleCount, func(index int) [eventCount]bool {
			random := newRandom(n.seed, "answers", n.month, r, index)
			return n.askQuery(&queries[drawIndex(cumulativeCounts, random)], r, random)
		}) {
			for event, hasOccurred := range events {
				if hasOccurred {
					result[event] += weight
				}
			}
		}
	}
	return result
}

// askQuery compares the answer to asked with that of all packets, with the same sites offline.
func (n *agedNetwork) askQuery(asked *monthlyQuery, r recurrence, random *rand.Rand) (events [eventCount]bool) {
	matches, faults := asked.getNetworkMatches(), make([]fault, len(n.sites))
	q := n.getQuery(matches, random)
	setRandomFaults(faults, offline, offlineProbability, random)
	result := n.runGather(q, n.drawDemand(q, withholding.CountFilters(&asked.profile), random), faults, n.drawBudgets(q, r, matches, random))
	leading := result.decision.ListLeadingSet()
	events[eventSecondRound], events[eventSuggestion] = result.hasSecondRound, result.decision.Status == answer.StatusSuggestion
	events[eventRefusal] = slices.ContainsFunc(result.inputs.Sites, func(site evidence.SiteResult) bool { return site.State == evidence.Refused })
	events[eventBudgetEscalation] = slices.Contains(result.decision.Reasons, document.ReasonBudgetExhausted)
	lacksPacket := events[eventRefusal] || slices.ContainsFunc(result.inputs.Sites, func(site evidence.SiteResult) bool { return site.IsWithheld() })
	if lacksPacket && len(leading) > 0 {
		expected := n.runGather(q, withholding.Demand{}, faults, nil).decision.ListLeadingSet()
		events[eventOutsideLeader] = len(expected) > 0 && !slices.Contains(leading, expected[0])
	}
	return events
}

func (n *agedNetwork) getQuery(matches networkMatches, random *rand.Rand) *query {
	if matches.share*float64(n.patientCount) < minSharedPatientCount {
		return n.drawQuery(matches, random)
	}
	key := matches.roundShares()
	stored, _ := n.sharedQueries.LoadOrStore(key, sync.OnceValue(func() *query { return n.drawQuery(key, newRandom(n.seed, "outcomes", n.month, key)) }))
	getShared, _ := stored.(func() *query)
	return getShared()
}

func (n *agedNetwork) drawQuery(matches networkMatches, random *rand.Rand) *query {
	patientCounts, coarseBounds := make([]int, len(n.sites)), make([]int32, len(n.sites))
	for index, site := range n.sites {
		patientCounts[index], coarseBounds[index] = matches.drawSite(float64(site.CaseCount), random)
	}
	q := n.outcomes.drawQuery(&regime{tau: 0.3, therapyCount: 4 + random.IntN(9)}, patientCounts, random)
	q.coarseBounds = coarseBounds
	return q
}

func (n *agedNetwork) drawBudgets(q *query, r recurrence, matches networkMatches, random *rand.Rand) []siteBudget {
	budgets, isPaid := make([]siteBudget, len(n.sites)), map[evidence.ReleaseID]bool{}
	for index, month := range n.siteMonths {
		budgets[index] = siteBudget{spent: month.Spent, limit: month.Limit, isPaid: isPaid}
		if reply := &q.replies[index]; reply.State == evidence.Included && ledger.ComputeCost(uint64(reply.Packet.PatientCount)) > 0 {
			counts := month.Packets[classifyPacket(r, matches, int(reply.Packet.PatientCount))]
			isPaid[reply.Packet.ReleaseID] = random.IntN(max(counts.RequestCount, 1)) < counts.PaidCount
		}
	}
	return budgets
}

// findNearestHistory returns the one of histories whose size has the ratio nearest to 1 with patientCount.
func findNearestHistory(histories []*siteHistory, patientCount int) *siteHistory {
	getDistance := func(history *siteHistory) float64 {
		return math.Abs(math.Log(float64(history.PatientCount) / float64(patientCount)))
	}
	return slices.MinFunc(histories, func(a, b *siteHistory) int { return cmp.Compare(getDistance(a), getDistance(b)) })
}
