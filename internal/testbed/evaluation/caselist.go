package evaluation

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"strconv"

	"gonum.org/v1/gonum/floats"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
	"tolvera.example/oncopool/internal/method/profile"
)

// The observer of this file knows which of the site's courses each packet counts, but not the outcomes of the target's
// therapy. It compares answers with and without the target, and applies Bayes' rule to all their rates and selections jointly.
// It is told the exact effect of every other difference between two answers, which overstates what a real one knows.
const (
	dayCount           = 365
	offlineProbability = 0.02
	// maxAnswerCount bounds the distinct answers to a profile that count the target. The few that lack it limit the inference.
	maxAnswerCount = 64
	// isolatingRatio is the likelihood ratio from which an outcome counts as isolated.
	isolatingRatio = 10
)

// comparison is a way to obtain answers with and without the target.
type comparison struct {
	name string
	// maxIsolatedPercent is the target for the default figures.
	maxIsolatedPercent float64
	isImport           bool
	// drawOutages returns the offline sites of each query.
	drawOutages func(t *target, siteCount int, seed uint64) [][]int
}

var outageComparison = comparison{"across one outage", 7, false, func(t *target, _ int, _ uint64) [][]int { return [][]int{nil, {t.site}} }}

var comparisons = []comparison{
	{"across an import", 7, true, func(*target, int, uint64) [][]int { return [][]int{nil} }},
	outageComparison,
	{"over a year", 25, false, drawDailyOutages},
}

func drawDailyOutages(t *target, siteCount int, seed uint64) [][]int {
	outages, random := make([][]int, dayCount), newRandom(seed, "outages", t.site, t.course.PatientID)
	for day := range outages {
		for site := range siteCount {
			if random.Float64() < offlineProbability {
				outages[day] = append(outages[day], site)
			}
		}
	}
	return outages
}

// rowSeries holds one therapy's distinct rows in the answers to one exposure.
type rowSeries struct {
	with, without []answerView
	courseMask    uint
	// slope is the rise of the exact rate per success among the courses of courseMask.
	slope float64
	// isOfSelections marks the views of the target's therapy that have a selection, with or without a row.
	isOfSelections bool
	// therapy is that of the exposure, if isOfSelections is set.
	therapy int
	// likelihood, unless nil, takes the place of the views.
	likelihood func(shift float64) float64
}

func (s *rowSeries) addView(view answerView, hasTarget bool) {
	if hasTarget {
		s.with = append(s.with, view)
	} else {
		s.without = append(s.without, view)
	}
}

// collectRowSeries asks for each exposure of t under each outage. It also returns the mean rate of the target's therapy.
func collectRowSeries(n *policyNetwork, t *target, outages [][]int, isImport bool) (series []rowSeries, priorRate float64) {
	var prior average
	type rowKey struct {
		therapy   int
		offsetKey uint64
		block     string
	}
	isSeen := map[rowKey]bool{}
	// isNewRow is false for the same packets, which give the same offset.
	isNewRow := func(key rowKey) (isNew bool) {
		isNew, isSeen[key] = !isSeen[key], true
		return isNew
	}
	for _, e := range n.listQueries(t) {
		inputs := n.askSites(e.profile)
		inputs.Sites[t.site].Reply = evidence.Reply{State: evidence.Included, Packet: e.packet}
		fit := inspect.Fit(summarizeInputs(inputs))
		if inputs.PatientBlock != "" && !fit.IsForOwnType { // The answers are those of the query without that type.
			continue
		}
		complete, estimates := slices.Clone(inputs.Sites), fit.Estimates
		prior.add(estimates[e.therapy].Rate)
		addSuccess(&inputs.Sites[t.site].Packet, e.therapy, n.findOwnBlock(t, e.profile))
		byTherapy := make([]rowSeries, len(estimates))
		for therapy, raised := range poolTherapies(inputs) {
			byTherapy[therapy] = rowSeries{courseMask: e.courseMask, slope: raised.Rate - estimates[therapy].Rate}
		}
		selections := rowSeries{courseMask: e.courseMask, slope: byTherapy[e.therapy].slope, isOfSelections: true, therapy: e.therapy}
		// addAnswer returns false if inputs have no new row of the target's therapy.
		addAnswer := func(hasTarget bool) bool {
			keys := inspect.ComputeOffsetKeys(evidence.ListPackets(inputs.Sites), len(byTherapy))
			if !isNewRow(rowKey{e.therapy, keys[e.therapy], inputs.PatientBlock}) {
				return false
			}
			for therapy, view := range listAnswerViews(inputs) {
				if therapy == e.therapy && view.selection != nil {
					selections.addView(view, hasTarget)
				}
				hasSiteCourses := view.isShown && countCourses(&e.packet, therapy) > 0
				if hasSiteCourses && (therapy == e.therapy || isNewRow(rowKey{therapy, keys[therapy], inputs.PatientBlock})) {
					byTherapy[therapy].addView(view, hasTarget)
				}
			}
			return true
		}
		withCount := 0
		for _, offlineSites := range outages {
			hasTarget := !slices.Contains(offlineSites, t.site)
			if hasTarget && withCount == maxAnswerCount {
				continue
			}
			copy(inputs.Sites, complete)
			for _, site := range offlineSites {
				setOffline(&inputs.Sites[site])
			}
			if addAnswer(hasTarget) && hasTarget {
				withCount++
			}
		}
		if isImport {
			inputs.Sites[t.site].Reply = e.earlier
			addAnswer(false)
		}
		series = append(series, slices.DeleteFunc(append(byTherapy, selections), func(s rowSeries) bool { return len(s.with) == 0 || len(s.without) == 0 })...)
	}
	return series, prior.sum / float64(prior.count)
}

