package segment

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// A file size limit ends a write part of the way, as a full disk does.
func TestPartialWriteHarmsNoOtherFrame(t *testing.T) {
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original))
	first, failed := strings.Repeat("a", growthSize-100), strings.Repeat("b", 1000)
	for name, maxFileSize := range map[string]uint64{"in the frame": growthSize + 100, "in the zeros": growthSize + 2000} {
		directory := t.TempDir()
		writer, err := Create(directory)
		require.NoError(t, err)
		require.NoError(t, writer.Append([]byte(first)))
		require.NoError(t, writer.Sync())

		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxFileSize, Max: original.Max}))
		appendErr := writer.Append([]byte(failed))
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &original))

		require.NoError(t, writer.Append([]byte(failed+"later")))
		require.NoError(t, writer.Close())
		payloads, damagedPaths, err := readFrames(directory)
		if appendErr == nil || err != nil || len(damagedPaths) > 0 || !slices.Equal(payloads, []string{first, failed + "later"}) {
			t.Errorf("%s: the write returned %v; read %d frames, damage %q, error %v", name, appendErr, len(payloads), damagedPaths, err)
		}
	}
}
