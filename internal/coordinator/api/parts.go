package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
)

// This file completes a consultation whose exact answer is of method 5 or earlier: one that an earlier release has
// begun, or one of a network that has not raised its version to 6. Such a consultation is a series of saved queries.

// minPartGatherTime keeps a part that starts late from saving an answer without a slow site. It is below
// a query's 2 s, so that a repeated request has time to read the saved parts first.
const minPartGatherTime = 1500 * time.Millisecond

// completeSeries submits the further queries of the saved answer exact, until the deadline of ctx.
// followUps holds that of exact, if it has one.
func (s *server) completeSeries(
	ctx context.Context, request *consultationRequest, exact *client.Answer, followUps []client.FollowUp,
) (*consultation.Consultation, error) {
	var mutex sync.Mutex
	fetchAnswer := func(ctx context.Context, queryID string, tumor client.Profile) (*client.Answer, error) {
		if queryID == request.QueryID {
			return exact, nil
		}
		hasFollowUp := request.FollowUp && !consultation.IsOtherEndpointID(request.QueryID, queryID)
		body := queryRequest{QueryID: &queryID, Profile: newProfileInput(tumor), FollowUp: hasFollowUp}
		document, err := s.submitPart(ctx, &submission{client.GetSourceDigest(ctx), body})
		if err != nil {
			return nil, err
		}
		if document.followUp != nil {
			mutex.Lock()
			defer mutex.Unlock()
			followUps = append(followUps, *document.followUp)
		}
		return decodeAnswer(document.Body)
	}
	result, err := consultation.Build(ctx, consultation.Request{
		QueryID: request.QueryID, Interpretation: s.interpretSaved(ctx, request, exact), HasAllEndpoints: true,
	}, fetchAnswer)
	if refusal, isRefusal := errors.AsType[*client.Problem](err); isRefusal {
		return nil, &problem{*refusal}
	} else if err != nil {
		return nil, err
	}
	mutex.Lock()
	defer mutex.Unlock()
	result.SetFollowUpLinks(client.FollowUpLinks{FollowUps: slices.Clone(followUps)})
	return result, nil
}

// interpretSaved returns the steps of the profile of request, unless exact was saved for another canonical form of it.
// An answer of method 3 records only a part of its profile.
func (s *server) interpretSaved(ctx context.Context, request *consultationRequest, exact *client.Answer) client.Interpretation {
	canonical, err := s.normalizeProfile(ctx, s.GetDefinitions().Active, &request.Profile)
	if err != nil || !definition.CanBeRecordedAs(canonical, exact.Profile) {
		canonical = exact.Profile
		canonical.Endpoint = cmp.Or(canonical.Endpoint, profile.EndpointResponse) // Method 1 predates default_endpoint.
	}
	return s.describeProfile(canonical)
}

// submitPart submits a further query as POST /v1/queries does, until the deadline of ctx. Its error is a *client.Problem.
func (s *server) submitPart(ctx context.Context, input *submission) (*documentOutput, error) {
	partCaller := *getCaller(ctx)
	// The earlier parts do not belong to this query's timings.
	partCaller.receivedAt = time.Now()
	partCaller.authenticationTime = 0
	deadline, _ := ctx.Deadline()
	partCaller.adjustQuery = func(query *backend.Query) {
		query.Timeout = time.Until(deadline)
		query.MinGatherTime = minPartGatherTime
		query.IsFurtherQuery = true
	}
	ctx = context.WithValue(ctx, callerKey{}, &partCaller)
	document, err := s.submitQuery(ctx, input)
	if err != nil {
		if ctx.Err() != nil {
			err = markUnavailable(err)
		}
		return nil, &s.convertError(err).Problem
	}
	return document, nil
}
