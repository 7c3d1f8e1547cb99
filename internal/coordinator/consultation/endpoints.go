package consultation

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/method/profile"
)

func lacksEndpoint(answer *client.Answer) bool {
	return answer != nil && hasWarning(answer, client.WarningEndpointNotRecorded)
}

// offerOtherEndpoints omits each endpoint that its own answer shows to be unrecorded. An endpoint that was not asked has a nil answer.
func (b *builder) offerOtherEndpoints(answers [profile.EndpointCount]*client.Answer) {
	queriedIndex := b.Exact.Answer.Profile.Endpoint.Index()
	var names []string
	for index, endpoint := range profile.Endpoints {
		if index != queriedIndex && !lacksEndpoint(answers[index]) {
			b.OtherEndpoints, names = append(b.OtherEndpoints, endpoint), append(names, string(endpoint))
		}
	}
	note := fmt.Sprintf("Most sites do not record the endpoint %s, so a broader profile would not help.", profile.Endpoints[queriedIndex])
	if len(names) > 0 {
		note += " Ask for " + strings.Join(names, " or ") + "."
	}
	b.Notes = append(b.Notes, note)
}

// startEndpoints fetches the other endpoints of the query with queryID. The returned function waits for them and sets result.Endpoints.
func (b *builder) startEndpoints(ctx context.Context, queryID string, queried client.Profile) (wait func(result *Result)) {
	var tasks sync.WaitGroup
	var answers [profile.EndpointCount]*client.Answer
	var failures [profile.EndpointCount]error
	for index, endpoint := range profile.Endpoints {
		if tumor := queried; b.HasAllEndpoints && index != tumor.Endpoint.Index() {
			tumor.Endpoint = endpoint
			tasks.Go(func() {
				answers[index], failures[index] = b.fetch(ctx, queryID+idSeparator+string(endpoint), tumor)
			})
		}
	}
	return func(result *Result) {
		tasks.Wait()
		if result == b.Exact && b.needsMorePatients() && lacksEndpoint(result.Answer) {
			b.offerOtherEndpoints(answers)
		}
		compared := []*client.Answer{result.Answer}
		for index, answer := range answers {
			if failures[index] != nil {
				b.recordFailure("Another outcome", failures[index])
			} else if answer != nil {
				compared = append(compared, answer)
			}
		}
		if len(compared) > 1 {
			result.Endpoints = answertext.CompareEndpoints(compared)
		}
	}
}

func (b *builder) fetchEndpoints(ctx context.Context, result *Result) {
	b.startEndpoints(ctx, result.Answer.QueryID, result.profile)(result)
}

// hasFigures reports whether r has figures under any endpoint that was asked.
func (r *Result) hasFigures() bool {
	return r.View.HasFigures() || r.Endpoints != nil && len(r.Endpoints.Rows) > 0
}

// searchOtherEndpoints follows a broadening that found no figures. If some sites lack the queried endpoint, they may
// be those with this cancer, so it sets Broader to the first step with figures under another one. It reads no outcome.
func (b *builder) searchOtherEndpoints(ctx context.Context) {
	if len(b.stepResults) == 0 || b.IsIncomplete {
		return
	}
	broadest := b.stepResults[len(b.stepResults)-1]
	if !hasWarning(broadest.Answer, client.WarningEndpointPartlyRecorded) {
		return
	}
	// The broadest step goes first, so that a cancer without any records costs one round trip.
	b.fetchEndpoints(ctx, broadest)
	if !broadest.hasFigures() {
		return
	}
	for _, result := range b.stepResults {
		if result != broadest {
			b.fetchEndpoints(ctx, result)
		}
		if result.hasFigures() {
			b.Broader, b.Notes = result, append(b.Notes, "The broader profile has figures for another outcome.")
			return
		}
	}
}
