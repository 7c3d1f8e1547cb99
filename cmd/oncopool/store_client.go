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
	directory := command.Flags().String("dir", "", "the `directory` of the network's authority or of a local cluster")
	markRequired(command, "dir")
	timeout := command.Flags().Duration("timeout", defaultTimeout, "time to wait for the store")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		storePeers, err := config.LoadStorePeers(filepath.Join(*directory, config.NetworkFileName))
		if err != nil {
			return err
		}
		credentials, err := pki.LoadCredentials(filepath.Join(*directory, authority.OperatorDirName))
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		endpoint := &transport.Endpoint{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}
		err = run(ctx, storeclient.New(ctx, endpoint, storePeers), arguments)
		if errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("the store did not finish within --timeout %v, so a change may or may not have been made: %w", *timeout, err)
		}
		return err
	}
	return command
}
