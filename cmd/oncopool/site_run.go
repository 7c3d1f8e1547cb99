package main

import (
	"context"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/site"
	"tolvera.example/oncopool/internal/site/versions"
)

func init() {
	worker := &cobra.Command{
		Use: "worker", Short: "Run one task of a running site", Args: cobra.NoArgs, Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return versions.RunWorker(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
	siteCommand.AddCommand(worker)
	workers := versions.WorkerOptions{Arguments: []string{siteCommand.Name(), worker.Name()}, MinFileBytes: versions.DefaultMinWorkerFileBytes}
	command := &cobra.Command{Use: "run", Short: "Run the site until it is interrupted", Args: cobra.NoArgs}
	addSiteCommand(command, addNodeFlags(command), func(settings *config.Site, _ []string) error {
		return runNode(command, &settings.Node, transport.RoleSite, func(ctx context.Context, runtime node.Runtime) error {
			return site.Run(ctx, settings, runtime, workers)
		})
	})
}

// setSiteAction is addSiteCommand for a command whose process also runs the tasks that it causes at the running site.
func setSiteAction(command *cobra.Command, configPath *string, action func(settings *config.Site, arguments []string) error) {
	addSiteCommand(command, configPath, func(settings *config.Site, arguments []string) error {
		command.SetContext(versions.OfferProcess(command.Context(), settings))
		return action(settings, arguments)
	})
}

// addSiteCommand adds command to siteCommand. It runs action on the site configuration at configPath.
func addSiteCommand(command *cobra.Command, configPath *string, action func(settings *config.Site, arguments []string) error) {
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		settings, err := config.LoadSite(*configPath)
		if err != nil {
			return err
		}
		if err := node.CheckOwner(settings.CredentialsDir); err != nil {
			return err
		}
		return action(settings, arguments)
	}
	siteCommand.AddCommand(command)
}
