package node

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRevocationClosesConnectionsWhileTheDiskBlocks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t, pki.AuthorityLifetime)
	network.startCoordinator(t)
	site := startNode(t, network.site, transport.RoleSite)
	conn := require.Value(site.Endpoint.Connect(t.Context(), transport.Peer{Name: "c0", Address: network.coordinatorListener.Addr().String()}, nil))

	// The read of a pipe with a silent writer blocks, as on a frozen file system.
	path := filepath.Join(network.coordinator.CredentialsDir, pki.KeyPairFileName)
	require.NoError(t, syscall.Mkfifo(path+".pipe", 0o600))
	require.NoError(t, os.Rename(path+".pipe", path))
	writer := require.Value(os.OpenFile(path, os.O_WRONLY, 0)) // returns once the node has opened it
	defer writer.Close()
	require.NoError(t, os.Remove(path))

	require.NoError(t, network.authority.Revoke("st-mary"))
	require.WaitUntil(t, testTimeout, "the connection is closed", func() bool { return conn.Err() != nil })
}
