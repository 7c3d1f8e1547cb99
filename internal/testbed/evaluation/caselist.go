package evaluation

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"strconv"

	"gonum.org/v1/gonum/floats"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/pooling"
	"tolvera.example/oncopool/internal/method/posterior"
	"tolvera.example/oncopool/internal/method/profile"
)

// The observer of this file knows which of the site's courses each packet counts, but not the outcomes of the target's
// therapy. It compares answers with and without the target, and applies Bayes' rule to all their rates and selections jointly.
// It is told the exact effect of every other difference between two answers, which overstates what a real one knows.
// That includes the terms of the outage offset, except the one of the target's site in the row that it reads.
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
	therapy        int
	// trueVariate is that of the target's site in the outage offset of every view in without.
	trueVariate float64
}

// variateGroup holds the series of one exposure whose answers without the target share a trueVariate.
type variateGroup []rowSeries

// groupByVariate divides series, which belong to one exposure. A therapy has another variate while the site with the key of the outage offset is missing too.
func groupByVariate(series []rowSeries, siteName string) (groups []variateGroup) {
	type groupKey struct {
		therapy   int
		outageKey uint64
	}
	groupIndexes := map[groupKey]int{}
	for _, s := range series {
		for remaining := s.without; len(remaining) > 0 && len(s.with) > 0; {
			offset := remaining[0].offset
			hasKey := func(view answerView) bool { return view.offset.Outage.Key == offset.Outage.Key }
			s.trueVariate = offset.DrawSiteVariate(siteName)
			s.without = slices.DeleteFunc(slices.Clone(remaining), func(view answerView) bool { return !hasKey(view) })
			remaining = slices.DeleteFunc(remaining, hasKey)
			key := groupKey{s.therapy, offset.Outage.Key}
			if _, isKnown := groupIndexes[key]; !isKnown {
				groupIndexes[key], groups = len(groups), append(groups, nil)
			}
			groups[groupIndexes[key]] = append(groups[groupIndexes[key]], s)
		}
	}
	return groups
}

func (s *rowSeries) addView(view answerView, hasTarget bool) {
	if hasTarget {
		s.with = append(s.with, view)
	} else {
		s.without = append(s.without, view)
	}
}

// collectRowSeries asks for each exposure of t under each outage. It also returns the mean rate of the target's therapy.
func collectRowSeries(n *policyNetwork, t *target, outages [][]int, isImport bool) (groups []variateGroup, priorRate float64) {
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
		fit := posterior.Fit(summarizeInputs(inputs))
		if inputs.PatientBlock != "" && !fit.IsForOwnType { // The answers are those of the query without that type.
			continue
		}
		complete, estimates := slices.Clone(inputs.Sites), fit.Estimates
		prior.add(estimates[e.therapy].Rate)
		addSuccess(&inputs.Sites[t.site].Packet, e.therapy, n.findOwnBlock(t, e.profile))
		byTherapy := make([]rowSeries, len(estimates))
		for therapy, raised := range poolTherapies(inputs) {
			byTherapy[therapy] = rowSeries{courseMask: e.courseMask, slope: raised.Rate - estimates[therapy].Rate, therapy: therapy}
		}
		selections := rowSeries{courseMask: e.courseMask, slope: byTherapy[e.therapy].slope, isOfSelections: true, therapy: e.therapy}
		// addAnswer returns false if inputs have no new row of the target's therapy.
		addAnswer := func(hasTarget bool) bool {
			keys := pooling.ComputeOffsetKeys(evidence.ListPackets(inputs.Sites), len(byTherapy))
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
		groups = append(groups, groupByVariate(append(byTherapy, selections), complete[t.site].Name)...)
	}
	return groups, prior.sum / float64(prior.count)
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

func (rule figureRule) newLikelihood(s *rowSeries) *shiftLikelihood {
	if s.isOfSelections {
		return newSelectionLikelihood(s)
	}
	var with []observation
	for index := range s.with {
		with = append(with, rule.observe(&s.with[index]))
	}
	likelihood := newShiftLikelihood(with, with[0].computeRadius(), s.trueVariate)
	for index := range s.without {
		likelihood.addObservationWithout(rule.observe(&s.without[index]))
	}
	return likelihood
}

// computeOutcomeLogRatio returns the log likelihood ratio of a success of t.
func computeOutcomeLogRatio(t *target, groups []variateGroup, priorRate float64, rule figureRule) float64 {
	logLikelihoods := map[uint][]float64{} // by course mask and success count
	var allCourses uint
	for _, group := range groups {
		mask := group[0].courseMask
		byCount, trueCount := make([]variateRow, bits.OnesCount(mask)+1), bits.OnesCount(mask&t.successMask)
		for _, s := range group {
			if s.isOfSelections && !rule.readsSelection || rule.joint && !s.isOfSelections && len(group) == 2 {
				continue
			}
			if rule.mode != 0 && rule.mode != 9 && s.isOfSelections {
				s.with, s.without = slices.Clone(s.with), slices.Clone(s.without)
				for _, views := range [][]answerView{s.with, s.without} {
					for i := range views {
						c := *views[i].selection
						c.offsets, c.mode = nil, rule.mode
						views[i].selection = &c
					}
				}
			}
			var likelihood *shiftLikelihood
			if rule.mode == 9 && s.isOfSelections {
				likelihood = newJointLikelihood(&s)
			} else if rule.joint && s.isOfSelections {
				first := &s.with[0]
				radius := 0.1 + 5*first.offset.ComputeDeviation() + 2*math.Abs(s.slope)
				var with []observation
				for _, view := range s.with {
					with = append(with, view.selection.observeSelection(s.therapy, radius))
				}
				if len(group) == 2 {
					for i := range group[0].with {
						with = append(with, rule.observe(&group[0].with[i]))
					}
				}
				likelihood = newShiftLikelihood(with, radius, s.trueVariate)
				if len(group) == 2 {
					for i := range group[0].without {
						likelihood.addObservationWithout(rule.observe(&group[0].without[i]))
					}
				}
				for index := range s.without {
					likelihood.addSelectionWithout(&s.without[index], s.therapy)
				}
			} else {
				likelihood = rule.newLikelihood(&s)
			}
			for count := range byCount {
				likelihood.addLogLikelihoods(&byCount[count], float64(count-trueCount)*s.slope)
			}
		}
		if allCourses |= mask; logLikelihoods[mask] == nil {
			logLikelihoods[mask] = make([]float64, len(byCount))
		}
		for count := range byCount {
			logLikelihoods[mask][count] += byCount[count].integrateVariate()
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
	scores := make([]isolationScore, len(rules))
	for index, logRatios := range mapInParallel(len(targets), func(index int) (logRatios []float64) {
		t := &targets[index]
		groups, priorRate := collectRowSeries(n, t, c.drawOutages(t, len(n.versions), seed), c.isImport)
		for _, rule := range rules {
			logRatios = append(logRatios, computeOutcomeLogRatio(t, groups, priorRate, rule))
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
