package main

import (
	"context"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/storeclient"
)

// setRegistryAction is setStoreAction for a command that changes the token registry. It compares the store with the watermark in --dir
// before run, because after a rollback its writes could pass the lost version of the registry, and hide the loss from the coordinators.
func setRegistryAction(command *cobra.Command, defaultTimeout time.Duration, run func(ctx context.Context, store kv.Client, arguments []string) error) *cobra.Command {
	return setStoreClientAction(command, defaultTimeout, func(ctx context.Context, store *storeclient.Client, arguments []string) error {
		directory := command.Flag("dir").Value.String()
		if node.CheckOwner(directory) != nil { // the directory's owner could not read a file that root created
			return run(ctx, store, arguments)
		}
		defer store.KeepWatermark(filepath.Join(directory, storeclient.WatermarkFileName), slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))()
		if _, err := store.SyncDirectory(ctx); err != nil {
			return err
		}
		if err := run(ctx, store, arguments); err != nil {
			return err
		}
		if _, err := store.SyncDirectory(ctx); err != nil {
			command.PrintErrf("Warning: the change is made, but %s lacks it: %v\n", storeclient.WatermarkFileName, err)
		}
		return nil
	})
}

// watchStore reports a rollback of the store, also one that includes the coordinators' disks, until ctx is done.
// It shares the watermark in directory with the token commands.
func watchStore(ctx context.Context, directory string, logger *slog.Logger) {
	// Each session reads the credentials and the store's addresses again, and writes the watermark at its end.
	const sessionDuration, retryInterval = 10 * time.Minute, time.Second
	var previous *storeclient.Client
	for ctx.Err() == nil && node.CheckOwner(directory) == nil {
		nextAttempt := time.After(retryInterval)
		sessionContext, cancel := context.WithTimeout(ctx, sessionDuration)
		if store, err := connectStore(sessionContext, directory); err == nil { // a new network has no store yet
			if previous != nil {
				store.ContinueFrom(previous)
			}
			previous = store
			store.WatchForRollback(sessionContext, filepath.Join(directory, storeclient.WatermarkFileName), logger)
		}
		cancel()
		select {
		case <-nextAttempt:
		case <-ctx.Done():
		}
	}
}
