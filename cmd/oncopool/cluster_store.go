package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/testbed/localcluster"
)

func newClusterAddStoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-store NAME --dir DIR --port PORT --admin-port PORT",
		Short: "Write the credentials and configuration of a further store node",
		Long:  "Write the credentials and configuration of a further store node. In a cluster from 'cluster plan', run it on every host.",
		Args:  cobra.ExactArgs(1),
	}
	var added localcluster.NewStore
	flags := command.Flags()
	directory := flags.String("dir", "", "`directory` of the cluster")
	flags.StringVar(&added.Host, "host", "127.0.0.1", "the cluster's host that runs the node")
	flags.IntVar(&added.Port, "port", 0, "`port` for the other nodes")
	flags.IntVar(&added.AdminPort, "admin-port", 0, "`port` of /readyz and /metrics")
	flags.StringVar(&added.ReplacedName, "replaces", "", "`name` of a store node that the cluster's next start omits")
	markRequired(command, "dir", "port", "admin-port")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		added.Name = arguments[0]
		configPath, err := localcluster.AddStore(*directory, added)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Next: run `oncopool store run --allow-faults --config %s` on %s, then `oncopool store set-members`.\n", configPath, added.Host)
		return err
	}
	return command
}
