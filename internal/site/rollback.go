package site

import (
	"context"
	"path/filepath"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
)

// The store repairs an old disk, and the disk repairs a restored store. If both have gone back,
// no copy has the later spending, withdrawals and imports, and only the officer can replace them.

func (s *site) getRestoreMarkerPath() string {
	return filepath.Join(s.cfg.DataDir, datadir.RestoredFileName)
}

// checkDiskHistory pauses the site in merged if data_dir is known to be old, and the store
// has been restored since the site last wrote to it. stored is the store's copy of the settings.
func (s *site) checkDiskHistory(ctx context.Context, stored, merged *control.Settings) error {
	if s.isDiskCompared {
		return nil
	}
	isRestored, err := durable.FileExists(s.getRestoreMarkerPath())
	// An old disk can have the higher revision although another disk has written to the restored store.
	restoreID := min(stored.StoreRestoreID, merged.StoreRestoreID)
	if err != nil || !isRestored && s.settings.Revision >= stored.Revision && restoreID == stored.StoreRestoreID {
		return err
	}
	record, err := callStore[wire.SiteRecord](ctx, s.streams, storeCallTimeout, wire.KindReadRegistration, nil)
	if err != nil || record.StoreRestoreID <= restoreID || merged.Published.Number == 0 && !isRestored {
		return err
	}
	s.logger.Error(control.ErrHistoryInDoubt.Error())
	merged.IsHistoryInDoubt, merged.StoreRestoreID = true, record.StoreRestoreID
	s.pause.applyTo(merged)
	return nil
}

// endDiskCheck follows the first write of the settings to both the store and data_dir.
func (s *site) endDiskCheck() error {
	if s.isDiskCompared {
		return nil
	}
	isRestored, err := durable.FileExists(s.getRestoreMarkerPath())
	if isRestored {
		err = durable.RemoveMarker(s.getRestoreMarkerPath())
	}
	s.isDiskCompared = err == nil
	return err
}
