package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/input"
)

type rowsRequest struct {
	Rows []client.BoardRow `json:"rows" maxItems:"50"`
}

type rowsResponse struct {
	Rows []client.RowInterpretation `json:"rows"`
}

func (s *server) registerRowsOperation() {
	register(s, access{needsEntry: true}, huma.Operation{
		OperationID: "interpretRows", Method: http.MethodPost, Path: "/v1/interpretations/rows", Summary: "Read the rows of a board list",
		Description: "Returns each row's profile or all of its errors. No site is asked and nothing is saved.",
		Errors:      []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge},
	}, s.interpretRows)
}

func (s *server) interpretRows(ctx context.Context, request *struct{ Body rowsRequest }) (*output[rowsResponse], error) {
	s.leaseQuota(ctx, s.limiter.RequestLease, 0) // the rows' queries usually follow
	ctx, cancel := context.WithTimeout(ctx, interpretationTimeout)
	defer cancel()
	response := rowsResponse{make([]client.RowInterpretation, len(request.Body.Rows))}
	err := s.parseWithCatalogGenes(ctx, func(isKnownGene func(string) bool) error {
		budget := correctionBudget(maxCorrectionBytes)
		for index, row := range request.Body.Rows {
			if err := runParser(ctx, func() { response.Rows[index] = s.interpretRow(row, isKnownGene, &budget) }); err != nil {
				return err
			}
		}
		return nil
	})
	return &output[rowsResponse]{response}, err
}

func (s *server) interpretRow(row client.BoardRow, isKnownGene func(string) bool, budget *correctionBudget) client.RowInterpretation {
	parser := input.Parser{Definition: s.applyDefaultEndpoint(s.GetDefinitions().Active), IsCatalogGene: isKnownGene}
	parsed := parser.ParseRow(input.Row(row))
	result := client.RowInterpretation{Errors: []client.FieldProblem{}, Unused: append([]string{}, parsed.Unused...)}
	for _, invalid := range parsed.Problems {
		if !budget.takeBytes(len(strings.Join(invalid.Suggestions, ""))) {
			invalid.Suggestions = nil
		}
		result.Errors = append(result.Errors, client.FieldProblem{Field: invalid.Field, Message: invalid.Message, Suggestions: invalid.Suggestions})
	}
	if parsed.Profile != nil {
		result.Interpretation = new(s.describeProfile(*parsed.Profile))
	}
	return result
}
