package evaluation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/withholding"
)

var unsentNetworkCount = flag.Int("unsent-networks", 2500, "the number of networks of TestUnsentEvidenceChangesNoAnswerSilently")

// budgetGather is one query of a budgetNetwork, on its own copy of the sites.
type budgetGather struct {
	*gather.Gather
	sites []budgetSite
	// record is nil if the entry gives 503.
	record *answer.Record
	// conditions follows sites. hasSentPacket holds the indexes of those that have.
	conditions    []siteCondition
	hasSentPacket map[int]bool
	requestCount  int
}

// siteCondition says when a site replies.
type siteCondition int

const (
	conditionPrompt siteCondition = iota
	// A late site replies if the entry waits for it, and a shed one if the entry would otherwise give 503.
	conditionLate
	conditionShed
	conditionSilent
	conditionOffline
)

var missingReasons = [...]evidence.Reason{evidence.ReasonLate, evidence.ReasonLate, evidence.ReasonShed, evidence.ReasonLate, evidence.ReasonOffline}

func (n *budgetNetwork) startGather(conditions []siteCondition) *budgetGather {
	inputs := n.inputs
	inputs.Sites = make([]evidence.SiteResult, len(n.sites))
	for index := range inputs.Sites {
		inputs.Sites[index].Name = fmt.Sprintf("site-%03d", index)
	}
	g := &budgetGather{sites: slices.Clone(n.sites), conditions: conditions, hasSentPacket: map[int]bool{}, Gather: gather.New(&inputs, func(_, index int) int32 {
		return computeBound(&n.sites[index].getCompleteReply().Packet)
	})}
	g.DuplicatesBySite, g.AreExactCopies = n.duplicatesBySite, func(int, int) bool { return true }
	return g
}

// decideWithAllEvidence returns the record of sites without limits.
func (n *budgetNetwork) decideWithAllEvidence() *answer.Record {
	g := n.startGather(nil)
	for index := range n.sites {
		g.Merge(index, n.sites[index].getCompleteReply())
	}
	_, closedBy := g.TryClose(true)
	return g.NewRecord(closedBy)
}

// drawDemand returns the demand of an entry that holds the catalogs of some sites.
func (n *budgetNetwork) drawDemand(random *rand.Rand) withholding.Demand {
	var totalBounds []int32
	var samples []withholding.Sample
	heldShare := drawLogUniform(0.1, 2, random)
	for _, site := range n.sites {
		totalBounds = append(totalBounds, site.totalBound)
		if random.Float64() < heldShare {
			samples = append(samples, withholding.Sample{TotalBound: site.totalBound, CoarseBound: site.coarseBound})
		}
	}
	demand := withholding.NewNetwork(totalBounds).StateDemand(samples, random.IntN(2))
	demand.Sections = withholding.ListNeededSections(n.inputs.Profile.Endpoint, n.inputs.PatientBlock)
	return demand
}

// run applies the closing rule as an entry does. The slow sites reply one at a time, in random order, for as long as it needs them.
func (g *budgetGather) run(demand withholding.Demand, random *rand.Rand) {
	demands := slices.Repeat([]withholding.Demand{demand}, len(g.sites))
	var queues [conditionOffline + 1][]int
	mergeNextReply := func(condition siteCondition) {
		index := queues[condition][0]
		reply := g.sites[index].answerRequest(demands[index])
		demands[index].SetRetry(reply)
		g.hasSentPacket[index] = g.hasSentPacket[index] || reply.State == evidence.Included
		g.Merge(index, reply)
		queues[condition] = queues[condition][1:]
	}
	sendRequests := func(indexes []int) {
		for _, index := range indexes {
			condition := g.conditions[index]
			g.SetMissing(index, missingReasons[condition])
			queues[condition] = slices.Insert(queues[condition], random.IntN(len(queues[condition])+1), index)
		}
		for len(queues[conditionPrompt]) > 0 {
			mergeNextReply(conditionPrompt)
		}
	}
	sendRequests(random.Perm(len(g.sites)))
	for {
		decision, closedBy := g.TryClose(len(queues[conditionLate]) == 0)
		nextDemands := []withholding.Demand{demand}
		switch indexes := g.ReviseWithheld(nextDemands); {
		case len(indexes) > 0:
			g.requestCount++
			for _, index := range indexes {
				demands[index] = nextDemands[0]
			}
			sendRequests(indexes)
		case closedBy == "":
			mergeNextReply(conditionLate)
		case !decision.ShedCouldChangeResult:
			g.record = g.NewRecord(closedBy)
			return
		case len(queues[conditionShed]) == 0:
			return
		default:
			mergeNextReply(conditionShed)
		}
	}
}

// unsentVerdict is what one gather shows.
type unsentVerdict struct {
	verdict
	isRare, hasSecondRound bool
	// violations holds the broken rules that allow no exception.
	violations []string
}

func (v *unsentVerdict) requireThat(holds bool, rule string) {
	if !holds {
		v.violations = append(v.violations, rule)
	}
}

func hasUnsentReason(decision *answer.Decision) bool {
	return slices.ContainsFunc(decision.Reasons, func(reason string) bool {
		return reason == answer.ReasonSiteCoverage || reason == answer.ReasonEvidenceCoverage || reason == answer.ReasonDecisiveSiteMissing
	})
}

