package disclosure

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"tolvera.example/oncopool/internal/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// An evidence file is fileHeader, a gob of storedVersion, and the SHA-256 of both.
const fileHeader = "oncopool evidence 1\n"

var (
	// ErrCorrupt means that an evidence file is damaged or in another format.
	ErrCorrupt = errors.New("evidence file is corrupt")
	// ErrDefinitionChanged means that the network's therapies or vocabulary differ
	// from those that a version was built with.
	ErrDefinitionChanged = errors.New("the network's therapies or vocabulary changed since the import")
	// ErrKeyChanged means that a version was built under another site key.
	ErrKeyChanged = errors.New("the evidence was built under another site key")
)

// storedVersion is the content of an evidence file.
type storedVersion struct {
	// Numbers maps each generation of Table to its evidence version.
	Numbers          []uint64
	DefinitionDigest string
	KeyDigest        []byte
	Policy           Policy
	Changes          cohort.Changes
	// Withdrawn holds sorted pseudonyms.
	Withdrawn []uint64
	Table     *cohort.Table
}

func (s *storedVersion) isWithdrawn(pseudonym uint64) bool {
	_, isFound := slices.BinarySearch(s.Withdrawn, pseudonym)
	return isFound
}

func (s *storedVersion) checkKey(key []byte) error {
	if !hmac.Equal(s.KeyDigest, deriveKey(key, keyDigestPurpose)) {
		return ErrKeyChanged
	}
	return nil
}

func (s *storedVersion) checkDefinition(definition *profile.Definition) error {
	if digest := definition.Digest(); digest != s.DefinitionDigest {
		return fmt.Errorf("%w (definition %s, imported with %s): import the export again", ErrDefinitionChanged, digest, s.DefinitionDigest)
	}
	return nil
}

// WriteFile stores the version at path. The file is replaced atomically, and both
// it and its directory entry are durable when WriteFile returns nil.
func (v *Version) WriteFile(path string) error {
	content := bytes.NewBufferString(fileHeader)
	if err := gob.NewEncoder(content).Encode(v.stored); err != nil {
		return fmt.Errorf("encode evidence version %d: %w", v.Number(), err)
	}
	checksum := sha256.Sum256(content.Bytes())
	content.Write(checksum[:])
	if err := renameio.WriteFile(path, content.Bytes(), 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return fmt.Errorf("write evidence version %d: %w", v.Number(), err)
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Open loads the version at path. A nil definition skips the comparison with the
// definition of the import; use that only to obtain BuildInput.Previous or to
// audit an old version.
func Open(path string, definition *profile.Definition, key []byte) (*Version, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	stored, err := decodeFile(content)
	if err == nil {
		err = stored.checkKey(key)
	}
	if err == nil && definition != nil {
		err = stored.checkDefinition(definition)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return newVersion(stored, key)
}

func decodeFile(content []byte) (*storedVersion, error) {
	if len(content) < len(fileHeader)+sha256.Size || !bytes.HasPrefix(content, []byte(fileHeader)) {
		return nil, fmt.Errorf("%w: expected the header %q and a checksum", ErrCorrupt, fileHeader)
	}
	body, checksum := content[:len(content)-sha256.Size], content[len(content)-sha256.Size:]
	if sha256.Sum256(body) != [sha256.Size]byte(checksum) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	stored := &storedVersion{}
	if err := gob.NewDecoder(bytes.NewReader(body[len(fileHeader):])).Decode(stored); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return stored, nil
}
