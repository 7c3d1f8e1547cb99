package main

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/config"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/store/raftstore"
	"tolvera.example/oncopool/internal/transport"
)

func init() {
	storeCommand := &cobra.Command{Use: "store", Short: "Run a node of the replicated answer store"}
	storeCommand.AddCommand(newStoreInitCommand(), newStoreRunCommand())
	rootCommand.AddCommand(storeCommand)
}

func newStoreInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Prepare the data directory of a new, empty store",
		Long: "Prepare the data directory of a new, empty store. Run it on each node when the network is created.\n" +
			"A node that replaces a lost one needs no init: it copies the data from the others.",
		Args: cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		settings, err := config.LoadStore(*configPath)
		if err != nil {
			return err
		}
		network, err := config.LoadNetwork(settings.NetworkFile)
		if err != nil {
			return err
		}
		lock, err := node.LockDirectory(settings.DataDir, node.LockFileName)
		if err != nil {
			return err
		}
		defer lock.Close()
		return raftstore.Init(raftstore.Options{Directory: settings.DataDir, Members: listStorePeers(network)})
	}
	return command
}

func newStoreRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Run a store node", Args: cobra.NoArgs}
	configPath := addNodeFlags(command)
	recoveryNodeCount := command.Flags().Int("recover-with", 0,
		"finish a cold start with this `count` of nodes instead of all; loses any answer that only the absent nodes still hold")
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := config.LoadStore(*configPath)
		if err != nil {
			return err
		}
		return runNode(command, &settings.Node, transport.RoleStore, func(ctx context.Context, runtime node.Runtime) error {
			listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.ListenAddress)
			if err != nil {
				return err
			}
			defer listener.Close()
			return runRaftStore(ctx, runtime, listener, settings.DataDir, *recoveryNodeCount)
		})
	}
	return command
}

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

func listStorePeers(network *config.Network) []transport.Peer {
	var peers []transport.Peer
	for _, store := range network.Stores {
		peers = append(peers, transport.Peer{Name: store.Name, Address: store.Address})
	}
	return peers
}
