package site

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/datadir"
)

// A pause is confirmed only when it has a copy outside the site's host, whose directories can go back in time together.
// Without the store, the site's coordinators keep the pause's stamp, and each stream reads it before it attaches.
// A stamp above control.Settings.PauseStamp is a pause that the settings lack. See journal/pause-copies.md.

// newPauseStamp returns a stamp above that of the settings. The wall clock covers a process that has not read them.
func (s *site) newPauseStamp() int64 {
	stamp := time.Now().UnixMicro()
	if settings := s.view.Load().settings; settings != nil {
		stamp = max(stamp, settings.PauseStamp+1)
	}
	return s.pause.raiseStamp(stamp)
}

// readRecordedStamp returns the stamp that recordPauseStamp wrote, or 0. An unreadable file can only make an ended pause return.
func readRecordedStamp(cfg *config.Site) int64 {
	stamp, _ := datadir.ReadStateFile[int64](filepath.Join(cfg.DataDir, datadir.PauseStampFileName))
	return stamp
}

// recordPauseStamp makes later processes ignore the coordinators' copies up to stamp. The marker or the settings in data_dir must have that pause.
func (s *site) recordPauseStamp(stamp int64) {
	if stamp <= readRecordedStamp(s.cfg) {
		return
	}
	if err := datadir.WriteStateFile(filepath.Join(s.cfg.DataDir, datadir.PauseStampFileName), stamp); err != nil {
		s.logger.Warn("data_dir does not record the stamp of the pause, so the pause can return after a downgrade", "error", err)
	}
}

// receivePauseStamp takes a coordinator's stamp, or 0 after a change of the settings. If the settings lack its pause, the site is paused when it returns.
func (s *site) receivePauseStamp(stamp int64) {
	s.pause.relayedMutex.Lock()
	defer s.pause.relayedMutex.Unlock()
	s.pause.relayedStamp = max(s.pause.relayedStamp, stamp)
	settings := s.view.Load().settings
	if settings == nil || s.pause.relayedStamp <= max(settings.PauseStamp, s.pause.stamp.Load()) {
		return
	}
	s.logger.Warn("the site is paused, because a coordinator holds a pause that the store lacks; run `oncopool site enable` to answer again")
	s.pause.raiseStamp(s.pause.relayedStamp)
	s.pause.requestCount.Add(1)
	s.updateServedMode()
	s.requestReconcile()
}

// savePauseAtCoordinators sends stamp on every open stream, and returns nil if at least one coordinator has made it durable.
func (s *streams) savePauseAtCoordinators(ctx context.Context, stamp int64) error {
	ctx, cancel := context.WithTimeout(ctx, storeCallTimeout)
	defer cancel()
	open := s.listOpen()
	if len(open) == 0 {
		return errNoCoordinator
	}
	results := make(chan error, len(open))
	for _, opened := range open {
		go func() {
			_, err := opened.conn.Call(ctx, wire.KindSavePause, wire.Marshal(stamp))
			if err != nil {
				err = fmt.Errorf("%s: %w", opened.peer.Name, err)
			}
			results <- err
		}()
	}
	var failures []error
	for range open {
		if err := <-results; err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) < len(open) {
		return nil
	}
	return errors.Join(failures...)
}

// readPauseStamp passes the coordinator's stamp to onPauseStamp. After an error the stream must not attach.
func (s *streams) readPauseStamp(ctx context.Context, opened *stream) error {
	stamp, err := wire.Call[int64](ctx, opened.conn, wire.KindReadPause, nil)
	if _, isRemote := errors.AsType[*transport.RemoteError](err); isRemote { // Only a coordinator of network version 4 fails the call, and it holds no pause.
		return nil
	} else if err == nil {
		s.onPauseStamp(stamp)
	}
	return err
}