// findOwnBlock returns the block of p that holds the target's cancer type, or "".
func (n *policyNetwork) findOwnBlock(t *target, p profile.Profile) string {
	p.ContextCancerType = t.course.CancerType
	return n.definition.Vocabulary.FindPatientBlock(p)
}

// listQueries returns the usable exposures of t. Where its site has a block of its cancer type, the observer also asks for the rates of that type.
func (n *policyNetwork) listQueries(t *target) (queries []exposure) {
	for _, e := range t.exposures {
		if e.courseMask == 0 {
			continue
		}
		queries = append(queries, e)
		if findBlock(&e.packet, n.findOwnBlock(t, e.profile), e.therapy) >= 0 {
			e.profile.ContextCancerType = t.course.CancerType
			queries = append(queries, e)
		}
	}
	return queries
}

// findBlock returns the index of the block of cancerType, or -1 unless it has a course of therapy. The guard can leave a patient out of it.
func findBlock(packet *evidence.Packet, cancerType string, therapy int) int {
	return slices.IndexFunc(packet.Blocks, func(block evidence.Block) bool {
		return block.CancerType == cancerType && countCourses(&block.Packet, therapy) > 0
	})
}

// addSuccess turns one failure of therapy into a success, in copies of the arrays of packet and of its ownBlock. The course has the
// therapy's mean overlap, and the other therapies lose that excess in proportion to their overlaps.
func addSuccess(packet *evidence.Packet, therapy int, ownBlock string) {
	if index := findBlock(packet, ownBlock, therapy); index >= 0 {
		packet.Blocks = slices.Clone(packet.Blocks)
		addSuccess(&packet.Blocks[index].Packet, therapy, "")
	}
	packet.Responders, packet.NonResponders, packet.Excess = slices.Clone(packet.Responders), slices.Clone(packet.NonResponders), slices.Clone(packet.Excess)
	packet.Responders[therapy]++
	packet.NonResponders[therapy]--
	overlap := float64(evidence.GetCount(packet.Overlap, therapy))
	gain, otherOverlap := overlap/float64(countCourses(packet, therapy)), -overlap
	for _, value := range packet.Overlap {
		otherOverlap += float64(value)
	}
	for other, value := range packet.Overlap {
		if other == therapy {
			packet.Excess[other] += int32(math.Round(gain))
		} else if value > 0 {
			packet.Excess[other] -= int32(math.Round(gain * float64(value) / otherOverlap))
		}
	}
}

// newLikelihood returns the log likelihood of a shift in s.
func (rule figureRule) newLikelihood(s *rowSeries) func(shift float64) float64 {
	if s.likelihood != nil {
		return s.likelihood
	} else if s.isOfSelections {
		return newSelectionLikelihood(s, s.therapy)
	}
	observeAll := func(views []answerView) (observations []observation) {
		for index := range views {
			observations = append(observations, rule.observe(&views[index]))
		}
		return observations
	}
	with := observeAll(s.with)
	return newShiftLikelihood(with, observeAll(s.without), with[0].computeRadius())
}

