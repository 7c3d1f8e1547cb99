package versions

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/datadir"
)

// An import or a backup can be slow or suspended, so the site's rebuilds never wait for the lock that it holds throughout.
// It takes the import lock only to commit, and starts again if a rebuild has replaced the head. See journal/command-locks.md.

const (
	lockPollInterval = 100 * time.Millisecond
	// importLockTimeout bounds the site's wait for another process's commit.
	importLockTimeout = 5 * time.Second
	// maxFailureCount bounds the attempts that end with errPossibleConflict.
	maxFailureCount = 5
)

var (
	// ErrImportLocked means that another process has held the import lock for importLockTimeout.
	ErrImportLocked = fmt.Errorf("another command has held %s for over %v; resume or end it if it is suspended", datadir.ImportLockFileName, importLockTimeout)
	errHeadReplaced = errors.New("the site rebuilt its evidence during the command, so repeat the command")
	// errPossibleConflict accompanies a failure that can also have another cause, and then recurs.
	errPossibleConflict = errors.New("the site's evidence files changed during the command, so repeat the command")
)

// LockImports waits until no other process rebuilds or commits a version. Closing the result unlocks.
func LockImports(ctx context.Context, cfg *config.Site) (*flock.Flock, error) {
	return lockFile(ctx, cfg, datadir.ImportLockFileName)
}

// lockImportsForRebuild is LockImports with a timeout, so that the site can save the officer's next change.
func lockImportsForRebuild(ctx context.Context, cfg *config.Site) (*flock.Flock, error) {
	lockContext, cancel := context.WithTimeout(ctx, importLockTimeout)
	defer cancel()
	lock, err := LockImports(lockContext, cfg)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		err = ErrImportLocked
	}
	return lock, err
}

func lockFile(ctx context.Context, cfg *config.Site, name string) (*flock.Flock, error) {
	lock := flock.New(filepath.Join(cfg.DataDir, name))
	if err := durable.MkdirAll(cfg.DataDir); err != nil {
		return lock, err
	}
	if _, err := lock.TryLockContext(ctx, lockPollInterval); err != nil {
		return lock, fmt.Errorf("wait for %s: %w", name, err)
	}
	return lock, nil
}

// LockCommands waits until no other import, backup or restore runs. Closing the result unlocks.
func LockCommands(ctx context.Context, cfg *config.Site) (io.Closer, error) {
	lock, err := lockFile(ctx, cfg, datadir.CommandLockFileName)
	// A full or read-only data_dir of an earlier release has no such file, and can still be backed up.
	if err != nil && ctx.Err() == nil {
		if _, statErr := os.Stat(lock.Path()); errors.Is(statErr, fs.ErrNotExist) {
			err = nil
		}
	}
	return lock, err
}

// HeadSnapshot is the head's file at the start of a command. Its content is nil if there was none.
type HeadSnapshot struct {
	cfg     *config.Site
	content []byte
}

// RunLocked calls command under LockCommands. RepeatAfterRebuild repeats it if it fails and the head has changed.
func RunLocked(ctx context.Context, cfg *config.Site, command func(*HeadSnapshot) error) error {
	lock, err := LockCommands(ctx, cfg)
	if err != nil {
		return err
	}
	defer lock.Close()
	importLock, err := LockImports(ctx, cfg) // A rebuild in progress would outdate the snapshot.
	if err != nil {
		return err
	}
	content, err := readHeadFile(cfg)
	if err := errors.Join(err, importLock.Close()); err != nil {
		return err
	}
	snapshot := &HeadSnapshot{cfg, content}
	if err = command(snapshot); err != nil && !errors.Is(err, errHeadReplaced) && errors.Is(snapshot.checkCurrent(), errHeadReplaced) {
		return errors.Join(err, errPossibleConflict)
	}
	return err
}

// RepeatAfterRebuild calls attempt again if it returns an error of RunLocked that a rebuild may have caused.
// errHeadReplaced has no limit, because each one follows the commit of another change.
func RepeatAfterRebuild(ctx context.Context, attempt func() error) error {
	for failureCount := 0; ; {
		err := attempt()
		if errors.Is(err, errPossibleConflict) {
			failureCount++
		} else if !errors.Is(err, errHeadReplaced) {
			return err
		}
		if failureCount == maxFailureCount || ctx.Err() != nil {
			return err
		}
	}
}

// RunIfCurrent calls commit under the import lock, unless the head has changed. commit must be quick, because a withdrawal waits for it.
func (s *HeadSnapshot) RunIfCurrent(ctx context.Context, commit func() error) error {
	lock, err := LockImports(ctx, s.cfg)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := s.checkCurrent(); err != nil {
		return err
	}
	return commit()
}

func (s *HeadSnapshot) checkCurrent() error {
	content, err := readHeadFile(s.cfg)
	if err == nil && !bytes.Equal(content, s.content) {
		return errHeadReplaced
	}
	return err
}
