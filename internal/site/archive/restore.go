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
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/encryption"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
)

const restoreDirectoryName = "restoring"

var errOtherLabel = errors.New("the archive is no backup of this site")

// RestoreReport is the result of Restore.
type RestoreReport struct {
	EvidenceVersion uint64
	// ReplacedDirectory holds the previous content of data_dir, and is "" if there was none.
	ReplacedDirectory string
	// Warnings say where the configuration's policy is weaker than the backup's.
	Warnings []string
}

// Restore fills the stopped site's data_dir from a backup. It deletes nothing, and keeps a pause,
// later settings, and the stricter of the backup's and the configuration's policy.
func Restore(ctx context.Context, cfg *config.Site, path string) (report RestoreReport, err error) {
	err = durable.ReadChecked(path, func(file *durable.CheckedFile) error {
		archive, err := openArchive(cfg, file)
		if err != nil {
			return fmt.Errorf("open the backup %s: %w", path, err)
		}
		report, err = restoreArchive(ctx, cfg, archive, path)
		return err
	})
	return report, err
}

func restoreArchive(ctx context.Context, cfg *config.Site, archive fs.FS, path string) (report RestoreReport, err error) {
	nodeLock, err := node.LockDirectory(cfg.DataDir, node.LockFileName)
	if err != nil {
		return report, fmt.Errorf("stop the site before a restore: %w", err)
	}
	defer nodeLock.Close()
	commandLock, err := versions.LockCommands(ctx, cfg)
	if err != nil {
		return report, err
	}
	defer commandLock.Close()
	importLock, err := versions.LockImports(ctx, cfg)
	if err != nil {
		return report, err
	}
	defer importLock.Close()

	staging := filepath.Join(cfg.DataDir, restoreDirectoryName)
	defer os.RemoveAll(staging)
	if err := extractArchive(archive, staging); err != nil {
		return report, fmt.Errorf("extract the backup %s: %w", path, err)
	}
	stagingConfig := *cfg
	stagingConfig.DataDir = staging
	if report.EvidenceVersion, err = checkDataDirectory(&stagingConfig); err != nil {
		return report, fmt.Errorf("check the backup %s: %w", path, err)
	}
	if report.Warnings, err = restoreSettings(cfg, &stagingConfig); err != nil {
		return report, err
	}
	if err := recordRestore(staging); err != nil {
		return report, err
	}
	if err := durable.CreateMarker(filepath.Join(cfg.DataDir, datadir.RestoredFileName)); err != nil {
		return report, err
	}
	if report.ReplacedDirectory, err = os.MkdirTemp(cfg.DataDir, datadir.ReplacedDirectoryPrefix); err != nil {
		return report, err
	}
	if err := moveEntries(slices.Backward(backupEntries[1:]), cfg.DataDir, report.ReplacedDirectory); err != nil {
		return report, err
	}
	if os.Remove(report.ReplacedDirectory) == nil { // it was empty
		report.ReplacedDirectory = ""
	}
	return report, moveEntries(slices.All(backupEntries), staging, cfg.DataDir)
}

func openArchive(cfg *config.Site, file *durable.CheckedFile) (*zip.Reader, error) {
	prefix, err := io.ReadAll(io.NewSectionReader(file, 0, int64(encryption.PrefixSize)))
	if err != nil {
		return nil, err
	}
	content, version := io.NewSectionReader(file, 0, file.Size()), plaintextBackupVersion
	if encryption.IsEncrypted(prefix) {
		key, err := deriveBackupKey(cfg)
		if err != nil {
			return nil, err
		}
		if content, err = encryption.NewReaderAt(file, file.Size(), key); err != nil {
			return nil, fmt.Errorf("it is damaged, or secret_file %s is not the original: %w", cfg.SecretFile, err)
		}
		version = backupVersion
	}
	archive, err := zip.NewReader(content, content.Size())
	if err != nil {
		return nil, err
	}
	if expected := fmt.Sprintf(backupCommentFormat, version, cfg.Name); archive.Comment != expected {
		return nil, fmt.Errorf("%w: it is labelled %q, expected %q", errOtherLabel, archive.Comment, expected)
	}
	return archive, nil
}

// restoreSettings merges the settings of data_dir into those of the extracted backup.
func restoreSettings(cfg, stagingConfig *config.Site) (warnings []string, err error) {
	original, err := control.ReadLocalSettings(stagingConfig)
	if err != nil {
		return nil, err
	}
	settings, err := versions.ReadSettings(stagingConfig)
	if err != nil {
		return nil, err
	}
	// A damaged data_dir is a reason for a restore, and no obstacle to it.
	replaced, err := control.ReadLocalSettings(cfg)
	if err == nil {
		settings = control.MergeSettings(settings, replaced)
	}
	// In the first release only node.toml held budget_limit. A file with EnrolledAt has replaced that one.
	if original.Retained.Floor == 0 && replaced.Retained.Floor == 0 && cfg.EnrolledAt != nil && settings.GetBudgetLimit(cfg) == nil {
		return nil, fmt.Errorf("the backup is from a release that did not record budget_limit, and the configuration is newer; "+
			"set budget_limit to the site's earlier limit, or to the default of %d points, and restore again", settings.ComputeLimits(cfg).SitePoints)
	}
	return settings.ListPolicyWarnings(cfg), datadir.WriteStateFile(filepath.Join(stagingConfig.DataDir, datadir.SettingsFileName), settings)
}

// recordRestore makes the audit export show a gap, even if the store is restored to the same epoch.
func recordRestore(dataDirectory string) error {
	auditLog, err := audit.OpenLog(filepath.Join(dataDirectory, datadir.AuditDirectoryName))
	if err != nil {
		return err
	}
	auditLog.RecordRestore(time.Now(), control.GetActor())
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
