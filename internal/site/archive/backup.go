// Package archive backs up and restores a site's data_dir, and exports its audit log.
package archive

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/encryption"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/segment"
	"tolvera.example/oncopool/internal/site/versions"
)

const (
	// A backup is a ZIP archive whose comment has this format, with a version and the site's name.
	// Version 2 is encrypted as a whole, and version 1 is not.
	backupCommentFormat    = "oncopool site backup %d %s"
	plaintextBackupVersion = 1
	backupVersion          = 2
)

// backupEntries are the entries of data_dir that a backup holds. The head is last, because moving it into
// place commits a restore. The pause marker is first, because a restore keeps the one that it finds.
var backupEntries = []string{
	datadir.PauseFileName, datadir.EvidenceDirectoryName, datadir.LedgerDirectoryName, datadir.CheckpointFileName,
	datadir.AuditDirectoryName, datadir.SettingsFileName, datadir.HeadFileName,
}

func deriveBackupKey(cfg *config.Site) (encryption.Key, error) {
	secret, err := cfg.ReadSecret()
	return encryption.DeriveKey(secret, "site backup"), err
}

// Backup writes the site's evidence versions, ledger, audit log and settings to path, encrypted
// with its secret, and returns the newest version's number. The site may be running.
// It refuses a data_dir that is known to be outdated. readStored, if set, runs unless a running site has read the settings.
func Backup(ctx context.Context, cfg *config.Site, path string, readStored versions.SettingsReader) (number uint64, _ error) {
	err := versions.RepeatAfterRebuild(ctx, func() error {
		return versions.RunLocked(ctx, cfg, func(snapshot *versions.HeadSnapshot) (err error) {
			number, err = writeBackup(ctx, cfg, snapshot, path, readStored)
			return err
		})
	})
	return number, err
}

func writeBackup(ctx context.Context, cfg *config.Site, snapshot *versions.HeadSnapshot, path string, readStored versions.SettingsReader) (uint64, error) {
	number, err := checkDataDirectory(cfg)
	if err != nil {
		return 0, err
	}
	status, err := control.SendCommand(ctx, cfg, control.Command{IsReadOnly: true})
	if err != nil && !errors.Is(err, control.ErrNotRunning) {
		return 0, err
	}
	if status.HasReadStore() {
		readStored = nil
	}
	if err := checkCurrent(ctx, cfg, path, readStored); err != nil {
		return 0, err
	}
	err = durable.WriteStream(path, func(output io.Writer) error {
		if err := writeEncryptedArchive(ctx, cfg, output); err != nil {
			return err
		}
		return snapshot.RunIfCurrent(ctx, func() error { return nil }) // After a rebuild the copied head and files may not match.
	})
	if err != nil {
		return 0, err
	}
	// A full or read-only data_dir must not fail its backup. The backup then seems older than it is.
	_ = os.WriteFile(filepath.Join(cfg.DataDir, datadir.LastBackupFileName), nil, 0o600)
	return number, nil
}

func writeEncryptedArchive(ctx context.Context, cfg *config.Site, output io.Writer) error {
	key, err := deriveBackupKey(cfg)
	if err != nil {
		return err
	}
	plaintext, err := encryption.NewWriter(output, key)
	if err != nil {
		return err
	}
	return errors.Join(writeArchive(ctx, cfg, plaintext), plaintext.Close())
}

// writeArchive copies a running site's records before those that they refer to: the staged
// audit frames, the audit segments, and then, in lexical order, the ledger.
func writeArchive(ctx context.Context, cfg *config.Site, output io.Writer) error {
	archive := zip.NewWriter(output)
	// The site removes the pause marker only after the settings have the pause.
	if err := addToArchive(archive, cfg.DataDir, datadir.PauseFileName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := addSettings(archive, cfg); err != nil {
		return err
	}
	const stagingName = datadir.AuditDirectoryName + "/" + audit.StagingFileName
	stagingOutput, err := archive.Create(stagingName)
	if err != nil {
		return err
	}
	if err := audit.CopyStaging(stagingOutput, filepath.Join(cfg.DataDir, stagingName)); err != nil {
		return err
	}
	err = fs.WalkDir(os.DirFS(cfg.DataDir), ".", func(name string, entry fs.DirEntry, err error) error {
		topName, _, _ := strings.Cut(name, "/")
		if name != "." && !slices.Contains(backupEntries, topName) {
			return nil
		}
		if err != nil || entry.IsDir() || slices.Contains([]string{datadir.PauseFileName, datadir.SettingsFileName, stagingName}, name) || versions.IsTemporaryFile(entry.Name()) {
			return err
		}
		return errors.Join(addToArchive(archive, cfg.DataDir, name), ctx.Err())
	})
	return errors.Join(err, archive.SetComment(fmt.Sprintf(backupCommentFormat, backupVersion, cfg.Name)), archive.Close())
}

// addSettings adds the settings with the policy of the configuration, which the site may not have read yet.
func addSettings(archive *zip.Writer, cfg *config.Site) error {
	settings, err := versions.ReadSettings(cfg)
	if err != nil {
		return err
	}
	output, err := archive.Create(datadir.SettingsFileName)
	if err == nil {
		_, err = output.Write(datadir.MarshalStateFile(settings))
	}
	return err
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

// checkDataDirectory returns the number of the newest version in data_dir, if
// that version is intact and was built with the site's secret.
func checkDataDirectory(cfg *config.Site) (uint64, error) {
	versionStore, err := versions.NewStore(cfg, nil)
	if err != nil {
		return 0, err
	}
	version, err := versionStore.OpenNewest()
	if err != nil {
		return 0, err
	}
	return version.Number(), nil
}
