package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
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
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/wire"
)

const maxQueryIDLength = 128

type consultationRequest struct {
	QueryID  string       `json:"query_id" pattern:"^[A-Za-z0-9._:-]+$" minLength:"1" maxLength:"90" doc:"The id of the saved answer."`
	Profile  profileInput `json:"profile"`
	FollowUp bool         `json:"follow_up,omitempty" doc:"As for POST /v1/queries."`
}

type consultationPath struct {
	QueryID       string `path:"query_id" pattern:"^[A-Za-z0-9._:-]+$" maxLength:"128"`
	HasFixedLevel bool   `query:"fixed_level" doc:"Return the answer of query_id with its other endpoints, and neither the one by drug class nor a broader one."`
}

type consultationSubmission struct {
	SourceDigest string `header:"Oncopool-Source" pattern:"^[0-9a-f]{64}$" doc:"As for POST /v1/queries."`
	Body         consultationRequest
}

// encodeConsultation takes the value of the header Server-Timing, or "".
func encodeConsultation(result *consultation.Consultation, serverTiming string) (*documentOutput, error) {
	document, err := result.Encode()
	if err != nil {
		return nil, err
	}
	encoded := newDocumentOutput(document)
	encoded.ServerTiming = serverTiming
	return encoded, nil
}

func (s *server) registerConsultationOperations() {
	register(s, access{role: auth.RoleClinician, asksSites: true}, huma.Operation{
		OperationID: "submitConsultation", Method: http.MethodPost, Path: "/v1/consultations", Summary: "Ask about one patient",
		Description: "Asks every site once for the patient's strata, and responds after the one answer is saved. " +
			"Until the network's version is 6, each broader profile and each endpoint is its own saved query instead: " +
			"after 3 s the response then holds the parts that are saved, with is_incomplete, and repeating the request submits the others.",
		Responses: describeDocument[consultation.Consultation](s, "The saved answer, with its view."),
		Errors:    []int{http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusTooManyRequests},
	}, s.submitConsultation)
	register(s, access{}, huma.Operation{
		OperationID: "getConsultation", Method: http.MethodGet, Path: "/v1/queries/{query_id}/consultation", Summary: "Read a saved answer with its saved further queries",
		Description: "No site is asked.", Responses: describeDocument[consultation.Consultation](s, "The saved answer, with its view."),
		Errors: []int{http.StatusNotFound},
	}, s.getConsultation)
}

func (s *server) submitConsultation(ctx context.Context, input *consultationSubmission) (*documentOutput, error) {
	startedAt := slices.MinFunc([]time.Time{getCaller(ctx).receivedAt, getCaller(ctx).getStartTime()}, time.Time.Compare)
	ctx, cancel := context.WithDeadline(ctx, startedAt.Add(subtractResponseMargin(client.MaxTimeout)))
	defer cancel()
	submitted := &submission{input.SourceDigest, queryRequest{
		QueryID: &input.Body.QueryID, Profile: input.Body.Profile, FollowUp: input.Body.FollowUp,
	}}
	exact, err := s.submitProfile(ctx, submitted, config.GetNetworkVersion() >= wire.PartsNetworkVersion)
	if err != nil {
		return nil, err
	}
	var followUps []client.FollowUp
	if exact.followUp != nil {
		followUps = append(followUps, *exact.followUp)
	}
	result, err := consultation.New(exact.Body, s.GetDefinitions().Active.Vocabulary.GetCancerTypeName)
	if err != nil {
		return nil, err
	}
	if result.Exact.Answer.HasStrata() {
		result.SetFollowUpLinks(client.FollowUpLinks{FollowUps: followUps})
	} else if result, err = s.completeSeries(ctx, &input.Body, result.Exact.Answer, followUps); err != nil {
		return nil, err
	}
	return encodeConsultation(result, exact.ServerTiming)
}

func (s *server) getConsultation(ctx context.Context, input *consultationPath) (*documentOutput, error) {
	exact, err := s.readRecord(ctx, input.QueryID, "answer")
	if err != nil {
		return nil, err
	}
	if exact.Inputs.IsConsultation() {
		return s.readSingleConsultation(ctx, exact)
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
	return encodeConsultation(result, "")
}

// readSingleConsultation returns the consultation whose only part is saved.
func (s *server) readSingleConsultation(ctx context.Context, saved *answer.Record) (*documentOutput, error) {
	links, linkErr := s.readFollowUpLinks(ctx, saved)
	result, err := consultation.New(saved.AnswerJSON(), s.GetDefinitions().Active.Vocabulary.GetCancerTypeName)
	if err := cmp.Or(linkErr, err); err != nil {
		return nil, err
	}
	result.SetFollowUpLinks(links)
	return encodeConsultation(result, "")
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
