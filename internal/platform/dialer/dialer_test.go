package dialer

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"tolvera.example/oncopool/internal/testbed/require"
)

// startNameServer resolves every name to 127.0.0.1, except that it drops the A queries for which shouldDrop is true.
func startNameServer(t *testing.T, shouldDrop func() bool) func(context.Context, string, string) (net.Conn, error) {
	socket := require.Value(net.ListenPacket("udp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		for buffer := make([]byte, 1500); ; {
			var message dnsmessage.Message
			count, source, err := socket.ReadFrom(buffer)
			if err != nil || message.Unpack(buffer[:count]) != nil {
				return
			}
			if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
				if shouldDrop() {
					continue
				}
				message.Answers = []dnsmessage.Resource{{
					Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}},
				}}
			}
			message.Response, message.RecursionAvailable = true, true
			_, _ = socket.WriteTo(require.Value(message.Pack()), source)
		}
	}()
	return func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", socket.LocalAddr().String())
	}
}

func TestDialSurvivesFailedNameServers(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	var queryCount atomic.Int32
	dialer := hostDialer{
		systemResolver: &net.Resolver{PreferGo: true, Dial: startNameServer(t, func() bool { return true })},
		dialNameServer: startNameServer(t, func() bool { return queryCount.Add(1) != 2 }),
	}
	for _, condition := range []string{"the first query is dropped", "every query is dropped"} {
		conn, err := dialer.dialHost(t.Context(), "peer.test.:"+port)
		if err != nil {
			t.Fatalf("%s: %v", condition, err)
		}
		_ = conn.Close()
	}
	_, err := dialer.dialHost(t.Context(), "other.test.:"+port)
	if _, isDNSError := errors.AsType[*net.DNSError](err); !isDNSError {
		t.Errorf("error for a host that was never resolved = %v, expected a DNS error", err)
	}
}
