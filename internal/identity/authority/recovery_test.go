package authority

import (
	"math/big"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (f *fixture) waitForNewestList(client *Client, directory string) {
	number := require.Value(f.readRegistry()).RevocationNumber
	f.updateUntil(client, directory, func([]string) bool { return client.credentials.GetRevocationNumber() >= number })
}

func (f *fixture) describeMembers() map[string]string {
	descriptions := map[string]string{}
	for _, member := range require.Value(f.ListMembers()) {
		descriptions[member.Name] = string(member.Role) + " " + member.Region + " " + member.DescribeState()
	}
	return descriptions
}

func TestRestoredAuthorityRecoversFromTheNodes(t *testing.T) {
	for name, hasNewerList := range map[string]bool{"older list": false, "newer list without the lost revocations": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			registryPath := filepath.Join(f.path, registryFileName)
			revoked, revokedDirectory := f.connect(require.Value(f.addSite("revoked", "north")))
			usedToken := require.Value(f.addSite("invited", "north"))
			backup := require.Value(os.ReadFile(registryPath))

			invited, invitedDirectory := f.connect(usedToken)
			added, addedDirectory := f.connect(require.Value(f.addSite("added", "north")))
			require.NoError(t, f.Revoke("revoked"))
			require.NoError(t, f.Revoke("store-0"))
			f.waitForNewestList(added, addedDirectory)
			expected := f.describeMembers()

			require.NoError(t, os.WriteFile(registryPath, backup, 0o600))
			if hasNewerList {
				require.NoError(t, f.Revoke("store-0"))
			}
			f.updateUntil(added, addedDirectory, func([]string) bool { return f.describeMembers()["revoked"] == expected["revoked"] })
			_, err := f.enrol(usedToken, t.TempDir())
			require.ErrorContains(t, err, "already used")
			require.Value(revoked.Update(t.Context(), revokedDirectory))
			require.ErrorContains(t, revoked.Renew(t.Context()), "revoked")
			f.updateUntil(invited, invitedDirectory, func([]string) bool { return reflect.DeepEqual(f.describeMembers(), expected) })
			require.ErrorContains(t, added.Renew(t.Context()), "the next renewal is possible at")

			later, _ := f.connect(f.addCoordinator("north-c1", "north"))
			require.ErrorContains(t, later.credentials.CheckRevocation(revoked.credentials.KeyPair().Leaf), "revoked")
			require.NoError(t, later.credentials.CheckRevocation(added.credentials.KeyPair().Leaf))
			f.waitForNewestList(added, addedDirectory)
			if added.credentials.EncodeRevocationsBeyond(added.credentials.GetRevocationNumber()) != nil {
				t.Error("the node still has revocations to return")
			}
		})
	}
}

func TestRevocationsOfAnotherRootAreRefused(t *testing.T) {
	f := newFixture(t)
	site, _ := f.connect(require.Value(f.addSite("st-mary", "north")))
	number := time.Now().Add(time.Hour).UnixMilli()
	list := require.Value(require.Value(pki.NewAuthority("pool")).SignRevocations(number, pki.RevokedIDs{pki.NewEnrolmentID("store-0", number)}))
	require.ErrorContains(t, site.post(t.Context(), recoverPath, recoverRequest{Revocations: list}, &struct{}{}), "invalid revocation list")
}

// ReplaceRoot invites the members in their recorded roles, so a record would outlast a stolen root key.
func TestRecoveryIgnoresIdentitiesThatTheNetworkContradicts(t *testing.T) {
	f := newFixture(t)
	f.connect(require.Value(f.addSite("st-mary", "north")))
	expected := f.describeMembers()
	for _, identity := range []transport.Identity{
		{Role: transport.RoleOperator, Name: "st-mary", Region: "north"},
		{Role: transport.RoleCoordinator, Name: "st-mary", Region: "north"},
		{Role: transport.RoleCoordinator, Name: "removed", Region: "north"},
		{Role: transport.RoleCoordinator, Name: "north-c0", Region: "south"},
		{Role: transport.RoleSite, Name: "store-0", Region: "north"},
		{Role: transport.RoleSite, Name: "added", Region: "south"},
		{Role: transport.RoleSite, Name: "../added", Region: "north"},
	} {
		directory := t.TempDir()
		request := pki.Request{Identity: identity, Lifetime: time.Hour, SerialNumber: pki.NewEnrolmentID(identity.Name, time.Now().Add(time.Hour).UnixMilli())}
		require.Value(f.root.IssueCredentials(directory, request))
		client := NewClient(f.address, transport.DialTCP, require.Value(pki.LoadCredentials(directory)))
		t.Cleanup(client.Close)
		if _, err := client.Update(t.Context(), directory); identity.Region == "south" {
			require.ErrorContains(t, err, `files are refused: region "south" is not listed`)
		} else {
			require.NoError(t, err)
		}
		if members := f.describeMembers(); !reflect.DeepEqual(members, expected) {
			t.Errorf("%+v was recorded as %q", identity, members[identity.Name])
			expected = members
		}
	}
}

