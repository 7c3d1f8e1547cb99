package cdshooks

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/ingest/mapping"
	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	testBaseURL  = "https://cds.hospital.example"
	testIssuer   = "https://ehr.hospital.example"
	profilePath  = "/cds-services/oncopool-profile"
	outcomesPath = "/cds-services/oncopool-outcomes"
	testMapping  = `version = 1
[drugs]
osimertinib = "egfr_inhibitor"
prednisone = "ignore"
[diagnoses]
"353431000119107" = "BRCA"`
)

// fixture is a service in front of a coordinator that records its requests.
type fixture struct {
	t       testing.TB
	key     *ecdsa.PrivateKey
	handler http.Handler

	mutex    sync.Mutex
	requests []string
	status   int
	answer   any
}

func generateKey(t testing.TB) *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	require.NoError(t, err)
	return key
}

func writeKeySet(t testing.TB, key any) string {
	path := filepath.Join(t.TempDir(), "jwks.json")
	require.NoError(t, os.WriteFile(path, fhir.Object{"keys": []jose.JSONWebKey{{Key: key, KeyID: "1"}}}.Encode(), 0o600))
	return path
}

func newFixture(t testing.TB, overrides ...func(*Options)) *fixture {
	f := &fixture{t: t, key: generateKey(t), status: http.StatusOK, answer: client.Answer{
		QueryID: "q-1", Status: client.StatusSuggestion, Separation: "clear", Profile: profile.Profile{CancerType: "LUAD"},
		Headline: "egfr_inhibitor ranks first, with a clear lead. It was mostly given in combination.", Warnings: []client.Warning{{Message: "a warning"}},
		Unranked: []client.RankedTherapy{{Therapy: "endocrine", Reason: "other_cancer", Note: "It treats another cancer"}},
		Ranking:  []client.RankedTherapy{{Therapy: "egfr_inhibitor", ResponseRate: 0.7, Lower: 0.6, Upper: 0.8, PatientCount: 100, SiteCount: 9}},
	}}
	coordinator := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.requests = append(f.requests, string(body))
		writer.WriteHeader(f.status)
		document := f.answer
		if f.status == http.StatusOK {
			document = map[string]any{"exact": map[string]any{"answer": f.answer, "view": struct{}{}}}
		}
		_ = json.NewEncoder(writer).Encode(document)
	}))
	t.Cleanup(coordinator.Close)
	options := Options{BaseURL: testBaseURL, WebURL: "https://pool.example/", Issuer: testIssuer, Logger: slog.New(slog.DiscardHandler)}
	var err error
	options.Client, err = client.New(client.Options{URLs: []string{coordinator.URL}, Token: "token"})
	require.NoError(t, err)
	options.KeySet, err = LoadKeySet(t.Context(), writeKeySet(t, f.key.Public()))
	require.NoError(t, err)
	terms, err := mapping.Parse(strings.NewReader(testMapping), definition.DefaultDefinition())
	options.GetMapping = func() *mapping.Mapping { return terms }
	require.NoError(t, err)
	for _, override := range overrides {
		override(&options)
	}
	f.handler, err = NewHandler(options)
	require.NoError(t, err)
	return f
}

func (f *fixture) listRequests() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.requests)
}

// signToken returns a valid JWT for path, with overrides applied. A nil override removes the claim.
func signToken(t testing.TB, key jose.SigningKey, path string, overrides fhir.Object) string {
	now := time.Now().Unix()
	claims := map[string]any{"iss": testIssuer, "aud": testBaseURL + path, "iat": now, "exp": now + 300, "jti": rand.Text()}
	maps.Copy(claims, overrides)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	signer, err := jose.NewSigner(key, (&jose.SignerOptions{}).WithType("JWT"))
	require.NoError(t, err)
	token, err := jwt.Signed(signer).Claims(claims).Serialize()
	require.NoError(t, err)
	return token
}

func (f *fixture) signToken(path string, overrides fhir.Object) string {
	return signToken(f.t, jose.SigningKey{Algorithm: jose.ES384, Key: f.key}, path, overrides)
}

func (f *fixture) sendRequest(method, path, token string, body []byte) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(method, path, bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	f.handler.ServeHTTP(recorder, request)
	return recorder
}

func (f *fixture) postCall(path string, body []byte) *httptest.ResponseRecorder {
	return f.sendRequest(http.MethodPost, path, f.signToken(path, nil), body)
}

// getCards posts call and checks the rules that hold for every response.
func (f *fixture) getCards(path string, call fhir.Object) []card {
	f.t.Helper()
	response := f.postCall(path, call.Encode())
	var document struct{ Cards []card }
	decoder := json.NewDecoder(response.Body)
	decoder.DisallowUnknownFields() // such as suggestions or systemActions
	if response.Code != http.StatusOK || decoder.Decode(&document) != nil || document.Cards == nil {
		f.t.Fatalf("got status %d and %s, expected 200 and only cards", response.Code, response.Body)
	}
	for _, item := range document.Cards {
		if length := len([]rune(item.Summary)); length == 0 || length >= 140 || item.Source.Label == "" || item.Indicator != "info" {
			f.t.Errorf("invalid card %+v", item)
		}
	}
	return document.Cards
}

var (
	lungCancer   = fhir.NewCancer("254626006", "Lung adenocarcinoma (disorder)")
	lungFindings = []fhir.Object{
		fhir.NewStageGroup("2026-01-05", "IVB"), fhir.NewVariant("2026-01-09", "EGFR", "p.(Leu858Arg)"), fhir.NewVariant("2026-01-09", "TP53", "p.Arg273His"),
	}
)

func newPatientView(cancer fhir.Object, observations ...fhir.Object) fhir.Object {
	return fhir.Object{"hook": patientViewHook, "hookInstance": "instance-1", "fhirAuthorization": fhir.Object{"access_token": "fhir-secret"},
		"context":  fhir.Object{"userId": "Practitioner/7", "patientId": fhir.PatientID},
		"prefetch": fhir.Object{"conditions": fhir.NewBundle(cancer), "observations": fhir.NewBundle(observations...)}}
}

func newOrderSelect(drug string, cancer fhir.Object, observations ...fhir.Object) fhir.Object {
	return newPatientView(cancer, observations...).With("hook", orderSelectHook).With("context", fhir.Object{
		"userId": "Practitioner/7", "patientId": fhir.PatientID, "selections": []string{"MedicationRequest/order"},
		"draftOrders": fhir.NewBundle(fhir.NewOrder("2026-02-01", drug).With("status", "draft"))})
}
