package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/coordinator/rollout"
	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
)

func init() {
	networkCommand.AddCommand(append(logAdministration(newNetworkRaiseVersionCommand()), newNetworkCheckCommand())...)
}

func newNetworkRaiseVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "raise-version --dir DIR", Short: "Let the nodes write this release's formats, once all of them run it", Args: cobra.NoArgs,
		Long: "Sets network_version to that of this release. Afterwards no node can return to the earlier release.",
	}
	isForced := command.Flags().Bool("force", false, "raise it although nodes are outdated or unreachable; they must upgrade before they work again")
	return setRegistryAction(command, time.Minute, func(ctx context.Context, store kv.Client, _ []string) error {
		directory := command.Flag("dir").Value.String()
		network, err := loadAuthorityNetwork(directory)
		if err != nil {
			return err
		}
		endpoint, err := newOperatorEndpoint(directory)
		if err != nil {
			return err
		}
		outdated, err := rollout.ListOutdatedNodes(ctx, store, endpoint, network)
		if err != nil {
			return err
		}
		var client *authority.Client
		if network.AuthorityAddress != "" && len(outdated) == 0 && !*isForced {
			credentials, err := pki.LoadCredentials(filepath.Join(directory, authority.OperatorDirName))
			if err != nil {
				return err
			}
			client = authority.NewClient(network.AuthorityAddress, transport.DialTCP, credentials)
			defer client.Close()
			outdated = client.ListOutdated(ctx, authority.ContactTimeout)
		}
		if len(outdated) > 0 && !*isForced {
			return fmt.Errorf("%d nodes may not support network version %d; upgrade and start them, or pass --force:\n%s",
				len(outdated), transport.NewestVersion, strings.Join(outdated, "\n"))
		}
		if err := replayUnlimitedRequesters(ctx, command, store); err != nil {
			return err
		}
		if err := authority.RaiseNetworkVersion(directory); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "The network's version is %d.\n", transport.NewestVersion)
		// An import reads the version from its site's copy of the network file.
		if client != nil {
			if err := client.WaitForSiteFiles(ctx, 2*authority.ContactTimeout); err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: an import may still use the earlier version: %v\n", err)
			}
		}
		return nil
	})
}

func newNetworkCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check --dir DIR", Short: "Validate the shared files, as the authority does before it distributes them", Args: cobra.NoArgs}
	return setAuthorityAction(command, func(directory *authority.Directory, _ []string) error {
		err := directory.ValidateSharedFiles()
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), "The shared files are valid.")
		}
		return err
	})
}
