package web

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

type teapotAPI struct{ origins []string }

func (teapotAPI) ServeHTTP(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) }
func (a teapotAPI) ListFailoverOrigins() []string                  { return a.origins }

func newTestHandler(t testing.TB) http.Handler {
	handler, err := NewHandler(teapotAPI{})
	if err != nil {
		t.Fatal(err)
	}
	return handler
}

func TestEveryAssetHasPolicyAndRevalidates(t *testing.T) {
	handler := newTestHandler(t)
	assets, err := loadAssets()
	if err != nil || assets["/"] == nil {
		t.Fatalf("loadAssets returned no page; error: %v", err)
	}
	for path := range assets {
		request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		header := response.Header()
		if response.Code != http.StatusOK || header.Get("Content-Type") == "" || !strings.HasPrefix(header.Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s: status %d, headers %v", path, response.Code, header)
		}
		request.Header.Set("If-None-Match", header.Get("ETag"))
		response = httptest.NewRecorder()
		if handler.ServeHTTP(response, request); response.Code != http.StatusNotModified {
			t.Errorf("%s with its ETag: status %d, expected 304", path, response.Code)
		}
	}
}

func TestPageListsTheOriginsThatItsPolicyAllows(t *testing.T) {
	etag := "" // of the page that the load balancer took from the other coordinator
	for _, origin := range []string{"https://a.example", "https://b.example"} {
		request, response := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header.Set("If-None-Match", etag)
		require.Value(NewHandler(teapotAPI{[]string{origin}})).ServeHTTP(response, request)
		if etag = response.Header().Get("ETag"); !strings.HasSuffix(response.Header().Get("Content-Security-Policy"), origin) || !strings.Contains(response.Body.String(), `content="`+origin+`"`) {
			t.Errorf("the page has the headers %v and the body %q, expected %s in both", response.Header(), response.Body, origin)
		}
	}
}

func TestOtherRequestsReachAPI(t *testing.T) {
	handler := newTestHandler(t)
	for _, route := range []string{"POST /", "POST /v1/queries", "GET /auth/issuers", "GET /assets/", "GET /assets/../web.go"} {
		method, path, _ := strings.Cut(route, " ")
		response := httptest.NewRecorder()
		if handler.ServeHTTP(response, httptest.NewRequest(method, path, nil)); response.Code != http.StatusTeapot {
			t.Errorf("%s: status %d, expected the API's", route, response.Code)
		}
	}
}

// BenchmarkPassThrough measures what the page adds to an API request.
func BenchmarkPassThrough(b *testing.B) {
	handler, request, response := newTestHandler(b), httptest.NewRequest(http.MethodPost, "/v1/queries", nil), httptest.NewRecorder()
	for b.Loop() {
		handler.ServeHTTP(response, request)
	}
}
