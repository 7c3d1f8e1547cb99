package wire

import (
	"encoding/hex"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

// The kinds with which a site follows the network's definition. See journal/online-definitions.md.
const (
	// KindDefinitionState is a message from the coordinator, on attaching and after each
	// change: a DefinitionState. It may be outdated, so it only prompts a KindReadRegistration.
	KindDefinitionState transport.Kind = iota + 24
	// KindReadDefinition is a call from the site: a DefinitionKey, with the encoded files as result.
	KindReadDefinition
)

// DefinitionKey names a definition in the store. Files that differ only in what
// does not affect matching, such as an indication, have the same ID and need no rebuild.
type DefinitionKey struct {
	// ID is the one that the proposing release computed.
	ID        DefinitionID
	FilesHash [8]byte
}

// DefinitionState holds the keys of the definitions in use. It is zero until the operator
// has stored one, and each node then uses its own files. At most one of Next and Previous is set.
type DefinitionState struct {
	// Active is the definition of new queries.
	Active DefinitionKey
	// Next is the one that the sites are preparing, each after a random part of Spread.
	Next   DefinitionKey
	Spread time.Duration
	// Previous is the one that queries from before the switch may still use.
	Previous DefinitionKey
}

// Allows reports whether the sites still serve the definition with key.
func (s DefinitionState) Allows(key DefinitionKey) bool {
	return s.Active.IsZero() || key.ID == s.Active.ID || key.ID == s.Previous.ID
}

// Contains reports whether id is that of Active, Next or Previous.
func (s DefinitionState) Contains(id DefinitionID) bool {
	return !id.IsZero() && (id == s.Active.ID || id == s.Next.ID || id == s.Previous.ID)
}

// SiteRecord is the result of KindReadRegistration.
type SiteRecord struct {
	Registration
	Definitions DefinitionState
	// StoreRestoreID is the version of kv.RestoreKey.
	StoreRestoreID uint64 `cbor:",omitempty"`
}

// IsZero reports whether id names no definition.
func (id DefinitionID) IsZero() bool { return id == DefinitionID{} }

// IsZero reports whether k names no definition.
func (k DefinitionKey) IsZero() bool { return k.ID.IsZero() }

// FormatHex returns the name that operators see, which is empty for the zero key.
func (k DefinitionKey) FormatHex() string {
	if k.IsZero() {
		return ""
	}
	return hex.EncodeToString(k.FilesHash[:])
}
