// Package demo shows a suggestion, a rare variant, options and an escalation on a small synthetic cluster.
package demo

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"slices"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

// NewOptions returns a cluster whose imports take about a minute of CPU time.
func NewOptions() localcluster.Options {
	options := localcluster.NewOptions()
	options.SiteCount, options.RegionCount, options.MaxCaseCount, options.StoreCount = 12, 2, 60_000, 3
	options.HasTestResults = true
	return options
}

func newLungProfile(variant string) client.Profile {
	return client.Profile{CancerType: "LUAD", Biomarkers: []client.Biomarker{{Gene: "EGFR", Variant: variant}}, Stage: "IV", Line: 1}
}

type step struct {
	title   string
	profile client.Profile
	// isExpected reports whether the answer shows what title announces.
	isExpected func(*client.Answer) bool
}

var steps = []step{
	{
		"A suggestion: lung adenocarcinoma with EGFR L858R, in the first line", newLungProfile("L858R"),
		func(answer *client.Answer) bool { return answer.Status == client.StatusSuggestion },
	},
	{
		"A variant that few patients share, pooled with its class: a rare EGFR exon 19 deletion", newLungProfile("L747_A755delinsSKG"),
		func(answer *client.Answer) bool {
			return answer.Status == client.StatusSuggestion && answer.Strata[0].Profile.Biomarkers[0].Variant == "exon19del"
		},
	},
	{
		"Options without a winner, by regimen: colon cancer with a KRAS alteration, in the first line",
		client.Profile{
			CancerType: "COAD", Biomarkers: []client.Biomarker{{Gene: "KRAS"}}, Stage: "IV", Line: 1, TherapyLevel: client.LevelRegimen,
		},
		func(answer *client.Answer) bool { return len(answer.LeadingSet) == 0 && len(answer.Options) > 0 },
	},
	{
		"An escalation: retinoblastoma, which too few patients of this network have",
		client.Profile{CancerType: "RBL", Stage: "IV", Line: 1},
		func(answer *client.Answer) bool { return slices.Contains(answer.Reasons, "too_few_sites") },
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
		if err := step.showAnswer(ctx, apiClient, formatQueryID(index), output); err != nil {
			return err
		}
	}
	return nil
}

func (s *step) showAnswer(ctx context.Context, apiClient *client.Client, queryID string, output io.Writer) error {
	result, _, err := consultation.Submit(ctx, apiClient, client.Query{ID: queryID, Profile: s.profile})
	if err != nil {
		return err
	}
	if err := result.WriteText(output); err != nil {
		return err
	}
	if !s.isExpected(result.Exact.Answer) {
		return fmt.Errorf("the answer of query %s does not show what its title announces", queryID)
	}
	return nil
}
