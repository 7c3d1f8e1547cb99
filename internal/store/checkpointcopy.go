package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
)

// Linux sends at most 4 MiB per round trip on one connection, which is 0.4 Gbit/s at 80 ms. These
// constants keep up to 128 MiB in flight, less while files are synced. journal/store-partial-refill.md has the figures.
const (
	checkpointConnCount = 16
	filesPerConn        = 2
	partsPerFile        = 8
	// maxFruitlessAttempts is how many attempts in a row may copy no table before another peer is tried.
	maxFruitlessAttempts    = 5
	checkpointRetryInterval = time.Second
	// checkpointBackoff is how long a puller copies its peer's log after it has failed to copy the files.
	checkpointBackoff = time.Minute
	// incomingName and replacedName are subdirectories of transferName.
	incomingName = "incoming"
	replacedName = "replaced"

	checkpointWriteCategory = "checkpoint"
)

var errCheckpointStalled = errors.New("no part of the peer's files has arrived in time")

// checkpointCopy is the transfer of one peer's files to an empty node.
type checkpointCopy struct {
	*puller
	directory string
	// tables has the name of each verified table of the peer's run runID as a key.
	tables sync.Map
	runID  uint64
	// connCount halves after each attempt that stalls, so that a single part can arrive in time on a slow link.
	connCount int
	// stallTimer ends an attempt in which no part arrives. A timeout for each part would count its wait behind all the others.
	stallTimer *runTimer
}

// tryCheckpoint copies the peer's files if reply calls for it, and then returns acceptor.ErrCheckpointCopied.
// It returns nil if the caller should copy the log instead.
func (p *puller) tryCheckpoint(ctx context.Context, reply *acceptor.PullReply) error {
	s := p.server
	if !s.acceptor.PrefersCheckpoint(reply) || time.Since(p.checkpointFailedAt) < checkpointBackoff {
		return nil
	}
	// The other pullers wait here, since the restart would discard what they copy.
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	if ctx.Err() != nil || p.link.Conn() == nil || !s.acceptor.PrefersCheckpoint(reply) {
		return ctx.Err()
	}
	s.logger.Info("copying the peer's files", "peer", p.peerName)
	transfer := &checkpointCopy{puller: p, directory: s.options.getTransferPath(incomingName), connCount: checkpointConnCount}
	err := transfer.copyWithRetries(ctx)
	if err == nil && s.acceptor.AbandonDisk() {
		p.stopServer(acceptor.ErrCheckpointCopied)
		return acceptor.ErrCheckpointCopied
	}
	p.checkpointFailedAt = time.Now()
	if err != nil && ctx.Err() == nil {
		s.logger.Warn("cannot copy the peer's files", "peer", p.peerName, "error", err)
	}
	return errors.Join(acceptor.ErrPageOutdated, s.options.FileSystem.RemoveAll(transfer.directory))
}

// installCheckpoint replaces the database of a stopped node by the copied one. A crash in between leaves an empty disk.
func installCheckpoint(options Options) error {
	if err := options.FileSystem.Rename(options.getDatabasePath(), options.getTransferPath(replacedName)); err != nil {
		return err
	}
	if err := options.FileSystem.Rename(options.getTransferPath(incomingName), options.getDatabasePath()); err != nil {
		return err
	}
	return syncDirectory(options.FileSystem, options.DataDirectory)
}

func (c *checkpointCopy) countTables() (tableCount int) {
	for range c.tables.Range {
		tableCount++
	}
	return tableCount
}

// copyWithRetries takes a new checkpoint after a lost connection, and keeps the tables that both have.
func (c *checkpointCopy) copyWithRetries(ctx context.Context) error {
	for fruitlessCount := 1; ; fruitlessCount++ {
		tableCount := c.countTables()
		listing, err := c.copyFiles(ctx)
		if err == nil {
			return c.adoptFiles(listing)
		}
		if errors.Is(err, errCheckpointStalled) {
			c.connCount = max(c.connCount/2, 1)
		}
		if c.countTables() > tableCount {
			fruitlessCount = 0
		}
		if isCorruption(err) || ctx.Err() != nil || fruitlessCount == maxFruitlessAttempts {
			return err
		}
		sleepUnlessDone(ctx, checkpointRetryInterval)
	}
}

func (c *checkpointCopy) adoptFiles(listing checkpointListing) error {
	return updateDatabase(c.server.options, c.directory, func(database *database) error {
		if err := database.checkBatchNumber(listing.BatchNumber); err != nil {
			return err
		}
		return acceptor.AdoptCheckpoint(database, c.peerName, c.server.options.Name)
	})
}

