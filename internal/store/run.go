package store

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/acceptor"
)

// NewOptions returns the options of the node that settings configures.
func NewOptions(settings *config.Store, network *config.Network) Options {
	return Options{
		Name: settings.Name, Nodes: network.ListStorePeers(), DataDirectory: settings.DataDir, CacheBytes: int64(settings.CacheMiB) << 20,
		IsStoreFounded: authority.IsStoreFounded(settings.CredentialsDir),
	}
}

// Run serves a store node until ctx is done. absentNodes is Options.AbsentNodes.
func Run(ctx context.Context, settings *config.Store, runtime node.Runtime, absentNodes []string) error {
	options := NewOptions(settings, runtime.Network)
	options.AbsentNodes, options.Logger, options.Metrics = absentNodes, runtime.Logger, runtime.Metrics
	var network atomic.Pointer[config.Network]
	network.Store(runtime.Network)
	runtime.WatchNetwork(network.Store)
	options.GetCurrentNodes = func() []transport.Peer { return network.Load().ListStorePeers() }
	options.OnRecovered = func() {
		if err := authority.RecordStoreFounded(settings.CredentialsDir); err != nil {
			runtime.Logger.Warn("cannot record in credentials_dir that the store exists", "error", err)
		}
	}
	return runWithRefills(options, func(server *Server) error {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.ListenAddress)
		if err != nil {
			return err
		}
		defer listener.Close()
		runtime.SetReadinessCheck(server.CheckReady)
		return server.runUntilDispensable(ctx, runtime.Endpoint, listener)
	})
}

// runUntilDispensable is Run, but continues after ctx is done until waitUntilDispensable returns.
func (s *Server) runUntilDispensable(ctx context.Context, endpoint *transport.Endpoint, listener net.Listener) error {
	var stopping sync.WaitGroup
	defer stopping.Wait()
	runContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	stopping.Go(func() {
		select {
		case <-ctx.Done():
			s.waitUntilDispensable(runContext)
			cancel()
		case <-runContext.Done():
		}
	})
	return s.Run(runContext, endpoint, listener)
}

// needsOtherDisk reports whether err ends a run, so that runWithRefills replaces the database.
func needsOtherDisk(err error) bool {
	return errors.Is(err, acceptor.ErrRefillRequired) || errors.Is(err, acceptor.ErrCheckpointCopied)
}

// runWithRefills opens the node and calls serve. Whenever the database is corrupt or from
// another history, it moves that aside and starts again, so that the peers refill the node.
func runWithRefills(options Options, serve func(*Server) error) error {
	if _, err := options.normalize(); err != nil {
		return err
	}
	for {
		server, err := Open(options)
		if err == nil {
			err = errors.Join(serve(server), server.Close())
		}
		if errors.Is(err, acceptor.ErrCheckpointCopied) {
			options.Logger.Info(acceptor.ErrCheckpointCopied.Error())
			if err := installCheckpoint(options); err != nil {
				return err
			}
			continue
		}
		if _, isCorrupt := errors.AsType[*acceptor.CorruptionError](err); !isCorrupt && !errors.Is(err, acceptor.ErrRefillRequired) {
			return err
		}
		infix, advice := quarantineInfix, "delete the quarantined directory once the node is ready"
		if errors.Is(err, acceptor.ErrForeignHistory) {
			infix, advice = abandonedInfix, "keep the abandoned directory, whose answers the node then adds to the store"
		}
		keptPath := fmt.Sprintf("%s%s%d", options.getDatabasePath(), infix, time.Now().UnixMilli())
		options.Logger.Error("refilling the node from its peers; "+advice, "directory", keptPath, "error", err)
		if renameErr := options.FileSystem.Rename(options.getDatabasePath(), keptPath); renameErr != nil {
			return errors.Join(err, renameErr)
		}
		// The operator named the absent nodes on the assumption that this disk is current.
		options.AbsentNodes = nil
	}
}
