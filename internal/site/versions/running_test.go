package versions

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/testbed/require"
)

// From another network namespace, a running site shows its lock and no socket.
func TestImportStoresNothingBesideAnUnreachableSite(t *testing.T) {
	t.Parallel()
	store, _ := importPatients(t, definition.DefaultDefinition(), "taxane,PR,")
	defer require.Value(node.LockDirectory(store.cfg.DataDir, node.LockFileName)).Close()
	options := ImportOptions{Path: filepath.Join(store.cfg.DataDir, "cases.csv")}
	require.NoError(t, os.WriteFile(options.Path, append(require.Value(os.ReadFile(options.Path)), "c,LUAD,IV,1,platinum,PR,\n"...), 0o600))
	_, err := Import(t.Context(), store.cfg, definition.DefaultDefinition(), options)
	head := require.Value(store.ReadHead())
	if !errors.Is(err, control.ErrUnreachable) || head.GetName().Number != 1 {
		t.Errorf("got %v and version %d, expected ErrUnreachable and version 1", err, head.GetName().Number)
	}
}
