package storeclient

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

var duelCount = flag.Int("duels", 100, "number of trials of each scenario with two writers")

// ringRoundTrips holds the round trips from the first of five groups on a ring to the node of each group.
var ringRoundTrips = []time.Duration{20 * time.Millisecond, 40 * time.Millisecond, 80 * time.Millisecond, 80 * time.Millisecond, 40 * time.Millisecond}

// duelWriter saves a key as an entry does. Its times count from the start of the duel.
type duelWriter struct {
	client                   *Client
	startTime, gatherEndTime time.Duration
}

// runDuel returns the time from the end of the first gather to the first answer, and the longer of the two commits.
func (c *testCluster) runDuel(key string, writers [2]duelWriter) (firstAnswerWait, slowerCommit time.Duration) {
	var endTimes [2]time.Duration
	var bodies [2]string
	var writing sync.WaitGroup
	startedAt := time.Now()
	for index, writer := range writers {
		writing.Go(func() {
			time.Sleep(writer.startTime)
			write := writer.client.Begin(c.ctx, key)
			saved, err := write.AwaitExisting(c.ctx)
			if errors.Is(err, kv.ErrNotFound) {
				time.Sleep(writer.gatherEndTime - time.Since(startedAt))
				saved, err = write.Commit(c.ctx, kv.Value{Body: fmt.Append(nil, index)})
			}
			endTimes[index], bodies[index] = time.Since(startedAt), string(require.Value(saved, err).Body)
		})
	}
	writing.Wait()
	if bodies[0] != bodies[1] {
		c.test.Errorf("the writers of key %q returned different values: %q", key, bodies)
	}
	return min(endTimes[0], endTimes[1]) - min(writers[0].gatherEndTime, writers[1].gatherEndTime),
		max(endTimes[0]-writers[0].gatherEndTime, endTimes[1]-writers[1].gatherEndTime)
}

func TestPreemptedWriterFindsTheOtherValueWithoutBackoff(t *testing.T) {
	const millisecond = time.Millisecond
	for _, test := range []struct {
		name                         string
		silentNodes                  []int
		secondStart, quorumRoundTrip time.Duration
	}{
		{"at once", nil, 0, 40 * millisecond},
		{"at once, two nodes silent", []int{3, 4}, 0, 80 * millisecond},
		{"after 250 ms, first slow", nil, 250 * millisecond, 40 * millisecond},
	} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			var clients []*Client
			for index := range 10 {
				clients = append(clients, c.newClientAt(slices.Concat(ringRoundTrips[5-index%5:], ringRoundTrips[:5-index%5])))
			}
			c.silenceNodes(test.silentNodes...)
			random := rand.New(rand.NewPCG(1, 2))
			drawDuration := func(limit time.Duration) time.Duration {
				return time.Duration(random.Int64N(int64(limit))).Round(millisecond)
			}
			firstAnswerWaits, slowerCommits := make([]time.Duration, *duelCount), make([]time.Duration, *duelCount)
			for trial := range *duelCount {
				order, secondStart := random.Perm(len(clients)), test.secondStart+drawDuration(20*millisecond)
				firstAnswerWaits[trial], slowerCommits[trial] = c.runDuel(fmt.Sprint(trial), [2]duelWriter{
					{clients[order[0]], 0, 100*millisecond + drawDuration(60*millisecond+test.secondStart)},
					{clients[order[1]], secondStart, secondStart + 100*millisecond + drawDuration(60*millisecond)},
				})
				time.Sleep(300 * millisecond)
			}
			slices.Sort(firstAnswerWaits)
			slices.Sort(slowerCommits)
			index := (*duelCount - 1) * 99 / 100
			t.Logf("%s: p99 of the first answer %v, of the slower commit %v", test.name, firstAnswerWaits[index], slowerCommits[index])
			// A rejected accept and prepare, two polls, a prepare and an accept.
			if limit := 6 * test.quorumRoundTrip; slowerCommits[index] > limit {
				t.Errorf("%s: the p99 of the slower commit exceeds %v", test.name, limit)
			}
		})
	}
}
