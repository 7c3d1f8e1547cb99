package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
)

func TestClaimedFrameLengthIsNotAllocated(t *testing.T) {
	local, remote := net.Pipe()
	frameStart := append(appendHeader(nil, 0, MaxPayloadBytes), make([]byte, 100_000)...)
	go func() {
		_, _ = remote.Write(frameStart)
		_ = remote.Close()
	}()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := (&Conn{stream: local}).readFrames(Handler{})
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, io.ErrUnexpectedEOF) || allocatedBytes > MaxPayloadBytes/8 {
		t.Errorf("%d received bytes allocated %d bytes, and ended with %v", len(frameStart), allocatedBytes, err)
	}
}

func TestOnDrainedRunsBeforeTheWaitForAnIncompleteFrame(t *testing.T) {
	local, remote := net.Pipe()
	frame := append(appendHeader(nil, 0, 2), 1, 2)
	go func() { _, _ = remote.Write(bytes.Repeat(frame, 3)[:3*len(frame)-1]) }()
	messageCount := 0
	err := (&Conn{stream: local}).readFrames(Handler{
		OnMessage: func(Kind, []byte) error { messageCount++; return nil },
		OnDrained: func() {
			if messageCount > 0 {
				_ = remote.Close()
			}
		},
	})
	if messageCount != 2 || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %d messages and %v, expected 2 and an unexpected end", messageCount, err)
	}
}
