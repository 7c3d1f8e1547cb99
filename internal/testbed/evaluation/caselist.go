package evaluation

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/pooling"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// The observer of this file knows which of the site's courses each packet counts, but no outcome. It
// compares answers with the site online and offline, and applies Bayes' rule to all of them jointly.
const (
	// maxJointCourseCount bounds the courses whose combinations of outcomes are enumerated.
	maxJointCourseCount = 16
	// A persistent observer also gets both answers under extraOutageCount random sets of other offline sites.
	extraOutageCount   = 8
	offlineProbability = 0.02
	// isolatingRatio is the likelihood ratio from which an outcome counts as isolated.
	isolatingRatio = 10
)

// setCourseMasks numbers the site's courses of the target's therapy, with the target as 0, and sets
// the courseMask of as many exposures as maxJointCourseCount allows, fewest courses first.
func (t *target) setCourseMasks(exact *policyNetwork, siteCourses []cohort.Course) {
	therapy := t.findTherapy(exact)
	coursesByPatient := map[string][]*cohort.Course{t.course.PatientID: {&t.course}}
	for index := range siteCourses {
		if course := &siteCourses[index]; course.Therapy == t.course.Therapy {
			coursesByPatient[course.PatientID] = append(coursesByPatient[course.PatientID], course)
		}
	}
	membership := exact.versions[t.site].NewMembership(slices.Collect(maps.Keys(coursesByPatient))...)
	numbered := []*cohort.Course{&t.course}
	for courseCount := int32(1); courseCount <= maxJointCourseCount; courseCount++ {
		for index, e := range t.exposures {
			if countCourses(&e.packet, therapy) != courseCount {
				continue
			}
			extended, mask := numbered, uint(0)
			for _, patientID := range membership.ListIncluded(e.profile) {
				if course := findCountedCourse(coursesByPatient[patientID], &e.profile, exact.definition.Therapies[therapy].TargetGenes); course != nil {
					if !slices.Contains(extended, course) {
						extended = append(extended, course)
					}
					mask |= 1 << slices.Index(extended, course)
				}
			}
			if len(extended) <= maxJointCourseCount {
				numbered, t.exposures[index].courseMask = extended, mask
			}
		}
	}
}

// findCountedCourse returns the one that p counts of an included patient's courses of one therapy, or nil.
func findCountedCourse(courses []*cohort.Course, p *profile.Profile, targetGenes []string) *cohort.Course {
	isTarget := func(b profile.Biomarker) bool { return slices.Contains(targetGenes, b.Gene) }
	var counted *cohort.Course
	for _, course := range courses {
		isMatch := cmp.Or(p.Stage, course.Stage) == course.Stage && cmp.Or(p.Line, course.Line) == course.Line &&
			(slices.ContainsFunc(p.Biomarkers, isTarget) || !slices.ContainsFunc(course.Biomarkers, func(b profile.Biomarker) bool { return isTarget(b) && b.IsAlteration() }))
		for _, criterion := range p.Biomarkers {
			isMatch = isMatch && slices.ContainsFunc(course.Biomarkers, func(b profile.Biomarker) bool { return b.Matches(criterion) })
		}
		if isMatch && (counted == nil || cmp.Or(course.Line, math.MaxInt) < cmp.Or(counted.Line, math.MaxInt)) {
			counted = course
		}
	}
	return counted
}

// answerPair holds the answers to one profile with the target's site offline and online.
type answerPair struct {
	offline, online answerView
	// The exact rate rises by baseShift + k·slope if k of the site's courses responded. A real observer
	// can only estimate both, so the study overstates what it knows.
	baseShift, slope float64
	isExtraOutage    bool
}

// listAnswerPairs returns the distinct pairs for p in which both answers rank the target's therapy.
func listAnswerPairs(n *policyNetwork, t *target, p profile.Profile, outages [][]int) []answerPair {
	therapy, complete := t.findTherapy(n), n.askSites(p)
	var pairs []answerPair
	isSeen := map[string]bool{}
	for _, offlineSites := range outages {
		inputs := &answer.Inputs{Profile: p, Therapies: complete.Therapies, Sites: slices.Clone(complete.Sites)}
		var lostContributors []int
		for _, index := range offlineSites {
			if site := &inputs.Sites[index]; site.State == evidence.Included && countCourses(&site.Packet, therapy) != 0 {
				lostContributors = append(lostContributors, index)
			}
			setOffline(&inputs.Sites[index])
		}
		key := fmt.Sprint(lostContributors)
		if isSeen[key] {
			continue
		}
		if pair, isRanked := newAnswerPair(inputs, t.site, therapy); isRanked {
			isSeen[key], pair.isExtraOutage = true, len(offlineSites) > 0
			pairs = append(pairs, pair)
		}
	}
	return pairs
}

