package roster

import (
	"log/slog"
	"reflect"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/duplicates"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

func requireDuplicates(t *testing.T, actual, expected [][]int) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("got the duplicates %v, expected %v", actual, expected)
	}
}

func newDirectory(sketchSeeds ...uint64) *kv.Directory {
	directory := &kv.Directory{Registers: map[string]kv.Register{}}
	for index, seed := range sketchSeeds {
		registerSketch(directory, index, seed)
	}
	return directory
}

func readRoster(directory *kv.Directory) *Roster {
	return NewEmpty().ApplyDirectory(directory, slog.Default())
}

func TestDuplicatesStayMarkedAfterARestore(t *testing.T) {
	directory := newDirectory(1, 1)
	directory.Registers[kv.RestoreKey] = kv.Register{Version: 1}
	requireDuplicates(t, readRoster(directory).DuplicatesBySite, [][]int{{1}, {0}})
}

func TestStableSketchMarksDuplicates(t *testing.T) {
	directory := newDirectory(1, 2, 3)
	first := readRoster(directory).Sites[0].GetSketch().Full
	changeRegistration(directory, 2, func(r *wire.Registration) {
		r.SetSketch(duplicates.Sketches{Full: slices.Clone(r.GetSketch().Full), Stable: first})
	})
	requireDuplicates(t, readRoster(directory).DuplicatesBySite, [][]int{{2}, nil, {0}})
}

func TestRunningQueryAddsTheDuplicatesOfANewerRoster(t *testing.T) {
	started, newer := readRoster(newDirectory(1, 1, 2)), readRoster(newDirectory(1, 2, 2, 2))
	requireDuplicates(t, started.AddDuplicates(started.DuplicatesBySite, newer), [][]int{{1}, {0, 2}, {1}})
	requireDuplicates(t, started.DuplicatesBySite, [][]int{{1}, {0}, nil})
}
