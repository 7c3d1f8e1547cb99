// Package glewlwyd runs Debian's Glewlwyd, an OpenID Connect provider, with one client and one person.
package glewlwyd

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

// The person's ID token has Username in SubjectClaim, and Group in the claim "groups".
const (
	ClientID     = "oncopool"
	SubjectClaim = "employee_id"
	Username     = "lee"
	Group        = "oncology"
)

const (
	schemaPath = "/usr/share/dbconfig-common/data/glewlwyd/install/sqlite3"
	// password is that of the schema's administrator. The person and the client share it.
	password     = "password"
	startTimeout = 30 * time.Second
)

const configTemplate = `bind_address="127.0.0.1"
port=%s
external_url=%q
login_url="login"
api_prefix="api"
log_mode="console"
log_level="ERROR"
cookie_secure=1
session_key="GLEWLWYD2_SESSION_ID"
admin_scope="g_admin"
profile_scope="g_profile"
user_module_path="/usr/lib/glewlwyd/user"
user_middleware_module_path=%q
client_module_path="/usr/lib/glewlwyd/client"
user_auth_scheme_module_path="/usr/lib/glewlwyd/scheme"
plugin_module_path="/usr/lib/glewlwyd/plugin"
hash_algorithm="SHA512"
database={ type="sqlite3" path=%q };
`

type object = map[string]any

// Provider serves TLS with the certificate of package httptest.
type Provider struct {
	IssuerURL, ClientSecretFile string

	t testing.TB
	// backendURL is the address of the process, behind the server that ends TLS.
	backendURL string
}

// Start skips the test unless Glewlwyd is installed. The person enters the password whenever the provider asks for it.
func Start(t testing.TB, redirectURL string) *Provider {
	for _, program := range []string{"glewlwyd", "sqlite3"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
	mux := http.NewServeMux()
	front := httptest.NewTLSServer(mux)
	t.Cleanup(front.Close)
	p := &Provider{IssuerURL: front.URL + "/api/oidc", ClientSecretFile: filepath.Join(t.TempDir(), "secret"), t: t, backendURL: startProcess(t, front.URL)}
	require.NoError(t, os.WriteFile(p.ClientSecretFile, []byte(password), 0o600))
	p.configureAccounts(redirectURL)
	personCookies := p.authenticateUser(Username)
	p.sendRequest(http.MethodPut, "/auth/grant/"+ClientID, personCookies, object{"scope": "openid"})
	mux.Handle("/api/", httputil.NewSingleHostReverseProxy(require.Value(url.Parse(p.backendURL))))
	mux.HandleFunc("/login", func(w http.ResponseWriter, r *http.Request) { // stands in for the provider's form
		for _, cookie := range personCookies {
			http.SetCookie(w, cookie)
		}
		http.Redirect(w, r, r.URL.Query().Get("callback_url")+"&g_continue", http.StatusSeeOther)
	})
	return p
}

func startProcess(t testing.TB, externalURL string) (backendURL string) {
	databasePath, configPath := filepath.Join(t.TempDir(), "glewlwyd.db"), filepath.Join(t.TempDir(), "glewlwyd.conf")
	if output, err := exec.CommandContext(t.Context(), "sqlite3", databasePath, "PRAGMA synchronous=OFF", ".read "+schemaPath).CombinedOutput(); err != nil {
		t.Fatalf("create the database: %v\n%s", err, output)
	}
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	require.NoError(t, listener.Close())
	address := listener.Addr().String()
	_, port, _ := net.SplitHostPort(address)
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, configTemplate, port, externalURL, t.TempDir(), databasePath), 0o600))
	process := exec.CommandContext(t.Context(), "glewlwyd", "--config-file", configPath)
	process.Stdout, process.Stderr = t.Output(), t.Output()
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The test's context has killed it.
	require.WaitUntil(t, startTimeout, "glewlwyd listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return "http://" + address
}

func (p *Provider) configureAccounts(redirectURL string) {
	key := require.Value(rsa.GenerateKey(rand.Reader, 2048))
	encodePEM := func(blockType string, data []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}))
	}
	parameters := object{
		"iss": p.IssuerURL, "jwt-type": "rsa", "jwt-key-size": "256", "jwks-show": true,
		"key":                   encodePEM("PRIVATE KEY", require.Value(x509.MarshalPKCS8PrivateKey(key))),
		"cert":                  encodePEM("PUBLIC KEY", require.Value(x509.MarshalPKIXPublicKey(key.Public()))),
		"access-token-duration": 3600, "refresh-token-duration": 3600, "code-duration": 600,
		"auth-type-code-enabled": true, "pkce-allowed": true, "pkce-required": true, "subject-type": "public",
		"claims": []object{{"name": SubjectClaim, "user-property": "username", "mandatory": true}, {"name": "groups", "user-property": "scope", "mandatory": true}},
	}
	cookies := p.authenticateUser("admin")
	p.sendRequest(http.MethodPost, "/mod/plugin/", cookies, object{"module": "oidc", "name": "oidc", "parameters": parameters})
	p.sendRequest(http.MethodPost, "/user/", cookies, object{"username": Username, "password": password, "scope": []string{"openid", "g_profile", Group}})
	p.sendRequest(http.MethodPost, "/client/", cookies, object{
		"client_id": ClientID, "confidential": true, "password": password, "scope": []string{}, "redirect_uri": []string{redirectURL},
		"authorization_type": []string{"code"}, "token_endpoint_auth_method": []string{"client_secret_basic"},
	})
}

func (p *Provider) authenticateUser(username string) []*http.Cookie {
	return p.sendRequest(http.MethodPost, "/auth/", nil, object{"username": username, "password": password})
}

// sendRequest calls the provider's API, and returns the cookies of its response.
func (p *Provider) sendRequest(method, path string, cookies []*http.Cookie, body object) []*http.Cookie {
	p.t.Helper()
	request := require.Value(http.NewRequestWithContext(p.t.Context(), method, p.backendURL+"/api"+path, bytes.NewReader(require.Value(json.Marshal(body)))))
	request.Header.Set("Content-Type", "application/json")
	for _, cookie := range cookies {
		request.AddCookie(cookie)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(p.t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		p.t.Fatalf("%s %s: %s %s", method, path, response.Status, require.Value(io.ReadAll(response.Body)))
	}
	return response.Cookies()
}
