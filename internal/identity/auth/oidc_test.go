package auth

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"

	"tolvera.example/oncopool/internal/identity/jwks"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

// startProvider runs an OpenID Connect provider with its own key, and returns its settings for hospital.
func startProvider(t *testing.T, hospital string, middleware ...func(http.Handler) http.Handler) (*mockoidc.MockOIDC, config.OIDCIssuer) {
	t.Helper()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	provider, err := mockoidc.NewServer(key)
	require.NoError(t, err)
	require.Value(provider.Keypair.KeyID()) // the mock caches it without a lock
	for _, wrap := range middleware {
		require.NoError(t, provider.AddMiddleware(wrap))
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, provider.Start(listener, nil))
	t.Cleanup(func() { _ = provider.Server.Close() })
	return provider, config.OIDCIssuer{
		Name: hospital + "-sso", URL: provider.Issuer(), Hospital: hospital, ClientID: provider.ClientID, APIAudience: "oncopool-api",
		ClinicianGroups: []string{"oncology"}, AuditorGroups: []string{"audit"},
	}
}

func newClaims(provider *mockoidc.MockOIDC, overrides jwt.MapClaims) jwt.MapClaims {
	claims := jwt.MapClaims{
		"iss": provider.Issuer(), "aud": provider.ClientID, "sub": "u1", "exp": time.Now().Add(time.Hour).Unix(), "groups": []string{"staff", "oncology"},
	}
	maps.Copy(claims, overrides)
	return claims
}

func signToken(t *testing.T, provider *mockoidc.MockOIDC, overrides jwt.MapClaims) string {
	t.Helper()
	token, err := provider.Keypair.SignJWT(newClaims(provider, overrides))
	require.NoError(t, err)
	return token
}

func TestJWTClaims(t *testing.T) {
	north, northSettings := startProvider(t, "north")
	south, southSettings := startProvider(t, "south")
	store := kvmemory.New()
	require.NoError(t, SetBlocked(t.Context(), store, "north/north-sso:blocked", true))
	authenticator := startAuthenticator(t, store, "", southSettings, northSettings)
	for name, test := range map[string]struct {
		overrides jwt.MapClaims
		role      Role
		err       error
	}{
		"clinician":                {role: RoleClinician},
		"auditor, as one string":   {overrides: jwt.MapClaims{"groups": "audit"}, role: RoleAuditor},
		"both groups":              {overrides: jwt.MapClaims{"groups": []string{"audit", "oncology"}}, role: RoleClinician},
		"API audience":             {overrides: jwt.MapClaims{"aud": []string{"other", "oncopool-api"}, "azp": "other"}, role: RoleClinician},
		"claims cannot grant more": {overrides: jwt.MapClaims{"hospital": "south", "unlimited": true, "role": "auditor"}, role: RoleClinician},
		"no mapped group":          {overrides: jwt.MapClaims{"groups": []string{"staff"}}, err: ErrNoAccess},
		"blocked":                  {overrides: jwt.MapClaims{"sub": "blocked"}, err: ErrNoAccess},
		"expired":                  {overrides: jwt.MapClaims{"exp": time.Now().Add(-time.Second).Unix()}, err: ErrInvalidToken},
		"no expiry":                {overrides: jwt.MapClaims{"exp": nil}, err: ErrInvalidToken},
		"not yet valid":            {overrides: jwt.MapClaims{"nbf": time.Now().Add(time.Hour).Unix()}, err: ErrInvalidToken},
		"no subject":               {overrides: jwt.MapClaims{"sub": ""}, err: ErrInvalidToken},
		"other audience":           {overrides: jwt.MapClaims{"aud": "other"}, err: ErrInvalidToken},
		"issued to this client":    {overrides: jwt.MapClaims{"azp": north.ClientID}, role: RoleClinician},
		"issued to another client": {overrides: jwt.MapClaims{"aud": []string{"other", north.ClientID}, "azp": "other"}, err: ErrInvalidToken},
		"other hospital's issuer":  {overrides: jwt.MapClaims{"iss": south.Issuer(), "aud": south.ClientID}, err: ErrInvalidToken},
		"unconfigured issuer":      {overrides: jwt.MapClaims{"iss": north.Issuer() + "/other"}, err: ErrInvalidToken},
	} {
		session, err := authenticator.Authenticate(t.Context(), signToken(t, north, test.overrides))
		expected := Principal{Subject: "north-sso:u1", Hospital: "north", Role: test.role}
		if !errors.Is(err, test.err) || (err == nil && session.Principal != expected) {
			t.Errorf("%s: session is %+v, %v", name, session, err)
		}
	}
	unsigned, err := jwt.NewWithClaims(jwt.SigningMethodNone, newClaims(north, nil)).SignedString(jwt.UnsafeAllowNoneSignatureType)
	require.NoError(t, err)
	for _, token := range []string{unsigned, ".", "a.b.c", "a.b.c.d.e"} {
		checkToken(t, token, ErrInvalidToken, authenticator)
	}
}

