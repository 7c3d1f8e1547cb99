package disclosure

import (
	"bufio"
	"cmp"
	"crypto/hmac"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/flate"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/encryption"
	"tolvera.example/oncopool/internal/site/cohort"
)

// The versions in fileHeader and in format4Header.
const (
	FileFormat                = 5
	FileFormatWithoutSections = 4
)

// An evidence file is encrypted under the site's secret. Its plaintext is fileHeader and a gob stream:
// a storedVersion, the cohort.Source, and the retired releases in batches, the last one empty.
const (
	fileHeader = "oncopool evidence 5\n"
	// Formats 3 and 4 only lack fields, whose zero values are valid. A version without sections is written as format 4.
	format4Header = "oncopool evidence 4\n"
	format3Header = "oncopool evidence 3\n"
	// archivedHeader marks a file of format 5 without tallies and retired releases, whose gob stream is compressed with DEFLATE.
	archivedHeader    = "oncopool archived 5\n"
	encryptionPurpose = "site evidence"
	retiredBatchSize  = 1 << 16
)

var (
	// ErrCorrupt means that an evidence file is damaged or in an unknown format.
	ErrCorrupt = errors.New("evidence file is corrupt")
	// ErrKeyChanged means that a version was built under another site key.
	ErrKeyChanged = errors.New("the evidence was built under another site key")
	// ErrArchived means that ArchiveFile has removed the guard's history from the version.
	ErrArchived = errors.New("the evidence version is archived, so no version can be built on it")
)

// IsLost reports whether err shows that an evidence file is absent or damaged. A damaged header reads as another key.
func IsLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrKeyChanged)
}

// storedVersion is the part of an evidence file that serving needs.
type storedVersion struct {
	// Numbers maps each generation of Table to its evidence version.
	Numbers          []uint64
	DefinitionDigest string
	KeyDigest        []byte
	Policy           Policy
	Changes          cohort.Changes
	// Withdrawn holds sorted pseudonyms.
	Withdrawn []uint64
	// WithdrawnSignatures is keyed by pseudonym. An empty fingerprint recognizes nobody. A patient
	// has no entry if no import has searched for them, and they had no course at their withdrawal.
	WithdrawnSignatures map[uint64]fingerprint
	// CurrentCodes maps each cancer type that a version has had to its latest code. A fingerprint has the code of its time.
	CurrentCodes map[string]string
	// AbsentWithdrawn holds the sorted pseudonyms of Withdrawn that the last export lacked.
	AbsentWithdrawn []uint64
	// Undeclared holds the sorted patients who have lost their courses, and whom no other id could be so far.
	Undeclared []uint64
	// Aliases has no chains. Withdrawn holds all pseudonyms of a patient, or none.
	Aliases cohort.Aliases
	// Links is sorted by generation.
	Links []idLink
	// AppliedLinkCount is the number of Links under which the retired releases are renumbered. It is 0 in a file of an earlier release.
	AppliedLinkCount int
	// IndexCounts maps an earlier evidence version to the length of its Table.Pseudonyms. It lacks the versions that precede an earlier release's last build.
	IndexCounts map[uint64]int
	// RemovedRecords maps the fingerprint's sum of a removed patient, who alone had that record, to their pseudonym. Only earlier releases added entries.
	RemovedRecords map[uint64]uint64
	Table          *cohort.Table
	// NoiseGeneration is the generation that last changed Policy.NoiseVariance.
	NoiseGeneration uint16
	// Format2TherapyCount and Format2GenerationCount describe the site's last version of format 2, or are 0.
	Format2TherapyCount, Format2GenerationCount int
	// PrunedGeneration is the last generation that dropped unsent releases from the guard's history.
	PrunedGeneration uint16
	// ChangedGeneration is the last generation of format 4 with other rows, matches or another floor than the preceding one.
	ChangedGeneration uint16
	// RedefinedGenerations lists the generations whose definition differs from that of the preceding one.
	RedefinedGenerations []uint16
	// NamesDigest is Vocabulary.GetNamesDigest of the definition. It is empty if a release that did not store it built the version.
	NamesDigest string
	// ChangedTerms and ChangedPatientCount are the results of findChangedTerms.
	ChangedTerms        []string
	ChangedPatientCount int
	// DroppedRowCount is cohort.Source.CountDroppedRows. It is unknown, and 0, unless HasDroppedRowCount is set.
	DroppedRowCount    int
	HasDroppedRowCount bool
	// SectionsGeneration is the first generation with sections.
	SectionsGeneration uint16
	// ReleasesWithoutPartners holds the sorted hashCourses of the releases that guard.checkPartners has selected.
	ReleasesWithoutPartners []uint64
	// HasHadLifeTables is set from the first generation with event times on.
	// LifeTableGeneration is the last generation that had them while the preceding one had none.
	HasHadLifeTables    bool
	LifeTableGeneration uint16
	// ReleasesWithoutLifeTable holds the sorted hashCourses of the current releases that failed guard.checkLifeTable.
	ReleasesWithoutLifeTable []uint64
	// exceptions maps the hashCourses of a matched set to its decision, unless that is
	// the default. Profiles that match the same courses share a record.
	exceptions packedTable
	// sections maps the hashSectionKey of a profile to its exclusions and blocks, if it has any.
	sections packedTable

	// The next three fields must stay last, for tableSplicer.
	//
	// Exceptions and Sections hold the two tables above in a file, and are empty in memory.
	Exceptions, Sections recordTable
	// Tallies maps the hash of each broad query to its tally.
	Tallies recordTable
}

