package control

import (
	"context"
	"encoding/json"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/testbed/require"
)

// connectSender returns the site's runner for a sender that offers run, and the sender's connection. If run is nil, nothing reads that.
func connectSender(t *testing.T, run TaskRunner) (TaskRunner, net.Conn) {
	siteConn, senderConn := net.Pipe()
	t.Cleanup(func() { siteConn.Close() })
	command := Command{RunnerVersion: node.GetVersion()}
	if run != nil {
		go func() { _, _ = exchangeCommand(OfferRunner(t.Context(), run), senderConn, Command{}) }()
		require.NoError(t, json.NewDecoder(siteConn).Decode(&command))
	}
	return GetSenderRunner(withSenderRunner(t.Context(), siteConn, &command)), senderConn
}

func TestOutputOfAnInterruptedTaskIsNoResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runInSender, _ := connectSender(t, func(context.Context, []byte) ([]byte, error) { return []byte("partial"), context.Canceled })
		if output, err := runInSender(t.Context(), []byte("task")); err == nil {
			t.Errorf("the site received %q, expected an error", output)
		}
	})
}

func TestSiteWaitsForARunningSenderUntilTheTimeout(t *testing.T) {
	for duration, expectedErr := range map[time.Duration]error{senderTaskTimeout - time.Second: nil, 24 * time.Hour: ErrTaskTimeout} {
		synctest.Test(t, func(t *testing.T) {
			runInSender, _ := connectSender(t, func(ctx context.Context, task []byte) ([]byte, error) {
				select {
				case <-ctx.Done():
				case <-time.After(duration):
				}
				return task, nil
			})
			_, err := runInSender(t.Context(), []byte("task"))
			require.Equal(t, err, expectedErr)
		})
	}
}

func TestSiteWaitsLongerForTheTaskOfLargeEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runInSender, _ := connectSender(t, func(_ context.Context, task []byte) ([]byte, error) {
			time.Sleep(2 * senderTaskTimeout)
			return task, nil
		})
		_, err := runInSender(WithMinTaskTimeout(t.Context(), 3*senderTaskTimeout), []byte("task"))
		require.NoError(t, err)
	})
}

func TestSiteAbandonsAStoppedSenderAndIgnoresItsLateOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runInSender, senderConn := connectSender(t, nil)
		start := time.Now()
		_, err := runInSender(t.Context(), []byte("first"))
		require.Equal(t, err, ErrTaskTimeout)

		require.NoError(t, json.NewDecoder(senderConn).Decode(new(commandResult)))
		require.NoError(t, json.NewEncoder(senderConn).Encode(taskMessage{IsDone: true, Output: []byte("first")}))
		_, err = runInSender(t.Context(), []byte("second"))
		require.Equal(t, err, ErrTaskTimeout)
		require.Equal(t, time.Since(start), maxMissedHeartbeatCount*heartbeatInterval)
	})
}
