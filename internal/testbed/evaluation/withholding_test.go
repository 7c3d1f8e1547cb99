package evaluation

import (
	"math/rand/v2"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// newModelWithholdingNetwork draws each site's matches in proportion to its size, without the slow imports.
func newModelWithholdingNetwork() *withholdingNetwork {
	sites := require.Value(synth.NewNetwork(synth.Options{SiteCount: 400, RegionCount: 30, Seed: 1})).Sites
	w := newModelWorkload(newHeldOutModel(), sites, 1, 150)
	for _, q := range w.traffic {
		for index := range q.replies {
			q.coarseBounds = append(q.coarseBounds, 4*evidence.RoundUpToBound(int(q.replies[index].Packet.PatientCount)))
		}
	}
	return newWithholdingNetwork(w)
}

func TestWithholdingSavesPointsAndKeepsTheLeaders(t *testing.T) {
	t.Parallel()
	n, options := newModelWithholdingNetwork(), &Options{Seed: 1, QueryCount: 150}
	noFaults := &scenario{"no fault", func([]fault, []synth.Site, *rand.Rand) {}}
	baseline, score := n.scoreTraffic(noFaults, false, options), n.scoreTraffic(noFaults, true, options)
	requireWithin(t, "answers of the baseline with a withheld packet", baseline.withheld.sum, 0, 0)
	requireWithin(t, "answers with a withheld packet, %", score.withheld.computePercent(), 5, 60)
	requireWithin(t, "points, relative to the baseline", score.pointCount.sum/baseline.pointCount.sum, 0.3, 0.95)
	requireWithin(t, "leaders outside the set", score.outsideLeader.sum, 0, 0)
}
