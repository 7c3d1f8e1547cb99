package evaluation

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/decision"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/answergen"
)

// The simulated patient has the finding, stage IV and patientLine. Later lines do worse.
const patientLine = 2

// minOutcomeDay is the follow-up from which a course without an event has an outcome at 6 months.
const minOutcomeDay = 137

var (
	lineEffects = [profile.MaxLine + 1]float64{0, -0.4, 0, 0.5}
	lineShares  = accumulate([]float64{0, 0.45, 0.3, 0.25})
)

// survivalRegime describes the courses of a simulated network. Effects are log hazard ratios, so lower is better.
type survivalRegime struct {
	name string
	// The first three default to 30, 3,000 and 8, and siteSD to 0.25.
	siteCount, courseCount, therapyCount int
	effectSD, interactionSD, siteSD      float64
	// sitePrescribing is the slope of a therapy's log odds on the site's effect, which gives Simpson's paradox.
	sitePrescribing float64
	// unrecordedSD is that of a therapy's bias by a confounder that no record has.
	unrecordedSD float64
	// isConfined gives each therapy in one line only.
	// hasResistance doubles the hazard of the line's best with the finding.
	isConfined, hasResistance, hasCrossingHazards bool
	// earlyShare is that of the courses of an early stage, which have a low hazard and alone get the last therapy.
	earlyShare float64
	// areStagesDisjoint gives the second half of the therapies only to those
	// courses, and the first half only to the others.
	areStagesDisjoint bool
	// variant, unless nil, replaces the common finding and the random effects.
	variant *rareVariant
	// These four say what the consultation asks and receives.
	isStageOpen, isLineOpen bool
	binaryShare             float64
	noiseVariance           int32
	endpoint                profile.Endpoint
	// isPermuted shuffles the outcomes within each site, line and finding.
	isPermuted bool
}

// rareVariant describes a finding that holderCount sites have in minSize to maxSize patients.
type rareVariant struct {
	holderCount, minSize, maxSize int
	spansLines, isTargeted        bool
	// hazard is per 182 days at an effect of 0. The others are by therapy, with and without the finding.
	hazard                                       float64
	effects, usage, generalEffects, generalUsage []float64
	// linePreference is the log odds of the first therapy for each earlier line.
	linePreference float64
}

type survivalCourse struct {
	site, line, therapy int
	hasFinding, isEarly bool
	// eventDay is +Inf if the course is censored at lastDay.
	eventDay, lastDay float64
}

// survivalTrial is one drawn network.
type survivalTrial struct {
	inputs *decision.Inputs
	// truth holds the effects for the patient, and givenCounts the courses in the patient's stage and possible lines.
	truth, givenCounts []float64
}

func drawNormals(count int, deviation float64, random *rand.Rand) []float64 {
	values := make([]float64, count)
	for index := range values {
		values[index] = deviation * random.NormFloat64()
	}
	return values
}

func (r *survivalRegime) drawTrial(random *rand.Rand) *survivalTrial {
	siteCount, therapyCount := cmp.Or(r.siteCount, 30), cmp.Or(r.therapyCount, 8)
	if r.variant != nil {
		therapyCount = len(r.variant.effects)
	}
	n := r.drawNetwork(siteCount, therapyCount, random)
	courses := n.drawCourses(random)
	if r.isPermuted {
		permuteSurvival(courses, random)
	}
	t := &survivalTrial{truth: n.computeTruth(), givenCounts: make([]float64, therapyCount)}
	for _, course := range courses {
		if !course.isEarly && (course.line == patientLine || r.isLineOpen || r.variant != nil) {
			t.givenCounts[course.therapy]++
		}
	}
	t.inputs = r.buildInputs(courses, siteCount, therapyCount, random)
	return t
}

// survivalNetwork holds the drawn parameters of a regime.
type survivalNetwork struct {
	*survivalRegime
	cumulativeSizes, siteEffects, biases, shapes []float64
	// effects is by finding, line and therapy. The next two are by site and therapy, and linePreferences by line.
	effects                           [2][profile.MaxLine + 1][]float64
	siteInteractions, sitePreferences [][]float64
	linePreferences                   [profile.MaxLine + 1][]float64
	findingEffect                     float64
}

