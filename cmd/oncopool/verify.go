package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
)

func init() {
	rootCommand.AddCommand(newVerifyCommand())
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify (QUERY_ID | --answer FILE --packets FILE)",
		Short: "Recompute an answer from its packets; exit 0 only if it is identical",
		Args:  cobra.MaximumNArgs(1),
	}
	connection := addConnectionFlags(command)
	answerFile := command.Flags().String("answer", "", "`file` from get --json")
	packetsFile := command.Flags().String("packets", "", "`file` from get --packets")
	command.MarkFlagsRequiredTogether("answer", "packets")
	rules := addRulesFlags(command, connection)
	attest := addAttestFlags(command, connection)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		roots, err := attest.loadRoots()
		if err != nil {
			return err
		}
		var answerJSON, packetsJSON []byte
		switch {
		case (len(arguments) == 1) == (*answerFile != ""):
			return errors.New("give either QUERY_ID, or --answer and --packets")
		case len(arguments) == 1:
			answerJSON, packetsJSON, err = fetchDocuments(command.Context(), connection, arguments[0])
		default:
			if answerJSON, err = os.ReadFile(*answerFile); err == nil {
				packetsJSON, err = os.ReadFile(*packetsFile)
			}
		}
		if err != nil {
			return err
		}
		if err := answer.Verify(answerJSON, packetsJSON); err != nil {
			return err
		}
		rulesResult, err := rules.checkAssessments(command.Context(), answerJSON, packetsJSON)
		if err != nil {
			return err
		}
		verified, err := (&client.Response{Body: answerJSON}).DecodeAnswer()
		if err != nil {
			return err
		}
		if len(arguments) == 1 && verified.QueryID != arguments[0] {
			return fmt.Errorf("%w: the coordinator returned the answer of query %q", answer.ErrMismatch, verified.QueryID)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "verified: the packets of %d sites reproduce the answer of query %q byte for byte\n%s\n",
			len(verified.Included), verified.QueryID, rulesResult)
		if err != nil || roots == nil {
			return err
		}
		return attest.checkAttestations(command, verified, packetsJSON, roots)
	}
	return command
}

// rulesFlags selects the definition under which verify applies the clinical rules again.
type rulesFlags struct {
	connection     *connectionFlags
	loadDefinition func() (*definition.Definition, error)
	// namesFiles reports whether a flag names a file of the definition.
	namesFiles func() bool
}

func addRulesFlags(command *cobra.Command, connection *connectionFlags) *rulesFlags {
	namesFiles := func() bool {
		return slices.ContainsFunc([]string{"network", "therapies", "regimens"}, command.Flags().Changed)
	}
	return &rulesFlags{connection, addDefinitionLoaderFlags(command), namesFiles}
}

// checkAssessments returns the line that says whether the clinical rules were applied again. It tries the given or the built-in definition, and then a coordinator's.
// No site signs the name of a definition, so an answer that names another one than the auditor's files is an error.
func (f *rulesFlags) checkAssessments(ctx context.Context, answerJSON, packetsJSON []byte) (string, error) {
	network, err := f.loadDefinition()
	if err != nil {
		return "", err
	}
	err = answer.VerifyAssessments(answerJSON, packetsJSON, network)
	if errors.Is(err, answer.ErrOtherDefinition) && f.namesFiles() {
		return "", fmt.Errorf("the packets reproduce the answer, but not under the given files: %w", err)
	}
	if errors.Is(err, answer.ErrOtherDefinition) && (f.connection.clusterDirectory != "" || len(f.connection.urls) > 0) {
		if network, err = fetchDefinition(ctx, f.connection); err != nil {
			return "", fmt.Errorf("read the network's definition: %w", err)
		}
		err = answer.VerifyAssessments(answerJSON, packetsJSON, network)
	}
	switch {
	case errors.Is(err, answer.ErrOtherDefinition):
		return "not checked: the clinical standings, which need the network's files of the answer's time; give --network, --therapies or --regimens", nil
	case errors.Is(err, answer.ErrEarlierRules):
		return "not checked: the clinical standings, because " + err.Error(), nil
	}
	return "verified: the clinical rules give its standings and warnings", err
}

func fetchDefinition(ctx context.Context, connection *connectionFlags) (*definition.Definition, error) {
	apiClient, err := connection.newClient(auth.RoleAuditor)
	if err != nil {
		return nil, err
	}
	served, err := apiClient.GetDefinition(ctx)
	if err != nil {
		return nil, err
	}
	var files definition.Files
	copy(files[:], served.Files)
	return definition.Parse(files, definition.Paths{}, "")
}

func fetchDocuments(ctx context.Context, connection *connectionFlags, queryID string) (answerJSON, packetsJSON []byte, err error) {
	apiClient, err := connection.newClient(auth.RoleAuditor)
	if err != nil {
		return nil, nil, err
	}
	var packetsResponse *client.Response
	var packetsRead errgroup.Group
	packetsRead.Go(func() (err error) {
		packetsResponse, err = apiClient.GetPackets(ctx, queryID)
		return err
	})
	answerResponse, err := apiClient.GetAnswer(ctx, queryID)
	if err := cmp.Or(err, packetsRead.Wait()); err != nil {
		return nil, nil, err
	}
	return answerResponse.Body, packetsResponse.Body, nil
}
