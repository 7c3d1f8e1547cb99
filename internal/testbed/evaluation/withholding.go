package evaluation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// The targets of the withholding study, in percent.
const (
	maxSecondRoundPercent   = 0.3
	maxOutsideLeaderPercent = 0.1
)

// smallSiteCaseCount is the size below which a site of the inverted network has opposite outcomes.
const smallSiteCaseCount = 10_000

// withholdingNetwork is a workload in which no site has paid for any packet, so that sites withhold the most that an entry allows.
type withholdingNetwork struct {
	*workload
	summary *withholding.Network
	// regionIndexes follows sites.
	regionIndexes []int
	regionCount   int
}

func newWithholdingNetwork(w *workload) *withholdingNetwork {
	n := &withholdingNetwork{workload: w}
	var totalBounds []int32
	var regions []string
	for _, site := range w.sites {
		if !slices.Contains(regions, site.Region) {
			regions = append(regions, site.Region)
		}
		n.regionIndexes, totalBounds = append(n.regionIndexes, slices.Index(regions, site.Region)), append(totalBounds, evidence.RoundUpToBound(site.CaseCount))
	}
	n.regionCount, n.summary = len(regions), withholding.NewNetwork(totalBounds)
	return n
}

// drawDemand returns the demand of a random entry. filterCount is the result of withholding.CountFilters.
func (n *withholdingNetwork) drawDemand(q *query, filterCount int, random *rand.Rand) withholding.Demand {
	var samples []withholding.Sample
	entryRegion := random.IntN(n.regionCount)
	for index, site := range n.sites {
		if (n.regionIndexes[index]+entryRegion)%n.regionCount < regionsPerEntry {
			samples = append(samples, withholding.Sample{TotalBound: evidence.RoundUpToBound(site.CaseCount), CoarseBound: q.coarseBounds[index]})
		}
	}
	return n.summary.StateDemand(samples, filterCount)
}

// withholdingGather is the result of one query, in which no paused site returns.
type withholdingGather struct {
	inputs   *answer.Inputs
	decision *answer.Decision
	// isWaiting is set if the closing rule waits for a paused site, and canOmitStragglers if the first round can end early.
	hasSecondRound, isWaiting, canOmitStragglers bool
}

// replyChooser returns what the site at index sends under demand.
type replyChooser func(index int, demand withholding.Demand) *evidence.Reply

// runUnspentGather is runGather for sites that have paid for no packet and have no limit.
func (n *withholdingNetwork) runUnspentGather(q *query, demand withholding.Demand, faults []fault) withholdingGather {
	return n.runGather(q, demand, faults, func(index int, demand withholding.Demand) *evidence.Reply {
		complete := &q.replies[index]
		if complete.State != evidence.Included {
			return complete
		}
		site := newUnspentSite(int(complete.Packet.PatientCount), n.sites[index].CaseCount, q.coarseBounds[index])
		if action, substitute := demand.ChooseAction(&site); action != withholding.ActionSend {
			return new(substitute)
		}
		return complete
	})
}

func (n *withholdingNetwork) runGather(q *query, demand withholding.Demand, faults []fault, chooseReply replyChooser) withholdingGather {
	var absentBound, totalBound int64
	for index, site := range n.sites {
		bound := int64(evidence.RoundUpToBound(site.CaseCount))
		totalBound += bound
		if faults[index] == offline {
			absentBound += bound
		}
	}
	demand = demand.AllowForAbsence(absentBound, totalBound)
	inputs := n.newInputs(q, answer.MethodVersion)
	g := gather.New(inputs, func(_, index int) int32 { return computeBound(&q.replies[index].Packet) })
	askSite := func(index int, demand withholding.Demand) {
		reply := *chooseReply(index, demand)
		demand.SetRetry(&reply)
		g.Merge(index, &reply)
	}
	for index := range n.sites {
		switch faults[index] {
		case noFault:
			askSite(index, demand)
		case offline:
			g.SetMissing(index, evidence.ReasonOffline)
		}
	}
	var result withholdingGather
	for isFirstRound := true; ; isFirstRound = false {
		decision, closedBy := g.TryClose(false)
		result.isWaiting, result.canOmitStragglers = closedBy == "", isFirstRound && g.CanOmitStragglers(decision, closedBy)
		nextDemands := make([]withholding.Demand, 1)
		requestIndexes := g.ReviseWithheld(nextDemands)
		if len(requestIndexes) == 0 {
			result.decision, _ = g.TryClose(true)
			result.inputs = g.GetDecidedInputs()
			return result
		}
		for _, index := range requestIndexes {
			askSite(index, nextDemands[0])
		}
		result.hasSecondRound = true
	}
}

