package web

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/oauth2-proxy/mockoidc"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

// startWithProvider serves the provider over TLS if publicURL uses it.
func startWithProvider(t *testing.T, publicURL string) (*testCoordinator, *mockoidc.MockOIDC) {
	provider, listener := require.Value(mockoidc.NewServer(nil)), require.Value(net.Listen("tcp", "127.0.0.1:0"))
	var providerTLS *tls.Config
	if strings.HasPrefix(publicURL, "https:") {
		providerTLS, listener = serverTLS, tls.NewListener(listener, serverTLS)
	}
	require.NoError(t, provider.Start(listener, providerTLS))
	t.Cleanup(func() { _ = provider.Server.Close() })
	require.Value(provider.Keypair.KeyID()) // the mock caches it without a lock
	secretFile := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretFile, []byte(provider.ClientSecret), 0o600))
	issuer := config.OIDCIssuer{
		Name: "sso", URL: provider.Issuer(), Hospital: "north", ClientID: provider.ClientID, ClientSecretFile: secretFile,
		Scopes: []string{"groups"}, ClinicianGroups: []string{"oncology"},
	}
	return startNetwork(t, newScenario(), definition.DefaultDefinition(), config.Network{OIDCIssuers: []config.OIDCIssuer{issuer}, PublicURL: publicURL}), provider
}

func TestSignInAndLinksStayAtThePublicURLAfterAFailover(t *testing.T) {
	balancer := httptest.NewUnstartedServer(nil)
	publicURL := "http://" + balancer.Listener.Addr().String()
	c, provider := startWithProvider(t, publicURL)
	var backendIndex atomic.Int32
	balancer.Config.Handler = &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(require.Value(url.Parse(c.servers[backendIndex.Load()].URL)))
			request.Out.Host = request.In.Host
			if request.In.URL.Path == "/auth/login" {
				backendIndex.Store(1) // the other coordinator gets the provider's callback
			}
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			backendIndex.Store(0)
			w.WriteHeader(http.StatusBadGateway)
		},
	}
	balancer.Start()
	t.Cleanup(balancer.Close)
	provider.QueueUser(&mockoidc.MockUser{Subject: "u1", Groups: []string{"oncology"}})
	b := openTab(t, publicURL+"/#cancer_type=LUAD&biomarker=EGFR:L858R")
	b.click(".issuers a")
	b.waitForText(".criteria", "EGFR L858R")
	c.servers[1].Close()
	b.submitForm()
	b.waitForText("#permanent-link", publicURL+"/#query=")
	c.expectSubmittedProfiles("LUAD|EGFR:L858R|| [] []")
}

func TestSignInOverTLS(t *testing.T) {
	front := httptest.NewUnstartedServer(nil)
	publicURL := "https://" + front.Listener.Addr().String()
	c, provider := startWithProvider(t, publicURL)
	front.Config.Handler = c.servers[0].Config.Handler
	front.StartTLS()
	t.Cleanup(front.Close)
	require.Equal(t, strings.HasPrefix(provider.Issuer(), "https:"), true)
	provider.QueueUser(&mockoidc.MockUser{Subject: "u1", Groups: []string{"oncology"}})
	b := openTab(t, publicURL+"/#cancer_type=LUAD")
	b.click(".issuers a")
	b.waitForText(".criteria", "LUAD")
	b.submitForm()
	b.waitForText("#permanent-link", publicURL+"/#query=")
	require.Equal(t, c.listQueries()[0].Principal.Requester(), "north/sso:u1")
}

func TestOIDCSignInReturnsToPrefilledLink(t *testing.T) {
	c, provider := startWithProvider(t, "")
	provider.QueueUser(&mockoidc.MockUser{Subject: "u1", Groups: []string{"oncology"}})
	b := openTab(t, c.url+"/#cancer_type=IDC&biomarker=HER2+&stage=IVB&line=2L&prior_therapy=paclitaxel")
	b.click(".issuers a")
	b.waitForText("#interpretation", "(IDC) · HER2 positive · stage IV · line 2", "Taxane")
	c.expectSubmittedProfiles()
	b.submitForm()
	c.expectSubmittedProfiles("IDC|ERBB2:positive|IV|2 [] [taxane]")
}

func TestRevocationKeepsTheUnsentProfileForItsOwner(t *testing.T) {
	c, b := openForm(t, "")
	b.fillInput("#finding", "KRAS G12C")
	b.waitForText(".criteria", "KRAS G12C")
	c.revokeTokens()
	// A coordinator can take 5 s to learn of a revocation.
	b.waitUntil(`window.isRefused || void fetch("/v1/recent-answers", { headers: { Authorization: "Bearer " + sessionStorage.getItem("oncopool.token") } })
		.then((response) => (window.isRefused ||= response.status === 401))`)
	b.click("#submit")
	b.waitForText(".sign-in [role=alert]", "expired or was revoked")
	b.waitUntil(`document.activeElement.id === "token"`)
	c.expectSubmittedProfiles()
	b.fillInput("#token", c.issueToken(auth.RoleClinician))
	b.waitForText(".criteria", "KRAS G12C")

	b.click("nav a")
	b.fillInput("#finding", "BRAF V600E")
	b.waitForText(".criteria", "BRAF V600E")
	b.evaluate(fmt.Sprintf(`location.hash = "token=%s"`, c.issueTokenTo(auth.Principal{Subject: "other", Hospital: "north", Role: auth.RoleClinician}, time.Hour)))
	b.waitForText("#account", "other")
	b.waitForText("#interpretation", "Enter a cancer type")
}

