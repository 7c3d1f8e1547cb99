package site

import (
	"context"
	"errors"
	"slices"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/versions"
)

const rebuildLogName = "rebuilds"

func (s *site) newRebuildRegister(name string) *sealedRegister[versions.RebuildLog] {
	return &sealedRegister[versions.RebuildLog]{s.streams, name, uploadTimeout, s.settingsRegister.aead, settingsSizeStep}
}

// saveRebuildLog copies the log of s.loaded to the store. It precedes the version's publication,
// and every reconciliation repeats it, because a restore of the store can lose the copy.
func (s *site) saveRebuildLog(ctx context.Context) error {
	head := s.loaded.Head
	log, pages := head.RebuildLog, head.EarlierRebuildLogs
	if len(log.Rebuilds) == 0 {
		s.backupWarnings.Store(nil)
		return nil
	}
	log.EarlierPageCount = len(pages)
	err := s.saveRebuildPage(ctx, rebuildLogName, log, pages)
	if err == nil {
		warnings := head.ListBackupWarnings()
		if previous := s.backupWarnings.Swap(&warnings); len(warnings) > 0 && (previous == nil || !slices.Equal(*previous, warnings)) {
			s.logger.Warn("the site needs a new backup", "warnings", warnings)
		}
	}
	return err
}

// saveRebuildPage writes earlierPages and then page, unless the register name already holds page.
func (s *site) saveRebuildPage(ctx context.Context, name string, page versions.RebuildLog, earlierPages []versions.RebuildLog) error {
	register := s.newRebuildRegister(name)
	stored, version, err := register.Load(ctx)
	if err != nil || stored.Equal(page) {
		return err
	}
	for index, earlier := range earlierPages {
		if err := s.saveRebuildPage(ctx, wire.FormatEarlierRebuildLogName(index), earlier, nil); err != nil {
			return err
		}
	}
	_, err = register.CompareAndSwap(ctx, version, page)
	return err
}

// loadRebuildLog returns the entries of every page in the store.
func (s *site) loadRebuildLog(ctx context.Context) (versions.RebuildLog, error) {
	log, _, err := s.newRebuildRegister(rebuildLogName).Load(ctx)
	for index := log.EarlierPageCount - 1; index >= 0 && err == nil; index-- {
		var page versions.RebuildLog
		page, _, err = s.newRebuildRegister(wire.FormatEarlierRebuildLogName(index)).Load(ctx)
		log.PrependPage(page)
	}
	return log, err
}

// reproducePublished brings a disk that lacks only rebuilds up to the published version.
func (s *site) reproducePublished(ctx context.Context) error {
	if s.loaded == nil || s.loaded.Head.IsDescendantOf(s.settings.Published) || s.loaded.Head.GetName() == s.outdatedVersion {
		return nil
	}
	log, err := s.loadRebuildLog(ctx)
	if err == nil {
		log, err = s.versions.SelectRebuildLog(log, s.settings.Published)
	}
	for err == nil && !s.loaded.Head.IsDescendantOf(s.settings.Published) {
		var reproduced *versions.Loaded
		if reproduced, err = s.versions.RepeatRebuild(ctx, s.loaded, &log, s.definitions.Load(), s.streams.newDefinitionReader(ctx)); err == nil {
			s.loaded = reproduced
			s.logger.Info("repeated a rebuild that this disk lacked", "evidence_version", reproduced.Number())
		}
	}
	if errors.Is(err, versions.ErrNotReproducible) || errors.Is(err, disclosure.ErrUnknownTherapies) {
		s.outdatedVersion = s.loaded.Head.GetName()
		return nil
	}
	return err
}