// checkAccounts compares the recorded sites of g with what they hold.
func (v *unsentVerdict) checkAccounts(n *budgetNetwork, g *budgetGather, complete *answer.Record) {
	var patientCount, holderCount, sentCount int32
	for _, packet := range evidence.ListPackets(complete.Inputs.Sites) {
		patientCount, holderCount = patientCount+packet.PatientCount, holderCount+1
	}
	v.isRare = patientCount < withholding.RarePatientCount
	sites := g.record.Inputs.Sites
	for index := range sites {
		site, held := &sites[index], &n.sites[index]
		sentCount += site.GetAccount().SentCount
		for _, other := range n.duplicatesBySite[index] {
			v.requireThat(site.State != evidence.Included || sites[other].State != evidence.Included, "duplicates count once")
		}
		v.requireThat(!g.hasSentPacket[index] || site.State == evidence.Included || site.Reason == evidence.ReasonDuplicate, "no packet is discarded")
		isBounded := site.Reason == evidence.ReasonDuplicate || !held.isHolder() || site.GetMaxPatientCount() >= held.current.PatientCount
		v.requireThat(isBounded, "no bound is too low")
		// The review takes each unpaid packet to have the fewest patients that its bound allows, which is at least 5/8 of them.
		spendsReserve := g.sites[index].spent > max(held.spent, budgetLimit*95/100)
		v.requireThat(!spendsReserve || 5*patientCount < 8*withholding.RarePatientCount || int(holderCount) < len(sites)/4, "only a rare profile spends a reserve")
		v.requireThat(!site.IsWithheld() || !v.isRare, "a rare profile has no withheld packet")
	}
	v.requireThat(g.record.Decision.EvidenceCoverage*float64(patientCount) <= float64(sentCount)+1e-6, "the coverage is not overstated")
}

// canEverySitePay reports whether the sites have the points for all of a common profile's evidence.
func (n *budgetNetwork) canEverySitePay() bool {
	const maxCost = 20
	return !slices.ContainsFunc(n.sites, func(site budgetSite) bool {
		return site.spent+maxCost > budgetLimit*95/100 || site.requesterSpent+maxCost > requesterLimit
	})
}

func (n *budgetNetwork) judgeGather(complete *answer.Record, random *rand.Rand) (v unsentVerdict) {
	conditions, promptConditions := make([]siteCondition, len(n.sites)), make([]siteCondition, len(n.sites))
	slowShare, offlineShare := []float64{0, 0.03, 0.3}[random.IntN(3)], 0.04*float64(random.IntN(2))
	for index := range conditions {
		// Duplicates are few, so their conditions are drawn more often.
		if factor := float64(1 + 5*len(n.duplicatesBySite[index])); random.Float64() < factor*offlineShare {
			conditions[index] = conditionSilent + siteCondition(random.IntN(2))
			promptConditions[index] = conditions[index]
		} else if random.Float64() < factor*slowShare {
			conditions[index] = conditionLate + siteCondition(random.IntN(2))
		}
	}
	g, demand := n.startGather(conditions), n.drawDemand(random)
	g.run(demand, random)
	if g.record == nil {
		return unsentVerdict{violations: []string{"a gather in which every awaited site replies has an answer"}}
	}
	decision := g.record.Decision
	v.verdict, v.hasSecondRound = newVerdict(decision, complete.Decision), g.requestCount > 0
	v.checkAccounts(n, g, complete)
	v.requireThat(answer.Verify(g.record.AnswerJSON(), g.record.PacketsJSON()) == nil, "the answer follows from its packets")
	if decision.HasFigures() {
		return v
	}
	v.requireThat(hasUnsentReason(decision) || !complete.Decision.HasFigures(), "an escalation names the unsent evidence that caused it")
	v.requireThat(!complete.Decision.HasFigures() || offlineShare > 0 || !n.canEverySitePay(), "sites that can pay cause no escalation")
	prompt := n.startGather(promptConditions)
	prompt.run(demand, random)
	v.isNeedless = prompt.record.Decision.HasFigures()
	return v
}

// Each answer agrees with that of all evidence, has the flag, or escalates with the true cause.
func TestUnsentEvidenceChangesNoAnswerSilently(t *testing.T) {
	t.Parallel()
	var silent, rareSilent, needless, flagged, secondRound, withFigures average
	for index, verdicts := range mapInParallel(*unsentNetworkCount, func(index int) (verdicts []unsentVerdict) {
		random := newRandom(1, "unsent", index)
		n := drawBudgetNetwork(random)
		complete := n.decideWithAllEvidence()
		for range 4 {
			verdicts = append(verdicts, n.judgeGather(complete, random))
		}
		return verdicts
	}) {
		for _, v := range verdicts {
			isSilent := v.hasFigures && v.isChanged() && !v.isFlagged
			if len(v.violations) > 0 {
				t.Errorf("network %d breaks the rules %q", index, slices.Compact(v.violations))
			} else if isSilent || v.isNeedless {
				t.Logf("network %d has an exception: %+v", index, v)
			}
			silent.addEvent(isSilent)
			rareSilent.addEvent(isSilent && v.isRare)
			needless.addEvent(v.isNeedless)
			flagged.addEvent(v.isFlagged)
			secondRound.addEvent(v.hasSecondRound)
			withFigures.addEvent(v.hasFigures)
		}
	}
	t.Logf("with figures %s, flagged %s, further requests %s", withFigures.formatPercent(1), flagged.formatPercent(1), secondRound.formatPercent(1))
	requireWithin(t, "answers that differ without the flag, %", silent.computePercent(), 0, 0.01)
	requireWithin(t, "those of a rare profile", rareSilent.sum, 0, 0)
	requireWithin(t, "answers that lack figures because a site was slow, %", needless.computePercent(), 0, 0.01)
	requireWithin(t, "answers with figures, %", withFigures.computePercent(), 50, 100)
	requireWithin(t, "flagged answers, %", flagged.computePercent(), 0, 30)
}