func (c *testCoordinator) issueExpiredToken() string {
	principal := auth.Principal{Subject: "board-clinician", Hospital: "north", Role: auth.RoleClinician}
	token, _, err := auth.IssueToken(c.t.Context(), c.store, principal, time.Now().Add(-2*time.Hour), time.Hour)
	require.NoError(c.t, err)
	return token
}

func TestSignInAfterFailoverKeepsTheLink(t *testing.T) {
	c, provider := startWithProvider(t, "")
	provider.QueueUser(&mockoidc.MockUser{Subject: "u1", Groups: []string{"oncology"}})
	b := c.openSignedIn(auth.RoleClinician, "")
	c.servers[0].Close()
	b.evaluate(`location.hash = "network"`)
	b.waitForText("#network", "Sites online")
	b.evaluate(fmt.Sprintf(`(sessionStorage.setItem("oncopool.token", %q), location.hash = "cancer_type=IDC&biomarker=HER2+")`, c.issueExpiredToken()))
	b.click(".issuers a")
	b.waitForText("#account", "u1")
	b.waitForText(".criteria", "(IDC) · HER2 positive")
}

func TestSignInAtAnotherOriginLeavesNoListBehind(t *testing.T) {
	c, _ := startWithProvider(t, "")
	b := c.openSignedIn(auth.RoleClinician, "board")
	b.readListText(lungList)
	b.waitForText("#board-status", "all understood")
	c.servers[0].Close()
	b.evaluate(`location.hash = "network"`)
	b.waitForText("#network", "Sites online")
	b.waitUntil(`window.isMoved || void import("/assets/failover.js").then((module) => (window.isMoved = module.getLiveOrigin() !== location.origin))`)
	b.evaluate(fmt.Sprintf(`(addEventListener("click", (event) => event.preventDefault()), sessionStorage.setItem("oncopool.token", %q), location.hash = "recent")`, c.issueExpiredToken()))
	b.click(".issuers a")
	b.waitUntil(`!JSON.stringify(sessionStorage).includes("SECRET")`)
}

func TestExpiredTokenReturnsToSignIn(t *testing.T) {
	c, b := openForm(t, "")
	c.saveAnswer(newLungProfile())
	// Replacing the token keeps the sign-in from racing with the expiry.
	b.evaluate(fmt.Sprintf(`(sessionStorage.setItem("oncopool.token", %q), location.hash = "query=q1")`, c.issueExpiredToken()))
	b.waitForText(".sign-in [role=alert]", "expired or was revoked")
	b.fillInput("#token", c.issueToken(auth.RoleClinician))
	b.waitForText(".verdict", "is suggested")
}

func TestOIDCSignInReturnsToPermanentLink(t *testing.T) {
	c, provider := startWithProvider(t, "")
	c.saveAnswer(newLungProfile())
	provider.QueueUser(&mockoidc.MockUser{Subject: "u0", Groups: []string{"billing"}})
	provider.QueueUser(&mockoidc.MockUser{Subject: "<b>u1</b>", Groups: []string{"oncology"}})

	b := openTab(t, c.url+"/#query=q1")
	b.click(".issuers a")
	b.waitForText(".sign-in", "no clinician or auditor group", "Sign in with north")
	b.saveScreenshot("sign-in")
	b.click(".issuers a")
	b.waitForText("#account", "sso:", "u1", "north")
	b.waitForText(".verdict", "is suggested")
	b.waitUntil(`location.hash === "#query=q1" && !document.querySelector("b")`)
	// The history records the URL that the document was loaded from, whatever replaces it later.
	if loadedURL := b.evaluate(`performance.getEntriesByType("navigation")[0].name`); loadedURL != c.url+"/#query=q1" {
		t.Errorf("the page was loaded from %q, expected the permanent link without a token", loadedURL)
	}

	b.click("#sign-out")
	b.waitForText("h1", "Sign in")
	b.waitUntil(`sessionStorage.length === 0 && !document.querySelector("#answer")`)
}

func TestInvalidTokenReturnsToSignIn(t *testing.T) {
	c := startCoordinator(t, newScenario(), definition.DefaultDefinition())
	c.saveAnswer(newLungProfile())
	b := openTab(t, c.url+"/#token=%E2%80%9Cunknown%E2%80%9D")
	b.waitForText(".sign-in [role=alert]", "Sign-in failed", "token")
	b.fillInput("#token", " "+c.issueToken(auth.RoleClinician)+" ")
	b.waitForText("#account", "clinician")

	b.evaluate(`(sessionStorage.setItem("oncopool.token", "onc_REVOKED"), location.hash = "query=q1")`)
	b.waitForText(".sign-in [role=alert]", "expired or was revoked")
	b.fillInput("#token", c.issueToken(auth.RoleClinician))
	b.waitForText(".verdict", "is suggested")
}

func TestManyHospitalsAreSearchable(t *testing.T) {
	var issuers []config.OIDCIssuer
	for index := range 400 {
		issuers = append(issuers, config.OIDCIssuer{Name: fmt.Sprint("sso-", index), Hospital: fmt.Sprint("clinic-", index)})
	}
	b := openTab(t, startCoordinator(t, newScenario(), definition.DefaultDefinition(), issuers...).url)
	b.waitForText(".sign-in", "among 400")
	b.fillInput("#hospital", "Clinic-317")
	b.waitUntil(`[...document.querySelectorAll(".issuers a")].map((link) => link.search).join() === "?issuer=sso-317"`)
}
