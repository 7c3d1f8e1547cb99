package harness

import (
	"io"
	"net/http"

	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// SavedQuery holds the id and flags of a query, and its answer and packets as the API returns them.
type SavedQuery struct{ ID, Flags, Answer, Packets string }

// FetchBody returns the body of a GET of url with token, and fails the test unless the status is expectedStatus.
func (s *Shell) FetchBody(url, token string, expectedStatus int) string {
	s.T.Helper()
	request, err := http.NewRequestWithContext(s.T.Context(), http.MethodGet, url, nil)
	require.NoError(s.T, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.T, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		s.T.Fatalf("GET %s returned %d, expected %d: %s %v", url, response.StatusCode, expectedStatus, body, err)
	}
	return string(body)
}

// ReadQuery fetches the answer and the packets of the query with id.
func (s *Shell) ReadQuery(cluster *manifest.Manifest, id, flags string) SavedQuery {
	s.T.Helper()
	url := cluster.ListAPIURLs()[0] + "/v1/queries/" + id
	return SavedQuery{id, flags, s.FetchBody(url, cluster.Tokens.Clinician, http.StatusOK), s.FetchBody(url+"/packets", cluster.Tokens.Auditor, http.StatusOK)}
}
