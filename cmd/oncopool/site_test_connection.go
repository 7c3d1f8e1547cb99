package main

import (
	"cmp"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
)

func init() {
	command := &cobra.Command{
		Use: "test-connection --config FILE", Short: "Check that the site reaches its coordinators and the authority", Args: cobra.NoArgs,
	}
	configFile := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := config.LoadSite(*configFile)
		if err != nil {
			return err
		}
		results, err := node.CheckSiteConnectivity(command.Context(), &settings.Node)
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "PEER\tPURPOSE\tADDRESS\tRESULT")
		failureCount := 0
		for _, result := range results {
			outcome := fmt.Sprintf("ok, %d ms", result.Duration.Milliseconds())
			if result.Err != nil {
				outcome = "FAILED: " + result.Err.Error()
				failureCount++
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", result.Name, result.Purpose, result.Address, outcome)
		}
		if err := table.Flush(); err != nil || failureCount == 0 {
			return err
		}
		for _, result := range results {
			if result.Err != nil {
				fmt.Fprintf(command.OutOrStdout(), "\n%s: %s\n", result.Name, cmp.Or(result.Diagnosis,
					"The network path works. If the site's certificate is revoked or expired, ask the network's operator for a new enrolment token."))
			}
		}
		return fmt.Errorf("%d of %d connections failed", failureCount, len(results))
	}
	siteCommand.AddCommand(command)
}
