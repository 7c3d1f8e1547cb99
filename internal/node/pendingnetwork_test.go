package node

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

// outdatedNode is a site that has applied original, and has failed to store changed.
type outdatedNode struct {
	*maintainer
	test              *testing.T
	network           *testNetwork
	original, changed string
}

func newOutdatedNode(t *testing.T) *outdatedNode {
	t.Parallel()
	network := newTestNetwork(t, time.Hour)
	n := &outdatedNode{test: t, network: network, original: string(require.Value(os.ReadFile(network.site.NetworkFile)))}
	n.changed = "default_endpoint = 'alive_12m'\n" + n.original
	require.NoError(t, os.MkdirAll(network.site.DataDir, 0o700))
	n.maintainer = &maintainer{
		Runtime:     require.Value(newRuntime(Options{Config: network.site, Role: transport.RoleSite, LogOutput: io.Discard})),
		networkFile: network.site.NetworkFile, pending: require.Value(loadPendingNetwork(network.site.DataDir)),
	}
	n.client = authority.NewClient(n.Network.AuthorityAddress, n.Endpoint.Dial, n.Credentials)
	t.Cleanup(n.client.Close)
	require.Value(n.client.Update(t.Context(), filepath.Dir(n.networkFile)))

	// A directory in place of the file fails each rename, also as root.
	require.NoError(t, os.Remove(n.networkFile))
	require.NoError(t, os.Mkdir(n.networkFile, 0o700))
	n.publishAndUpdate(n.changed, true)
	require.NoError(t, os.Remove(n.networkFile))
	require.NoError(t, os.WriteFile(n.networkFile, []byte(n.original), 0o600))
	n.followNetwork()
	n.followNetwork()
	require.ErrorContains(t, n.CheckSettings(), "cannot apply the current network file")
	return n
}

// publishAndUpdate gives the authority content, and repeats the node's update until its failure equals shouldFail.
func (n *outdatedNode) publishAndUpdate(content string, shouldFail bool) {
	require.NoError(n.test, durable.WriteFile(n.network.authority.GetNetworkFile(), []byte(content), 0o600))
	require.WaitUntil(n.test, testTimeout, "the update has the expected result", func() bool {
		_, err := n.client.Update(n.test.Context(), filepath.Dir(n.networkFile))
		return err != nil == shouldFail
	})
}

// withholdFiles makes the authority's file invalid, while the node cannot store one.
func (n *outdatedNode) withholdFiles() {
	require.NoError(n.test, os.Rename(n.networkFile, n.networkFile+".kept"))
	require.NoError(n.test, os.Mkdir(n.networkFile, 0o700))
	n.publishAndUpdate("default_endpont = 1\n"+n.changed, false)
	require.NoError(n.test, os.Remove(n.networkFile))
	require.NoError(n.test, os.Rename(n.networkFile+".kept", n.networkFile))
}

func TestWithheldFilesLeaveANodeOutdatedUntilARevert(t *testing.T) {
	n := newOutdatedNode(t)
	n.withholdFiles()
	n.followNetwork()
	require.ErrorContains(t, n.CheckSettings(), "cannot apply the current network file")

	require.NoError(t, durable.WriteFile(n.network.authority.GetNetworkFile(), []byte(n.original), 0o600))
	require.WaitUntil(t, testTimeout, "the revert ends the failure", func() bool {
		require.Value(n.client.Update(t.Context(), filepath.Dir(n.networkFile)))
		n.followNetwork()
		return n.CheckSettings() == nil
	})
	require.Equal(t, strings.Join(require.Value(listPendingDigests(n.pending.directory)), ""), "")
}

func TestRestartLeavesANodeOutdatedUntilItHasTheFile(t *testing.T) {
	n := newOutdatedNode(t)
	n.withholdFiles()
	options := Options{Config: n.network.site, Role: transport.RoleSite, LogOutput: io.Discard, maintenanceInterval: 20 * time.Millisecond}
	require.NoError(t, Run(t.Context(), options, func(_ context.Context, restarted Runtime) error {
		require.ErrorContains(t, restarted.CheckSettings(), errPendingSinceRestart.Error())
		require.NoError(t, durable.WriteFile(n.networkFile, []byte(n.changed), 0o600))
		require.WaitUntil(t, testTimeout, "the copied file ends the failure", func() bool { return restarted.CheckSettings() == nil })
		return nil
	}))
	require.NoError(t, Run(t.Context(), options, func(_ context.Context, restarted Runtime) error { return restarted.CheckSettings() }))
}

func TestNodeThatStartsWithThePendingFileDoesNotWaitForTheAuthority(t *testing.T) {
	n := newOutdatedNode(t)
	require.NoError(t, durable.WriteFile(n.networkFile, []byte(n.changed), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var errAtDial atomic.Pointer[error]
	n.Endpoint.Dial = func(context.Context, transport.Peer) (net.Conn, error) {
		errAtDial.CompareAndSwap(nil, new(n.CheckSettings()))
		cancel()
		return nil, context.Canceled
	}
	maintainCredentials(ctx, n.Runtime, n.networkFile, require.Value(loadPendingNetwork(n.pending.directory)), time.Hour)
	require.NoError(t, *errAtDial.Load())
}
