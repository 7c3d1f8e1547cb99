package main

import (
	"bytes"
	"net/http"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
)

// checkFollowUpSupport reports whether queries may request follow-ups. During an upgrade they are answered without.
func checkFollowUpSupport(command *cobra.Command, apiClient *client.Client) (bool, error) {
	session, err := apiClient.GetSession(command.Context())
	if err != nil {
		return false, err
	}
	if !session.HasFollowUps && command.Flags().Changed("follow-up") {
		command.PrintErrln("--follow-up has no effect before the network's operator runs `oncopool network raise-version`")
	}
	return session.HasFollowUps, nil
}

// readFollowUps returns the requested follow-ups of saved answers. A failure is only printed, because the answers are complete.
func readFollowUps(command *cobra.Command, apiClient *client.Client, queryIDs ...string) (followUps []client.FollowUp) {
	for _, queryID := range queryIDs {
		followUp, err := apiClient.GetFollowUp(command.Context(), queryID)
		switch {
		case hasStatus(err, http.StatusNotFound): // a coordinator of network version 3
		case err != nil:
			command.PrintErrf("The follow-up of %s is unavailable: %v\n", queryID, err)
		case followUp.State != client.FollowUpNone:
			followUps = append(followUps, *followUp)
		}
	}
	return followUps
}

// printFollowUp continues the text of the answer in response.
func printFollowUp(command *cobra.Command, apiClient *client.Client, response *client.Response) error {
	first, err := response.DecodeAnswer()
	if err != nil || len(first.Missing)+len(first.Refused) == 0 {
		return err
	}
	text := answertext.FormatFollowUpLinks(client.FollowUpLinks{FollowUps: readFollowUps(command, apiClient, first.QueryID)})
	return answertext.WritePrintable(command.OutOrStdout(), bytes.NewBufferString(text))
}
