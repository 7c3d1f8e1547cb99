package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/node"
)

func init() {
	rootCommand.Version = node.GetVersion()
	rootCommand.AddCommand(&cobra.Command{
		Use: "version", Short: "Print the program's version", Args: cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "oncopool %s %s %s/%s\n", node.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	})
}
