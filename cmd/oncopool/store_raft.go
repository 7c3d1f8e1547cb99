package main

import (
	"context"
	"errors"
	"fmt"
	"net"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/store/raftstore"
)

func runRaftStore(ctx context.Context, runtime node.Runtime, listener net.Listener, directory string, recoveryNodeCount int) error {
	store, err := raftstore.Open(raftstore.Options{
		Directory: directory, Members: listStorePeers(runtime.Network), RecoveryNodeCount: recoveryNodeCount,
		Endpoint: runtime.Endpoint, Logger: runtime.Logger, Metrics: runtime.Metrics,
	})
	if err != nil {
		return err
	}
	runtime.SetReadinessCheck(func() error {
		err := store.CheckReadiness()
		if errors.Is(err, raftstore.ErrNotInitialized) {
			return fmt.Errorf("%w: %w", node.ErrNeedsOperator, err)
		}
		return err
	})
	return store.Run(ctx, listener)
}