// failPath returns a middleware that gives status 500 for the path in failingPath.
func failPath(failingPath *atomic.Value) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if failingPath.Load() == request.URL.Path {
				writer.WriteHeader(http.StatusInternalServerError)
				return
			}
			next.ServeHTTP(writer, request)
		})
	}
}

func TestProviderOutageIsNotAnInvalidToken(t *testing.T) {
	var failingPath atomic.Value
	failingPath.Store(mockoidc.DiscoveryEndpoint)
	provider, settings := startProvider(t, "north", failPath(&failingPath))
	authenticator, token := startAuthenticator(t, kvmemory.New(), "", settings), signToken(t, provider, nil)
	checkUndecided := func(step string) {
		if _, err := authenticator.Authenticate(t.Context(), token); err == nil || errors.Is(err, ErrInvalidToken) {
			t.Errorf("%s failed, and the error is %v", step, err)
		}
	}
	checkUndecided("discovery")
	failingPath.Store(mockoidc.JWKSEndpoint)
	require.WaitUntil(t, time.Second, "a discovery succeeds", func() bool { // the first call can join a failing one of the background
		_, err := (*authenticator.issuers.Load())[0].discoverProvider(t.Context())
		return err == nil
	})
	checkUndecided("fetching the keys")
	failingPath.Store("")
	checkToken(t, token, nil, authenticator)
	require.NoError(t, provider.Server.Close())
	checkToken(t, token, nil, authenticator) // the keys are cached
}

func TestIdleCoordinatorHasTheKeysBeforeAnOutage(t *testing.T) {
	for _, pathFailingAtStart := range []string{"none", mockoidc.DiscoveryEndpoint, mockoidc.JWKSEndpoint} {
		t.Run(pathFailingAtStart, func(t *testing.T) {
			t.Parallel()
			var failingPath atomic.Value
			failingPath.Store(pathFailingAtStart)
			provider, settings := startProvider(t, "north", failPath(&failingPath))
			authenticator, token := startAuthenticator(t, kvmemory.New(), "", settings), signToken(t, provider, nil)
			time.Sleep(300 * time.Millisecond)
			failingPath.Store("")
			require.WaitUntil(t, 20*time.Second, "the keys are fetched without a request", func() bool {
				known := (*authenticator.issuers.Load())[0].provider.Load()
				return known != nil && known.keySet.HasKeys()
			})
			require.NoError(t, provider.Server.Close())
			checkToken(t, token, nil, authenticator)
		})
	}
}

func TestEditedIssuerKeepsItsKeysWhileTheProviderIsDown(t *testing.T) {
	provider, settings := startProvider(t, "north")
	authenticator := startAuthenticator(t, kvmemory.New(), "", settings)
	checkToken(t, signToken(t, provider, nil), nil, authenticator)
	require.NoError(t, provider.Server.Close())
	settings.ClinicianGroups = []string{"radiology"}
	authenticator.SetIssuers(t.Context(), []config.OIDCIssuer{settings})
	checkToken(t, signToken(t, provider, jwt.MapClaims{"groups": "radiology"}), nil, authenticator)
	checkToken(t, signToken(t, provider, nil), ErrNoAccess, authenticator)
}

