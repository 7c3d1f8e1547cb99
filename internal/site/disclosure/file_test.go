package disclosure

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

func TestArchivedFileGivesTheSameRepliesWithoutTheHistory(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "evidence")
	version := require.Value(buildVersion(t, buildVersion(t, nil, generateExport(t, 600, 0)), generateExport(t, 600, 12)).MoveToFile(path))
	input := BuildInput{Number: 3, Previous: version, Definition: testDefinition, Key: testKey}
	require.Value(Rebuild(input))
	fullSize := require.Value(os.Stat(path)).Size()
	for range 2 {
		require.NoError(t, ArchiveFile(path, testKey))
	}
	if size := require.Value(os.Stat(path)).Size(); size > fullSize/2 {
		t.Errorf("the archived file has %d of %d bytes, expected at most half", size, fullSize)
	}
	input.Previous = require.Value(Open(path, testKey))
	if _, err := Rebuild(input); !errors.Is(err, ErrArchived) {
		t.Errorf("a rebuild gave %v, expected ErrArchived", err)
	}
	traffic := synth.NewTraffic(1)
	traffic.NamedShares = synth.NamedShares{Regimen: 0.5, After: 0.3}
	for index := range 5000 {
		p := traffic.DrawQuery().Profile
		p.Endpoint = profile.Endpoints[index%profile.EndpointCount]
		if actual, expected := input.Previous.ComputeReply(p, &Scratch{}), version.ComputeReply(p, &Scratch{}); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%v: got %+v, expected %+v", p, actual, expected)
		}
	}
}
