// Package rostertest registers sites directly in a store, for tests.
package rostertest

import (
	"context"
	"errors"
	"testing"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

// Register uploads bounds and registers them with request, as a site does. It keeps the Sketch of a request.Catalog.
func Register(t testing.TB, store kv.Client, site transport.Identity, request wire.RegisterRequest, bounds *evidence.Bounds) {
	ctx := context.Background()
	registered, readErr := roster.ReadRegistration(ctx, store, site.Name)
	parts, description, err := wire.SplitCatalog(bounds, registered.ListCatalogs(), request.Incarnation)
	for _, part := range parts {
		err = errors.Join(err, roster.SaveCatalogPart(ctx, store, site.Name, &part))
	}
	if request.Catalog != nil {
		description.Sketch = request.Catalog.Sketch
	}
	request.Catalog = description
	result, registerErr := roster.Register(ctx, store, site, &request)
	if err = errors.Join(readErr, err, registerErr); err != nil || !result.IsAccepted {
		t.Errorf("register %s: %+v, %v", site.Name, result, err)
	}
}
