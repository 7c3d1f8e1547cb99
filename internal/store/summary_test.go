package store

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

var refillAnswerCount = flag.Int("refill-answers", 1_000_000, "number of answers in BenchmarkRefill")

func formatAnswerKey(index int) protocol.Key {
	digest := sha256.Sum256(fmt.Append(nil, index))
	return protocol.NewKey(protocol.SpaceValue, fmt.Sprintf("answer/%x", digest[:13]))
}

// fillByHardLinks writes answerCount incompressible answers of 500 bytes on one node, and gives all nodes its files.
func (c *testCluster) fillByHardLinks(answerCount int) {
	source := c.nodes[0]
	c.awaitCopies(c.nodes...)
	c.stop(c.nodes[1:]...)
	vector, random := source.acceptor.NewPullRequest("store-1").Vector, rand.NewChaCha8([32]byte{})
	request := protocol.Request{Operation: protocol.OperationAccept, Vector: vector, Ballot: protocol.Ballot{Epoch: vector.Epoch(), ProposerID: 1 << 62}}
	request.Value.Body = make([]byte, 500)
	for index := range answerCount {
		request.Key = formatAnswerKey(index)
		_, _ = random.Read(request.Value.Body)
		if reply, _ := source.acceptor.HandleRequest(&request, acceptor.AllowEveryWrite); reply.Status != protocol.StatusOK {
			c.test.Fatalf("the accept of answer %d has status %d", index, reply.Status)
		}
		source.acceptor.Learn([]protocol.Entry{{Key: request.Key, Ballot: request.Ballot}}, acceptor.AllowEveryWrite)
	}
	source.database.sync()
	// copyMetadata marks the peers' logs as read, since they are equal.
	copyMetadata := func(storage acceptor.Storage, encoded []byte) {
		var fields map[string]any
		var known struct{ Cursors []acceptor.Cursor }
		require.NoError(c.test, wire.Unmarshal(encoded, &fields))
		require.NoError(c.test, wire.Unmarshal(encoded, &known))
		for index := range known.Cursors {
			cursor, end := &known.Cursors[index], uint64(answerCount+1)
			cursor.Next, cursor.Head, cursor.Complete = end, end, end
		}
		fields["Cursors"] = known.Cursors
		storage.Apply([]acceptor.Write{{Key: []byte("a"), Value: wire.Marshal(fields)}})
	}
	for _, node := range c.nodes[1:] {
		options, metadata := node.Server.options, []byte(nil)
		path := options.getDatabasePath()
		require.NoError(c.test, updateDatabase(options, path, func(storage *database) error { metadata = storage.Get([]byte("a")); return nil }))
		require.NoError(c.test, os.RemoveAll(path))
		require.NoError(c.test, source.database.pebble.Checkpoint(path, pebble.WithFlushedWAL()))
		require.NoError(c.test, updateDatabase(options, path, func(storage *database) error { copyMetadata(storage, metadata); return nil }))
	}
	copyMetadata(source.database, source.database.Get([]byte("a")))
	c.stop(source)
	c.start(c.nodes...)
	c.awaitReady(c.nodes...)
	for _, node := range c.nodes {
		require.WaitUntil(c.test, time.Hour, "the filter is loaded", node.database.filter.isComplete.Load)
	}
}

