package relay

import (
	"context"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

// attachDelay is the time that a running site needs to dial and attach once the store responds: both steps have a backoff.
const attachDelay = 3 * time.Second

// recovery is the time in which a site may lack a stream through no fault of its own.
type recovery struct {
	recoveryEndsAt time.Duration
	// recoveredSites holds the sites that have attached during it.
	recoveredSites map[*site]bool
}

// StartRecovery starts a recovery that lasts until ScheduleRecoveryEnd.
func (m *Machine) StartRecovery() { m.recovery = recovery{Never, map[*site]bool{}} }

// ScheduleRecoveryEnd takes the time at which the store first responded in a recovery.
func (m *Machine) ScheduleRecoveryEnd(now time.Duration) { m.recoveryEndsAt = now + attachDelay }

// recordAttach prolongs a recovery while further sites arrive, as they do for long on a busy machine.
func (r *recovery) recordAttach(attached *site, now time.Duration) {
	if now < r.recoveryEndsAt && !r.recoveredSites[attached] {
		r.recoveredSites[attached], r.recoveryEndsAt = true, max(r.recoveryEndsAt, now+attachDelay)
	}
}

// StartRecovery must precede the closing of all sites' streams. It does not block.
func (r *Relay) StartRecovery() {
	r.needsRecovery.Store(true)
	select {
	case r.recoverySignal <- struct{}{}:
	default:
	}
}

// applyRecoveryStart runs under the lock, before the machine sees any stream close.
func (r *Relay) applyRecoveryStart() {
	if r.needsRecovery.Load() && r.needsRecovery.Swap(false) {
		r.machine.StartRecovery()
	}
}

// runRecoveries schedules the end of each recovery once the store responds, until ctx is done.
func (r *Relay) runRecoveries(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.recoverySignal:
		}
		for backoff := (transport.Backoff{MaxDelay: time.Second}); !r.isStoreResponding(ctx); {
			if !backoff.Wait(ctx.Done()) {
				return
			}
		}
		now := r.lock()
		if len(r.recoverySignal) == 0 {
			r.machine.ScheduleRecoveryEnd(now)
		}
		r.unlock()
	}
}

func (r *Relay) isStoreResponding(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, siteCallTimeout)
	defer cancel()
	_, err := r.Store.SyncDirectory(ctx)
	return err == nil
}
