package jwks

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"tolvera.example/oncopool/internal/testbed/require"
)

const issuerURL = "https://sso.example"

// provider is an in-memory http.RoundTripper that serves one key, or status 500 if it has none.
type provider struct {
	mutex      sync.Mutex
	key        *ecdsa.PrivateKey
	fetchCount int
}

func (p *provider) RoundTrip(*http.Request) (*http.Response, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.fetchCount++
	recorder := httptest.NewRecorder()
	if p.key == nil {
		recorder.WriteHeader(http.StatusInternalServerError)
		return recorder.Result(), nil
	}
	err := json.NewEncoder(recorder).Encode(map[string][]any{"keys": {map[string]string{"kty": "unknown"}, jose.JSONWebKey{Key: p.key.Public()}}})
	return recorder.Result(), err
}

func (p *provider) setKey(key *ecdsa.PrivateKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.key = key
}

func generateKey() *ecdsa.PrivateKey {
	return require.Value(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
}

// startRemote returns a function that verifies a token signed by a key.
func startRemote(t *testing.T, source *provider) func(*ecdsa.PrivateKey) error {
	keySet := require.Value(NewRemote(issuerURL+"/keys", &http.Client{Transport: source}))
	go keySet.RefreshPeriodically(t.Context())
	return func(key *ecdsa.PrivateKey) error {
		claims := jwt.MapClaims{"iss": issuerURL, "exp": time.Now().Add(time.Hour).Unix()}
		_, err := Verify(t.Context(), keySet, issuerURL, require.Value(jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(key)), time.Now())
		return err
	}
}

func TestWithdrawnKeyExpiresAndOutageKeepsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, third := generateKey(), generateKey(), generateKey()
		source := &provider{key: first}
		verifyToken := startRemote(t, source)
		if err := verifyToken(first); err != nil {
			t.Fatal(err)
		}
		source.setKey(second)
		time.Sleep(RefreshInterval + time.Second)
		if err := verifyToken(first); err == nil || errors.Is(err, ErrUnavailable) {
			t.Errorf("withdrawn key: error = %v; expected an invalid signature", err)
		}
		source.setKey(nil)
		time.Sleep(3 * RefreshInterval)
		if err := verifyToken(second); err != nil {
			t.Errorf("known key during an outage: %v", err)
		}
		if err := verifyToken(third); !errors.Is(err, ErrUnavailable) {
			t.Errorf("unknown key during an outage: error = %v; expected ErrUnavailable", err)
		}
		source.setKey(third)
		if err := verifyToken(third); err != nil {
			t.Errorf("new key: %v", err)
		}
	})
}

func TestInvalidTokensArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, unknownKey := &provider{key: generateKey()}, generateKey()
		verifyToken, startedAt := startRemote(t, source), time.Now()
		for range 20 {
			if verifyToken(unknownKey) == nil {
				t.Fatal("a token of an unknown key was accepted")
			}
		}
		if limit := 1 + int(time.Since(startedAt)/minFetchInterval); source.fetchCount > limit {
			t.Errorf("fetch count = %d; expected at most %d", source.fetchCount, limit)
		}
	})
}

func TestPlainHTTPIsRefused(t *testing.T) {
	const plainURL = "http://sso.example/keys"
	_, urlError := NewRemote(plainURL, nil)
	redirectError := NewHTTPClient(time.Second).CheckRedirect(httptest.NewRequest(http.MethodGet, plainURL, nil), nil)
	for _, err := range []error{urlError, redirectError} {
		if err == nil || !strings.Contains(err.Error(), "must use https") {
			t.Errorf("error = %v; expected a refusal of plain HTTP", err)
		}
	}
}

func TestCertificateOfAKeyIsIgnored(t *testing.T) {
	encoded := require.Value(json.Marshal(jose.JSONWebKey{Key: generateKey().Public()}))
	keySet := require.Value(Parse([]byte(`{"keys": [{"x5c": ["AAAA"], "x5t": "short",` + string(encoded[1:]) + "]}")))
	require.Equal(t, len(keySet.PublicKeys), 1)
}

func TestPaddedKeyIsRead(t *testing.T) {
	var members map[string]string
	require.NoError(t, json.Unmarshal(require.Value(json.Marshal(jose.JSONWebKey{Key: generateKey().Public()})), &members))
	members["x"], members["y"] = members["x"]+"=", members["y"]+"="
	keySet := require.Value(Parse(require.Value(json.Marshal(map[string]any{"keys": []any{members}}))))
	require.Equal(t, len(keySet.PublicKeys), 1)
}

// providersByPath is an http.RoundTripper with one provider for each path.
type providersByPath map[string]*provider

func (p providersByPath) RoundTrip(request *http.Request) (*http.Response, error) {
	return p[request.URL.Path].RoundTrip(request)
}

func TestKeyAtAnEarlierURLExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		withdrawn := generateKey()
		keySet := require.Value(NewRemote(issuerURL+"/old", &http.Client{Transport: providersByPath{"/old": {key: withdrawn}, "/new": {key: generateKey()}}}))
		keySet.FindURL = func() (string, error) { return issuerURL + "/new", nil }
		go keySet.RefreshPeriodically(t.Context())
		token := require.Value(jwt.New(jwt.SigningMethodES256).SignedString(withdrawn))
		require.Value(keySet.VerifySignature(t.Context(), token))
		time.Sleep(RefreshInterval + time.Second)
		if _, err := keySet.VerifySignature(t.Context(), token); err == nil || errors.Is(err, ErrUnavailable) {
			t.Errorf("error = %v; expected an invalid signature", err)
		}
	})
}
