package evaluation

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// outcomeIntervalFactor times as many queries as LifetimeOptions.SampleInterval have one gather with outcomes, which takes far longer.
const outcomeIntervalFactor = 25

// The events of one query.
const (
	eventSecondRound = iota
	eventRefusal
	eventRareRefusal
	eventBudgetEscalation
	// The gathers with outcomes are too few to compare months. Their first two events are set only if the gather without outcomes lacks them.
	eventFurtherSecondRound
	eventFurtherEscalation
	// eventOutsideLeader is set if both the answer and that of all packets are suggestions, and the leader of the latter is outside the former's set.
	eventOutsideLeader
	eventCount
)

// answerMonth holds the share of a month's queries that have each event.
type answerMonth [eventCount]float64

func (m *answerMonth) addEvents(events [eventCount]bool, weight float64) {
	for event, hasOccurred := range events {
		if hasOccurred {
			m[event] += weight
		}
	}
}

// agingNetwork runs the gathers of all sites for a sample of the profiles, month after month. Each payment is charged
// as often as its profile stands for others, so the sites' budgets follow from the requests that they really get.
type agingNetwork struct {
	sites     []synth.Site
	histories []*siteHistory
	outcomes  *model
	// sampleInterval is LifetimeOptions.SampleInterval.
	sampleInterval int
	random         *rand.Rand
	// budgets follows sites. See sitesPerBudget.
	budgets []*sharedBudget
	// counted is the buffer of askProfile.
	counted *query

	// The remaining fields are those of the current month.
	month int
	// withOutcomes and withoutOutcomes differ in that the latter has no therapies, so it decides only the coverage.
	withOutcomes, withoutOutcomes *withholdingNetwork
	// paidShares follows sites, and holds the results of interpolatePaidShares.
	paidShares []paidShares
	result     answerMonth
}

// newAgingNetwork takes histories in ascending order of size.
func newAgingNetwork(sites []synth.Site, histories []*siteHistory, outcomes *model, seed uint64, sampleInterval int) *agingNetwork {
	return &agingNetwork{
		sites: sites, histories: histories, outcomes: outcomes, sampleInterval: sampleInterval,
		random: newRandom(seed, "answers"), budgets: newSharedBudgets(sites),
		counted: &query{profile: stratifiedProfile, replies: make([]evidence.Reply, len(sites)), coarseBounds: make([]int32, len(sites))},
	}
}

// runMonth must get the months in order.
func (n *agingNetwork) runMonth(month int, queries []monthlyQuery) answerMonth {
	n.startMonth(month)
	totalCount := 0
	for index := range queries {
		q := &queries[index]
		totalCount += q.count
		if q.isNew {
			q.state.sample = n.drawSample(q)
		}
		if q.state.sample != nil {
			n.askProfile(q.state.sample, q.count)
		}
	}
	for event := range n.result {
		n.result[event] /= float64(totalCount)
	}
	return n.result
}

func (n *agingNetwork) startMonth(month int) {
	grown := slices.Clone(n.sites)
	n.month, n.result, n.paidShares = month, answerMonth{}, n.paidShares[:0]
	for _, budget := range n.budgets {
		budget.limit = 0
	}
	for index, site := range n.sites {
		grown[index].CaseCount = int(computeGrownSize(site.CaseCount, month))
		n.budgets[index].limit += computeDefaultLimit(grown[index].CaseCount)
		n.paidShares = append(n.paidShares, interpolatePaidShares(n.histories, site.CaseCount, month))
	}
	n.withOutcomes, n.withoutOutcomes = newWithholdingNetwork(&workload{sites: grown, therapies: therapies}), newWithholdingNetwork(&workload{sites: grown})
}

// drawSample selects a new profile with a probability in proportion to its requests, and otherwise returns nil.
func (n *agingNetwork) drawSample(q *monthlyQuery) *sampledProfile {
	weight := max(float64(n.sampleInterval)/float64(q.count), 1)
	if n.random.Float64()*weight >= 1 || q.getNetworkMatches().share == 0 {
		return nil
	}
	return &sampledProfile{
		weight: weight, matches: q.getNetworkMatches(), filterCount: withholding.CountFilters(&q.profile),
		floor: int32(q.profile.GetMinFloor()), holdings: make([]holding, len(n.sites)),
	}
}

// askProfile runs the requests 1, 2, 3, 5, 9 and so on of a month. Each stands for those up to the next one.
func (n *agingNetwork) askProfile(p *sampledProfile, requestCount int) {
	q := n.counted
	p.advanceToMonth(n.month, n.sites, n.paidShares, n.random, q)
	for doneCount := 0; doneCount < requestCount && slices.ContainsFunc(p.holdings, holding.needsPayment); doneCount += max(doneCount, 1) {
		weight := p.weight * float64(min(max(doneCount, 1), requestCount-doneCount))
		demand, faults := n.withoutOutcomes.drawDemand(q, p.filterCount, n.random), make([]fault, len(n.sites))
		setRandomFaults(faults, offline, offlineProbability, n.random)
		// The gather with outcomes comes first, because the other one pays.
		var withOutcomes [eventCount]bool
		outcomeWeight := max(weight, float64(outcomeIntervalFactor*n.sampleInterval))
		if n.random.Float64()*outcomeWeight < weight {
			withOutcomes = n.askWithOutcomes(p, q, demand, faults)
		}
		events := listEvents(q, n.withoutOutcomes.runGather(q, demand, faults, n.newReplyChooser(p, q, true)))
		n.result.addEvents(events, weight)
		n.result.addEvents([eventCount]bool{
			eventFurtherSecondRound: withOutcomes[eventSecondRound] && !events[eventSecondRound],
			eventFurtherEscalation:  withOutcomes[eventBudgetEscalation] && !events[eventBudgetEscalation],
			eventOutsideLeader:      withOutcomes[eventOutsideLeader],
		}, outcomeWeight)
	}
}

