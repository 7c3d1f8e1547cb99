package evaluation

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/method/decision"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// The observer of caselist.go asks here for a consultation instead of each query. It reads
// both columns of the row of the target's therapy, and the status, the leading set and the
// order of the options. The packets have no life tables.

// consultationView is what one answer shows of a therapy.
type consultationView struct {
	inputs   *decision.Inputs
	observed [2]decision.Observed
	// columns has nil for an absent column. verdict is "" in an answer without figures.
	columns [2]*decision.Column
	verdict string
}

func describeVerdict(m *decision.Members) string {
	if !m.HasFigures() {
		return ""
	}
	return strconv.Itoa(len(m.LeadingSet)) + strconv.FormatBool(m.IsTentative) + m.Separation +
		strings.Join(m.Options, ";")
}

func newConsultationView(inputs *decision.Inputs, therapy int, observed [2]decision.Observed) consultationView {
	m := &decision.Decide(inputs).Members
	view := consultationView{inputs: inputs, observed: observed, verdict: describeVerdict(m)}
	for _, row := range slices.Concat(m.Ranking, m.Unranked) {
		if row.Therapy == inputs.Therapies[therapy].Name {
			view.columns = [2]*decision.Column{row.WithFinding, row.InLine}
		}
	}
	return view
}

func (v *consultationView) observeRate(column int) observation {
	source, shown := &v.observed[column], v.columns[column].ResponseRate
	o := observation{shown - source.Rate - 0.5/source.StepCount, shown - source.Rate + 0.5/source.StepCount,
		source.OffsetDeviation}
	switch shown {
	case 1:
		o.upper = math.Inf(1)
	case 0:
		o.lower = math.Inf(-1)
	}
	return o
}

// turnOutcomes returns inputs with up to count failures of therapy in one stratum turned into successes,
// or for a negative count the reverse. It takes one from each site in turn.
func turnOutcomes(inputs *decision.Inputs, stratumIndex, therapy, count int) *decision.Inputs {
	turned := *inputs
	turned.Strata = slices.Clone(inputs.Strata)
	sites := slices.Clone(inputs.Strata[stratumIndex].Sites)
	turned.Strata[stratumIndex].Sites = sites
	for remaining, previous := max(count, -count), 0; remaining > 0 && remaining != previous; {
		previous = remaining
		for index := 0; index < len(sites) && remaining > 0; index++ {
			packet := &sites[index].Packet
			if count < 0 {
				packet = invertOutcomes(packet)
			}
			if evidence.GetCount(packet.NonResponders, therapy) > 0 {
				addSuccess(packet, therapy, "")
				remaining--
			}
			if count < 0 {
				sites[index].Packet = *invertOutcomes(packet)
			}
		}
	}
	return &turned
}

func invertOutcomes(packet *evidence.Packet) *evidence.Packet {
	inverted := *packet
	inverted.Responders, inverted.NonResponders = packet.NonResponders, packet.Responders
	inverted.Excess = make([]int32, len(packet.Excess))
	for therapy, excess := range packet.Excess {
		inverted.Excess[therapy] = -excess
	}
	return &inverted
}

// observeVerdict returns the range of the rate in which the answer has its verdict.
// One outcome moves the rate by slope.
func (v *consultationView) observeVerdict(stratumIndex, therapy int, slope, radius float64) observation {
	findBoundary := func(sign int) float64 {
		isSame := func(count int) bool {
			return describeVerdict(&decision.Decide(turnOutcomes(v.inputs, stratumIndex, therapy,
				sign*count)).Members) == v.verdict
		}
		inside, outside := 0, 1
		for ; isSame(outside); inside, outside = outside, 2*outside {
			if float64(outside)*slope > radius {
				return math.Inf(sign)
			}
		}
		for outside-inside > 1 {
			if middle := (inside + outside) / 2; isSame(middle) {
				inside = middle
			} else {
				outside = middle
			}
		}
		return float64(sign) * (float64(inside) + 0.5) * slope
	}
	// The boundary lies anywhere between two counts.
	return observation{findBoundary(-1), findBoundary(1), slope / math.Sqrt(12)}
}

