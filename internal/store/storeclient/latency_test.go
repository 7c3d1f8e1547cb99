package storeclient

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	gatherDuration  = 120 * time.Millisecond
	quorumRoundTrip = 40 * time.Millisecond
)

// measureSave returns the time from the end of the gather to the confirmation.
func (c *testCluster) measureSave(client *Client, key string) time.Duration {
	gatheredAt := time.Now().Add(gatherDuration)
	require.NoError(c.test, kvtest.SaveAnswer(c.ctx, client, key, kvtest.NewValue(key), gatheredAt))
	return time.Since(gatheredAt)
}

func TestSavesWaitForBatchesOnlyWhileTheStoreIsLoaded(t *testing.T) {
	const saveCount = 300
	for _, acceptRate := range []uint64{400, 6000} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			c.acceptRate.Store(acceptRate)
			client, waits := c.newClientAt(ringRoundTrips), make([]time.Duration, saveCount)
			var saves sync.WaitGroup
			for index := range waits {
				saves.Go(func() { waits[index] = c.measureSave(client, fmt.Sprint(index)) })
				time.Sleep(2 * time.Millisecond)
			}
			saves.Wait()
			longestWait, acceptCount := slices.Max(waits), len(c.takeRequests(0, protocol.OperationAccept))
			t.Logf("accept rate %d: the longest save took %v", acceptRate, longestWait)
			if isLoaded := acceptRate == 6000; isLoaded != (longestWait > quorumRoundTrip) || isLoaded != (acceptCount == saveCount) {
				t.Errorf("accept rate %d: %d saves sent %d accepts to a node", acceptRate, saveCount, acceptCount)
			}
		})
	}
}

func TestLostAcceptsCostOnlyTheCopyDelay(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client := c.newClientAt(ringRoundTrips)
		var acceptCounts [5]int
		c.dropRequests(func(nodeIndex int, request *protocol.Request) bool {
			if request.Operation == protocol.OperationAccept {
				acceptCounts[nodeIndex]++
			}
			return acceptCounts[nodeIndex] == 1
		})
		if wait := c.measureSave(client, "answer"); wait != quorumRoundTrip+copyDelay {
			t.Errorf("the save took %v, expected %v", wait, quorumRoundTrip+copyDelay)
		}
	})
}

func TestLargeChunkIsSentOnce(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client, value := c.newClientAt(ringRoundTrips), kv.Value{Chunks: [][]byte{make([]byte, 2*maxCopyBytes)}}
		for _, expectedCount := range []int{1, 2} { // the second value omits the chunk, so it is copied
			require.Value(kvtest.Put(c.ctx, client, fmt.Sprint(expectedCount), value))
			time.Sleep(time.Second)
			if acceptCount := len(c.takeRequests(0, protocol.OperationAccept)); acceptCount != expectedCount {
				t.Errorf("the node got %d accepts, expected %d", acceptCount, expectedCount)
			}
		}
	})
}

func TestBaseOfAnotherClientIsNotSentAgain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const family = 7
		value := kv.Value{Body: []byte("body"), Chunks: [][]byte{append(binary.BigEndian.AppendUint64(nil, family), make([]byte, 4000)...)}}
		first, second := c.newClient(), c.newClientAt(ringRoundTrips)
		c.silenceNodes(4)
		require.Value(kvtest.Put(c.ctx, first, "first", value))
		time.Sleep(time.Second)
		c.silenceNodes(2, 3) // the quorum now needs the node that lacks the chunk
		c.takeRequests(1, protocol.OperationAccept)

		write := second.Begin(c.ctx, "second")
		write.PrefetchBases([]uint64{family, family + 1})
		time.Sleep(gatherDuration)
		if !bytes.Equal(write.GetBase(family), value.Chunks[0]) || write.GetBase(family+1) != nil {
			t.Fatalf("the bases have %d and %d bytes", len(write.GetBase(family)), len(write.GetBase(family+1)))
		}
		require.Value(write.Commit(c.newContext(testTimeout), value))
		if chunks := c.takeRequests(1, protocol.OperationAccept)[0].Value.Chunks; chunks != nil {
			t.Errorf("the accept carried %d chunks", len(chunks))
		}
		if saved := require.Value(first.Get(c.ctx, "second")); !saved.Equal(value) {
			t.Error("the saved value differs")
		}
	})
}
