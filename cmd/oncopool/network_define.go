package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/coordinator/rollout"
	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/store/kv"
)

func newNetworkDefineCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "define --dir DIR [--therapies FILE] [--oncotree FILE] [--gene-aliases FILE] [--regimens FILE]", Args: cobra.NoArgs,
		Short: "Change the therapies, the regimen lists or the vocabulary while the network answers",
		Long: "Copies the files into DIR and proposes them. Each site rebuilds its evidence, and the network switches once every\n" +
			"online site and 90% of all sites and patients are prepared. The change continues if this command is interrupted.\n" +
			"To cancel or revert it, define the earlier files.",
	}
	var given config.Network
	flags := command.Flags()
	addDefinitionFlags(flags, &given.TherapiesFile, &given.OncoTreeFile, &given.GeneAliasesFile, &given.RegimensFile)
	spread := flags.Duration("spread", 0, "period within which the sites start to rebuild (default 0.25s per site)")
	isForced := flags.Bool("force", false, "switch now; an unprepared site is missing from answers until it has rebuilt")
	return setStoreAction(command, time.Hour, func(ctx context.Context, store kv.Client, _ []string) error {
		directory, output := command.Flag("dir").Value.String(), command.OutOrStdout()
		network, err := loadAuthorityNetwork(directory)
		if err != nil {
			return err
		}
		changed := &config.Network{
			TherapiesFile: cmp.Or(given.TherapiesFile, network.TherapiesFile), OncoTreeFile: cmp.Or(given.OncoTreeFile, network.OncoTreeFile),
			GeneAliasesFile: cmp.Or(given.GeneAliasesFile, network.GeneAliasesFile),
			RegimensFile:    cmp.Or(given.RegimensFile, network.RegimensFile), NetworkVersion: network.NetworkVersion,
		}
		proposed, err := definitions.ReadFiles(changed)
		if err != nil {
			return err
		}
		if err := rollout.StoreFirstDefinition(ctx, store, network); err != nil {
			return err
		}
		if err := changed.CopyDefinitionFiles(directory); err != nil {
			return err
		}
		if err := rollout.ProposeDefinition(ctx, store, proposed, *spread); err != nil {
			return err
		}
		if err := rollout.AwaitDefinition(ctx, store, proposed.Key, *isForced, output); err != nil {
			return err
		}
		fmt.Fprintf(output, "Definition %s is active, with %d therapies.\n", proposed.Key.FormatHex(), len(proposed.Therapies))
		return nil
	})
}

// proposeEditedDefinitions proposes the definition in directory at the start and after each edit, until ctx is done.
func proposeEditedDefinitions(ctx context.Context, directory string, logger *slog.Logger) {
	var proposedFiles, previousFiles *config.DefinitionFiles
	proposeIfEdited := func() error {
		network, err := loadAuthorityNetwork(directory)
		if err != nil {
			return err
		}
		files, err := network.ReadDefinitionFiles()
		if err = errors.Join(err, network.ValidateComplete()); err != nil || reflect.DeepEqual(&files, proposedFiles) {
			return err
		}
		// An edit of several files can be half done, so two polls must agree.
		isSettled := previousFiles == nil || reflect.DeepEqual(&files, previousFiles)
		previousFiles = &files
		if !isSettled {
			return nil
		}
		proposed, err := definitions.ReadFiles(network)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		store, err := connectStore(ctx, directory)
		if err != nil {
			return err
		}
		if err := rollout.StoreFirstDefinition(ctx, store, network); err != nil {
			return err
		}
		if err = errors.Join(authority.RecordStoreFounded(directory), rollout.ProposeDefinition(ctx, store, proposed, 0)); err == nil {
			proposedFiles = &files
		}
		return err
	}
	var previousErr error
	for ctx.Err() == nil {
		err := proposeIfEdited()
		if err != nil && ctx.Err() == nil && fmt.Sprint(err) != fmt.Sprint(previousErr) {
			logger.Warn("the store lacks the definition in this directory; retrying", "error", err)
		}
		previousErr = err
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}
