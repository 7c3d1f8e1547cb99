package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (f *fixture) postRows(rows ...client.BoardRow) (results []client.RowInterpretation, responseSize int) {
	body, err := json.Marshal(rowsRequest{rows})
	require.NoError(f.t, err)
	recorder := f.send(f.clinician, "POST /v1/interpretations/rows", string(body))
	if recorder.Code != http.StatusOK {
		f.t.Fatalf("status is %d: %s", recorder.Code, recorder.Body)
	}
	var response rowsResponse
	require.NoError(f.t, json.Unmarshal(recorder.Body.Bytes(), &response))
	return response.Rows, recorder.Body.Len()
}

func TestRowMatchesTheFindingsOfAQueryUnderTheCurrentEndpoint(t *testing.T) {
	f := newFixture(t, config.Network{DefaultEndpoint: "alive_12m"})
	rows, _ := f.postRows(client.BoardRow{CancerType: "LUAD", Findings: "KRAS mutated; KRAS G12D; BRAF V600E"})
	if key := rows[0].Interpretation.Profile.Key(); key != "LUAD|BRAF:V600E;KRAS:G12D|||alive_12m" {
		t.Errorf("the row's key is %q", key)
	}
}

// In the bubble, parsing takes no time, so interpretationTimeout cannot decide the result.
func TestRowsResponseHasABoundedSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cell strings.Builder
		for index := range eligibility.MaxTherapyCount {
			fmt.Fprintf(&cell, "qq%dzz,", index)
		}
		rows, responseSize := newFixture(t, config.Network{}).postRows(
			client.BoardRow{CancerType: "LUAD", PriorTherapies: cell.String() + strings.Repeat("x", 50_000)},
			client.BoardRow{CancerType: "LUAD", Findings: strings.Repeat("TNBC;", 2000)})
		if responseSize > 2*maxCorrectionBytes || len(rows[0].Errors) != eligibility.MaxTherapyCount || !strings.Contains(rows[1].Errors[0].Message, "the limit is 8192") {
			t.Errorf("the response has %d bytes, %d errors in row 0, and %q in row 1", responseSize, len(rows[0].Errors), rows[1].Errors[0].Message)
		}
	})
}

func TestParserDoesNotRunAfterTheClientHasLeft(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, runParser(ctx, func() { t.Error("the parser ran") }), "was not read")
}

// slowCatalogBackend takes one round trip for each gene.
type slowCatalogBackend struct {
	backend.Backend
	roundTripTime time.Duration
	lookupCount   atomic.Int32
}

func (b *slowCatalogBackend) IsKnownGene(ctx context.Context, gene string) (bool, error) {
	b.lookupCount.Add(1)
	select {
	case <-time.After(b.roundTripTime):
		return gene == "QQZ7", nil
	case <-ctx.Done():
		return false, backend.ErrUnavailable
	}
}

func TestUnknownWordsAreSearchedOnceAndConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog, text := &slowCatalogBackend{roundTripTime: 200 * time.Millisecond}, ""
		for index := range 60 {
			text += fmt.Sprintf("QQZ%d:amp;", index%30)
		}
		var parsed notation.ParsedFindings
		parse := func(isKnownGene func(string) bool) error {
			parsed = notation.ParseFindings(vocabulary.BuiltinVocabulary(), text, isKnownGene)
			return nil
		}
		s, start := &server{Options: Options{Backend: catalog}}, time.Now()
		require.NoError(t, s.parseWithCatalogGenes(t.Context(), parse))
		if time.Since(start) != catalog.roundTripTime || catalog.lookupCount.Load() != 30 || !slices.Contains(parsed.Findings, profile.Biomarker{Gene: "QQZ7", Variant: "amp"}) {
			t.Errorf("%d lookups took %v and gave %v; expected 30 in one round trip", catalog.lookupCount.Load(), time.Since(start), parsed.Findings)
		}
		catalog.roundTripTime, start = time.Minute, time.Now()
		if err := s.parseWithCatalogGenes(t.Context(), parse); !errors.Is(err, backend.ErrUnavailable) || time.Since(start) != interpretationTimeout {
			t.Errorf("without a response of the catalogs, the result is %v after %v", err, time.Since(start))
		}
	})
}

func TestCorrectionKeepsTheHeading(t *testing.T) {
	response := interpretFindings(definition.DefaultDefinition(), "Not detected:\nEGRF L858R\nBRAF V600E", func(string) bool { return false })
	if item := response.Errors[0]; item.Suggestions[0] != "EGFR L858R" || item.CorrectedTexts[0] != "Not detected:\nEGFR L858R\nBRAF V600E" {
		t.Errorf("the error is %+v", item)
	}
}
