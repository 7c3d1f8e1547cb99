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
	writeRegistration(directory, siteIndex, registration)
}

func writeRegistration(directory *kv.Directory, siteIndex int, registration wire.Registration) {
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

// changeRegistration applies change to the stored registration of a site.
func changeRegistration(directory *kv.Directory, siteIndex int, change func(*wire.Registration)) {
	registration, _ := decodeRegistration(directory.Registers[fmt.Sprint(siteKeyPrefix, "s", siteIndex)].Data)
	registration.Format = registrationFormat
	change(&registration)
	writeRegistration(directory, siteIndex, registration)
}

func TestUpdatedRosterEqualsANewOneAndLeavesThePreviousUnchanged(t *testing.T) {
	directory, updated, random := &kv.Directory{Registers: map[string]kv.Register{}}, NewEmpty(), rand.New(rand.NewPCG(1, 2))
	changes := []func(*wire.Registration){
		func(r *wire.Registration) { r.Incarnation++ }, func(r *wire.Registration) { r.ImportedAt++ },
		func(r *wire.Registration) { r.HasLeft = !r.HasLeft }, func(r *wire.Registration) { r.Region += "x" },
		func(r *wire.Registration) { r.CatalogDigest = "" },
	}
	expected := NewEmpty()
	for step := range 2000 {
		for range 1 + random.IntN(2) {
			if changeIndex := random.IntN(len(changes) + 1); changeIndex < len(changes) {
				changeRegistration(directory, random.IntN(12), changes[changeIndex])
			} else {
				registerSketch(directory, random.IntN(12), random.Uint64N(6))
			}
		}
		previous, expectedPrevious := updated, expected
		updated, expected = updated.ApplyDirectory(directory, slog.Default()), NewEmpty().ApplyDirectory(directory, slog.Default())
		for _, pair := range [][2]*Roster{{updated, expected}, {previous, expectedPrevious}} {
			if len(pair[1].Sites) > 0 && !reflect.DeepEqual(pair[0], pair[1]) {
				t.Fatalf("step %d: got %+v, expected %+v", step, pair[0], pair[1])
			}
		}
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
		imported := loaded.ApplyDirectory(directory, slog.Default())
		changeRegistration(directory, 1, func(registration *wire.Registration) { registration.Incarnation++ })
		for name, previous := range map[string]*Roster{"start": NewEmpty(), "import": loaded, "restart": imported} {
			b.Run(fmt.Sprintf("%s/sites=%d", name, siteCount), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					previous.ApplyDirectory(directory, slog.Default())
				}
			})
		}
	}
}