// observedConsultation is a consultation whose strata count the target.
type observedConsultation struct {
	with, earlier *consultation
	therapy       int
	// courseMasks follows the strata, and is 0 for one that does not count the target.
	courseMasks []uint
}

// listConsultations returns the distinct consultations for the exposures of t.
func (n *policyNetwork) listConsultations(t *target) (consultations []observedConsultation) {
	exposureByKey, isSeen := map[string]*exposure{}, map[string]bool{}
	for index := range t.exposures {
		if e := &t.exposures[index]; e.courseMask != 0 {
			exposureByKey[e.profile.Key()] = e
		}
	}
	for _, asked := range t.exposures {
		inputs, strata := planConsultation(n.definition, asked.profile)
		c := observedConsultation{with: &consultation{inputs: inputs}, earlier: &consultation{inputs: inputs},
			therapy: -1}
		planKey := ""
		for _, stratum := range strata {
			planKey += stratum.Profile.Key() + "\n"
			if e := exposureByKey[stratum.Profile.Key()]; e != nil {
				c.therapy = e.therapy
			}
		}
		if c.therapy < 0 || isSeen[planKey] {
			continue
		}
		isSeen[planKey] = true
		for _, stratum := range strata {
			replies := make([]evidence.Reply, len(n.versions))
			for site, version := range n.versions {
				replies[site] = askVersion(version, stratum.Profile)
			}
			c.earlier.replies = append(c.earlier.replies, slices.Clone(replies))
			courseMask := uint(0)
			if e := exposureByKey[stratum.Profile.Key()]; e != nil {
				replies[t.site] = evidence.Reply{State: evidence.Included, Packet: e.packet}
				courseMask = e.courseMask
			}
			c.with.replies, c.courseMasks = append(c.with.replies, replies), append(c.courseMasks, courseMask)
		}
		consultations = append(consultations, c)
	}
	return consultations
}

// collectViews returns the distinct answers with and without the target.
func (c *observedConsultation) collectViews(
	site int, outages [][]int, isImport bool,
) (with, without []consultationView) {
	isSeen := map[[2]uint64]bool{}
	addView := func(views *[]consultationView, source *consultation, offlineSites []int) {
		faults := make([]fault, len(source.replies[0]))
		for _, site := range offlineSites {
			faults[site] = offline
		}
		inputs := source.bindSites(faults)
		observed := decision.ListObserved(inputs)[c.therapy]
		if key := [2]uint64{observed[0].OffsetKey, observed[1].OffsetKey}; !isSeen[key] {
			isSeen[key] = true
			*views = append(*views, newConsultationView(inputs, c.therapy, observed))
		}
	}
	for _, offlineSites := range outages {
		if slices.Contains(offlineSites, site) {
			addView(&without, c.with, offlineSites)
		} else if len(with) < maxAnswerCount {
			addView(&with, c.with, offlineSites)
		}
	}
	if isImport {
		addView(&without, c.earlier, nil)
	}
	return with, without
}

// findCountingStratum returns the stratum by which the target counts in a column, and the effect of its outcome, or -1.
func (c *observedConsultation) findCountingStratum(site, column int) (stratumIndex int, slope float64) {
	for index, courseMask := range c.courseMasks {
		inputs := c.with.bindSites(make([]fault, len(c.with.replies[0])))
		if result := &inputs.Strata[index].Sites[site]; courseMask != 0 && result.State == evidence.Included {
			rate := decision.ListObserved(inputs)[c.therapy][column].Rate
			packet, sign := &result.Packet, 1.0
			if packet.NonResponders[c.therapy] == 0 {
				packet, sign = invertOutcomes(packet), -1
			}
			if addSuccess(packet, c.therapy, ""); sign < 0 {
				result.Packet = *invertOutcomes(packet)
			}
			if slope = sign * (decision.ListObserved(inputs)[c.therapy][column].Rate - rate); slope > 0 {
				return index, slope
			}
		}
	}
	return -1, 0
}

