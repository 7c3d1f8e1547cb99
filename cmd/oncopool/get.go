package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/identity/auth"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get (QUERY_ID | --recent)", Short: "Print a saved answer, or list your latest ones", Args: cobra.MaximumNArgs(1)}
	connection := addConnectionFlags(command)
	isJSON := command.Flags().Bool("json", false, "print the answer document")
	isPackets := command.Flags().Bool("packets", false, "print the packets document; needs the auditor role")
	isConsultation := command.Flags().Bool("all", false, "also print its saved broader queries and other endpoints")
	isRecent := command.Flags().Bool("recent", false, "list your latest answers")
	isTherapyCSV := command.Flags().Bool("therapy-csv", false, therapyCSVUsage)
	command.MarkFlagsMutuallyExclusive("therapy-csv", "json")
	command.MarkFlagsMutuallyExclusive("therapy-csv", "packets", "recent")
	command.MarkFlagsMutuallyExclusive("packets", "all", "recent")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *isRecent != (len(arguments) == 0) {
			return errors.New("give either QUERY_ID or --recent")
		}
		role, read := auth.RoleClinician, (*client.Client).GetAnswer
		if *isPackets {
			role, read = auth.RoleAuditor, (*client.Client).GetPackets
		} else if *isConsultation {
			read = (*client.Client).GetConsultation
		}
		apiClient, err := connection.newClient(role)
		if err != nil {
			return err
		}
		if *isRecent {
			return printRecentAnswers(command, apiClient, *isJSON)
		}
		response, err := read(apiClient, command.Context(), arguments[0])
		if err != nil {
			return err
		}
		if *isConsultation && !*isJSON {
			var saved consultation.Consultation
			if err := json.Unmarshal(response.Body, &saved); err != nil {
				return err
			}
			if *isTherapyCSV {
				return writeConsultationTherapyCSV(command.OutOrStdout(), &saved)
			}
			return saved.WriteText(command.OutOrStdout())
		} else if *isJSON || *isPackets {
			return printResponse(command.OutOrStdout(), response, true)
		}
		relaxed, err := readRelaxation(command, apiClient, arguments[0])
		switch {
		case err != nil:
			return err
		case *isTherapyCSV:
			return writeAnswerTherapyCSV(command.OutOrStdout(), response, relaxed)
		case relaxed != "":
			err = answertext.WritePrintable(command.OutOrStdout(), bytes.NewBufferString(consultation.FormatRelaxedBanner(relaxed)))
		}
		if err := errors.Join(err, printResponse(command.OutOrStdout(), response, false)); err != nil {
			return err
		}
		return printFollowUp(command, apiClient, response)
	}
	return command
}

// readRelaxation returns how the profile of queryID differs from the patient's, if it is a broader query or the follow-up of one. Each such id has a colon.
func readRelaxation(command *cobra.Command, apiClient *client.Client, queryID string) (string, error) {
	if !strings.Contains(queryID, ":") {
		return "", nil
	}
	response, err := apiClient.GetConsultation(command.Context(), queryID)
	if err != nil {
		return "", err
	}
	var saved struct{ Exact struct{ Relaxed string } }
	err = json.Unmarshal(response.Body, &saved)
	return saved.Exact.Relaxed, err
}

func printRecentAnswers(command *cobra.Command, apiClient *client.Client, isJSON bool) error {
	answers, err := apiClient.ListRecentAnswers(command.Context())
	if err != nil {
		return err
	} else if isJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(answers)
	}
	text := &bytes.Buffer{}
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Saved\tQuery\tProfile\tAnswer")
	for _, answer := range answers {
		if answer.Relaxed != "" {
			answer.Headline = "Broader, with " + answer.Relaxed + ": " + answer.Headline
		}
		if len(answer.FollowUps) > 0 {
			answer.Headline += " [" + consultation.SummarizeFollowUps(answer.FollowUps) + "]"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", answer.CreatedAt.Format(time.RFC3339), answer.QueryID, answer.Profile, answer.Headline)
	}
	_ = table.Flush() // a bytes.Buffer does not fail
	return answertext.WritePrintable(command.OutOrStdout(), text)
}
