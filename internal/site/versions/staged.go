package versions

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"runtime"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// importSuffixPrefix starts the stagedVersion.FileSuffix of an import, whose file a concurrent rebuild must not delete.
const importSuffixPrefix = "import-"

// stagedVersion is a version in a temporary file, which removeStagedFiles deletes unless placeStaged has renamed it.
type stagedVersion struct {
	// FileSuffix ends with a random text, so two processes that run one task write different files.
	FileSuffix string
	// Head gets Name and Rules from writeHead.
	Head  Head
	Name  control.VersionName
	Rules control.BuildRules
}

func (v *Store) getStagedPath(staged *stagedVersion) string {
	directory, name := filepath.Split(v.getPath(staged.Name.Number))
	return filepath.Join(directory, "."+name+"."+staged.FileSuffix)
}

// stageVersion writes version, and returns staged with its FileSuffix. It needs no lock.
func (v *Store) stageVersion(version *disclosure.Version, staged stagedVersion) (*stagedVersion, error) {
	staged.FileSuffix += rand.Text()
	runtime.GC() // The encoder's buffers can then reuse the memory of the guard.
	return &staged, version.WriteFile(v.getStagedPath(&staged))
}

// commitStaged makes staged the newest version, and returns its head. The caller holds the import lock, and the head is that of the build.
func (v *Store) commitStaged(staged *stagedVersion) (Head, error) {
	if err := v.placeStaged(staged); err != nil {
		return Head{}, err
	}
	return v.writeHead(staged)
}

// placeStaged is the first step of commitStaged. Until writeHead, the file is in no lineage, and the next build replaces it.
func (v *Store) placeStaged(staged *stagedVersion) error {
	path := v.getPath(staged.Name.Number)
	if err := os.Rename(v.getStagedPath(staged), path); err != nil {
		return err
	}
	return errors.Join(durable.SyncPath(filepath.Dir(path)), v.removePlaintext())
}
