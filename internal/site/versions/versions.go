// Package versions stores a site's evidence versions, and builds them from exports.
package versions

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/refresh"
)

const fileSuffix = ".evidence"

// ErrNoEvidence reports a data_dir without an evidence version.
var ErrNoEvidence = errors.New("the site has no evidence; run `oncopool site import`")

// Head describes the newest evidence version on disk, and is zero if there
// is none. Replacing its file commits an import.
type Head struct {
	// Lineage ends with this version. It lists the versions whose releases the
	// differencing guard knows, and those whose loss an operator accepted.
	Lineage    []control.VersionName
	ImportedAt int64
	Rules      control.BuildRules
	// ContentDates gives an export that is imported again its earlier ImportedAt.
	ContentDates []refresh.ContentDate
	Imports      []ImportRecord
	// PairedNumber is 0, or the preceding version if only its definition differs. This version's guard
	// knows every release of that one, sent or not, so both may serve at once.
	PairedNumber uint64
	RebuildLog   RebuildLog
	// EarlierRebuildLogs holds the entries that precede RebuildLog, in pages of one register each.
	EarlierRebuildLogs []RebuildLog `cbor:",omitempty"`
	// Pruned names the last import in Lineage that dropped unsent releases from the guard's history.
	Pruned control.VersionName `cbor:",omitzero"`
	// ColumnUsage is that of the last import, for the checks of the next one.
	ColumnUsage importer.ColumnUsage `cbor:",omitzero"`
	// MappingFile is the path that the last import was given. It is empty if that had no mapping, or was made by an earlier release.
	MappingFile string `cbor:",omitempty"`
	// HasMappingEntries is that of the last import's importer.Result. It is false if an earlier release made that import.
	HasMappingEntries bool `cbor:",omitempty"`
}

// CheckPruning fails if the published version may have sent a packet that a later one in the lineage has forgotten.
func (h *Head) CheckPruning(current *control.Settings) error {
	if !h.IsDescendantOf(current.Published) || h.Pruned.Number <= current.Published.Number || h.Pruned == current.HeldFor {
		return nil
	}
	return fmt.Errorf("evidence version %d has answered from another disk since version %d was imported; run `oncopool site import` again",
		current.Published.Number, h.Pruned.Number)
}

// GetName returns the zero name if there is no version.
func (h *Head) GetName() control.VersionName {
	if len(h.Lineage) == 0 {
		return control.VersionName{}
	}
	return h.Lineage[len(h.Lineage)-1]
}

func (h *Head) getNextNumber() (number uint64) {
	for _, name := range h.Lineage {
		number = max(number, name.Number)
	}
	return number + 1
}

// GetLastImport returns the name of the newest import in the lineage, or the zero name if the head records none.
func (h *Head) GetLastImport() control.VersionName {
	for _, name := range slices.Backward(h.Lineage) {
		if len(h.Imports) > 0 && name.Number == h.Imports[len(h.Imports)-1].EvidenceVersion {
			return name
		}
	}
	return control.VersionName{}
}

// IsDescendantOf reports whether the lineage includes published.
func (h *Head) IsDescendantOf(published control.VersionName) bool {
	return published.Number == 0 || slices.Contains(h.Lineage, published)
}

// Loaded is an evidence version in memory, with its head.
type Loaded struct {
	*disclosure.Version
	Head Head
	// Paired is version Head.PairedNumber while the site serves two definitions, and otherwise nil.
	Paired *disclosure.Version
}

// Store reads and appends the evidence versions in data_dir. Old versions
// stay in archived form, because the audit export by patient and the attestation need them.
type Store struct {
	cfg        *config.Site
	definition *definition.Definition
	// definitionKey and encodedDefinition are set by WithDefinition.
	definitionKey     wire.DefinitionKey
	encodedDefinition []byte
	// getDefinitionDigest caches definition.Digest.
	getDefinitionDigest func() string
	Secret              []byte
	// workers is nil if tasks run in this process.
	workers *workers
}

// NewStore reads the site's secret. definition may be nil if no version is opened for serving.
func NewStore(cfg *config.Site, definition *definition.Definition) (*Store, error) {
	secret, err := cfg.ReadSecret()
	return &Store{cfg: cfg, definition: definition, getDefinitionDigest: sync.OnceValue(definition.Digest), Secret: secret}, err
}

func (v *Store) getPath(number uint64) string {
	return filepath.Join(v.cfg.DataDir, datadir.EvidenceDirectoryName, fmt.Sprintf("%08d%s", number, fileSuffix))
}

// ReadHead returns the head of the newest version on disk.
func (v *Store) ReadHead() (Head, error) {
	return datadir.ReadStateFile[Head](filepath.Join(v.cfg.DataDir, datadir.HeadFileName))
}