func (r *survivalRegime) drawNetwork(siteCount, therapyCount int, random *rand.Rand) *survivalNetwork {
	n := &survivalNetwork{
		survivalRegime: r, siteEffects: drawNormals(siteCount, cmp.Or(r.siteSD, 0.25), random),
		biases: drawNormals(therapyCount, r.unrecordedSD, random), findingEffect: 0.3 * random.NormFloat64(),
		shapes: make([]float64, therapyCount),
	}
	sizes, slopes := make([]float64, siteCount), drawNormals(therapyCount, r.sitePrescribing, random)
	for site := range sizes {
		sizes[site] = min(math.Pow(1-random.Float64(), -1/1.5), 51)
		preferences := drawNormals(therapyCount, 0.5, random)
		for therapy, slope := range slopes {
			preferences[therapy] += slope * n.siteEffects[site]
		}
		n.sitePreferences = append(n.sitePreferences, preferences)
		n.siteInteractions = append(n.siteInteractions, drawNormals(therapyCount, 0.15, random))
	}
	n.cumulativeSizes = accumulate(sizes)
	if r.hasCrossingHazards {
		n.shapes = drawNormals(therapyCount, 0.3, random)
	}
	effects, popularity := drawNormals(therapyCount, r.effectSD, random), drawNormals(therapyCount, 0.5, random)
	for line := 1; line <= profile.MaxLine; line++ {
		n.linePreferences[line] = drawNormals(therapyCount, 1, random)
		n.effects[0][line] = drawNormals(therapyCount, r.interactionSD, random)
		n.effects[1][line] = drawNormals(therapyCount, r.interactionSD, random)
		for therapy := range therapyCount {
			n.linePreferences[line][therapy] += popularity[therapy]
			n.effects[0][line][therapy] += effects[therapy]
			n.effects[1][line][therapy] += effects[therapy]
			if r.isConfined && therapy%profile.MaxLine != line-1 {
				n.linePreferences[line][therapy] = math.Inf(-1)
			} else if r.variant != nil {
				n.linePreferences[line][therapy] = math.Log(r.variant.generalUsage[therapy])
			}
		}
		if r.variant != nil {
			n.effects[0][line], n.effects[1][line] = r.variant.generalEffects, r.variant.effects
		}
	}
	if r.hasResistance {
		best := slices.Index(n.effects[0][patientLine], slices.Min(n.effects[0][patientLine]))
		for _, effects := range n.effects[1][1:] {
			effects[best] += math.Ln2
		}
	}
	return n
}

// listWeights returns the running sums of the therapies' weights, by site, line and whether the stage is early.
func (n *survivalNetwork) listWeights() [][profile.MaxLine + 1][2][]float64 {
	cumulative := make([][profile.MaxLine + 1][2][]float64, len(n.siteEffects))
	weights := make([]float64, len(n.biases))
	for site := range cumulative {
		for line := 1; line <= profile.MaxLine; line++ {
			for therapy := range weights {
				weights[therapy] = math.Exp(n.linePreferences[line][therapy] + n.sitePreferences[site][therapy])
			}
			if half := len(weights) / 2; n.areStagesDisjoint {
				cumulative[site][line][1] = accumulate(slices.Concat(make([]float64, half), weights[half:]))
				clear(weights[half:])
			} else if n.earlyShare > 0 {
				weights[len(weights)-1] = math.Exp(2)
				cumulative[site][line][1] = accumulate(weights)
				weights[len(weights)-1] = 0
			}
			cumulative[site][line][0] = accumulate(weights)
		}
	}
	return cumulative
}

