package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
)

// SplitCatalog returns the parts in which a site with the registration registered uploads bounds, and their description.
func SplitCatalog(bounds *evidence.Bounds, registered *Registration, incarnation uint64) ([]CatalogPart, *CatalogDescription, error) {
	encoded := bounds.Encode()
	if len(encoded) > MaxCatalogPartCount*CatalogPartBytes {
		return nil, nil, fmt.Errorf("the catalog has %d bytes, and the limit is %d", len(encoded), MaxCatalogPartCount*CatalogPartBytes)
	}
	digest, slot := sha256.Sum256(encoded), (registered.CatalogSlot+1)%CatalogSlotCount
	var parts []CatalogPart
	for data := range slices.Chunk(encoded, CatalogPartBytes) {
		parts = append(parts, CatalogPart{Incarnation: incarnation, Slot: slot, Index: uint8(len(parts)), Data: data})
	}
	return parts, &CatalogDescription{
		CatalogDigest: hex.EncodeToString(digest[:]), CatalogSlot: slot, CatalogPartCount: uint8(len(parts)), PatientBound: bounds.Total,
	}, nil
}
