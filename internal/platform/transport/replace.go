package transport

import (
	"context"
	"errors"
	"time"
)

// Silence is counted in polls, so a process that was itself paused finds no peer silent.
const (
	silencePollInterval = 500 * time.Millisecond
	// After pingPollCount silent polls a ping is sent, and one poll later a replacement is dialed.
	pingPollCount = 2
	// replacementGrace is how long the silent connection may still recover after a replacement's handshake.
	replacementGrace = 100 * time.Millisecond
	// maxRetransmissionTimeout is the lowest limit that Linux accepts.
	maxRetransmissionTimeout = time.Second
	// outageGrace applies if the replacement was delayed too. The path itself was then down, and the connection
	// gets the time for one retransmission. A longer wait would leave a site unheard on a working link.
	outageGrace   = maxRetransmissionTimeout + 200*time.Millisecond
	minOutageTime = 900 * time.Millisecond
)

var errReplaced = errors.New("the connection was silent while a new one worked, as when a NAT or firewall has lost its state")

// awaitReplacement returns when conn is closed. If conn falls silent although a new connection to peer works, it closes conn and
// returns the new one, which is not admitted yet. A paused or unreachable peer completes no handshake, and so keeps its connection.
func (e *Endpoint) awaitReplacement(ctx context.Context, peer Peer, conn *Conn) *Conn {
	var lastReadCount uint64
	for silentPollCount := 0; ; silentPollCount++ {
		select {
		case <-conn.Done():
			return nil
		case <-time.After(conn.heartbeat.alignDelay(silencePollInterval)):
		}
		switch readCount := conn.heartbeat.readCount.Load(); {
		case readCount != lastReadCount:
			lastReadCount, silentPollCount = readCount, 0
		case silentPollCount == pingPollCount:
			conn.sendPing()
		case silentPollCount > pingPollCount:
			if replacement := e.dialReplacement(ctx, peer, conn, readCount, silentPollCount > pingPollCount+1); replacement != nil {
				conn.Close(errReplaced)
				return replacement
			}
		}
	}
}

// dialReplacement returns nil if the dial fails, or as soon as conn has read more than readCount.
func (e *Endpoint) dialReplacement(ctx context.Context, peer Peer, conn *Conn, readCount uint64, isRetry bool) *Conn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hasRecovered := func() bool { return conn.heartbeat.readCount.Load() != readCount }
	go PollLiveness(ctx, func() {
		if hasRecovered() || conn.Err() != nil {
			cancel()
		}
	})
	startedAt, grace := time.Now(), replacementGrace
	replacement, err := e.dialPeer(ctx, peer)
	if err != nil {
		return nil
	}
	if isRetry || time.Since(startedAt) >= minOutageTime {
		grace = outageGrace
	}
	select {
	case <-ctx.Done():
	case <-time.After(grace):
	}
	if hasRecovered() {
		replacement.Close(nil)
		return nil
	}
	return replacement
}
