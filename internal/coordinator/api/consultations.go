package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/coordinator/followup"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
)

const maxQueryIDLength = 128

type consultationRequest struct {
	QueryID  string       `json:"query_id" pattern:"^[A-Za-z0-9._:-]+$" minLength:"1" maxLength:"90" doc:"The id of the exact query. The other ids start with it."`
	Profile  profileInput `json:"profile"`
	FollowUp bool         `json:"follow_up,omitempty" doc:"Request a follow-up for the exact query and each broader one, but not for their other endpoints."`
}

type consultationPath struct {
	QueryID       string `path:"query_id" pattern:"^[A-Za-z0-9._:-]+$" maxLength:"128"`
	HasFixedLevel bool   `query:"fixed_level" doc:"Return the answer of query_id with its other endpoints, and neither the one by drug class nor a broader one."`
}

type consultationOutput = output[*consultation.Consultation]

func (s *server) registerConsultationOperations() {
	register(s, access{role: auth.RoleClinician, asksSites: true}, huma.Operation{
		OperationID: "submitConsultation", Method: http.MethodPost, Path: "/v1/consultations", Summary: "Submit a profile under every endpoint, and broaden it if needed",
		Description: "Each part is its own saved query. After 3 s the response holds the parts that are saved, with is_incomplete. Repeating the request submits only the parts that are not saved.",
		Errors:      []int{http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusTooManyRequests},
	}, s.submitConsultation)
	register(s, access{}, huma.Operation{
		OperationID: "getConsultation", Method: http.MethodGet, Path: "/v1/queries/{query_id}/consultation", Summary: "Read a saved answer with its saved further queries",
		Description: "No site is asked.", Errors: []int{http.StatusNotFound},
	}, s.getConsultation)
}

func (s *server) submitConsultation(ctx context.Context, input *struct{ Body consultationRequest }) (*consultationOutput, error) {
	startedAt := slices.MinFunc([]time.Time{getCaller(ctx).receivedAt, getCaller(ctx).getStartTime()}, time.Time.Compare)
	deadline := startedAt.Add(subtractResponseMargin(client.MaxTimeout))
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var listing sync.WaitGroup
	defer listing.Wait()
	parts := &partSubmitter{server: s, request: &input.Body, isSpeculative: true, onExactAnswer: func() {
		listing.Go(func() { s.saveRecentQuery(ctx, input.Body.QueryID) })
	}}
	// Without a canonical form, the exact query returns the error, or its saved answer.
	var interpretation *client.Interpretation
	if canonical, err := s.normalizeProfile(ctx, s.GetDefinitions().Active, &input.Body.Profile); err == nil {
		interpretation = new(s.describeProfile(canonical))
	}
	result, err := parts.buildConsultation(ctx, interpretation)
	if errors.Is(err, errProposalNotSaved) {
		parts = parts.restart()
		result, err = parts.buildConsultation(ctx, interpretation)
	}
	if errors.Is(err, errInterpretationChanged) {
		saved := parts.exact.Profile
		saved.Endpoint = cmp.Or(saved.Endpoint, profile.EndpointResponse) // a version 1 answer predates default_endpoint
		result, err = parts.restart().buildConsultation(ctx, new(s.describeProfile(saved)))
	}
	if refusal, isRefusal := errors.AsType[*client.Problem](err); isRefusal {
		return nil, &problem{*refusal}
	} else if err != nil {
		return nil, err
	}
	return &consultationOutput{result}, nil
}

func (s *server) getConsultation(ctx context.Context, input *consultationPath) (*consultationOutput, error) {
	exact, err := s.readRecord(ctx, input.QueryID, "answer")
	if err != nil {
		return nil, err
	}
	request := consultation.Request{QueryID: input.QueryID, Interpretation: s.describeProfile(exact.Inputs.Profile), HasAllEndpoints: true, HasFixedLevel: input.HasFixedLevel}
	origin, relaxed, err := s.readOrigin(ctx, exact.Inputs)
	if err != nil {
		return nil, err
	}
	if origin != nil || input.HasFixedLevel || followup.GetFirstID(exact.Inputs) != "" { // such an id has no broader queries
		request.Interpretation.Relaxations = nil
	}
	var links client.FollowUpLinks
	var linkReader errgroup.Group
	linkReader.Go(func() (err error) {
		links, err = s.readFollowUpLinks(ctx, exact)
		return err
	})
	result, err := consultation.Build(ctx, request, s.newPartReader(input.QueryID, exact))
	if err := cmp.Or(err, linkReader.Wait()); err != nil {
		return nil, err
	}
	if relaxed != "" {
		result.Origin, result.Exact.Relaxed = origin, relaxed
	}
	result.SetFollowUpLinks(links)
	return &consultationOutput{result}, nil
}

// newPartReader returns a Fetch that only reads the saved parts of the consultation of exact, which has exactID.
func (s *server) newPartReader(exactID string, exact *answer.Record) consultation.Fetch {
	return func(ctx context.Context, queryID string, tumor client.Profile) (*client.Answer, error) {
		if queryID == exactID {
			return decodeAnswer(exact.AnswerJSON())
		}
		if len(queryID) > maxQueryIDLength {
			return nil, consultation.ErrNotAsked
		}
		// Anyone can choose a derived id, so its answer counts only with the expected hospital and profile.
		record, err := s.readRecordWith(ctx, s.Backend.Get, queryID, "answer")
		if isAbsentOrForbidden(err) || err == nil && (!auth.IsSameHospital(record.Inputs.Hospital, exact.Inputs.Hospital) || !s.canBeSavedAs(tumor, record.Inputs.Profile) && !hasSource(ctx, record.Inputs)) {
			return nil, consultation.ErrNotAsked
		} else if err != nil {
			return nil, err
		}
		return decodeAnswer(record.AnswerJSON())
	}
}

// canBeSavedAs reports whether a further query with tumor can have the profile recorded. Its submission normalizes tumor,
// which changes it if the exact query was saved by another release.
func (s *server) canBeSavedAs(tumor, recorded client.Profile) bool {
	if definition.CanBeRecordedAs(tumor, recorded) {
		return true
	}
	active := s.GetDefinitions().Active
	current, err := active.NormalizeProfile(tumor, acceptAnyGene)
	currentRecorded, recordedErr := active.NormalizeProfile(recorded, acceptAnyGene)
	return err == nil && recordedErr == nil && definition.CanBeRecordedAs(current, currentRecorded)
}

// isAbsentOrForbidden reports whether readRecord has found that the caller has no answer under the id.
func isAbsentOrForbidden(err error) bool {
	refusal, isRefusal := errors.AsType[*problem](err)
	return errors.Is(err, backend.ErrNotFound) || isRefusal && refusal.Status == http.StatusForbidden
}

func newProfileInput(p client.Profile) profileInput {
	input := profileInput{
		CancerType: p.CancerType, Biomarkers: p.Biomarkers, Stage: textOrInteger(p.Stage), Endpoint: string(p.Endpoint), Context: p.Context, PriorTherapies: p.PriorTherapies,
		Qualifiers: p.Qualifiers, ContextCancerType: p.ContextCancerType,
		After: p.After, ECOG: textOrInteger(p.ECOG), TherapyLevel: p.TherapyLevel,
	}
	if p.Line != 0 {
		input.Line = textOrInteger(strconv.Itoa(p.Line))
	}
	return input
}

func decodeAnswer(document []byte) (*client.Answer, error) {
	return (&client.Response{Body: document}).DecodeAnswer()
}
