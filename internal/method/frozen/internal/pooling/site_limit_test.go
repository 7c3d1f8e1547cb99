package pooling

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
)

func TestNoSiteExceedsMaxSiteCount(t *testing.T) {
	for _, percent := range []int32{3, 30, 45, 95} {
		for _, courseCounts := range [][]int32{{400}, {20_000, 20_000}, {255, 64, 64, 64}, slices.Repeat([]int32{5000}, 30)} {
			var packets []*evidence.Packet
			for _, count := range courseCounts {
				packets = append(packets, &evidence.Packet{PatientCount: count, Responders: []int32{count * percent / 100}, NonResponders: []int32{count - count*percent/100}})
			}
			estimate := FitWithLimits(packets, 1, true).Estimates[0]
			if limit := float64(MaxSiteCount * len(packets)); estimate.Pooled.EffectiveCount > limit+1e-6 || estimate.Pooled.EffectiveCount < limit/2 {
				t.Errorf("%d%% of %v courses: effective count %v, expected at most %v and at least half of that", percent, courseCounts, estimate.Pooled.EffectiveCount, limit)
			}
		}
	}
}
