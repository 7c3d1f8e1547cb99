package pooling

import "tolvera.example/oncopool/internal/method/evidence"

// addNoisyComparisons adds the comparisons within a site that adds noise, and returns their weight. Such a site sends no excess
// or overlap, but for a profile of one stratum they follow from its counts. Those are not clamped: a product
// of two therapies' counts is then unbiased, because their noise is independent.
func (f *Fit) addNoisyComparisons(packet *evidence.Packet, interaction float64, links, scores []float64) float64 {
	var counts [maxTherapyCount]float64
	var courseCount, successCount float64
	for therapy := range scores {
		counts[therapy] = float64(packet.Responders[therapy]) + float64(packet.NonResponders[therapy])
		courseCount, successCount = courseCount+counts[therapy], successCount+float64(packet.Responders[therapy])
	}
	size, noise, v := max(courseCount, float64(packet.PatientCount)), float64(packet.NoiseVariance), f.outcomeVariance
	meanCount := size / float64(len(scores))
	// The last term is the product of two therapies' noise.
	noiseVariance := float64(noise * (1 - float64(2*v) + 2*noise/float64(size*meanCount)))
	weight := 1 / f.limitDesignEffect(v+float64(interaction*meanCount)+noiseVariance/meanCount, v, meanCount)
	for therapy := range scores {
		scores[therapy] += float64(weight / size * (float64(float64(packet.Responders[therapy])*courseCount) - float64(counts[therapy]*successCount)))
		share, row := float64(weight/size*counts[therapy]), links[therapy*len(scores):]
		for other := range therapy {
			row[other] += float64(share * counts[other])
		}
	}
	return float64(weight * size)
}
