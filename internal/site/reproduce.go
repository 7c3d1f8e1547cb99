package site

import (
	"bytes"
	"context"
	"errors"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/versions"
)

func (s *site) newRebuildRegister() *sealedRegister[versions.RebuildLog] {
	return &sealedRegister[versions.RebuildLog]{s.streams, "rebuilds", uploadTimeout, s.settingsRegister.aead, settingsSizeStep}
}

// saveRebuildLog copies the log of s.loaded to the store. It precedes the version's publication,
// and every reconciliation repeats it, because a restore of the store can lose the copy.
func (s *site) saveRebuildLog(ctx context.Context) error {
	log, register := s.loaded.Head.RebuildLog, s.newRebuildRegister()
	if len(log.Rebuilds) == 0 {
		return nil
	}
	stored, version, err := register.Load(ctx)
	if err == nil && !bytes.Equal(wire.Marshal(stored.Rebuilds), wire.Marshal(log.Rebuilds)) {
		_, err = register.CompareAndSwap(ctx, version, log)
	}
	return err
}

// reproducePublished brings a disk that lacks only rebuilds up to the published version.
func (s *site) reproducePublished(ctx context.Context) error {
	if s.loaded == nil || s.loaded.Head.IsDescendantOf(s.settings.Published) || s.loaded.Head.GetName() == s.outdatedVersion {
		return nil
	}
	log, _, err := s.newRebuildRegister().Load(ctx)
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
