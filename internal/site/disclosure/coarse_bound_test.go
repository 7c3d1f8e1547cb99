package disclosure

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

func TestCoarseBoundIsThatOfTheCatalog(t *testing.T) {
	t.Parallel()
	for _, policy := range []Policy{{}, {Floor: 5, NoiseVariance: 1}} {
		version := require.Value(Build(BuildInput{Number: 1, Courses: generateExport(t, 500, 0), Definition: testDefinition, Key: testKey, Policy: policy}))
		catalog, traffic := version.BuildBounds(testDefinition.Vocabulary, nil, 0).Coarse, synth.NewTraffic(1)
		traffic.NamedShares = synth.NamedShares{Regimen: 0.5, After: 0.3}
		for range 5000 {
			if p := traffic.DrawQuery().Profile; version.GetCoarseBound(p) != catalog.Bound(p) {
				t.Fatalf("%v under %+v: got %d, expected %d", p, policy, version.GetCoarseBound(p), catalog.Bound(p))
			}
		}
	}
}
