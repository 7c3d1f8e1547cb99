// Command oncopool runs and queries the nodes of an oncopool network.
package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// rootCommand is the command tree. Each command's file adds itself in init.
var rootCommand = &cobra.Command{
	Use:           "oncopool",
	Short:         "Pool treatment outcomes across hospitals without moving patient records",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// siteCommand groups the commands that run inside a hospital.
var siteCommand = &cobra.Command{Use: "site", Short: "Run and manage a hospital's site"}

func main() {
	rootCommand.AddCommand(siteCommand)
	rejectUnknownSubcommands(rootCommand)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	command, err := rootCommand.ExecuteContextC(ctx)
	stop()
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted && command.Flag("ca-file") != nil {
		err = fmt.Errorf("%w; pass the network's ca.pem as --ca-file", err)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "oncopool:", err)
		if failure, hasCode := errors.AsType[exitCodeError](err); hasCode {
			os.Exit(failure.exitCode)
		}
		os.Exit(1)
	}
}

// exitCodeError is the error of a command that documents its exit codes.
type exitCodeError struct {
	error
	exitCode int
}

// rejectUnknownSubcommands makes each command group of root fail on a mistyped
// subcommand. By default cobra prints the group's help and exits with 0.
func rejectUnknownSubcommands(root *cobra.Command) {
	for _, group := range root.Commands() {
		if group.Runnable() {
			continue
		}
		group.FParseErrWhitelist.UnknownFlags, group.SuggestionsMinimumDistance = true, 2
		group.RunE = func(_ *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return group.Help()
			}
			advice := fmt.Sprintf("see `%s --help`", group.CommandPath())
			if suggestions := group.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				advice = fmt.Sprintf("did you mean %s?", strings.Join(suggestions, " or "))
			}
			return fmt.Errorf("%q has no command %q; %s", group.CommandPath(), arguments[0], advice)
		}
	}
}