func TestForgedEnrolmentGetsNoTokenUnderTheNewRoot(t *testing.T) {
	f := newFixture(t)
	f.connect(require.Value(f.addSite("enrolled", "north")))
	f.connect(require.Value(f.addSite("revoked", "north")))
	require.NoError(t, f.Revoke("revoked"))
	for index, name := range []string{"enrolled", "revoked", "added", "added", "confirmed"} {
		request := pki.Request{
			Identity: transport.Identity{Role: transport.RoleSite, Name: name, Region: "north"}, Lifetime: time.Hour,
			SerialNumber: pki.NewEnrolmentID(name, time.Now().Add(time.Duration(index+1)*time.Hour).UnixMilli()),
		}
		certificate := require.Value(f.root.Sign(request, require.Value(pki.GenerateKey()).Public()))
		if !require.Value(f.recoverEnrolment(certificate)) {
			t.Fatalf("the enrolment of %s was not recovered", name)
		}
	}
	require.Value(f.Invite("confirmed", time.Hour))
	for range 2 {
		tokenDirectory := t.TempDir()
		require.Value(ReplaceRoot(f.path, tokenDirectory, time.Hour))
		for name, isExpected := range map[string]bool{"enrolled": true, "confirmed": true, "revoked": false, "added": false} {
			if _, err := os.Stat(filepath.Join(tokenDirectory, name+".token")); (err == nil) != isExpected {
				t.Errorf("%s: the token's file has error %v", name, err)
			}
		}
	}
}

func TestRestoredAuthorityRecoversRemovals(t *testing.T) {
	f := newFixture(t)
	registryPath := filepath.Join(f.path, registryFileName)
	node, nodeDirectory := f.connect(require.Value(f.addSite("running", "north")))
	for _, name := range []string{"removed", "revoked", "readmitted"} {
		f.connect(require.Value(f.addSite(name, "north")))
	}
	backup := require.Value(os.ReadFile(registryPath))
	f.connect(require.Value(f.addSite("added-and-removed", "north")))
	for _, name := range []string{"removed", "readmitted", "added-and-removed"} {
		require.NoError(t, f.Remove(name, func(*big.Int) error { return nil }, nil))
	}
	f.connect(require.Value(f.Invite("readmitted", time.Hour)))
	require.NoError(t, f.Revoke("revoked"))
	f.waitForNewestList(node, nodeDirectory)

	require.NoError(t, os.WriteFile(registryPath, backup, 0o600))
	f.updateUntil(node, nodeDirectory, func([]string) bool { return require.Value(f.readRegistry()).Members["revoked"].IsRevoked })
	isRemoved := require.Value(f.ReadRemovals())
	for name, expected := range map[string]bool{"removed": true, "added-and-removed": true, "revoked": false, "readmitted": false, "running": false} {
		if isRemoved(name) != expected {
			t.Errorf("%s is removed: %t, expected %t", name, !expected, expected)
		}
	}
}

func TestRestoredAuthorityRecoversARenewal(t *testing.T) {
	f := newFixture(t)
	site, directory := f.connect(require.Value(f.addSite("st-mary", "north")))
	expected := f.describeMembers()["st-mary"]
	// A backup holds the same enrolment with an earlier certificate.
	require.NoError(t, f.updateMember("st-mary", func(_ *registry, member *Member) error {
		member.IssuedAt, member.ExpiresAt = time.Now().Add(-2*time.Hour), time.Now().Add(-time.Hour)
		return nil
	}))
	f.updateUntil(site, directory, func([]string) bool { return f.describeMembers()["st-mary"] == expected })
}
