package main

import (
	"context"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/site"
)

func init() {
	command := &cobra.Command{Use: "run", Short: "Run the site until it is interrupted", Args: cobra.NoArgs}
	setSiteAction(command, addNodeFlags(command), func(settings *config.Site, _ []string) error {
		return runNode(command, &settings.Node, transport.RoleSite, func(ctx context.Context, runtime node.Runtime) error {
			return site.Run(ctx, settings, runtime)
		})
	})
}

// setSiteAction adds command to siteCommand. It runs action on the site configuration at configPath.
func setSiteAction(command *cobra.Command, configPath *string, action func(settings *config.Site, arguments []string) error) {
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
