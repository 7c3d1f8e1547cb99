package transport_test

import (
	"testing"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

const earlierVersion, currentVersion, laterVersion = "oncopool/5", "oncopool/6", "oncopool/7"

func TestPeersNegotiateTheNewestCommonVersion(t *testing.T) {
	both := []string{laterVersion, currentVersion}
	for name, test := range map[string]struct {
		clientVersions, serverVersions []string
		expected                       string
	}{
		"this release":    {nil, nil, currentVersion},
		"earlier client":  {[]string{earlierVersion}, nil, earlierVersion},
		"earlier server":  {nil, []string{earlierVersion}, earlierVersion},
		"upgraded client": {both, nil, currentVersion},
		"upgraded server": {nil, both, currentVersion},
		"both upgraded":   {both, both, laterVersion},
	} {
		t.Run(name, func(t *testing.T) {
			f := startServer(t, func(conn *transport.Conn) (transport.Handler, error) {
				return transport.Handler{OnCall: func(call transport.Call, _ []byte) { call.Respond([]byte(conn.Protocol())) }}, nil
			}, test.serverVersions...)
			f.client.Protocols = test.clientVersions
			conn := f.connect(t)
			serverVersion, err := conn.Call(t.Context(), 0, nil)
			if err != nil || conn.Protocol() != test.expected || string(serverVersion) != test.expected {
				t.Errorf("the client has %q and the server %q (error %v), expected %q", conn.Protocol(), serverVersion, err, test.expected)
			}
		})
	}
}

func TestPeersWithoutACommonVersionFailWithTheCause(t *testing.T) {
	for name, test := range map[string]struct {
		clientVersions, serverVersions []string
		expected                       string
	}{
		"newer client":               {[]string{laterVersion}, nil, "no protocol version in common; this node has [oncopool/7]"},
		"newer server":               {nil, []string{laterVersion}, "no protocol version in common; this node has [oncopool/6 oncopool/5]"},
		"server without negotiation": {nil, []string{}, "r01-c0 negotiates no protocol version; upgrade it"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startServer(t, acceptEcho, test.serverVersions...)
			f.client.Protocols = test.clientVersions
			_, err := f.client.Connect(t.Context(), f.peer, nil)
			require.ErrorContains(t, err, test.expected)
		})
	}
}
