package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/coordinator/timing"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
)

// packetsDocumentName is the readlog.Read.Document of an answer's packets.
const packetsDocumentName = "packets"

// subtractResponseMargin returns the part of a request's timeout that is not left for sending the response: 2.9 s of 3.
func subtractResponseMargin(timeout time.Duration) time.Duration { return timeout - timeout/30 }

type queryPath struct {
	QueryID string `path:"query_id" pattern:"^[A-Za-z0-9._:-]+$" maxLength:"128"`
}

type submission struct {
	SourceDigest string `header:"Oncopool-Source" pattern:"^[0-9a-f]{64}$" doc:"The SHA-256 of the input from which the profile was derived, such as a list's row. With it, a repeat of query_id returns the saved answer although that input is now read differently."`
	Body         queryRequest
}

// documentOutput writes a saved document without re-encoding it.
type documentOutput struct {
	ContentType   string `header:"Content-Type" hidden:"true"`
	ContentLength int    `header:"Content-Length" hidden:"true"`
	ServerTiming  string `header:"Server-Timing" hidden:"true"`
	Body          []byte
	// followUp is nil unless a submission has requested one, and its answer needs it.
	followUp *client.FollowUp
}

func newDocumentOutput(document []byte) *documentOutput {
	return &documentOutput{ContentType: "application/json", ContentLength: len(document), Body: document}
}

// output is a response that huma encodes.
type output[T any] struct{ Body T }

type verification struct {
	Verified bool   `json:"verified" doc:"Whether the packets reproduce the answer byte for byte."`
	Message  string `json:"message"`
}

func (s *server) registerQueryOperations() {
	register(s, access{role: auth.RoleClinician, asksSites: true}, huma.Operation{
		OperationID: "submitQuery", Method: http.MethodPost, Path: "/v1/queries", Summary: "Submit a profile",
		Description: "Responds after the answer is saved. A saved query_id with the same profile, as written or in canonical form, returns the saved answer; " +
			"with another profile, or from another hospital, it returns 409.\n\n" +
			"The Server-Timing header gives the milliseconds of each phase: request (token and profile), quota, admission,\n" +
			"read (the store, while the sites are already asked), gather, wait (for a late site that the answer needs), compute and save.",
		Responses: describeDocument[client.Answer](s, "The saved answer."),
		Errors:    []int{http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusTooManyRequests},
	}, s.submitQuery)
	register(s, access{}, huma.Operation{
		OperationID: "getAnswer", Method: http.MethodGet, Path: "/v1/queries/{query_id}", Summary: "Read a saved answer",
		Description: "For clinicians of the submitting hospital, and for auditors.",
		Responses:   describeDocument[client.Answer](s, "The same bytes as the submission returned."), Errors: []int{http.StatusNotFound},
	}, s.getAnswer)
	register(s, access{role: auth.RoleAuditor}, huma.Operation{
		OperationID: "getPackets", Method: http.MethodGet, Path: "/v1/queries/{query_id}/packets", Summary: "Read an answer's packets (auditors)",
		Responses: describeDocument[client.Packets](s, "Every input of the answer; the same bytes every time."), Errors: []int{http.StatusNotFound},
	}, s.getPackets)
	register(s, access{role: auth.RoleAuditor}, huma.Operation{
		OperationID: "verifyAnswer", Method: http.MethodPost, Path: "/v1/queries/{query_id}/verification",
		Summary:     "Recompute an answer from its packets (auditors)",
		Description: "The coordinator recomputes. `oncopool verify` does the same without trusting it.", Errors: []int{http.StatusNotFound},
	}, s.verifyAnswer)
}

func (s *server) submitQuery(ctx context.Context, input *submission) (*documentOutput, error) {
	return s.submitProfile(ctx, input, false)
}

// getTimeout returns the time for the gather and the save of a request with the member timeout_ms.
func getTimeout(timeoutMS *int) time.Duration {
	if timeoutMS == nil {
		return subtractResponseMargin(client.MaxTimeout)
	}
	return subtractResponseMargin(time.Duration(*timeoutMS) * time.Millisecond)
}

