package transport

import (
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestHeartbeatSeparatesSlowFrameFromSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		conn := &Conn{stream: local, socket: local, queueLimit: defaultQueueLimit, wakeWriter: make(chan struct{}, 1), done: make(chan struct{})}
		go conn.run(Handler{OnMessage: func(Kind, []byte) error { return nil }})
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		const payloadBytes, bytesPerSecond = 1 << 20, 32 << 10
		for part := range slices.Chunk(append(appendHeader(nil, 0, payloadBytes), make([]byte, payloadBytes)...), bytesPerSecond) {
			time.Sleep(time.Second)
			if _, err := remote.Write(part); err != nil {
				t.Fatalf("the connection closed during the frame: %v", conn.Err())
			}
		}
		time.Sleep((maxSilentIntervals + 2) * heartbeatInterval)
		if err := conn.Err(); !errors.Is(err, errPeerSilent) {
			t.Errorf("error = %v; expected errPeerSilent", err)
		}
	})
}
