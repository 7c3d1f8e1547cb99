package site

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/oauth2-proxy/mockoidc"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/officerpage"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/glewlwyd"
	"tolvera.example/oncopool/internal/testbed/require"
)

const officerAddress = "officer@hospital.example"

// A site reaches its provider through the default transport, which must trust the certificate of package httptest.
func init() {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	http.DefaultTransport = donor.Client().Transport
}

// pageNetwork is a testNetwork whose site serves the officer's page.
type pageNetwork struct {
	*testNetwork
	provider *mockoidc.MockOIDC
	url      string
}

func newPageNetwork(t *testing.T) *pageNetwork {
	provider := require.Value(mockoidc.Run())
	t.Cleanup(func() { _ = provider.Server.Close() })
	require.Value(provider.Keypair.KeyID()) // the mock caches it without a lock
	secretFile := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretFile, []byte(provider.ClientSecret), 0o600))
	n := newTestNetwork(t)
	n.clockOffset = new(atomic.Int64)
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	require.NoError(t, listener.Close())
	address := listener.Addr().String()
	n.cfg.OfficerPage = &config.OfficerPage{
		Address: address, PublicURL: "http://" + address, ProviderURL: provider.Issuer(), ClientID: provider.ClientID, ClientSecretFile: secretFile,
		Scopes: []string{"email", "profile"}, SubjectClaim: "email", Officers: []string{"Officer@hospital.example"},
	}
	return &pageNetwork{n, provider, n.cfg.OfficerPage.PublicURL}
}

func newOfficer() *mockoidc.MockUser {
	return &mockoidc.MockUser{Subject: "u1", Email: officerAddress, EmailVerified: true, PreferredUsername: "Kim <b>Okafor</b>"}
}

// pageClient is an HTTP client with the cookies of one browser.
type pageClient struct {
	*pageNetwork
	client    *http.Client
	header    http.Header
	csrfToken string
}

var csrfTokenPattern = regexp.MustCompile(`name="csrf_token" value="(\w+)"`)

func (n *pageNetwork) newClient() *pageClient {
	return &pageClient{pageNetwork: n, client: &http.Client{Jar: require.Value(cookiejar.New(nil))}, header: http.Header{}}
}

// signIn returns the client of user, and fails unless the sign-in ends with expectedText.
func (n *pageNetwork) signIn(user *mockoidc.MockUser, expectedText string) *pageClient {
	n.t.Helper()
	n.provider.QueueUser(user)
	c := n.newClient()
	_, body := c.sendRequest(http.MethodGet, "/auth/login", nil)
	// A starved site loses its streams, and is not ready until it has read the store again.
	require.WaitUntil(n.t, testTimeout, "the site is ready", func() bool {
		if !strings.Contains(body, "Not ready:") || strings.Contains(body, expectedText) {
			return true
		}
		_, body = c.sendRequest(http.MethodGet, "/", nil)
		return false
	})
	if !strings.Contains(body, expectedText) {
		n.t.Fatalf("sign-in of %+v: expected %q in:\n%s", user, expectedText, body)
	}
	if match := csrfTokenPattern.FindStringSubmatch(body); match != nil {
		c.csrfToken = match[1]
	}
	return c
}

func (c *pageClient) sendRequest(method, path string, form url.Values) (statusCode int, body string) {
	request := require.Value(http.NewRequestWithContext(c.t.Context(), method, c.url+path, strings.NewReader(form.Encode())))
	request.Header = c.header.Clone()
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := c.client.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	return response.StatusCode, string(require.Value(io.ReadAll(response.Body)))
}

func (c *pageClient) listCookies() []*http.Cookie {
	return c.client.Jar.Cookies(require.Value(url.Parse(c.url)))
}

var (
	pagePaths = []string{"/", "/catalog", "/summary", "/audit.csv"}
	formPaths = []string{"/pause", "/enable", "/withdraw", "/confirm-growth", "/limit", "/allowance", "/deny", "/allow"}
)

// expectForms submits every form with valid values.
func (c *pageClient) expectForms(name string, expectedStatusCode int) {
	c.t.Helper()
	form := url.Values{
		"csrf_token": {c.csrfToken}, "patient_ids": {getPatientID(0, 0)}, "confirm_permanent": {"on"},
		"limit": {"900"}, "allowance": {"50"}, "requester": {"north"}, "denied": {"south"},
	}
	for _, path := range formPaths {
		if statusCode, body := c.sendRequest(http.MethodPost, path, form); statusCode != expectedStatusCode {
			c.t.Errorf("%s: POST %s got %d, expected %d:\n%s", name, path, statusCode, expectedStatusCode, body)
		}
	}
}

