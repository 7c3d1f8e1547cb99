package endtoend

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

var (
	followUpCount     = flag.Int("follow-ups", 100, "pending follow-ups in TestFollowUpsCompleteOnce")
	followUpSiteCount = flag.Int("follow-up-sites", 8, "its sites, in 4 regions")
	followUpLiveRate  = flag.Int("follow-up-live-rate", 0, "its live queries per second, whose p99 must rise by at most 10%")
)

const (
	// followUpRate is the most follow-ups that a network completes in a second.
	followUpRate = 64
	killInterval = 10 * time.Second
)

// TestFollowUpsCompleteOnce escalates queries while the sites of a region are down, and kills coordinators while they return.
func TestFollowUpsCompleteOnce(t *testing.T) {
	options := harness.NewSmallOptions()
	if *followUpLiveRate > 0 {
		options.SiteCount, options.RegionCount, options.StoreCount, options.MaxRegionRTT = *followUpSiteCount, 4, 5, 80*time.Millisecond
		options.Budget, options.HasBudget = 1e9, true
	}
	c := harness.StartCluster(t, options)
	s := &harness.Shell{T: t, Directory: c.Directory}
	token := strings.TrimSpace(s.Run("token issue --dir . --hospital local --subject board --unlimited"))
	apiClient := require.Value(client.New(client.Options{URLs: c.Manifest.ListAPIURLs(), Token: token}))
	defer apiClient.CloseIdleConnections()
	sites := c.Manifest.ListNodes("site")
	region := sites[0].Region
	sites = slices.DeleteFunc(sites, func(site manifest.Node) bool { return site.Region != region })

	var baseline load.Latency
	if *followUpLiveRate > 0 {
		measureLiveQueries(c, "in the warm-up", 3, killInterval/2) // a cold baseline would hide a rise
		stopKills := startKillingCoordinators(c)
		baseline = measureLiveQueries(c, "without follow-ups", 1, 4*killInterval)
		stopKills()
	}
	for _, site := range sites {
		require.NoError(t, c.SignalNode(t.Context(), site.Name, syscall.SIGKILL))
	}
	firstAnswers := make([][]byte, *followUpCount)
	forEachFollowUp(t, func(index int, queryID string) error {
		query := client.Query{ID: queryID, Profile: client.Profile{CancerType: "LUAD"}, FollowUp: true}
		response, err := apiClient.StartAt(index).Submit(t.Context(), query)
		if err == nil {
			firstAnswers[index] = response.Body
		}
		return err
	})
	s.WaitForOutput("get --cluster . first-0", "Follow-up of first-0: pending.")

	for _, site := range sites {
		require.NoError(t, c.StartNode(site.Name))
	}
	returnedAt, stopKills := time.Now(), startKillingCoordinators(c)
	minDuration := time.Duration(*followUpCount) * time.Second / followUpRate
	if *followUpLiveRate > 0 {
		s.WaitForOutput("query --cluster . --cancer-type LUAD --json", `"missing":[]`)
		loaded := measureLiveQueries(c, "with follow-ups", 2, max(minDuration.Truncate(killInterval), killInterval))
		if baseline.P99 == nil || loaded.P99 == nil || *loaded.P99 > 1.1**baseline.P99 {
			t.Errorf("the p99 of the live queries rose from %s to %s ms", baseline.FormatP99(), loaded.FormatP99())
		}
		if loaded.MissCount > 0 {
			t.Errorf("%d live queries failed or escalated needlessly", loaded.MissCount)
		}
	}
	states := make([]*client.FollowUp, *followUpCount)
	forEachFollowUp(t, func(index int, queryID string) (err error) {
		for ; time.Since(returnedAt) < time.Minute+2*minDuration; time.Sleep(time.Second) {
			states[index], err = apiClient.StartAt(index).GetFollowUp(t.Context(), queryID)
			if err == nil && states[index].QueryID != "" {
				return nil
			}
		}
		return fmt.Errorf("the state is %+v, with the error %v", states[index], err) //nolint:errorlint // err can be nil.
	})
	t.Logf("%d follow-ups were complete after %v and %d kills", len(states), time.Since(returnedAt), stopKills())

	forEachFollowUp(t, func(index int, queryID string) error {
		return checkFollowUp(t.Context(), apiClient.StartAt(index+1), queryID, firstAnswers[index], states[index].QueryID)
	})
	// A second further answer would need another id, which the log of a returned site would show.
	hashes, expectedHashes := readAuditedHashes(s, sites[0], "local/board"), map[string]bool{}
	for _, state := range states {
		delete(hashes, formatQueryHash(state.FirstQueryID)) // a relay also asks a site that returns just after the close
		expectedHashes[formatQueryHash(state.QueryID)] = true
	}
	if len(hashes) != len(states) || !maps.Equal(hashes, expectedHashes) {
		t.Errorf("site %s was asked under %d query ids, expected those of the %d follow-ups", sites[0].Name, len(hashes), len(states))
	}
	s.WaitForOutput("get --cluster . first-0", states[0].QueryID)
}

