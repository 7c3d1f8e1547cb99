package evaluation

import (
	"errors"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// comparedNoiseVariances are the site policies that the privacy study compares. Exact counts come first.
var comparedNoiseVariances = []int32{0, 1, 4}

// policyNetwork is a network in which every site has the same noise policy.
type policyNetwork struct {
	name       string
	definition *profile.Definition
	versions   []*disclosure.Version
}

func (n *policyNetwork) askSites(p profile.Profile) *answer.Inputs {
	inputs := &answer.Inputs{Profile: p, Therapies: n.definition.Therapies, Sites: make([]evidence.SiteResult, len(n.versions))}
	for index, version := range n.versions {
		inputs.Sites[index].Reply = askVersion(version, p)
	}
	return inputs
}

// target is a course whose outcome an attacker tries to infer.
type target struct {
	site      int
	course    cohort.Course
	exposures []exposure
}

// buildPolicyNetworks imports every site under each policy, and draws targetCount courses uniformly.
func buildPolicyNetworks(network *synth.Network, seed uint64, targetCount int) ([]*policyNetwork, []target, error) {
	definition := profile.DefaultDefinition()
	var networks []*policyNetwork
	for _, variance := range comparedNoiseVariances {
		name := "exact counts"
		if variance > 0 {
			name = fmt.Sprintf("noise of variance %d", variance)
		}
		networks = append(networks, &policyNetwork{name, definition, make([]*disclosure.Version, len(network.Sites))})
	}
	sizes := make([]float64, len(network.Sites))
	for index, site := range network.Sites {
		sizes[index] = float64(site.CaseCount)
	}
	cumulativeSizes, random := accumulate(sizes), newRandom(seed, "targets")
	targets := make([]target, targetCount)
	for index := range targets {
		targets[index].site = drawIndex(cumulativeSizes, random)
	}
	errs := mapInParallel(len(network.Sites), func(site int) (err error) {
		courses := network.Sites[site].ListCourses(0)
		for index := range targets {
			if targets[index].site == site {
				targets[index].course = courses[newRandom(seed, "target", index).IntN(len(courses))]
			}
		}
		for index, variance := range comparedNoiseVariances {
			networks[index].versions[site], err = disclosure.Build(disclosure.BuildInput{
				Number: 1, Courses: courses, Definition: definition,
				Key: fmt.Appendf(nil, "%016d%016d", seed, site), Policy: disclosure.Policy{NoiseVariance: variance},
			})
			if err != nil {
				return err
			}
		}
		for index := range targets {
			if targets[index].site == site {
				targets[index].exposures = listExposures(networks[0], &targets[index])
				targets[index].setCourseMasks(networks[0], courses)
			}
		}
		return nil
	})
	return networks, targets, errors.Join(errs...)
}

func runPrivacyStudy(options *Options, report *Report) error {
	network, err := options.newNetwork(options.SiteCount)
	if err != nil {
		return err
	}
	networks, targets, err := buildPolicyNetworks(network, options.Seed, options.TrialCount)
	if err != nil {
		return err
	}
	runNoiseQuality(networks, network.Planted, options, report)
	runPacketInference(networks, targets, report)
	runAnswerInference(networks, targets, report)
	runCaseListInference(networks[0], targets, options.Seed, report)
	return nil
}

// sparsePatientCount separates sparse from well-supported queries, by the patients in their exact packets.
const sparsePatientCount = 100

// runNoiseQuality compares each policy's answers with the suggestions that exact counts give.
func runNoiseQuality(networks []*policyNetwork, planted []synth.PlantedVariant, options *Options, report *Report) {
	traffic := synth.NewTraffic(options.Seed)
	profiles := make([]profile.Profile, options.QueryCount/queriesPerDraw)
	for index := range profiles {
		profiles[index] = traffic.DrawQuery().Profile
	}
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
			ranking := answer.Decide(n.askSites(variant.Profile)).Ranking
			found.addEvent(slices.IndexFunc(ranking, func(entry answer.Row) bool { return entry.Therapy == variant.Therapy }) == 0)
		}
		table.addRow(n.name, fmt.Sprintf("%s of %d", sparseSame.formatPercent(1), sparseSame.count), sparseOther.formatPercent(1),
			sparseEscalated.formatPercent(1), same.formatPercent(1), fmt.Sprintf("%.0f of %d", found.sum, found.count))
	}
}