func (c *pageClient) expectNoAccess(name string) {
	c.t.Helper()
	for _, path := range pagePaths {
		if statusCode, body := c.sendRequest(http.MethodGet, path, nil); statusCode != http.StatusUnauthorized || strings.Contains(body, "csrf_token") {
			c.t.Errorf("%s: GET %s got %d, expected the sign-in:\n%s", name, path, statusCode, body)
		}
	}
	c.expectForms(name, http.StatusUnauthorized)
}

func TestOnlyAListedOfficerOpensThePageOrSubmitsItsForms(t *testing.T) {
	n := newPageNetwork(t)
	n.importCases(formatCases(6))
	n.startSite()
	officer := n.signIn(newOfficer(), "Answering queries")
	listEvents := func() []audit.Event { // A site that loses its streams logs a gap.
		isGap := func(event audit.Event) bool { return event.Kind == audit.KindGap }
		return slices.DeleteFunc(n.listEvents(archive.AuditFilter{}), isGap)
	}
	eventCount := len(listEvents())

	unverified := newOfficer()
	unverified.EmailVerified = false
	clinicianToken, _, err := auth.IssueToken(t.Context(), n.store, auth.Principal{Subject: officerAddress, Hospital: testSiteName, Role: auth.RoleClinician}, n.provider.Now(), testTimeout)
	require.NoError(t, err)
	clinician := n.newClient()
	clinician.header.Set("Authorization", "Bearer "+clinicianToken)
	clinician.header.Set("Cookie", officer.listCookies()[0].Name+"="+clinicianToken)
	signedOut := n.signIn(newOfficer(), "Answering queries")
	signedOut.header.Set("Cookie", signedOut.listCookies()[0].String())
	signedOut.sendRequest(http.MethodPost, "/sign-out", url.Values{"csrf_token": {signedOut.csrfToken}})
	for name, outsider := range map[string]*pageClient{
		"no session":         n.newClient(),
		"another person":     n.signIn(&mockoidc.MockUser{Subject: "u2", Email: "nurse@hospital.example", EmailVerified: true, PreferredUsername: officerAddress}, "is not listed"),
		"unverified address": n.signIn(unverified, "email_verified"),
		"clinician's token":  clinician,
		"signed out":         signedOut,
	} {
		if outsider.csrfToken == "" {
			outsider.csrfToken = officer.csrfToken
		}
		outsider.expectNoAccess(name)
	}

	for name, header := range map[string]http.Header{
		"another origin":        {"Origin": {"https://intranet.hospital.example"}},
		"another host, by site": {"Sec-Fetch-Site": {"same-site"}},
	} {
		(&pageClient{n, officer.client, header, officer.csrfToken}).expectForms(name, http.StatusForbidden)
	}
	for name, csrfToken := range map[string]string{"no CSRF token": "", "another session's CSRF token": signedOut.csrfToken} {
		(&pageClient{n, officer.client, http.Header{}, csrfToken}).expectForms(name, http.StatusForbidden)
	}
	for _, path := range formPaths {
		if statusCode, _ := officer.sendRequest(http.MethodGet, path, nil); statusCode != http.StatusMethodNotAllowed {
			t.Errorf("GET %s got %d", path, statusCode)
		}
	}
	n.clockOffset.Store(int64(officerpage.SessionLifetime))
	officer.expectNoAccess("expired session")
	if events := listEvents(); len(events) != eventCount {
		t.Fatalf("refused requests reached the site: %+v", events[eventCount:])
	}

	officer = n.signIn(newOfficer(), "Answering queries")
	officer.expectForms("officer", http.StatusOK)
	if _, body := officer.sendRequest(http.MethodGet, "/audit.csv?month="+time.Now().UTC().Format("2006-01"), nil); !strings.Contains(body, "yearly allowance 50") {
		t.Errorf("the month's audit log lacks an action:\n%s", body)
	}
	events := listEvents()[eventCount:]
	if len(events) != len(formPaths) {
		t.Errorf("got %+v, expected one action per form", events)
	}
	for _, event := range events {
		if !strings.HasPrefix(event.Requester, officerAddress+" ") {
			t.Errorf("action %q names %q, expected the officer", event.Action, event.Requester)
		}
	}
	if output := n.output.String(); strings.Contains(output, getPatientID(0, 0)) {
		t.Error("the log or the network holds the withdrawn id")
	}
}

