package storeclient

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
)

// rollbackGuard finds a rollback of which no store node knows. A node on an old disk needs a new connection,
// and its recovery raises the vector. After either event, results wait until the store has shown that it
// still holds the client's latest write, and that it has not raised kv.RestoreKey.
type rollbackGuard struct {
	client *Client
	// wake holds one element while a requested check has not started.
	wake chan struct{}

	mutex sync.Mutex
	err   error
	// latestKey and latestValue are the latest confirmed write.
	latestKey   string
	latestValue kv.Value
	hasWrite    bool
	// restoreVersion is that of kv.RestoreKey in the first directory. directory is the latest one.
	restoreVersion uint64
	directory      *kv.Directory
	// latestCheck is closed when the latest requested check ends, and is nil afterwards.
	latestCheck    chan struct{}
	isCheckStarted bool
	// cancelCheck ends the running check.
	cancelCheck context.CancelFunc
}

// requestCheck makes later results wait for a check that has not started yet. That replaces a
// running check, whose retries have reached their longest backoff if the store was down.
func (g *rollbackGuard) requestCheck() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.err != nil || !g.hasWrite && g.directory == nil || g.latestCheck != nil && !g.isCheckStarted {
		return
	}
	if g.latestCheck == nil {
		g.latestCheck = make(chan struct{})
	} else {
		g.cancelCheck()
	}
	g.isCheckStarted = false
	g.wake <- struct{}{}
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

func (g *rollbackGuard) observeDirectory(directory *kv.Directory) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if directory == g.directory {
		return
	}
	if version := directory.Registers[kv.RestoreKey].Version; g.directory == nil {
		g.restoreVersion = version
	} else if version > g.restoreVersion {
		g.err = kv.ErrRolledBack
	}
	g.directory = directory
}

// runChecks runs the requested checks one at a time, until ctx is done.
func (g *rollbackGuard) runChecks(ctx context.Context) {
	for {
		select {
		case <-g.wake:
		case <-ctx.Done():
			return
		}
		if version, isUnreported := g.finishCheck(g.findLoss(ctx)); isUnreported {
			g.client.run(ctx, proposer.NewPublish(kv.RestoreKey, version, g.client.newOptions()))
		}
	}
}

// findLoss reads the directory and the latest write. It retries until ctx is done or another check is requested.
func (g *rollbackGuard) findLoss(ctx context.Context) (isLost bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g.mutex.Lock()
	key, value, hasWrite := g.latestKey, g.latestValue, g.hasWrite
	g.isCheckStarted, g.cancelCheck = true, cancel
	g.mutex.Unlock()

	var reads errgroup.Group
	if hasWrite {
		reads.Go(func() error {
			result := g.client.run(ctx, proposer.NewRead(protocol.NewKey(protocol.SpaceValue, key), g.client.newOptions()))
			saved, err := convertValue(result)
			isLost = err != nil || !saved.Equal(value)
			return result.Err
		})
	}
	_, err = g.client.SyncDirectory(ctx)
	err = errors.Join(err, reads.Wait())
	return isLost, err
}

// finishCheck releases the waiters, unless the check was cancelled or found no loss before another was requested. If the
// store does not know of its loss, it returns the version of kv.RestoreKey that suspends the other coordinators.
func (g *rollbackGuard) finishCheck(isLost bool, err error) (restoreVersion uint64, isUnreported bool) {
	if err != nil {
		return 0, false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isUnreported = isLost && g.err == nil; isUnreported {
		g.err = kv.ErrRolledBack
	}
	if g.isCheckStarted {
		close(g.latestCheck)
		g.latestCheck = nil
	}
	return g.restoreVersion + 1, isUnreported
}
