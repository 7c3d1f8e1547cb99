package store

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/storeclient"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestClientReportsWhenItsMajorityConnected(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	client := c.newClient().(*storeclient.Client)
	waitForConnections := func(expectedCount int) {
		require.WaitUntil(t, testTimeout, "the expected connections", func() bool {
			count := 0
			for _, link := range client.ListLinks() {
				if link.Conn() != nil {
					count++
				}
			}
			return count == expectedCount
		})
	}
	waitForConnections(3)
	c.stop(c.nodes[0], c.nodes[1])
	waitForConnections(1)
	require.Equal(t, client.GetMajorityConnectTime(), time.Time{})

	stoppedAt := time.Now()
	c.start(c.nodes[0])
	waitForConnections(2)
	connectTime := client.GetMajorityConnectTime()
	c.start(c.nodes[1])
	waitForConnections(3)
	if actual := client.GetMajorityConnectTime(); connectTime.Before(stoppedAt) || !actual.Equal(connectTime) {
		t.Errorf("the majority connected at %v, and with a third node at %v; expected one time after %v", connectTime, actual, stoppedAt)
	}
}
