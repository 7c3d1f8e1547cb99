package auth

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"

	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestBlockCoversEveryTokenOfAPerson(t *testing.T) {
	provider, settings := startProvider(t, "north")
	store := kvmemory.New()
	require.NoError(t, SetBlocked(t.Context(), store, "north/north-sso:00u1abc", true))
	authenticator := startAuthenticator(t, store, "", settings)
	for _, claim := range []string{"sub", "uid", "oid", "preferred_username", "upn", "email"} {
		checkToken(t, signToken(t, provider, jwt.MapClaims{"aud": "oncopool-api", claim: "00u1abc"}), ErrNoAccess, authenticator)
		checkToken(t, signToken(t, provider, jwt.MapClaims{"aud": "oncopool-api", claim: "00u2abc"}), nil, authenticator)
	}
}

func TestSubjectIsStableAcrossTokenTypes(t *testing.T) {
	provider, settings := startProvider(t, "north")
	for _, test := range []struct {
		subjectClaim string
		claims       jwt.MapClaims
	}{
		{"", jwt.MapClaims{"sub": "id", "uid": "directory-name"}},
		{"", jwt.MapClaims{"sub": "login", "uid": "id", "cid": "client"}},
		{"", jwt.MapClaims{"sub": "pairwise", "oid": "id", "tid": "tenant"}},
		{"employee", jwt.MapClaims{"employee": "id"}},
		{"employee", jwt.MapClaims{"employee": []string{"id"}}},
		{"", jwt.MapClaims{"sub": "id", "cid": "id"}},
	} {
		settings.SubjectClaim = test.subjectClaim
		session, err := startAuthenticator(t, kvmemory.New(), "", settings).Authenticate(t.Context(), signToken(t, provider, test.claims))
		if err != nil || session.Subject != "north-sso:id" {
			t.Errorf("%+v: subject is %q, %v", test, session.Subject, err)
		}
	}
}

func TestHospitalsCanShareAProvider(t *testing.T) {
	provider, north := startProvider(t, "north")
	south := north
	south.Name, south.Hospital, south.ClientID, south.APIAudience = "south-sso", "south", "south-client", "south-api"
	authenticator := startAuthenticator(t, kvmemory.New(), "", north, south)
	for audience, expected := range map[string]string{north.ClientID: "north", north.APIAudience: "north", "south-client": "south", "south-api": "south", "other": ""} {
		if session, err := authenticator.Authenticate(t.Context(), signToken(t, provider, jwt.MapClaims{"aud": audience})); session.Hospital != expected {
			t.Errorf("audience %s: hospital is %q, %v; expected %q", audience, session.Hospital, err, expected)
		}
	}
}

func TestGroupClaims(t *testing.T) {
	provider, settings := startProvider(t, "north")
	overage := newClaims(provider, jwt.MapClaims{
		"_claim_names": map[string]string{"groups": "src1"}, "_claim_sources": map[string]any{"src1": map[string]string{"endpoint": "https://graph.invalid"}},
	})
	delete(overage, "groups")
	_, err := startAuthenticator(t, kvmemory.New(), "", settings).Authenticate(t.Context(), require.Value(provider.Keypair.SignJWT(overage)))
	require.ErrorContains(t, err, "overage")
	for path, claims := range map[string]jwt.MapClaims{
		"realm_access.roles":          {"realm_access": map[string][]string{"roles": {"oncology"}}},
		"https://north.example/roles": {"https://north.example/roles": []string{"oncology"}},
	} {
		settings.GroupsClaim = path
		authenticator := startAuthenticator(t, kvmemory.New(), "", settings)
		checkToken(t, signToken(t, provider, claims), nil, authenticator)
		checkToken(t, signToken(t, provider, nil), ErrNoAccess, authenticator)
	}
}

func TestMissingClientSecretAffectsOnlySignIn(t *testing.T) {
	provider, settings := startProvider(t, "north")
	settings.ClientSecretFile = filepath.Join(t.TempDir(), "secret")
	authenticator := startAuthenticator(t, kvmemory.New(), "", settings)
	checkToken(t, signToken(t, provider, nil), nil, authenticator)
	_, _, err := authenticator.BeginSignIn(t.Context(), settings.Name, "https://c0.invalid")
	require.ErrorContains(t, err, "client_secret_file")
	require.NoError(t, os.WriteFile(settings.ClientSecretFile, []byte("secret"), 0o600))
	_, _, err = authenticator.BeginSignIn(t.Context(), settings.Name, "https://c0.invalid")
	require.NoError(t, err)
}

