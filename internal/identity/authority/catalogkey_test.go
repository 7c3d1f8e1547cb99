package authority

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/testbed/require"
)

func readCatalogKey(client *Client) []byte {
	return require.Value(pki.ReadCatalogKey(client.credentials.Directory()))
}

func TestOnlyEnrolledSitesReceiveTheCatalogKey(t *testing.T) {
	f := newFixture(t)
	site, siteDirectory := f.connect(require.Value(f.addSite("st-mary", "north")))
	expected := require.Value(require.Value(Open(f.path)).root.DeriveCatalogKey())
	if !bytes.Equal(readCatalogKey(site), expected) {
		t.Error("the enrolment did not deliver the key that a restored authority derives")
	}
	if bytes.Equal(require.Value(require.Value(pki.NewAuthority("pool")).DeriveCatalogKey()), expected) {
		t.Error("another root has the same key")
	}
	for _, name := range []string{"north-c0", "store-0"} {
		client, directory := f.connect(require.Value(f.Invite(name, time.Hour)))
		require.Value(client.Update(t.Context(), directory))
		if readCatalogKey(client) != nil {
			t.Errorf("%s received the key", name)
		}
	}

	keyFile := filepath.Join(site.credentials.Directory(), pki.CatalogKeyFileName)
	require.NoError(t, os.Remove(keyFile))
	require.Value(site.Update(t.Context(), siteDirectory))
	if !bytes.Equal(readCatalogKey(site), expected) {
		t.Error("an update did not deliver the key to a site without one")
	}

	require.NoError(t, f.Revoke("st-mary"))
	f.waitForNewestList(site, siteDirectory)
	require.NoError(t, os.Remove(keyFile))
	require.Value(site.Update(t.Context(), siteDirectory))
	if readCatalogKey(site) != nil {
		t.Error("a revoked site received the key")
	}
}