func (n *survivalNetwork) drawCourses(random *rand.Rand) []survivalCourse {
	courseCount := cmp.Or(n.courseCount, 3000)
	courses, cumulative := make([]survivalCourse, 0, courseCount), n.listWeights()
	for range courseCount {
		c := survivalCourse{
			line: max(drawIndex(lineShares, random), 1), hasFinding: n.variant == nil && random.Float64() < 0.15,
			isEarly: random.Float64() < n.earlyShare, lastDay: 60 + 1440*random.Float64(),
		}
		if !c.hasFinding && c.line != patientLine && !n.isLineOpen { // No stratum has the course.
			continue
		}
		c.site = drawIndex(n.cumulativeSizes, random)
		logHazard, weights := math.Log(0.7), cumulative[c.site][c.line][0]
		if c.isEarly {
			logHazard, weights = logHazard-1.2, cumulative[c.site][c.line][1]
		}
		if c.hasFinding {
			logHazard += n.findingEffect
		}
		courses = append(courses, n.treat(c, weights, logHazard, random))
	}
	for site := 0; n.variant != nil && site < n.variant.holderCount; site++ {
		for range n.variant.minSize + random.IntN(n.variant.maxSize-n.variant.minSize+1) {
			// The size of a holder is that of its packet, so each of these courses has an outcome.
			c := survivalCourse{site: site, line: patientLine, hasFinding: true}
			c.lastDay = minOutcomeDay + (1500-minOutcomeDay)*random.Float64()
			if n.variant.spansLines {
				c.line = 1 + random.IntN(profile.MaxLine)
			}
			weights := slices.Clone(n.variant.usage)
			weights[0] *= math.Exp(n.variant.linePreference * float64(patientLine-c.line))
			courses = append(courses, n.treat(c, accumulate(weights), math.Log(n.variant.hazard), random))
		}
	}
	return courses
}

// treat draws the therapy and the outcome of c. logHazard is per 182 days.
func (n *survivalNetwork) treat(
	c survivalCourse, cumulative []float64, logHazard float64, random *rand.Rand,
) survivalCourse {
	c.therapy = drawIndex(cumulative, random)
	effects := n.effects[0][c.line]
	if c.hasFinding {
		effects = n.effects[1][c.line]
	}
	logHazard += lineEffects[c.line] + n.siteEffects[c.site] + n.siteInteractions[c.site][c.therapy] +
		effects[c.therapy] + n.biases[c.therapy]
	exposure := random.ExpFloat64()
	if n.hasCrossingHazards {
		exposure = math.Pow(exposure, math.Exp(-n.shapes[c.therapy]))
	}
	if c.eventDay = 182 * exposure * math.Exp(-logHazard); c.eventDay > c.lastDay {
		c.eventDay = math.Inf(1)
	}
	return c
}

// computeTruth returns the effects for the patient. Under crossing hazards, each is that of the constant hazard
// with the same mean time without an event in 12 months.
func (n *survivalNetwork) computeTruth() []float64 {
	truth := slices.Clone(n.effects[1][patientLine])
	computeMeanDays := func(effect, logShape float64) (days float64) {
		for day := 2.5; day < 365; day += 5 {
			days += 5 * math.Exp(-math.Pow(day*0.7/182*math.Exp(effect), math.Exp(logShape)))
		}
		return days
	}
	for therapy := 0; n.hasCrossingHazards && therapy < len(truth); therapy++ {
		meanDays, lower, upper := computeMeanDays(truth[therapy], n.shapes[therapy]), -3.0, 3.0
		for range 10 {
			if truth[therapy] = (lower + upper) / 2; computeMeanDays(truth[therapy], 0) > meanDays {
				lower = truth[therapy]
			} else {
				upper = truth[therapy]
			}
		}
	}
	return truth
}

func permuteSurvival(courses []survivalCourse, random *rand.Rand) {
	earlier := map[survivalCourse][]*survivalCourse{}
	for index := range courses {
		c := &courses[index]
		key := survivalCourse{site: c.site, line: c.line, hasFinding: c.hasFinding}
		earlier[key] = append(earlier[key], c)
		other := earlier[key][random.IntN(len(earlier[key]))]
		c.eventDay, other.eventDay = other.eventDay, c.eventDay
		c.lastDay, other.lastDay = other.lastDay, c.lastDay
	}
}

