package evaluation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/answergen"
)

// unevenNetwork is one profile's replies from sites that differ in size, prescribing, effect and overlap.
type unevenNetwork struct {
	replies          []evidence.Reply
	duplicatesBySite [][]int
	// sourceIndexes holds the site whose patients each site has, with or without further ones. That is itself for most.
	sourceIndexes []int
}

var (
	// The last therapy targets unevenProfile, and only specialized sites give it.
	unevenTherapies = append(slices.Clone(therapies[:5]), eligibility.Therapy{Name: "targeted", TargetGenes: []string{"ALK"}})
	unevenProfile   = profile.Profile{CancerType: "LUAD", Stage: "IV", Line: 1, Biomarkers: []profile.Biomarker{{Gene: "ALK", Variant: "fusion"}}}
)

// drawUnevenNetwork lets noisyShare of the sites add noise. There are then no duplicates, whose packets would differ by their noise alone.
func drawUnevenNetwork(noisyShare float64, random *rand.Rand) *unevenNetwork {
	siteCount, maxPatientCount := int(drawLogUniform(5, 80, random)), drawLogUniform(10, 2000, random)
	tau, practiceDeviation, specializedShare := 0.6*random.Float64(), 1.5*random.Float64(), drawLogUniform(0.02, 0.5, random)
	logOdds, usage := make([]float64, len(unevenTherapies)), make([]float64, len(unevenTherapies))
	for therapy := range logOdds {
		logOdds[therapy], usage[therapy] = -0.8+0.7*random.NormFloat64(), math.Exp(1.5*random.NormFloat64())
	}
	targeted := len(logOdds) - 1
	logOdds[targeted]++
	addPatients := func(stratum answergen.Stratum, patientCount int) {
		siteLogOdds, siteUsage, siteEffect := slices.Clone(logOdds), slices.Clone(usage), random.NormFloat64()
		for therapy := range logOdds {
			siteLogOdds[therapy] += tau * (siteEffect + random.NormFloat64())
			siteUsage[therapy] *= math.Exp(practiceDeviation * random.NormFloat64())
		}
		if siteUsage[targeted] = 0; random.Float64() < specializedShare {
			siteUsage[targeted] = 2 * slices.Max(siteUsage)
		}
		cumulativeUsage := accumulate(siteUsage)
		for range patientCount {
			therapy := drawIndex(cumulativeUsage, random)
			stratum.AddCourse(therapy, random.Float64() < computeRate(siteLogOdds[therapy]))
		}
	}
	n := &unevenNetwork{duplicatesBySite: make([][]int, siteCount)}
	strata := answergen.NewStrata(siteCount, len(unevenTherapies))
	for site, stratum := range strata {
		source, patientCount := site, int(drawLogUniform(1, maxPatientCount, random))
		if noisyShare == 0 && site%2 == 1 && random.IntN(8) == 0 {
			source, patientCount = site-1, patientCount*random.IntN(2)
			n.duplicatesBySite[site], n.duplicatesBySite[source] = []int{source}, []int{site}
			copy(stratum.Responders, strata[source].Responders)
			copy(stratum.NonResponders, strata[source].NonResponders)
		}
		addPatients(stratum, patientCount)
		reply := evidence.Reply{State: evidence.Abstained}
		var noiseVariance int32
		if noisyShare > 0 && random.Float64() < noisyShare {
			noiseVariance = 1 + random.Int32N(4)
		}
		if packet := drawPacket([]answergen.Stratum{stratum}, noiseVariance, random); packet.PatientCount >= evidence.MinPatientCount {
			reply = evidence.Reply{State: evidence.Included, Packet: packet}
		}
		n.replies, n.sourceIndexes = append(n.replies, reply), append(n.sourceIndexes, source)
	}
	return n
}

// closeGather returns the decision of a gather in which the sites have faults. A late one replies if it is awaited.
func (n *unevenNetwork) closeGather(methodVersion int, faults []fault) (*answer.Decision, []evidence.SiteResult) {
	inputs := &answer.Inputs{
		MethodVersion: methodVersion, Profile: unevenProfile, IsSingleStratum: true, Therapies: unevenTherapies, Sites: make([]evidence.SiteResult, len(n.replies)),
	}
	g := gather.New(inputs, func(_, site int) int32 { return n.replies[site].Packet.PatientCount })
	g.DuplicatesBySite = n.duplicatesBySite
	mergeReplies := func(merged fault) {
		for site, siteFault := range faults {
			switch siteFault {
			case offline:
				g.SetMissing(site, evidence.ReasonOffline)
			case merged:
				g.Merge(site, &n.replies[site])
			}
		}
	}
	mergeReplies(noFault)
	decision, closedBy := g.TryClose(false)
	if closedBy == "" {
		mergeReplies(late)
		decision, _ = g.TryClose(true)
	}
	return decision, inputs.Sites
}

