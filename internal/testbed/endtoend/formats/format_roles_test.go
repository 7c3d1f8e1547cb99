package formats

import (
	"net/http"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// This file adds to a fixture the clinician role of a person who signs in at a provider.

const clinicianGroup, auditorGroup = "oncology", "privacy-office"

// signProviderToken replaces the running cluster's sign-in provider by a new one, and returns its token for one fixed person in group.
// The person has another subject in each group, so only the verified address links the two. It returns once the first coordinator knows the provider.
func signProviderToken(s *harness.Shell, cluster *manifest.Manifest, group string) string {
	provider := require.Value(mockoidc.Run())
	s.T.Cleanup(func() { _ = provider.Server.Close() })
	require.Value(provider.Keypair.KeyID()) // The mock caches it without a lock.
	require.NoError(s.T, config.EditNetwork(cluster.NetworkFile, func(network *config.Network) error {
		network.OIDCIssuers = []config.OIDCIssuer{{
			Name: "sso", URL: provider.Issuer(), Hospital: "local", ClientID: provider.ClientID, SubjectClaim: "employee_id",
			ClinicianGroups: []string{clinicianGroup}, AuditorGroups: []string{auditorGroup},
		}}
		return nil
	}))
	signToken := func(subject, group string) string {
		return require.Value(provider.Keypair.SignJWT(jwt.MapClaims{
			"iss": provider.Issuer(), "aud": provider.ClientID, "sub": subject + "-" + group, "groups": []string{group}, "exp": validityEnd.Unix(),
			"employee_id": "id-" + subject + "-" + group, "email": subject + "@hospital.example", "email_verified": true,
		}))
	}
	s.WriteFile("provider.token", signToken("other", auditorGroup))
	s.WaitForOutput("status --token-file provider.token --url "+cluster.ListAPIURLs()[0], "store nodes")
	return signToken("person", group)
}

// recordClinicianRole stores a role that lasts as long as its token, which does not expire.
func recordClinicianRole(s *harness.Shell, cluster *manifest.Manifest) {
	s.FetchBody(cluster.ListAPIURLs()[0]+"/v1/session", signProviderToken(s, cluster, clinicianGroup), http.StatusOK)
}