// BenchmarkRefill times an empty node beside four full ones in the same process, all 80 ms apart. Pass -benchtime 1x.
func BenchmarkRefill(b *testing.B) {
	c := newCluster(b, 5)
	c.roundTrip = benchmarkRoundTrip
	c.useRealDisks()
	c.create()
	c.fillByHardLinks(*refillAnswerCount)
	node := c.nodes[0]
	c.stop(node)
	require.NoError(b, os.RemoveAll(node.options.DataDirectory))
	startedAt := time.Now()
	cpuBefore, getServer := readProcessCPU(), c.startWithRefills(node)
	waitForServer := func(description string, condition func(*acceptor.Acceptor) bool) {
		require.WaitUntil(b, time.Hour, description, func() bool {
			node.Server = getServer()
			return node.Server != nil && condition(node.acceptor)
		})
	}
	waitForServer("the node serves", (*acceptor.Acceptor).IsServing)
	b.ReportMetric(time.Since(startedAt).Seconds(), "service-s")

	const sampleCount = 10_000
	countReports := func(firstIndex int, isChosen bool) (count int) {
		// A small store can be copied before the sample ends, and the node then closes this database.
		node.closeMutex.RLock()
		defer node.closeMutex.RUnlock()
		if node.database == nil {
			b.Skip("the copy ended before the sample began; raise -refill-answers")
		}
		vector := node.acceptor.NewPullRequest("store-1").Vector
		for range sampleCount {
			request := &protocol.Request{Operation: protocol.OperationRead, Vector: vector, Key: formatAnswerKey(firstIndex + rand.N(*refillAnswerCount))}
			if reply, _ := node.acceptor.HandleRequest(request, acceptor.AllowEveryWrite); reply.Status == protocol.StatusOK && reply.Header.IsChosen == isChosen {
				count++
			}
		}
		return count
	}
	b.ReportMetric(100*float64(countReports(*refillAnswerCount, false))/sampleCount, "served-new-keys-%")
	if count := countReports(0, false); count > 0 {
		b.Errorf("the node reported %d saved answers as absent", count)
	}
	waitForServer("the node is complete", (*acceptor.Acceptor).IsRecovered)
	b.ReportMetric(time.Since(startedAt).Seconds(), "completion-s")
	c.awaitCopies(c.nodes...)
	b.ReportMetric(time.Since(startedAt).Seconds(), "all-logs-read-s")
	b.ReportMetric((readProcessCPU() - cpuBefore).Seconds(), "cpu-s")
	b.ReportMetric(float64(node.getDiskBytes())/1e9, "disk-GB")
	if count := countReports(0, true); count != sampleCount {
		b.Errorf("the node holds %d of %d sampled answers", count, sampleCount)
	}
}

func TestEmptyNodeServesNewKeysBeforeItsRefill(t *testing.T) {
	// With the default limits, the backlog takes over a minute to copy under the race detector.
	limits := acceptor.DefaultLimits()
	limits.PageEntryCount /= 8
	limits.LongBacklogEntryCount /= 8
	c := newCluster(t, 3)
	for _, node := range c.nodes {
		node.options.limits = limits
	}
	c.create()
	client, node := c.newClient(), c.nodes[0]
	c.wipe(node)
	c.fill(limits.PageEntryCount/2, c.nodes[1:]...)
	c.put(client, "answer")
	c.setRegister(client, "budget", "spent")
	// Holding the lease stops the copy of the backlog.
	c.prepareServer = func(server *Server) {
		server.catchUpLease.timeout, server.catchUpLease.renewedAt = time.Hour, time.Now()
	}
	c.start(node)
	require.WaitUntil(t, testTimeout, "the node serves", node.acceptor.IsServing)
	read := protocol.Request{Operation: protocol.OperationRead, Vector: node.acceptor.NewPullRequest("store-1").Vector, Key: "vanswer"}
	if reply := c.sendRequest(transport.RoleCoordinator, 0, read); reply.Status != protocol.StatusUnavailable || node.CheckReady() == nil {
		t.Errorf("the node is ready, or reported a key that it has not copied with status %d", reply.Status)
	}
	c.stop(c.nodes[1])
	c.put(client, "new")
	if register, err := client.ReadRegister(c.newContext(testTimeout), "budget"); err != nil || string(register.Data) != "spent" {
		t.Errorf("got register %q with error %v", register.Data, err)
	}

	c.prepareServer = nil
	node.catchUpLease.release("")
	c.start(c.nodes[1])
	c.awaitReady(c.nodes...)
	c.stop(c.nodes[2])
	c.expectSaved("answer")
	c.expectSaved("new")
}
