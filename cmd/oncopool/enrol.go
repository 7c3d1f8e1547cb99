package main

import (
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/platform/node"
	"tolvera.example/oncopool/internal/platform/transport"
)

func init() {
	command := &cobra.Command{
		Use: "enrol --token-file FILE --dir DIR", Aliases: []string{"enroll"}, Args: cobra.NoArgs,
		Short: "Join a network as a site, coordinator or store node",
		Long: "Generates a key on this host, redeems the single-use token for a certificate, and writes the node's\n" +
			"configuration, credentials and the network's shared files into DIR.",
	}
	var options authority.EnrolOptions
	flags := command.Flags()
	tokenFile := flags.String("token-file", "", "`file` with the token from the network's operator")
	flags.StringVar(&options.Directory, "dir", "", "the node's `directory`")
	flags.StringVar(&options.AdminAddress, "admin-address", "127.0.0.1:9464", "`HOST:PORT` of the node's health checks and metrics")
	flags.StringVar(&options.ProxyURL, "proxy", "", "HTTP proxy for outbound connections, as http://[USER:PASSWORD@]HOST:PORT")
	markRequired(command, "token-file", "dir")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Token, err = os.ReadFile(*tokenFile); err != nil {
			return err
		}
		if err := node.CheckOwner(options.Directory); err != nil {
			return err
		}
		enrolment, err := authority.Enrol(command.Context(), options)
		if _, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && options.ProxyURL == "" {
			return fmt.Errorf("%w; check that `oncopool network serve` runs, and pass --proxy if this host needs an HTTP proxy", err)
		}
		if err != nil {
			return err
		}
		identity, output := enrolment.Identity, command.OutOrStdout()
		fmt.Fprintf(output, "Enrolled %s as a %s in region %s.\nCertificate SHA-256: %s\n", identity.Name, identity.Role, identity.Region, enrolment.Fingerprint)
		nextStep := map[transport.Role]string{
			transport.RoleSite: "site test-connection", transport.RoleCoordinator: "coordinator run", transport.RoleStore: "store run",
		}[identity.Role]
		if identity.Role == transport.RoleStore {
			fmt.Fprintf(output, "In a new network only: oncopool store init --config %s\n", enrolment.ConfigFile)
		}
		fmt.Fprintf(output, "Next: oncopool %s --config %s\n", nextStep, enrolment.ConfigFile)
		return nil
	}
	rootCommand.AddCommand(command)
}
