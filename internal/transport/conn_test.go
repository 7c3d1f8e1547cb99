package transport

import (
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