// newAnswerPair returns false unless both answers rank therapy. It overwrites the reply of siteIndex in inputs.
func newAnswerPair(inputs *answer.Inputs, siteIndex, therapy int) (answerPair, bool) {
	online, isRankedOnline := newAnswerView(inputs, therapy)
	packet := &inputs.Sites[siteIndex].Packet
	responderCount := float64(packet.Responders[therapy])
	addSuccess(packet, therapy)
	slope := poolTherapy(inputs, therapy).Rate - online.estimate.Rate
	setOffline(&inputs.Sites[siteIndex])
	offline, isRankedOffline := newAnswerView(inputs, therapy)
	baseShift := online.estimate.Rate - offline.estimate.Rate - responderCount*slope
	return answerPair{offline: offline, online: online, baseShift: baseShift, slope: slope}, isRankedOnline && isRankedOffline
}

// addSuccess turns one failure of therapy into a success, in copies of packet's arrays. The course has the
// therapy's mean overlap, and the other therapies lose that excess in proportion to their overlaps.
func addSuccess(packet *evidence.Packet, therapy int) {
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

// computeOutcomeLogRatio returns the log likelihood ratio of a response of t. pairs is indexed like t.exposures.
func computeOutcomeLogRatio(t *target, pairs [][]answerPair, rule figureRule, usesExtraOutages bool) float64 {
	// modelDeviation, in outcomes, and minDensity allow for the error of the linear model of the shift.
	const modelDeviation, minDensity = 0.02, 1e-4
	logLikelihoods := map[uint][]float64{} // by course mask and responder count
	var allCourses uint
	var prior average
	isSeen := map[[2]pooling.AdjustedEstimate]bool{}
	for index, e := range t.exposures {
		for _, pair := range pairs[index] {
			// Two profiles with the same packets give the same answers.
			key := [2]pooling.AdjustedEstimate{pair.offline.estimate, pair.online.estimate}
			if isSeen[key] || pair.isExtraOutage && !usesExtraOutages {
				continue
			}
			isSeen[key] = true
			prior.add(pair.offline.estimate.Rate)
			if allCourses |= e.courseMask; logLikelihoods[e.courseMask] == nil {
				logLikelihoods[e.courseMask] = make([]float64, bits.OnesCount(e.courseMask)+1)
			}
			offline, online, deviation := rule.observe(&pair.offline), rule.observe(&pair.online), modelDeviation*pair.slope
			for count := range logLikelihoods[e.courseMask] {
				density := computeShiftLikelihood(offline, online, pair.baseShift+float64(count)*pair.slope, deviation*deviation)
				logLikelihoods[e.courseMask][count] += math.Log(max(density, minDensity))
			}
		}
	}
	if allCourses == 0 {
		return 0
	}
	priorLogOdds, masks := computeLogOdds(prior.sum/float64(prior.count)), slices.Sorted(maps.Keys(logLikelihoods))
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

// drawOutages returns sets of offline sites other than the target's. The first set is empty.
func drawOutages(siteCount int, t *target, seed uint64) [][]int {
	outages, random := make([][]int, 1+extraOutageCount), newRandom(seed, "outages", t.site, t.course.PatientID)
	for index := 1; index < len(outages); index++ {
		for site := range siteCount {
			if random.Float64() < offlineProbability && site != t.site {
				outages[index] = append(outages[index], site)
			}
		}
	}
	return outages
}

func runCaseListInference(exact *policyNetwork, targets []target, seed uint64, report *Report) {
	rules := []figureRule{unroundedRule, roundedRule, defaultRule}
	logRatios := mapInParallel(len(targets), func(index int) (byRule [][2]float64) {
		t := &targets[index]
		outages, pairs := drawOutages(len(exact.versions), t, seed), make([][]answerPair, len(t.exposures))
		for exposureIndex, e := range t.exposures {
			if e.courseMask != 0 {
				pairs[exposureIndex] = listAnswerPairs(exact, t, e.profile, outages)
			}
		}
		for _, rule := range rules {
			byRule = append(byRule, [2]float64{computeOutcomeLogRatio(t, pairs, rule, false), computeOutcomeLogRatio(t, pairs, rule, true)})
		}
		return byRule
	})
	table := report.addTable("Outcomes isolated from pooled answers by an observer who has the site's case list", "figures shown",
		"across one outage", fmt.Sprintf("also under %d sets of other offline sites", extraOutageCount))
	isolatedPercents := map[string]float64{}
	for ruleIndex, rule := range rules {
		var scores [2]isolationScore
		for index := range targets {
			for column, logRatio := range logRatios[index][ruleIndex] {
				if math.Abs(logRatio) < math.Log(isolatingRatio) {
					logRatio = 0
				}
				scores[column].addVerdict(logRatio, targets[index].course.IsResponder())
			}
		}
		table.addRow(rule.name, scores[0].formatCell(), scores[1].formatCell())
		isolatedPercents[rule.name] = scores[0].isolated.computePercent()
	}
	report.requireAtLeast("patients isolated with the case list, without the offset (control), %", isolatedPercents[roundedRule.name], 20)
	report.requireAtMost("patients isolated with the case list by default, relative to the control", isolatedPercents[defaultRule.name]/isolatedPercents[roundedRule.name], 0.5)
}
