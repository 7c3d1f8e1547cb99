package versions

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestAbandonedRebuildTakesNoLockAndChangesNoVersion(t *testing.T) {
	store, parent := importPatients(t, definition.DefaultDefinition(), "taxane,PR,")
	rebuilt := require.Value(store.rebuildVersion(t.Context(), parent, &control.Settings{Withdrawn: []uint64{1}}, ""))
	lock := require.Value(LockImports(t.Context(), store.cfg))
	cancelled, cancel := context.WithCancel(t.Context())
	cancel() // A task that waits for the lock then fails at once.
	input := rebuildInput{Rebuild: Rebuild{Rules: parent.Head.Rules, FileFormat: disclosure.FileFormat}}
	staged := require.Value(rebuildTask.execute(cancelled, store, input))
	require.NoError(t, lock.Close())
	require.Value(os.Stat(store.getStagedPath(staged)))
	head := require.Value(store.ReadHead())
	require.Equal(t, head.GetName(), rebuilt.Head.GetName())

	require.Value(store.rebuildVersion(t.Context(), rebuilt, &control.Settings{Withdrawn: []uint64{1, 2}}, ""))
	require.Equal(t, len(require.Value(os.ReadDir(filepath.Dir(store.getPath(0))))), 3)
}
