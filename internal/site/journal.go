package site

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/site/segment"
)

// auditedJournal records each durable ledger frame in the audit log, so that the export
// can report its loss, and paces the commits. The ledger syncs after each Append.
type auditedJournal struct {
	ledger.Journal
	auditLog      *audit.Log
	pacer         *commitPacer
	totalSyncTime *atomic.Int64
	digest        uint64
	appendTime    time.Time
}

func (j *auditedJournal) Append(frame []byte) error {
	j.digest, j.appendTime = audit.DigestFrame(frame), time.Now()
	return j.Journal.Append(frame)
}

func (j *auditedJournal) Sync() error {
	err := j.Journal.Sync()
	if err == nil {
		now := time.Now()
		j.auditLog.RecordLedgerFrame(j.appendTime, now, j.digest)
		j.pacer.startPause(now.Sub(j.appendTime))
		j.totalSyncTime.Add(int64(now.Sub(j.appendTime)))
	}
	return err
}

// loadHistory reads the ledger, and records in auditLog what it holds.
func loadHistory(dataDirectory string, auditLog *audit.Log, logger *slog.Logger) (*ledger.History, error) {
	history := ledger.NewHistory()
	var digestSum uint64
	damagedPaths, err := segment.Read(filepath.Join(dataDirectory, datadir.LedgerDirectoryName), func(frame []byte) error {
		digestSum += audit.DigestFrame(frame)
		return history.AddFrame(frame)
	})
	if err != nil {
		return nil, err
	}
	if len(damagedPaths) > 0 {
		logger.Warn("ledger segments end in an incomplete record, as after a power loss", "paths", damagedPaths)
	}
	checkpoint, err := ledger.ReadCheckpoint(dataDirectory)
	if durable.IsSystemError(err) {
		return nil, err
	} else if err != nil {
		logger.Warn("the ledger's checkpoint is damaged; using the store's budget", "error", err)
	}
	history.AddCheckpoint(checkpoint)
	auditLog.RecordLedgerStart(time.Now(), digestSum)
	return history, nil
}

func (s *site) commitLedger(context.Context) error {
	s.commitPacer.waitForPause()
	start := time.Now()
	stopWatchdog := startWatchdog(time.AfterFunc, ledger.CommitTimeout, s.deferCommit, func() {
		if s.ledger.ExpireCommit() {
			s.logger.Warn("the site sends no first release", "error", ledger.ErrCommitTimeout)
		}
	})
	err := s.commitCharges()
	stopWatchdog()
	s.metrics.commitSeconds.Observe(time.Since(start).Seconds())
	return err
}

// deferCommit does nothing on a congested disk, where each request is deferred on its arrival and keeps waiting.
func (r *responder) deferCommit() {
	if !r.commitPacer.isCongested() {
		r.ledger.DeferCommit()
	}
}
