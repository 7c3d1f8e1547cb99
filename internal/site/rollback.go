package site

import (
	"context"
	"errors"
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

// mergeStoredSettings merges the store's copy of the settings with s.settings. A copy from before a restore that this
// process has seen is older at any revision: the revisions fork if data_dir has also gone back.
func (s *site) mergeStoredSettings(stored control.Settings) control.Settings {
	local := s.settings
	if s.isDiskCompared && stored.StoreRestoreID < local.StoreRestoreID {
		local.Revision = max(local.Revision, stored.Revision+1)
		if stored.Published.Number >= local.Published.Number { // Its packets were sent, and the roster has its number.
			local.Published = stored.Published
		}
	}
	return control.MergeSettings(stored, local)
}

// checkDiskHistory pauses the site in merged if data_dir is known to be old, and the store
// has been restored since the site last wrote to it. stored is the store's copy of the settings.
func (s *site) checkDiskHistory(ctx context.Context, stored, merged *control.Settings) error {
	if s.isDiskCompared {
		return nil
	}
	isRestored, markerErr := durable.FileExists(s.getRestoreMarkerPath())
	witnessedRevision, revisionErr := s.readWitnessedRevision()
	if err := errors.Join(markerErr, revisionErr); err != nil {
		return err
	}
	// Neither copy has a revision that data_dir once had, which needs no record of a restore.
	isRevisionLost := witnessedRevision > merged.Revision && merged.Published.Number > 0
	// An old disk can have the higher revision although another disk has written to the restored store.
	restoreID := min(stored.StoreRestoreID, merged.StoreRestoreID)
	isDiskOld := isRestored || s.settings.Revision < stored.Revision || restoreID != stored.StoreRestoreID || s.ledger.LacksStoredSpending()
	if !isDiskOld && !isRevisionLost {
		return nil
	}
	record, err := callStore[wire.SiteRecord](ctx, s.streams, storeCallTimeout, wire.KindReadRegistration, nil)
	if err != nil || !isRevisionLost && (record.StoreRestoreID <= restoreID || merged.Published.Number == 0 && !isRestored) {
		return err
	}
	s.logger.Error(control.ErrHistoryInDoubt.Error())
	merged.IsHistoryInDoubt, merged.StoreRestoreID = true, record.StoreRestoreID
	s.pause.applyTo(merged)
	return nil
}

func (s *site) getRevisionPath() string {
	return filepath.Join(s.cfg.CredentialsDir, datadir.RevisionFileName)
}

// readWitnessedRevision returns 0 if credentials_dir has no intact copy of the revision.
func (s *site) readWitnessedRevision() (uint64, error) {
	if s.cfg.CredentialsDir == "" {
		return 0, nil
	}
	revision, err := datadir.ReadStateFile[uint64](s.getRevisionPath())
	if durable.IsSystemError(err) {
		return 0, err
	}
	return revision, nil
}

// witnessRevision copies the revision to credentials_dir, after the store and data_dir have it. A read-only directory only lacks that copy.
func (s *site) witnessRevision() {
	if !s.witness.exists {
		return
	}
	if err := datadir.UpdateStateFile(s.getRevisionPath(), s.settings.Revision); err != nil {
		s.logger.Warn("credentials_dir does not record the revision of the settings", "error", err)
	}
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
