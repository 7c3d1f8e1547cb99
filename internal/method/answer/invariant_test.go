package answer_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

// invariantProfiles pairs profiles with a regimen that did best. isStandard is false if nothing shows that it suits the patient.
var invariantProfiles = []struct {
	cancerType, findings, regimen string
	isStandard                    bool
}{
	{"STAD", "", "platinum fluoropyrimidine", true},
	{"UCEC", "TP53 R175H", "platinum taxane", true},
	{"COAD", "MSI-H", "anti_pd1", true},
	{"COAD", "BRAF V600E", "braf_mek_inhibitor egfr_inhibitor", true},
	{"PRAD", "ATM truncating; TP53 R175H", "parp_inhibitor", true},
	{"NFIB", "NF1 truncating", "braf_mek_inhibitor", true},
	{"LGSOC", "", "braf_mek_inhibitor", true},
	{"LUSC", "", "egfr_inhibitor platinum", true},
	{"LUAD", "MET exon 14 skipping", "alk_inhibitor", true},
	{"LUAD", "EGFR exon 20 insertion; EGFR amplification", "egfr_inhibitor", true},
	{"LUAD", "EGFR L858R; EGFR amplification; TP53 R175H", "egfr_inhibitor anti_vegf", true},
	{"LUAD", "EGFR mutation; EGFR amplification", "egfr_inhibitor", true},
	{"SKCM", "BRAF fusion; BRAF amplification", "braf_mek_inhibitor", true},
	{"ULMS", "RAD51B truncating", "parp_inhibitor", false}, // in no list of uses
	{"LUAD", "", "alk_inhibitor", false},
	{"LUAD", "PD-L1 high; TP53 R175H", "alk_inhibitor", false},
	{"IDC", "ER positive", "her2_therapy", false},
	{"SKCM", "", "braf_mek_inhibitor", false},
}

// drawRegimenSite returns a site whose patients each receive one of regimens. The first has bestShare of them and 75% responses, and the others at most 35%.
func drawRegimenSite(random *rand.Rand, therapyCount, patientCount int, regimens [][]int, bestShare float64, hasStrata bool) evidence.SiteResult {
	stratum, combinationCounts := answergen.NewStrata(1, therapyCount)[0], make([]int32, therapyCount)
	for range patientCount {
		index, rate := 0, 0.75
		if random.Float64() >= bestShare {
			index = 1 + random.IntN(len(regimens)-1)
			rate = 0.35 / float64(index)
		}
		isSuccess := random.Float64() < rate
		for _, therapy := range regimens[index] {
			stratum.AddCourse(therapy, isSuccess)
			combinationCounts[therapy] += int32(len(regimens[index]) - 1)
		}
	}
	packet := answergen.NewPacket(stratum)
	if packet.PatientCount, packet.CombinationCourses = int32(patientCount), combinationCounts; !hasStrata {
		packet.Excess, packet.Overlap = nil, nil
	}
	return evidence.SiteResult{Reply: evidence.Reply{State: evidence.Included, Packet: packet}}
}

func TestClearlyBestRegimenIsNeverReplacedByAWorseOne(t *testing.T) {
	definition, checkedCount, widelyUsedCount, escalatedCount := definition.DefaultDefinition(), 0, 0, 0
	findTherapy := func(name string) int {
		return slices.IndexFunc(definition.Therapies, func(therapy eligibility.Therapy) bool { return therapy.Name == name })
	}
	for trial := range 3000 {
		random, test := rand.New(rand.NewPCG(1, uint64(trial))), invariantProfiles[trial%len(invariantProfiles)]
		input, bestNames := profile.Profile{CancerType: test.cancerType}, strings.Fields(test.regimen)
		if test.findings != "" {
			input.Biomarkers = []profile.Biomarker{{Gene: test.findings}}
		}
		regimens := [][]int{nil}
		for _, name := range bestNames {
			regimens[0] = append(regimens[0], findTherapy(name))
		}
		for _, name := range []string{"taxane", "anti_vegf", "platinum", "anti_pd1"}[:3+random.IntN(2)] {
			if !slices.Contains(bestNames, name) {
				regimens = append(regimens, []int{findTherapy(name)})
			}
		}
		// Only the large sites give the best regimen.
		bestShare, hasStrata := 0.05+0.85*random.Float64(), random.IntN(2) == 0
		var large, small []evidence.SiteResult
		for range 2 + random.IntN(1+random.IntN(15)) {
			large = append(large, drawRegimenSite(random, len(definition.Therapies), 30+random.IntN(300), regimens, bestShare, hasStrata))
		}
		for range int(math.Pow(200, random.Float64())) {
			small = append(small, drawRegimenSite(random, len(definition.Therapies), 3+random.IntN(5), regimens, 0, hasStrata))
		}
		inputs := newInputs(require.Value(definition.NormalizeProfile(input, nil)), large, small)
		inputs.Therapies = definition.Therapies
		var patientCount, bestCount, bestResponderCount int32
		for _, site := range inputs.Sites {
			patientCount, bestResponderCount = patientCount+site.Packet.PatientCount, bestResponderCount+site.Packet.Responders[regimens[0][0]]
			bestCount += site.Packet.Responders[regimens[0][0]] + site.Packet.NonResponders[regimens[0][0]]
		}
		if bestCount < 60 || 3*bestResponderCount < 2*bestCount {
			continue
		}
		checkedCount++
		leader, isWidelyUsed := getLeader(inputs), test.isStandard && 2*bestCount >= patientCount
		if isWidelyUsed {
			widelyUsedCount++
		}
		standing := eligibility.AssessTherapies(inputs.Profile, definition.Therapies)[regimens[0][0]].Standing
		if standing == eligibility.StandingOffTarget && 5*bestCount < patientCount {
			if leader == bestNames[0] {
				t.Errorf("trial %d, %+v: an off-target therapy of %d of %d patients leads", trial, test, bestCount, patientCount)
			}
		} else if leader != "" && (!test.isStandard || !slices.Contains(bestNames, leader)) || leader == "" && isWidelyUsed {
			t.Errorf("trial %d, %+v: %d of %d patients at %d of %d sites received the regimen; decision = %s",
				trial, test, bestCount, patientCount, len(large), len(inputs.Sites), summarize(answer.Decide(inputs)))
		}
		inputs.MethodVersion = answer.MethodVersion4
		decision := answer.Decide(inputs)
		leadingSet := decision.LeadingSet
		hasBest := slices.ContainsFunc(leadingSet, func(name string) bool { return slices.Contains(bestNames, name) })
		if len(leadingSet) == 0 && isWidelyUsed {
			escalatedCount++
		}
		if len(leadingSet) > 0 && hasBest != test.isStandard {
			t.Errorf("trial %d, %+v: %d of %d patients received the regimen; decision of method 4 = %s", trial, test, bestCount, patientCount, summarize(decision))
		}
	}
	if 50*escalatedCount > widelyUsedCount {
		t.Errorf("method 4 escalated %d of %d trials with a widely used regimen, expected at most 2%%", escalatedCount, widelyUsedCount)
	}
	if checkedCount < 2000 || widelyUsedCount < 500 {
		t.Errorf("checked %d trials, of which %d with a widely used regimen; expected at least 2000 and 500", checkedCount, widelyUsedCount)
	}
}
