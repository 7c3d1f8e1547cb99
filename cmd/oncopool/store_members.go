package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/reconfigure"
)

func newStoreSetMembersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-members NAME... --dir DIR",
		Short: "Grow the running store from 3 to 5 nodes, or replace one node",
		Long: "Make the named nodes the store's members. Add each new one with `oncopool network add-store` and start it first.\n" +
			"The command waits until the new nodes have copied the data and vote. Repeat it after an interruption.",
		Args: cobra.MinimumNArgs(1),
	}
	directory := command.Flags().String("dir", "", "the `directory` of the network's authority or of a local cluster")
	markRequired(command, "dir")
	timeout := command.Flags().Duration("timeout", 48*time.Hour, "time to wait for the nodes")
	command.RunE = func(command *cobra.Command, members []string) error {
		nodes, err := config.LoadStorePeers(filepath.Join(*directory, config.NetworkFileName))
		if err != nil {
			return err
		}
		endpoint, err := newOperatorEndpoint(*directory)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		change := reconfigure.Change{
			Endpoint: endpoint, Nodes: nodes, Members: members, ReportProgress: func(message string) { fmt.Fprintln(command.ErrOrStderr(), message) },
		}
		if err := change.Run(ctx); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The store consists of %s. Take new backups: earlier ones restore the earlier members.\n", strings.Join(members, ", "))
		return err
	}
	return command
}

// checkNotStoreMember returns an error if the store of the network in directory still uses the node called name.
func checkNotStoreMember(ctx context.Context, directory, name string) error {
	store, err := connectStore(ctx, directory)
	if err != nil {
		return err
	}
	membership, err := store.ReadMembership(ctx)
	if err == nil && membership.MayCopy(name) {
		return fmt.Errorf("%s is a store node in use, which cannot be removed; replace it first with `oncopool store set-members`", name)
	}
	return err
}
