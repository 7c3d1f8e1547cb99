package main

import (
	"context"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/config"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/site"
	"tolvera.example/oncopool/internal/transport"
)

func init() {
	command := &cobra.Command{Use: "run", Short: "Run the site until it is interrupted", Args: cobra.NoArgs}
	setSiteAction(command, addNodeFlags(command), func(cfg *config.Site, _ []string) error {
		return runNode(command, &cfg.Node, transport.RoleSite, func(ctx context.Context, runtime node.Runtime) error {
			return site.Run(ctx, cfg, runtime)
		})
	})
}

// setSiteAction adds command to siteCommand. It runs action on the site configuration at configPath.
func setSiteAction(command *cobra.Command, configPath *string, action func(cfg *config.Site, arguments []string) error) {
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cfg, err := config.LoadSite(*configPath)
		if err != nil {
			return err
		}
		if err := checkOwner(cfg.CredentialsDir); err != nil {
			return err
		}
		return action(cfg, arguments)
	}
	siteCommand.AddCommand(command)
}
