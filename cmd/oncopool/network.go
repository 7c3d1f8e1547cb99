package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
)

var networkCommand = &cobra.Command{Use: "network", Short: "Create a network, and admit or revoke its nodes"}

func init() {
	networkCommand.AddCommand(newNetworkServeCommand(), newNetworkListCommand())
	networkCommand.AddCommand(logAdministration(
		newNetworkInitCommand(), newNetworkReplaceRootCommand(), newNetworkDefineCommand(),
		newNetworkAddCommand(transport.RoleStore), newNetworkAddCommand(transport.RoleCoordinator), newNetworkAddCommand(transport.RoleSite),
		newNetworkAddSitesCommand(), newNetworkInviteCommand(), newNetworkRevokeCommand(), newNetworkRemoveCommand())...)
	networkCommand.AddCommand(newNetworkRegimensCommand())
	rootCommand.AddCommand(networkCommand)
}

func addAuthorityDirFlag(command *cobra.Command) *string {
	path := command.Flags().String("dir", "", "the authority's `directory`")
	markRequired(command, "dir")
	return path
}

func addTokenLifetimeFlag(command *cobra.Command) *time.Duration {
	return command.Flags().Duration("valid-for", authority.DefaultTokenLifetime, "validity of the token")
}

func openAuthority(path string) (*authority.Directory, error) {
	if err := node.CheckOwner(path); err != nil {
		return nil, err
	}
	return authority.Open(path)
}

// setAuthorityAction makes command open the directory in --dir and call run.
func setAuthorityAction(command *cobra.Command, run func(directory *authority.Directory, arguments []string) error) *cobra.Command {
	path := addAuthorityDirFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		directory, err := openAuthority(*path)
		if err != nil {
			return err
		}
		return run(directory, arguments)
	}
	return command
}

func newNetworkInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "init NAME --dir DIR --authority HOST:PORT", Short: "Create a network's root key and shared files", Args: cobra.ExactArgs(1),
	}
	var network config.Network
	path, flags := addAuthorityDirFlag(command), command.Flags()
	flags.StringVar(&network.AuthorityAddress, "authority", "", "`HOST:PORT` under which nodes reach 'network serve'")
	addDefinitionFlags(flags, &network.TherapiesFile, &network.OncoTreeFile, &network.GeneAliasesFile, &network.RegimensFile)
	lifetime := flags.Duration("certificate-lifetime", authority.DefaultCertificateLifetime, "validity of node certificates")
	markRequired(command, "authority")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		network.Name, network.NetworkVersion = arguments[0], transport.NewestVersion
		if err := authority.Create(*path, network, *lifetime); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Created network %s in %s. Back up this directory: it holds the root key.\n"+
			"Next: add 3 or 5 store nodes and the coordinators, then run `oncopool network serve --dir %[2]s`.\n", network.Name, *path)
		return nil
	}
	return command
}

func newNetworkReplaceRootCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "replace-root TOKEN_DIRECTORY --dir DIR", Short: "Replace a stolen, lost or expiring root key", Args: cobra.ExactArgs(1),
		Long: "Overwrites the root key, and writes an enrolment token for each node that is not revoked into TOKEN_DIRECTORY.\n" +
			"Every node must stop and enrol again. Saved answers and the sites' budgets are kept.",
	}
	path, lifetime := addAuthorityDirFlag(command), addTokenLifetimeFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := node.CheckOwner(*path); err != nil {
			return err
		}
		root, err := authority.ReplaceRoot(*path, arguments[0], *lifetime)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Replaced the root. Its SHA-256: %s\n"+
			"Next: back up %s, start `oncopool network serve`, and send each token in %s to its node over a private channel.\n",
			pki.ComputeFingerprint(root), *path, arguments[0])
		directory, err := authority.Open(*path)
		if err != nil {
			return err
		}
		members, err := directory.ListMembers()
		for _, member := range members {
			if member.IsUnconfirmed {
				command.PrintErrf("%s has no token: only a certificate of the old root admitted it. If it belongs to the network, run `oncopool network invite %[1]s`.\n", member.Name)
			}
		}
		return err
	}
	return command
}

func newNetworkServeCommand() *cobra.Command {
	command := &cobra.Command{Use: "serve --dir DIR", Short: "Serve enrolments, certificate renewals and revocations", Args: cobra.NoArgs}
	address := command.Flags().String("listen", "", "`HOST:PORT` to listen on (default the port of the authority address, on every interface)")
	return setAuthorityAction(command, func(directory *authority.Directory, _ []string) error {
		if *address == "" {
			network, err := config.LoadNetwork(directory.GetNetworkFile())
			if err != nil {
				return err
			}
			_, port, _ := net.SplitHostPort(network.AuthorityAddress)
			*address = net.JoinHostPort("", port)
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return err
		}
		ignoreTerminalSignals()
		logger := node.NewLogger(os.Stderr, slog.LevelInfo).With("role", "authority")
		go proposeEditedDefinitions(command.Context(), filepath.Dir(directory.GetNetworkFile()), logger)
		var watching sync.WaitGroup
		defer watching.Wait()
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		watching.Go(func() { watchStore(ctx, filepath.Dir(directory.GetNetworkFile()), logger) })
		return directory.Serve(ctx, listener, logger)
	})
}

