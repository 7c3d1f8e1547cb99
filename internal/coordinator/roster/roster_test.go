package roster

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

var testSite = transport.Identity{Role: transport.RoleSite, Name: "r0-s0", Region: "r0"}

func buildCatalog(digest string) *wire.CatalogDescription {
	return &wire.CatalogDescription{CatalogDigest: digest, CatalogPartCount: 1, PatientBound: 16}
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
		"another key for the version":       {wire.RegisterRequest{Incarnation: 5, EvidenceVersion: 5, Catalog: &wire.CatalogDescription{CatalogKeyID: 1}}, true},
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
		})
	}
}

func TestMalformedCatalogIsNotRegistered(t *testing.T) {
	store := kvmemory.New()
	if _, err := Register(t.Context(), store, testSite, &wire.RegisterRequest{EvidenceVersion: 1, Catalog: &wire.CatalogDescription{CatalogSlot: wire.CatalogSlotCount}}); err == nil {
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
		if err := Remove(t.Context(), store, testSite.Name, nil); err != nil {
			t.Fatal(err)
		}
	}
	if result, err := Register(t.Context(), store, testSite, &request); err != nil || result.IsAccepted || !result.Registration.HasLeft || result.Registration.Incarnation != 2 {
		t.Errorf("Register after the removal returned %+v, %v", result, err)
	}
}

// restorableStore adds the restore entry to the directory.
type restorableStore struct {
	kv.Client
	restoreID atomic.Uint64
}

func (s *restorableStore) SyncDirectory(ctx context.Context) (*kv.Directory, error) {
	directory, err := s.Client.SyncDirectory(ctx)
	if err != nil {
		return nil, err
	}
	registers := map[string]kv.Register{kv.RestoreKey: {Version: s.restoreID.Load()}}
	maps.Copy(registers, directory.Registers)
	return &kv.Directory{Registers: registers}, nil
}

func runMirror(t *testing.T, test func(t *testing.T, store *restorableStore, syncRoster func() *Roster)) {
	synctest.Test(t, func(t *testing.T) {
		store := &restorableStore{Client: kvmemory.New()}
		mirror := NewMirror(store, definition.DefaultDefinition(), slog.New(slog.DiscardHandler))
		go mirror.Run(t.Context(), func(*Roster) {})
		mustRegister(t, store, wire.RegisterRequest{EvidenceVersion: 1, Catalog: buildCatalog("first")})
		test(t, store, func() *Roster {
			current, err := mirror.SyncRoster(t.Context())
			require.NoError(t, err)
			return current
		})
	})
}

func requireMaxBounds(t *testing.T, current *Roster, expected ...int32) {
	t.Helper()
	var actual []int32
	for _, site := range current.Sites {
		actual = append(actual, site.GetMaxBound())
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the sites have the bounds %v, expected %v", actual, expected)
	}
}

func TestSyncRosterNeverReturnsAnOutdatedRegistration(t *testing.T) {
	runMirror(t, func(t *testing.T, store *restorableStore, syncRoster func() *Roster) {
		first := syncRoster()
		_, _, err := store.CompareAndSwap(t.Context(), kv.DirectoryPrefix+"other", 0, []byte("data"))
		require.NoError(t, err)
		if syncRoster() != first {
			t.Error("an unrelated register changed the roster")
		}
		mustRegister(t, store, wire.RegisterRequest{EvidenceVersion: 2, Catalog: buildCatalog("second")})
		if second := syncRoster(); second.Sites[0].CatalogDigest != "second" || first.Sites[0].CatalogDigest != "first" {
			t.Errorf("the rosters have %+v and then %+v", first.Sites[0], second.Sites[0])
		}
	})
}

