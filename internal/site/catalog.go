package site

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime/debug"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
)

// maxConcurrentUploads overlaps the store's round trips, and leaves a stream calls for the budget.
const maxConcurrentUploads = 2

// readCatalogKey updates and returns s.catalogKey, which the authority can deliver or replace while the site runs.
func (s *site) readCatalogKey() []byte {
	if key, err := pki.ReadCatalogKey(s.cfg.CredentialsDir); err != nil {
		s.logger.Warn("the catalog key is unreadable; without it, more queries escalate while this site is missing", "error", err)
	} else if current := s.catalogKey.Load(); key != nil && (current == nil || !bytes.Equal(*current, key)) {
		s.catalogKey.Store(&key)
	}
	return *cmp.Or(s.catalogKey.Load(), new([]byte))
}

// uploadCatalog stores the catalog of s.loaded and returns its description, or nil if that catalog is registered.
func (s *site) uploadCatalog(ctx context.Context, registered *wire.Registration, incarnation uint64) (*wire.CatalogDescription, error) {
	key := s.readCatalogKey()
	keyID := evidence.NewTokenizer(key).KeyID()
	if registered.EvidenceVersion == s.loaded.Number() && registered.CatalogPartCount > 0 && !registered.HasLeft && (keyID == 0 || keyID == registered.CatalogKeyID) {
		return nil, nil
	}
	defer debug.FreeOSMemory()
	bounds, sketch, err := s.versions.BuildCatalog(s.loaded, key)
	if err != nil {
		return nil, err
	}
	parts, description, err := wire.SplitCatalog(bounds, registered, incarnation)
	if err != nil {
		return nil, err
	}
	description.CatalogKeyID = keyID
	copy(description.Sketch[:], sketch)
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(maxConcurrentUploads)
	for _, part := range parts {
		uploads.Go(func() error { return s.uploadPart(ctx, &part) })
	}
	return description, uploads.Wait()
}

// uploadPart tries each stream, because a failure would discard the catalog's build.
func (s *site) uploadPart(ctx context.Context, part *wire.CatalogPart) (err error) {
	streamCount, _, _ := s.streams.countStreams()
	for range max(streamCount, 1) {
		if _, err = callStore[any](ctx, s.streams, uploadTimeout, wire.KindUploadCatalog, part); err == nil {
			return nil
		}
	}
	return fmt.Errorf("upload part %d of the catalog: %w", part.Index, err)
}
