package site

import (
	"context"
	"errors"
	"slices"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
)

var errRegistrationChanged = errors.New("the store refused the bounds, because the site's registration changed since it was read")

// RegisterStoredBounds raises the registered bounds of a stopped site to those of the newest version on its disk, and names that import
// in the store, as a paused site does. It takes no budget and no incarnation, so it fences no process, and a site that starts meanwhile supersedes it.
func RegisterStoredBounds(ctx context.Context, cfg *config.Site, runtime node.Runtime) error {
	ctx, cancel := context.WithCancel(ctx) // closes the connections
	defer cancel()
	calls, err := connectForStoreCalls(ctx, cfg, runtime)
	if err != nil {
		return err
	}
	for range commandAttemptCount {
		err = errors.Join(raiseBoundExcess(ctx, cfg, runtime, calls), saveImportName(ctx, cfg, calls))
		if !errors.Is(err, errRegistrationChanged) && !errors.Is(err, errSwapConflict) {
			break
		}
	}
	return err
}

// saveImportName sets control.Settings.Imported in the store. It keeps the revision, by which a later copy in data_dir prevails over a restored store.
func saveImportName(ctx context.Context, cfg *config.Site, calls *streams) error {
	store, err := versions.NewStore(cfg, nil)
	if err != nil {
		return err
	}
	head, err := store.ReadHead()
	if err == nil { // A later import may be committing.
		err = store.SyncHead(ctx, head.GetName())
	}
	if err != nil {
		return err
	}
	register := newSettingsRegister(calls, store.Secret)
	stored, version, err := register.Load(ctx)
	if err != nil || version == 0 || stored.Imported == head.GetLastImport() {
		return err
	}
	if err := head.CheckStoredSettings(stored, control.Settings{}); err != nil {
		return err
	}
	stored.Imported = head.GetLastImport()
	_, err = register.CompareAndSwap(ctx, version, stored)
	return err
}

// ReadStoredSettings returns the store's copy of the site's settings. It writes nothing, so it fences no process.
func ReadStoredSettings(ctx context.Context, cfg *config.Site, runtime node.Runtime) (control.Settings, error) {
	ctx, cancel := context.WithCancel(ctx) // closes the connections
	defer cancel()
	secret, err := cfg.ReadSecret()
	if err != nil {
		return control.Settings{}, err
	}
	calls, err := connectForStoreCalls(ctx, cfg, runtime)
	if err != nil {
		return control.Settings{}, err
	}
	stored, _, err := newSettingsRegister(calls, secret).Load(ctx)
	return stored, err
}

func raiseBoundExcess(ctx context.Context, cfg *config.Site, runtime node.Runtime, calls *streams) error {
	record, err := callStore[wire.SiteRecord](ctx, calls, uploadTimeout, wire.KindReadRegistration, nil)
	registered := &record.Registration
	if err != nil || registered.HasLeft || registered.EvidenceVersion == 0 {
		return err
	}
	set, err := definitions.NewSet(runtime.Definition).Resolve(record.Definitions, calls.newDefinitionReader(ctx))
	if err != nil {
		return err
	}
	excess, droppedExcess, err := computeStoredExcess(cfg, set.Active, registered)
	if err != nil || excess <= registered.BoundExcess && droppedExcess <= registered.DroppedExcess {
		return err
	}
	result, err := callStore[wire.RegisterResult](ctx, calls, uploadTimeout, wire.KindRegister, wire.RegisterRequest{
		NewestVersion: registered.NewestVersion, Incarnation: registered.Incarnation, Sequence: registered.Sequence, EnrolmentID: registered.EnrolmentID,
		EvidenceVersion: registered.EvidenceVersion, ImportedAt: registered.ImportedAt, IsPaused: registered.IsPaused,
		DefinitionDigest: set.Active.HexDigest, BoundExcess: max(excess, registered.BoundExcess), DroppedExcess: max(droppedExcess, registered.DroppedExcess),
	})
	if err == nil && !result.IsAccepted {
		return errRegistrationChanged
	}
	return err
}

func computeStoredExcess(cfg *config.Site, active *definitions.Loaded, registered *wire.Registration) (excess, droppedExcess int32, _ error) {
	store, err := versions.NewStore(cfg, active.Definition)
	if err != nil {
		return 0, 0, err
	}
	version, err := store.OpenNewest()
	if err != nil {
		return 0, 0, err
	}
	head, err := store.ReadHead()
	if err != nil {
		return 0, 0, err
	}
	droppedExcess = version.ComputeDroppedExcess(head.ColumnUsage.RowCount)
	if !version.CanServe(active.HexDigest) || version.HasOtherNames(active.Definition) { // The site rebuilds it when it starts, so its packets are unknown.
		return evidence.RoundUpToBound(version.PatientCount()), droppedExcess, nil
	}
	catalogKey, err := pki.ReadCatalogKey(cfg.CredentialsDir)
	return store.ComputeBoundExcess(&versions.Loaded{Version: version}, registered, catalogKey), droppedExcess, err
}

// connectForStoreCalls returns streams that carry no requests, to those of the site's coordinators that accept a connection within uploadTimeout.
func connectForStoreCalls(ctx context.Context, cfg *config.Site, runtime node.Runtime) (*streams, error) {
	calls := &streams{changed: make(chan struct{})}
	calls.setNetwork(cfg, runtime.Network)
	peers := slices.Concat(calls.routes.home, calls.routes.standby, calls.routes.fallback)
	failureCount := 0
	for _, peer := range peers {
		go func() {
			conn, err := runtime.Endpoint.Connect(ctx, peer, func(*transport.Conn) (transport.Handler, error) { return transport.Handler{}, nil })
			calls.update(func() {
				if err != nil {
					failureCount++
				} else {
					calls.open = append(calls.open, &stream{conn: conn, peer: peer})
				}
			})
		}()
	}
	calls.waitWithTimeout(ctx, uploadTimeout, func() bool { return len(calls.open) > 0 || failureCount == len(peers) })
	if len(calls.listOpen()) == 0 {
		return nil, errNoCoordinator
	}
	return calls, nil
}
