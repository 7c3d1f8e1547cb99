package cdshooks

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRegimenLevelReadsHistoryAndECOGFromTheChart(t *testing.T) {
	for score, expected := range map[int]string{
		1: "LUAD||||response|ecog=0-1|level=regimen []", 2: "LUAD||||response|ecog=2+|level=regimen []", 3: "LUAD||||response|ecog=2+|level=regimen [ecog 3+]",
	} {
		f := newFixture(t, func(options *Options) { options.TherapyLevel = profile.LevelRegimen })
		f.getCards(outcomesPath, newCall("docetaxel", lungCancer, fhir.NewAdministration(formatDate(400), "pembrolizumab"),
			fhir.NewAdministration(formatDate(200), "carboplatin"), fhir.NewAdministration(formatDate(190), "pemetrexed"),
			fhir.NewObservation("89247-1", formatDate(3), "", "").With("valueInteger", score)))
		var sent struct{ Profile profile.Profile }
		require.NoError(t, json.Unmarshal([]byte(f.listRequests()[0]), &sent))
		if key := fmt.Sprint(sent.Profile.Key(), " ", sent.Profile.Qualifiers); key != expected {
			t.Errorf("ECOG %d gives the key %s, expected %s", score, key, expected)
		}
	}
}

func TestCardSaysThatABroaderQueryFailed(t *testing.T) {
	exact := client.Answer{
		Profile: profile.Profile{CancerType: "LUAD", TherapyLevel: profile.LevelRegimen},
		Status:  client.StatusInsufficientEvidence, Reasons: []string{"too_few_patients"},
	}
	// A network of version 5 answers with a series of queries.
	coordinator := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(consultation.Consultation{
			Exact: &consultation.Result{Answer: &exact, View: answertext.NewView(&exact)}, IsIncomplete: true,
			Notes: []string{"The query with NSCLC has no answer yet: blocked."},
		})
	}))
	defer coordinator.Close()
	f := newFixture(t, func(options *Options) {
		options.TherapyLevel, options.Client = profile.LevelRegimen, require.Value(client.New(client.Options{URLs: []string{coordinator.URL}, Token: "token"}))
	})
	result := f.getCards(outcomesPath, newCall("docetaxel", lungCancer))[0]
	if !strings.Contains(result.Summary, "incomplete") || !strings.Contains(result.Detail, "The query with NSCLC has no answer yet") {
		t.Errorf("got %+v, expected the failed query", result)
	}
}
