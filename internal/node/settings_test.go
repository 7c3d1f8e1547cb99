package node

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestNodeRefusesAndRepairsUnusableFiles(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t, time.Hour)
	original := string(require.Value(os.ReadFile(network.site.NetworkFile)))
	withoutRegion := strings.ReplaceAll(original, "north", "south")
	require.NoError(t, os.WriteFile(network.site.NetworkFile, []byte(withoutRegion), 0o600))
	runtime := startNode(t, network.site, transport.RoleSite)
	applied := make(chan *config.Network, 8)
	runtime.WatchNetwork(func(changed *config.Network) { applied <- changed })

	// The second file names a closed port of this test as the authority.
	require.NoError(t, network.coordinatorListener.Close())
	for content, expected := range map[string]string{
		withoutRegion: `region "north"`,
		strings.Replace(original, runtime.Network.AuthorityAddress, network.coordinatorListener.Addr().String(), 1): "authority_address",
	} {
		require.NoError(t, durable.WriteFile(network.authority.GetNetworkFile(), []byte(content), 0o600))
		client := authority.NewClient(runtime.Network.AuthorityAddress, runtime.Endpoint.Dial, runtime.Credentials)
		defer client.Close()
		require.WaitUntil(t, testTimeout, "the files are refused for "+expected, func() bool {
			_, err := client.Update(t.Context(), filepath.Dir(network.site.NetworkFile))
			return err != nil && strings.Contains(err.Error(), expected)
		})
	}
	require.NoError(t, durable.WriteFile(network.authority.GetNetworkFile(), []byte("default_endpoint = 'alive_12m'\n"+original), 0o600))
	if first := <-applied; first.DefaultEndpoint != "alive_12m" {
		t.Errorf("the first applied file is %+v, expected the valid one", first)
	}
}

func TestNodeSkipsUnknownAndInvalidOptionalSettings(t *testing.T) {
	network := newTestNetwork(t, time.Hour)
	const issuer = "[[oidc_issuers]]\nhospital = 'north'\nclient_id = 'pool'\nclinician_groups = ['oncology']\n"
	content := "contact = 'x'\ndefault_endpoint = 'cured'\n" + string(require.Value(os.ReadFile(network.site.NetworkFile))) +
		issuer + "name = 'bad'\nurl = 'ftp://a.invalid'\n" + issuer + "name = 'good'\nurl = 'https://b.invalid'\n"
	require.NoError(t, os.WriteFile(network.site.NetworkFile, []byte(content), 0o600))
	if loaded := startNode(t, network.site, transport.RoleSite).Network; len(loaded.Ignored) != 3 || len(loaded.OIDCIssuers) != 1 || loaded.OIDCIssuers[0].Name != "good" {
		t.Errorf("got %+v, expected 3 ignored settings and the valid issuer", loaded)
	}
}

func TestStoreCountFollowsTheNetworkFile(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t, time.Hour)
	runtime := startNode(t, network.site, transport.RoleSite)
	for _, name := range []string{"added-0", "added-1"} {
		identity := transport.Identity{Role: transport.RoleStore, Name: name, Region: "north"}
		require.Value(network.authority.AddMember(authority.NewMember{Identity: identity, Address: name + ".invalid:7200"}, time.Hour))
	}
	require.WaitUntil(t, testTimeout, "the gauge counts the added nodes", func() bool {
		return slices.ContainsFunc(require.Value(runtime.Metrics.Gather()), func(family *dto.MetricFamily) bool {
			return family.GetName() == "oncopool_configured_store_nodes" && int(family.GetMetric()[0].GetGauge().GetValue()) == len(runtime.Network.Stores)+2
		})
	})
}

// A directory in place of the file fails each read and each rename, also as root.
func TestNodeIsNotReadyUntilItCanApplyTheNetworkFile(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t, time.Hour)
	runtime := startNode(t, network.site, transport.RoleSite)
	runtime.SetReadinessCheck(func() error { return nil })
	applied := make(chan *config.Network, 8)
	runtime.WatchNetwork(func(changed *config.Network) { applied <- changed })
	original := string(require.Value(os.ReadFile(network.site.NetworkFile)))

	require.WaitUntil(t, testTimeout, "a directory replaces the file", func() bool {
		return os.Remove(network.site.NetworkFile) == nil && os.Mkdir(network.site.NetworkFile, 0o700) == nil
	})
	require.NoError(t, durable.WriteFile(network.authority.GetNetworkFile(), []byte("default_endpoint = 'alive_12m'\n"+original), 0o600))
	require.WaitUntil(t, testTimeout, "the node is not ready", func() bool { return runtime.CheckReadiness() != nil })
	require.ErrorContains(t, runtime.CheckSettings(), "cannot apply the current network file")

	require.NoError(t, os.Remove(network.site.NetworkFile))
	require.Equal(t, (<-applied).DefaultEndpoint, "alive_12m")
	require.WaitUntil(t, testTimeout, "the node is ready", func() bool { return runtime.CheckReadiness() == nil })
}

func TestFailedLoadOfAnUnchangedNetworkFileIsRepeated(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t, time.Hour)
	therapiesFile := filepath.Join(filepath.Dir(network.site.NetworkFile), "therapies.txt")
	m := &maintainer{networkFile: network.site.NetworkFile}
	m.Runtime = require.Value(newRuntime(Options{Config: network.site, Role: transport.RoleSite, LogOutput: io.Discard}))
	content := "default_endpoint = 'alive_12m'\n" + string(require.Value(os.ReadFile(m.networkFile)))
	require.NoError(t, os.WriteFile(m.networkFile, []byte(content), 0o600))
	require.NoError(t, os.Mkdir(therapiesFile, 0o700))
	require.Equal(t, m.followNetwork(), true)
	require.NoError(t, m.CheckSettings())
	require.NoError(t, os.Remove(therapiesFile))
	require.Equal(t, m.followNetwork(), false)
	require.Equal(t, m.watchers.changed.DefaultEndpoint, "alive_12m")
}

func TestPeerOfAnEarlierNetworkVersionIsRefused(t *testing.T) {
	network := newTestNetwork(t, time.Hour)
	config.RaiseNetworkVersion(transport.NewestVersion)
	network.startCoordinator(t)
	credentials := startNode(t, network.site, transport.RoleSite).Credentials
	isRefused := func(protocols []string) bool {
		endpoint := &transport.Endpoint{Credentials: credentials, Protocols: protocols}
		conn, err := endpoint.Connect(t.Context(), transport.Peer{Name: "c0", Address: network.coordinatorListener.Addr().String()}, nil)
		if err != nil {
			return true
		}
		defer conn.Close(nil)
		_, err = conn.Call(t.Context(), 1, nil)
		return err != nil && strings.Contains(err.Error(), "upgrade it")
	}
	require.WaitUntil(t, testTimeout, "the earlier protocol is refused", func() bool { return isRefused(transport.ListProtocols(transport.OldestVersion)[1:]) })
	require.Equal(t, isRefused(nil), false)
}
