// Package noncereuse holds a test that replaces the process's source of randomness. It needs its own
// test binary, because the connections of other tests can still read that source while they close.
package noncereuse

import (
	"bytes"
	"crypto/subtle"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/cryptotest"
	"testing/synctest"

	"tolvera.example/oncopool/internal/identity/pki/pkitest"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

// recordingConn keeps its latest write.
type recordingConn struct {
	net.Conn
	latestWrite []byte
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.latestWrite = bytes.Clone(data)
	return c.Conn.Write(data)
}

// Two runs with equal randomness and clocks reach the same connection state, as two runs from one memory snapshot do.
func TestFaultModelResumedMachineReusesNonces(t *testing.T) {
	const payloadBytes = 512
	recordCiphertext := func(payload []byte) (ciphertext []byte) {
		cryptotest.SetGlobalRandom(t, 1)
		synctest.Test(t, func(t *testing.T) {
			issuer := pkitest.New(t)
			server := issuer.NewCredentials(transport.Identity{Role: transport.RoleStore, Name: "server", Region: "r"})
			client := issuer.NewCredentials(transport.Identity{Role: transport.RoleCoordinator, Name: "client", Region: "r"})
			local, remote := net.Pipe()
			defer local.Close()
			serverSettings := server.ServerTLSConfig()
			serverSettings.SessionTicketsDisabled = true // nothing reads them from the pipe
			go func() { _, _ = io.Copy(io.Discard, tls.Server(remote, serverSettings)) }()
			recorder := &recordingConn{Conn: local}
			require.Value(tls.Client(recorder, client.ClientTLSConfig("server")).Write(payload))
			ciphertext = recorder.latestWrite
		})
		return ciphertext
	}
	secret := bytes.Repeat([]byte("data"), payloadBytes/4)
	first, second := recordCiphertext(make([]byte, payloadBytes)), recordCiphertext(secret)
	difference := make([]byte, len(first))
	subtle.XORBytes(difference, first, second)
	require.Equal(t, bytes.Contains(difference, secret), true)
}
