package store

import (
	"context"
	"errors"
	"fmt"
	"net"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/node"
	"tolvera.example/oncopool/internal/store/acceptor"
)

// NewOptions returns the options of the node that settings configures.
func NewOptions(settings *config.Store, network *config.Network) Options {
	return Options{Name: settings.Name, Nodes: network.ListStorePeers(), DataDirectory: settings.DataDir, CacheBytes: int64(settings.CacheMiB) << 20}
}

// Run serves a store node until ctx is done. absentNodes is Options.AbsentNodes.
func Run(ctx context.Context, settings *config.Store, runtime node.Runtime, absentNodes []string) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	options := NewOptions(settings, runtime.Network)
	options.AbsentNodes, options.Logger, options.Metrics = absentNodes, runtime.Logger, runtime.Metrics
	server, err := Open(options)
	if err != nil {
		return err
	}
	runtime.SetReadinessCheck(func() error {
		err := server.CheckReady()
		if errors.Is(err, acceptor.ErrTooFewDisks) {
			return fmt.Errorf("%w: %w", node.ErrNeedsOperator, err)
		}
		return err
	})
	return errors.Join(server.Run(ctx, runtime.Endpoint, listener), server.Close())
}
