package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store"
)

// backupLockFileName keeps two backups of one node from sharing its checkpoint directory.
const backupLockFileName = "backup.lock"

func init() {
	storeCommand := &cobra.Command{Use: "store", Short: "Run, back up, restore or change the nodes of the replicated answer store"}
	storeCommand.AddCommand(newStoreInitCommand(), newStoreRunCommand(), newStoreBackupCommand(), newStoreRestoreCommand(), newStoreSetMembersCommand(), newStoreDisplacedCommand())
	rootCommand.AddCommand(storeCommand)
}

func newStoreInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Prepare the data directory of a new, empty store",
		Long: "Prepare the data directory of a new, empty store. Run it on each node when the network is created.\n" +
			"A node that replaces a lost one needs no init: it copies the data from the others.",
		Args: cobra.NoArgs,
	}
	return setStoreDirectoryAction(command, node.LockFileName, func(settings *config.Store, options store.Options, _ []string) error {
		if err := store.Initialize(options); err != nil {
			return err
		}
		if options.IsStoreFounded {
			command.PrintErrln("This network has had a store. Unless most nodes have kept their disks, the API gives 503 until `oncopool token resume`.")
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Initialized %s. It becomes ready when all store nodes run.\n", settings.Name)
		return err
	})
}

func newStoreBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup OUTPUT_DIRECTORY",
		Short: "Write an encrypted backup of a running node to a new directory",
		Long:  "Verify a consistent state of a running node, and write it to a new directory in encrypted form. Run it on the node's host.",
		Args:  cobra.ExactArgs(1),
	}
	keptCount := command.Flags().Int("keep", 0,
		"write to a subdirectory named by the node and the time, then delete all but the node's latest `count` backups there")
	return setStoreDirectoryAction(command, backupLockFileName, func(settings *config.Store, options store.Options, arguments []string) error {
		credentials, err := pki.LoadCredentials(settings.CredentialsDir)
		if err != nil {
			return err
		}
		secret, err := selectBackupSecret(settings.CredentialsDir, command.ErrOrStderr())
		if err != nil {
			return err
		}
		endpoint, outputDirectory := &transport.Endpoint{Credentials: credentials}, arguments[0]
		if command.Flags().Changed("keep") {
			outputDirectory, err = store.RotateBackups(command.Context(), options, endpoint, outputDirectory, *keptCount, secret)
		} else {
			err = store.Backup(command.Context(), options, endpoint, outputDirectory, secret)
		}
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote and verified the backup of %s in %s.\n", settings.Name, outputDirectory)
		return err
	})
}

func newStoreRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore BACKUP_DIRECTORY",
		Short: "Copy a node's backup into its empty data directory",
		Args:  cobra.ExactArgs(1),
	}
	keyFile := command.Flags().String("key-file", "", "a saved backup key `file`, if the node's credentials lack the backup's key")
	return setStoreDirectoryAction(command, node.LockFileName, func(settings *config.Store, options store.Options, arguments []string) error {
		secrets, err := readBackupSecrets(settings.CredentialsDir, *keyFile)
		if err != nil {
			return err
		}
		if err := store.Restore(command.Context(), options, arguments[0], secrets...); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Restored %s. When it starts, it copies newer data from the other nodes.\n", settings.Name)
		return err
	})
}

// setStoreDirectoryAction makes command load --config and call run under a lock in the data directory.
func setStoreDirectoryAction(command *cobra.Command, lockFileName string, run func(settings *config.Store, options store.Options, arguments []string) error) *cobra.Command {
	configPath := addConfigFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		settings, err := config.LoadStore(*configPath)
		if err != nil {
			return err
		}
		if err := node.CheckOwner(settings.CredentialsDir); err != nil {
			return err
		}
		network, err := config.LoadDistributedNetwork(settings.NetworkFile)
		if err != nil {
			return err
		}
		lock, err := node.LockDirectory(settings.DataDir, lockFileName)
		if err != nil {
			return err
		}
		defer lock.Close()
		return run(settings, store.NewOptions(settings, network), arguments)
	}
	return command
}

func newStoreRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Run a store node", Args: cobra.NoArgs}
	configPath := addNodeFlags(command)
	absentNodes := command.Flags().StringSlice("recover-without", nil,
		"finish a cold start without these `nodes`; answers are missing until they return, unless the disks of all other nodes are current")
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := config.LoadStore(*configPath)
		if err != nil {
			return err
		}
		return runNode(command, &settings.Node, transport.RoleStore, func(ctx context.Context, runtime node.Runtime) error {
			return store.Run(ctx, settings, runtime, *absentNodes)
		})
	}
	return command
}