func TestUnreadableRegistrationAffectsOnlyItsSiteUntilItRegisters(t *testing.T) {
	for name, data := range map[string][]byte{"malformed": {0xff}, "newer format": wire.Marshal(wire.Registration{Format: registrationFormat + 1})} {
		t.Run(name, func(t *testing.T) {
			runMirror(t, func(t *testing.T, store *restorableStore, syncRoster func() *Roster) {
				other := transport.Identity{Name: "r0-s1", Region: "r0"}
				_, _, err := store.CompareAndSwap(t.Context(), siteKeyPrefix+other.Name, 0, data)
				require.NoError(t, err)
				requireMaxBounds(t, syncRoster(), 16, evidence.UnknownBound)
				_, err = Register(t.Context(), store, other, &wire.RegisterRequest{EvidenceVersion: 4, Catalog: buildCatalog("other")})
				require.NoError(t, err)
				requireMaxBounds(t, syncRoster(), 16, 16)
			})
		})
	}
}

func TestSiteMayHoldAnythingAfterARestoreUntilItConfirmsItsVersion(t *testing.T) {
	runMirror(t, func(t *testing.T, store *restorableStore, syncRoster func() *Roster) {
		served := syncRoster().Sites[0].Registration
		store.restoreID.Store(1)
		if names, err := AddUnknownSites(t.Context(), store, []transport.Identity{testSite, {Name: "r0-s1", Region: "r0"}}); err != nil || !slices.Equal(names, []string{"r0-s1"}) {
			t.Fatalf("AddUnknownSites returned %v, %v", names, err)
		}
		requireMaxBounds(t, syncRoster(), evidence.UnknownBound, evidence.UnknownBound)
		require.NoError(t, Confirm(t.Context(), store, testSite.Name, &wire.Registration{EvidenceVersion: 2}))
		requireMaxBounds(t, syncRoster(), evidence.UnknownBound, evidence.UnknownBound)
		require.NoError(t, Confirm(t.Context(), store, testSite.Name, &served))
		require.NoError(t, Remove(t.Context(), store, "r0-s1", nil))
		requireMaxBounds(t, syncRoster(), 16)
	})
}

func TestSiteUploadsOnlyIntoItsUnregisteredSlot(t *testing.T) {
	store := kvmemory.New()
	mustRegister(t, store, wire.RegisterRequest{Incarnation: 2, EvidenceVersion: 1, Catalog: buildCatalog("first")})
	require.NoError(t, SaveCatalogPart(t.Context(), store, testSite.Name, &wire.CatalogPart{Incarnation: 2, Slot: 1, Data: []byte{1}}))
	for name, part := range map[string]wire.CatalogPart{
		"registered slot":   {Incarnation: 2},
		"too many slots":    {Incarnation: 2, Slot: wire.CatalogSlotCount},
		"older incarnation": {Incarnation: 1, Slot: 1},
		"too many parts":    {Incarnation: 2, Slot: 1, Index: wire.MaxCatalogPartCount},
		"oversized":         {Incarnation: 2, Slot: 1, Data: make([]byte, wire.CatalogPartBytes+1)},
	} {
		if SaveCatalogPart(t.Context(), store, testSite.Name, &part) == nil {
			t.Errorf("%s: the part was accepted", name)
		}
	}
}

func TestSwitchSelectsThePairedCatalog(t *testing.T) {
	store, current := kvmemory.New(), NewEmpty()
	first, second := buildCatalog("first"), buildCatalog("second")
	for index, catalog := range []*wire.CatalogDescription{first, second} {
		catalog.Definition = wire.DefinitionID{byte(index + 1)}
		require.NoError(t, definitionstore.Propose(t.Context(), store, &definitions.Loaded{Key: wire.DefinitionKey{ID: catalog.Definition}}, 0, 0))
	}
	mustRegister(t, store, wire.RegisterRequest{Incarnation: 1, EvidenceVersion: 2, Catalog: second, PairedCatalog: *first})
	for index, expected := range []*wire.CatalogDescription{first, second, second} {
		current = current.ApplyDirectory(require.Value(store.SyncDirectory(t.Context())), slog.Default())
		if site := current.Sites[0]; site.CatalogDescription != *expected {
			t.Errorf("step %d: got the catalog of %x, expected that of %x", index, site.Definition, expected.Definition)
		}
		if isAllowed := current.DefinitionState.Allows(wire.DefinitionKey{ID: first.Definition}); isAllowed != (index < 2) {
			t.Errorf("step %d: the first definition has Allows = %v", index, isAllowed)
		}
		require.NoError(t, definitionstore.Advance(t.Context(), store, current.DefinitionState))
	}
}

