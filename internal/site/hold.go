package site

import (
	"context"
	"errors"
	"time"

	"tolvera.example/oncopool/internal/site/versions"
)

// holdPollInterval is how often the site checks whether a hold of first releases can end.
const holdPollInterval = 20 * time.Millisecond

// An import that forgets the unsent packets of the served version holds their first releases (versions.SentReleases).
// The hold ends when no import runs and the site serves the newest version on disk, so also if the import dies.

func (s *site) holdReleases(expectedCount int) error {
	if !s.ledger.HoldReleases(expectedCount) {
		return errors.New("the site has released a packet since its ledger was read")
	}
	select {
	case s.holdSignal <- struct{}{}:
	default:
	}
	return nil
}

// endHold returns when the hold has ended or ctx is done.
func (s *site) endHold(ctx context.Context) error {
	for isEnded := false; ctx.Err() == nil; time.Sleep(holdPollInterval) {
		versions.RunUnlessImporting(s.cfg, func() {
			head, err := s.versions.ReadHead()
			if cache := s.current.Load(); err == nil && cache != nil && cache.version.Head.GetName() == head.GetName() {
				s.ledger.ResumeReleases()
				isEnded = true
			}
		})
		if isEnded {
			break
		}
		s.ledger.RetryBlocked()
	}
	return nil
}
