package site

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime/debug"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/duplicates"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// maxBusyCount bounds the time for which a busy relay can delay one part, and so the officer's commands, to about 2 minutes.
const maxBusyCount = 30

// readCatalogKey updates and returns s.catalogKey, which the authority can deliver or replace while the site runs.
func (s *site) readCatalogKey() []byte {
	if key, err := pki.ReadCatalogKey(s.cfg.CredentialsDir); err != nil {
		s.logger.Warn("the catalog key is unreadable; without it, more queries escalate while this site is missing", "error", err)
	} else if current := s.catalogKey.Load(); key != nil && (current == nil || !bytes.Equal(*current, key)) {
		s.catalogKey.Store(&key)
	}
	return *cmp.Or(s.catalogKey.Load(), new([]byte))
}

// addCatalogs uploads the catalogs of s.loaded that are not registered. It describes them in request unless nothing has changed.
func (s *site) addCatalogs(ctx context.Context, request *wire.RegisterRequest, registered *wire.Registration) error {
	key := s.readCatalogKey()
	keyID, retained := evidence.NewTokenizer(key).KeyID(), registered.ListCatalogs()
	previous := [...]wire.CatalogDescription{registered.CatalogDescription, registered.PairedCatalog}
	var catalogs [len(previous)]wire.CatalogDescription
	for index, version := range [...]*disclosure.Version{s.loaded.Version, s.loaded.Paired} {
		if version == nil {
			continue
		}
		catalogs[index] = previous[index]
		if registered.EvidenceVersion == s.loaded.Number() && !registered.HasLeft &&
			previous[index].CatalogPartCount > 0 && (keyID == 0 || keyID == previous[index].CatalogKeyID) {
			if err := s.upgradeSketch(&catalogs[index], version, key); err != nil {
				return err
			}
			catalogs[index].Recorded = describeRecordedFields(version)
			continue
		}
		uploaded, err := s.uploadCatalog(ctx, version, key, retained, request.Incarnation)
		if err != nil {
			return err
		}
		catalogs[index], retained = *uploaded, append(retained, *uploaded)
	}
	if catalogs != previous {
		request.Catalog, request.PairedCatalog = &catalogs[0], catalogs[1]
	}
	return nil
}

func describeRecordedFields(version *disclosure.Version) wire.RecordedFields {
	fields := wire.RecordedFields{Regimens: wire.NewRecording(version.RecordsRegimens())}
	for endpoint := range fields.Endpoints {
		if isRecorded, isKnown := version.RecordsEndpoint(endpoint); isKnown {
			fields.Endpoints[endpoint] = wire.NewRecording(isRecorded)
		}
	}
	return fields
}

// upgradeSketch replaces a sketch of an earlier release in description.
func (s *site) upgradeSketch(description *wire.CatalogDescription, version *disclosure.Version, key []byte) error {
	if description.HasStableSketch || len(key) == 0 {
		return nil
	}
	definition := s.definitions.Load().Find(wire.NewDefinitionID(version.DefinitionDigest()))
	sketch, err := s.versions.WithDefinition(definition).ComputeSketch(version, key)
	if err == nil {
		description.SetSketch(sketch)
	}
	return err
}

func (s *site) uploadCatalog(ctx context.Context, version *disclosure.Version, key []byte, retained []wire.CatalogDescription, incarnation uint64) (*wire.CatalogDescription, error) {
	definition := s.definitions.Load().Find(wire.NewDefinitionID(version.DefinitionDigest()))
	bounds, sketch, err := s.getCatalog(ctx, definition, version, key)
	if err != nil {
		return nil, err
	}
	parts, description, err := wire.SplitCatalog(bounds, retained, incarnation)
	if err != nil {
		return nil, err
	}
	description.Definition, description.CatalogKeyID = definition.Key.ID, evidence.NewTokenizer(key).KeyID()
	description.SetSketch(sketch)
	description.Recorded = describeRecordedFields(version)
	for _, part := range parts {
		if s.pause.isPending() {
			return nil, errPausedMeanwhile
		}
		if err := s.uploadPart(ctx, &part); err != nil {
			return nil, fmt.Errorf("upload part %d of the catalog: %w", part.Index, err)
		}
	}
	return description, nil
}

// getCatalog returns the preloaded catalog of version under key, or builds it.
func (s *site) getCatalog(ctx context.Context, definition *definitions.Loaded, version *disclosure.Version, key []byte) (*evidence.Bounds, duplicates.Sketches, error) {
	if preloaded := s.preloaded.Load(); preloaded != nil && preloaded.version == version && bytes.Equal(preloaded.catalogKey, key) {
		return preloaded.bounds, preloaded.sketch, nil
	}
	store := s.versions.WithDefinition(definition)
	if s.hasServed.Load() || control.GetSenderRunner(ctx) != nil {
		return store.RunCatalogTask(ctx, version, key)
	}
	// A starting site delays no query, and a worker's copy of the evidence would take more memory than the catalog's build does.
	defer debug.FreeOSMemory()
	return store.BuildCatalog(version, key)
}

// uploadPart tries each stream, because a failure would discard the catalog's build.
func (s *site) uploadPart(ctx context.Context, part *wire.CatalogPart) error {
	untriedCount, _, _ := s.streams.countStreams()
	for range maxBusyCount {
		result, err := callStore[wire.UploadResult](ctx, s.streams, uploadTimeout, wire.KindUploadCatalog, part)
		if err != nil && untriedCount > 1 {
			untriedCount--
		} else if !result.IsBusy {
			return err
		}
	}
	return fmt.Errorf("the relay was busy with other catalogs in %d attempts", maxBusyCount)
}