func TestBoundExcessRaisesEveryBound(t *testing.T) {
	site := &Site{IsCatalogCurrent: true}
	site.CatalogPartCount, site.PatientBound, site.BoundExcess = 1, 1024, 32
	actual := []int32{site.AdjustBound(0), site.AdjustBound(8), site.GetMaxBound()}
	if expected := []int32{32, 40, 1280}; !slices.Equal(actual, expected) {
		t.Errorf("the bounds are %v, expected %v", actual, expected)
	}
}

func TestDroppedRowsCountOnlyUnderADefinitionThatTheSiteLacks(t *testing.T) {
	store, current, catalog := kvmemory.New(), NewEmpty(), buildCatalog("first")
	catalog.Definition = wire.DefinitionID{1}
	for _, id := range []wire.DefinitionID{catalog.Definition, {2}} {
		require.NoError(t, definitionstore.Propose(t.Context(), store, &definitions.Loaded{Key: wire.DefinitionKey{ID: id}}, 0, 0))
	}
	mustRegister(t, store, wire.RegisterRequest{Incarnation: 1, EvidenceVersion: 1, Catalog: catalog, DroppedExcess: 128})
	for _, expected := range []int32{0, 128} {
		current = current.ApplyDirectory(require.Value(store.SyncDirectory(t.Context())), slog.Default())
		require.Equal(t, current.Sites[0].AdjustBound(0), expected)
		require.NoError(t, definitionstore.Advance(t.Context(), store, current.DefinitionState))
	}
}

func TestSiteThatHasLeftReturnsWithTheCatalogOfAnotherRelease(t *testing.T) {
	const importedAt = 1_000_000_000
	for _, test := range []struct {
		hasLeft    bool
		importedAt int64
		isAccepted bool
	}{{true, importedAt, true}, {true, importedAt + 1, false}, {false, importedAt, false}} {
		store := kvmemory.New()
		mustRegister(t, store, wire.RegisterRequest{EvidenceVersion: 5, ImportedAt: importedAt, Catalog: buildCatalog("EGFR"), HasLeft: test.hasLeft})
		result := require.Value(Register(t.Context(), store, testSite, &wire.RegisterRequest{EvidenceVersion: 5, ImportedAt: test.importedAt, Catalog: buildCatalog("ALK")}))
		if result.IsAccepted != test.isAccepted {
			t.Errorf("%+v: IsAccepted is %t", test, result.IsAccepted)
		}
	}
}

func TestOnlyANewIncarnationIsARestart(t *testing.T) {
	store, current := kvmemory.New(), NewEmpty()
	for index, step := range []struct {
		request                wire.RegisterRequest
		mayRestart, isExpected bool
	}{
		{wire.RegisterRequest{Incarnation: 1, EvidenceVersion: 1, Catalog: buildCatalog("first")}, true, false},
		{wire.RegisterRequest{Incarnation: 2, EvidenceVersion: 1, Catalog: buildCatalog("first")}, true, true},
		{wire.RegisterRequest{Incarnation: 3, EvidenceVersion: 1, Catalog: buildCatalog("first")}, false, false},
		{wire.RegisterRequest{Incarnation: 4, EvidenceVersion: 2, Catalog: buildCatalog("second")}, true, false},
	} {
		mustRegister(t, store, step.request)
		previous := current
		current = previous.ApplyDirectory(require.Value(store.SyncDirectory(t.Context())), slog.Default())
		if actual := current.IsRestartOf(previous, func(int) bool { return step.mayRestart }); actual != step.isExpected {
			t.Errorf("step %d: IsRestartOf is %t, expected %t", index, actual, step.isExpected)
		}
	}
}
