package changes

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

func TestStoreGrowsAndReplacesNodeUnderLoad(t *testing.T) {
	c, s := harness.StartCluster(t, harness.NewSmallOptions()), harness.NewShell(t)
	ports, release, err := localcluster.ReservePorts(6)
	require.NoError(t, err)
	t.Cleanup(release)
	query := "query --json --biomarker TP53 --query-id before-the-change --cluster " + c.Directory
	savedAnswer := s.Run(query)

	var queryCount atomic.Int64
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stopClients := context.WithCancel(t.Context())
	defer stopClients()
	for seed := range uint64(4) {
		traffic := synth.NewTraffic(seed)
		clients.Go(func() {
			for ticks := time.Tick(20 * time.Millisecond); ctx.Err() == nil; <-ticks {
				c.Submit(traffic.DrawQuery().Profile)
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
		s.Run(fmt.Sprintf("cluster add-store %s --dir %s --port %d --admin-port %d", name, c.Directory, ports[2*index], ports[2*index+1]))
		s.Start(fmt.Sprintf("store run --allow-faults --config %s/nodes/%s/node.toml", c.Directory, name))
	}
	s.Run("store set-members store-0 store-1 store-2 added-0 added-1 --timeout 1m --dir " + c.Directory)
	waitForQueries()
	s.Run("store set-members store-1 store-2 added-0 added-1 added-2 --timeout 1m --dir " + c.Directory)
	waitForQueries()
	// The status also lists the replaced node, from the manifest.
	s.WaitForOutput("status --cluster "+c.Directory, "5 of 6 store nodes")

	for _, name := range []string{"store-0", "store-1", "store-2"} {
		require.NoError(t, syscall.Kill(c.FindNode(name).PID, syscall.SIGKILL))
	}
	waitForQueries()
	stopClients()
	clients.Wait()
	if answer := s.Run(query); answer != savedAnswer {
		t.Errorf("the added nodes returned %s, expected %s", answer, savedAnswer)
	}
	c.CheckHistory()
	t.Logf("%d queries", queryCount.Load())
}

// TestOperatorReplacesStoreNode follows docs/store.md.
func TestOperatorReplacesStoreNode(t *testing.T) {
	s := harness.NewShell(t)
	ports, release, err := localcluster.ReservePorts(5)
	require.NoError(t, err)
	t.Cleanup(release)
	s.Run(fmt.Sprintf("network init pool --dir authority --authority 127.0.0.1:%d", ports[4]))
	s.Run("network add-coordinator c0 --dir authority --region north --api-url https://c0.invalid --address c0.invalid:7100")
	addStore := func(index int) {
		s.WriteFile(fmt.Sprintf("store-%d.token", index), s.Run(fmt.Sprintf("network add-store store-%d --dir authority --region north --address 127.0.0.1:%d", index, ports[index])))
	}
	enrolStore := func(index int) {
		s.Run(fmt.Sprintf("enrol --token-file store-%d.token --dir store-%[1]d --admin-address 127.0.0.1:0", index))
	}
	startStore := func(index int) *harness.Daemon {
		return s.Start(fmt.Sprintf("store run --config store-%d/node.toml", index))
	}
	for index := range 3 {
		addStore(index)
	}
	s.StartAuthority("")
	var stores []*harness.Daemon
	for index := range 3 {
		enrolStore(index)
		s.Run(fmt.Sprintf("store init --config store-%d/node.toml", index))
		stores = append(stores, startStore(index))
	}
	s.Run("token issue --dir authority --hospital st-mary --subject board")

	stores[0].Stop(syscall.SIGKILL)
	addStore(3)
	enrolStore(3)
	s.RequireFailure("store init --config store-3/node.toml", "needs no init")
	startStore(3)
	s.RequireFailure("network remove store-0 --dir authority", "replace it first")
	s.Run("store set-members store-1 store-2 store-3 --timeout 1m --dir authority")
	s.Run("network remove store-0 --dir authority")
	stores[1].Stop(syscall.SIGKILL)
	s.WaitForOutput("token list --dir authority", "board")
}
