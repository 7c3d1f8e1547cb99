// Package answergen generates varied inputs of answers. It draws only integers, so a seed gives
// the same inputs on every processor.
package answergen

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

var profiles = []profile.Profile{
	{CancerType: "LUAD"},
	{CancerType: "LUAD", Stage: "IV", Line: 1},
	{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "L858R"}}},
	{Biomarkers: []profile.Biomarker{{Gene: "EGFR"}, {Gene: "TP53", Variant: "R213*"}}, Line: 2},
	{
		CancerType: "IDC", Biomarkers: []profile.Biomarker{{Gene: "ER", Variant: "negative"}}, Stage: "III", Line: 3,
		Context: []profile.Biomarker{{Gene: "EGFR", Variant: "Q3741>QQ"}}, PriorTherapies: []string{"therapy_2"},
	},
}

func choose[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// Shape fixes the size of generated inputs.
type Shape struct {
	SiteCount, TherapyCount int
	// MaxPatientCount bounds a site's matching patients; a site with fewer than the floor abstains.
	MaxPatientCount int
	// UnheardPercent is the probability that a site is missing or refuses.
	UnheardPercent int
	// FilterFactor is the ratio of the patients under a catalog key to those that match.
	FilterFactor  int
	NoiseVariance int32
	// IsConfounded sends therapy 0 to the sites with good outcomes and therapy 1 to the others.
	IsConfounded bool
	// PercentRates replaces the drawn success rates of the first therapies, so that several draws can share them.
	PercentRates []int
}

// DrawShape returns a shape, from an empty network to 400 sites.
func DrawShape(random *rand.Rand) Shape {
	shape := Shape{
		SiteCount:       choose(random, 0, 2, 3, 4, 6, 8, 12, 12, 30, 30, 60, 60, 400),
		TherapyCount:    choose(random, 1, 2, 2, 3, 3, 12, 12, 12, eligibility.MaxTherapyCount),
		MaxPatientCount: choose(random, 4, 6, 12, 12, 40, 300, 2000),
		UnheardPercent:  choose(random, 0, 3, 3, 10, 30),
		FilterFactor:    choose(random, 1, 1, 8),
		NoiseVariance:   choose[int32](random, 0, 0, 0, 0, 1, 2),
		IsConfounded:    random.IntN(4) == 0,
	}
	if shape.SiteCount < 10 && random.IntN(10) == 0 {
		shape.MaxPatientCount = 30_000
	}
	return shape
}

// DrawInputs returns valid inputs of the given shape.
func DrawInputs(random *rand.Rand, shape Shape) *answer.Inputs {
	inputs := &answer.Inputs{
		QueryID: fmt.Sprintf("query-%08x", random.Uint32()), Hospital: choose(random, "r01-s001", `Hôpital "Nord" <a&b>\`+"\n"),
		CreatedAt: time.Unix(1_800_000_000+random.Int64N(1e7), 0).UTC(), Profile: choose(random, profiles...),
	}
	inputs.IsSingleStratum = vocabulary.BuiltinVocabulary().IsSingleStratum(inputs.Profile)
	percentRates := make([]int, shape.TherapyCount)
	for index := range percentRates {
		percentRates[index] = choose(random, random.IntN(40), random.IntN(101))
		inputs.Therapies = append(inputs.Therapies, eligibility.Therapy{Name: fmt.Sprint("therapy_", index)})
	}
	copy(percentRates, shape.PercentRates)
	inputs.Therapies[len(percentRates)*2/3].TargetGenes = []string{"ALK"}
	inputs.Therapies[0].TargetGenes = []string{"EGFR"}
	inputs.Therapies[len(percentRates)/2].Prerequisites = []profile.Biomarker{{Gene: "ER", Variant: "positive"}}

	for index := range shape.SiteCount {
		patientCount := random.IntN(shape.MaxPatientCount + 1)
		site := evidence.SiteResult{
			Name: fmt.Sprintf("r%02d-s%03d", index/14, index%14), Region: fmt.Sprintf("r%02d", index/14), ImportedAt: 1_790_000_000 + int64(index*7919%1000),
			Reply: evidence.Reply{State: evidence.Abstained},
		}
		if keyCount := patientCount * shape.FilterFactor; keyCount >= evidence.MinPatientCount {
			site.Bound = 1 << bits.Len(uint(keyCount-1))
		}
		switch isUnheard := random.IntN(100) < shape.UnheardPercent; {
		case isUnheard && random.IntN(3) == 0:
			site.State, site.Reason = evidence.Refused, choose(random, evidence.ReasonBudgetExhausted, evidence.ReasonPaused, evidence.ReasonRequesterLimit)
		case isUnheard:
			site.State, site.Reason = evidence.Missing, choose(random, evidence.ReasonOffline, evidence.ReasonLate, evidence.ReasonInvalidReply)
		case patientCount >= evidence.MinPatientCount:
			evidenceVersion := 1 + random.Uint64N(200)
			site.State, site.Packet = evidence.Included, drawPacket(random, &shape, patientCount, percentRates)
			site.Packet.EvidenceVersion = evidenceVersion
		}
		inputs.Sites = append(inputs.Sites, site)
	}
	return inputs
}

func drawPacket(random *rand.Rand, shape *Shape, patientCount int, percentRates []int) evidence.Packet {
	var releaseID evidence.ReleaseID
	for index := range releaseID {
		releaseID[index] = byte(random.Uint32())
	}
	siteShift, preferred := random.IntN(21)-10, random.IntN(2)
	if shape.IsConfounded {
		siteShift = 30 - 60*preferred
	}
	// The strata and combinations take no draw, so that the frozen documents of method version 1 keep their inputs.
	strata := NewStrata(1+int(releaseID[0]%3), len(percentRates))
	for patient := range patientCount {
		therapy := random.IntN(1 + random.IntN(len(percentRates)))
		if shape.IsConfounded && random.IntN(4) > 0 {
			therapy = preferred % len(percentRates)
		}
		strata[min(patient%4, therapy+1)%len(strata)].AddCourse(therapy, random.IntN(100) < percentRates[therapy]+siteShift)
	}
	packet := NewPacket(strata...)
	packet.ReleaseID, packet.NoiseVariance = releaseID, shape.NoiseVariance
	for therapy, percent := range percentRates {
		packet.CombinationCourses[therapy] = (packet.Responders[therapy] + packet.NonResponders[therapy]) * int32(percent%4) / 3
	}
	if shape.NoiseVariance > 0 {
		packet.Excess, packet.Overlap, packet.CombinationCourses = nil, nil, nil
	}
	// The difference of two coin flips has variance 1/2.
	for range 2 * shape.NoiseVariance {
		for therapy := range percentRates {
			packet.Responders[therapy] += random.Int32N(2) - random.Int32N(2)
			packet.NonResponders[therapy] += random.Int32N(2) - random.Int32N(2)
		}
	}
	return packet
}
