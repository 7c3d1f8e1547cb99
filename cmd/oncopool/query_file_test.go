package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/coordinator/boardlist"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/testbed/require"
)

// serveDefinition serves the therapy localprotocol and the catalog gene CATALOGED1, and refuses every query. getRequests returns all bodies so far.
func serveDefinition(t *testing.T, definitionStatus int) (url string, getRequests func() string) {
	bodies := make(chan string, 64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := string(require.Value(io.ReadAll(r.Body)))
		bodies <- body
		switch {
		case r.URL.Path == "/v1/definition":
			w.WriteHeader(definitionStatus)
			w.Write(require.Value(json.Marshal(client.Definition{Files: [][]byte{[]byte("localprotocol\nplatinum\n"), nil, nil}})))
		case r.URL.Path == "/v1/session", r.URL.Path == "/v1/interpretations" && strings.Contains(body, "CATALOGED1"):
			w.Write([]byte("{}"))
		default:
			w.WriteHeader(http.StatusUnprocessableEntity)
		}
	}))
	t.Cleanup(server.Close)
	t.Setenv(tokenVariable, "secret")
	return server.URL, func() (requests string) {
		for len(bodies) > 0 {
			requests += <-bodies
		}
		return requests
	}
}

func runListCommand(url, list string, flags ...string) error {
	command := newQueryCommand()
	command.SetIn(strings.NewReader(list))
	command.SetErr(io.Discard)
	_, err := runClientCommand(command, append([]string{"--url", url, "--file", "-"}, flags...)...)
	return err
}

func expectErrorWith(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected one with %s", err, expected)
	}
}

func TestOnlyCanonicalProfilesLeaveTheTerminal(t *testing.T) {
	url, getRequests := serveDefinition(t, http.StatusOK)
	const list = "MRN,Dx,Findings,Prior\n4217,lung adenocarcinoma,KRAS p.Gly12Cys,LocalProtocol\n"
	const invalidList = "MRN,Dx,Findings,Prior\n2,Jane,SMITH01,\n"
	expectErrorWith(t, runListCommand(url, invalidList), `row 2, cancer_type: unknown cancer type "Jane"`)
	for _, text := range []string{"SMITH01", "SMITH01:amp", "KRAS G12C; SMITH01"} {
		for _, flags := range [][]string{{"--biomarker", text}, {"--context", text, "--cancer-type", "LUAD"}, {"--biomarker", text, "--query-id", "unsaved"}} {
			_, err := runClientCommand(newQueryCommand(), append(flags, "--url", url)...)
			expectErrorWith(t, err, `unknown gene "SMITH01"`)
		}
	}
	if requests := getRequests(); requests != "" {
		t.Errorf("the requests are %s, expected none with a body", requests)
	}
	expectErrorWith(t, runListCommand(url, list+"2,Jane,SMITH01,\n"), "HTTP 422")
	const expected = `"profile":{"cancer_type":"LUAD","biomarkers":[{"gene":"KRAS","variant":"G12C"}],"prior_therapies":["localprotocol"]}}`
	if requests := getRequests(); !strings.HasSuffix(requests, expected) || strings.Count(requests, "profile") != 1 {
		t.Errorf("the requests are %s, expected only %s", requests, expected)
	}
}

func TestErrorPrintsTheColumnFlagsWithTheirProposals(t *testing.T) {
	url, getRequests := serveDefinition(t, http.StatusOK)
	const list = "Full name,Histology,$(Age),Prior Tx\nAnn,LUAD,61,carboplatin\n"
	expectErrorWith(t, runListCommand(url, list), `--column "Full name=label" --column "Histology=cancer_type" --column "3=ignore" --column "Prior Tx=prior_therapies"`)
	flags := []string{"--column", "full NAME=label", "--column", "Histology=cancer_type", "--column", "3=ignore"}
	expectErrorWith(t, runListCommand(url, list, flags...), "flags:\n  "+`--column "Prior Tx=prior_therapies"`)
	expectErrorWith(t, runListCommand(url, list, "--column", "3=ROLE"), "one of the roles")
	expectErrorWith(t, runListCommand(url, list, append(flags, "--column", "Prior Tx=prior_therapies")...), "HTTP 422")
	if requests := getRequests(); !strings.HasSuffix(requests, `"profile":{"cancer_type":"LUAD","prior_therapies":["platinum"]}}`) || strings.Count(requests, "profile") != 1 {
		t.Errorf("the requests are %s, expected one query with the prior therapy", requests)
	}
}

func TestColumnWithAnUnreadHeadingGetsNoRoleInItsFlag(t *testing.T) {
	url, getRequests := serveDefinition(t, http.StatusOK)
	const list = "Patient,Dx,Ruled out\nA,LUAD,EGFR\n"
	expectErrorWith(t, runListCommand(url, list), "its cells fit the roles [findings negative ignore]")
	expectErrorWith(t, runListCommand(url, list), `--column "Ruled out=ROLE"`)
	expectErrorWith(t, runListCommand(url, list, "--column", "Ruled out=negative"), "HTTP 422")
	if requests := getRequests(); !strings.Contains(requests, `[{"gene":"EGFR","variant":"negative"}]`) {
		t.Errorf("the requests are %s, expected a negative EGFR", requests)
	}
}

