package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/encryption"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/segment"
	"tolvera.example/oncopool/internal/site/versions"
)

// ErrOutdatedDisk reports a data_dir whose backup would not restore the site.
var ErrOutdatedDisk = errors.New("data_dir is outdated, so no backup was written")

// checkCurrent compares data_dir with its copy of the store's settings. That copy rolls back with the
// disk of a stopped site, so it also compares data_dir with the result of readStored, which may be nil, and with the backup that path holds.
func checkCurrent(ctx context.Context, cfg *config.Site, path string, readStored versions.SettingsReader) error {
	versionStore, err := versions.NewStore(cfg, nil)
	if err != nil {
		return err
	}
	head, headErr := versionStore.ReadHead()
	settings, settingsErr := control.ReadLocalSettings(cfg)
	if err := errors.Join(headErr, settingsErr); err != nil {
		return err
	}
	if !head.IsDescendantOf(settings.Published) {
		return fmt.Errorf("%w: %w; %s", ErrOutdatedDisk, versions.DescribeLostVersion(&head, settings.Published), versions.HistoryLostAdvice)
	}
	if err := head.CheckImported(&settings); err != nil {
		return fmt.Errorf("%w: %w; repeat that import, or restore a later backup", ErrOutdatedDisk, err)
	}
	if exists, err := durable.FileExists(path); !exists {
		return err
	}
	return durable.ReadChecked(path, func(file *durable.CheckedFile) error {
		archive, err := openArchive(cfg, file)
		switch {
		case durable.IsSystemError(err):
			return err
		case errors.Is(err, encryption.ErrWrongKey), errors.Is(err, errOtherLabel):
			return fmt.Errorf("%s was not replaced, because this site cannot tell what it holds; back up to another file: %w", path, err)
		case err != nil:
			return nil //nolint:nilerr // It is no archive, or nothing of it can be restored.
		}
		disk := diskState{cfg, versionStore, head, settings}
		return disk.compareArchive(ctx, archive, path, readStored)
	})
}

// diskState is what checkCurrent has read of data_dir.
type diskState struct {
	cfg      *config.Site
	versions *versions.Store
	head     versions.Head
	settings control.Settings
}

// compareArchive refuses to replace archive, the backup at path, if it holds anything that data_dir has lost.
func (d *diskState) compareArchive(ctx context.Context, archive fs.FS, path string, readStored versions.SettingsReader) error {
	head, settings := &d.head, d.settings
	earlierHead, headErr := readArchivedState[versions.Head](archive, datadir.HeadFileName)
	earlierSettings, settingsErr := readArchivedState[control.Settings](archive, datadir.SettingsFileName)
	published := earlierSettings.Published
	isNewer := earlierHead.GetName().Number > head.GetName().Number || published.Number >= settings.Published.Number && !head.IsDescendantOf(published)
	isNewer = isNewer || earlierHead.GetName().Number == head.GetName().Number && !head.IsDescendantOf(earlierHead.GetLastImport())
	if headErr == nil && settingsErr == nil && isNewer {
		return fmt.Errorf("%w: %s holds evidence version %d, and version %d on this disk was not built on it; restore that file, or back up to another one",
			ErrOutdatedDisk, path, earlierHead.GetName().Number, head.GetName().Number)
	}
	// A head that this disk has published, or that the backup has too, needs no comparison with the store.
	if name := head.GetName(); readStored != nil && name != settings.Published && name != earlierHead.GetName() {
		stored, err := readStored(ctx)
		if err != nil {
			return fmt.Errorf("%s was not replaced, because only the store can confirm that evidence version %d is built on the published one; "+
				"back up to another file, or repeat the command when the site has reached the store: %w", path, name.Number, err)
		}
		if err := head.CheckStoredSettings(stored, settings); err != nil {
			return fmt.Errorf("%w: %w, after a restore of %s", ErrOutdatedDisk, err, path)
		}
	}
	if lostPath, err := d.versions.FindLostFile(head, archive); err != nil {
		return err
	} else if lostPath != "" {
		return fmt.Errorf("%w: %s is absent or damaged, and %s holds an intact copy; keep that backup, and back up to another file", ErrOutdatedDisk, lostPath, path)
	}
	return checkLogs(d.cfg, archive, path)
}

// checkLogs refuses to replace archive, the backup at path, if it holds audit rows that data_dir has lost.
func checkLogs(cfg *config.Site, archive fs.FS, path string) error {
	for _, name := range []string{datadir.LedgerDirectoryName, datadir.AuditDirectoryName} {
		earlier, err := fs.Sub(archive, name)
		if err != nil {
			return err
		}
		lostPath, err := segment.FindLostSegment(filepath.Join(cfg.DataDir, name), earlier, name == datadir.AuditDirectoryName)
		if err != nil {
			return err
		} else if lostPath != "" {
			return fmt.Errorf("%w: %s holds audit rows that %s lacks, as after a rollback or damage of the disk; keep that backup, and back up to another file",
				ErrOutdatedDisk, path, lostPath)
		}
	}
	return nil
}

func readArchivedState[Value any](archive fs.FS, name string) (value Value, err error) {
	data, err := fs.ReadFile(archive, name)
	if err != nil {
		return value, err
	}
	return datadir.UnmarshalStateFile[Value](data)
}
