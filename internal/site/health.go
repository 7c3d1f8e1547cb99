package site

import (
	"context"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

const healthInterval = time.Second

func (s *site) getHealth() wire.SiteHealth {
	status, _ := s.ledger.GetStatus() // DiskErr is valid in every state
	health := wire.SiteHealth{IsDiskFailing: status.DiskErr != nil || s.auditLog.GetError() != nil, NeedsImport: s.checkActiveVersion() != nil}
	if budget := s.getBudget(); budget != nil {
		health.IsBudgetSpent = budget.Spent >= budget.Limit
		health.IsBudgetLow = budget.Warning != "" && !health.IsBudgetSpent
	}
	return health
}

// reportHealth sends each change of the site's health on every attached stream, until ctx is done.
func (s *site) reportHealth(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(healthInterval):
		}
		health := s.getHealth()
		s.streams.mutex.Lock()
		for _, opened := range s.streams.open {
			if opened.isAttached && opened.reportedHealth != health && opened.conn.Send(wire.KindSiteHealth, wire.Marshal(health)) == nil {
				opened.reportedHealth = health
			}
		}
		s.streams.mutex.Unlock()
	}
}