// canServe reports whether loaded was built under the definition of v and rules.
func (v *Store) canServe(loaded *Loaded, rules control.BuildRules) bool {
	return loaded.CanServe(v.getDefinitionDigest()) && loaded.Head.Rules == rules
}

// Open loads the version of head. It needs a rebuild unless it has the current definition and settings.
func (v *Store) Open(head Head) (*Loaded, error) {
	version, err := v.OpenForServing(head.GetName().Number)
	if err != nil {
		return nil, err
	}
	return &Loaded{Version: version, Head: head}, nil
}

// OpenForServing is OpenWithAnyDefinition with less garbage on the heap, which may also hold the version that this one replaces.
func (v *Store) OpenForServing(number uint64) (*disclosure.Version, error) {
	defer lowerGCPercent()()
	return v.OpenWithAnyDefinition(number)
}

// OpenWithAnyDefinition loads a version that need not match the network's current definition.
func (v *Store) OpenWithAnyDefinition(number uint64) (*disclosure.Version, error) {
	return disclosure.Open(v.getPath(number), v.Secret)
}

// openUnlessLost returns nil for a version whose file is absent or damaged. The secret must have opened another version.
func (v *Store) openUnlessLost(number uint64) (*disclosure.Version, error) {
	version, err := v.OpenWithAnyDefinition(number)
	if disclosure.IsLost(err) {
		return nil, nil
	}
	return version, err
}

// OpenNewest loads the newest version on disk, under any definition.
func (v *Store) OpenNewest() (*disclosure.Version, error) {
	head, err := v.ReadHead()
	if err != nil {
		return nil, err
	}
	if head.GetName().Number == 0 {
		return nil, ErrNoEvidence
	}
	return v.OpenWithAnyDefinition(head.GetName().Number)
}

// newOpener returns a function that opens the newest version below limit in the lineage of head, or returns nil. It skips those that were lost or are corrupt.
func (v *Store) newOpener(head *Head) func(limit uint64) (*disclosure.Version, error) {
	return func(limit uint64) (*disclosure.Version, error) {
		for _, name := range slices.Backward(head.Lineage) {
			if name.Number >= limit {
				continue
			}
			version, err := v.OpenWithAnyDefinition(name.Number)
			// A damaged header reads as another key. If a later version has opened, the key is right.
			isDamaged := errors.Is(err, disclosure.ErrCorrupt) || errors.Is(err, disclosure.ErrKeyChanged) && limit != math.MaxUint64
			if !isDamaged && !errors.Is(err, fs.ErrNotExist) {
				return version, err
			}
		}
		return nil, nil
	}
}

// newBuildInput returns the input, without courses, of the version that follows head.
func (v *Store) newBuildInput(head *Head, previous *disclosure.Version, rules control.BuildRules, withdrawn []uint64) disclosure.BuildInput {
	return disclosure.BuildInput{
		Number: head.getNextNumber(), Previous: previous, Definition: v.definition, Key: v.Secret, Withdrawn: withdrawn,
		Policy: disclosure.Policy{Floor: rules.Floor, NoiseVariance: rules.NoiseVariance}, OpenEarlier: v.openUnlessLost,
		ScratchDirectory: filepath.Dir(v.getPath(0)), ImportedRowCount: head.ColumnUsage.RowCount,
	}
}

// removePlaintext encrypts the evidence files of format 2, and calls removeTemporaryFiles.
// It precedes every commit, and no version of format 2 serves. The caller holds the import lock.
func (v *Store) removePlaintext() error {
	return errors.Join(v.removeTemporaryFiles(), v.visitFiles(func(path string) error {
		if !strings.HasSuffix(path, fileSuffix) {
			return nil
		}
		return disclosure.EncryptFile(path, v.Secret)
	}))
}

// removeTemporaryFiles deletes the files of interrupted writes and of abandoned tasks, except those of imports. The caller holds the import lock.
func (v *Store) removeTemporaryFiles() error { return v.removeStagedFiles(false) }

// removeStagedFiles deletes the temporary files of imports, or all others. For the former the caller holds the lock of LockCommands.
func (v *Store) removeStagedFiles(isImport bool) error {
	return v.visitFiles(func(path string) error {
		if name := filepath.Base(path); !IsTemporaryFile(name) || strings.Contains(name, importSuffixPrefix) != isImport {
			return nil
		}
		return os.RemoveAll(path) // An abandoned task may have renamed it since the listing.
	})
}

// IsTemporaryFile reports whether name, in the evidence directory, is that of an uncommitted version. Such a file can change despite the import lock.
func IsTemporaryFile(name string) bool {
	return strings.HasPrefix(name, ".") && strings.Contains(name, fileSuffix)
}

func (v *Store) visitFiles(visit func(path string) error) error {
	directory := filepath.Dir(v.getPath(0))
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, visit(filepath.Join(directory, entry.Name())))
	}
	return err
}
