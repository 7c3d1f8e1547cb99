package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/boardlist"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestLongRowsAreDividedBySize(t *testing.T) {
	buildPatients := func(count, length int) []boardlist.Patient {
		return slices.Repeat([]boardlist.Patient{{RowNumber: 2, BoardRow: client.BoardRow{Findings: strings.Repeat("<", length)}}}, count)
	}
	var counts []int
	for _, chunk := range require.Value(chunkPatients(slices.Concat(buildPatients(16, 1), buildPatients(3, 4000)))) {
		counts = append(counts, len(chunk))
	}
	// JSON escapes each "<" in six bytes.
	if expected := []int{15, 3, 1}; !slices.Equal(counts, expected) {
		t.Errorf("the row counts are %v, expected %v", counts, expected)
	}
	if _, err := chunkPatients(buildPatients(1, maxRowsRequestSize)); err == nil || !strings.Contains(err.Error(), "row 2") {
		t.Errorf("the error is %v, expected one that names row 2", err)
	}
}

func TestOnlyProfileTextLeavesTheTerminal(t *testing.T) {
	for status, isTherapySent := range map[int]bool{http.StatusOK: true, http.StatusNotFound: false} {
		bodies := make(chan string, 16)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/profile-words" {
				w.WriteHeader(status)
				w.Write([]byte(`{"words": {"prior_therapies": ["localprotocol"]}}`))
				return
			}
			bodies <- string(require.Value(io.ReadAll(r.Body)))
			w.Write([]byte(`{"rows": [{}, {}]}`))
		}))
		defer server.Close()
		t.Setenv(tokenVariable, "secret")
		command := newQueryCommand()
		command.SetIn(strings.NewReader("MRN,Dx,Findings,Prior\n1,LUAD,KRAS G12C,localprotocol\n2,Jane,,\n"))
		if _, err := runClientCommand(command, "--url", server.URL, "--file", "-"); err == nil || !strings.Contains(err.Error(), `row 3, cancer_type: unknown cancer type "Jane"`) {
			t.Fatalf("the error is %v, expected one that names the cell of row 3", err)
		}
		if body := <-bodies; strings.Contains(body, "Jane") || !strings.Contains(body, "KRAS G12C") || strings.Contains(body, "localprotocol") != isTherapySent {
			t.Errorf("with status %d for the network's words, the request is %s", status, body)
		}
	}
}
