package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
)

// checkpointName is the subdirectory of the data directory that holds hard links during a backup.
const checkpointName = "checkpoint"

const (
	verificationCacheBytes = 32 << 20
	backupReadyTimeout     = 30 * time.Second
)

// maxClockSkew is how far the clocks of a network's hosts may differ.
const maxClockSkew = 24 * time.Hour

func newRestoreID(now time.Time) uint64 { return uint64(now.UnixMilli()) }

// Backup writes a consistent state of the running node to outputDirectory, which must not exist, encrypted under secret.
// It runs on the node's host, one at a time, and endpoint has the node's own credentials.
func Backup(ctx context.Context, options Options, endpoint *transport.Endpoint, outputDirectory string, secret []byte) error {
	members, err := options.normalize()
	if err != nil {
		return err
	}
	selfIndex := slices.IndexFunc(options.Nodes, func(peer transport.Peer) bool { return peer.Name == options.Name })
	conn, err := endpoint.Connect(ctx, options.Nodes[selfIndex], nil)
	if err != nil {
		return fmt.Errorf("the node must be running: %w", err)
	}
	defer conn.Close(nil)
	batchNumber, err := wire.Call[uint64](ctx, conn, protocol.KindCheckpoint, nil)
	if err != nil {
		return fmt.Errorf("create a checkpoint: %w", err)
	}
	checkpoint := filepath.Join(options.DataDirectory, checkpointName)
	err = createDirectory(options, outputDirectory, func(directory string) error {
		if err := encryptFiles(options.FileSystem, checkpoint, directory, secret); err != nil {
			return err
		}
		if err := verifyEncryptedFiles(options.FileSystem, checkpoint, directory, secret); err != nil {
			return err
		}
		// The files are immutable, so a check after the copy also covers damage that occurs during it.
		if err := verifyDatabase(ctx, options, members, checkpoint, batchNumber); err != nil {
			return err
		}
		return writeChecksums(options.FileSystem, directory)
	})
	if err == nil {
		err = recordBackup(options)
	}
	return errors.Join(err, options.FileSystem.RemoveAll(checkpoint))
}

// Restore copies a backup of the node into its data directory, which must hold no database.
// The node must be stopped. Its next start copies everything newer from the peers.
// An encrypted backup needs its secret among secrets.
func Restore(ctx context.Context, options Options, backupDirectory string, secrets ...[]byte) error {
	members, err := options.normalize()
	if err != nil {
		return err
	}
	if err := verifyChecksums(options.FileSystem, backupDirectory); err != nil {
		return err
	}
	return createDirectory(options, options.getDatabasePath(), func(directory string) error {
		if err := decryptFiles(options.FileSystem, backupDirectory, directory, secrets); err != nil {
			return err
		}
		if err := verifyDatabase(ctx, options, members, directory, 0); err != nil {
			return err
		}
		return updateDatabase(options, directory, func(storage *database) error {
			return acceptor.MarkRestored(storage, options.Name, members, newRestoreID(time.Now()))
		})
	})
}

// getPartialSuffix names an unfinished directory. A node runs one command that creates one at a time, so no other process uses the name.
func (o *Options) getPartialSuffix() string { return "." + o.Name + ".partial" }

// createDirectory creates target only if fill succeeds, and all that it wrote is durable. fill syncs its files.
// Of several nodes that create the same target, only one succeeds.
func createDirectory(options Options, target string, fill func(directory string) error) error {
	fileSystem, target := options.FileSystem, filepath.Clean(target)
	if _, err := fileSystem.Stat(target); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s already exists; move it away first", target), err)
	}
	partial := target + options.getPartialSuffix()
	if err := fileSystem.RemoveAll(partial); err != nil {
		return err
	}
	// Nobody but the owner may read the packets in the copy.
	err := fileSystem.MkdirAll(partial, 0o700)
	if err == nil {
		err = fill(partial)
	}
	if err == nil {
		err = syncDirectory(fileSystem, partial)
	}
	if err == nil {
		err = fileSystem.Rename(partial, target)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("create %s: %w", target, err), fileSystem.RemoveAll(partial))
	}
	return syncDirectory(fileSystem, filepath.Dir(target))
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// verifyDatabase reads every block, which checks its checksum. The database must hold the batches up to minBatchNumber.
func verifyDatabase(ctx context.Context, options Options, members []string, directory string, minBatchNumber uint64) error {
	// A backup runs beside the node, and must not double its memory.
	options.CacheBytes = verificationCacheBytes
	database, err := openDatabase(options, directory, readOnly)
	if err != nil {
		return err
	}
	err = acceptor.CatchCorruption(func() error {
		if err := database.checkBatchNumber(minBatchNumber); err != nil {
			return err
		}
		if err := database.verifyTables(ctx, func(uint64) {}); err != nil {
			return err
		}
		return errors.Join(database.pebble.CheckLevels(nil), acceptor.Verify(database, options.Name, members))
	})
	return errors.Join(err, database.close())
}

func (d *database) checkBatchNumber(minBatchNumber uint64) error {
	if d.batchNumber < minBatchNumber {
		return fmt.Errorf("the write-ahead log is corrupt: it ends at batch %d, expected at least %d", d.batchNumber, minBatchNumber)
	}
	return nil
}

// waitUntilReadyForBackup returns nil once the node is ready and has passed the test of its resumeGuard.
// It waits up to backupReadyTimeout only for a node that has voted in this run, because a pause or a slow peer delays that one briefly.
func (s *Server) waitUntilReadyForBackup(ctx context.Context) error {
	for deadline := time.Now().Add(backupReadyTimeout); ; sleepUnlessDone(ctx, probeRetryInterval) {
		err := s.CheckReady()
		if err == nil && !s.resumeGuard.probeQuorum(ctx) {
			err = errMajorityUnreachable
		}
		if err == nil || ctx.Err() != nil || !s.acceptor.IsCurrent() || errors.Is(err, node.ErrNeedsOperator) || time.Now().After(deadline) {
			return err
		}
	}
}

// createCheckpoint replaces the directory checkpoint with hard links to the current state. It returns a batch that the checkpoint holds.
func (s *Server) createCheckpoint(checkpoint string) (batchNumber uint64, err error) {
	if err := s.CheckReady(); err != nil {
		return 0, err
	}
	if err := s.options.FileSystem.RemoveAll(checkpoint); err != nil {
		return 0, err
	}
	return s.database.commit(), s.database.pebble.Checkpoint(checkpoint, pebble.WithFlushedWAL())
}
