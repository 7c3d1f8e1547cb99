package main

import (
	"io"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/method/regimen"
)

func newNetworkRegimensCommand() *cobra.Command {
	return &cobra.Command{
		Use: "regimens", Short: "Print the built-in regimen lists, as a start for a network's own file", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := io.WriteString(command.OutOrStdout(), regimen.BuiltinText)
			return err
		},
	}
}
