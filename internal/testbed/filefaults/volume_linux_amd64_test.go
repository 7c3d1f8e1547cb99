package filefaults

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestVolumeFailsOneOperationAndKeepsOnlySyncedFiles(t *testing.T) {
	RunSupervised(t, func() {
		root := require.Value(filepath.EvalSymlinks(t.TempDir()))
		require.NoError(t, os.WriteFile(root+"/old", []byte("first"), 0o600))
		volume := NewVolume(t, root)
		volume.FailOperation(0)
		require.Equal(t, errors.Is(os.Remove(root+"/old"), syscall.EIO), true)
		require.Equal(t, volume.EndFault(), "unlink ./old")
		require.NoError(t, os.WriteFile(root+"/old", []byte("second"), 0o600))
		require.NoError(t, os.WriteFile(root+"/unsynced", nil, 0o600))
		require.NoError(t, durable.WriteFile(root+"/synced", []byte("third"), 0o600))
		require.NoError(t, os.Remove(root+"/synced"))
		volume.CutPower(func() {})
		require.Equal(t, len(require.Value(os.ReadDir(root))), 2)
		require.Equal(t, string(require.Value(os.ReadFile(root+"/old"))), "first")
		require.Equal(t, string(require.Value(os.ReadFile(root+"/synced"))), "third")
	})
}
