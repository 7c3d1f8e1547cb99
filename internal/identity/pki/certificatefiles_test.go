package pki_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/identity/pki/pkitest"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestListenerKeepsTheLastValidPairDuringARenewal(t *testing.T) {
	issuePair := func() []byte {
		directory := pkitest.New(t).WriteCredentials(transport.Identity{Role: transport.RoleCoordinator, Name: "c0", Region: "north"})
		return require.Value(os.ReadFile(filepath.Join(directory, pki.KeyPairFileName)))
	}
	first, renewed := issuePair(), issuePair()
	certificateFile, keyFile := filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(certificateFile, first, 0o600))
	if _, err := pki.OpenCertificateFiles(certificateFile, keyFile); err == nil {
		t.Fatal("a missing key file was accepted at the start")
	}
	require.NoError(t, os.WriteFile(keyFile, first, 0o600))
	files := require.Value(pki.OpenCertificateFiles(certificateFile, keyFile))
	for index, step := range []struct {
		path              string
		content, expected []byte
	}{{certificateFile, nil, first}, {certificateFile, renewed, first}, {keyFile, renewed, renewed}, {keyFile, first, renewed}} {
		require.NoError(t, os.WriteFile(step.path, step.content, 0o600))
		expected := require.Value(tls.X509KeyPair(step.expected, step.expected))
		if actual := require.Value(files.GetCertificate(nil)); !actual.Leaf.Equal(expected.Leaf) {
			t.Errorf("step %d serves the other certificate", index)
		}
	}
}