func (c *checkpointCopy) copyFiles(ctx context.Context) (listing checkpointListing, err error) {
	ctx, closeConns := context.WithCancelCause(ctx)
	defer closeConns(nil)
	controlConn, err := c.endpoint.Connect(ctx, c.link.Peer(), nil)
	if err != nil {
		return listing, err
	}
	if listing, err = callPeer[checkpointListing](ctx, controlConn, protocol.KindOpenCheckpoint, nil); err != nil {
		return listing, err
	}
	if err := c.removeOutdatedFiles(listing); err != nil {
		return listing, err
	}
	names, remainingBytes := make(chan string, len(listing.FileSizes)), c.server.metrics.checkpointBacklog
	defer remainingBytes.Set(0)
	for name, size := range listing.FileSizes {
		if !filepath.IsLocal(name) {
			return listing, fmt.Errorf("the checkpoint lists the file %q, which is outside it", name)
		}
		if _, isCopied := c.tables.Load(name); !isCopied {
			names <- name
			remainingBytes.Add(float64(size))
		}
	}
	close(names)
	c.stallTimer = startRunTimer(ctx, c.getStallTimeout(), func() { closeConns(errCheckpointStalled) })
	workers, workerContext := errgroup.WithContext(ctx)
	for range min(c.connCount, len(names)) {
		connect := sync.OnceValues(func() (*transport.Conn, error) { return c.endpoint.Connect(workerContext, c.link.Peer(), nil) })
		for range filesPerConn {
			workers.Go(func() error {
				conn, err := connect()
				for name := range names {
					if err == nil {
						err = c.copyFile(workerContext, conn, listing, name)
					}
					if err != nil {
						return fmt.Errorf("copy the file %s: %w", name, err)
					}
				}
				return nil
			})
		}
	}
	if err := workers.Wait(); err != nil {
		return listing, errors.Join(err, context.Cause(ctx))
	}
	return listing, syncDirectory(c.server.options.FileSystem, c.directory)
}

func (c *checkpointCopy) getStallTimeout() time.Duration {
	return cmp.Or(c.server.options.checkpointStallTimeout, peerCallTimeout)
}

// removeOutdatedFiles leaves only the verified tables that listing has too.
func (c *checkpointCopy) removeOutdatedFiles(listing checkpointListing) error {
	fileSystem := c.server.options.FileSystem
	if err := fileSystem.MkdirAll(c.directory, 0o700); err != nil {
		return err
	}
	names, err := fileSystem.List(c.directory)
	for _, name := range names {
		_, isListed := listing.FileSizes[name]
		if _, isVerified := c.tables.Load(name); !isListed || !isVerified || listing.RunID != c.runID {
			c.tables.Delete(name)
			err = errors.Join(err, fileSystem.Remove(filepath.Join(c.directory, name)))
		}
	}
	c.runID = listing.RunID
	return err
}

// copyFile also verifies a table's checksums, so that the peer's latent corruption does not spread.
func (c *checkpointCopy) copyFile(ctx context.Context, conn *transport.Conn, listing checkpointListing, name string) error {
	path := filepath.Join(c.directory, name)
	file, err := c.server.options.FileSystem.Create(path, checkpointWriteCategory)
	if err != nil {
		return err
	}
	if err := errors.Join(c.fetchParts(ctx, conn, listing, name, file), file.Sync(), file.Close()); err != nil || filepath.Ext(name) != tableSuffix {
		return err
	}
	if err := c.server.database.verifyTable(ctx, path); err != nil {
		return err
	}
	c.tables.Store(name, nil)
	return nil
}

// fetchParts writes the file called name to output, with partsPerFile calls in flight.
func (c *checkpointCopy) fetchParts(ctx context.Context, conn *transport.Conn, listing checkpointListing, name string, output io.Writer) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(partsPerFile)
	previousWritten := make(chan struct{})
	close(previousWritten)
	for offset, size := int64(0), listing.FileSizes[name]; offset < size; offset += maxCheckpointPartBytes {
		part := checkpointPart{ID: listing.ID, FileName: name, Offset: offset, Length: min(size-offset, maxCheckpointPartBytes)}
		mayWrite, written := previousWritten, make(chan struct{})
		previousWritten = written
		calls.Go(func() error {
			data, err := conn.Call(ctx, protocol.KindCheckpointPart, wire.Marshal(part))
			if err != nil {
				return err
			}
			c.stallTimer.restart()
			select {
			case <-mayWrite:
				defer close(written)
			case <-ctx.Done():
				return ctx.Err()
			}
			c.server.metrics.checkpointBacklog.Sub(float64(len(data)))
			_, err = output.Write(data)
			return err
		})
		if err := ctx.Err(); err != nil {
			return cmp.Or(calls.Wait(), err)
		}
	}
	return calls.Wait()
}
