package main

import (
	"context"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/coordinator"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

func init() {
	coordinatorCommand := &cobra.Command{Use: "coordinator", Short: "Run a regional coordinator"}
	coordinatorCommand.AddCommand(newCoordinatorRunCommand())
	rootCommand.AddCommand(coordinatorCommand)
}

func newCoordinatorRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Run a coordinator", Args: cobra.NoArgs}
	configPath := addNodeFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := config.LoadCoordinator(*configPath)
		if err != nil {
			return err
		}
		return runNode(command, &settings.Node, transport.RoleCoordinator, func(ctx context.Context, runtime node.Runtime) error {
			return coordinator.Run(ctx, settings, runtime)
		})
	}
	return command
}