func formatQueryHash(queryID string) string { return fmt.Sprintf("%x", wire.NewQueryHash(queryID)) }

func forEachFollowUp(t *testing.T, handle func(index int, queryID string) error) {
	t.Helper()
	var tasks errgroup.Group
	tasks.SetLimit(100)
	for index := range *followUpCount {
		tasks.Go(func() error {
			queryID := fmt.Sprint("first-", index)
			if err := handle(index, queryID); err != nil {
				return fmt.Errorf("query %s: %w", queryID, err)
			}
			return nil
		})
	}
	require.NoError(t, tasks.Wait())
}

func checkFollowUp(ctx context.Context, apiClient *client.Client, firstID string, firstAnswer []byte, furtherID string) error {
	first, err := apiClient.GetAnswer(ctx, firstID)
	if err != nil {
		return err
	}
	response, err := apiClient.GetAnswer(ctx, furtherID)
	if err != nil {
		return err
	}
	further, isFirstIntact := require.Value(response.DecodeAnswer()), bytes.Equal(first.Body, firstAnswer)
	if !isFirstIntact || further.Coverage.Site < further.Coverage.RequiredSite || further.Coverage.Evidence < further.Coverage.RequiredEvidence {
		return fmt.Errorf("the first answer is intact: %t; the further one has the coverage %+v", isFirstIntact, further.Coverage)
	}
	return nil
}

// startKillingCoordinators kills one after the other, and restarts each before the next. stop returns the number of kills.
func startKillingCoordinators(c *harness.Cluster) (stop func() int) {
	ctx, cancel := context.WithCancel(c.T.Context())
	coordinators, killCount := c.Manifest.ListNodes("coordinator"), 0
	wait := func(duration time.Duration) bool {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
		return ctx.Err() == nil
	}
	var killer errgroup.Group
	killer.Go(func() (err error) {
		for ; err == nil && wait(killInterval/3); killCount++ {
			name := coordinators[killCount%len(coordinators)].Name
			if err := c.SignalNode(context.WithoutCancel(ctx), name, syscall.SIGKILL); err != nil {
				return err
			}
			wait(2 * killInterval / 3)
			err = c.StartNode(name)
		}
		return err
	})
	stop = sync.OnceValue(func() int {
		cancel()
		require.NoError(c.T, killer.Wait())
		return killCount
	})
	c.T.Cleanup(func() { stop() })
	return stop
}

func measureLiveQueries(c *harness.Cluster, phase string, seed int, duration time.Duration) load.Latency {
	commandLine := fmt.Sprintf("load --json --check-sample 0.02 --rate %d --duration %v --seed %d", *followUpLiveRate, duration, seed)
	var report load.Report
	require.NoError(c.T, json.Unmarshal(c.RunCommand(strings.Fields(commandLine)...), &report))
	c.T.Logf("live queries %s: %s, misses %v", phase, require.Value(json.Marshal(report.Overall)), report.Misses)
	return report.Overall
}

func readAuditedHashes(s *harness.Shell, site manifest.Node, requester string) map[string]bool {
	export := s.Run("site audit --requester " + requester + " --config " + site.ConfigFile)
	rows, hashes := require.Value(csv.NewReader(strings.NewReader(export)).ReadAll()), map[string]bool{}
	for _, row := range rows[1:] {
		hashes[row[slices.Index(rows[0], "query_hash")]] = true
	}
	delete(hashes, "") // the gap of the kill
	return hashes
}