// submitProfile returns the saved answer of a query or of a consultation.
func (s *server) submitProfile(ctx context.Context, input *submission, isConsultation bool) (*documentOutput, error) {
	startedAt := getCaller(ctx).getStartTime()
	query := backend.Query{
		Principal: getSession(ctx).Principal, Definition: s.GetDefinitions().Active, Timeout: getTimeout(input.Body.TimeoutMS),
		RequestDigest: input.Body.Profile.computeDigest(), Phases: &timing.Phases{}, IsConsultation: isConsultation,
	}
	if input.SourceDigest != "" {
		query.RequestDigest = hashSource(input.SourceDigest)
	}
	if adjust := getCaller(ctx).adjustQuery; adjust != nil {
		adjust(&query)
	}
	if input.Body.QueryID != nil {
		query.ID = *input.Body.QueryID
	} else {
		query.ID = getCaller(ctx).newQueryID()
	}
	lookupContext, cancel := context.WithDeadline(ctx, startedAt.Add(query.Timeout))
	defer cancel()
	followUp := s.newFollowUpRequest(ctx, input.Body.FollowUp)
	canonical, err := s.normalizeProfile(lookupContext, query.Definition, &input.Body.Profile)
	// The backend requires a positive timeout.
	query.Timeout = max(query.Timeout-time.Since(startedAt), time.Millisecond)
	if err != nil {
		if input.Body.QueryID == nil {
			return nil, err
		}
		record, err := s.findRepeatedRecord(ctx, &query, err)
		if err != nil {
			return nil, err
		}
		s.recordRecentQuery(lookupContext, &query, record)
		return s.completeSubmission(lookupContext, &query, followUp, record)
	}
	query.Profile = canonical
	if isConsultation {
		query.Profile, _ = query.Definition.PlanConsultation(canonical)
	}
	listRecentNames := s.prepareRecentNames(lookupContext, &query)
	var indexed atomic.Pointer[answer.Record]
	query.PrepareSave = func(proposed *answer.Record) ([]string, error) {
		indexed.Store(proposed)
		if followUp == nil {
			return listRecentNames(), nil
		}
		return append(listRecentNames(), followUp.listIndexNames(proposed)...), nil
	}
	record, err := s.submitWithinLimits(lookupContext, query)
	if ctx.Err() == nil { // otherwise the client has disconnected
		s.health.recordResult(query.Timeout, record, err)
	}
	switch {
	case err != nil:
		return nil, err
	case !auth.IsSameHospital(record.Inputs.Hospital, query.Principal.Hospital):
		return nil, newProblem(http.StatusConflict, "query_id: another hospital has used %q; choose another id", query.ID)
	case !isRepeat(record.Inputs, &query):
		return nil, newProblem(http.StatusConflict, "query_id: %q is saved with a different profile; choose another id", query.ID)
	case record != indexed.Load(): // otherwise the answer's own write has listed it
		s.recordRecentQuery(lookupContext, &query, record)
	}
	return s.completeSubmission(lookupContext, &query, followUp, record)
}

// completeSubmission returns the response to query, whose answer is record.
func (s *server) completeSubmission(
	ctx context.Context, query *backend.Query, request *followUpRequest, record *answer.Record,
) (*documentOutput, error) {
	followUp, err := request.confirmRequest(ctx, record)
	if err != nil {
		return nil, err
	}
	record.Release()
	result := newDocumentOutput(record.AnswerJSON())
	result.ServerTiming, result.followUp = query.Phases.FormatHeader(), followUp
	return result, nil
}

// leaseQuota prepares for the queries of a clinician with requestLease, and waits at most timeout for the store.
func (s *server) leaseQuota(ctx context.Context, requestLease func(requesterName string) <-chan struct{}, timeout time.Duration) {
	if session := getSession(ctx); session.Role == auth.RoleClinician && !session.Unlimited && s.authenticator.CheckReady() == nil {
		select {
		case <-requestLease(session.Requester()):
		case <-time.After(timeout):
		}
	}
}

// submitWithinLimits counts the profile before any site is asked, because asking spends budget.
// The deadline of ctx is the request's, and also ends the store's write.
func (s *server) submitWithinLimits(ctx context.Context, query backend.Query) (*answer.Record, error) {
	now := time.Now()
	query.Phases[timing.PhaseRequest] = now.Sub(getCaller(ctx).receivedAt)
	if query.Principal.Unlimited {
		return s.Backend.Submit(ctx, query)
	}
	deadline, _ := ctx.Deadline()
	err := s.admitProfile(ctx, &query)
	if _, isExceeded := errors.AsType[*quota.ExceededError](err); isExceeded {
		// A saved answer discloses nothing new, so the limit does not apply to it.
		if record, getError := s.Backend.Get(ctx, query.ID); !errors.Is(getError, backend.ErrNotFound) {
			return record, getError
		}
		return nil, err
	}
	if err != nil {
		if receivedAt := getCaller(ctx).receivedAt; s.RecordFailure != nil && !errors.Is(ctx.Err(), context.Canceled) {
			elapsedMS := time.Since(receivedAt).Milliseconds()
			s.RecordFailure(&client.Timing{QueryID: query.ID, ReceivedAt: receivedAt, Result: timing.ResultFailed, TotalMS: elapsedMS, RequestMS: elapsedMS})
		}
		return nil, markUnavailable(err)
	}
	query.Timeout, query.Phases[timing.PhaseQuota] = max(time.Until(deadline), time.Millisecond), time.Since(now)
	return s.Backend.Submit(ctx, query)
}

// admitProfile is quota.Limiter.Admit, but stops waiting for the store when the backend does.
func (s *server) admitProfile(ctx context.Context, query *backend.Query) error {
	if s.WatchAvailability != nil {
		var cancel context.CancelCauseFunc
		ctx, cancel = context.WithCancelCause(ctx)
		defer cancel(nil)
		availability := s.WatchAvailability()
		defer context.AfterFunc(availability, func() { cancel(context.Cause(availability)) })()
	}
	return s.limiter.Admit(ctx, query.Principal.Requester(), quota.FormatProfileKey(query.Profile))
}