// computeOutcomeLogRatio returns the log likelihood ratio of a success of t.
func computeOutcomeLogRatio(t *target, series []rowSeries, priorRate float64, rule figureRule) float64 {
	logLikelihoods := map[uint][]float64{} // by course mask and success count
	var allCourses uint
	for _, s := range series {
		if s.isOfSelections && !rule.readsSelection {
			continue
		}
		allCourses |= s.courseMask
		if logLikelihoods[s.courseMask] == nil {
			logLikelihoods[s.courseMask] = make([]float64, bits.OnesCount(s.courseMask)+1)
		}
		computeLikelihood, trueCount := rule.newLikelihood(&s), bits.OnesCount(s.courseMask&t.successMask)
		for count := range logLikelihoods[s.courseMask] {
			logLikelihoods[s.courseMask][count] += computeLikelihood(float64(count-trueCount) * s.slope)
		}
	}
	if allCourses == 0 {
		return 0
	}
	priorLogOdds, masks := computeLogOdds(priorRate), slices.Sorted(maps.Keys(logLikelihoods))
	computeLogEvidence := func(targetOutcome uint) float64 {
		logWeights := make([]float64, 1<<(bits.Len(allCourses)-1))
		for others := range uint(len(logWeights)) {
			logWeights[others] = priorLogOdds * float64(bits.OnesCount(others))
		}
		for _, mask := range masks {
			byCount := logLikelihoods[mask]
			for others := range uint(len(logWeights)) {
				logWeights[others] += byCount[bits.OnesCount((others<<1|targetOutcome)&mask)]
			}
		}
		return floats.LogSumExp(logWeights)
	}
	return computeLogEvidence(1) - computeLogEvidence(0)
}

// scoreComparison returns the score of each of rules.
func scoreComparison(n *policyNetwork, c *comparison, targets []target, rules []figureRule, seed uint64) []isolationScore {
	return scoreSeries(collectRowSeries, n, c, targets, rules, seed)
}

// seriesCollector returns what the answers under outages show of t, and the mean rate of its therapy.
type seriesCollector func(n *policyNetwork, t *target, outages [][]int, isImport bool) ([]rowSeries, float64)

func scoreSeries(
	collect seriesCollector, n *policyNetwork, c *comparison, targets []target, rules []figureRule, seed uint64,
) []isolationScore {
	scores := make([]isolationScore, len(rules))
	for index, logRatios := range mapInParallel(len(targets), func(index int) (logRatios []float64) {
		t := &targets[index]
		series, priorRate := collect(n, t, c.drawOutages(t, len(n.versions), seed), c.isImport)
		for _, rule := range rules {
			logRatios = append(logRatios, computeOutcomeLogRatio(t, series, priorRate, rule))
		}
		return logRatios
	}) {
		for ruleIndex, logRatio := range logRatios {
			if math.Abs(logRatio) < math.Log(isolatingRatio) {
				logRatio = 0
			}
			scores[ruleIndex].addVerdict(logRatio, targets[index].isSuccess())
		}
	}
	return scores
}

func runCaseListInference(exact *policyNetwork, existing, added []target, seed uint64, report *Report) {
	table := report.addTable("Outcomes whose odds change tenfold for a clinician who has the site's case list",
		"answers compared", "endpoint", "outcomes", defaultRule.name, ratesRule.name, controlRule.name)
	for _, c := range comparisons {
		targets := existing
		if c.isImport {
			targets = added
		}
		var defaultPercent, controlPercent, maxPercent, maxRatesPercent float64
		for endpoint, name := range profile.Endpoints {
			selected := slices.DeleteFunc(slices.Clone(targets), func(t target) bool { return t.endpoint != endpoint })
			if len(selected) == 0 {
				continue
			}
			scores := scoreComparison(exact, &c, selected, []figureRule{defaultRule, ratesRule, controlRule}, seed)
			table.addRow(c.name, string(name), strconv.Itoa(len(selected)), scores[0].formatCell(), scores[1].formatCell(), scores[2].formatCell())
			maxPercent = max(maxPercent, scores[0].isolated.computePercent())
			maxRatesPercent = max(maxRatesPercent, scores[1].isolated.computePercent())
			defaultPercent += 100 * scores[0].isolated.sum / float64(len(targets))
			controlPercent += 100 * scores[2].isolated.sum / float64(len(targets))
		}
		report.requireAtLeast("outcomes isolated "+c.name+" without the offset (control), %", controlPercent, 20)
		report.requireAtMost("outcomes isolated "+c.name+", relative to the control", defaultPercent/controlPercent, 0.5)
		report.requireAtMost("outcomes isolated "+c.name+" by the rates, worst endpoint, %", maxRatesPercent, c.maxIsolatedPercent)
		report.requireAtMost("outcomes isolated "+c.name+" by the whole answer, worst endpoint, %", maxPercent, c.maxIsolatedPercent)
	}
}
