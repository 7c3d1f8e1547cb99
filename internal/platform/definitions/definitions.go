// Package definitions keeps the network's therapies and vocabulary in the store, and
// changes them while the network answers. See journal/online-definitions.md.
package definitions

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/wire"
)

// Loaded is a definition in memory. It is immutable.
type Loaded struct {
	*definition.Definition
	// HexDigest caches Digest, and ID is its start.
	HexDigest string
	ID        wire.DefinitionID
	// Key names the definition in the store.
	Key wire.DefinitionKey
	// Encoded holds the files as the store has them. It is nil for a node's own files.
	Encoded []byte
}

// NewLoaded computes the digest of definition.
func NewLoaded(definition *definition.Definition) *Loaded {
	digest := definition.Digest()
	id := wire.NewDefinitionID(digest)
	return &Loaded{Definition: definition, HexDigest: digest, ID: id, Key: wire.DefinitionKey{ID: id}}
}

// ReadFiles loads and encodes the definition files of network as a proposal, which differs from every definition that reads genes differently.
func ReadFiles(network *config.Network) (*Loaded, error) {
	files, err := network.ReadDefinitionFiles()
	if err != nil {
		return nil, err
	}
	if aliasCSV := &files[config.GeneAliasesIndex]; *aliasCSV != nil {
		if *aliasCSV, err = vocabulary.MarkNewSymbols(*aliasCSV); err != nil {
			return nil, fmt.Errorf("gene_aliases_file %q: %w", network.GeneAliasesFile, err)
		}
	}
	return encodeFiles(network, files)
}

// ReadOwnFiles is ReadFiles for the definition that a node uses while the store holds none.
func ReadOwnFiles(network *config.Network) (*Loaded, error) {
	files, err := network.ReadDefinitionFiles()
	if err != nil {
		return nil, err
	}
	return encodeFiles(network, files)
}

func encodeFiles(network *config.Network, files config.DefinitionFiles) (*Loaded, error) {
	definition, err := network.ParseDefinition(files)
	if err != nil {
		return nil, err
	}
	// Without a regimens file, the encoding and the key are those of network version 3.
	storedFiles := files[:]
	if definition.OwnRegimens == nil {
		storedFiles = files[:config.RegimensIndex]
	}
	loaded, data := NewLoaded(definition), wire.Marshal(storedFiles)
	hash := sha256.Sum256(data)
	copy(loaded.Key.FilesHash[:], hash[:])
	loaded.Encoded = s2.EncodeBest(nil, data)
	if len(loaded.Encoded) > wire.MaxRegisterDataBytes {
		return nil, fmt.Errorf("the definition's files compress to %d bytes, above the limit of %d", len(loaded.Encoded), wire.MaxRegisterDataBytes)
	}
	return loaded, nil
}

// Set holds the definitions of one wire.DefinitionState. It is immutable.
type Set struct {
	State  wire.DefinitionState
	Active *Loaded
	// Other is State.Next or State.Previous, or nil.
	Other *Loaded
	// configured is the node's own definition.
	configured *Loaded
}

// NewSet returns the set of a network whose store holds no definition.
func NewSet(configured *definition.Definition) *Set {
	loaded := NewLoaded(configured)
	return &Set{Active: loaded, configured: loaded}
}

// GetRequiredID returns the definition that a peer's files must match. It is zero
// once the store holds one, because every node then follows the store.
func (s *Set) GetRequiredID() wire.DefinitionID {
	if !s.State.Active.IsZero() {
		return wire.DefinitionID{}
	}
	return s.Active.ID
}

// Find returns the definition with id, or nil.
func (s *Set) Find(id wire.DefinitionID) *Loaded {
	for _, loaded := range [...]*Loaded{s.Active, s.Other} {
		if loaded != nil && loaded.ID == id {
			return loaded
		}
	}
	return nil
}

// Resolve returns the set of state, and calls readEncoded for the definitions that s lacks. With
// an error, the result has no Other or keeps s.Active, whose key state may not allow.
func (s *Set) Resolve(state wire.DefinitionState, readEncoded func(key wire.DefinitionKey) ([]byte, error)) (*Set, error) {
	if state.Active.IsZero() {
		return &Set{Active: s.configured, configured: s.configured}, nil
	}
	active, activeErr := s.load(state.Active, readEncoded)
	other, otherErr := s.load(cmp.Or(state.Next, state.Previous), readEncoded)
	return &Set{state, cmp.Or(active, s.Active), other, s.configured}, errors.Join(activeErr, otherErr)
}

// load returns nil for the zero key.
func (s *Set) load(key wire.DefinitionKey, readEncoded func(wire.DefinitionKey) ([]byte, error)) (*Loaded, error) {
	if key.IsZero() {
		return nil, nil
	}
	for _, loaded := range [...]*Loaded{s.Active, s.Other} {
		if loaded != nil && loaded.Key == key && loaded.Encoded != nil {
			return loaded, nil
		}
	}
	encoded, err := readEncoded(key)
	if err != nil {
		return nil, err
	}
	definition, err := decodeFiles(encoded, s.configured.DefaultEndpoint)
	if err != nil {
		return nil, fmt.Errorf("load the stored definition %s: %w", key.FormatHex(), err)
	}
	loaded := NewLoaded(definition)
	loaded.Key, loaded.Encoded = key, encoded
	return loaded, nil
}

func decodeFiles(encoded []byte, defaultEndpoint profile.Endpoint) (*definition.Definition, error) {
	data, err := s2.Decode(nil, encoded)
	if err != nil {
		return nil, err
	}
	var files config.DefinitionFiles
	if err := wire.Unmarshal(data, &files); err != nil {
		return nil, err
	}
	return (&config.Network{DefaultEndpoint: defaultEndpoint}).ParseDefinition(files)
}
