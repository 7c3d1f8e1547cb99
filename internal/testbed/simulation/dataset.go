package simulation

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	datasetCount    = 12
	versionCount    = 3
	patientIDPrefix = "patient-"
)

var (
	networkDefinition = definition.DefaultDefinition()
	definitionDigest  = networkDefinition.Digest()
	definitionSet     = definitions.NewSet(networkDefinition)
	definitionID      = wire.NewDefinitionID(definitionDigest)
	catalogKey        = []byte("catalog key of the simulation")
	stages            = []string{"I", "II", "III", "IV"}
)

// cancerTypes gives the response rates of the first three therapies, and the patients that an import adds to each stage, by
// dataset. Each count is 0 or at least the floor, so the differencing guard withholds nobody and the truth is a plain count.
var cancerTypes = []struct {
	code          string
	responseRates [3]float64
	patientCounts [datasetCount]int
	// firstVersion is the first evidence version with the patients of dataset 1.
	firstVersion int
}{
	{"LUAD", [3]float64{0.7, 0.3, 0.2}, [...]int{30, 24, 3, 18, 6, 12, 3, 21, 9, 0, 15, 3}, 1}, // a clear leader
	{"COAD", [3]float64{0.5, 0.2, 0.5}, [...]int{12, 15, 9, 6, 12, 9, 15, 6, 12, 9, 6, 12}, 1}, // a tie that any site can change
	{"PAAD", [3]float64{0.85, 0.15, 0.15}, [...]int{9, 0, 0, 0, 6, 6, 0, 0, 0, 0, 0, 0}, 1},    // needs each of three sites
	{"STAD", [3]float64{0.2, 0.75, 0.2}, [...]int{3, 60, 3, 6, 3, 0, 3, 0, 3, 3, 0, 3}, 2},     // an import creates a referral center
}

// profiles lists every profile that clients submit.
var profiles = func() (all []profile.Profile) {
	for _, cancerType := range cancerTypes {
		for _, stage := range append([]string{""}, stages...) {
			all = append(all, profile.Profile{CancerType: cancerType.code, Stage: stage})
		}
	}
	return all
}()

// evidenceVersion is immutable, so concurrent simulations share it.
type evidenceVersion struct {
	*disclosure.Version
	bounds *evidence.Bounds
	// counts follows profiles. It comes from the courses, without the product's code.
	counts []trueCounts
}

type trueCounts struct {
	patientCount              int32
	responders, nonResponders []int32
}

// getDatasets returns the evidence versions of each dataset, oldest first.
var getDatasets = sync.OnceValue(func() (datasets [datasetCount][]*evidenceVersion) {
	for index := range datasets {
		random, key := rand.New(rand.NewPCG(uint64(index), 0)), sha256.Sum256([]byte{byte(index)})
		input := disclosure.BuildInput{Definition: networkDefinition, Key: key[:]}
		for number := 1; number <= versionCount; number++ {
			input.Number, input.Courses = uint64(number), appendImport(slices.Clip(input.Courses), random, index, number)
			input.Previous = require.Value(disclosure.Build(input))
			version := &evidenceVersion{Version: input.Previous, bounds: input.Previous.BuildBounds(networkDefinition.Vocabulary, catalogKey, evidence.MaxTableKeyCount)}
			for _, p := range profiles {
				version.counts = append(version.counts, countCourses(input.Courses, p))
			}
			datasets[index] = append(datasets[index], version)
		}
	}
	return datasets
})

func appendImport(courses []cohort.Course, random *rand.Rand, datasetIndex, versionNumber int) []cohort.Course {
	for _, cancerType := range cancerTypes {
		if datasetIndex == 1 && versionNumber < cancerType.firstVersion {
			continue
		}
		for _, stage := range stages {
			for index := range cancerType.patientCounts[datasetIndex] {
				therapy := index % len(cancerType.responseRates)
				course := cohort.Course{
					PatientID: fmt.Sprint(patientIDPrefix, len(courses)), CancerType: cancerType.code, Stage: stage, Line: 1, Therapy: networkDefinition.Therapies[therapy].Name,
				}
				course.Outcomes[profile.EndpointResponse.Index()] = cohort.NewOutcome(random.Float64() < cancerType.responseRates[therapy])
				courses = append(courses, course)
			}
		}
	}
	return courses
}

func countCourses(courses []cohort.Course, p profile.Profile) trueCounts {
	counts := trueCounts{responders: make([]int32, len(networkDefinition.Therapies)), nonResponders: make([]int32, len(networkDefinition.Therapies))}
	for _, course := range courses {
		if course.CancerType != p.CancerType || p.Stage != "" && course.Stage != p.Stage {
			continue
		}
		therapy := slices.IndexFunc(networkDefinition.Therapies, func(candidate eligibility.Therapy) bool { return candidate.Name == course.Therapy })
		counts.patientCount++
		if course.IsResponder() {
			counts.responders[therapy]++
		} else {
			counts.nonResponders[therapy]++
		}
	}
	return counts
}
