package site

import (
	"context"
	"errors"
	"time"

	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
)

const (
	// holdPollInterval is how often the site checks whether a hold of first releases can end.
	holdPollInterval = 20 * time.Millisecond
	// maxReadyHoldDuration is the time for which a query waits for a held packet.
	maxReadyHoldDuration = 2 * time.Second
)

// An import that forgets the unsent packets of the served version holds their first releases (versions.SentReleases).
// The hold ends when that import has ended and the site serves the newest version on disk, so also if the import dies.

// acceptHold serves an import's command.
func (s *site) acceptHold(ctx context.Context, command *control.Command) error {
	if versions.RunUnlessHeld(s.cfg, func() {}) {
		return errors.New("the import has not taken the hold lock")
	}
	// A reconciliation can wait for the import's lock, so the import must not wait for it without a limit.
	for deadline := time.Now().Add(maxReadyHoldDuration); !s.reconcileMutex.TryLock(); time.Sleep(holdPollInterval) {
		if time.Now().After(deadline) {
			return errors.New("a reconciliation is in progress")
		}
	}
	defer s.reconcileMutex.Unlock()
	if cache := s.current.Load(); cache == nil || cache.isPaused {
		return errors.New("the site would not publish the version at once")
	}
	changed := s.settings
	changed.HeldFor = command.HoldFor
	if err := s.saveSettings(ctx, changed); err != nil {
		s.requestReconcile()
		return err
	}
	return s.holdReleases(*command.HoldAtReleaseCount)
}

func (s *site) holdReleases(expectedCount int) error {
	if !s.ledger.HoldReleases(expectedCount) {
		return errors.New("the site has released a packet since its ledger was read")
	}
	s.heldAt.CompareAndSwap(nil, new(time.Now()))
	select {
	case s.holdSignal <- struct{}{}:
	default:
	}
	return nil
}

// endHold returns when the hold has ended or ctx is done.
func (s *site) endHold(ctx context.Context) error {
	var requestedName control.VersionName
	for isEnded := false; ctx.Err() == nil; time.Sleep(holdPollInterval) {
		versions.RunUnlessHeld(s.cfg, func() {
			head, err := s.versions.ReadHead()
			if cache := s.current.Load(); err == nil && cache != nil && cache.version.Head.GetName() == head.GetName() {
				s.heldAt.Store(nil)
				s.ledger.ResumeReleases()
				isEnded = true
			} else if err == nil && requestedName != head.GetName() { // an interrupted import does not ask the site to publish
				requestedName = head.GetName()
				s.requestReconcile()
			}
		})
		if isEnded {
			break
		}
		if heldAt := s.heldAt.Load(); heldAt != nil && time.Since(*heldAt) > workerDeferralTimeout { // The import may be suspended.
			s.ledger.ExpireHold()
		}
		s.ledger.RetryBlocked()
	}
	return nil
}
