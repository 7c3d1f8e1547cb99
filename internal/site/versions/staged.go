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

// stagedVersion is a rebuilt version in a temporary file, which removeTemporaryFiles deletes unless commitStaged has renamed it.
type stagedVersion struct {
	// FileSuffix is random, so two processes that run one task write different files.
	FileSuffix string
	// The remaining fields are the arguments of writeHead.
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
	staged.FileSuffix = rand.Text()
	runtime.GC() // The encoder's buffers can then reuse the memory of the guard.
	return &staged, version.WriteFile(v.getStagedPath(&staged))
}

// commitStaged makes staged the newest version, and returns its head. The caller has held the import lock since before the build.
func (v *Store) commitStaged(staged *stagedVersion) (Head, error) {
	path := v.getPath(staged.Name.Number)
	if err := os.Rename(v.getStagedPath(staged), path); err != nil {
		return Head{}, err
	}
	if err := errors.Join(durable.SyncPath(filepath.Dir(path)), v.removePlaintext()); err != nil {
		return Head{}, err
	}
	committed, err := v.writeHead(staged.Head, staged.Name, nil, staged.Rules)
	return committed.Head, err
}
