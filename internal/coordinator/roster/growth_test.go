package roster

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"testing"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

// registerSketch gives a site the sketch that sketchSeed determines.
func registerSketch(directory *kv.Directory, siteIndex int, sketchSeed uint64) {
	registration := wire.Registration{Format: registrationFormat, Region: fmt.Sprint("r", siteIndex/20)}
	registration.CatalogDigest = "digest"
	random := rand.New(rand.NewPCG(sketchSeed, 1))
	for index := range registration.Sketch {
		registration.Sketch[index] = byte(random.Uint32())
	}
	key := fmt.Sprint(siteKeyPrefix, "s", siteIndex)
	directory.Registers[key] = kv.Register{Version: directory.Registers[key].Version + 1, Data: wire.Marshal(registration)}
}

func TestUpdatedRosterHasTheDuplicateGroupsOfANewOne(t *testing.T) {
	directory, updated, random := &kv.Directory{Registers: map[string]kv.Register{}}, NewEmpty(), rand.New(rand.NewPCG(1, 2))
	for range 500 {
		for range 1 + random.IntN(3) {
			registerSketch(directory, random.IntN(30), random.Uint64N(30))
		}
		updated = updated.ApplyDirectory(directory, slog.Default())
		if expected := NewEmpty().ApplyDirectory(directory, slog.Default()).DuplicatesBySite; !reflect.DeepEqual(updated.DuplicatesBySite, expected) {
			t.Fatalf("got the groups %v, expected %v", updated.DuplicatesBySite, expected)
		}
	}
	if len(updated.DuplicatesBySite) == 0 {
		t.Error("no sites are duplicates")
	}
}

func BenchmarkApplyDirectory(b *testing.B) {
	for _, siteCount := range []int{400, 2000, 10_000} {
		directory := &kv.Directory{Registers: map[string]kv.Register{}}
		for index := range siteCount {
			registerSketch(directory, index, uint64(index))
		}
		loaded := NewEmpty().ApplyDirectory(directory, slog.Default())
		registerSketch(directory, 0, uint64(siteCount))
		for name, previous := range map[string]*Roster{"start": NewEmpty(), "import": loaded} {
			b.Run(fmt.Sprintf("%s/sites=%d", name, siteCount), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					previous.ApplyDirectory(directory, slog.Default())
				}
			})
		}
	}
}
