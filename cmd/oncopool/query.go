package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/coordinator/boardlist"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// maxQueryIDPrefixLength leaves room for a row number, a step and an endpoint within the 128 bytes of a query id.
const maxQueryIDPrefixLength = 80

var errIncomplete = errors.New("a further query has no answer yet")

func init() {
	rootCommand.AddCommand(newQueryCommand(), newGetCommand())
}

func newQueryCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "query", Short: "Submit a tumor profile and print its saved answer", Args: cobra.NoArgs,
		Example: `  oncopool query --cluster DIR --cancer-type LUAD --biomarker EGFR:L858R --stage IV --line 2
  oncopool query --cluster DIR --cancer-type IDC --biomarker HER2:amp --context ER:negative --prior-therapy taxane --stage IV --line 2 --consult
  oncopool query --cluster DIR --cancer-type LUAD --biomarker EGFR --after osimertinib --therapy-level regimen
  oncopool query --cluster DIR --file board.xlsx --csv > results.csv`,
	}
	connection, flags := addConnectionFlags(command), command.Flags()
	var query client.Query
	flags.StringVar(&query.Profile.CancerType, "cancer-type", "", "OncoTree `code` or name, such as LUAD or NSCLC")
	biomarkers := flags.StringArray("biomarker", nil, "a `finding` to match, as GENE[:variant] or as a report writes it; at most two, and the others with --context")
	contextBiomarkers := flags.StringArray("context", nil, "other `findings` of the report; they are not matched")
	flags.StringVar(&query.Profile.Stage, "stage", "", "`stage`, I to IV")
	line := flags.String("line", "", "`line` of therapy: 1, 2, or 3 for third and later")
	flags.StringVar((*string)(&query.Profile.Endpoint), "endpoint", "", "`outcome` to count: response, no_next_treatment_6m or alive_12m (default: the network's)")
	flags.StringSliceVar(&query.Profile.PriorTherapies, "prior-therapy", nil, "a `therapy`, drug or regimen that has already failed")
	flags.StringVar(&query.Profile.After, "after", "", "match patients who had this `drug` or class in an earlier line; it takes the place of --line")
	flags.StringVar(&query.Profile.ECOG, "ecog", "", "performance `status`, 0 to 4; not with --after")
	flags.StringVar(&query.Profile.TherapyLevel, "therapy-level", "", "`level` of the rows: class or regimen (default class; with --file, the network's)")
	flags.StringArrayVar(&query.Profile.Qualifiers, "qualifier", nil, "a `term` that no record holds, such as \"brain metastases\"; the answer names it as not matched")
	flags.StringVar(&query.Profile.ContextCancerType, "context-cancer-type", "", "the patient's own OncoTree `code`, if --cancer-type is a broader one")
	flags.StringVar(&query.ID, "query-id", "", "`id` to save the answer under (default: random)")
	flags.DurationVar(&query.Timeout, "timeout", client.MaxTimeout, "time for all attempts")
	isFollowUpRequested := flags.Bool("follow-up", false, "if missing sites matter, have the network ask again once they return (default with --file)")
	isJSON := flags.Bool("json", false, "print the answer document")
	shouldConsult := flags.Bool("consult", false, "ask about one patient: also use comparable patients, and list the options and the other endpoints")
	for _, formerName := range []string{"broaden", "all-endpoints"} {
		flags.BoolVar(shouldConsult, formerName, false, "the same as --consult")
	}
	listPath := flags.String("file", "", "ask every patient of this CSV or .xlsx `file` (- for stdin), as with --consult")
	columns := flags.StringArray("column", nil, fmt.Sprintf("with --file, the role of a column as `HEADING=ROLE` or NUMBER=ROLE; the roles are %v", boardlist.Roles))
	genes := flags.StringSlice("gene", nil, "a gene `symbol` that HGNC lacks, to look up in the sites' catalogs")
	isCSV := flags.Bool("csv", false, "with --file, print a CSV table with one row per patient")
	isTherapyCSV := flags.Bool("therapy-csv", false, therapyCSVUsage)
	for _, name := range strings.Fields("cancer-type biomarker context stage line after ecog endpoint prior-therapy qualifier context-cancer-type") {
		command.MarkFlagsMutuallyExclusive("file", name)
	}
	command.MarkFlagsMutuallyExclusive("csv", "therapy-csv", "json")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		isConsultation := *shouldConsult || *listPath != ""
		if (*isCSV || len(*columns) > 0) && *listPath == "" {
			return errors.New("--csv and --column need --file")
		} else if isConsultation && len(query.ID) > maxQueryIDPrefixLength {
			return fmt.Errorf("--query-id of a consultation or a list has at most %d characters", maxQueryIDPrefixLength)
		}
		query.Profile.Biomarkers, query.Profile.Context = splitBiomarkers(*biomarkers), splitBiomarkers(*contextBiomarkers)
		if query.Profile.Line, err = notation.ParseLineNumber(*line); err != nil {
			return err
		}
		if query.ID == "" {
			query.ID = client.NewQueryID()
		}
		apiClient, err := connection.newClient(auth.RoleClinician)
		if err != nil {
			return err
		}
		parser, err := newLocalParser(command.Context(), apiClient)
		if err == nil {
			err = parser.lookUpGenes(command.Context(), *genes)
		}
		if err == nil && flags.Changed("therapy-level") {
			err = parser.setTherapyLevel(query.Profile.TherapyLevel)
		}
		isFollowUpDefault := *listPath != "" && !flags.Changed("follow-up")
		if err == nil && (*isFollowUpRequested || isFollowUpDefault) {
			query.FollowUp, err = checkFollowUpSupport(command, apiClient)
		}
		switch {
		case err != nil:
		case *listPath != "":
			run := boardRun{command, parser, query, writeResultsText}
			switch {
			case *isCSV:
				run.writeResults = writeResultsCSV
			case *isTherapyCSV:
				run.writeResults = writeTherapyCSV
			case *isJSON:
				run.writeResults = writeResultsJSON
			}
			return run.queryFile(*listPath, *columns)
		default:
			err = queryProfile(command, parser, query, consultationOptions{*shouldConsult, *isJSON, *isTherapyCSV})
		}
		if errors.Is(err, client.ErrUnavailable) || errors.Is(err, errIncomplete) {
			return fmt.Errorf("%w\nrun the command again with --query-id %s", err, query.ID)
		}
		return err
	}
	return command
}

