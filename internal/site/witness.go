package site

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
)

// A pause that the store lacks is only in data_dir and credentials_dir. The witness file in credentials_dir shows that
// this directory was replaced or has gone back: it holds a count, which the site raises there first and then in the store.

// witnessInterval is the age from which a copy of credentials_dir is known to be old, also without a start in between.
const witnessInterval = time.Hour

// pauseWitness is guarded by reconcileMutex.
type pauseWitness struct {
	// isChecked is set once pauseIfStateIsLost has passed, and exists if the file is durable.
	isChecked, exists bool
	// dueUptime is when the count is next raised.
	dueUptime time.Duration
}

func (s *site) getWitnessPath() string {
	return filepath.Join(s.cfg.CredentialsDir, datadir.PauseWitnessFileName)
}

// pauseIfStateIsLost pauses a site whose directories may have held a pending pause before they were replaced. merged has the store's settings.
func (s *site) pauseIfStateIsLost(merged *control.Settings) error {
	if s.cfg.CredentialsDir == "" || s.witness.isChecked {
		return nil
	}
	content, err := os.ReadFile(s.getWitnessPath())
	isAbsent := errors.Is(err, fs.ErrNotExist)
	if err != nil && !isAbsent {
		return err
	}
	count, _ := strconv.ParseUint(string(content), 10, 64) // A new file is empty.
	isOld := max(count, s.settings.WitnessCount) < merged.WitnessCount && !s.ledger.FollowsCleanShutdown()
	s.witness.isChecked, err = true, nil
	if merged.HasPauseWitness && isAbsent || isOld {
		s.logger.Warn("the site is paused, because credentials_dir is new or has gone back, and the lost one may have held a pause; run `oncopool site enable` to answer again")
		s.pause.requestCount.Add(1)
		err = s.pause.syncMarker() // The pause must be durable before the witness is.
	}
	if err == nil && (isAbsent || !merged.HasPauseWitness) { // The settings name only a witness that is synced.
		err = durable.CreateMarker(s.getWitnessPath())
		s.witness.dueUptime = s.getUptime() + witnessInterval
	}
	if s.witness.exists = err == nil; err != nil {
		s.logger.Warn("credentials_dir cannot hold a pause", "error", err)
	}
	return nil
}

// advanceWitness raises the count if that is due. It follows the publication, so that it does not delay a start.
func (s *site) advanceWitness(ctx context.Context) error {
	if !s.witness.exists || s.getUptime() < s.witness.dueUptime {
		return nil
	}
	changed := s.settings
	changed.WitnessCount++
	if err := durable.WriteFile(s.getWitnessPath(), strconv.AppendUint(nil, changed.WitnessCount, 10), 0o600); err != nil {
		s.witness.dueUptime = s.getUptime() + witnessInterval // A read-only directory is not tried at each reconciliation.
		return err
	}
	if err := s.saveSettings(ctx, changed); err != nil {
		return err
	}
	s.witness.dueUptime = s.getUptime() + witnessInterval
	return nil
}