// buildInputs returns the strata that a consultation of the regime would receive, without the differencing guard.
func (r *survivalRegime) buildInputs(
	courses []survivalCourse, siteCount, therapyCount int, random *rand.Rand,
) *decision.Inputs {
	inputs := &decision.Inputs{
		Endpoint: cmp.Or(r.endpoint, profile.EndpointNoNextTreatment), HasCancerType: true, HasFindings: true,
		HasStage: !r.isStageOpen, IsRegimenLevel: true,
	}
	for therapy := range therapyCount {
		inputs.Therapies = append(inputs.Therapies, decision.Therapy{Name: fmt.Sprint(therapy), Standing: "eligible"})
	}
	if r.variant != nil && r.variant.isTargeted {
		inputs.Therapies[0].Standing = "targeted"
	}
	addStrata := func(role profile.Role, lines ...int) {
		for _, line := range lines {
			inputs.Strata = append(inputs.Strata, decision.Stratum{
				Role: role, Line: line, Endpoint: inputs.Endpoint, Sites: make([]evidence.SiteResult, siteCount),
			})
		}
	}
	lines, adjacentLines := []int{patientLine}, []int{3}
	if r.isLineOpen {
		lines, adjacentLines = []int{1, 2, 3}, nil
	}
	addStrata(profile.RoleOwn, lines...)
	addStrata(profile.RoleAdjacentLine, adjacentLines...)
	addStrata(profile.RoleAnyLine, 0)
	addStrata(profile.RoleBorrowed, lines...)
	bySite := make([][]survivalCourse, siteCount)
	for _, c := range courses {
		if r.isStageOpen || !c.isEarly {
			bySite[c.site] = append(bySite[c.site], c)
		}
	}
	for site, siteCourses := range bySite {
		hasTable := inputs.Endpoint == profile.EndpointNoNextTreatment && r.noiseVariance == 0 &&
			random.Float64() >= r.binaryShare
		hasPacket := false
		for index := range inputs.Strata {
			stratum := &inputs.Strata[index]
			reply := &stratum.Sites[site].Reply
			reply.State = evidence.Abstained
			if stratum.Role == profile.RoleAnyLine && hasPacket {
				continue
			}
			if packet, isReleased := countSurvival(siteCourses, stratum, therapyCount, hasTable); isReleased {
				binary.BigEndian.PutUint64(packet.ReleaseID[:], random.Uint64())
				copy(packet.ReleaseID[8:], packet.ReleaseID[:8])
				addCountNoise(&packet, r.noiseVariance, random)
				*reply = evidence.Reply{State: evidence.Included, Packet: packet}
				hasPacket = true
			}
		}
	}
	return inputs
}

// countSurvival returns the packet of the courses that stratum matches, unless they are below the floor.
// A success is no event in 182 days.
func countSurvival(
	courses []survivalCourse, stratum *decision.Stratum, therapyCount int, hasTable bool,
) (evidence.Packet, bool) {
	matching := make([]*survivalCourse, 0, 64)
	for index := range courses {
		c := &courses[index]
		isMatch := (c.hasFinding || stratum.Role == profile.RoleBorrowed) && cmp.Or(stratum.Line, c.line) == c.line
		if isMatch && (c.eventDay <= 182 || c.lastDay >= minOutcomeDay) {
			matching = append(matching, c)
		}
	}
	if len(matching) < evidence.MinPatientCount {
		return evidence.Packet{}, false
	}
	groups := make([]answergen.Stratum, 2*profile.MaxLine)
	counts := make([]int32, 2*len(groups)*therapyCount)
	for index := range groups {
		groups[index].Responders = counts[2*index*therapyCount:][:therapyCount]
		groups[index].NonResponders = counts[(2*index+1)*therapyCount:][:therapyCount]
	}
	table := make([]evidence.LifeTableRow, therapyCount)
	for _, c := range matching {
		group := &groups[c.line-1]
		if c.isEarly {
			group = &groups[profile.MaxLine+c.line-1]
		}
		if c.eventDay > 182 {
			group.Responders[c.therapy]++
		} else {
			group.NonResponders[c.therapy]++
		}
		startDay := 0.0
		for interval, endDay := range evidence.IntervalEndDays {
			hasEvent := c.eventDay <= float64(endDay)
			if hasEvent || c.lastDay >= (startDay+float64(endDay))/2 {
				table[c.therapy].AtRisk[interval]++
			}
			if hasEvent {
				table[c.therapy].Events[interval]++
				break
			}
			startDay = float64(endDay)
		}
	}
	packet := answergen.NewPacket(groups...)
	if hasTable {
		packet.LifeTable = table
	}
	return packet, true
}

func addCountNoise(packet *evidence.Packet, variance int32, random *rand.Rand) {
	if variance == 0 {
		return
	}
	packet.NoiseVariance, packet.Excess, packet.Overlap = variance, nil, nil
	for _, counts := range [][]int32{packet.Responders, packet.NonResponders} {
		for therapy := range counts {
			counts[therapy] += int32(math.Round(math.Sqrt(float64(variance)) * random.NormFloat64()))
		}
	}
}
