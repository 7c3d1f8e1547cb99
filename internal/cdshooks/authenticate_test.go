package cdshooks

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestInvalidTokenIsRefusedBeforeAnyQuery(t *testing.T) {
	f, now := newFixture(t), time.Now().Unix()
	body := newOrderSelect("osimertinib", lungCancer).Encode()
	for name, test := range map[string]struct{ token, expected string }{
		"no token":         {"", "invalid JWT"},
		"another key":      {signToken(t, jose.SigningKey{Algorithm: jose.ES384, Key: generateKey(t)}, outcomesPath, nil), "signature"},
		"symmetric key":    {signToken(t, jose.SigningKey{Algorithm: jose.HS256, Key: make([]byte, 32)}, outcomesPath, nil), "algorithm"},
		"no signature":     {"eyJhbGciOiJub25lIn0." + strings.Split(f.signToken(outcomesPath, nil), ".")[1] + ".", "algorithm"},
		"another issuer":   {f.signToken(outcomesPath, fhir.Object{"iss": "https://other.example"}), "different provider"},
		"another endpoint": {f.signToken(profilePath, nil), "aud must contain"},
		"expired":          {f.signToken(outcomesPath, fhir.Object{"exp": now - 1}), "expired"},
		"no exp":           {f.signToken(outcomesPath, fhir.Object{"exp": nil}), "expired"},
		"long lifetime":    {f.signToken(outcomesPath, fhir.Object{"exp": now + 86400}), "exp is more than"},
		"no jti":           {f.signToken(outcomesPath, fhir.Object{"jti": nil}), "jti is missing"},
		"no iat":           {f.signToken(outcomesPath, fhir.Object{"iat": nil}), "iat is missing"},
		"future iat":       {f.signToken(outcomesPath, fhir.Object{"iat": now + 200}), "in the future"},
		"before a restart": {f.signToken(outcomesPath, fhir.Object{"iat": now - 120}), "before the start"},
	} {
		response := f.sendRequest(http.MethodPost, outcomesPath, test.token, body)
		if response.Code != http.StatusUnauthorized || !strings.Contains(response.Body.String(), test.expected) {
			t.Errorf("%s: got %d %s, expected 401 with %q", name, response.Code, response.Body, test.expected)
		}
	}
	if requests := f.listRequests(); len(requests) != 0 {
		t.Errorf("the coordinator received %q", requests)
	}
}

func TestTokenIsAcceptedOnce(t *testing.T) {
	f := newFixture(t)
	token := f.signToken(discoveryPath, fhir.Object{"aud": []string{"other", testBaseURL + discoveryPath}})
	statuses := make(chan int)
	for range 8 {
		go func() { statuses <- f.sendRequest(http.MethodGet, discoveryPath, token, nil).Code }()
	}
	counts := map[int]int{}
	for range 8 {
		counts[<-statuses]++
	}
	if counts[http.StatusOK] != 1 || counts[http.StatusUnauthorized] != 7 {
		t.Errorf("got the statuses %v, expected one 200 and seven 401", counts)
	}
}

func TestTokenIDIsRememberedUntilItExpires(t *testing.T) {
	now := time.Now()
	a := newAuthenticator(testIssuer, nil, func() time.Time { return now })
	expiry := now.Add(5 * time.Minute)
	require.NoError(t, a.consumeTokenID("a", expiry))
	for _, now = range []time.Time{expiry.Add(-2 * sweepInterval), expiry, expiry.Add(2 * sweepInterval)} {
		if a.consumeTokenID("a", expiry) == nil {
			t.Errorf("the token was accepted again %v after its expiry", now.Sub(expiry))
		}
	}
	if len(a.expiryTimes) != 0 {
		t.Errorf("%d expired ids are retained", len(a.expiryTimes))
	}
}

func TestLoadKeySet(t *testing.T) {
	key := generateKey(t)
	path := writeKeySet(t, key.Public())
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { http.ServeFile(writer, request, path) }))
	defer server.Close()
	keySet, err := LoadKeySet(t.Context(), server.URL+"/keys")
	require.NoError(t, err)
	_, err = keySet.VerifySignature(t.Context(), signToken(t, jose.SigningKey{Algorithm: jose.ES384, Key: key}, "", nil))
	require.NoError(t, err)
	if _, err := LoadKeySet(t.Context(), writeKeySet(t, key)); err == nil || !strings.Contains(err.Error(), "private") {
		t.Errorf("got %v for a private key, expected a refusal", err)
	}
}

func TestListenRequiresTLSBeyondLoopback(t *testing.T) {
	if _, err := Listen(":0", "", ""); err == nil || !strings.Contains(err.Error(), "TLS") {
		t.Errorf("got %v, expected an error that names TLS", err)
	}
}
