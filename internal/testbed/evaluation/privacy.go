package evaluation

import (
	"errors"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// comparedNoiseVariances are the site policies that the noise study compares. Exact counts come first.
var comparedNoiseVariances = []int32{0, 1, 4}

// policyNetwork is a network in which every site has the same noise policy.
type policyNetwork struct {
	name       string
	definition *definition.Definition
	versions   []*disclosure.Version
	// hasNamedDimensions is that of caseList.
	hasNamedDimensions bool
}

func (n *policyNetwork) askSites(p profile.Profile) *answer.Inputs {
	inputs := &answer.Inputs{Profile: p, Therapies: n.definition.ListRows(p), Sites: make([]evidence.SiteResult, len(n.versions))}
	inputs.IsSingleStratum, inputs.PatientBlock = n.definition.Vocabulary.IsSingleStratum(p), n.definition.Vocabulary.FindPatientBlock(p)
	for index, version := range n.versions {
		inputs.Sites[index].Reply = askVersion(version, p)
	}
	return inputs
}

func newBuildInput(definition *definition.Definition, seed uint64, site int, courses []cohort.Course) disclosure.BuildInput {
	return disclosure.BuildInput{Number: 1, Courses: courses, Definition: definition, Key: fmt.Appendf(nil, "%016d%016d", seed, site)}
}

// buildPolicyNetwork imports every site with the given noise variance.
func buildPolicyNetwork(network *synth.Network, seed uint64, variance int32) (*policyNetwork, error) {
	n := &policyNetwork{"exact counts", definition.DefaultDefinition(), make([]*disclosure.Version, len(network.Sites)), false}
	if variance > 0 {
		n.name = fmt.Sprintf("noise of variance %d", variance)
	}
	return n, errors.Join(mapInParallel(len(network.Sites), func(site int) (err error) {
		input := newBuildInput(n.definition, seed, site, network.Sites[site].ListCourses(0))
		input.Policy.NoiseVariance = variance
		n.versions[site], err = disclosure.Build(input)
		return err
	})...)
}

// drawTargets draws up to options.TrialCount targets per endpoint, from sites in proportion to their size.
// With isImport they are patients that the next monthly import adds.
func (n *policyNetwork) drawTargets(network *synth.Network, options *Options, isImport bool) ([]target, error) {
	sizes, targetCounts := make([]float64, len(network.Sites)), make([]int, len(network.Sites))
	for index, site := range network.Sites {
		sizes[index] = float64(site.CaseCount)
	}
	cumulativeSizes, random := accumulate(sizes), newRandom(options.Seed, "target sites")
	for range options.TrialCount {
		targetCounts[drawIndex(cumulativeSizes, random)]++
	}
	targetsBySite := make([][]target, len(network.Sites))
	errs := mapInParallel(len(network.Sites), func(site int) error {
		if targetCounts[site] == 0 {
			return nil
		}
		cases, err := n.readCaseList(&network.Sites[site], site, options.Seed, isImport)
		if err != nil {
			return err
		}
		cases.hasNamedDimensions = n.hasNamedDimensions
		for endpoint := range profile.EndpointCount {
			targetsBySite[site] = append(targetsBySite[site], cases.drawTargets(endpoint, targetCounts[site], options.Seed)...)
		}
		return nil
	})
	return slices.Concat(targetsBySite...), errors.Join(errs...)
}

func (n *policyNetwork) readCaseList(hospital *synth.Site, site int, seed uint64, isImport bool) (*caseList, error) {
	if !isImport {
		return newCaseList(n.definition, site, hospital.ListCourses(0), n.versions[site], nil), nil
	}
	input := newBuildInput(n.definition, seed, site, hospital.ListCourses(1))
	input.Number, input.Previous = 2, n.versions[site]
	refreshed, err := disclosure.Build(input)
	if err != nil {
		return nil, err
	}
	return newCaseList(n.definition, site, input.Courses, refreshed, input.Previous), nil
}

func runPrivacyStudy(options *Options, hasNamedDimensions bool, report *Report) error {
	network, err := options.newNetwork(options.SiteCount)
	if err != nil {
		return err
	}
	exact, err := buildPolicyNetwork(network, options.Seed, 0)
	if err != nil {
		return err
	}
	exact.hasNamedDimensions = hasNamedDimensions
	existing, existingErr := exact.drawTargets(network, options, false)
	added, addedErr := exact.drawTargets(network, options, true)
	if err := errors.Join(existingErr, addedErr); err != nil {
		return err
	}
	runUnanimousPackets(existing, report)
	runCaseListInference(exact, existing, added, options.Seed, report)
	runSharedPatientAlarms(exact, network.Planted, existing, options, report)
	return nil
}

func runNoiseStudy(options *Options, report *Report) error {
	network, err := options.newNetwork(options.SiteCount)
	if err != nil {
		return err
	}
	networks := make([]*policyNetwork, len(comparedNoiseVariances))
	for index, variance := range comparedNoiseVariances {
		if networks[index], err = buildPolicyNetwork(network, options.Seed, variance); err != nil {
			return err
		}
	}
	targets, err := networks[0].drawTargets(network, options, false)
	if err != nil {
		return err
	}
	runNoiseQuality(networks, network.Planted, options, report)
	runPacketInference(networks, targets, report)
	runAnswerInference(networks, targets, report)
	return nil
}

func drawTrafficProfiles(options *Options) []profile.Profile {
	traffic := synth.NewTraffic(options.Seed)
	profiles := make([]profile.Profile, options.QueryCount/queriesPerDraw)
	for index := range profiles {
		profiles[index] = traffic.DrawQuery().Profile
	}
	return profiles
}

// sparsePatientCount separates sparse from well-supported queries, by the patients in their exact packets.
const sparsePatientCount = 100

// runNoiseQuality compares each policy's answers with the suggestions that exact counts give.
func runNoiseQuality(networks []*policyNetwork, planted []synth.PlantedVariant, options *Options, report *Report) {
	profiles := drawTrafficProfiles(options)
	type result struct{ leader, patientCount int }
	table := report.addTable("Answer quality by site policy, against the suggestions from exact counts", "policy",
		"sparse: same leader", "sparse: other leader", "sparse: escalates", "other queries: same leader", "planted variants found")
	var exactResults []result
	for _, n := range networks {
		results := mapInParallel(len(profiles), func(index int) result {
			inputs := n.askSites(profiles[index])
			r := result{leader: getLeader(answer.Decide(inputs), inputs.Therapies)}
			for _, site := range inputs.Sites {
				r.patientCount += int(site.Packet.PatientCount)
			}
			return r
		})
		if exactResults == nil {
			exactResults = results
		}
		var sparseSame, sparseOther, sparseEscalated, same, found average
		for index, exact := range exactResults {
			if leader := results[index].leader; exact.leader >= 0 && exact.patientCount < sparsePatientCount {
				sparseSame.addEvent(leader == exact.leader)
				sparseOther.addEvent(leader >= 0 && leader != exact.leader)
				sparseEscalated.addEvent(leader < 0)
			} else if exact.leader >= 0 {
				same.addEvent(leader == exact.leader)
			}
		}
		for _, variant := range planted {
			ranking := answer.Decide(n.askSites(variant.Profile)).Frozen.Ranking
			found.addEvent(slices.IndexFunc(ranking, func(entry answer.Row) bool { return entry.Therapy == variant.Therapy }) == 0)
		}
		table.addRow(n.name, fmt.Sprintf("%s of %d", sparseSame.formatPercent(1), sparseSame.count), sparseOther.formatPercent(1),
			sparseEscalated.formatPercent(1), same.formatPercent(1), fmt.Sprintf("%.0f of %d", found.sum, found.count))
	}
}
