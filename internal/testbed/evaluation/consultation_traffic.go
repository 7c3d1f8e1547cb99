package evaluation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/decision"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// consultation is a planned consultation with the reply that each site would give in each stratum.
type consultation struct {
	// inputs has no sites.
	inputs *decision.Inputs
	// replies follows the strata. It has a site's packet for any line even where the site would not send it.
	replies [][]evidence.Reply
	// complete is the decision with every site heard.
	complete *decision.Members
}

// bindSites returns the inputs in which the sites with a fault are missing, and those that are paused can still reply.
func (c *consultation) bindSites(faults []fault) *decision.Inputs {
	inputs := *c.inputs
	inputs.Strata = slices.Clone(inputs.Strata)
	for index := range inputs.Strata {
		stratum := &inputs.Strata[index]
		stratum.Sites = make([]evidence.SiteResult, len(faults))
		for siteIndex, siteFault := range faults {
			site := &stratum.Sites[siteIndex]
			site.Reply = c.replies[index][siteIndex]
			if siteFault != noFault {
				setOffline(site)
				site.CanReply = siteFault == paused || siteFault == silent
			}
			if stratum.Role == profile.RoleAnyLine {
				applyFallback(site, inputs.Strata[:index], siteIndex)
			}
		}
	}
	return &inputs
}

// applyFallback changes the result of a site in the stratum of any line as the site and the gather do.
func applyFallback(site *evidence.SiteResult, lineStrata []decision.Stratum, siteIndex int) {
	var lineBounds []int32
	for index := range lineStrata {
		inLine := &lineStrata[index].Sites[siteIndex]
		lineBounds = append(lineBounds, inLine.Bound)
		if inLine.State == evidence.Included {
			site.Reply = evidence.Reply{State: evidence.Abstained}
		}
	}
	site.Bound = gather.BoundFallback(site.Bound, lineBounds)
}

func (c *consultation) decide(faults []fault) *decision.Decision {
	return decision.Decide(c.bindSites(faults))
}

// planConsultation returns the inputs of a consultation for the canonical profile p, without sites, and its strata.
func planConsultation(
	networkDefinition *definition.Definition, p profile.Profile,
) (*decision.Inputs, []profile.Stratum) {
	patient, strata := networkDefinition.PlanConsultation(p)
	inputs := &answer.Inputs{Profile: patient, Therapies: networkDefinition.ListAssessedRows(strata[0].Profile)}
	for _, stratum := range strata {
		inputs.Strata = append(inputs.Strata, answer.Stratum{Stratum: stratum})
	}
	return answer.NewDecisionInputs(inputs), strata
}

// askForPart returns a site's reply for one stratum.
func askForPart(version *disclosure.Version, p profile.Profile) evidence.Reply {
	if decision.UsesLifeTables(p) {
		return version.ComputeLifeTableReply(p, &disclosure.Scratch{})
	}
	return askVersion(version, p)
}

// consultationWorkload is the benchmark's traffic as consultations by regimen, through the real import.
type consultationWorkload struct {
	sites []synth.Site
	// traffic repeats a consultation as often as it is asked.
	traffic []*consultation
}

func newConsultationWorkload(options *Options) (*consultationWorkload, error) {
	network, err := options.newNetwork(options.SiteCount)
	if err != nil {
		return nil, err
	}
	w, networkDefinition := &consultationWorkload{sites: network.Sites}, definition.DefaultDefinition()
	var profiles []profile.Profile
	repliesByKey, consultationByKey := map[string][]evidence.Reply{}, map[string]*consultation{}
	traffic := synth.NewTraffic(options.Seed)
	traffic.FirstSeenShare = firstSeenShare
	for range min(options.QueryCount/queriesPerDraw, maxConsultationDrawCount) {
		drawn := traffic.DrawQuery().Profile
		drawn.TherapyLevel = profile.LevelRegimen
		p, err := networkDefinition.NormalizeProfile(drawn, nil)
		if err != nil {
			return nil, err
		}
		if consultationByKey[p.Key()] == nil {
			inputs, strata := planConsultation(networkDefinition, p)
			c := &consultation{inputs: inputs}
			for _, stratum := range strata {
				key := stratum.Profile.Key()
				if repliesByKey[key] == nil {
					repliesByKey[key] = make([]evidence.Reply, len(w.sites))
					profiles = append(profiles, stratum.Profile)
				}
				c.replies = append(c.replies, repliesByKey[key])
			}
			consultationByKey[p.Key()] = c
		}
		w.traffic = append(w.traffic, consultationByKey[p.Key()])
	}
	err = errors.Join(mapInParallel(len(w.sites), func(site int) error {
		version, err := disclosure.Build(newBuildInput(networkDefinition, options.Seed, site,
			w.sites[site].ListCourses(0)))
		if err != nil {
			return fmt.Errorf("site %s: %w", w.sites[site].Name, err)
		}
		for _, p := range profiles {
			repliesByKey[p.Key()][site] = askForPart(version, p)
		}
		return nil
	})...)
	return w, err
}

