package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tolvera.example/oncopool/internal/platform/config"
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
	file, err := os.Open(path)
	if err != nil {
		return nil // path holds no backup that this site could restore.
	}
	defer file.Close()
	archive, err := openArchive(cfg, file)
	if err != nil {
		return nil // It is no backup of this site, or is damaged.
	}
	earlierHead, headErr := readArchivedState[versions.Head](archive, datadir.HeadFileName)
	earlierSettings, settingsErr := readArchivedState[control.Settings](archive, datadir.SettingsFileName)
	published := earlierSettings.Published
	isNewer := earlierHead.GetName().Number > head.GetName().Number || published.Number >= settings.Published.Number && !head.IsDescendantOf(published)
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
		if head.CheckStoredSettings(stored, settings) != nil {
			return fmt.Errorf("%w: %w; restore %s, start the site, and then import again", ErrOutdatedDisk, versions.DescribeLostVersion(&head, stored.Published), path)
		}
	}
	return checkLogs(cfg, archive, path)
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