// listSpentPercents returns the share of its limit that the site nearest in size to each of n.histories has spent.
func (n *agingNetwork) listSpentPercents() (percents []float64) {
	for _, history := range n.histories {
		nearest := slices.MinFunc(n.sites, func(a, b synth.Site) int {
			return cmp.Compare(computeSizeDistance(a.CaseCount, history.PatientCount), computeSizeDistance(b.CaseCount, history.PatientCount))
		})
		budget := n.budgets[slices.IndexFunc(n.sites, func(site synth.Site) bool { return site.Name == nearest.Name })]
		percents = append(percents, 100*budget.spent/float64(budget.limit))
	}
	return percents
}

func computeSizeDistance(patientCount, otherCount int) float64 {
	return math.Abs(math.Log(float64(patientCount) / float64(otherCount)))
}

// askWithOutcomes runs a gather that charges nothing, and compares its answer with that of all packets.
func (n *agingNetwork) askWithOutcomes(p *sampledProfile, counted *query, demand withholding.Demand, faults []fault) [eventCount]bool {
	patientCounts := make([]int, len(n.sites))
	for index := range patientCounts {
		patientCounts[index] = int(counted.replies[index].Packet.PatientCount)
	}
	q := n.outcomes.drawQuery(&regime{tau: 0.3, therapyCount: 4 + n.random.IntN(9)}, patientCounts, n.random)
	q.coarseBounds = counted.coarseBounds
	result := n.withOutcomes.runGather(q, demand, faults, n.newReplyChooser(p, q, false))
	events := listEvents(q, result)
	if leading := result.decision.LeadingSet; len(leading) > 0 {
		expected := n.withOutcomes.runUnspentGather(q, withholding.Demand{}, faults).decision.LeadingSet
		events[eventOutsideLeader] = len(expected) > 0 && !slices.Contains(leading, expected[0])
	}
	return events
}

func listEvents(q *query, result withholdingGather) (events [eventCount]bool) {
	patientCount := 0
	for index := range q.replies {
		patientCount += int(q.replies[index].Packet.PatientCount)
	}
	events[eventSecondRound] = result.hasSecondRound
	events[eventRefusal] = slices.ContainsFunc(result.inputs.Sites, func(site evidence.SiteResult) bool { return site.State == evidence.Refused })
	events[eventRareRefusal] = events[eventRefusal] && patientCount < withholding.RarePatientCount
	events[eventBudgetEscalation] = slices.Contains(result.decision.Reasons, answer.ReasonBudgetExhausted)
	return events
}

// newReplyChooser returns the sites of one gather of q, which has the packets of p.
func (n *agingNetwork) newReplyChooser(p *sampledProfile, q *query, isCharged bool) replyChooser {
	return func(index int, demand withholding.Demand) *evidence.Reply {
		held, budget, complete := &p.holdings[index], n.budgets[index], &q.replies[index]
		if !held.needsPayment() {
			return complete
		}
		site := newUnspentSite(int(held.patientCount), n.withOutcomes.sites[index].CaseCount, q.coarseBounds[index])
		site.Spent, site.Limit, site.HasPaidPacket = uint64(math.Round(budget.spent)), budget.limit, func() bool { return held.paidCount > 0 }
		action, substitute := demand.ChooseAction(&site)
		switch action {
		case withholding.ActionSend:
			if isCharged {
				held.paidCount, budget.spent = held.patientCount, budget.spent+p.weight*float64(site.Cost)
			}
			return complete
		case withholding.ActionReplay:
			return newOutdatedReply(complete, held.paidCount, n.random)
		}
		return new(substitute)
	}
}

// newOutdatedReply returns complete with patientCount of its patients, and without its comparisons within strata.
func newOutdatedReply(complete *evidence.Reply, patientCount int32, random *rand.Rand) *evidence.Reply {
	current := &complete.Packet
	counts := slices.Concat(current.Responders, current.NonResponders)
	for remainingCount := current.PatientCount; remainingCount > patientCount && len(counts) > 0; remainingCount-- {
		index := 0
		for position := random.Int32N(remainingCount); position >= counts[index]; index++ {
			position -= counts[index]
		}
		counts[index]--
	}
	return &evidence.Reply{State: evidence.Included, Packet: evidence.Packet{
		PatientCount: patientCount, Responders: counts[:len(counts)/2], NonResponders: counts[len(counts)/2:],
		UnsentBound: computeBound(current) - patientCount,
	}}
}
