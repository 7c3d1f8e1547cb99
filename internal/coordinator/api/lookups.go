package api

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

const signInLeaseTimeout = time.Second

type interpretationRequest struct {
	Profile profileInput `json:"profile"`
}

type completionInput struct {
	Kind  string `path:"kind" enum:"cancer_types,genes,variants,therapies"`
	Text  string `query:"q" maxLength:"128" doc:"What the user has typed."`
	Gene  string `query:"gene" maxLength:"128" doc:"The gene whose variants to complete."`
	Limit int    `query:"limit" default:"20" minimum:"1" maximum:"2000"`
}

type completions struct {
	Terms []notation.Term `json:"terms"`
}

// registerLookupOperations adds the operations that ask no site and spend no budget.
func (s *server) registerLookupOperations() {
	s.registerDefinitionOperations()
	register(s, access{needsEntry: true}, huma.Operation{
		OperationID: "interpretProfile", Method: http.MethodPost, Path: "/v1/interpretations", Summary: "Show how a profile is interpreted",
		Description: "Returns the canonical form, or the error that a query would get. No site is asked and nothing is saved.",
		Errors:      []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge},
	}, s.interpretProfile)
	register(s, access{needsEntry: true}, huma.Operation{
		OperationID: "parseFindings", Method: http.MethodPost, Path: "/v1/interpretations/findings", Summary: "Read the findings of a report's text",
		Description: "No site is asked and nothing is saved.", Errors: []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge},
	}, s.parseFindings)
	register(s, access{}, huma.Operation{
		OperationID: "completeTerm", Method: http.MethodGet, Path: "/v1/vocabulary/{kind}", Summary: "Complete a term of the vocabulary",
	}, s.completeTerm)
	register(s, access{needsEntry: true}, huma.Operation{
		OperationID: "getStatus", Method: http.MethodGet, Path: "/v1/status", Summary: "Read this coordinator's view of the network",
	}, func(ctx context.Context, _ *struct{}) (*output[client.NetworkStatus], error) {
		return &output[client.NetworkStatus]{s.getStatus(getSession(ctx).Role)}, nil
	})
	register(s, access{needsEntry: true}, huma.Operation{
		OperationID: "getSession", Method: http.MethodGet, Path: "/v1/session", Summary: "Describe the holder of the token",
		Description: "Also prepares this coordinator for a clinician's queries, which makes the first one faster.",
	}, func(ctx context.Context, _ *struct{}) (*output[client.Session], error) {
		s.leaseQuota(ctx, s.limiter.RequestLease, signInLeaseTimeout)
		session := getSession(ctx)
		return &output[client.Session]{client.Session{
			Subject: session.Subject, Hospital: session.Hospital, Role: string(session.Role), ExpiresAt: session.ExpiresAt,
			HasFollowUps: true,
		}}, nil
	})
}

func (s *server) interpretProfile(ctx context.Context, input *struct{ Body interpretationRequest }) (*output[client.Interpretation], error) {
	canonical, err := s.normalizeProfile(ctx, s.GetDefinitions().Active, &input.Body.Profile)
	if err != nil {
		return nil, err
	}
	s.leaseQuota(ctx, s.limiter.RequestIdleLease, 0) // a query usually follows, and the lease of the sign-in may have expired
	return &output[client.Interpretation]{s.describeProfile(canonical)}, nil
}

func (s *server) describeProfile(canonical profile.Profile) client.Interpretation {
	definition := s.GetDefinitions().Active
	getName := definition.Vocabulary.GetCancerTypeName
	result := client.Interpretation{
		Profile: canonical, Description: canonical.String(), CancerTypeName: getName(canonical.CancerType), Relaxations: definition.ListRelaxations(canonical),
		Warnings: append([]client.Warning{}, eligibility.FindWarnings(canonical, definition.ListAssessedRows(canonical), nil)...), Broader: []client.BroaderProfile{},
	}
	for _, broader := range definition.ListBroaderProfiles(canonical) {
		result.Broader = append(result.Broader, client.BroaderProfile{Description: broader.String(), Profile: broader, CancerTypeName: getName(broader.CancerType)})
	}
	return result
}

func (s *server) completeTerm(_ context.Context, request *completionInput) (*output[completions], error) {
	terms := input.CompleteTerm(s.GetDefinitions().Active.Definition, request.Kind, request.Text, request.Gene, request.Limit)
	return &output[completions]{completions{terms}}, nil
}
