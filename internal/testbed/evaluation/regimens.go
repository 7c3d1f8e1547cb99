package evaluation

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// This file scores answers at regimen level. Patients pass through the sites' matching and guard, the clinical rules and the method.

const (
	regimenSiteCount, regimenPatientsPerSite = 20, 100
	maxRegimenTrialCount                     = 400
	// The sites' log odds of success, and the logarithms of their preferences for each regimen, have these deviations.
	siteOutcomeDeviation, sitePreferenceDeviation = 0.3, 0.5
)

// treatmentArm is a regimen after one history, with its relative frequency and its true rate.
type treatmentArm struct {
	earlierDrug, drugs string
	weight, rate       float64
}

// regimenRegime is a population, and a patient with the history after.
type regimenRegime struct {
	name, cancerType, after string
	arms                    []treatmentArm
}

// In each regime, one unlisted regimen has the highest rate.
var regimenRegimes = []regimenRegime{
	{"a partner drug decides", "PAAD", "", []treatmentArm{
		{"", "gemcitabine", 3, 0.12}, {"", "gemcitabine+nab-paclitaxel", 2, 0.42}, {"", "capecitabine+gemcitabine", 1, 0.2},
		{"", "cisplatin+gemcitabine", 1, 0.22}, {"", "fluorouracil+irinotecan+oxaliplatin", 2, 0.3}, {"", "fluorouracil+oxaliplatin", 1, 0.18},
		{"", "gemcitabine+trametinib", 1, 0.55},
	}},
	{"the earlier treatment decides", "PRAD", "abiraterone", []treatmentArm{
		{"abiraterone", "enzalutamide", 1.5, 0.2}, {"abiraterone", "docetaxel", 1.5, 0.42}, {"abiraterone", "radium-223", 0.5, 0.22},
		{"abiraterone", "cabozantinib", 0.5, 0.7},
		{"leuprolide", "enzalutamide", 4, 0.65}, {"leuprolide", "docetaxel", 1.5, 0.45}, {"leuprolide", "radium-223", 0.5, 0.25},
	}},
}

func (r *regimenRegime) drawCourses(random *rand.Rand) []cohort.Course {
	siteShift, cumulativeWeights, totalWeight := siteOutcomeDeviation*random.NormFloat64(), []float64{}, 0.0
	for _, arm := range r.arms {
		totalWeight += arm.weight * math.Exp(sitePreferenceDeviation*random.NormFloat64())
		cumulativeWeights = append(cumulativeWeights, totalWeight)
	}
	courses := make([]cohort.Course, regimenPatientsPerSite)
	for index := range courses {
		armIndex, _ := slices.BinarySearch(cumulativeWeights, totalWeight*random.Float64())
		arm, course := r.arms[armIndex], &courses[index]
		drugs := strings.Split(arm.drugs, "+")
		*course = cohort.Course{
			PatientID: fmt.Sprint("p", index), CancerType: r.cancerType, Stage: "IV", Line: 1,
			Drugs: drugs, Regimen: drugs, IsCombination: len(drugs) > 1,
		}
		if arm.earlierDrug != "" {
			course.Line, course.EarlierDrugs = 2, []string{arm.earlierDrug}
		}
		isSuccess := random.Float64() < computeRate(computeLogOdds(arm.rate)+siteShift)
		course.Outcomes[profile.EndpointResponse.Index()] = cohort.NewOutcome(isSuccess)
	}
	return courses
}

// drawLeadingSets returns the leading set of each of profiles in one drawn network.
func (r *regimenRegime) drawLeadingSets(profiles []profile.Profile, random *rand.Rand) ([][]string, error) {
	network, inputs := definition.DefaultDefinition(), make([]answer.Inputs, len(profiles))
	for site := range regimenSiteCount {
		key := fmt.Appendf(nil, "%032x", random.Uint64())
		version, err := disclosure.Build(disclosure.BuildInput{Number: 1, Courses: r.drawCourses(random), Definition: network, Key: key})
		if err != nil {
			return nil, err
		}
		for index, p := range profiles {
			inputs[index].Sites = append(inputs[index].Sites, evidence.SiteResult{Name: fmt.Sprintf("s%02d", site), Reply: askVersion(version, p)})
		}
	}
	leadingSets := make([][]string, len(profiles))
	for index, p := range profiles {
		inputs[index].Profile, inputs[index].Therapies = p, network.ListAssessedRows(p)
		leadingSets[index] = answer.Decide(&inputs[index]).LeadingSet
	}
	return leadingSets, nil
}

// isRight reports whether leadingSet has a listed regimen within inspect.Margin of the best one for the patient's history.
func (r *regimenRegime) isRight(leadingSet []string) bool {
	list := definition.DefaultDefinition().FindRegimenList(r.cancerType)
	var bestRate, leadingRate float64
	for _, arm := range r.arms {
		row := list.Rows[cohort.FindRegimenRow(list, strings.Split(arm.drugs, "+"))]
		if arm.earlierDrug != r.after || row.IsRemainder {
			continue
		}
		bestRate = max(bestRate, arm.rate)
		if slices.Contains(leadingSet, row.Name) {
			leadingRate = max(leadingRate, arm.rate)
		}
	}
	return leadingRate >= bestRate-inspect.Margin
}

// runRegimens also asks a profile with after without matching that history, as a baseline.
func runRegimens(options *Options, report *Report) error {
	table := report.addTable("Answers by regimen; 20 sites and 2,000 patients", "regime", "profile", "suggestions", "leading set is right")
	for regimeIndex, regime := range regimenRegimes {
		asked := profile.Profile{CancerType: regime.cancerType, After: regime.after, TherapyLevel: profile.LevelRegimen}
		profiles := []profile.Profile{asked}
		if asked.After != "" {
			asked.After, asked.Line, asked.PriorTherapies = "", 2, []string{regime.after}
			profiles = append(profiles, asked)
		}
		failures := make([]error, min(options.TrialCount, maxRegimenTrialCount))
		trials := mapInParallel(len(failures), func(trial int) (leadingSets [][]string) {
			random := rand.New(rand.NewPCG(options.Seed, uint64(regimeIndex*maxRegimenTrialCount+trial)))
			leadingSets, failures[trial] = regime.drawLeadingSets(profiles, random)
			return leadingSets
		})
		if err := errors.Join(failures...); err != nil {
			return err
		}
		for index, p := range profiles {
			var suggested, right average
			for _, leadingSets := range trials {
				suggested.addEvent(len(leadingSets[index]) > 0)
				right.addEvent(regime.isRight(leadingSets[index]))
			}
			table.addRow(regime.name, p.String(), suggested.formatPercent(1), right.formatPercent(1))
			if index == 0 {
				report.requireAtLeast(regime.name+": trials with a right leading set, %", right.computePercent(), 95)
			}
		}
	}
	return nil
}
