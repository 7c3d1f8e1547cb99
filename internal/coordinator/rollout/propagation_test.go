package rollout

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

func readTwoDefinitions(t *testing.T) (first, proposed *definitions.Loaded) {
	path := filepath.Join(t.TempDir(), "therapies.txt")
	require.NoError(t, os.WriteFile(path, []byte("platinum\n"), 0o600))
	return require.Value(definitions.ReadFiles(&config.Network{})), require.Value(definitions.ReadFiles(&config.Network{TherapiesFile: path}))
}

func TestRestoredDefinitionIsTheOnlyAllowedOneWhenRestoreDefinitionReturns(t *testing.T) {
	first, expected := readTwoDefinitions(t)
	synctest.Test(t, func(t *testing.T) {
		store := kvmemory.New()
		require.NoError(t, definitionstore.Propose(t.Context(), store, first, 0, 0))
		readState := func() wire.DefinitionState {
			return require.Value(readRoster(t.Context(), store, roster.NewEmpty())).DefinitionState
		}
		// A coordinator would retire the previous definition.
		retirement := time.AfterFunc(4*time.Second, func() { require.NoError(t, definitionstore.Advance(t.Context(), store, readState())) })
		defer retirement.Stop()
		require.NoError(t, RestoreDefinition(t.Context(), store, expected, io.Discard))
		require.Equal(t, readState(), wire.DefinitionState{Active: expected.Key})
	})
}

// No coordinator runs, so neither switch ends.
func TestTimeoutOfASwitchDoesNotBlameTheStore(t *testing.T) {
	first, proposed := readTwoDefinitions(t)
	for _, awaitSwitch := range []func(context.Context, kv.Client) error{
		func(ctx context.Context, store kv.Client) error {
			require.NoError(t, ProposeDefinition(ctx, store, proposed, 0))
			return AwaitDefinition(ctx, store, proposed.Key, false, io.Discard)
		},
		func(ctx context.Context, store kv.Client) error {
			return RestoreDefinition(ctx, store, proposed, io.Discard)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := kvmemory.New()
			require.NoError(t, definitionstore.Propose(t.Context(), store, first, 0, 0))
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second+pollInterval/2)
			defer cancel()
			require.ErrorContains(t, awaitSwitch(ctx, store), "continues after --timeout")
		})
	}
}

func TestIdleCoordinatorHasTheDefinitionWhenAwaitDefinitionReturns(t *testing.T) {
	first, proposed := readTwoDefinitions(t)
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