// buildState is the part of an evidence file that only the next build needs.
type buildState struct {
	// source is nil in format 2.
	source *cohort.Source
	// readRetired reads the releases that only earlier versions use. It is nil if there is no version.
	readRetired retiredReader
	// isArchived is set if ArchiveFile has removed those.
	isArchived bool
}

// FileIdentity is a hash of the plaintext of an evidence file.
type FileIdentity uint64

func (s *storedVersion) isWithdrawn(pseudonym uint64) bool {
	return containsSorted(s.Withdrawn, pseudonym)
}

func (s *storedVersion) checkKey(key []byte) error {
	if !hmac.Equal(s.KeyDigest, deriveKey(key, keyDigestPurpose)) {
		return ErrKeyChanged
	}
	return nil
}

// WriteFile stores the version at path. The file is replaced atomically, and both
// it and its directory entry are durable when WriteFile returns nil.
func (v *Version) WriteFile(path string) error {
	_, err := v.MoveToFile(path)
	return err
}

// MoveToFile is WriteFile, and returns the equivalent of Open, which keeps neither the guard's history nor the imported courses in memory.
func (v *Version) MoveToFile(path string) (*Version, error) {
	hash := xxhash.New()
	state, err := v.loadBuildState()
	if err == nil {
		err = writeEncrypted(path, v.key, func(output io.Writer) error { return encodeFile(io.MultiWriter(output, hash), v.stored, state) })
	}
	if err != nil {
		return nil, fmt.Errorf("write evidence version %d: %w", v.Number(), err)
	}
	moved := *v
	moved.attachFile(path, FileIdentity(hash.Sum64()))
	return &moved, nil
}

func writeEncrypted(path string, key []byte, writePlaintext func(io.Writer) error) error {
	return durable.WriteStream(path, func(file io.Writer) error {
		plaintext, err := encryption.NewWriter(file, encryption.DeriveKey(key, encryptionPurpose))
		if err != nil {
			return err
		}
		return errors.Join(writePlaintext(plaintext), plaintext.Close())
	})
}

func encodeFile(output io.Writer, stored *storedVersion, state buildState) error {
	header := fileHeader
	if state.isArchived {
		header = archivedHeader
	} else if !stored.Table.HasTraits() {
		header = format4Header
	}
	if _, err := io.WriteString(output, header); err != nil {
		return err
	}
	if !state.isArchived {
		return encodeValues(output, stored, state)
	}
	compressor, _ := flate.NewWriter(output, flate.BestSpeed) // It fails only for an invalid level.
	return errors.Join(encodeValues(compressor, stored, state), compressor.Close())
}

