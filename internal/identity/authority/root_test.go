package authority

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestReplaceRootInvitesOnlyMembersThatAreNotRevoked(t *testing.T) {
	f, tokenDirectory := newFixture(t), t.TempDir()
	f.connect(require.Value(f.addSite("enrolled", "north")))
	earlierToken, _, _ := parseToken(require.Value(f.addSite("invited", "north")))
	f.connect(require.Value(f.addSite("revoked", "north")))
	require.NoError(t, f.Revoke("revoked"))
	require.Value(f.addSite("expired", "north"))
	require.NoError(t, f.Revoke("expired"))
	require.Value(f.Invite("expired", time.Nanosecond))

	require.Value(ReplaceRoot(f.path, t.TempDir(), time.Hour))
	root := require.Value(ReplaceRoot(f.path, tokenDirectory, time.Hour))
	expected := []string{"enrolled.token", "invited.token", "north-c0.token", "store-0.token", "store-1.token", "store-2.token"}
	if names := require.Value(fs.Glob(os.DirFS(tokenDirectory), "*")); !slices.Equal(names, expected) {
		t.Errorf("token files = %v; expected %v", names, expected)
	}
	if operator := require.Value(pki.LoadCredentials(filepath.Join(f.path, OperatorDirName))); !operator.Root().Equal(root) || root.Equal(f.root.Certificate) {
		t.Error("the operator's credentials are not under a new root")
	}
	require.ErrorContains(t, f.Revoke("enrolled"), "the root key was replaced")
	_, err := require.Value(Open(f.path)).redeemToken(earlierToken.Secret, require.Value(pki.GenerateKey()).Public())
	require.ErrorContains(t, err, "withdrawn")
}

func TestReplaceOperatorRevokesEveryEarlierCredential(t *testing.T) {
	f := newFixture(t)
	node, nodeDirectory := f.connect(require.Value(f.Invite("store-0", time.Hour)))
	operatorDirectory := filepath.Join(f.path, OperatorDirName)
	for range 2 {
		earlier := require.Value(pki.LoadCredentials(operatorDirectory)).KeyPair().Leaf
		require.NoError(t, os.RemoveAll(operatorDirectory))
		require.NoError(t, f.ReplaceOperator())
		f.waitForNewestList(node, nodeDirectory)
		require.ErrorContains(t, node.credentials.CheckRevocation(earlier), "revoked")
		require.NoError(t, node.credentials.CheckRevocation(require.Value(pki.LoadCredentials(operatorDirectory)).KeyPair().Leaf))
	}
}

func TestSiteStaysExpectedOnTheRosterAfterReplaceRoot(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"enrolled", "revoked-later"} {
		f.connect(require.Value(f.addSite(name, "north")))
	}
	require.Value(f.addSite("invited", "north"))
	for range 2 {
		require.Value(ReplaceRoot(f.path, t.TempDir(), time.Hour))
	}
	replaced := require.Value(Open(f.path))
	require.NoError(t, replaced.Revoke("revoked-later"))
	members := require.Value(replaced.readRegistry()).Members
	for name, expected := range map[string]Departure{"enrolled": DepartureRevoked, "revoked-later": DepartureRevoked, "invited": ""} {
		if members[name].Departure != expected {
			t.Errorf("the departure of %s is %q, expected %q", name, members[name].Departure, expected)
		}
	}
}
