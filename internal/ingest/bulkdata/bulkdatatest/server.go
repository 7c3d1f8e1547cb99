// Package bulkdatatest is a mock of a FHIR Bulk Data server and its authorization server.
package bulkdatatest

import (
	"compress/gzip"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

// File is one NDJSON file. The manifest lists it as an error file if its Type is OperationOutcome.
type File struct {
	Type, Content string
}

// Export describes the responses of a Server. Each file has its own page of the manifest.
type Export struct {
	Files []File
	// HasPublicFiles sets requiresAccessToken to false. A file request with a token then fails.
	HasPublicFiles bool
	// HasShortTokens makes each token valid for one request, and states a lifetime of 1 s.
	HasShortTokens bool
	// HasNoCounts omits the optional count of each file.
	HasNoCounts bool
	// Intercept, if set, sees every request first, and reports whether it has responded.
	Intercept func(http.ResponseWriter, *http.Request) bool
}

// Server serves /token, /$export, /status/PAGE and /files/INDEX on a loopback address.
type Server struct {
	Config config.BulkDataServer

	mutex      sync.Mutex
	publicKey  crypto.PublicKey
	export     Export
	token      string
	isUsedID   map[string]bool
	isComplete bool
}

// NewServer starts a server at which a new P-384 key is registered.
func NewServer(t testing.TB) *Server {
	s, routes, directory := &Server{isUsedID: map[string]bool{}}, http.NewServeMux(), t.TempDir()
	routes.HandleFunc("POST /token", s.serveToken)
	routes.HandleFunc("GET /$export", s.serveKickOff)
	routes.HandleFunc("GET /status/{index}", s.serveStatus)
	routes.HandleFunc("DELETE /status/0", func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusAccepted) })
	routes.HandleFunc("GET /files/{index}", s.serveFile)
	listener := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		response.Header().Set("Retry-After", "0")
		switch {
		case s.export.Intercept != nil && s.export.Intercept(response, request):
		case s.authorizeRequest(request):
			routes.ServeHTTP(response, request)
		default:
			response.WriteHeader(http.StatusForbidden)
		}
	}))
	t.Cleanup(listener.Close)
	s.Config = config.BulkDataServer{
		ExportURL: listener.URL + "/$export", TokenURL: listener.URL + "/token", ClientID: "site",
		KeyFile: filepath.Join(directory, "key.pem"), CAFile: filepath.Join(directory, "ca.pem"),
	}
	writePEM(t, s.Config.CAFile, "CERTIFICATE", listener.Certificate().Raw)
	s.RegisterKey(t, require.Value(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)))
	return s
}

func writePEM(t testing.TB, path, blockType string, data []byte) {
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}), 0o600))
}

// RegisterKey replaces the client's key, at the server and in Config.KeyFile.
func (s *Server) RegisterKey(t testing.TB, key crypto.Signer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.publicKey = key.Public()
	writePEM(t, s.Config.KeyFile, "PRIVATE KEY", require.Value(x509.MarshalPKCS8PrivateKey(key)))
}

// SetExport replaces the responses.
func (s *Server) SetExport(export Export) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.export = export
}

func (s *Server) authorizeRequest(request *http.Request) bool {
	header := request.Header.Get("Authorization")
	if request.URL.Path == "/token" || s.export.HasPublicFiles && strings.HasPrefix(request.URL.Path, "/files/") {
		return header == ""
	}
	isValid := s.token != "" && header == "Bearer "+s.token
	if s.export.HasShortTokens {
		s.token = ""
	}
	return isValid
}

func (s *Server) serveToken(response http.ResponseWriter, request *http.Request) {
	var claims jwt.RegisteredClaims
	assertion, err := jwt.ParseWithClaims(request.FormValue("client_assertion"), &claims, func(*jwt.Token) (any, error) { return s.publicKey, nil },
		jwt.WithValidMethods([]string{"RS384", "ES384"}), jwt.WithAudience(s.Config.TokenURL), jwt.WithExpirationRequired(),
		jwt.WithIssuer(s.Config.ClientID), jwt.WithSubject(s.Config.ClientID))
	isFresh := err == nil && claims.ID != "" && !s.isUsedID[claims.ID] && time.Until(claims.ExpiresAt.Time) <= 5*time.Minute
	hasParameters := request.FormValue("grant_type") == "client_credentials" && strings.HasPrefix(request.FormValue("scope"), "system/") &&
		request.FormValue("client_assertion_type") == "urn:ietf:params:oauth:client-assertion-type:jwt-bearer"
	response.Header().Set("Content-Type", "application/json")
	if !isFresh || !hasParameters || assertion.Header["kid"] == nil || assertion.Header["typ"] != "JWT" {
		response.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(response, `{"error": "invalid_client"}`)
		return
	}
	lifetimeSeconds := 300
	if s.export.HasShortTokens {
		lifetimeSeconds = 1
	}
	s.isUsedID[claims.ID], s.token = true, rand.Text()
	fmt.Fprintf(response, `{"access_token": %q, "token_type": "bearer", "expires_in": %d}`, s.token, lifetimeSeconds)
}

func (s *Server) serveKickOff(response http.ResponseWriter, request *http.Request) {
	if request.Header.Get("Prefer") != "respond-async" || request.Header.Get("Accept") != "application/fhir+json" {
		response.WriteHeader(http.StatusBadRequest)
		return
	}
	s.isComplete = false
	response.Header().Set("Content-Location", "https://"+request.Host+"/status/0")
	response.WriteHeader(http.StatusAccepted)
}

func (s *Server) serveStatus(response http.ResponseWriter, request *http.Request) {
	if !s.isComplete {
		s.isComplete = true
		response.WriteHeader(http.StatusAccepted)
		return
	}
	index, _ := strconv.Atoi(request.PathValue("index"))
	file, listName := s.export.Files[index], "output"
	if file.Type == "OperationOutcome" {
		listName = "error"
	}
	page := map[string]any{"transactionTime": "2026-01-01T00:00:00Z", "requiresAccessToken": !s.export.HasPublicFiles}
	entry := map[string]any{"type": file.Type, "url": fmt.Sprintf("https://%s/files/%d", request.Host, index)}
	if !s.export.HasNoCounts {
		entry["count"] = strings.Count(file.Content, "\n")
	}
	page[listName] = []map[string]any{entry}
	if index+1 < len(s.export.Files) {
		page["link"] = []map[string]string{{"relation": "next", "url": fmt.Sprintf("https://%s/status/%d", request.Host, index+1)}}
	}
	_ = json.NewEncoder(response).Encode(page)
}

func (s *Server) serveFile(response http.ResponseWriter, request *http.Request) {
	index, _ := strconv.Atoi(request.PathValue("index"))
	response.Header().Set("Content-Encoding", "gzip")
	compressed := gzip.NewWriter(response)
	_, _ = io.WriteString(compressed, s.export.Files[index].Content)
	_ = compressed.Close()
}
