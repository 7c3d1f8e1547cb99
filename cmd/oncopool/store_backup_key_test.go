package main

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestEveryEarlierBackupKeyStaysAvailable(t *testing.T) {
	directory := t.TempDir()
	var warnings strings.Builder
	expectedKeys := [][]byte{require.Value(selectBackupSecret(directory, &warnings))}
	if !strings.Contains(warnings.String(), localBackupKeyFileName) {
		t.Errorf("the warning %q does not name the node's own key", warnings.String())
	}
	for range 2 {
		key := require.Value(require.Value(pki.NewAuthority("pool")).DeriveBackupKey())
		require.NoError(t, pki.WriteBackupKey(directory, key))
		if !bytes.Equal(require.Value(selectBackupSecret(directory, io.Discard)), key) {
			t.Error("a new backup does not use the key of the current root")
		}
		expectedKeys = append(expectedKeys, key)
	}
	keys := require.Value(readBackupSecrets(directory, ""))
	slices.SortFunc(keys, bytes.Compare)
	if slices.SortFunc(expectedKeys, bytes.Compare); !slices.EqualFunc(keys, expectedKeys, bytes.Equal) {
		t.Errorf("a restore tries %d keys, which differ from the %d that backups have used", len(keys), len(expectedKeys))
	}
}