// readRecord returns a record that the caller may read, or an ErrNotFound that holds until the next submission of queryID.
func (s *server) readRecord(ctx context.Context, queryID, documentName string) (*answer.Record, error) {
	getRecord := s.Backend.Get
	if s.GetOrFence != nil {
		getRecord = s.GetOrFence
	}
	return s.readRecordWith(ctx, getRecord, queryID, documentName)
}

// readRecordWith returns the result of getRecord if the caller may read it. An auditor's read is logged first.
func (s *server) readRecordWith(
	ctx context.Context, getRecord func(context.Context, string) (*answer.Record, error), queryID, documentName string,
) (*answer.Record, error) {
	record, err := getRecord(ctx, queryID)
	if err != nil {
		return nil, err
	}
	session := getSession(ctx)
	if session.Role != auth.RoleAuditor {
		if !auth.IsSameHospital(record.Inputs.Hospital, session.Hospital) {
			return nil, newProblem(http.StatusForbidden, "query_id: %q belongs to another hospital than that of %s", queryID, session.Requester())
		}
		s.Logger.Info("answer read", "requester", session.Requester(), "query_id", queryID)
		return record, nil
	}
	var independence errgroup.Group // its store read overlaps with the log's write
	if documentName == packetsDocumentName {
		independence.Go(func() error { return s.checkIndependentAuditor(ctx, session, record.Inputs) })
	}
	if err := s.readLog.Append(ctx, session.Requester(), queryID, documentName); err != nil {
		return nil, markUnavailable(err)
	}
	if err := independence.Wait(); err != nil {
		return nil, err
	}
	return record, nil
}

// checkIndependentAuditor refuses an auditor who chose the profile as a clinician, before a change of role. Any query
// with that profile has the same packets, so the requester's profile history counts as well as the saved submitter.
func (s *server) checkIndependentAuditor(ctx context.Context, session *auth.Session, inputs *answer.Inputs) error {
	auditor := session.Requester()
	if slices.ContainsFunc(session.ListNames(), s.authenticator.HasBeenService) {
		return newProblem(http.StatusForbidden, "query_id: %s has held an unlimited or per-user clinician token, whose profiles have no single history, "+
			"so another auditor must read the packets of %q", auditor, inputs.QueryID)
	}
	// An earlier release or subject_claim can have kept the history under another name of the JWT.
	var checks errgroup.Group
	for _, name := range session.ListValidNames() {
		checks.Go(func() error { return s.checkProfileHistory(ctx, session, name, inputs) })
		checks.Go(func() error {
			linkedNames, err := s.listLinkedNames(ctx, name)
			for index := 0; index < len(linkedNames) && err == nil; index++ {
				err = s.checkProfileHistory(ctx, session, linkedNames[index], inputs)
			}
			return err
		})
	}
	return checks.Wait()
}

// checkProfileHistory is checkIndependentAuditor for the history under auditor, which is a name of session or one that is linked to it.
func (s *server) checkProfileHistory(ctx context.Context, session *auth.Session, auditor string, inputs *answer.Inputs) error {
	profileKeys := []string{quota.FormatProfileKey(inputs.Profile)}
	for _, stratum := range inputs.Strata {
		profileKeys = append(profileKeys, quota.FormatProfileKey(stratum.Profile))
	}
	hasQueried, isUnknown, err := s.limiter.HasQueried(ctx, auditor, profileKeys...)
	if err != nil {
		return markUnavailable(err)
	}
	if hasQueried || session.IsSubmitter(inputs.Requester) || auth.IsSameRequester(auditor, inputs.Requester) {
		return newProblem(http.StatusForbidden, "query_id: %s has submitted the profile of %q, so another auditor must read its packets", auditor, inputs.QueryID)
	}
	if isUnknown {
		return newProblem(http.StatusForbidden, "query_id: a coordinator failed before it recorded which profiles %s submitted as a clinician, "+
			"so another auditor must read the packets of %q; `oncopool token reset-limit` clears that history", auditor, inputs.QueryID)
	}
	return nil
}

func (s *server) getAnswer(ctx context.Context, input *queryPath) (*documentOutput, error) {
	record, err := s.readRecord(ctx, input.QueryID, "answer")
	if err != nil {
		return nil, err
	}
	return newDocumentOutput(record.AnswerJSON()), nil
}

func (s *server) getPackets(ctx context.Context, input *queryPath) (*documentOutput, error) {
	record, err := s.readRecord(ctx, input.QueryID, packetsDocumentName)
	if err != nil {
		return nil, err
	}
	return newDocumentOutput(record.PacketsJSON()), nil
}

func (s *server) verifyAnswer(ctx context.Context, input *queryPath) (*output[verification], error) {
	record, err := s.readRecord(ctx, input.QueryID, "verification")
	if err != nil {
		return nil, err
	}
	result := verification{Verified: true, Message: "the packets reproduce the answer byte for byte"}
	if err := answer.Verify(record.AnswerJSON(), record.PacketsJSON()); err != nil {
		result = verification{Message: err.Error()}
	}
	return &output[verification]{result}, nil
}
