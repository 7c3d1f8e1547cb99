package versions

import (
	"context"
	"errors"
	"fmt"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/control"
)

// ErrBehindStore reports a data_dir that was restored or rolled back, and whose site has not read the store since.
var ErrBehindStore = errors.New("start the site, so that it repeats the withdrawals and other changes that this disk lacks, and then import again")

// SettingsReader returns the store's copy of the site's settings.
type SettingsReader func(context.Context) (control.Settings, error)

// CheckStoredSettings returns ErrBehindStore if stored names a published version that neither local nor the lineage has.
func (h *Head) CheckStoredSettings(stored, local control.Settings) error {
	if published := control.MergeSettings(stored, local).Published; published != local.Published && !h.IsDescendantOf(published) {
		return fmt.Errorf("%w; %w", DescribeLostVersion(h, published), ErrBehindStore)
	}
	return nil
}

// checkImportParent keeps an import from taking the number of a published rebuild, which the site could then not repeat.
// An import must work without the store, so it passes if readStored fails. openPrevious handles a lost head.
func (v *Store) checkImportParent(ctx context.Context, local control.Settings, readStored SettingsReader) error {
	if head, err := v.ReadHead(); err == nil && head.GetName().Number > 0 && readStored != nil {
		if stored, err := readStored(ctx); err == nil {
			return head.CheckStoredSettings(stored, local)
		}
	}
	return nil
}

// ReadSettings returns the copy of the settings in data_dir, with the configuration's policy retained.
func ReadSettings(cfg *config.Site) (control.Settings, error) {
	current, err := control.ReadLocalSettings(cfg)
	isRetained := current.Retained.Floor != 0
	current.RetainPolicy(cfg)
	// Settings that retain no policy yet take the configured floor from the newest version.
	if head, headErr := (&Store{cfg: cfg}).ReadHead(); headErr == nil && !isRetained && head.Rules.Floor > current.Floor {
		current.Retained.Floor = max(current.Retained.Floor, head.Rules.Floor)
	}
	return current, err
}
