// Package archive backs up and restores a site's data_dir, and exports its audit log.
package archive

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/node"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/segment"
	"tolvera.example/oncopool/internal/site/versions"
)

const (
	// A backup is a ZIP archive whose comment is this prefix and the site's name.
	backupCommentPrefix  = "oncopool site backup 1 "
	restoreDirectoryName = "restoring"
)

// backupEntries are the entries of data_dir that a backup holds. The head is
// last, because moving it into place commits a restore.
var backupEntries = []string{datadir.EvidenceDirectoryName, datadir.LedgerDirectoryName, datadir.AuditDirectoryName, datadir.SettingsFileName, datadir.HeadFileName}

// Backup writes the site's evidence versions, ledger, audit log and settings to
// path, and returns the newest version's number. The site may be running.
func Backup(ctx context.Context, cfg *config.Site, path string) (uint64, error) {
	lock, err := versions.LockImports(ctx, cfg)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	number, err := checkDataDirectory(cfg, cfg.DataDir)
	if err != nil {
		return 0, err
	}
	if _, err := control.SendCommand(ctx, cfg, control.Command{IsReadOnly: true}); err != nil && !errors.Is(err, control.ErrNotRunning) {
		return 0, err
	}
	if err := durable.WriteStream(path, func(output io.Writer) error { return writeArchive(ctx, cfg, output) }); err != nil {
		return 0, err
	}
	return number, nil
}

func writeArchive(ctx context.Context, cfg *config.Site, output io.Writer) error {
	archive := zip.NewWriter(output)
	err := fs.WalkDir(os.DirFS(cfg.DataDir), ".", func(name string, entry fs.DirEntry, err error) error {
		topName, _, _ := strings.Cut(name, "/")
		if name != "." && !slices.Contains(backupEntries, topName) {
			return nil
		}
		if err != nil || entry.IsDir() {
			return err
		}
		return errors.Join(addToArchive(archive, cfg.DataDir, name), ctx.Err())
	})
	return errors.Join(err, archive.SetComment(backupCommentPrefix+cfg.Name), archive.Close())
}

func addToArchive(archive *zip.Writer, dataDirectory, name string) error {
	file, err := os.Open(filepath.Join(dataDirectory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	input, _, err := segment.NewSnapshot(file) // the running site writes to its newest segments
	if err != nil {
		return err
	}
	output, err := archive.Create(name)
	if err == nil {
		_, err = io.Copy(output, input)
	}
	return err
}

// checkDataDirectory returns the number of the newest version in directory, if
// that version is intact and was built with the site's secret.
func checkDataDirectory(cfg *config.Site, directory string) (uint64, error) {
	relocated := *cfg
	relocated.DataDir = directory
	versionStore, err := versions.NewStore(&relocated, nil)
	if err != nil {
		return 0, err
	}
	version, err := versionStore.OpenNewest()
	if err != nil {
		return 0, err
	}
	return version.Number(), nil
}

// Restore fills the stopped site's data_dir from a backup. It deletes nothing:
// what data_dir held moves to the subdirectory that it returns, or "" if nothing.
func Restore(ctx context.Context, cfg *config.Site, path string) (number uint64, replacedDirectory string, err error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return 0, "", fmt.Errorf("open the backup %s: %w", path, err)
	}
	defer archive.Close()
	if expected := backupCommentPrefix + cfg.Name; archive.Comment != expected {
		return 0, "", fmt.Errorf("%s is labelled %q, expected %q", path, archive.Comment, expected)
	}
	nodeLock, err := node.LockDirectory(cfg.DataDir, node.LockFileName)
	if err != nil {
		return 0, "", fmt.Errorf("stop the site before a restore: %w", err)
	}
	defer nodeLock.Close()
	importLock, err := versions.LockImports(ctx, cfg)
	if err != nil {
		return 0, "", err
	}
	defer importLock.Close()

	staging := filepath.Join(cfg.DataDir, restoreDirectoryName)
	defer os.RemoveAll(staging)
	if err := extractArchive(archive, staging); err != nil {
		return 0, "", fmt.Errorf("extract the backup %s: %w", path, err)
	}
	if number, err = checkDataDirectory(cfg, staging); err != nil {
		return 0, "", fmt.Errorf("check the backup %s: %w", path, err)
	}
	if err := recordRestore(staging); err != nil {
		return 0, "", err
	}
	if replacedDirectory, err = os.MkdirTemp(cfg.DataDir, "replaced-"); err != nil {
		return 0, "", err
	}
	if err := moveEntries(slices.Backward(backupEntries), cfg.DataDir, replacedDirectory); err != nil {
		return 0, "", err
	}
	if os.Remove(replacedDirectory) == nil { // it was empty
		replacedDirectory = ""
	}
	return number, replacedDirectory, moveEntries(slices.All(backupEntries), staging, cfg.DataDir)
}

// recordRestore makes the audit export show a gap, even if the store is restored to the same epoch.
func recordRestore(dataDirectory string) error {
	auditLog, err := audit.OpenLog(filepath.Join(dataDirectory, datadir.AuditDirectoryName))
	if err != nil {
		return err
	}
	auditLog.RecordRestore(time.Now())
	return auditLog.Close()
}

// extractArchive writes durable files that only their owner can read.
func extractArchive(archive fs.FS, directory string) error {
	if err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
		return err
	}
	if err := os.CopyFS(directory, archive); err != nil {
		return err
	}
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		mode := fs.FileMode(0o600)
		if entry.IsDir() {
			mode = 0o700
		}
		return errors.Join(os.Chmod(path, mode), durable.SyncPath(path))
	})
}

func moveEntries(names iter.Seq2[int, string], source, target string) error {
	for _, name := range names {
		if err := os.Rename(filepath.Join(source, name), filepath.Join(target, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(durable.SyncPath(target), durable.SyncPath(source))
}
