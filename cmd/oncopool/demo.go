package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/testbed/demo"
	"tolvera.example/oncopool/internal/testbed/localcluster"
)

func init() {
	command := &cobra.Command{Use: "demo", Short: "Start a small synthetic network and answer for four patients", Args: cobra.NoArgs}
	shouldExit := command.Flags().Bool("exit", false, "stop after the answers instead of serving")
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := os.MkdirTemp("", "oncopool-demo-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		cluster, err := startCluster(command, demo.NewOptions(), localcluster.StartOptions{Directory: directory})
		if cluster == nil {
			return err
		}
		defer cluster.Stop()
		output := command.OutOrStdout()
		if err := demo.Run(command.Context(), cluster.Manifest, output); err != nil || *shouldExit {
			return err
		}
		fmt.Fprintf(output, "\nThe network keeps running. These links open its web page, signed in:\n  clinician  %s\n  auditor    %s\nOr, in another terminal:\n"+
			"  %[3]s query --cluster %[4]s --cancer-type SKCM --biomarker BRAF:V600E\n  %[3]s status --cluster %[4]s\n"+
			"Press Ctrl-C to stop it and delete its files.\n",
			demo.FormatLink(cluster.Manifest, cluster.Manifest.Tokens.Clinician), demo.FormatLink(cluster.Manifest, cluster.Manifest.Tokens.Auditor),
			cluster.Manifest.Nodes[0].Command[0], directory)
		<-command.Context().Done()
		return nil
	}
	rootCommand.AddCommand(command)
}
