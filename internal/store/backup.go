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

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
)

// checkpointName is the subdirectory of the data directory that holds hard links during a backup.
const checkpointName = "checkpoint"

// Backup copies a consistent state of the running node to outputDirectory, which must not exist.
// It runs on the node's host, one at a time, and endpoint has the node's own credentials.
func Backup(ctx context.Context, options Options, endpoint *transport.Endpoint, outputDirectory string) error {
	members, err := options.normalize()
	if err != nil {
		return err
	}
	selfIndex := slices.Index(members, options.Name)
	if selfIndex < 0 {
		return fmt.Errorf("node %q is not one of the store nodes %v", options.Name, members)
	}
	conn, err := endpoint.Connect(ctx, options.Nodes[selfIndex], nil)
	if err != nil {
		return fmt.Errorf("the node must be running: %w", err)
	}
	defer conn.Close(nil)
	if _, err := conn.Call(ctx, protocol.KindCheckpoint, nil); err != nil {
		return fmt.Errorf("create a checkpoint: %w", err)
	}
	checkpoint := filepath.Join(options.DataDirectory, checkpointName)
	err = copyDatabase(options.FileSystem, checkpoint, outputDirectory, func(directory string) error {
		if err := verifyDatabase(options, members, directory); err != nil {
			return err
		}
		return writeChecksums(options.FileSystem, directory)
	})
	return errors.Join(err, options.FileSystem.RemoveAll(checkpoint))
}

// Restore copies a backup of the node into its data directory, which must hold no database.
// The node must be stopped. Its next start copies everything newer from the peers.
func Restore(options Options, backupDirectory string) error {
	members, err := options.normalize()
	if err != nil {
		return err
	}
	return copyDatabase(options.FileSystem, backupDirectory, options.getDatabasePath(), func(directory string) error {
		if err := consumeChecksums(options.FileSystem, directory); err != nil {
			return err
		}
		if err := verifyDatabase(options, members, directory); err != nil {
			return err
		}
		return updateDatabase(options, directory, func(storage acceptor.Storage) error {
			return acceptor.MarkRestored(storage, options.Name, members, uint64(time.Now().UnixMilli()))
		})
	})
}

// copyDatabase creates target only if the whole copy is durable and finishCopy has accepted it.
func copyDatabase(fileSystem vfs.FS, source, target string, finishCopy func(directory string) error) error {
	target = filepath.Clean(target)
	if _, err := fileSystem.Stat(target); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s already exists; move it away first", target), err)
	}
	if description, err := pebble.Peek(source, fileSystem); err != nil || !description.Exists {
		return errors.Join(fmt.Errorf("%s holds no store database", source), err)
	}
	partial := target + ".partial"
	if err := fileSystem.RemoveAll(partial); err != nil {
		return err
	}
	// Nobody but the owner may read the packets in the copy.
	err := fileSystem.MkdirAll(partial, 0o700)
	if err == nil {
		_, err = vfs.Clone(fileSystem, fileSystem, source, partial, vfs.CloneSync)
	}
	if err == nil {
		err = finishCopy(partial)
	}
	if err == nil {
		err = syncDirectory(fileSystem, partial)
	}
	if err == nil {
		err = fileSystem.Rename(partial, target)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("copy %s: %w", source, err), fileSystem.RemoveAll(partial))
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

// verifyDatabase reads every block, which checks its checksum.
func verifyDatabase(options Options, members []string, directory string) error {
	database, err := openDatabase(options, directory, readOnly)
	if err != nil {
		return err
	}
	if err = database.pebble.CheckLevels(nil); err == nil {
		err = acceptor.Verify(database, options.Name, members)
	}
	return errors.Join(err, database.close())
}

// createCheckpoint replaces the checkpoint directory with hard links to the current state.
func (s *Server) createCheckpoint() error {
	if err := s.CheckReady(); err != nil {
		return err
	}
	checkpoint := filepath.Join(s.options.DataDirectory, checkpointName)
	if err := s.options.FileSystem.RemoveAll(checkpoint); err != nil {
		return err
	}
	s.database.commit()
	return s.database.pebble.Checkpoint(checkpoint, pebble.WithFlushedWAL())
}