func TestRestartDuringAProviderOutageUsesTheStoredKeys(t *testing.T) {
	provider, settings := startProvider(t, "north")
	store, token := kvmemory.New(), signToken(t, provider, nil)
	first := startAuthenticator(t, store, "", settings)
	checkToken(t, token, nil, first)
	key := (*first.issuers.Load())[0].storedKeys.key
	var stored storedKeySet
	for deadline := time.Now().Add(10 * time.Second); stored.Document == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		_ = json.Unmarshal(require.Value(store.ReadRegister(t.Context(), key)).Data, &stored) // The write runs in the background.
	}
	require.NoError(t, provider.Server.Close())
	restarted := startAuthenticator(t, store, "", settings)
	checkToken(t, token, nil, restarted)
	checkToken(t, token[:len(token)-10]+"AAAAAAAAAA", jwks.ErrUnavailable, restarted)

	other := require.Value(NewAuthenticator(t.Context(), store, "other", "", []config.OIDCIssuer{settings}, slog.New(slog.DiscardHandler)))
	checkToken(t, token, jwks.ErrUnavailable, other)
	stored.FetchedAt = stored.FetchedAt.Add(-maxStoredKeyAge)
	require.Value(kv.UpdateRegister(t.Context(), store, key, func([]byte) ([]byte, error) { return json.Marshal(stored) }))
	checkToken(t, token, jwks.ErrUnavailable, startAuthenticator(t, store, "", settings))
}

func TestMovedKeySetIsDiscovered(t *testing.T) {
	var isMoved atomic.Bool
	successor, successorSettings := startProvider(t, "north")
	provider, settings := startProvider(t, "north", func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch issuerURL := "http://" + request.Host + mockoidc.IssuerBase; {
			case !isMoved.Load():
				next.ServeHTTP(writer, request)
			case request.URL.Path == mockoidc.DiscoveryEndpoint:
				_ = json.NewEncoder(writer).Encode(map[string]string{
					"issuer": issuerURL, "authorization_endpoint": issuerURL, "token_endpoint": issuerURL, "jwks_uri": successorSettings.URL + "/.well-known/jwks.json",
				})
			default:
				writer.WriteHeader(http.StatusNotFound)
			}
		})
	})
	authenticator, withdrawnToken := startAuthenticator(t, kvmemory.New(), "", settings), signToken(t, provider, nil)
	checkToken(t, withdrawnToken, nil, authenticator)
	isMoved.Store(true)
	newToken := require.Value(successor.Keypair.SignJWT(newClaims(provider, nil)))
	require.WaitUntil(t, 20*time.Second, "the new key signs in", func() bool {
		_, err := authenticator.Authenticate(t.Context(), newToken)
		return err == nil
	})
	if _, err := authenticator.Authenticate(t.Context(), withdrawnToken); err == nil {
		t.Error("the withdrawn key still signs in")
	}
}

func TestIssuedAuditorTokenExcludesAClinicianJWT(t *testing.T) {
	provider, settings := startProvider(t, "north")
	store := kvmemory.New()
	auditorToken, _, err := IssueToken(t.Context(), store, Principal{Hospital: "North", Subject: "north-sso:U1", Role: RoleAuditor}, time.Now(), time.Hour)
	require.NoError(t, err)
	authenticator := startAuthenticator(t, store, "", settings)
	checkToken(t, auditorToken, nil, authenticator)
	checkToken(t, signToken(t, provider, nil), ErrNoAccess, authenticator)
	checkToken(t, signToken(t, provider, jwt.MapClaims{"sub": "u2"}), nil, authenticator)
}

func TestHAProxyBufferHoldsTheLongestJWT(t *testing.T) {
	const reservedBytes, otherHeaderBytes = 1024, 4096 // tune.maxrewrite, and a browser's other headers
	_, setting, _ := strings.Cut(string(require.Value(os.ReadFile("../../../deploy/load-balancer/haproxy.cfg"))), "tune.bufsize")
	var bufferBytes int
	if _, err := fmt.Sscan(setting, &bufferBytes); err != nil || bufferBytes < maxJWTLength+reservedBytes+otherHeaderBytes {
		t.Errorf("tune.bufsize is %d (%v), expected room for a JWT of %d bytes", bufferBytes, err, maxJWTLength)
	}
}