// queryProfile submits the canonical form of query.Profile. The flags are its source, so that a repeat finds its answer although the interpretation has changed.
func queryProfile(command *cobra.Command, parser *localParser, query client.Query, options consultationOptions) error {
	source, _ := json.Marshal(query.Profile) // strings always encode
	canonical, parseErr := parser.parseProfile(command.Context(), query.Profile)
	if parseErr != nil && !isRepeatedQuery(command, parser.apiClient, query.ID) {
		return parseErr // the digest of a short text that is not understood, such as a name, would reveal it
	}
	query.Profile = canonical // after parseErr it is empty, and can only repeat an answer that an earlier definition allowed
	ctx := client.WithSource(command.Context(), source)
	if options.shouldConsult {
		result, document, err := consultation.Submit(ctx, parser.apiClient, query)
		if err != nil {
			return cmp.Or(parseErr, err)
		}
		return printConsultation(command.OutOrStdout(), result, document, options)
	}
	response, err := parser.apiClient.Submit(ctx, query)
	if err != nil {
		return cmp.Or(parseErr, err)
	}
	if options.isTherapyCSV {
		return writeAnswerTherapyCSV(command.OutOrStdout(), response, "")
	}
	if err := printResponse(command.OutOrStdout(), response, options.isJSON); err != nil || options.isJSON {
		return err
	}
	if query.FollowUp {
		if err := printFollowUp(command, parser.apiClient, response); err != nil {
			return err
		}
	}
	return printBroaderProfiles(command, parser.apiClient, response)
}

// isRepeatedQuery reports whether --query-id names a saved answer.
func isRepeatedQuery(command *cobra.Command, apiClient *client.Client, queryID string) bool {
	if !command.Flags().Changed("query-id") {
		return false
	}
	_, err := apiClient.GetAnswer(command.Context(), queryID)
	return err == nil
}

type consultationOptions struct{ shouldConsult, isJSON, isTherapyCSV bool }

func printConsultation(output io.Writer, result *consultation.Consultation, document []byte, options consultationOptions) (err error) {
	switch {
	case options.isJSON:
		err = printResponse(output, &client.Response{Body: document}, true)
	case options.isTherapyCSV:
		err = writeConsultationTherapyCSV(output, result)
	default:
		err = result.WriteText(output)
	}
	if err == nil && result.IsIncomplete {
		return errIncomplete
	}
	return err
}

// printBroaderProfiles lists the flags of the broader profiles after an escalation that they could resolve.
func printBroaderProfiles(command *cobra.Command, apiClient *client.Client, response *client.Response) error {
	answer, err := response.DecodeAnswer()
	if err != nil || !answertext.NeedsBroaderProfile(answer) {
		return err
	}
	interpretation, err := apiClient.InterpretProfile(command.Context(), answer.Profile)
	if err != nil {
		command.PrintErrln("Broader profiles are unavailable:", err) // the answer is complete without them
		return nil
	}
	return answertext.WriteBroaderProfiles(command.OutOrStdout(), interpretation.Broader)
}

// splitBiomarkers splits only a single GENE:variant into its fields, because the items of a list can share a result.
func splitBiomarkers(values []string) (biomarkers []profile.Biomarker) {
	for _, value := range values {
		biomarker := profile.SplitBiomarker(value)
		if biomarker.String() != value || strings.ContainsAny(value, " \t\r\n,;|") {
			biomarker = profile.Biomarker{Gene: value}
		}
		if value != "" {
			biomarkers = append(biomarkers, biomarker)
		}
	}
	return biomarkers
}

// printResponse writes an answer as text, or a document as its exact bytes. Only
// a terminal gets a newline after them, so that a redirected copy has the same digest.
func printResponse(output io.Writer, response *client.Response, isJSON bool) error {
	if isJSON {
		document := response.Body
		if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
			document = append(document, '\n')
		}
		_, err := output.Write(document)
		return err
	}
	answer, err := response.DecodeAnswer()
	if err != nil {
		return err
	}
	return answertext.Write(output, answer)
}
