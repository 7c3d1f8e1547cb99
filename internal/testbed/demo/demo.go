// Package demo shows a clear answer, a failed therapy, a broadened variant and regimens on a small synthetic cluster.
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

// NewOptions returns a cluster whose imports take about a minute of CPU time. A clear lead needs 10 sites,
// and with a third of the patients the regimens of the last step are not separated.
func NewOptions() localcluster.Options {
	options := localcluster.NewOptions()
	options.SiteCount, options.RegionCount, options.MaxCaseCount, options.StoreCount = 12, 2, 60_000, 3
	options.HasTestResults = true
	return options
}

func newLungProfile(variant string) client.Profile {
	return client.Profile{CancerType: "LUAD", Biomarkers: []client.Biomarker{{Gene: "EGFR", Variant: variant}}}
}

type step struct {
	title           string
	profile         client.Profile
	hasAllEndpoints bool
	// isExpected reports whether the result shows what title announces.
	isExpected func(*consultation.Consultation) bool
}

var steps = []step{
	{
		"A common profile, with every outcome: lung adenocarcinoma with EGFR L858R", newLungProfile("L858R"), true,
		func(c *consultation.Consultation) bool {
			return c.Exact.Answer.Separation == "clear" && c.Exact.Endpoints != nil
		},
	},
	{
		"After a failed therapy: melanoma with BRAF V600E, which has progressed on dabrafenib and trametinib",
		client.Profile{CancerType: "SKCM", Biomarkers: []client.Biomarker{{Gene: "BRAF", Variant: "V600E"}}, PriorTherapies: []string{"dabrafenib + trametinib"}}, false,
		func(c *consultation.Consultation) bool {
			return slices.ContainsFunc(c.Exact.Answer.Unranked, func(row client.RankedTherapy) bool { return row.Reason == "failed" })
		},
	},
	{
		"A variant that too few patients share, and the closest evidence: a rare EGFR exon 19 deletion", newLungProfile("L747_A755delinsSKG"), false,
		func(c *consultation.Consultation) bool {
			return c.Exact.Answer.Status == client.StatusInsufficientEvidence && c.GetClosest().Answer.Status == client.StatusSuggestion
		},
	},
	{
		"Regimens in patients with the same history: pancreatic cancer with a KRAS alteration, after gemcitabine",
		client.Profile{CancerType: "PAAD", Biomarkers: []client.Biomarker{{Gene: "KRAS"}}, After: "gemcitabine", TherapyLevel: client.LevelRegimen}, false,
		func(c *consultation.Consultation) bool {
			return slices.Contains(c.Exact.Answer.LeadingSet, "FOLFIRINOX")
		},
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
	interpretation, err := apiClient.InterpretProfile(ctx, s.profile)
	if err != nil {
		return err
	}
	request := consultation.Request{QueryID: queryID, Interpretation: *interpretation, HasAllEndpoints: s.hasAllEndpoints}
	result, err := consultation.Build(ctx, request, consultation.NewClientFetch(apiClient, client.Query{}))
	if err != nil {
		return err
	}
	if err := result.WriteText(output); err != nil {
		return err
	}
	if !s.isExpected(result) {
		return fmt.Errorf("the answer of query %s does not show what its title announces", queryID)
	}
	return nil
}
