package store

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tolvera.example/oncopool/internal/platform/transport"
)

const (
	// lastBackupName is an empty file in the data directory, whose modification time is the end of the latest backup.
	lastBackupName = "last-backup"
	// backupTimeLayout follows the node's name in that of a rotated backup. It sorts by time.
	backupTimeLayout = "-20060102T150405.000Z"
)

// RotateBackups is Backup into a new subdirectory of parentDirectory, whose path it returns. Once that has
// succeeded, it deletes the node's oldest backups there, so that keptCount remain. Nodes may share parentDirectory.
func RotateBackups(
	ctx context.Context, options Options, endpoint *transport.Endpoint, parentDirectory string, keptCount int, secret []byte,
) (outputDirectory string, err error) {
	if keptCount < 1 {
		return "", fmt.Errorf("the number of kept backups is %d, expected at least 1", keptCount)
	}
	if _, err := options.normalize(); err != nil {
		return "", err
	}
	if err := options.FileSystem.MkdirAll(parentDirectory, 0o700); err != nil {
		return "", err
	}
	completePaths, partialPaths, err := listRotatedBackups(options, parentDirectory)
	if err != nil {
		return "", err
	}
	if err := removeDirectories(options.FileSystem, partialPaths); err != nil {
		return "", err
	}
	outputDirectory = filepath.Join(parentDirectory, options.Name+time.Now().UTC().Format(backupTimeLayout))
	if err := Backup(ctx, options, endpoint, outputDirectory, secret); err != nil {
		return "", err
	}
	expiredCount := max(0, len(completePaths)+1-keptCount)
	return outputDirectory, removeDirectories(options.FileSystem, completePaths[:expiredCount])
}

// listRotatedBackups returns what RotateBackups has written for the node, oldest first. A killed run leaves a partial backup.
func listRotatedBackups(options Options, parentDirectory string) (completePaths, partialPaths []string, err error) {
	names, err := options.FileSystem.List(parentDirectory)
	slices.Sort(names)
	for _, name := range names {
		suffix, isOwn := strings.CutPrefix(name, options.Name)
		timestamp, isPartial := strings.CutSuffix(suffix, options.getPartialSuffix())
		switch _, parseErr := time.Parse(backupTimeLayout, timestamp); {
		case !isOwn || parseErr != nil:
		case isPartial:
			partialPaths = append(partialPaths, filepath.Join(parentDirectory, name))
		default:
			completePaths = append(completePaths, filepath.Join(parentDirectory, name))
		}
	}
	return completePaths, partialPaths, err
}

func removeDirectories(fileSystem vfs.FS, paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, fileSystem.RemoveAll(path))
	}
	return err
}

func recordBackup(options Options) error {
	file, err := options.FileSystem.Create(filepath.Join(options.DataDirectory, lastBackupName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("the backup is complete, but its time cannot be recorded: %w", err)
	}
	return file.Close()
}

func readLastBackupTime(options Options) (time.Time, error) {
	info, err := options.FileSystem.Stat(filepath.Join(options.DataDirectory, lastBackupName))
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}