// collectConsultationSeries is collectRowSeries for consultations.
func collectConsultationSeries(
	n *policyNetwork, t *target, outages [][]int, isImport bool,
) (series []rowSeries, priorRate float64) {
	prior := average{sum: 0.5, count: 1}
	// Columns of the same packets have the same offset in every consultation.
	isRead := map[[2]uint64]bool{}
	for _, c := range n.listConsultations(t) {
		with, without := c.collectViews(t.site, outages, isImport)
		hasVerdictSeries := false
		for column := 0; column < 2 && len(with) > 0 && len(without) > 0; column++ {
			stratumIndex, slope := c.findCountingStratum(t.site, column)
			if stratumIndex < 0 {
				continue
			}
			source := with[0].observed[column]
			prior.add(source.Rate)
			observeRates := func(views []consultationView) (observations []observation) {
				for index := range views {
					key := [2]uint64{views[index].observed[column].OffsetKey, uint64(c.therapy)}
					if views[index].columns[column] != nil && !isRead[key] {
						isRead[key] = true
						observations = append(observations, views[index].observeRate(column))
					}
				}
				return observations
			}
			s := rowSeries{courseMask: c.courseMasks[stratumIndex], slope: slope}
			if first, second := observeRates(with), observeRates(without); len(first) > 0 && len(second) > 0 {
				s.likelihood = newShiftLikelihood(first, second, first[0].computeRadius())
				series = append(series, s)
			}
			if hasVerdictSeries {
				continue
			}
			// As in newSelectionLikelihood, the observer knows the thresholds as well as two shown rates tell.
			level := observation{-0.5 / source.StepCount, 0.5 / source.StepCount, math.Sqrt2 * source.OffsetDeviation}
			radius := level.computeRadius() + 2*slope
			observeVerdicts := func(views []consultationView) (observations []observation) {
				for index := range views[:min(len(views), maxVerdictCount)] {
					if views[index].verdict != "" {
						observations = append(observations,
							views[index].observeVerdict(stratumIndex, c.therapy, slope, radius))
					}
				}
				return observations
			}
			if first, second := observeVerdicts(with), observeVerdicts(without); len(first) > 0 && len(second) > 0 {
				s.likelihood, s.isOfSelections = newShiftLikelihood(first, append(second, level), radius), true
				series = append(series, s)
			}
			hasVerdictSeries = true
		}
	}
	return series, prior.sum / float64(prior.count)
}

// maxVerdictCount bounds the verdicts of one consultation that the observer
// inverts, each of which takes many decisions.
const maxVerdictCount = 16

// runConsultationPrivacy compares what consultations and queries disclose of the same outcomes.
func runConsultationPrivacy(options *Options, report *Report) error {
	network, err := options.newNetwork(options.SiteCount)
	if err != nil {
		return err
	}
	n, err := buildPolicyNetwork(network, options.Seed, 0)
	if err != nil {
		return err
	}
	table := report.addTable("Outcomes whose odds change tenfold for a clinician who has the site's case list",
		"profiles", "answers compared", "outcomes", "method 5, whole answer", "method 6, whole answer",
		"method 5, rates", "method 6, rates")
	for _, name := range []string{"by class", "also by regimen, after and ECOG"} {
		n.hasNamedDimensions = name != "by class"
		existing, existingErr := n.drawTargets(network, options, false)
		added, addedErr := n.drawTargets(network, options, true)
		if err := errors.Join(existingErr, addedErr); err != nil {
			return err
		}
		for _, c := range comparisons {
			targets := existing
			if c.isImport {
				targets = added
			}
			// Survival discloses least, and the other two about as much as each other.
			targets = slices.DeleteFunc(slices.Clone(targets),
				func(t target) bool { return profile.Endpoints[t.endpoint] == profile.EndpointAlive })
			rules := []figureRule{defaultRule, ratesRule}
			queries := scoreComparison(n, &c, targets, rules, options.Seed)
			consultations := scoreSeries(collectConsultationSeries, n, &c, targets, rules, options.Seed)
			table.addRow(name, c.name, strconv.Itoa(len(targets)),
				queries[0].formatCell(), consultations[0].formatCell(), queries[1].formatCell(),
				consultations[1].formatCell())
			report.requireAtMost("outcomes isolated by consultations "+c.name+", "+name+", %",
				consultations[0].isolated.computePercent(), math.Round(10*queries[0].isolated.computePercent())/10)
		}
	}
	return nil
}
