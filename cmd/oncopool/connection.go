package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

const tokenVariable = "ONCOPOOL_TOKEN"

// connectionFlags selects the coordinators and the token of a command that calls the HTTP API.
type connectionFlags struct {
	clusterDirectory, tokenFile, caFile string
	urls                                []string
}

func addConnectionFlags(command *cobra.Command) *connectionFlags {
	f, flags := &connectionFlags{}, command.Flags()
	flags.StringVar(&f.clusterDirectory, "cluster", "", "`directory` of a local cluster, which supplies the URLs and a token")
	flags.StringSliceVar(&f.urls, "url", nil, "a coordinator's API `URL`; repeat it for failover")
	flags.StringVar(&f.tokenFile, "token-file", "", "`file` that holds the bearer token; with --url the default is $"+tokenVariable)
	flags.StringVar(&f.caFile, "ca-file", "", "PEM `file` of the authority that signs https coordinators (default: the system's)")
	return f
}

// newClient returns a client. role selects among a local cluster's tokens.
func (f *connectionFlags) newClient(role auth.Role) (*client.Client, error) {
	options, caFile := client.Options{URLs: f.urls, Token: strings.TrimSpace(os.Getenv(tokenVariable))}, f.caFile
	if f.clusterDirectory != "" {
		cluster, err := manifest.Read(f.clusterDirectory)
		if err != nil {
			return nil, err
		}
		options.Token = cluster.Tokens.Clinician
		if role == auth.RoleAuditor {
			options.Token = cluster.Tokens.Auditor
		}
		if len(options.URLs) == 0 {
			options.URLs = cluster.ListAPIURLs()
		}
		if caFile == "" {
			caFile = cluster.CAFile
		}
	}
	if f.tokenFile != "" {
		token, err := os.ReadFile(f.tokenFile)
		if err != nil {
			return nil, fmt.Errorf("--token-file: %w", err)
		}
		options.Token = strings.TrimSpace(string(token))
	}
	switch {
	case len(options.URLs) == 0:
		return nil, errors.New("give --cluster DIR or --url URL")
	case strings.HasPrefix(options.Token, "-----BEGIN"):
		return nil, errors.New("the token is an enrolment token or a key; `oncopool token issue` prints an API token")
	case len(strings.Fields(options.Token)) != 1:
		return nil, errors.New("give one token, in the file of --token-file or in $" + tokenVariable)
	}
	if caFile != "" {
		var err error
		if options.RootCAs, err = pki.LoadPool(caFile); err != nil {
			return nil, fmt.Errorf("--ca-file: %w", err)
		}
	}
	return client.New(options)
}
