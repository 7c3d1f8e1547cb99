package storeclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
)

// rollbackGuard finds a rollback of which no store node knows. A node on an old disk needs a new connection,
// and its recovery raises the vector. After either event, results wait until the store has shown that it
// still holds the client's latest write, its witness and its directory, and that it has not raised kv.RestoreKey.
type rollbackGuard struct {
	client *Client
	// wake holds one element while a requested check has not started.
	wake chan struct{}
	// reports receives at most one version of kv.RestoreKey, which suspends the other coordinators.
	reports chan uint64

	mutex sync.Mutex
	err   error
	// latestKey and latestValue are the latest confirmed write.
	latestKey   string
	latestValue kv.Value
	hasWrite    bool
	witness     witness
	// restoreVersion is that of kv.RestoreKey in the first directory. directory is the latest one.
	restoreVersion uint64
	directory      *kv.Directory
	// latestCheck is closed when the latest requested check ends, and is nil afterwards.
	latestCheck    chan struct{}
	isCheckStarted bool
	// startedChecks holds the running check and the canceled ones before it.
	startedChecks []chan struct{}
	// checkStartedAt and cancelCheck belong to the running check.
	checkStartedAt time.Time
	cancelCheck    context.CancelFunc
}

// requestCheck makes later results wait for a check that has not started yet.
func (g *rollbackGuard) requestCheck() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.err != nil || !g.hasWrite && g.directory == nil {
		return
	}
	if g.cancelCheck != nil && time.Since(g.checkStartedAt) >= attemptTimeout {
		// A running check has reached a long backoff, so the next one releases its waiters.
		g.cancelCheck()
	}
	if g.latestCheck == nil || g.isCheckStarted {
		g.latestCheck, g.isCheckStarted = make(chan struct{}), false
		g.wake <- struct{}{}
	}
}

// awaitCheck returns nil if a result that the caller already has may be returned.
func (g *rollbackGuard) awaitCheck(ctx context.Context) error {
	g.mutex.Lock()
	check, err := g.latestCheck, g.err
	g.mutex.Unlock()
	if check == nil || err != nil {
		return err
	}
	select {
	case <-check:
		return g.getError()
	case <-ctx.Done():
		return g.client.explain(ctx)
	}
}

func (g *rollbackGuard) getError() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.err
}

// recordWrite takes a write that has passed awaitCheck, so that it does not replace one from before a rollback.
func (g *rollbackGuard) recordWrite(key string, value kv.Value) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.latestKey, g.latestValue, g.hasWrite = key, value, true
}

// observeDirectory takes the result of a round. hasLoss is set if the store lacks a version in directory.
func (g *rollbackGuard) observeDirectory(directory *kv.Directory, hasLoss bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if version := directory.Registers[kv.RestoreKey].Version; g.directory == nil {
		g.restoreVersion = version
	} else if version > g.restoreVersion {
		g.err = kv.ErrRolledBack
	}
	g.directory = directory
	if hasLoss {
		g.reportLoss()
	}
}

// reportLoss refuses all further values, and raises kv.RestoreKey unless the store knows of its loss. The caller holds the mutex.
func (g *rollbackGuard) reportLoss() {
	if g.err == nil {
		g.err = kv.ErrRolledBack
		g.reports <- g.restoreVersion + 1
	}
}

// runChecks runs the requested checks one at a time, until ctx is done.
func (g *rollbackGuard) runChecks(ctx context.Context) {
	for {
		select {
		case <-g.wake:
			g.runCheck(ctx)
		case version := <-g.reports:
			g.client.run(ctx, proposer.NewPublish(kv.RestoreKey, version, g.client.newOptions()))
		case <-ctx.Done():
			return
		}
	}
}

// runCheck reads the directory, the witness and the latest write.
func (g *rollbackGuard) runCheck(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g.mutex.Lock()
	g.startedChecks = append(g.startedChecks, g.latestCheck)
	key, value, hasWrite, expectedWitness := g.latestKey, g.latestValue, g.hasWrite, g.witness
	g.isCheckStarted, g.checkStartedAt, g.cancelCheck = true, time.Now(), cancel
	g.mutex.Unlock()

	var isLost, isWitnessLost bool
	var reads errgroup.Group
	reads.Go(func() (err error) {
		isWitnessLost, err = g.client.isWitnessLost(ctx, expectedWitness)
		return err
	})
	if hasWrite {
		reads.Go(func() error {
			result := g.client.run(ctx, proposer.NewRead(protocol.NewKey(protocol.SpaceValue, key), g.client.newOptions()))
			saved, err := convertValue(result)
			isLost = err != nil || !saved.Equal(value)
			return result.Err
		})
	}
	_, err := g.client.SyncDirectory(ctx)
	if errors.Join(err, reads.Wait()) != nil {
		return // all retry until ctx is done
	}
	g.finishCheck(isLost || isWitnessLost)
}

// finishCheck releases the waiters of the started checks.
func (g *rollbackGuard) finishCheck(isLost bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isLost {
		g.reportLoss()
	}
	for _, check := range g.startedChecks {
		close(check)
	}
	g.startedChecks = nil
	if g.isCheckStarted {
		g.latestCheck = nil
	}
}
