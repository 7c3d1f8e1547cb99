package site

import (
	"context"
	"errors"
	"time"
)

// blockedDiskTimeout exceeds diskTimeout, because a sync can wait for the write of a whole evidence version.
const blockedDiskTimeout = 2 * diskTimeout

// isOutdated reports whether cache sends packets that a saved withdrawal, floor or noise setting rules out.
// That lasts for the rebuild, and the officer's command returns only afterwards.
func (s *site) isOutdated(cache *replyCache) bool {
	settings := s.view.Load().settings
	return cache != nil && settings != nil && !cache.isPaused && cache.version.Head.Rules != settings.ComputeRules(s.cfg)
}

// watchOutdatedVersion stops the answers from an outdated version if the disk is blocked, so that its rebuild cannot end.
func (s *site) watchOutdatedVersion(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.streams.endpoint.AlignDelay(healthInterval)):
		}
		cache := s.current.Load()
		if !s.isOutdated(cache) {
			continue
		}
		err := s.startTask("sync data_dir", blockedDiskTimeout, func() error { return s.syncPath(s.cfg.DataDir) })()
		s.servingMutex.Lock()
		if errors.Is(err, context.DeadlineExceeded) && s.current.CompareAndSwap(cache, nil) {
			s.logger.Error("the site stops answering, because it cannot apply the officer's settings", "error", err)
			s.streams.setAttachRequest(nil)
		}
		s.servingMutex.Unlock()
	}
}
