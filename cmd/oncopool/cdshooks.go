package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/cdshooks"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/node"
)

func init() {
	command := &cobra.Command{
		Use:   "cds-hooks",
		Short: "Serve CDS Hooks to the hospital's health record system",
		Long: "The service runs inside the hospital. It builds a tumor profile from prefetched mCODE data, and sends\n" +
			"that profile, and nothing else, to the network when a clinician selects an anticancer drug.",
		Args: cobra.NoArgs,
	}
	options := cdshooks.Options{Logger: node.NewLogger(os.Stderr, slog.LevelInfo)}
	connection, loadDefinition, flags := addConnectionFlags(command), addDefinitionLoaderFlags(command), command.Flags()
	address := flags.String("listen", "127.0.0.1:8460", "`address` to listen on; any other than loopback needs --tls-certificate")
	certificateFile := flags.String("tls-certificate", "", "PEM `file` of the service's certificate")
	keyFile := flags.String("tls-key", "", "PEM `file` of the certificate's key")
	flags.StringVar(&options.BaseURL, "base-url", "", "`URL` at which the CDS client reaches the service (default: http:// and the loopback address)")
	flags.StringVar(&options.WebURL, "web-url", "", "coordinator `URL` that cards link to (default: the first coordinator)")
	flags.StringVar(&options.Issuer, "issuer", "", "the iss claim of the trusted CDS client")
	keySetLocation := flags.String("jwks", "", "JWK Set `file` or URL with the CDS client's public keys")
	mappingFile := flags.String("mapping", "", "TOML `file` that translates the hospital's diagnoses and drugs")
	endpoint := flags.String("endpoint", "", "the outcome to count: response, no_next_treatment_6m or alive_12m (default: the network's default_endpoint)")
	therapyLevel := flags.String("therapy-level", "", "class, the default, or regimen, which also sends the ECOG and asks a consultation")
	markRequired(command, "issuer", "jwks")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *certificateFile != "" && options.BaseURL == "" {
			return errors.New("--tls-certificate needs --base-url, the https URL at which the CDS client reaches the service")
		}
		ignoreTerminalSignals()
		var err error
		if options.Endpoint, err = profile.NormalizeEndpoint(*endpoint); err != nil {
			return fmt.Errorf("--%w", err)
		}
		if options.TherapyLevel, err = notation.NormalizeTherapyLevel(*therapyLevel); err != nil {
			return err
		}
		if options.GetMapping, err = cdshooks.FollowDefinition(command.Context(), *mappingFile, loadDefinition, options.Logger); err != nil {
			return err
		}
		if options.KeySet, err = cdshooks.LoadKeySet(command.Context(), *keySetLocation); err != nil {
			return fmt.Errorf("--jwks: %w", err)
		}
		if options.Client, err = connection.newClient(auth.RoleClinician); err != nil {
			return err
		}
		listener, err := cdshooks.Listen(*address, *certificateFile, *keyFile)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer listener.Close()
		if *certificateFile == "" {
			options.BaseURL = cmp.Or(options.BaseURL, "http://"+listener.Addr().String())
		}
		options.WebURL = cmp.Or(options.WebURL, options.Client.GetPreferredURL())
		handler, err := cdshooks.NewHandler(options)
		if err != nil {
			return err
		}
		options.Logger.Info("serving CDS Hooks", "base_url", options.BaseURL)
		return cdshooks.Serve(command.Context(), listener, handler)
	}
	rootCommand.AddCommand(command)
}