func TestSignInOfAnotherBrowserIsRefused(t *testing.T) {
	n := newPageNetwork(t)
	n.importCases(formatCases(6))
	n.startSite()
	n.provider.QueueUser(newOfficer())
	var callback string
	officer := n.newClient()
	officer.client.CheckRedirect = func(request *http.Request, _ []*http.Request) error {
		if request.URL.Path != "/auth/callback" {
			return nil
		}
		callback = request.URL.RequestURI()
		return http.ErrUseLastResponse
	}
	officer.sendRequest(http.MethodGet, "/auth/login", nil)
	other := n.newClient()
	if statusCode, body := other.sendRequest(http.MethodGet, callback, nil); statusCode != http.StatusForbidden || !strings.Contains(body, "did not start") {
		t.Errorf("got %d:\n%s", statusCode, body)
	}
	other.expectNoAccess("another browser")
	if statusCode, _ := officer.sendRequest(http.MethodGet, callback, nil); statusCode != http.StatusOK {
		t.Errorf("the browser that started the sign-in got %d", statusCode)
	}
}

// enableTLS returns a transport that trusts the page.
func (n *pageNetwork) enableTLS() http.RoundTripper {
	donor := httptest.NewTLSServer(nil) // its certificate is valid for 127.0.0.1
	defer donor.Close()
	page, pair := n.cfg.OfficerPage, donor.TLS.Certificates[0]
	n.url, page.CertificateFile = "https://"+page.Address, filepath.Join(n.t.TempDir(), "page.pem")
	page.PublicURL, page.KeyFile = n.url+"/", page.CertificateFile
	require.NoError(n.t, os.WriteFile(page.CertificateFile, slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: require.Value(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))})), 0o600))
	return donor.Client().Transport
}

func TestOfficerPausesTheSiteOverTLSWithARealProvider(t *testing.T) {
	n := newPageNetwork(t)
	pageTransport := n.enableTLS()
	provider, page := glewlwyd.Start(t, n.url+"/auth/callback"), n.cfg.OfficerPage
	page.ProviderURL, page.ClientID, page.ClientSecretFile = provider.IssuerURL, glewlwyd.ClientID, provider.ClientSecretFile
	page.Scopes, page.SubjectClaim, page.Officers = nil, glewlwyd.SubjectClaim, []string{glewlwyd.Username}
	n.importCases(formatCases(6))
	n.startSite()
	c := n.newClient()
	c.client.Transport = pageTransport
	c.expectNoAccess("before the sign-in")
	_, body := c.sendRequest(http.MethodGet, "/auth/login", nil)
	match := csrfTokenPattern.FindStringSubmatch(body)
	if match == nil {
		t.Fatalf("the sign-in ended with:\n%s", body)
	}
	c.csrfToken = match[1]
	c.sendRequest(http.MethodPost, "/pause", url.Values{"csrf_token": {c.csrfToken}})
	require.Equal(t, n.sendCommand(control.Command{IsReadOnly: true}).Mode, control.ModePaused)
	c.sendRequest(http.MethodPost, "/sign-out", url.Values{"csrf_token": {c.csrfToken}})
	c.expectNoAccess("after the sign-out")
}

func TestPageServesTLSAndPausesWithoutTheStore(t *testing.T) {
	n := newPageNetwork(t)
	pageTransport := n.enableTLS()
	n.importCases(formatCases(6))
	n.startSite().setBlocked(true, "c0", "c1", "c2", "c3")

	n.provider.QueueUser(newOfficer())
	c := n.newClient()
	c.client.Transport = pageTransport
	_, body := c.sendRequest(http.MethodGet, "/auth/login", nil)
	if cookies := c.listCookies(); len(cookies) != 1 || !strings.HasPrefix(cookies[0].Name, "__Host-") {
		t.Fatalf("got cookies %v and:\n%s", cookies, body)
	}
	statusCode, body := c.sendRequest(http.MethodPost, "/pause", url.Values{"csrf_token": {csrfTokenPattern.FindStringSubmatch(body)[1]}})
	if mode := n.sendCommand(control.Command{IsReadOnly: true}).Mode; statusCode != http.StatusUnprocessableEntity || mode != control.ModePaused || !strings.Contains(body, "the site is paused, also after a restart") {
		t.Errorf("got %d in mode %s:\n%s", statusCode, mode, body)
	}
}

func TestPageConfirmsAPauseThatOnlyTheCoordinatorsTake(t *testing.T) {
	n := newPageNetwork(t)
	n.importCases(formatCases(6))
	n.startSite()
	n.store.SetFailure(errors.New("no quorum"))
	n.provider.QueueUser(newOfficer())
	c := n.newClient()
	_, body := c.sendRequest(http.MethodGet, "/auth/login", nil)
	statusCode, body := c.sendRequest(http.MethodPost, "/pause", url.Values{"csrf_token": {csrfTokenPattern.FindStringSubmatch(body)[1]}})
	if mode := n.sendCommand(control.Command{IsReadOnly: true}).Mode; statusCode != http.StatusOK || mode != control.ModePaused {
		t.Errorf("got %d in mode %s:\n%s", statusCode, mode, body)
	}
}

