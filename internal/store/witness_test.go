package store

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/liveness"
	"tolvera.example/oncopool/internal/store/storeclient"
)

func TestNodesWitnessWhichCoordinatorsAreSilent(t *testing.T) {
	c := startCluster(t, 3)
	connect := func(ctx context.Context, name string) *storeclient.Client {
		client := storeclient.New(ctx, c.newEndpoint(transport.RoleCoordinator, name), c.peers)
		c.put(client, "answer")
		return client
	}
	relayContext, stopRelay := context.WithCancel(t.Context())
	defer stopRelay()
	entry := connect(t.Context(), "entry")
	connect(relayContext, "relay")
	waitForReports := func(expected ...string) {
		t.Helper()
		ctx, reports := c.newContext(30*time.Second), make(chan liveness.Report, 1<<10)
		for agreeingNodes := map[int]bool{}; len(agreeingNodes) < len(c.nodes); {
			select {
			case report := <-reports:
				if slices.Equal(report.SilentNames, expected) {
					agreeingNodes[report.NodeIndex] = true
				}
			case <-time.After(100 * time.Millisecond):
				entry.AskWitnesses([]string{"relay", "entry", "absent"}, func(report liveness.Report) { reports <- report })
			case <-ctx.Done():
				t.Fatalf("only the nodes %v reported %q as silent", agreeingNodes, expected)
			}
		}
	}
	waitForReports("absent", "entry heard", "relay heard")
	stopRelay()
	waitForReports("absent", "entry heard", "relay")
	restarted := connect(t.Context(), "relay")
	waitForReports("absent", "entry heard", "relay heard")
	var messageCount atomic.Uint64
	restarted.SetSiteMessageCounter(messageCount.Load)
	waitForReports("absent", "entry heard", "relay unattached")
	messageCount.Add(1)
	waitForReports("absent", "entry heard", "relay heard")
}
