package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

func newClusterRestartCommand() *cobra.Command {
	command := &cobra.Command{Use: "restart --dir DIR [NODE...]", Short: "Restart this host's running nodes one at a time, as in a rolling upgrade"}
	directory := command.Flags().String("dir", "", "`directory` of the running cluster")
	nodeBinary := command.Flags().String("node-binary", "", "absolute `path` of the program that runs the nodes (default: this one)")
	markRequired(command, "dir")
	command.RunE = func(command *cobra.Command, names []string) error {
		cluster, err := manifest.Read(*directory)
		if err != nil {
			return err
		}
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		for _, name := range names {
			if !slices.ContainsFunc(cluster.Nodes, func(node manifest.Node) bool { return node.Name == name }) {
				return fmt.Errorf("the cluster has no node %q", name)
			}
		}
		for _, node := range cluster.Nodes {
			if len(names) > 0 && !slices.Contains(names, node.Name) {
				continue
			}
			startedAt := time.Now()
			if wasRunning, err := localcluster.RestartNode(command.Context(), node, cmp.Or(*nodeBinary, executable)); err != nil {
				return err
			} else if wasRunning {
				fmt.Fprintf(command.OutOrStdout(), "Restarted %s in %.1f s\n", node.Name, time.Since(startedAt).Seconds())
			}
		}
		return nil
	}
	return command
}
