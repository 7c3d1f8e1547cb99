package disclosure

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/cohort"
)

// An evidence file is fileHeader, a gob stream, and the SHA-256 of both. The stream
// holds a storedVersion and then the retired sketches in batches, the last one empty.
const (
	fileHeader       = "oncopool evidence 2\n"
	retiredBatchSize = 1 << 16
)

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
	// NoiseGeneration is the generation that last changed Policy.NoiseVariance.
	NoiseGeneration uint16
	// Exceptions maps the hashCourses of a matched set to its decision, unless that is
	// the default. Profiles that match the same courses share a record.
	Exceptions recordTable
	// Tallies maps the hash of each broad query to its tally.
	Tallies recordTable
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
	if err := durable.WriteStream(path, v.encode); err != nil {
		return fmt.Errorf("write evidence version %d: %w", v.Number(), err)
	}
	return nil
}

func (v *Version) encode(output io.Writer) error {
	retired, err := v.loadRetired()
	if err != nil {
		return err
	}
	checksum := sha256.New()
	body := io.MultiWriter(output, checksum)
	if _, err := io.WriteString(body, fileHeader); err != nil {
		return err
	}
	encoder := gob.NewEncoder(body)
	if err := encoder.Encode(v.stored); err != nil {
		return err
	}
	for _, batch := range append(slices.Collect(slices.Chunk(retired, retiredBatchSize)), []sketch{}) {
		if err := encoder.Encode(batch); err != nil {
			return err
		}
	}
	_, err = output.Write(checksum.Sum(nil))
	return err
}

// Open loads the version at path. A nil definition skips the comparison with the
// definition of the import; use that only to obtain BuildInput.Previous or to
// audit an old version. The file must stay unchanged while the result is used as
// BuildInput.Previous or written elsewhere.
func Open(path string, definition *profile.Definition, key []byte) (*Version, error) {
	stored := &storedVersion{}
	checksum, err := readFile(path, func(decoder *gob.Decoder) error { return decoder.Decode(stored) })
	if err == nil {
		err = stored.checkKey(key)
	}
	if err == nil && definition != nil {
		err = stored.checkDefinition(definition)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	version, err := newVersion(stored, key)
	if err != nil {
		return nil, err
	}
	version.loadRetired = func() ([]sketch, error) { return readRetired(path, checksum) }
	return version, nil
}

func readRetired(path string, expectedChecksum []byte) ([]sketch, error) {
	var retired []sketch
	checksum, err := readFile(path, func(decoder *gob.Decoder) error {
		err := decoder.Decode(&storedVersion{})
		for err == nil {
			var batch []sketch
			if err = decoder.Decode(&batch); len(batch) == 0 {
				break
			}
			retired = append(retired, batch...)
		}
		return err
	})
	if err == nil && !bytes.Equal(checksum, expectedChecksum) {
		err = fmt.Errorf("%w: it changed after it was opened", ErrCorrupt)
	}
	if err != nil {
		return nil, fmt.Errorf("read the differencing guard's history from %s: %w", path, err)
	}
	return retired, nil
}

// readFile verifies the header and checksum of an evidence file, passes its gob
// stream to decode, and returns the checksum.
func readFile(path string, decode func(*gob.Decoder) error) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	bodySize := info.Size() - sha256.Size
	header := make([]byte, len(fileHeader))
	if _, err := file.ReadAt(header, 0); err != nil || string(header) != fileHeader || bodySize < int64(len(header)) {
		return nil, fmt.Errorf("%w: expected the header %q and a checksum", ErrCorrupt, fileHeader)
	}
	actual, expected := sha256.New(), make([]byte, sha256.Size)
	if _, err := io.CopyN(actual, file, bodySize); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(file, expected); err != nil {
		return nil, err
	}
	if !bytes.Equal(actual.Sum(nil), expected) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	if err := decode(gob.NewDecoder(io.NewSectionReader(file, int64(len(header)), bodySize-int64(len(header))))); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return expected, nil
}