// withholdingScore sums gathers.
type withholdingScore struct {
	// Shares of all queries.
	withheld, secondRound, waiting, slow, earlyClose, otherStatus average
	// Shares of the answers with figures, and of the suggestions.
	flagged, outsideLeader average
	// Means by query.
	withheldShare, packetCount, pointCount average
}

// addGather compares result with the decision on all packets of q.
func (s *withholdingScore) addGather(result withholdingGather, q *query) {
	var patientCount, withheldCount, packetCount, pointCount float64
	for index := range result.inputs.Sites {
		site, count := &result.inputs.Sites[index], q.replies[index].Packet.PatientCount
		patientCount += float64(count)
		if site.IsWithheld() {
			withheldCount += float64(count)
		} else if site.State == evidence.Included {
			packetCount, pointCount = packetCount+1, pointCount+float64(ledger.ComputeCost(uint64(count)))
		}
	}
	s.withheld.addEvent(withheldCount > 0)
	s.withheldShare.add(withheldCount / max(patientCount, 1))
	s.packetCount.add(packetCount)
	s.pointCount.add(pointCount)
	s.secondRound.addEvent(result.hasSecondRound)
	s.waiting.addEvent(result.isWaiting)
	s.slow.addEvent(result.hasSecondRound || result.isWaiting)
	s.earlyClose.addEvent(result.canOmitStragglers)
	leading, expected := result.decision.LeadingSet, q.allSites.LeadingSet
	s.otherStatus.addEvent(result.decision.Status != q.allSites.Status)
	if result.decision.HasFigures() {
		s.flagged.addEvent(result.decision.MissingCouldChangeTop)
	}
	if len(leading) > 0 && len(expected) > 0 {
		s.outsideLeader.addEvent(!slices.Contains(leading, expected[0]))
	}
}

var withholdingHeader = []string{
	"rule", "answers with a withheld packet", "patients withheld", "packets", "points", "second round trip", "waits for a late site", "either",
	"can close early", "flagged", "other status than all packets", "their leader is outside the set",
}

func (s *withholdingScore) formatRow(name string) []string {
	return []string{
		name, s.withheld.formatPercent(1), s.withheldShare.formatPercent(2), s.packetCount.formatMean(), s.pointCount.formatMean(),
		s.secondRound.formatPercent(3), s.waiting.formatPercent(3), s.slow.formatPercent(3), s.earlyClose.formatPercent(1),
		s.flagged.formatPercent(2), s.otherStatus.formatPercent(3), s.outsideLeader.formatPercent(3),
	}
}

// scoreTraffic gives both rules the same faults.
func (n *withholdingNetwork) scoreTraffic(sc *scenario, mayWithhold bool, options *Options) *withholdingScore {
	const batchSize = 1000 // A gather holds the replies of every site.
	score := &withholdingScore{}
	for start := 0; start < options.QueryCount; start += batchSize {
		getQuery := func(offset int) *query { return n.traffic[(start+offset)%len(n.traffic)] }
		for offset, result := range mapInParallel(min(batchSize, options.QueryCount-start), func(offset int) withholdingGather {
			random, faults := newRandom(options.Seed, sc.name, start+offset), make([]fault, len(n.sites))
			sc.setFaults(faults, n.sites, random)
			var demand withholding.Demand
			if mayWithhold {
				demand = n.drawDemand(getQuery(offset), withholding.CountFilters(&getQuery(offset).profile), random)
			}
			return n.runUnspentGather(getQuery(offset), demand, faults)
		}) {
			score.addGather(result, getQuery(offset))
		}
	}
	return score
}

