package roster

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
)

var testSite = transport.Identity{Role: transport.RoleSite, Name: "r0-s0", Region: "r0"}

func buildCatalog(gene string) []byte {
	return evidence.BuildCatalog(map[evidence.CatalogKey]int{{Biomarker: profile.Biomarker{Gene: gene}}: 10})
}

func mustRegister(t *testing.T, store kv.Client, request wire.RegisterRequest) wire.Registration {
	t.Helper()
	result, err := Register(t.Context(), store, testSite, &request)
	if err != nil || !result.IsAccepted {
		t.Fatalf("Register returned %+v, %v", result, err)
	}
	return result.Registration
}

func TestRegistrationRules(t *testing.T) {
	registered, other := buildCatalog("EGFR"), buildCatalog("ALK")
	for name, test := range map[string]struct {
		request    wire.RegisterRequest
		isAccepted bool
	}{
		"repeated":                          {wire.RegisterRequest{Incarnation: 5, EvidenceVersion: 5, Catalog: registered}, true},
		"newer incarnation without catalog": {wire.RegisterRequest{Incarnation: 6, EvidenceVersion: 5}, true},
		"newer version":                     {wire.RegisterRequest{Incarnation: 5, EvidenceVersion: 6, Catalog: other}, true},
		"leaving":                           {wire.RegisterRequest{Incarnation: 5, EvidenceVersion: 5, HasLeft: true}, true},
		"older incarnation":                 {wire.RegisterRequest{Incarnation: 4, EvidenceVersion: 6, Catalog: other}, false},
		"older version":                     {wire.RegisterRequest{Incarnation: 6, EvidenceVersion: 4, Catalog: registered}, false},
		"another catalog for the version":   {wire.RegisterRequest{Incarnation: 6, EvidenceVersion: 5, Catalog: other}, false},
		"newer version without catalog":     {wire.RegisterRequest{Incarnation: 5, EvidenceVersion: 6}, false},
	} {
		t.Run(name, func(t *testing.T) {
			store := kvmemory.New()
			previous := mustRegister(t, store, wire.RegisterRequest{Incarnation: 5, EvidenceVersion: 5, Catalog: registered})
			result, err := Register(t.Context(), store, testSite, &test.request)
			if err != nil || result.IsAccepted != test.isAccepted {
				t.Fatalf("Register returned %+v, %v", result, err)
			}
			saved, err := ReadRegistration(t.Context(), store, testSite.Name)
			if err != nil || saved != result.Registration || !test.isAccepted && saved != previous {
				t.Fatalf("the store holds %+v (error %v); the result was %+v", saved, err, result)
			}
			if request := test.request; test.isAccepted &&
				(saved.Incarnation != request.Incarnation || saved.EvidenceVersion != request.EvidenceVersion || saved.HasLeft != request.HasLeft) {
				t.Errorf("the store holds %+v, expected the values of the request", saved)
			}
			if _, err := store.Get(t.Context(), catalogKeyPrefix+saved.CatalogDigest); err != nil {
				t.Errorf("read the registered catalog: %v", err)
			}
		})
	}
}

func TestMalformedCatalogIsNotRegistered(t *testing.T) {
	store := kvmemory.New()
	if _, err := Register(t.Context(), store, testSite, &wire.RegisterRequest{EvidenceVersion: 1, Catalog: []byte{1, 2}}); err == nil {
		t.Error("Register returned no error")
	}
	if saved, err := ReadRegistration(t.Context(), store, testSite.Name); err != nil || saved != (wire.Registration{}) {
		t.Errorf("the store holds %+v (error %v)", saved, err)
	}
}

func TestRemovalFencesTheRunningProcess(t *testing.T) {
	store, request := kvmemory.New(), wire.RegisterRequest{Incarnation: 1, EvidenceVersion: 1, Catalog: buildCatalog("EGFR")}
	mustRegister(t, store, request)
	for range 2 {
		if err := Remove(t.Context(), store, testSite.Name); err != nil {
			t.Fatal(err)
		}
	}
	if result, err := Register(t.Context(), store, testSite, &request); err != nil || result.IsAccepted || !result.Registration.HasLeft || result.Registration.Incarnation != 2 {
		t.Errorf("Register after the removal returned %+v, %v", result, err)
	}
}

// failingCatalogStore fails the reads of values, and not of the directory, while isFailing is set.
type failingCatalogStore struct {
	kv.Client
	isFailing atomic.Bool
}

func (s *failingCatalogStore) Get(ctx context.Context, key string) (kv.Value, error) {
	if s.isFailing.Load() {
		return kv.Value{}, errors.New("no quorum")
	}
	return s.Client.Get(ctx, key)
}

func TestSyncRosterNeverReturnsAnOutdatedCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &failingCatalogStore{Client: kvmemory.New()}
		mirror := NewMirror(store, slog.New(slog.DiscardHandler))
		go mirror.Run(t.Context(), func(*Roster) {})
		syncRoster := func() (*Roster, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return mirror.SyncRoster(ctx)
		}
		mustRegister(t, store, wire.RegisterRequest{EvidenceVersion: 1, Catalog: buildCatalog("EGFR")})
		first, err := syncRoster()
		if err != nil || !first.HoldsGene("EGFR") || first.HoldsGene("ALK") {
			t.Fatalf("SyncRoster returned %+v, %v", first, err)
		}
		if _, _, err := store.CompareAndSwap(t.Context(), kv.DirectoryPrefix+"other", 0, []byte("data")); err != nil {
			t.Fatal(err)
		}
		if same, err := syncRoster(); same != first {
			t.Errorf("an unrelated register changed the roster (error %v)", err)
		}

		store.isFailing.Store(true)
		mustRegister(t, store, wire.RegisterRequest{EvidenceVersion: 2, Catalog: buildCatalog("ALK")})
		if outdated, err := syncRoster(); err == nil {
			t.Errorf("SyncRoster returned version %d without its catalog", outdated.Sites[0].EvidenceVersion)
		}
		store.isFailing.Store(false)
		if second, err := syncRoster(); err != nil || !second.HoldsGene("ALK") || !first.HoldsGene("EGFR") {
			t.Errorf("SyncRoster returned %+v, %v", second, err)
		}
	})
}
