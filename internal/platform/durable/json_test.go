package durable

import (
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestReadJSONAcceptsOnlyItsFormatVersion(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file.json")
	require.NoError(t, WriteFile(path, []byte(`{"version": 2, "name": "north"}`), 0o600))
	var content struct{ Name string }
	if err := ReadJSON(path, 2, &content); err != nil || content.Name != "north" {
		t.Errorf("name = %q (%v), expected north", content.Name, err)
	}
	require.ErrorContains(t, ReadJSON(path, 1, &content), "version is 2; this program reads version 1")
	require.NoError(t, WriteFile(path, []byte(`{"version": 2`), 0o600))
	require.ErrorContains(t, ReadJSON(path, 2, &content), "file.json: unexpected end")
}
