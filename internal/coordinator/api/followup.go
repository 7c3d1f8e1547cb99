package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/followup"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
)

// RunFollowUps completes this coordinator's share of the pending follow-ups until ctx is done.
func (h *Handler) RunFollowUps(ctx context.Context, options followup.WorkerOptions) {
	h.server.followUps.RunWorker(ctx, options)
}

func (s *server) registerFollowUpOperation() {
	register(s, access{}, huma.Operation{
		OperationID: "getFollowUp", Method: http.MethodGet, Path: "/v1/queries/{query_id}/follow-up",
		Summary:     "Read the state of an answer's follow-up",
		Description: "For clinicians of the submitting hospital, and for auditors.", Errors: []int{http.StatusNotFound},
	}, s.getFollowUp)
}

func (s *server) getFollowUp(ctx context.Context, input *queryPath) (*output[client.FollowUp], error) {
	first, err := s.readRecord(ctx, input.QueryID, "follow-up")
	if err != nil {
		return nil, err
	}
	state, err := s.followUps.GetState(ctx, first)
	if err != nil {
		return nil, markUnavailable(err)
	}
	return &output[client.FollowUp]{state}, nil
}

// readFollowUpLinks returns the links of a record that the caller may read.
func (s *server) readFollowUpLinks(ctx context.Context, record *answer.Record) (client.FollowUpLinks, error) {
	states, err := s.followUps.ListStates(ctx, record, func(part *answer.Inputs) bool {
		origin, _, _ := s.findOrigin(part, func(string) (*answer.Record, error) { return record, nil })
		return origin != nil
	})
	if err != nil {
		return client.FollowUpLinks{}, markUnavailable(err)
	}
	return client.FollowUpLinks{FollowUps: states, FollowUpOf: followup.GetFirstID(record.Inputs)}, nil
}

// followUpRequest is the follow_up member of one submission. A nil one requests nothing.
type followUpRequest struct {
	service   *followup.Service
	requester string
	grant     auth.Grant
	// proposed is nil, or the answer whose write holds the request.
	proposed *answer.Record
}

func (s *server) newFollowUpRequest(ctx context.Context, isRequested bool) *followUpRequest {
	if !isRequested {
		return nil
	}
	return &followUpRequest{service: s.followUps, requester: getSession(ctx).Requester(), grant: s.newGrant(getCaller(ctx))}
}

// listIndexNames returns the index names that save the request together with the new answer proposed.
func (r *followUpRequest) listIndexNames(proposed *answer.Record) []string {
	if !followup.IsNeeded(proposed) {
		return nil
	}
	r.proposed = proposed
	return r.service.ListRequestNames(proposed, r.grant)
}

// confirmRequest returns the follow-up of saved, or nil. It uses the store only if another submission has saved that answer.
func (r *followUpRequest) confirmRequest(ctx context.Context, saved *answer.Record) (*client.FollowUp, error) {
	if r == nil || !followup.IsNeeded(saved) || !auth.IsSameRequester(r.requester, saved.Inputs.Requester) {
		return nil, nil
	}
	if saved == r.proposed {
		return new(followup.DescribePending(saved)), nil
	}
	state, err := r.service.AddRequest(ctx, saved, r.grant)
	if err != nil {
		return nil, markUnavailable(err)
	}
	if state.State == client.FollowUpNone {
		return nil, nil
	}
	return &state, nil
}