func TestSlowActionContinuesAndReportsLater(t *testing.T) {
	n := newPageNetwork(t)
	pageConfig := *n.cfg
	n.cfg.OfficerPage = nil
	n.importCases(formatCases(6))
	n.startSite()
	if conn, err := net.Dial("tcp", pageConfig.OfficerPage.Address); err == nil {
		conn.Close()
		t.Fatal("a site without officer_page listens")
	}
	options := officerpage.Options{Site: &pageConfig, Versions: require.Value(versions.NewStore(n.cfg, nil)), Logger: slog.New(slog.DiscardHandler), GetTime: time.Now}
	options.CheckStore = func(context.Context) error { return nil }
	go require.Value(officerpage.Listen(t.Context(), options))()
	c := n.signIn(newOfficer(), "Answering queries")
	storeResumed := make(chan struct{})
	n.interceptCall.Store(new(func(_ string, _ transport.Call, _ []byte, execute func()) {
		go func() {
			<-storeResumed
			execute()
		}()
	}))
	_, body := c.sendRequest(http.MethodPost, "/withdraw", url.Values{"csrf_token": {c.csrfToken}, "patient_ids": {getPatientID(0, 0)}, "confirm_permanent": {"on"}})
	close(storeResumed)
	if !strings.Contains(body, "still in progress") || strings.Contains(body, "are withdrawn") {
		t.Errorf("expected only a notice of progress in:\n%s", body)
	}
	require.WaitUntil(t, testTimeout, "the page confirms the withdrawal", func() bool {
		_, body := c.sendRequest(http.MethodGet, "/", nil)
		return strings.Contains(body, "are withdrawn")
	})
	n.expectPatientCount(getGroupKey(0), 3) // the guard omits two more
}

func TestInvalidFormChangesNothingAndKeepsTheInput(t *testing.T) {
	n := newPageNetwork(t)
	n.cfg.StartEnabled = false
	n.importCases(formatCases(6))
	n.launchSite(n.cfg, nil).waitForProblem("site enable")
	c := n.signIn(newOfficer(), "Paused")
	readStatus := func() string { return string(require.Value(json.Marshal(n.sendCommand(control.Command{})))) }
	before := readStatus()
	for _, test := range []struct{ path, form, expectedText string }{
		{"/enable", "growth_stated=", "confirm the growth"},
		{"/withdraw", "patient_ids=MRN-000-001", "MRN-000-001</textarea>"},
		{"/withdraw", "confirm_permanent=on&patient_ids=mrn-000-001&allow_unknown=on", "letter case"},
		{"/withdraw", "confirm_permanent=on&patient_ids=</textarea><b>", "&lt;/textarea&gt;&lt;b&gt;"},
		{"/allowance", "allowance=-5", "not a whole number"},
		{"/allowance", "allowance=9000000000000000000", "outside 0 to"},
		{"/limit", "limit=", "not a whole number"},
		{"/deny", "requester=+", "must be HOSPITAL"},
	} {
		form := require.Value(url.ParseQuery(test.form + "&csrf_token=" + c.csrfToken))
		if statusCode, body := c.sendRequest(http.MethodPost, test.path, form); statusCode != http.StatusUnprocessableEntity || !strings.Contains(body, test.expectedText) {
			t.Errorf("%+v: got %d:\n%s", test, statusCode, body)
		}
	}
	if after := readStatus(); after != before {
		t.Errorf("the status changed from %s to %s", before, after)
	}
}

func TestPageShowsUnreadSettingsAsUnknown(t *testing.T) {
	n := newPageNetwork(t)
	n.importCases(formatCases(6))
	n.store.SetFailure(errors.New("no quorum"))
	n.launchSite(n.cfg, nil)
	require.WaitUntil(t, testTimeout, "the page is served", func() bool {
		conn, err := net.Dial("tcp", n.cfg.OfficerPage.Address)
		return err == nil && conn.Close() == nil
	})
	n.provider.QueueUser(newOfficer())
	_, body := n.newClient().sendRequest(http.MethodGet, "/auth/login", nil)
	if !strings.Contains(body, "The denials are unknown") || strings.Contains(body, "Nobody is denied") || strings.Contains(body, ">0") {
		t.Errorf("the page shows an unknown value as none or 0:\n%s", body)
	}
}
