// Package demo shows a suggestion and an escalation on a small synthetic cluster.
package demo

import (
	"context"
	"fmt"
	"io"
	"net/url"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

// NewOptions returns a cluster that starts in a few seconds on two cores.
func NewOptions() localcluster.Options {
	options := localcluster.NewOptions()
	options.SiteCount, options.RegionCount, options.MaxCaseCount, options.StoreCount = 8, 2, 60_000, 3
	options.HasTestResults = true
	return options
}

var steps = []struct {
	title, expectedStatus string
	profile               client.Profile
}{
	{
		"A common profile: lung adenocarcinoma with EGFR L858R", client.StatusSuggestion,
		client.Profile{CancerType: "LUAD", Biomarkers: []client.Biomarker{{Gene: "EGFR", Variant: "L858R"}}},
	},
	{
		"A profile that too few patients share: uveal melanoma with BRAF V600E, third line", client.StatusInsufficientEvidence,
		client.Profile{CancerType: "UM", Biomarkers: []client.Biomarker{{Gene: "BRAF", Variant: "V600E"}}, Line: 3},
	},
}

func formatQueryID(stepIndex int) string { return fmt.Sprint("demo-", stepIndex+1) }

// FormatLink returns the URL that signs in to the web page with token and opens the first answer of Run.
func FormatLink(cluster *manifest.Manifest, token string) string {
	return cluster.ListAPIURLs()[0] + "/#" + url.Values{"query": {formatQueryID(0)}, "token": {token}}.Encode()
}

// Run submits the demo's profiles to cluster and prints the answers.
func Run(ctx context.Context, cluster *manifest.Manifest, output io.Writer) error {
	apiClient, err := client.New(client.Options{URLs: cluster.ListAPIURLs(), Token: cluster.Tokens.Clinician})
	if err != nil {
		return err
	}
	defer apiClient.CloseIdleConnections()
	fmt.Fprintln(output, "All patients in this demo are synthetic.")
	for index, step := range steps {
		fmt.Fprintf(output, "\n=== %d. %s ===\n\n", index+1, step.title)
		response, err := apiClient.Submit(ctx, client.Query{ID: formatQueryID(index), Profile: step.profile})
		if err != nil {
			return err
		}
		answer, err := response.DecodeAnswer()
		if err != nil {
			return err
		}
		if err := answertext.Write(output, answer); err != nil {
			return err
		}
		if answer.Status != step.expectedStatus {
			return fmt.Errorf("query %s has the status %s; expected %s", answer.QueryID, answer.Status, step.expectedStatus)
		}
	}
	return nil
}