func newNetworkAddCommand(role transport.Role) *cobra.Command {
	command := &cobra.Command{
		Use:   fmt.Sprintf("add-%s NAME --dir DIR --region REGION", role),
		Short: fmt.Sprintf("Admit a %s and print its single-use enrolment token", role), Args: cobra.ExactArgs(1),
	}
	added, flags := authority.NewMember{Identity: transport.Identity{Role: role}}, command.Flags()
	flags.StringVar(&added.Region, "region", "", "the node's region")
	markRequired(command, "region")
	if role != transport.RoleSite {
		flags.StringVar(&added.Address, "address", "", "`HOST:PORT` under which other nodes reach the node")
		markRequired(command, "address")
	}
	if role == transport.RoleCoordinator {
		flags.StringVar(&added.APIURL, "api-url", "", "https://HOST:PORT under which clinicians reach the API")
		flags.StringVar(&added.BackupRegion, "backup-region", "", "region that serves this region's sites while its coordinators are down")
		markRequired(command, "api-url")
	}
	lifetime := addTokenLifetimeFlag(command)
	return setAuthorityAction(command, func(directory *authority.Directory, arguments []string) error {
		added.Name = arguments[0]
		token, err := directory.AddMember(added, *lifetime)
		if err != nil {
			return err
		}
		return printEnrolmentToken(command, added.Name, token)
	})
}

func newNetworkInviteCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "invite NAME --dir DIR", Short: "Print a new token for a node that lost its key or whose token expired", Args: cobra.ExactArgs(1),
		Long: "Prints a new single-use token. When it is used, the node's earlier certificates are revoked.",
	}
	lifetime := addTokenLifetimeFlag(command)
	return setAuthorityAction(command, func(directory *authority.Directory, arguments []string) error {
		token, err := directory.Invite(arguments[0], *lifetime)
		if err != nil {
			return err
		}
		return printEnrolmentToken(command, arguments[0], token)
	})
}

func printEnrolmentToken(command *cobra.Command, name string, token []byte) error {
	fmt.Fprintf(command.ErrOrStderr(), "Send the token to the host of %s over a private channel, and run `oncopool enrol` there.\n", name)
	_, err := command.OutOrStdout().Write(token)
	return err
}

func newNetworkListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list --dir DIR", Short: "List the admitted nodes and the state of their credentials", Args: cobra.NoArgs}
	return setAuthorityAction(command, func(directory *authority.Directory, _ []string) error {
		members, err := directory.ListMembers()
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tROLE\tREGION\tSTATE")
		for _, member := range members {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", member.Name, member.Role, member.Region, member.DescribeState())
		}
		return table.Flush()
	})
}

func newNetworkRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revoke NAME --dir DIR", Short: "Revoke a node's certificates and token, or the operator's credentials", Args: cobra.ExactArgs(1),
		Long: "Every node that reaches the authority disconnects the revoked node within seconds.\n" +
			"A revoked site stays on the roster, as missing, until `network remove`.\n" +
			"The NAME operator revokes every copy of DIR/operator, and writes new credentials there.",
	}
	return setAuthorityAction(command, func(directory *authority.Directory, arguments []string) error {
		if arguments[0] == authority.OperatorDirName {
			if err := directory.ReplaceOperator(); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "This directory has new operator credentials. Back it up.")
		} else if err := directory.Revoke(arguments[0]); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Revoked %s. This takes effect through `oncopool network serve`, which must be running.\n", arguments[0])
		return nil
	})
}

func newNetworkRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "remove NAME --dir DIR", Short: "Revoke a node and take it out of the network", Args: cobra.ExactArgs(1),
		Long: "A removed site no longer counts toward coverage; saved answers keep its packets.\n" +
			"A removed coordinator or store node is deleted from the network file. A store node must have been replaced first.",
	}
	return setStoreAction(command, 15*time.Second, func(ctx context.Context, store kv.Client, arguments []string) error {
		directory, err := openAuthority(command.Flag("dir").Value.String())
		if err != nil {
			return err
		}
		checkStoreNode := func() error { return checkNotStoreMember(ctx, command.Flag("dir").Value.String(), arguments[0]) }
		removeFromRoster := func(enrolmentID *big.Int) error { return roster.Remove(ctx, store, arguments[0], enrolmentID) }
		if err := directory.Remove(arguments[0], removeFromRoster, checkStoreNode); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Removed %s.\n", arguments[0])
		return nil
	})
}