// maxConsultationDrawCount limits the traffic, and so the memory. Further consultations repeat it with other faults.
const maxConsultationDrawCount = 4000

// unsentScore holds what missing sites did to some consultations.
type unsentScore struct {
	suggested, listed, waited, flagged average
	// changed counts the answers with figures whose status or leader differs from that of all sites.
	changed, silentlyChanged average
	// lostByClosing counts the suggestions that waiting for the paused sites would have given.
	lostByClosing average
}

var unsentHeader = []string{
	"suggestions", "suggestions or options", "wait", "flagged", "differ from all sites", "differ without the flag",
	"suggestions lost by not waiting",
}

func (s *unsentScore) formatRow(name string) []string {
	return []string{
		name, s.suggested.formatPercent(1), s.listed.formatPercent(1), s.waited.formatPercent(2),
		s.flagged.formatPercent(1),
		s.changed.formatPercent(2), fmt.Sprintf("%.0f of %d", s.silentlyChanged.sum, s.silentlyChanged.count),
		s.lostByClosing.formatPercent(2),
	}
}

// unsentResult is one consultation after its wait.
type unsentResult struct {
	isSuggestion, hasOptions, hasFigures, hasWaited, isFlagged, isChanged, isLost bool
}

// runWithFaults decides once the healthy sites have replied. If it is advised to wait, it decides again
// with the paused sites that reply by the deadline.
func (c *consultation) runWithFaults(faults []fault, random *rand.Rand) unsentResult {
	d := c.decide(faults)
	m, hasWaited := &d.Members, d.ShouldWait
	isLost := false
	if hasWaited || m.MissingCouldChangeTop && len(m.LeadingSet) == 0 {
		for index := range faults {
			if faults[index] == paused && drawRemainingPause(random) <= gatherDeadline {
				faults[index] = noFault
			}
		}
		if later := &c.decide(faults).Members; hasWaited {
			m = later
		} else {
			isLost = len(later.LeadingSet) > 0
		}
	}
	isChanged := m.Status != c.complete.Status ||
		len(m.LeadingSet) > 0 && !slices.Contains(m.LeadingSet, c.complete.LeadingSet[0])
	return unsentResult{
		len(m.LeadingSet) > 0, len(m.Options) > 0, m.HasFigures(), hasWaited, m.MissingCouldChangeTop, isChanged,
		isLost,
	}
}

func scoreUnsent(results []unsentResult) (s unsentScore) {
	for _, result := range results {
		s.suggested.addEvent(result.isSuggestion)
		s.listed.addEvent(result.hasOptions)
		s.waited.addEvent(result.hasWaited)
		s.lostByClosing.addEvent(result.isLost)
		if result.hasFigures {
			s.flagged.addEvent(result.isFlagged)
			s.changed.addEvent(result.isChanged)
			s.silentlyChanged.addEvent(result.isChanged && !result.isFlagged)
		}
	}
	return s
}

func (w *consultationWorkload) scoreScenario(sc *scenario, seed uint64, count int) unsentScore {
	return scoreUnsent(mapInParallel(count, func(index int) unsentResult {
		random, faults := newRandom(seed, "consultation", sc.name, index), make([]fault, len(w.sites))
		sc.setFaults(faults, w.sites, random)
		return w.traffic[index%len(w.traffic)].runWithFaults(faults, random)
	}))
}

func runConsultationTraffic(options *Options, report *Report) error {
	w, err := newConsultationWorkload(options)
	if err == nil {
		w.runScenarios(options, report)
	}
	return err
}

