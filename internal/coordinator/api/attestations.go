package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/attestations"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/wire"
)

type attestationInput struct {
	QueryID string `path:"query_id" pattern:"^[A-Za-z0-9._:-]+$" maxLength:"128"`
	Nonce   string `query:"nonce" required:"true" pattern:"^[A-Za-z0-9_-]+$" minLength:"16" maxLength:"64" doc:"Random. Each site signs it."`
	Stratum int    `query:"stratum" minimum:"0" doc:"The index into the strata of a consultation's answer. A statement covers one."`
}

type attestationList struct {
	Sites []client.SiteAttestation `json:"sites" doc:"Every site of the answer."`
}

func (s *server) registerAttestationOperation() {
	register(s, access{role: auth.RoleAuditor, needsEntry: true}, huma.Operation{
		OperationID: "getAttestations", Method: http.MethodGet, Path: "/v1/queries/{query_id}/attestations",
		Summary:     "Ask each site to sign what it sent for a query (auditors)",
		Description: "`oncopool verify --attest` compares the statements with the answer.", Errors: []int{http.StatusNotFound},
	}, s.getAttestations)
}

func (s *server) getAttestations(ctx context.Context, input *attestationInput) (*output[attestationList], error) {
	record, err := s.readRecord(ctx, input.QueryID, "attestations")
	if err != nil {
		return nil, err
	}
	inputs := record.Inputs
	strata := inputs.ListStrata()
	if input.Stratum >= len(strata) {
		return nil, newProblem(http.StatusNotFound, "stratum: the answer has %d strata, so none has the index %d", len(strata), input.Stratum)
	}
	request := wire.AttestationRequest{
		QueryHash: wire.NewQueryHash(inputs.QueryID), ProfileKey: strata[input.Stratum].Profile.Key(),
		CreatedAt: inputs.CreatedAt.Unix(), Nonce: input.Nonce,
	}
	sites := attestations.CollectStatements(ctx, s.CallCoordinator, s.network.Load(), request, inputs.Sites)
	return &output[attestationList]{attestationList{sites}}, nil
}
