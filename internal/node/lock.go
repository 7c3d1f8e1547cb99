package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"tolvera.example/oncopool/internal/platform/durable"
)

// lockTimeout outlasts the shared lock that FindLockHolder takes.
const lockTimeout = time.Second

// LockDirectory creates directory, takes an exclusive lock on fileName in it and
// records the process id there. The lock ends with Close or with the process.
func LockDirectory(directory, fileName string) (io.Closer, error) {
	if err := durable.MkdirAll(directory); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, fileName))
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	isLocked, err := lock.TryLockContext(ctx, lockTimeout/50)
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("%s is in use by process %d", directory, FindLockHolder(directory, fileName))
	}
	// The id is only advisory, so a full disk must not keep a node from starting.
	_ = os.WriteFile(lock.Path(), []byte(strconv.Itoa(os.Getpid())), 0o600)
	return lock, nil
}

// FindLockHolder returns the id of the process that holds a lock from
// LockDirectory, or 0. An id that an exited process left behind is not returned.
func FindLockHolder(directory, fileName string) int {
	lock := flock.New(filepath.Join(directory, fileName), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if isFree, err := lock.TryRLock(); isFree || err != nil {
		return 0
	}
	content, _ := os.ReadFile(lock.Path())
	pid, _ := strconv.Atoi(string(content))
	return max(pid, 0)
}
