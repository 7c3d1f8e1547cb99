package store

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRotationKeepsTheLatestBackups(t *testing.T) {
	t.Parallel()
	c, parentDirectory, startedAt := startClusterOnRealDisks(t, 3), t.TempDir(), time.Now()
	node := c.nodes[0]
	rotate := func(keptCount int) (string, error) {
		return RotateBackups(t.Context(), node.options, node.endpoint, parentDirectory, keptCount, testBackupSecret)
	}
	unrelatedNames := []string{"store-0-before-upgrade", "store-0-b-20200101T000000.000Z", "store-1-20200101T000000.000Z"}
	for _, name := range append([]string{"store-0-20200101T000000.000Z.store-0.partial"}, unrelatedNames...) {
		require.NoError(t, os.Mkdir(filepath.Join(parentDirectory, name), 0o700))
	}
	require.Value(rotate(2))
	second, third := require.Value(rotate(2)), require.Value(rotate(2))
	require.WaitUntil(t, testTimeout, "the node exports the time of its backup", func() bool {
		return node.lastBackupUnixSeconds.Load() >= startedAt.Unix()-1
	})

	_, err := rotate(0)
	require.ErrorContains(t, err, "expected at least 1")
	c.wipe(node)
	_, err = rotate(1)
	require.ErrorContains(t, err, "must be running")

	names := slices.Sorted(slices.Values(require.Value(vfs.Default.List(parentDirectory))))
	expectedNames := slices.Sorted(slices.Values(append(unrelatedNames, filepath.Base(second), filepath.Base(third))))
	if !slices.Equal(names, expectedNames) {
		t.Errorf("the directory holds %v, expected %v", names, expectedNames)
	}
	require.NoError(t, Restore(t.Context(), node.options, third, testBackupSecret))
}
