package versions

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/ledger"
)

// releasePollInterval is how often an import that prunes the guard's history asks the site for its release count.
const releasePollInterval = time.Second

var errNewRelease = errors.New("the site has released a packet since its ledger was read")

// SentReleases is what a running site can prove about the packets that it has sent.
type SentReleases struct {
	IDs map[[16]byte]struct{}
	// CompleteSince is an evidence version such that IDs holds every packet that was sent while it or a
	// later one was served. It exceeds the newest version on disk if there is none.
	CompleteSince uint64
	cfg           *config.Site
}

// IsUnsent is a disclosure.BuildInput.IsUnsent.
func (r *SentReleases) IsUnsent(id evidence.ReleaseID, evidenceVersion uint64) bool {
	_, isSent := r.IDs[id]
	return !isSent && evidenceVersion >= r.CompleteSince
}

// ReadSentReleases reads the ledger and the audit log. It fails unless the site runs and has
// compared its disk with the store. The result holds while the head is unchanged.
func ReadSentReleases(ctx context.Context, cfg *config.Site) (*SentReleases, error) {
	status, err := control.SendCommand(ctx, cfg, control.Command{IsReadOnly: true})
	if err != nil {
		return nil, err
	}
	if !status.IsAuditCurrent {
		return nil, fmt.Errorf("the site's disk may be old: %s", status.Problem)
	}
	sent := &SentReleases{IDs: map[[16]byte]struct{}{}, cfg: cfg}
	index, err := ledger.ReadIndex(filepath.Join(cfg.DataDir, datadir.LedgerDirectoryName), func(id [16]byte) { sent.IDs[id] = struct{}{} })
	if err != nil {
		return nil, err
	}
	head, err := (&Store{cfg: cfg}).ReadHead()
	if err != nil {
		return nil, err
	}
	isImported := map[uint64]bool{}
	for _, record := range head.Imports {
		isImported[record.EvidenceVersion] = true
	}
	_, err = audit.ReadLog(filepath.Join(cfg.DataDir, datadir.AuditDirectoryName), true, index, func(event *audit.Event) error {
		switch event.Kind {
		case audit.KindGap, audit.KindSuspectedResume:
			sent.CompleteSince = head.GetName().Number + 1
		case audit.KindReplay:
			// The lost releases are of no later version than the newest one at that time. A rebuild can serve beside its parent.
			next := event.EvidenceVersion + 1
			if !isImported[next] {
				next++
			}
			sent.CompleteSince = min(sent.CompleteSince, next)
		}
		return ctx.Err()
	})
	return sent, err
}

// isOutdated reports whether the site already has a release outside r.IDs, so that HoldReleases would fail.
func (r *SentReleases) isOutdated(ctx context.Context) bool {
	// After an error HoldReleases decides alone.
	status, err := control.SendCommand(ctx, r.cfg, control.Command{IsReadOnly: true})
	return err == nil && status.ReleaseCount > len(r.IDs)
}

// waitForNewRelease returns errNewRelease once isOutdated holds, or the error of ctx.
func (r *SentReleases) waitForNewRelease(ctx context.Context) error {
	for ticks := time.Tick(releasePollInterval); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		}
		if r.isOutdated(ctx) {
			return errNewRelease
		}
	}
}

// HoldReleases makes the site send no packet outside r.IDs until the caller has closed the result
// and the site serves the newest version on disk. It fails if the site has charged for another packet.
// pruned is the version that relies on the hold.
func (r *SentReleases) HoldReleases(ctx context.Context, cfg *config.Site, pruned control.VersionName) (io.Closer, error) {
	lock := newHoldLock(cfg)
	_, err := lock.TryLockContext(ctx, time.Millisecond) // the site takes it only briefly
	if err == nil {
		_, err = control.SendCommand(ctx, cfg, control.Command{HoldAtReleaseCount: new(len(r.IDs)), HoldFor: pruned})
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// RunUnlessHeld calls action while no import relies on a hold, or returns false if one does.
func RunUnlessHeld(cfg *config.Site, action func()) bool {
	lock := newHoldLock(cfg)
	defer lock.Close()
	isLocked, _ := lock.TryRLock() // false after an error
	if isLocked {
		action()
	}
	return isLocked
}

// newHoldLock returns a lock apart from that of LockImports, which the site takes too.
func newHoldLock(cfg *config.Site) *flock.Flock {
	return flock.New(filepath.Join(cfg.DataDir, datadir.HoldLockFileName))
}
