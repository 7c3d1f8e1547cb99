package site

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// The entries of data_dir.
const (
	evidenceDirectoryName = "evidence"
	ledgerDirectoryName   = "ledger"
	auditDirectoryName    = "audit"
	headFileName          = "head.cbor"
	importLockFileName    = "import.lock"
)

// rebuildGCPercent replaces GOGC during a rebuild, which would otherwise peak at twice its
// live heap. That heap has few pointers, so the further collections are cheap.
const rebuildGCPercent = 20

var errNoEvidence = errors.New("the site has no evidence; run `oncopool site import`")

// versionName identifies an evidence version. Its random ID tells apart two
// versions that got the same number on a disk and on a snapshot of that disk.
type versionName struct {
	Number uint64
	ID     [16]byte
}

// versionHead describes the newest evidence version on disk, and is zero if there
// is none. Replacing its file commits an import.
type versionHead struct {
	// Lineage ends with this version. It lists the versions whose releases the
	// differencing guard knows, and those whose loss an operator accepted.
	Lineage    []versionName
	ImportedAt int64
	Rules      buildRules
}

func (h *versionHead) getName() versionName {
	if len(h.Lineage) == 0 {
		return versionName{}
	}
	return h.Lineage[len(h.Lineage)-1]
}

func (h *versionHead) isDescendantOf(published versionName) bool {
	return published.Number == 0 || slices.Contains(h.Lineage, published)
}

type openVersion struct {
	*disclosure.Version
	head versionHead
}

// versionStore reads and appends the evidence versions in data_dir. Old versions
// stay, because the audit export by patient needs them.
type versionStore struct {
	cfg        *config.Site
	definition *profile.Definition
	secret     []byte
}

func newVersionStore(cfg *config.Site, definition *profile.Definition) (*versionStore, error) {
	secret, err := cfg.ReadSecret()
	return &versionStore{cfg, definition, secret}, err
}

func (v *versionStore) getPath(number uint64) string {
	return filepath.Join(v.cfg.DataDir, evidenceDirectoryName, fmt.Sprintf("%08d.evidence", number))
}

func (v *versionStore) readHead() (versionHead, error) {
	return readStateFile[versionHead](filepath.Join(v.cfg.DataDir, headFileName))
}

// open loads a version for serving.
func (v *versionStore) open(head versionHead) (*openVersion, error) {
	version, err := disclosure.Open(v.getPath(head.getName().Number), v.definition, v.secret)
	if err != nil {
		return nil, err
	}
	return &openVersion{version, head}, nil
}

// openWithAnyDefinition loads a version that need not match the network's current definition.
func (v *versionStore) openWithAnyDefinition(number uint64) (*disclosure.Version, error) {
	return disclosure.Open(v.getPath(number), nil, v.secret)
}

// openNewest loads the newest version on disk, under any definition.
func (v *versionStore) openNewest() (*disclosure.Version, error) {
	head, err := v.readHead()
	if err != nil {
		return nil, err
	}
	if head.getName().Number == 0 {
		return nil, errNoEvidence
	}
	return v.openWithAnyDefinition(head.getName().Number)
}

// lockImports waits until no other process builds a version. Closing the result unlocks.
func lockImports(ctx context.Context, cfg *config.Site) (*flock.Flock, error) {
	if err := durable.MkdirAll(cfg.DataDir); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(cfg.DataDir, importLockFileName))
	if _, err := lock.TryLockContext(ctx, 100*time.Millisecond); err != nil {
		return nil, fmt.Errorf("wait for another import: %w", err)
	}
	return lock, nil
}

// newBuildInput returns the input, without courses, of the version that follows head.
func (v *versionStore) newBuildInput(head *versionHead, previous *disclosure.Version, current *settings) disclosure.BuildInput {
	rules := current.computeRules(v.cfg)
	input := disclosure.BuildInput{
		Previous: previous, Definition: v.definition, Key: v.secret, Withdrawn: current.Withdrawn,
		Policy: disclosure.Policy{Floor: rules.Floor, NoiseVariance: rules.NoiseVariance},
	}
	for _, name := range head.Lineage {
		input.Number = max(input.Number, name.Number)
	}
	input.Number++
	return input
}

// commit makes version the successor of head. The caller holds the import lock.
func (v *versionStore) commit(head versionHead, version *disclosure.Version, current *settings) (*openVersion, error) {
	name := versionName{Number: version.Number()}
	rand.Read(name.ID[:])
	head.Lineage, head.Rules = append(slices.Clip(head.Lineage), name), current.computeRules(v.cfg)
	if err := durable.MkdirAll(filepath.Dir(v.getPath(name.Number))); err != nil {
		return nil, err
	}
	if err := version.WriteFile(v.getPath(name.Number)); err != nil {
		return nil, err
	}
	return &openVersion{version, head}, writeStateFile(filepath.Join(v.cfg.DataDir, headFileName), head)
}

// rebuild commits a version that applies current to the courses of the newest one.
// If that is loaded, it is not read again, since a second copy would raise the peak memory.
func (v *versionStore) rebuild(ctx context.Context, loaded *openVersion, current *settings) (*openVersion, error) {
	lock, err := lockImports(ctx, v.cfg)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	head, err := v.readHead()
	if err != nil {
		return nil, err
	}
	previous := loaded
	if loaded.head.getName() != head.getName() {
		previous, err = v.open(head)
	}
	if err != nil || head.Rules == current.computeRules(v.cfg) { // an import applied them first
		return previous, err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(rebuildGCPercent))
	version, err := disclosure.Rebuild(v.newBuildInput(&head, previous.Version, current))
	if err != nil {
		return nil, err
	}
	return v.commit(head, version, current)
}
