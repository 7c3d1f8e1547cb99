package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/identity/authority"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/proxy"
	"tolvera.example/oncopool/internal/platform/transport"
)

func init() { rootCommand.AddCommand(newEnrolCommand(printStepAfterEnrolment)) }

func newEnrolCommand(printNextStep func(io.Writer, *authority.Enrolment)) *cobra.Command {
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
		if err != nil {
			return addDiagnosis(command.Context(), options.ProxyURL, err)
		}
		identity, output := enrolment.Identity, command.OutOrStdout()
		fmt.Fprintf(output, "Enrolled %s as a %s in region %s.\nCertificate SHA-256: %s\n", identity.Name, identity.Role, identity.Region, enrolment.Fingerprint)
		printNextStep(output, enrolment)
		return nil
	}
	return command
}

func printStepAfterEnrolment(output io.Writer, enrolment *authority.Enrolment) {
	nextStep := map[transport.Role]string{
		transport.RoleSite: "site test-connection", transport.RoleCoordinator: "coordinator run", transport.RoleStore: "store run",
	}[enrolment.Identity.Role]
	if enrolment.Identity.Role == transport.RoleStore {
		fmt.Fprintf(output, "In a new network only: oncopool store init --config %s\n", enrolment.ConfigFile)
	}
	fmt.Fprintf(output, "Next: oncopool %s --config %s\n", nextStep, enrolment.ConfigFile)
}

// addDiagnosis appends the cause of a failed request to the authority.
func addDiagnosis(ctx context.Context, proxyURL string, err error) error {
	if failure, isRequestError := errors.AsType[*url.Error](err); isRequestError && failure.Op != "parse" {
		// The request was sent, so both URLs are valid.
		target, _ := url.Parse(failure.URL)
		dial, _ := proxy.NewDialFunc(proxyURL)
		if diagnosis := node.DiagnoseConnection(ctx, dial, transport.Peer{Address: target.Host}, err); diagnosis != "" {
			return fmt.Errorf("%w\n%s", err, diagnosis)
		}
	}
	return err
}
