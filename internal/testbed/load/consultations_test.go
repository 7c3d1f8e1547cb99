package load

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestIncompleteConsultationIsAnErrorAndOthersGetTheDigestOfTheirAnswer(t *testing.T) {
	formatAnswer := func(queryID string) string { return fmt.Sprintf(`{"query_id":%q}`, queryID) }
	routes := http.NewServeMux()
	routes.HandleFunc("GET /v1/session", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, "{}") })
	routes.HandleFunc("GET /v1/queries/{id}", func(response http.ResponseWriter, request *http.Request) {
		fmt.Fprint(response, formatAnswer(request.PathValue("id")))
	})
	routes.HandleFunc("POST /v1/consultations", func(response http.ResponseWriter, request *http.Request) {
		var body struct {
			QueryID string `json:"query_id"`
		}
		require.NoError(t, json.NewDecoder(request.Body).Decode(&body))
		require.NoError(t, json.NewEncoder(response).Encode(consultation.Consultation{IsIncomplete: strings.HasSuffix(body.QueryID, "-0")}))
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	target := &Target{URLs: []string{server.URL}, Tokens: manifest.Tokens{Clinician: "a"}, Clients: Clients{Kind: ClientConsultation}}
	run := require.Value(target.SendAsRequesters(t.Context(), require.Value(target.NewRecorder()), NewOptions(40, time.Second/10, 1)))
	require.Equal(t, len(run.Queries), 4)
	require.ErrorContains(t, run.Queries[0].Operation.Err, "incomplete")
	for _, query := range run.Queries[1:] {
		require.NoError(t, query.Operation.Err)
		require.Equal(t, query.Operation.Digest, xxhash.Sum64String(formatAnswer(query.Operation.QueryID)))
	}
}
