package authority

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestDeletedDefinitionFileLeavesTheNodes(t *testing.T) {
	f := newFixture(t)
	client, directory := f.connect(require.Value(f.addSite("st-mary", "north")))
	const name = "therapies.txt"
	require.NoError(t, config.EditNetwork(f.GetNetworkFile(), func(network *config.Network) error { network.TherapiesFile = ""; return nil }))
	require.NoError(t, os.Remove(filepath.Join(f.path, name)))
	f.updateUntil(client, directory, func(changedNames []string) bool { return slices.Contains(changedNames, name) })
	if path := require.Value(config.LoadNetwork(filepath.Join(directory, config.NetworkFileName))).TherapiesFile; path != "" {
		t.Errorf("the node's therapies are those of %s, expected the built-in ones", path)
	}
}

func TestSilentAuthorityAddressDelaysNoRevocation(t *testing.T) {
	f := newFixture(t)
	client, directory := f.connect(require.Value(f.addSite("st-mary", "north")))
	other, _ := f.connect(require.Value(f.addSite("st-luke", "north")))
	silent := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	require.NoError(t, config.EditNetwork(f.GetNetworkFile(), func(network *config.Network) error { network.AuthorityAddress = silent.Addr().String(); return nil }))
	require.NoError(t, f.Revoke("st-luke"))
	require.WaitUntil(t, requestTimeout/2, "the revocation arrives", func() bool {
		startedAt := time.Now()
		if _, err := client.Update(t.Context(), directory); time.Since(startedAt) >= requestTimeout/2 {
			t.Fatalf("an update waited %v for the silent address, and returned %v", time.Since(startedAt), err)
		}
		return client.credentials.CheckRevocation(other.credentials.KeyPair().Leaf) != nil
	})
}

func TestDiskFaultDoesNotHideARefusedAuthorityAddress(t *testing.T) {
	f := newFixture(t)
	client, directory := f.connect(require.Value(f.addSite("st-mary", "north")))
	closed := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	require.NoError(t, closed.Close())
	require.NoError(t, config.EditNetwork(f.GetNetworkFile(), func(network *config.Network) error { network.AuthorityAddress = closed.Addr().String(); return nil }))
	require.WaitUntil(t, requestTimeout, "the file is refused", func() bool {
		_, err := client.Update(t.Context(), directory)
		return err != nil
	})
	_, err := client.Update(t.Context(), os.DevNull) // Nothing can be staged there.
	require.ErrorContains(t, err, "authority_address")
	require.Value(client.GetNetworkFile())
}
