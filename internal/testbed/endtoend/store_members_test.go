package endtoend

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

func TestStoreGrowsAndReplacesNodeUnderLoad(t *testing.T) {
	c, s := startCluster(t, newSmallOptions()), newShell(t)
	ports, release, err := localcluster.ReservePorts(6)
	require.NoError(t, err)
	t.Cleanup(release)
	query := "query --json --biomarker TP53 --query-id before-the-change --cluster " + c.directory
	savedAnswer := s.run(query)

	var queryCount atomic.Int64
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stopClients := context.WithCancel(t.Context())
	defer stopClients()
	for seed := range uint64(4) {
		traffic := synth.NewTraffic(seed)
		clients.Go(func() {
			for ticks := time.Tick(20 * time.Millisecond); ctx.Err() == nil; <-ticks {
				c.submit(traffic.DrawQuery().Profile)
				queryCount.Add(1)
			}
		})
	}
	waitForQueries := func() {
		expectedCount := queryCount.Load() + 100
		require.WaitUntil(t, time.Minute, "100 further queries have ended", func() bool { return queryCount.Load() >= expectedCount })
	}
	waitForQueries()
	for index, name := range []string{"added-0", "added-1", "added-2"} {
		s.run(fmt.Sprintf("cluster add-store %s --dir %s --port %d --admin-port %d", name, c.directory, ports[2*index], ports[2*index+1]))
		s.start(fmt.Sprintf("store run --allow-faults --config %s/nodes/%s/node.toml", c.directory, name))
	}
	s.run("store set-members store-0 store-1 store-2 added-0 added-1 --timeout 1m --dir " + c.directory)
	waitForQueries()
	s.run("store set-members store-1 store-2 added-0 added-1 added-2 --timeout 1m --dir " + c.directory)
	waitForQueries()
	// The status also lists the replaced node, from the manifest.
	s.waitForOutput("status --cluster "+c.directory, "5 of 6 store nodes")

	for _, name := range []string{"store-0", "store-1", "store-2"} {
		require.NoError(t, syscall.Kill(c.findNode(name).PID, syscall.SIGKILL))
	}
	waitForQueries()
	stopClients()
	clients.Wait()
	if answer := s.run(query); answer != savedAnswer {
		t.Errorf("the added nodes returned %s, expected %s", answer, savedAnswer)
	}
	c.checkHistory()
	t.Logf("%d queries", queryCount.Load())
}

// TestOperatorReplacesStoreNode follows docs/store.md.
func TestOperatorReplacesStoreNode(t *testing.T) {
	s := newShell(t)
	ports, release, err := localcluster.ReservePorts(5)
	require.NoError(t, err)
	t.Cleanup(release)
	s.run(fmt.Sprintf("network init pool --dir authority --authority 127.0.0.1:%d", ports[4]))
	s.run("network add-coordinator c0 --dir authority --region north --api-url https://c0.invalid --address c0.invalid:7100")
	addStore := func(index int) {
		s.writeFile(fmt.Sprintf("store-%d.token", index), s.run(fmt.Sprintf("network add-store store-%d --dir authority --region north --address 127.0.0.1:%d", index, ports[index])))
	}
	enrolStore := func(index int) {
		s.run(fmt.Sprintf("enrol --token-file store-%d.token --dir store-%[1]d --admin-address 127.0.0.1:0", index))
	}
	startStore := func(index int) *daemon { return s.start(fmt.Sprintf("store run --config store-%d/node.toml", index)) }
	for index := range 3 {
		addStore(index)
	}
	s.startAuthority("")
	var stores []*daemon
	for index := range 3 {
		enrolStore(index)
		s.run(fmt.Sprintf("store init --config store-%d/node.toml", index))
		stores = append(stores, startStore(index))
	}
	s.run("token issue --dir authority --hospital st-mary --subject board")

	stores[0].stop(syscall.SIGKILL)
	addStore(3)
	enrolStore(3)
	s.requireFailure("store init --config store-3/node.toml", "needs no init")
	startStore(3)
	s.requireFailure("network remove store-0 --dir authority", "replace it first")
	s.run("store set-members store-1 store-2 store-3 --timeout 1m --dir authority")
	s.run("network remove store-0 --dir authority")
	stores[1].stop(syscall.SIGKILL)
	s.waitForOutput("token list --dir authority", "board")
}
