package roster

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"tolvera.example/oncopool/internal/method/duplicates"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

// registrationFormat 2 adds the catalog's parts, total and sketch, the paired catalog, and the restore id.
const registrationFormat = 2

const maxEnrolmentIDLength = 64

// ReadRegistration returns the site's current registration. It is zero if the
// site has none or an unreadable one, which the site then replaces.
func ReadRegistration(ctx context.Context, store kv.Client, siteName string) (wire.Registration, error) {
	register, err := store.ReadRegister(ctx, siteKeyPrefix+siteName)
	registration, _ := decodeRegistration(register.Data)
	return registration, err
}

// updateRegistration applies update until the store holds its result, and returns that result.
func updateRegistration(ctx context.Context, store kv.Client, siteName string, update func(registration *wire.Registration, exists bool)) (wire.Registration, error) {
	var next wire.Registration
	_, err := kv.UpdateRegister(ctx, store, siteKeyPrefix+siteName, func(data []byte) ([]byte, error) {
		current, _ := decodeRegistration(data)
		next = current
		update(&next, len(data) > 0)
		if next == current {
			return nil, nil
		}
		next.Format = registrationFormat
		return wire.Marshal(next), nil
	})
	return next, err
}

// Register changes the site's registration, unless the request is older than it.
func Register(ctx context.Context, store kv.Client, site transport.Identity, request *wire.RegisterRequest) (wire.RegisterResult, error) {
	var result wire.RegisterResult
	var restoreID uint64
	var err error
	if min(request.BoundExcess, request.DroppedExcess) < 0 || max(request.BoundExcess, request.DroppedExcess) > evidence.UnknownBound ||
		len(request.EnrolmentID) > maxEnrolmentIDLength {
		return result, fmt.Errorf("a registration has a bound excess of 0 to %d, and an enrolment id of at most %d bytes", evidence.UnknownBound, maxEnrolmentIDLength)
	}
	if request.Catalog != nil {
		if err := errors.Join(validateCatalog(request.Catalog), validateCatalog(&request.PairedCatalog)); err != nil {
			return result, err
		}
		if restoreID, err = readRestoreID(ctx, store); err != nil {
			return result, err
		}
	}
	result.Registration, err = updateRegistration(ctx, store, site.Name, func(current *wire.Registration, _ bool) {
		result.IsAccepted = canReplace(current, request)
		if !result.IsAccepted {
			return
		}
		current.Region, current.Incarnation, current.HasLeft, current.IsPaused = site.Region, request.Incarnation, request.HasLeft, request.IsPaused
		current.EvidenceVersion, current.ImportedAt, current.NewestVersion = request.EvidenceVersion, request.ImportedAt, request.NewestVersion
		current.Sequence, current.EnrolmentID, current.IsRemoved, current.BoundExcess = request.Sequence, request.EnrolmentID, false, request.BoundExcess
		current.DroppedExcess = request.DroppedExcess
		if request.HasLeft {
			current.RestoreID = max(current.RestoreID, request.LeftRestoreID)
		}
		if request.Catalog != nil {
			current.CatalogDescription, current.PairedCatalog, current.RestoreID = *request.Catalog, request.PairedCatalog, restoreID
		}
	})
	return result, err
}

func canReplace(current *wire.Registration, request *wire.RegisterRequest) bool {
	switch catalog := request.Catalog; {
	case request.Incarnation < current.Incarnation, request.Incarnation == current.Incarnation && request.Sequence < current.Sequence,
		current.IsEnrolmentRemoved(request.EnrolmentID):
		return false
	case request.EvidenceVersion != current.EvidenceVersion:
		return request.EvidenceVersion > current.EvidenceVersion && catalog != nil
	case current.HasLeft && request.ImportedAt == current.ImportedAt:
		return true // A returning site builds the catalog again, and another release can list other profiles.
	default:
		// A version and a key determine the catalog, so another digest reveals other evidence under the same number.
		return catalog == nil || catalog.CatalogDigest == current.CatalogDigest || catalog.CatalogKeyID != current.CatalogKeyID || current.CatalogPartCount == 0
	}
}

func validateCatalog(catalog *wire.CatalogDescription) error {
	if catalog.CatalogSlot >= wire.CatalogSlotCount || catalog.CatalogPartCount > wire.MaxCatalogPartCount ||
		catalog.PatientBound < 0 || catalog.PatientBound > evidence.MaxPatientCount || len(catalog.CatalogDigest) > 64 ||
		len(catalog.SketchExtension) > duplicates.ExtensionSize+duplicates.DigestSize || len(catalog.StableSketch) > duplicates.SketchSize+duplicates.ExtensionSize {
		return fmt.Errorf("a catalog has one of %d slots, at most %d parts, a bound of at most %d and a sketch extension of at most %d bytes",
			wire.CatalogSlotCount, wire.MaxCatalogPartCount, evidence.MaxPatientCount, duplicates.ExtensionSize+duplicates.DigestSize)
	}
	return nil
}

func readRestoreID(ctx context.Context, store kv.Client) (uint64, error) {
	directory, err := store.SyncDirectory(ctx)
	if err != nil {
		return 0, err
	}
	return getRestoreID(directory), nil
}

// Confirm records that the site serves the evidence version of served, if the store was restored since it last said so.
// The registered bounds then count again, so the same write raises their excess to that of served.
func Confirm(ctx context.Context, store kv.Client, siteName string, served *wire.Registration) error {
	restoreID, err := readRestoreID(ctx, store)
	if err != nil || served.RestoreID >= restoreID {
		return err
	}
	_, err = updateRegistration(ctx, store, siteName, func(current *wire.Registration, _ bool) {
		if current.EvidenceVersion == served.EvidenceVersion {
			current.RestoreID, current.BoundExcess = restoreID, max(current.BoundExcess, min(served.BoundExcess, evidence.UnknownBound))
		}
	})
	return err
}

// decodeRegistration returns the zero value for no data, and with an error.
func decodeRegistration(data []byte) (wire.Registration, error) {
	var registration wire.Registration
	if len(data) == 0 {
		return registration, nil
	}
	if err := wire.Unmarshal(data, &registration); err != nil {
		return wire.Registration{}, err
	}
	if registration.Format < 1 || registration.Format > registrationFormat {
		return wire.Registration{}, fmt.Errorf("registration has format %d, and this release reads up to format %d", registration.Format, registrationFormat)
	}
	if err := errors.Join(validateCatalog(&registration.CatalogDescription), validateCatalog(&registration.PairedCatalog)); err != nil {
		return wire.Registration{}, err
	}
	return registration, nil
}

// Remove takes a site off the roster on the operator's behalf. It raises the
// incarnation, so a running process of the site is fenced. enrolmentID is the site's newest, or nil if it has none.
func Remove(ctx context.Context, store kv.Client, siteName string, enrolmentID *big.Int) error {
	_, err := updateRegistration(ctx, store, siteName, func(current *wire.Registration, exists bool) {
		if enrolmentID != nil {
			current.RemovedEnrolmentID = wire.FormatEnrolmentID(enrolmentID)
		}
		if (exists || enrolmentID != nil) && !current.IsRemoved {
			current.HasLeft, current.IsRemoved = true, true
			current.Incarnation++
		}
	})
	return err
}
