package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/internal/coordinator/answertext"
)

func (s *server) registerViewOperation() {
	register(s, access{}, huma.Operation{
		OperationID: "getAnswerView", Method: http.MethodGet, Path: "/v1/queries/{query_id}/view", Summary: "Read a saved answer in words",
		Description: "The texts that the terminal, the web page and the CDS Hooks card show. Unlike the answer, they can change between releases.",
		Errors:      []int{http.StatusNotFound},
	}, s.getAnswerView)
}

func (s *server) getAnswerView(ctx context.Context, input *queryPath) (*output[*answertext.AnswerView], error) {
	record, err := s.readRecord(ctx, input.QueryID, "view")
	if err != nil {
		return nil, err
	}
	saved, err := decodeAnswer(record.AnswerJSON())
	if err != nil {
		return nil, err
	}
	return &output[*answertext.AnswerView]{answertext.NewView(saved)}, nil
}