// computeHeardShare returns the share of the distinct patients that are at sites for which isHeard holds.
func (n *unevenNetwork) computeHeardShare(isHeard func(site int) bool) float64 {
	heardCounts, patientCounts := make([]float64, len(n.replies)), make([]float64, len(n.replies))
	for site, source := range n.sourceIndexes {
		patientCount := float64(n.replies[site].Packet.PatientCount)
		if patientCounts[source] = max(patientCounts[source], patientCount); isHeard(site) {
			heardCounts[source] = max(heardCounts[source], patientCount)
		}
	}
	if slices.Max(patientCounts) == 0 {
		return 1
	}
	return computeMean(heardCounts) / computeMean(patientCounts)
}

// unevenVerdict is the verdict of a gather in a network of siteCount sites.
type unevenVerdict struct {
	verdict
	siteCount int
}

// judgeUnevenNetworks compares 10 gathers of each network, with 2% of the sites offline and 2% late, with the answer of all sites.
func judgeUnevenNetworks(methodVersion int, seed uint64, networkCount int, noisyShare float64) []unevenVerdict {
	return slices.Concat(mapInParallel(networkCount, func(index int) (verdicts []unevenVerdict) {
		random := newRandom(seed, "uneven", index)
		n := drawUnevenNetwork(noisyShare, random)
		complete, _ := n.closeGather(methodVersion, make([]fault, len(n.replies)))
		for range 10 {
			faults := make([]fault, len(n.replies))
			setRandomFaults(faults, offline, 0.02, random)
			setRandomFaults(faults, late, 0.02, random)
			decision, sites := n.closeGather(methodVersion, faults)
			v := newVerdict(decision, complete)
			v.trueCoverage = n.computeHeardShare(func(site int) bool { return sites[site].IsHeard() }) + 1e-9
			if v.isLost && decision.SiteCoverage >= answer.RequiredSiteCoverage &&
				n.computeHeardShare(func(site int) bool { return faults[site] != offline }) >= answer.RequiredEvidenceCoverage {
				reachable := &unevenNetwork{slices.Clone(n.replies), n.duplicatesBySite, n.sourceIndexes}
				for site := range faults {
					if faults[site] == offline {
						reachable.replies[site] = evidence.Reply{State: evidence.Abstained}
					}
				}
				alone, _ := reachable.closeGather(methodVersion, make([]fault, len(faults)))
				v.isNeedless = !newVerdict(alone, complete).isChanged()
			}
			verdicts = append(verdicts, unevenVerdict{v, len(faults)})
		}
		return verdicts
	})...)
}

// scoreNetworkSizes scores the verdicts of the networks of minSiteCount to maxSiteCount sites.
func scoreNetworkSizes(verdicts []unevenVerdict, minSiteCount, maxSiteCount int) *closingScore {
	score := &closingScore{}
	for _, v := range verdicts {
		if v.siteCount >= minSiteCount && v.siteCount <= maxSiteCount {
			score.add(v.verdict)
		}
	}
	return score
}

func scoreUnevenNetworks(methodVersion int, seed uint64, networkCount int, noisyShare float64) *closingScore {
	return scoreNetworkSizes(judgeUnevenNetworks(methodVersion, seed, networkCount, noisyShare), 0, math.MaxInt)
}

func TestUnevenNetworksChangeNoAnswerSilently(t *testing.T) {
	t.Parallel()
	const networkCount = 10_000
	verdicts := judgeUnevenNetworks(answer.MethodVersion, 1, networkCount, 0)
	previous, current := scoreUnevenNetworks(answer.MethodVersion3, 1, networkCount, 0), scoreNetworkSizes(verdicts, 0, math.MaxInt)
	t.Log(closingHeader, previous.formatRow("method 3"), current.formatRow("this method"))
	requireWithin(t, "overstated coverages", current.overstated.sum, 0, 0)
	requireWithin(t, "silent changes", current.silentlyChanged.computePercent(), 0, 0.01)
	requireWithin(t, "needless escalations beyond those of method 3", current.needless.computePercent()-previous.needless.computePercent(), -100, 0)
	requireWithin(t, "flags", current.flagged.computePercent(), 0, 30)
	// Small networks often have sparse evidence, where a missing site that could decide the result must escalate.
	for _, size := range []struct {
		minSiteCount, maxSiteCount int
		maxNeedlessPercent         float64
	}{{5, 19, 0.4}, {20, 80, 0.2}} {
		name, score := fmt.Sprintf("%d to %d sites", size.minSiteCount, size.maxSiteCount), scoreNetworkSizes(verdicts, size.minSiteCount, size.maxSiteCount)
		t.Log(score.formatRow(name))
		requireWithin(t, "needless escalations at "+name, score.needless.computePercent(), 0, size.maxNeedlessPercent)
	}
}

// The noise of one more site can add or remove a therapy's row, so the flagged share grows with the noise.
func TestMissingSitesWithNoiseChangeNoAnswerSilently(t *testing.T) {
	t.Parallel()
	for noisyShare, maxFlaggedPercent := range map[float64]float64{0.1: 33, 0.3: 33, 1: 38} {
		score := scoreUnevenNetworks(answer.MethodVersion, 1, 4000, noisyShare)
		t.Log(score.formatRow(fmt.Sprint("noise at ", noisyShare)))
		requireWithin(t, "silent changes", score.silentlyChanged.computePercent(), 0, 0.01)
		requireWithin(t, "flags", score.flagged.computePercent(), 0, maxFlaggedPercent)
	}
}
