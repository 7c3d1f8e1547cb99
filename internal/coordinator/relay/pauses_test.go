package relay

import (
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestHighestPauseStampOfEachSiteSurvivesARestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), PausesFileName)
	var first, restarted Relay
	require.ErrorContains(t, first.pauses.saveStamp("a", wire.Marshal(9)), "no data_dir")
	require.NoError(t, first.LoadPauses(path))
	for _, stamp := range []int64{7, 5} {
		require.NoError(t, first.pauses.saveStamp("a", wire.Marshal(stamp)))
	}
	require.NoError(t, first.pauses.saveStamp("b", wire.Marshal(3)))
	require.NoError(t, restarted.LoadPauses(path))
	for siteName, expected := range map[string]int64{"a": 7, "b": 3, "c": 0} {
		require.Equal(t, restarted.pauses.getStamp(siteName), expected)
	}
}