// measureRateShifts returns the sorted differences, in points, of the ranked rates before their offset from those of all packets.
func (n *withholdingNetwork) measureRateShifts(seed uint64) []float64 {
	return slices.Sorted(slices.Values(slices.Concat(mapInParallel(len(n.traffic), func(index int) (shifts []float64) {
		q := n.traffic[index]
		result := n.runUnspentGather(q, n.drawDemand(q, withholding.CountFilters(&q.profile), newRandom(seed, "rates", index)), make([]fault, len(n.sites)))
		if !slices.ContainsFunc(result.inputs.Sites, func(site evidence.SiteResult) bool { return site.IsWithheld() }) {
			return nil
		}
		actual, expected := poolTherapies(result.inputs), poolTherapies(n.newInputs(q, answer.MethodVersion))
		for therapy := range actual {
			if slices.ContainsFunc(result.decision.Frozen.Ranking, func(row answer.Row) bool { return row.Therapy == result.inputs.Therapies[therapy].Name }) {
				shifts = append(shifts, 100*(actual[therapy].Rate-expected[therapy].Rate))
			}
		}
		return shifts
	})...)))
}

// listDistinctQueries returns the queries in the order of their first occurrence.
func (w *workload) listDistinctQueries() (distinct []*query) {
	isListed := map[*query]bool{}
	for _, q := range w.traffic {
		if !isListed[q] {
			distinct, isListed[q] = append(distinct, q), true
		}
	}
	return distinct
}

// invertSmallSites swaps the successes and failures of every site below smallSiteCaseCount.
func (w *workload) invertSmallSites() {
	distinct := w.listDistinctQueries()
	invertPacket := func(packet *evidence.Packet) {
		packet.Responders, packet.NonResponders = packet.NonResponders, packet.Responders
		for therapy := range packet.Excess {
			packet.Excess[therapy] *= -1
		}
	}
	for _, q := range distinct {
		for index, site := range w.sites {
			if packet := &q.replies[index].Packet; site.CaseCount < smallSiteCaseCount {
				invertPacket(packet)
				for block := range packet.Blocks {
					invertPacket(&packet.Blocks[block].Packet)
				}
			}
		}
	}
	w.decideWithAllSites(distinct)
}

func runWithholdingStudy(options *Options, report *Report) error {
	network, err := options.newNetwork(options.SiteCount)
	if err != nil {
		return err
	}
	w, err := newCohortWorkload(network, definition.DefaultDefinition(), options.Seed, min(options.QueryCount/queriesPerDraw, maxDrawCount))
	if err == nil {
		newWithholdingNetwork(w).addResults(options, report)
	}
	return err
}

// addResults ends with the outcomes of the small sites inverted.
func (n *withholdingNetwork) addResults(options *Options, report *Report) {
	noFaults := scenario{"no fault", func([]fault, []synth.Site, *rand.Rand) {}}
	table := report.addTable("Withheld packets in a network that has paid for none", withholdingHeader...)
	addRow := func(name string, sc *scenario, mayWithhold bool) *withholdingScore {
		score := n.scoreTraffic(sc, mayWithhold, options)
		table.addRow(score.formatRow(name + ", " + sc.name)...)
		return score
	}
	addRow("send all", &standardScenario, false)
	score := addRow("withhold", &standardScenario, true)
	report.requireAtMost("queries with a second round trip, %", score.secondRound.computePercent(), maxSecondRoundPercent)

	rates := report.addTable("Ranked rates minus those of all packets, in points, in answers with a withheld packet", "small sites", "rates", "mean", "mean distance", "1st percentile", "99th percentile")
	for _, name := range []string{"as generated", "with opposite outcomes"} {
		if name != "as generated" {
			n.invertSmallSites()
		}
		score = addRow("withhold, small sites "+name, &noFaults, true)
		report.requireAtMost("small sites "+name+": the leader of all packets is outside the set, %", score.outsideLeader.computePercent(), maxOutsideLeaderPercent)
		if shifts := n.measureRateShifts(options.Seed); len(shifts) > 0 {
			var distance average
			for _, shift := range shifts {
				distance.add(math.Abs(shift))
			}
			formatPoints := func(points float64) string { return fmt.Sprintf("%.3f", points) }
			rates.addRow(name, fmt.Sprint(len(shifts)), formatPoints(computeMean(shifts)), formatPoints(distance.sum/float64(distance.count)),
				formatPoints(shifts[len(shifts)/100]), formatPoints(shifts[len(shifts)*99/100]))
		}
	}
}
