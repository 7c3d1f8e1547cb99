package versions

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
)

// ErrBehindStore reports a data_dir that was restored or rolled back, and whose site has not read the store since.
var ErrBehindStore = errors.New("start the site, so that it repeats the withdrawals and other changes that this disk lacks, and then import again")

// SettingsReader returns the store's copy of the site's settings.
type SettingsReader func(context.Context) (control.Settings, error)

// CheckStoredSettings returns ErrBehindStore if stored names a published or imported version that neither local nor the lineage has.
func (h *Head) CheckStoredSettings(stored, local control.Settings) error {
	merged := control.MergeSettings(stored, local)
	if merged.Published != local.Published && !h.IsDescendantOf(merged.Published) {
		return fmt.Errorf("%w; %w", DescribeLostVersion(h, merged.Published), ErrBehindStore)
	}
	if err := h.CheckImported(&merged); err != nil && merged.Imported != local.Imported {
		return fmt.Errorf("%w; %w", err, ErrBehindStore)
	}
	return nil
}

// CheckImported fails if the lineage lacks the last confirmed import.
func (h *Head) CheckImported(current *control.Settings) error {
	if h.IsDescendantOf(current.Imported) {
		return nil
	}
	return fmt.Errorf("this disk lacks the import of evidence version %d, so it may hold patients whom that removed", current.Imported.Number)
}

// checkImportParent keeps an import from taking the number of a published rebuild, which the site could then not repeat.
// An import must work without the store, so it passes if readStored fails, except after a restore. openPrevious handles a lost head.
// isKnownToStore says that the store has settings of the site, which must then name the import.
func (v *Store) checkImportParent(ctx context.Context, local control.Settings, readStored SettingsReader) (isKnownToStore bool, _ error) {
	head, err := v.ReadHead()
	if durable.IsSystemError(err) {
		return false, err
	} else if readStored == nil {
		return false, nil
	}
	stored, storeErr := readStored(ctx)
	if storeErr == nil {
		// A withdrawal at a paused site changes neither the published version nor the import.
		if err = head.CheckStoredSettings(stored, local); err == nil && len(control.MergeSettings(stored, local).Withdrawn) > len(local.Withdrawn) {
			err = fmt.Errorf("this disk lacks a confirmed withdrawal; %w", ErrBehindStore)
		}
		return stored.Revision > 0, err
	}
	isRestored, err := durable.FileExists(filepath.Join(v.cfg.DataDir, datadir.RestoredFileName))
	if isRestored {
		return false, fmt.Errorf("data_dir was restored, and the store is unreachable (%w); %w", storeErr, ErrBehindStore)
	}
	return false, err
}

// ReadSettings returns the copy of the settings in data_dir, with the configuration's policy retained.
func ReadSettings(cfg *config.Site) (control.Settings, error) {
	current, err := control.ReadLocalSettings(cfg)
	isRetained := current.Retained.Floor != 0
	current.RetainPolicy(cfg)
	if isRetained {
		return current, err
	}
	// Settings that retain no policy yet take the configured floor from the newest version.
	head, headErr := (&Store{cfg: cfg}).ReadHead()
	if durable.IsSystemError(headErr) {
		return current, errors.Join(err, headErr)
	} else if head.Rules.Floor > current.Floor {
		current.Retained.Floor = max(current.Retained.Floor, head.Rules.Floor)
	}
	return current, err
}
