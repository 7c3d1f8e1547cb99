// Command oncopool runs and queries the nodes of an oncopool network.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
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
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "oncopool:", err)
		os.Exit(1)
	}
}
