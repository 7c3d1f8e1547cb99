package versions

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestGarbageOfALargeHeapIsBounded(t *testing.T) {
	for _, test := range []struct{ buildCount, liveMiB, expectedPercent int }{
		{0, 300, 100}, {0, 1200, 8}, {1, 1500, buildGCPercent}, {1, 2400, 4}, {3, 2400, buildGCPercent}, {1, 30_000, minGCPercent},
	} {
		controller := gcController{buildCount: test.buildCount, originalPercent: 100}
		require.Equal(t, controller.computePercent(uint64(test.liveMiB)<<20), test.expectedPercent)
	}
}