func encodeValues(output io.Writer, stored *storedVersion, state buildState) error {
	withoutTables := *stored
	withoutTables.Tallies = recordTable{}
	encoder := gob.NewEncoder(&tableSplicer{output, []tableColumns{stored.exceptions.getColumns(), stored.sections.getColumns(), stored.Tallies.getColumns()}})
	var batch []retiredRelease
	err := encoder.Encode(&withoutTables)
	encodeValue := func(value any) {
		if err == nil {
			err = encoder.Encode(value)
		}
	}
	encodeValue(state.source)
	if !state.isArchived {
		readErr := state.readRetired(func(r *retiredRelease) {
			if batch = append(batch, *r); len(batch) == retiredBatchSize {
				encodeValue(batch)
				batch = batch[:0]
			}
		})
		err = cmp.Or(err, readErr)
	}
	if len(batch) > 0 {
		encodeValue(batch)
	}
	encodeValue([]retiredRelease{})
	return err
}

// decodeFrom sets s to the first value of a gob stream. The result decodes the further values.
func (s *storedVersion) decodeFrom(values io.Reader) (*gob.Decoder, error) {
	return decodeInParts(values, s, func(name string) { // Each table is packed before the next one is read.
		switch name {
		case "Exceptions":
			s.exceptions = s.Exceptions.moveToPacked()
		case "Sections":
			s.sections = s.Sections.moveToPacked()
		}
	})
}

