package consultation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/method/profile"
)

// endpointAnswers has nil for the queried endpoint, and for one that was not asked or has failed.
type endpointAnswers [profile.EndpointCount]*client.Answer

func lacksEndpoint(answer *client.Answer) bool {
	return answer != nil && hasWarning(answer, client.WarningEndpointNotRecorded)
}

// offerOtherEndpoints omits each endpoint that its own answer shows to be unrecorded.
func (b *builder) offerOtherEndpoints(answers endpointAnswers) {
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

// endpointFetch holds the queries that repeat a profile under the other endpoints. tasks sets the other fields.
type endpointFetch struct {
	tasks    sync.WaitGroup
	answers  endpointAnswers
	failures [profile.EndpointCount]error
}

// startEndpoints fetches the other endpoints of the query with queryID, unless an earlier call does.
func (b *builder) startEndpoints(ctx context.Context, queryID string, queried client.Profile) *endpointFetch {
	if started := b.endpointFetches[queryID]; started != nil {
		return started
	}
	started := &endpointFetch{}
	b.endpointFetches[queryID] = started
	for index, endpoint := range profile.Endpoints {
		if tumor := queried; b.HasAllEndpoints && index != tumor.Endpoint.Index() {
			tumor.Endpoint = endpoint
			started.tasks.Go(func() {
				started.answers[index], started.failures[index] = b.fetch(ctx, queryID+idSeparator+string(endpoint), tumor)
			})
		}
	}
	return started
}

func (b *builder) waitForEndpoints(started *endpointFetch) endpointAnswers {
	started.tasks.Wait()
	for _, err := range started.failures {
		if err != nil {
			b.recordFailure("Another outcome", err)
		}
	}
	return started.answers
}

// fetchEndpoints sets result.Endpoints. If the queried endpoint has no figures, the other ones choose the level of result.
func (b *builder) fetchEndpoints(ctx context.Context, result *Result) {
	shown := b.startEndpoints(ctx, result.Answer.QueryID, result.profile)
	if regimens := result.regimens; regimens != nil {
		byRegimen := b.startEndpoints(ctx, regimens.Answer.QueryID, regimens.profile)
		if prefersRegimensForAnyEndpoint(b.waitForEndpoints(byRegimen), b.waitForEndpoints(shown)) {
			result.showRegimens()
			shown = byRegimen
		}
	}
	answers := b.waitForEndpoints(shown)
	if result == b.Exact && b.needsMorePatients() && lacksEndpoint(result.Answer) {
		b.offerOtherEndpoints(answers)
	}
	others := slices.DeleteFunc(answers[:], func(answer *client.Answer) bool { return answer == nil })
	if len(others) > 0 {
		result.Endpoints = answertext.CompareEndpoints(append([]*client.Answer{result.Answer}, others...))
	}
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
