package api

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
)

// minPartGatherTime keeps a part that starts late from saving an answer without a slow site. It is below
// a query's 2 s, so that a repeated request has time to read the saved parts first.
const minPartGatherTime = 1500 * time.Millisecond

var (
	// errInterpretationChanged reports an exact query that was saved under another canonical profile than its request has now.
	errInterpretationChanged = errors.New("the saved profile differs from the interpretation")
	// errProposalNotSaved reports that a consultation was built on an answer that the store has not confirmed.
	errProposalNotSaved = errors.New("a proposed answer was not saved")
)

// partSubmitter submits the parts for one run of consultation.Build.
//
// A speculative one passes an answer on when it is proposed to the store, so that the sites get the next query during that save.
// That answer must lack no evidence: another coordinator's could otherwise win the id, and lead to another query than the one that the sites have paid for.
// No part is saved before the answers that led to it, and no result is returned before all are. See journal/narrow-profiles.md.
type partSubmitter struct {
	server        *server
	request       *consultationRequest
	isSpeculative bool
	// earlierResults holds the results of the earlier runs, which are not submitted again.
	earlierResults map[string]partResult
	// onExactAnswer is called with each exact answer that is passed on after its submission has ended.
	onExactAnswer func()
	// exact is nil, or the answer that the exact query has returned or proposed.
	exact *client.Answer
	// cancel ends the run, and ctx is that of the parts that outlive their call of fetchAnswer.
	ctx    context.Context
	cancel context.CancelFunc
	// exactSaved is closed once exact is saved with the interpreted profile. The loser of a race on the exact id must not take the derived ids.
	exactStarted, exactSaved chan struct{}

	mutex sync.Mutex
	// allSaved is closed once exactSaved is, and every answer that has been passed on is saved.
	allSaved chan struct{}
	// results holds those of the parts that have ended after all that led to them were saved.
	results   map[string]partResult
	followUps []client.FollowUp
}

type partResult struct {
	document *documentOutput
	err      error
}

// restart returns the submitter of a further run, which is not speculative.
func (p *partSubmitter) restart() *partSubmitter {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	results := maps.Clone(p.results)
	maps.Copy(results, p.earlierResults)
	return &partSubmitter{server: p.server, request: p.request, onExactAnswer: p.onExactAnswer, earlierResults: results}
}

// buildConsultation may be called once. interpretation is nil if the exact query must return before another starts.
func (p *partSubmitter) buildConsultation(ctx context.Context, interpretation *client.Interpretation) (*consultation.Consultation, error) {
	p.ctx, p.cancel = context.WithCancel(ctx)
	defer p.cancel()
	p.exactStarted, p.exactSaved, p.results = make(chan struct{}), make(chan struct{}), map[string]partResult{}
	p.allSaved = p.exactSaved
	request := consultation.Request{QueryID: p.request.QueryID, HasAllEndpoints: true}
	if interpretation != nil {
		request.Interpretation, request.ExactStarted = *interpretation, p.exactStarted
	}
	result, err := consultation.Build(p.ctx, request, p.fetchAnswer)
	if err != nil {
		return nil, err
	}
	if !waitForClose(p.ctx, p.getAllSaved()) {
		return nil, errProposalNotSaved
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	result.SetFollowUpLinks(client.FollowUpLinks{FollowUps: slices.Clone(p.followUps)})
	return result, nil
}

// waitForClose reports whether signal is closed, once it is or ctx is done.
func waitForClose(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
	case <-ctx.Done():
	}
	return isClosed(signal)
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func (p *partSubmitter) getAllSaved() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.allSaved
}

