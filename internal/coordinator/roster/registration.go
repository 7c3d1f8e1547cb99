package roster

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

// ReadRegistration returns the site's current registration, which is zero if it has none.
func ReadRegistration(ctx context.Context, store kv.Client, siteName string) (wire.Registration, error) {
	register, err := store.ReadRegister(ctx, siteKeyPrefix+siteName)
	if err != nil {
		return wire.Registration{}, err
	}
	return decodeRegistration(register.Data)
}

// Register saves the request's catalog and then points the site's registration to
// it, so that every registration has a readable catalog.
func Register(ctx context.Context, store kv.Client, site transport.Identity, request *wire.RegisterRequest) (wire.RegisterResult, error) {
	var catalogDigest string
	if request.Catalog != nil {
		if err := evidence.Catalog(request.Catalog).Validate(); err != nil {
			return wire.RegisterResult{}, err
		}
		digest := sha256.Sum256(request.Catalog)
		catalogDigest = hex.EncodeToString(digest[:])
		if _, err := store.Begin(ctx, catalogKeyPrefix+catalogDigest).Commit(ctx, kv.Value{Body: request.Catalog}); err != nil {
			return wire.RegisterResult{}, fmt.Errorf("save the catalog: %w", err)
		}
	}
	var result wire.RegisterResult
	_, err := kv.UpdateRegister(ctx, store, siteKeyPrefix+site.Name, func(data []byte) ([]byte, error) {
		current, err := decodeRegistration(data)
		if err != nil {
			return nil, err
		}
		next := wire.Registration{
			Format: registrationFormat, Region: site.Region, Incarnation: request.Incarnation, HasLeft: request.HasLeft,
			EvidenceVersion: request.EvidenceVersion, ImportedAt: request.ImportedAt, CatalogDigest: catalogDigest, IsPaused: request.IsPaused,
		}
		if next.CatalogDigest == "" && next.EvidenceVersion == current.EvidenceVersion {
			next.CatalogDigest = current.CatalogDigest
		}
		result = wire.RegisterResult{Registration: current}
		if !canReplace(current, next) {
			return nil, nil
		}
		result = wire.RegisterResult{IsAccepted: true, Registration: next}
		if next == current {
			return nil, nil
		}
		return wire.Marshal(next), nil
	})
	return result, err
}

func canReplace(current, next wire.Registration) bool {
	if next.Incarnation < current.Incarnation || next.CatalogDigest == "" {
		return false
	}
	if next.EvidenceVersion == current.EvidenceVersion {
		return next.CatalogDigest == current.CatalogDigest
	}
	return next.EvidenceVersion > current.EvidenceVersion
}

func decodeRegistration(data []byte) (wire.Registration, error) {
	var registration wire.Registration
	if len(data) == 0 {
		return registration, nil
	}
	err := wire.Unmarshal(data, &registration)
	if err == nil && registration.Format != registrationFormat {
		err = fmt.Errorf("registration has format %d, and this release reads format %d", registration.Format, registrationFormat)
	}
	return registration, err
}

// Remove takes a site off the roster on the operator's behalf. It raises the
// incarnation, so a running process of the site is fenced.
func Remove(ctx context.Context, store kv.Client, siteName string) error {
	_, err := kv.UpdateRegister(ctx, store, siteKeyPrefix+siteName, func(data []byte) ([]byte, error) {
		registration, err := decodeRegistration(data)
		if err != nil || len(data) == 0 || registration.HasLeft {
			return nil, err
		}
		registration.HasLeft = true
		registration.Incarnation++
		return wire.Marshal(registration), nil
	})
	return err
}
