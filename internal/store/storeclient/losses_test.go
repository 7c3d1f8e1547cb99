package storeclient

import (
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestLossIsRememberedForLossMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor lossMonitor
		for _, step := range []struct {
			count               uint32
			isKnown, isExpected bool
		}{{0, true, false}, {1, true, true}, {1, true, false}, {0, true, false}, {0, false, true}} {
			monitor.addSample(0, step.count, step.isKnown)
			time.Sleep(lossMemory - time.Second)
			require.Equal(t, monitor.hasRecentLoss(&connSet{}), step.isExpected)
			time.Sleep(time.Second)
		}
	})
}
