// Package unattended fetches, imports and backs up a site's export without an operator, and records the result.
package unattended

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/mcode"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
)

var (
	errSource  = errors.New("the source delivered no complete export")
	errRefused = errors.New("the export is refused")
	errBackup  = errors.New("the export was imported, but the backup failed")
)

// Report is the result of RefreshSite.
type Report struct {
	control.RefreshRecord
	// Import is nil if no version was built.
	Import     *versions.ImportReport `json:"import,omitempty"`
	BackupFile string                 `json:"backup_file,omitempty"`
}

// refreshJob is one run of RefreshSite.
type refreshJob struct {
	cfg        *config.Site
	settings   *config.Refresh
	configured *definition.Definition
	options    versions.ImportOptions
	report     Report
}

// RefreshSite imports the export that the config.Refresh file at settingsPath describes, and then backs up the site.
// It sets the path, format and mapping of options. The report is never nil. A dry run only extends the mapping file.
// Any other run is assumed to be logged, so its report and error name no patient and quote nothing from the export.
func RefreshSite(ctx context.Context, cfg *config.Site, settingsPath string, configured *definition.Definition, options versions.ImportOptions) (*Report, error) {
	job := &refreshJob{cfg: cfg, configured: configured, options: options}
	report := &job.report
	report.StartedAt = time.Now()
	lock, err := node.LockDirectory(cfg.DataDir, datadir.RefreshLockFileName)
	if err != nil {
		return report, report.setResult(fmt.Errorf("acquire the refresh lock: %w", err))
	}
	defer lock.Close()
	if options.IsDryRun {
		return report, report.setResult(job.runSteps(ctx, settingsPath))
	}
	previous, _ := datadir.ReadStateFile[state](getStatePath(cfg)) // A damaged file is replaced.
	if err := datadir.WriteStateFile(getStatePath(cfg), state{previous.getLastRefresh(), report.StartedAt}); err != nil {
		return report, report.setResult(err)
	}
	err = report.redactDetails(report.setResult(job.runSteps(ctx, settingsPath)))
	return report, errors.Join(err, datadir.WriteStateFile(getStatePath(cfg), state{Last: report.RefreshRecord}))
}

// setResult classifies err, and returns it.
func (r *Report) setResult(err error) error {
	switch {
	case err == nil:
		r.Result = control.RefreshSucceeded
		return nil
	case errors.Is(err, errSource):
		r.Result = control.RefreshSourceFailed
	case errors.Is(err, errBackup):
		r.Result = control.RefreshBackupFailed
	case versions.IsRefusal(err), errors.Is(err, errRefused):
		r.Result = control.RefreshRefused
	default:
		r.Result = control.RefreshFailed
	}
	r.Error = err.Error()
	return err
}

func (j *refreshJob) runSteps(ctx context.Context, settingsPath string) (err error) {
	j.settings, err = config.LoadRefresh(settingsPath)
	if err != nil {
		return err
	}
	err = j.importExport(ctx)
	if j.report.Import == nil || !j.report.Import.IsStored {
		return err
	}
	var backupErr error
	j.report.BackupFile, backupErr = archive.RotateBackups(ctx, j.cfg, j.settings.BackupDir, j.settings.KeptBackupCount, j.options.ReadStoredSettings)
	if backupErr != nil {
		return errors.Join(err, fmt.Errorf("%w: %w", errBackup, backupErr))
	}
	return err
}

func (j *refreshJob) importExport(ctx context.Context) (err error) {
	directory := getExportDirectory(j.cfg)
	if err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	options := j.options
	options.Reader.MappingFile, err = j.selectMappingFile()
	if err != nil {
		return err
	}
	source, err := fetchExport(ctx, j.settings, directory, filepath.Join(j.cfg.DataDir, datadir.RefreshStatusURLFileName))
	if _, isPartialRequest := errors.AsType[*mcode.IncompleteError](err); isPartialRequest {
		return fmt.Errorf("%w: fhir.export_url: %w", errRefused, err)
	} else if err != nil {
		return fmt.Errorf("%w: %w", errSource, err)
	}
	options.Path, options.Reader.Format, options.IsUnattended = source.path, j.settings.Format, true
	isRead := false
	options.OnExportRead = func(result *importer.Result, active *definition.Definition) error {
		isRead = true
		if err := source.checkUnmodified(); err != nil {
			return fmt.Errorf("%w: %w", errSource, err)
		}
		// An unanswered entry of [columns] would refuse the later, intact exports too.
		entries := slices.DeleteFunc(slices.Clone(result.ReviewEntries), func(entry review.Entry) bool { return entry.Table == "columns" })
		j.report.ReviewItemCount = len(entries)
		_, err := mapping.UpdateReviewFile(j.settings.MappingFile, entries, active)
		if cutoffErr := result.CheckCutoff(); err == nil && cutoffErr != nil {
			return fmt.Errorf("%w: %w", errRefused, cutoffErr)
		}
		return err
	}
	j.report.Import, err = versions.Import(ctx, j.cfg, j.configured, options)
	if !isRead { // A file that is rewritten can look invalid.
		if sourceErr := source.checkUnmodified(); sourceErr != nil {
			return fmt.Errorf("%w: %w", errSource, sourceErr)
		}
	}
	return err
}

// selectMappingFile returns the path of mapping_file, or "" if neither that exists nor the last import had a mapping.
// Without its mapping an export is read differently, and can change too few patients for the import's checks.
func (j *refreshJob) selectMappingFile() (string, error) {
	path := j.settings.MappingFile
	_, err := os.Stat(path)
	isAbsent := errors.Is(err, fs.ErrNotExist)
	if !isAbsent && !mapping.IsUnansweredReviewFile(path) {
		return path, nil
	}
	store, err := versions.NewStore(j.cfg, nil)
	if err != nil {
		return "", err
	}
	head, _ := store.ReadHead() // versions.Import reports a damaged head.
	// A refresh creates the file also on a disk that is about to be restored, or before `site import` is given another mapping.
	isReplaced := head.HasMappingEntries || filepath.Base(head.MappingFile) != filepath.Base(path)
	if head.MappingFile != "" && (isAbsent || isReplaced) {
		return "", fmt.Errorf("the last import used the mapping %s, but mapping_file %s does not exist or has only unanswered review items. Copy that mapping there, or set mapping_file in %s; "+
			"to import without a mapping, write only the line `version = %d` into the file", head.MappingFile, path, config.RefreshFileName, mapping.FormatVersion)
	}
	if isAbsent {
		return "", nil
	}
	return path, nil
}
