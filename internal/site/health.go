package site

import (
	"context"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
)

const (
	healthInterval = time.Second
	// reportInterval spaces the calls of newReport, which reads files.
	reportInterval = 10 * time.Second
)

func (s *site) getHealth() wire.SiteHealth {
	status, _ := s.ledger.GetStatus() // DiskErr is valid in every state
	health := wire.SiteHealth{IsDiskFailing: status.DiskErr != nil || s.auditLog.GetError() != nil, NeedsImport: s.checkActiveVersion() != nil}
	health.LacksDefinition = s.checkActiveDefinition() != nil
	if budget := s.getBudget(); budget != nil {
		health.IsBudgetSpent = budget.Spent >= budget.Limit
		health.IsBudgetLow = budget.Warning != "" && !health.IsBudgetSpent
	}
	return health
}

func (s *site) newReport() wire.SiteReport {
	freshness := s.readFreshness()
	result := freshness.LastRefresh.Result
	return wire.SiteReport{
		Release: node.GetVersion(), BackedUpAt: max(freshness.BackedUpAt.Unix(), 0), HasRefreshFailed: result != "" && result != control.RefreshSucceeded,
	}
}

// reportHealth sends each change of the site's health and report on every attached stream, until ctx is done.
func (s *site) reportHealth(ctx context.Context) {
	var report wire.SiteReport
	var reportReadAt time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.streams.endpoint.AlignDelay(healthInterval)):
		}
		health := s.getHealth()
		if time.Since(reportReadAt) >= reportInterval {
			report, reportReadAt = s.newReport(), time.Now()
		}
		s.streams.mutex.Lock()
		for _, opened := range s.streams.open {
			if opened.isAttached && opened.reportedHealth != health && opened.conn.Send(wire.KindSiteHealth, wire.Marshal(health)) == nil {
				opened.reportedHealth = health
			}
			if opened.isAttached && opened.sentReport != report && opened.conn.Send(wire.KindSiteReport, wire.Marshal(report)) == nil {
				opened.sentReport = report
			}
		}
		s.streams.mutex.Unlock()
	}
}