// cancellingTransport ends the caller's wait before it forwards a request. It counts the discovery requests.
type cancellingTransport struct {
	cancel       context.CancelFunc
	requestCount atomic.Int32
}

func (c *cancellingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == mockoidc.DiscoveryEndpoint {
		c.requestCount.Add(1)
	}
	c.cancel()
	return http.DefaultTransport.RoundTrip(request)
}

func TestDiscoveryOutlivesTheRequest(t *testing.T) {
	_, settings := startProvider(t, "north")
	ctx, cancel := context.WithCancel(t.Context())
	issuer, transport := newIssuer(t.Context(), settings, newStoredKeys(kvmemory.New(), "c0", settings.URL)), &cancellingTransport{cancel: cancel}
	issuer.httpClient = &http.Client{Transport: transport}
	_, _ = issuer.discoverProvider(ctx)
	require.Value(issuer.discoverProvider(t.Context()))
	if count := transport.requestCount.Load(); count != 1 {
		t.Errorf("the provider received %d discovery requests; expected 1", count)
	}
}

func TestBlockCoversNumericIdentifiers(t *testing.T) {
	provider, settings := startProvider(t, "north")
	settings.SubjectClaim = "employee"
	store := kvmemory.New()
	require.NoError(t, SetBlocked(t.Context(), store, "north/north-sso:9007199254740993", true))
	authenticator := startAuthenticator(t, store, "", settings)
	for _, id := range []any{9007199254740993, json.Number("9007199254740993.0"), []int{9007199254740993}} {
		checkToken(t, signToken(t, provider, jwt.MapClaims{"employee": id}), ErrNoAccess, authenticator)
		checkToken(t, signToken(t, provider, jwt.MapClaims{"employee": "other", "uid": id}), ErrNoAccess, authenticator)
	}
	checkToken(t, signToken(t, provider, jwt.MapClaims{"employee": 9007199254740992}), nil, authenticator)
}

func TestTokenWithoutTheSubjectClaimIsRefused(t *testing.T) {
	provider, settings := startProvider(t, "north")
	checkToken(t, signToken(t, provider, jwt.MapClaims{"tid": "tenant"}), ErrNoAccess, startAuthenticator(t, kvmemory.New(), "", settings))
	settings.SubjectClaim = "employee"
	authenticator := startAuthenticator(t, kvmemory.New(), "", settings)
	checkToken(t, signToken(t, provider, nil), ErrNoAccess, authenticator)
	for _, id := range []any{nil, "", true, 1.5, []string{}, []string{"e1", "e2"}, map[string]string{"id": "e1"}} {
		checkToken(t, signToken(t, provider, jwt.MapClaims{"employee": id}), ErrNoAccess, authenticator)
	}
}

func TestExpiryInMillisecondsIsRefused(t *testing.T) {
	provider, settings := startProvider(t, "north")
	checkToken(t, signToken(t, provider, jwt.MapClaims{"exp": time.Now().UnixMilli()}), ErrInvalidToken, startAuthenticator(t, kvmemory.New(), "", settings))
}

func TestEmailNamesThePersonOnlyIfVerified(t *testing.T) {
	provider, settings := startProvider(t, "north")
	settings.SubjectClaim = "email"
	authenticator := startAuthenticator(t, kvmemory.New(), "", settings)
	for isVerified, expected := range map[any]error{true: nil, "true": nil, "True": nil, false: ErrNoAccess, "false": ErrNoAccess, "": ErrNoAccess, nil: ErrNoAccess} {
		checkToken(t, signToken(t, provider, jwt.MapClaims{"email": "lee@north.example", "email_verified": isVerified}), expected, authenticator)
	}
}

func TestEmailOfAProviderWithoutEmailVerifiedNamesThePerson(t *testing.T) {
	provider, settings := startProvider(t, "north")
	settings.SubjectClaim = "email"
	checkToken(t, signToken(t, provider, jwt.MapClaims{"email": "lee@north.example"}), nil, startAuthenticator(t, kvmemory.New(), "", settings))
}