func TestUnreadCellIsTheResultOfOnlyItsRow(t *testing.T) {
	url, getRequests := serveDefinition(t, http.StatusOK)
	command := newQueryCommand()
	command.SetIn(strings.NewReader("Label,Dx,Findings\nA,LUAD,KRAS G12C zqx\nB,PAAD,\n"))
	command.SetErr(io.Discard)
	output, err := runClientCommand(command, "--url", url, "--file", "-", "--json")
	expectErrorWith(t, err, "1 of 2 patients were not asked")
	var results []boardResult
	require.NoError(t, json.NewDecoder(strings.NewReader(output)).Decode(&results))
	if len(results) != 2 || !strings.HasPrefix(results[0].Error, "Not asked: row 2, findings") || results[1].Label != "B" {
		t.Errorf("the results are %+v, expected both patients in the order of the list", results)
	}
	if requests := getRequests(); !strings.Contains(requests, "PAAD") || strings.Contains(requests, "LUAD") {
		t.Errorf("the requests are %s, expected only that of row 3", requests)
	}
}

func TestDeclaredGeneIsLookedUpInTheCatalogs(t *testing.T) {
	url, getRequests := serveDefinition(t, http.StatusOK)
	const list = "Dx,Findings\nLUAD,CATALOGED1"
	expectErrorWith(t, runListCommand(url, list+" amplification"), "add --gene CATALOGED1")
	expectErrorWith(t, runListCommand(url, list+" amplification", "--gene", "CATALOGED1"), "HTTP 422")
	expectErrorWith(t, runListCommand(url, list+":V600E"), "HTTP 422")
	expectErrorWith(t, runListCommand(url, "Dx,Findings\nLUAD,ABSENT1:V600E"), "unknown gene")
	if requests := getRequests(); strings.Count(requests, "query_id") != 2 {
		t.Errorf("the requests are %s, expected two queries", requests)
	}
}

func TestCoordinatorWithoutADefinitionClassifiesTheDrugs(t *testing.T) {
	url, getRequests := serveDefinition(t, http.StatusNotFound)
	expectErrorWith(t, runListCommand(url, "Dx,Prior\nlung adenocarcinoma,carboplatin"), "HTTP 422")
	if requests := getRequests(); !strings.Contains(requests, `{"cancer_type":"LUAD","prior_therapies":["carboplatin"]}`) {
		t.Errorf("the requests are %s, expected the drug's name", requests)
	}
}

func TestStatedTherapyLevelIsPartOfARowsSource(t *testing.T) {
	sources := map[string]bool{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		sources[request.Header.Get(client.SourceHeader)] = true
		w.WriteHeader(http.StatusConflict)
	}))
	defer server.Close()
	apiClient := require.Value(client.New(client.Options{URLs: []string{server.URL}, Token: "token"}))
	for _, level := range []string{"", "class", "regimen"} {
		run := boardRun{parser: &localParser{apiClient: apiClient}}
		if level != "" {
			require.NoError(t, run.parser.setTherapyLevel(level))
		}
		_, err := run.buildConsultation(t.Context(), boardlist.Patient{}, client.Profile{})
		require.ErrorContains(t, err, "409")
	}
	require.Equal(t, len(sources), 3)
}

func TestTherapyCSVHasTheNotesAndTheIncompletenessOfAConsultation(t *testing.T) {
	result := &consultation.Result{Answer: &client.Answer{}, View: &answertext.AnswerView{}}
	built := &consultation.Consultation{Exact: result, Broader: result, Notes: []string{"Rely on the broader answer."}, IsIncomplete: true}
	built.SetFollowUpLinks(client.FollowUpLinks{FollowUps: []client.FollowUp{{State: client.FollowUpChanged, QueryID: "q2", Headline: "taxane is suggested"}}})
	var table strings.Builder
	require.NoError(t, writeConsultationTherapyCSV(&table, built))
	for _, expected := range []string{"Rely on the broader answer.", "Incomplete", "q2 (taxane is suggested)"} {
		if strings.Count(table.String(), expected) != 2 {
			t.Errorf("expected %q in both rows of\n%s", expected, &table)
		}
	}
}

func TestTherapyCSVHasBothColumnsAndNoRateOfASmallCount(t *testing.T) {
	few := client.Column{Figures: client.Figures{ResponseRate: 0.77, PatientCount: 5, CountOnly: true}}
	many := client.Column{Figures: client.Figures{ResponseRate: 0.6, PatientCount: 85}, MedianMonths: 8}
	document := require.Value(json.Marshal(client.Answer{
		Headline: "No therapy is shown to be better.", Options: []string{"alpha"}, Strata: []client.Stratum{{}},
		Unranked: []client.RankedTherapy{
			{Therapy: "alpha", ResponseRate: 0.6, Basis: "in_line", WithFinding: &few, InLine: &many},
			{Therapy: "beta", ResponseRate: 0.77, CountOnly: true, Basis: "with_finding", WithFinding: &few},
		},
	}))
	built := require.Value(consultation.New(document, func(string) string { return "" }))
	var table strings.Builder
	require.NoError(t, writeConsultationTherapyCSV(&table, built))
	if text := table.String(); strings.Contains(text, "77") || !strings.Contains(text, ",yes,in_line,,5,,0.6,85,8") {
		t.Errorf("the table is:\n%s", text)
	}
	const options = "alpha: with this finding ~5 patients, and in all possible lines 60% (0-0%), ~85 patients, median 8 mo"
	require.Equal(t, built.Summary.Options, options)
}
