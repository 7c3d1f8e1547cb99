package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// serveSavedAnswer serves one record under every query id, and passes on each submitted profile.
func serveSavedAnswer(t *testing.T) (url string, record *answer.Record, submitted chan profile.Profile) {
	inputs := &answer.Inputs{
		QueryID: "q", Hospital: "h", CreatedAt: time.Now(), Profile: profile.Profile{CancerType: "LUAD"}, Therapies: definition.DefaultDefinition().Therapies,
		Sites: []evidence.SiteResult{{Name: "s", Region: "r", Reply: evidence.Reply{State: evidence.Abstained}}},
	}
	record, submitted = answer.NewRecord(inputs, answer.Decide(inputs), "complete"), make(chan profile.Profile, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body struct{ Profile profile.Profile }
		if r.URL.Path == "/v1/interpretations" {
			w.Write([]byte(`{"broader": [{"profile": {"cancer_type": "NSCLC", "biomarkers": [{"gene": "EGFR"}], "line": 2}}]}`))
			return
		}
		if json.NewDecoder(r.Body).Decode(&body) == nil {
			submitted <- body.Profile
		}
		switch {
		case r.Header.Get("Authorization") != "Bearer secret":
			w.WriteHeader(http.StatusUnauthorized)
		case strings.HasSuffix(r.URL.Path, "/packets"):
			w.Write(record.PacketsJSON())
		default:
			w.Write(record.AnswerJSON())
		}
	}))
	t.Cleanup(server.Close)
	t.Setenv(tokenVariable, "secret")
	return server.URL, record, submitted
}

func runClientCommand(command *cobra.Command, arguments ...string) (string, error) {
	var output bytes.Buffer
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetOut(&output)
	command.SetArgs(arguments)
	err := command.Execute()
	return output.String(), err
}

func TestQueryCommandSendsFlagsAsProfile(t *testing.T) {
	url, _, submitted := serveSavedAnswer(t)
	output, err := runClientCommand(newQueryCommand(), "--url", url, "--cancer-type", "luad", "--biomarker", "EGFR exon 19 deletion",
		"--stage", "IVB", "--line", "2nd", "--context", "TP53,MSI:high", "--prior-therapy", "platinum")
	if err != nil || !strings.Contains(output, answer.EscalationMessage) {
		t.Fatalf("output is %q, %v", output, err)
	}
	if !strings.HasSuffix(output, "  --cancer-type NSCLC --biomarker EGFR --line 2\n") {
		t.Errorf("output %q lacks the broader profile", output)
	}
	expected := profile.Profile{
		CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "exon19del"}}, Stage: "IV", Line: 2, Qualifiers: []string{"substage"},
		Context: []profile.Biomarker{{Gene: "MSI", Variant: "high"}, {Gene: "TP53"}}, PriorTherapies: []string{"platinum"},
	}
	if actual := <-submitted; !actual.Equal(expected) {
		t.Errorf("profile is %#v", actual)
	}
}

func TestVerifyCommandAcceptsOnlyIdenticalAnswer(t *testing.T) {
	url, record, _ := serveSavedAnswer(t)
	answerJSON, answerError := runClientCommand(newGetCommand(), "--url", url, "--json", "q")
	packetsJSON, packetsError := runClientCommand(newGetCommand(), "--url", url, "--packets", "q")
	if err := errors.Join(answerError, packetsError); err != nil || answerJSON != string(record.AnswerJSON()) {
		t.Fatalf("answer is %q, %v", answerJSON, err)
	}
	answerFile, packetsFile := filepath.Join(t.TempDir(), "answer"), filepath.Join(t.TempDir(), "packets")
	for content, expected := range map[string]error{answerJSON: nil, strings.Replace(answerJSON, "LUAD", "LUSC", 1): answer.ErrMismatch} {
		if err := errors.Join(os.WriteFile(answerFile, []byte(content), 0o600), os.WriteFile(packetsFile, []byte(packetsJSON), 0o600)); err != nil {
			t.Fatal(err)
		}
		if _, err := runClientCommand(newVerifyCommand(), "--answer", answerFile, "--packets", packetsFile); !errors.Is(err, expected) {
			t.Errorf("offline: error is %v, expected %v", err, expected)
		}
	}
	for queryID, expected := range map[string]error{"q": nil, "substituted": answer.ErrMismatch} {
		if _, err := runClientCommand(newVerifyCommand(), "--url", url, queryID); !errors.Is(err, expected) {
			t.Errorf("query %s: error is %v, expected %v", queryID, err, expected)
		}
	}
}
