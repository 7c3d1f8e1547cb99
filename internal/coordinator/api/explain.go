package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/timing"
	"tolvera.example/oncopool/internal/identity/auth"
)

// registerExplainOperation admits only auditors. A first release waits for the site's disk and an
// abstention does not, so whoever knows the profile must not see the time of a site's reply.
func (s *server) registerExplainOperation() {
	register(s, access{role: auth.RoleAuditor}, huma.Operation{
		OperationID: "explainQuery", Method: http.MethodGet, Path: "/v1/queries/{query_id}/timings", Summary: "Read where a slow query's time went (auditors)",
		Description: "Timings are saved within about 2 s after the response.", Errors: []int{http.StatusNotFound},
	}, s.explainQuery)
}

func (s *server) explainQuery(ctx context.Context, input *queryPath) (*output[client.Explanation], error) {
	attempts, err := timing.ReadAttempts(ctx, s.Store, input.QueryID)
	if err != nil {
		return nil, markUnavailable(err)
	}
	explanation := client.Explanation{QueryID: input.QueryID, Attempts: attempts}
	if record, err := s.readRecord(ctx, input.QueryID, "timings"); err == nil {
		explanation.AnsweredAt = record.Inputs.CreatedAt.UTC()
	} else if !errors.Is(err, backend.ErrNotFound) || len(attempts) == 0 {
		return nil, err
	} else if err := s.readLog.Append(ctx, getSession(ctx).Requester(), input.QueryID, "timings"); err != nil { // readRecord logs only a saved query
		return nil, markUnavailable(err)
	}
	return &output[client.Explanation]{explanation}, nil
}
