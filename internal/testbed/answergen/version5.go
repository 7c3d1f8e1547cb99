package answergen

import (
	"math/rand/v2"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// drawUnevenNetwork gives inputs 3 common therapies, 3 that can be rare, and 6 rare ones, of which the last is given at one site.
// Each therapy has a usual line. The returned index is that of a rare therapy, which can get an objection.
func drawUnevenNetwork(random *rand.Rand, inputs *answer.Inputs) (rareTherapy int) {
	const therapyCount = 12
	network := DrawInputs(random, Shape{SiteCount: 16, TherapyCount: therapyCount, MaxPatientCount: 30, FilterFactor: 1})
	inputs.Therapies, inputs.Sites, inputs.IsSingleStratum = network.Therapies, network.Sites, false
	lineCount, crossoverPercent, middleCount := 1+random.IntN(3), choose(random, 0, 5, 30), choose(random, 2, 8, 40)
	var successPercents [therapyCount]int
	for therapy := range successPercents {
		successPercents[therapy] = choose(random, 25, 35, 45, 45, choose(random, 45, 85))
	}
	successPercents[0] = 55
	for index := range inputs.Sites {
		strata := NewStrata(lineCount, therapyCount)
		for therapy, successPercent := range successPercents {
			courseCount := [...]int{20 + random.IntN(20), random.IntN(middleCount), random.IntN(2), random.IntN(2)}[therapy/3]
			if therapy == therapyCount-1 {
				courseCount = 7 * max(1-index, 0)
			}
			for range courseCount {
				line := therapy % lineCount
				if random.IntN(100) < crossoverPercent {
					line = random.IntN(lineCount)
				}
				strata[line].AddCourse(therapy, random.IntN(100) < successPercent)
			}
		}
		inputs.Sites[index].Reply = evidence.Reply{State: evidence.Included, Packet: NewPacket(strata...)}
	}
	return 6 + random.IntN(5)
}