// Open loads the version at path. It may serve only where CanServe allows it.
// The file must stay unchanged while the result is used as BuildInput.Previous or
// written elsewhere.
func Open(path string, key []byte) (*Version, error) {
	stored := &storedVersion{}
	identity, err := readFile(path, key, func(values io.Reader, header string) error {
		_, err := stored.decodeFrom(values)
		if err == nil && header == format2Header {
			stored.upgradeFormat2()
		}
		return err
	})
	if err == nil {
		err = stored.checkKey(key)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	stored.Table.CompleteRows()
	version, err := newVersion(stored, key)
	if err != nil {
		return nil, err
	}
	version.attachFile(path, identity)
	return version, nil
}

func (v *Version) attachFile(path string, identity FileIdentity) {
	key := v.key
	v.fileIdentity = identity
	v.loadBuildState = func() (buildState, error) { return readBuildState(path, key, identity) }
}

// GetFileIdentity returns that of the file that the version was opened from or moved to, or 0.
func (v *Version) GetFileIdentity() FileIdentity { return v.fileIdentity }

func readBuildState(path string, key []byte, identity FileIdentity) (buildState, error) {
	state, err := decodeBuildState(path, key, identity, nil)
	state.readRetired = func(visit func(*retiredRelease)) error {
		_, err := decodeBuildState(path, key, identity, visit)
		return err
	}
	return state, err
}

// decodeBuildState passes the retired releases to visitRetired, unless that is nil. It does not set buildState.readRetired.
func decodeBuildState(path string, key []byte, expectedIdentity FileIdentity, visitRetired func(*retiredRelease)) (buildState, error) {
	var state buildState
	identity, err := readFile(path, key, func(values io.Reader, header string) error {
		state.isArchived = header == archivedHeader
		decoder, err := newDecoderAfterFirstValue(values)
		if err == nil && header != format2Header && visitRetired == nil {
			err = decoder.Decode(&state.source)
		} else if err == nil && header != format2Header {
			err = decoder.DecodeValue(reflect.Value{}) // discards the source
		}
		for err == nil && visitRetired != nil {
			var batch []retiredRelease
			if err = decoder.Decode(&batch); err != nil || len(batch) == 0 {
				break
			}
			for index := range batch {
				visitRetired(&batch[index])
			}
		}
		return err
	})
	if err == nil && identity != expectedIdentity {
		err = fmt.Errorf("%w: it changed after it was opened", ErrCorrupt)
	}
	if err != nil {
		return buildState{}, fmt.Errorf("read the differencing guard's history from %s: %w", path, err)
	}
	return state, nil
}

// DropTallies frees the precomputed tallies of a version that no other goroutine uses. It then gives the same packets, more slowly,
// and is an equal BuildInput.Previous. It must not be written, or passed to ComputeReleasesDigest.
func (v *Version) DropTallies() { v.stored.Tallies = recordTable{} }

// ArchiveFile removes from the version at path the guard's history, which every later version repeats, and the precomputed
// tallies. The version then gives the same packets, more slowly. An archived file and one of an earlier format stay unchanged.
func ArchiveFile(path string, key []byte) error {
	stored, state := &storedVersion{}, buildState{isArchived: true}
	_, err := readFile(path, key, func(values io.Reader, header string) error {
		if header != fileHeader {
			return errSkipFile
		}
		decoder, err := stored.decodeFrom(values)
		if err != nil {
			return err
		}
		return decoder.Decode(&state.source)
	})
	if errors.Is(err, errSkipFile) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	stored.Tallies = recordTable{}
	return writeEncrypted(path, key, func(output io.Writer) error { return encodeFile(output, stored, state) })
}

// errSkipFile ends readFile before it has read the whole file.
var errSkipFile = errors.New("the file is not needed")

// readFile passes the header and the gob stream of an evidence file to decode, and verifies the whole file.
func readFile(path string, key []byte, decode func(values io.Reader, header string) error) (identity FileIdentity, err error) {
	err = durable.ReadChecked(path, func(file *durable.CheckedFile) error {
		identity, err = decodeContent(io.NewSectionReader(file, 0, file.Size()), key, decode)
		return err
	})
	return identity, err
}

// VerifyContent returns an error for which IsLost holds unless content is an intact evidence file. The caller detects a failed read.
func VerifyContent(content *io.SectionReader, key []byte) error {
	_, err := decodeContent(content, key, func(io.Reader, string) error { return nil })
	return err
}

func decodeContent(content *io.SectionReader, key []byte, decode func(values io.Reader, header string) error) (_ FileIdentity, err error) {
	plaintext := content
	if !hasHeader(content, format2Header) {
		plaintext, err = encryption.NewReaderAt(content, content.Size(), encryption.DeriveKey(key, encryptionPurpose))
	}
	var identity FileIdentity
	if errors.Is(err, encryption.ErrWrongKey) {
		return identity, fmt.Errorf("%w: %w", ErrKeyChanged, err)
	} else if err == nil {
		identity, err = decodePlaintext(plaintext, decode)
	}
	if err != nil {
		return identity, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return identity, nil
}

func decodePlaintext(plaintext *io.SectionReader, decode func(values io.Reader, header string) error) (FileIdentity, error) {
	headers := []string{fileHeader, archivedHeader, format4Header, format3Header, format2Header}
	index := slices.IndexFunc(headers, func(header string) bool { return hasHeader(plaintext, header) })
	if index < 0 {
		return 0, fmt.Errorf("expected the header %q", fileHeader)
	}
	if headers[index] == format2Header {
		if err := verifyFormat2Checksum(plaintext); err != nil {
			return 0, err
		}
	}
	hash := xxhash.New()
	stream := bufio.NewReaderSize(io.TeeReader(plaintext, hash), 1<<20)
	if _, err := stream.Discard(len(fileHeader)); err != nil {
		return 0, err
	}
	var values io.Reader = stream
	if headers[index] == archivedHeader {
		values = flate.NewReader(stream)
	}
	if err := decode(values, headers[index]); err != nil {
		return 0, err
	}
	_, err := io.Copy(io.Discard, stream) // authenticates the rest
	return FileIdentity(hash.Sum64()), err
}

func hasHeader(file io.ReaderAt, expected string) bool {
	header := make([]byte, len(expected))
	_, err := file.ReadAt(header, 0)
	return err == nil && string(header) == expected
}