// fetchAnswer is a consultation.Fetch.
func (p *partSubmitter) fetchAnswer(ctx context.Context, queryID string, tumor client.Profile) (*client.Answer, error) {
	isExact := queryID == p.request.QueryID
	input := &submission{client.GetSourceDigest(ctx), queryRequest{QueryID: &queryID, Profile: p.request.Profile}}
	var maySave <-chan struct{}
	if !isExact {
		input.Body.Profile, maySave = newProfileInput(tumor), p.getAllSaved()
	}
	// Nothing is asked after another endpoint's answer, and it has no follow-up.
	isOtherEndpoint := consultation.IsOtherEndpointID(p.request.QueryID, queryID)
	input.Body.FollowUp = p.request.FollowUp && !isOtherEndpoint
	proposals, results := make(chan []byte, 1), make(chan partResult, 1)
	if p.isSpeculative && !isOtherEndpoint {
		go func() {
			results <- p.submitPart(p.ctx, input, maySave, func(proposed *answer.Record) {
				if !slices.ContainsFunc(proposed.Inputs.Sites, hasUnsentEvidence) {
					proposals <- proposed.AnswerJSON()
				}
			})
		}()
	} else {
		results <- p.submitPart(ctx, input, maySave, nil)
	}
	select {
	case proposal := <-proposals:
		proposed, err := decodeAnswer(proposal)
		if err == nil && (!isExact || p.acceptExact(tumor, proposed)) {
			p.confirmProposal(proposal, results, isExact)
			return proposed, nil
		}
		return p.decodeResult(<-results, tumor, isExact)
	case result := <-results:
		return p.decodeResult(result, tumor, isExact)
	}
}

func hasUnsentEvidence(site evidence.SiteResult) bool { return site.GetAccount().UnsentBound > 0 }

// acceptExact reports whether exact is an answer to tumor.
func (p *partSubmitter) acceptExact(tumor client.Profile, exact *client.Answer) bool {
	p.exact = exact
	return definition.CanBeRecordedAs(tumor, exact.Profile)
}

// decodeResult returns the answer of a part that has ended.
func (p *partSubmitter) decodeResult(result partResult, tumor client.Profile, isExact bool) (*client.Answer, error) {
	if result.err != nil {
		return nil, result.err
	}
	saved, err := decodeAnswer(result.document.Body)
	if err != nil || !isExact {
		return saved, err
	}
	p.onExactAnswer()
	if !p.acceptExact(tumor, saved) {
		return nil, errInterpretationChanged
	}
	close(p.exactSaved)
	return saved, nil
}

// confirmProposal holds back the saves of all later parts until results has the answer proposal. It ends the run on any other result.
func (p *partSubmitter) confirmProposal(proposal []byte, results <-chan partResult, isExact bool) {
	var previous <-chan struct{}
	saved := p.exactSaved
	if !isExact {
		saved = make(chan struct{})
		p.mutex.Lock()
		previous, p.allSaved = p.allSaved, saved
		p.mutex.Unlock()
	}
	go func() {
		if result := <-results; result.err != nil || !bytes.Equal(result.document.Body, proposal) {
			p.cancel()
		} else if isExact || waitForClose(p.ctx, previous) {
			close(saved)
		}
	}()
}

// submitPart returns the earlier result of input, or submits it. maySave is nil for the exact query, and onProposal may be nil.
func (p *partSubmitter) submitPart(ctx context.Context, input *submission, maySave <-chan struct{}, onProposal func(*answer.Record)) partResult {
	queryID := *input.Body.QueryID
	result, hasEnded := p.earlierResults[queryID]
	if !hasEnded {
		result.document, result.err = p.server.submitPart(ctx, input, onProposal, func(query *backend.Query) {
			if query.MaySave = maySave; maySave == nil {
				query.OnStart = func() { close(p.exactStarted) }
			}
		})
		hasEnded = (result.err == nil || !errors.Is(ctx.Err(), context.Canceled)) && (maySave == nil || isClosed(maySave))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if hasEnded {
		p.results[queryID] = result
	}
	if result.err == nil && result.document.followUp != nil {
		p.followUps = append(p.followUps, *result.document.followUp)
	}
	return result
}

// submitPart submits a query as POST /v1/queries does, until the deadline of ctx. Its error is a *client.Problem.
func (s *server) submitPart(ctx context.Context, input *submission, onProposal func(*answer.Record), adjustQuery func(*backend.Query)) (*documentOutput, error) {
	partCaller := *getCaller(ctx)
	partCaller.receivedAt, partCaller.authenticationTime = time.Now(), 0 // the earlier parts do not belong to this query's timings
	deadline, _ := ctx.Deadline()
	partCaller.onProposal, partCaller.adjustQuery = onProposal, func(query *backend.Query) {
		query.Timeout, query.MinGatherTime = time.Until(deadline), minPartGatherTime
		adjustQuery(query)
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
