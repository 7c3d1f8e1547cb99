package cdshooks

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestMappingFollowsEachValidDefinition(t *testing.T) {
	network := &config.Network{TherapiesFile: filepath.Join(t.TempDir(), "therapies.txt")}
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, os.WriteFile(network.TherapiesFile, []byte("platinum\ntaxane\n"), 0o600))
		getMapping := require.Value(FollowDefinition(t.Context(), "", network.Definition, slog.New(slog.DiscardHandler)))
		for _, step := range []struct{ therapies, expectedName string }{{"taxane\ntaxane\n", "platinum"}, {"anthracycline\ntaxane\n", "anthracycline"}} {
			require.NoError(t, os.WriteFile(network.TherapiesFile, []byte(step.therapies), 0o600))
			time.Sleep(definitionPollInterval)
			synctest.Wait()
			if name := getMapping().Definition.Therapies[0].Name; name != step.expectedName {
				t.Errorf("the first therapy after %q is %s, expected %s", step.therapies, name, step.expectedName)
			}
		}
	})
}

func TestMappingFollowsItsFileAndIgnoresTheDatesOfAnExport(t *testing.T) {
	mappingFile := filepath.Join(t.TempDir(), "mapping.toml")
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, os.WriteFile(mappingFile, []byte("version = 1\n"), 0o600))
		getMapping := require.Value(FollowDefinition(t.Context(), mappingFile, (&config.Network{}).Definition, slog.New(slog.DiscardHandler)))
		require.NoError(t, os.WriteFile(mappingFile, []byte("version = 1\n[dates]\nshifted = true\n[drugs]\nosi = 'osimertinib'\n"), 0o600))
		time.Sleep(definitionPollInterval)
		synctest.Wait()
		if terms := getMapping(); len(terms.Drugs) != 1 || terms.Dates.AreShifted {
			t.Errorf("got the drugs %v and the dates %+v, expected one drug and no shift", terms.Drugs, terms.Dates)
		}
	})
}
