package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/storeclient"
)

// setStoreAction makes command connect to the store with the operator's
// credentials in --dir and call run. defaultTimeout is the default of --timeout.
func setStoreAction(command *cobra.Command, defaultTimeout time.Duration, run func(ctx context.Context, store kv.Client, arguments []string) error) *cobra.Command {
	return setStoreClientAction(command, defaultTimeout, func(ctx context.Context, store *storeclient.Client, arguments []string) error {
		return run(ctx, store, arguments)
	})
}

func setStoreClientAction(command *cobra.Command, defaultTimeout time.Duration, run func(context.Context, *storeclient.Client, []string) error) *cobra.Command {
	directory := command.Flags().String("dir", "", "the `directory` of the network's authority or of a local cluster")
	markRequired(command, "dir")
	timeout := command.Flags().Duration("timeout", defaultTimeout, "time to wait for the store")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		store, err := connectStore(ctx, *directory)
		if err != nil {
			return err
		}
		err = run(ctx, store, arguments)
		if errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("the store did not finish within --timeout %v, so a change may or may not have been made: %w", *timeout, err)
		}
		return err
	}
	return command
}

// connectStore returns a client with the operator's credentials in directory, which works until ctx is done.
func connectStore(ctx context.Context, directory string) (*storeclient.Client, error) {
	storePeers, err := config.LoadStorePeers(filepath.Join(directory, config.NetworkFileName))
	if err != nil {
		return nil, err
	}
	endpoint, err := newOperatorEndpoint(directory)
	if err != nil {
		return nil, err
	}
	return storeclient.New(ctx, endpoint, storePeers), nil
}

func newOperatorEndpoint(directory string) (*transport.Endpoint, error) {
	credentials, err := pki.LoadCredentials(filepath.Join(directory, authority.OperatorDirName))
	return &transport.Endpoint{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}, err
}

// loadAuthorityNetwork reads the network file in the authority's directory.
func loadAuthorityNetwork(directory string) (*config.Network, error) {
	return config.LoadNetwork(filepath.Join(directory, config.NetworkFileName))
}
