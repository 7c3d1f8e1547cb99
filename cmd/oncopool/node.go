package main

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/hugepages"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/fault"
)

const allowFaultsFlag = "allow-faults"

// addNodeFlags adds the flags of a command that calls runNode, and returns the value of --config.
func addNodeFlags(command *cobra.Command) *string {
	command.Flags().Bool(allowFaultsFlag, false, "apply the [faults] table of the configuration; for test clusters only")
	return addConfigFlag(command)
}

// runNode runs one role until the command's context is done.
func runNode(command *cobra.Command, settings *config.Node, role transport.Role, runRole node.RoleFunc) error {
	if err := node.CheckOwner(settings.CredentialsDir); err != nil {
		return err
	}
	ignoreTerminalSignals()
	go hugepages.CollapseProgram()
	options := node.Options{Config: settings, Role: role, LogOutput: os.Stderr}
	if isAllowed, _ := command.Flags().GetBool(allowFaultsFlag); isAllowed {
		options.InjectFaults = fault.Inject
	}
	return node.Run(command.Context(), options, runRole)
}

// ignoreTerminalSignals keeps a service running after the reader of its standard error has gone, or a log rotation
// has sent SIGHUP. systemd counts an end by either signal as clean, and would not restart the service.
func ignoreTerminalSignals() { signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP) }
