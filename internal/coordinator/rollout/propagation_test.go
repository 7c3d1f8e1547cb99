package rollout

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestIdleCoordinatorHasTheDefinitionWhenAwaitDefinitionReturns(t *testing.T) {
	path := filepath.Join(t.TempDir(), "therapies.txt")
	require.NoError(t, os.WriteFile(path, []byte("platinum\n"), 0o600))
	first, proposed := require.Value(definitions.ReadFiles(&config.Network{})), require.Value(definitions.ReadFiles(&config.Network{TherapiesFile: path}))
	synctest.Test(t, func(t *testing.T) {
		store := kvmemory.New()
		require.NoError(t, definitionstore.Propose(t.Context(), store, first, 0, 0))
		require.NoError(t, definitionstore.Propose(t.Context(), store, proposed, 0, 0))
		mirror := roster.NewMirror(store, first.Definition, slog.New(slog.DiscardHandler))
		go mirror.Run(t.Context(), func(*roster.Roster) {})
		synctest.Wait()
		require.NoError(t, AwaitDefinition(t.Context(), store, proposed.Key, true, io.Discard))
		if actual := mirror.GetDefinitions().Active.Key; actual != proposed.Key {
			t.Errorf("the coordinator uses definition %s, expected %s", actual.FormatHex(), proposed.Key.FormatHex())
		}
	})
}