func (w *consultationWorkload) runScenarios(options *Options, report *Report) {
	for index, complete := range mapInParallel(len(w.traffic), func(index int) *decision.Members {
		return &w.traffic[index].decide(make([]fault, len(w.sites))).Members
	}) {
		w.traffic[index].complete = complete
	}
	table := report.addTable("Consultations of the benchmark's traffic with missing sites",
		append([]string{"scenario"}, unsentHeader...)...)
	score := w.scoreScenario(&standardScenario, options.Seed, options.QueryCount)
	table.addRow(score.formatRow(standardScenario.name)...)
	report.requireAtMost("consultations that differ from all sites without the flag, %",
		score.silentlyChanged.computePercent(), 0.01)
	report.requireAtMost("consultations that wait for a late site, %", score.waited.computePercent(), 0.65)
	worstPercent := 0.0
	for _, sc := range []scenario{{"largest sites silent", setLargestSites(silent)},
		{"one region offline", setRegion(offline)}} {
		score := w.scoreScenario(&sc, options.Seed, options.QueryCount/minorRunDivisor)
		table.addRow(score.formatRow(sc.name)...)
		worstPercent = max(worstPercent, score.silentlyChanged.computePercent())
	}
	report.requireAtMost("consultations that differ without the flag in the worst other scenario, %", worstPercent,
		0.05)
}

// unsentRegimes lose 4% of their sites. Their results are closer than those of the benchmark's traffic.
var unsentRegimes = []survivalRegime{
	{name: "30 sites", effectSD: 0.35, interactionSD: 0.1},
	{name: "30 sites, 600 courses", effectSD: 0.7, interactionSD: 0.1, courseCount: 600},
	{name: "400 sites", effectSD: 0.35, interactionSD: 0.1, siteCount: 400, courseCount: 20_000},
	{name: "30 sites, line open", effectSD: 0.35, interactionSD: 0.1, isLineOpen: true},
	{name: "30 sites, stage open", effectSD: 0.5, interactionSD: 0.1, earlyShare: 0.2, isStageOpen: true,
		courseCount: 10_000},
	{name: "30 sites, noise", effectSD: 0.5, interactionSD: 0.1, noiseVariance: 1},
	{name: "a targeted variant at 20 sites", variant: &rareVariant{
		holderCount: 20, minSize: 3, maxSize: 7, spansLines: true, isTargeted: true, hazard: 0.92,
		effects: []float64{-0.9, 0}, usage: []float64{1, 1}, generalEffects: []float64{0, 0},
		generalUsage: []float64{0, 1},
	}},
}

// faultSetsPerTrial is the number of times that each trial of unsentRegimes loses other sites.
const faultSetsPerTrial = 10

func (r *survivalRegime) scoreUnsent(seed uint64, trialCount int) unsentScore {
	return scoreUnsent(slices.Concat(mapInParallel(trialCount, func(index int) (results []unsentResult) {
		random := newRandom(seed, "unsent", r.name, index)
		c := &consultation{inputs: r.drawTrial(random).inputs}
		c.complete = &decision.Decide(c.inputs).Members
		for _, stratum := range c.inputs.Strata {
			replies := make([]evidence.Reply, len(stratum.Sites))
			for site := range replies {
				replies[site] = stratum.Sites[site].Reply
			}
			c.replies = append(c.replies, replies)
		}
		for range faultSetsPerTrial {
			faults := make([]fault, len(c.replies[0]))
			setRandomFaults(faults, offline, 0.04, random)
			results = append(results, c.runWithFaults(faults, random))
		}
		return results
	})...))
}

func runUnsentRegimes(options *Options, report *Report) {
	table := report.addTable("Simulated consultations with 4% of the sites offline",
		append([]string{"regime"}, unsentHeader...)...)
	var silent average
	for _, r := range unsentRegimes {
		score := r.scoreUnsent(options.Seed, options.TrialCount)
		table.addRow(score.formatRow(r.name)...)
		silent.sum += score.silentlyChanged.sum
		silent.count += score.silentlyChanged.count
	}
	report.requireAtMost("simulated consultations that differ from all sites without the flag, %",
		silent.computePercent(), 0.01)
}
