package web

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/browser"
	"tolvera.example/oncopool/internal/testbed/require"
)

var screenshotDirectory = flag.String("screenshots", "", "write screenshots and PDF files to this directory")

const (
	waitTimeout  = 60 * time.Second
	pollInterval = 10 * time.Millisecond
)

// serverTLS has the certificate of package httptest, which is valid for 127.0.0.1.
var serverTLS *tls.Config

func TestMain(m *testing.M) {
	config.RaiseNetworkVersion(transport.NewestVersion)
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	// The coordinators reach a provider through the default transport.
	serverTLS, http.DefaultTransport = donor.TLS, donor.Client().Transport
	m.Run()
	browser.Stop()
}

// tab is a browser tab with its own session storage.
type tab struct {
	t   testing.TB
	ctx context.Context
}

// openTab navigates to url. The test fails on any uncaught exception or policy violation in the tab.
func openTab(t testing.TB, url string) *tab {
	b := &tab{t, browser.OpenTab(t)}
	b.run(chromedp.EmulateViewport(1360, 900), chromedp.Navigate(url))
	return b
}

// openSignedIn opens the fragment route with a new token, and waits for the session.
func (c *testCoordinator) openSignedIn(role auth.Role, route string) *tab {
	b := openTab(c.t, c.url+"/#token="+c.issueToken(role)+"&"+route)
	b.waitForText("#account", string(role))
	return b
}

func (b *tab) run(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, waitTimeout)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, actions...))
}

func quoteScript(value any) []byte {
	encoded, _ := json.Marshal(value) // strings and slices of strings always encode
	return encoded
}

// waitUntil waits until the JavaScript expression is truthy. It tolerates a navigation in between.
func (b *tab) waitUntil(format string, arguments ...any) {
	b.t.Helper()
	expression := fmt.Sprintf(format, arguments...)
	ctx, cancel := context.WithTimeout(b.ctx, waitTimeout)
	defer cancel()
	for ; ; time.Sleep(pollInterval) {
		isTrue, err := chromedp.Run(ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		if isTrue {
			return
		}
		if ctx.Err() != nil {
			b.t.Fatalf("timeout waiting for %s; last error: %v; page:\n%s", expression, err, b.evaluate(`document.body.innerText.replace(/\s+/g, " ")`))
		}
	}
}

func (b *tab) evaluate(expression string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(b.t, err)
	return result
}

// waitForText waits until the visible text of selector's element, with whitespace collapsed, contains every part.
func (b *tab) waitForText(selector string, parts ...string) {
	b.t.Helper()
	b.waitUntil(`%s.every((part) => document.querySelector(%s)?.innerText.replace(/\s+/g, " ").includes(part))`, quoteScript(parts), quoteScript(selector))
}

func (b *tab) typeKeys(keys ...string) {
	b.t.Helper()
	b.run(chromedp.KeyEvent(strings.Join(keys, "")))
}

// pressTabUntil presses Tab until the focused element matches selector.
func (b *tab) pressTabUntil(selector string) {
	b.t.Helper()
	const maxPressCount = 50
	for range maxPressCount {
		b.typeKeys(kb.Tab)
		if b.evaluate(fmt.Sprintf("document.activeElement.matches(%s)", quoteScript(selector))) == "true" {
			return
		}
	}
	b.t.Fatalf("%d presses of Tab did not reach %s", maxPressCount, selector)
}

// waitForOption waits until the focused combobox has loaded its options and the first contains text.
func (b *tab) waitForOption(text string) {
	b.t.Helper()
	b.waitForText("[aria-expanded=true]:focus + [role=listbox]:not([aria-busy]) [role=option]", text)
}

func (b *tab) click(selector string) {
	b.t.Helper()
	b.run(chromedp.Click(chromedp.CSS(selector)))
}

func (b *tab) fillInput(selector, text string) {
	b.t.Helper()
	b.click(selector)
	b.typeKeys(text, kb.Enter)
}

// pasteText fires the paste event of text in the focused element.
func (b *tab) pasteText(text string) {
	b.t.Helper()
	b.evaluate(fmt.Sprintf(`((clipboardData) => (clipboardData.setData("text", %s), document.activeElement.dispatchEvent(new ClipboardEvent("paste", { clipboardData }))))(new DataTransfer())`, quoteScript(text)))
}

func (b *tab) pressControlEnter() {
	b.t.Helper()
	b.run(chromedp.KeyEvent(kb.Enter, chromedp.KeyModifiers(kb.ModifierCtrl)))
}

// waitForRoundTrips gives the page time to handle the responses that the coordinator has already released.
func (b *tab) waitForRoundTrips() {
	b.t.Helper()
	b.evaluate(`(async () => { window.isDone = false; for (let count = 0; count < 5; count++) await fetch("/v1/session"); window.isDone = true; })()`)
	b.waitUntil(`window.isDone`)
}

func (b *tab) saveArtifact(fileName string, content []byte) {
	if *screenshotDirectory != "" {
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, fileName), content, 0o600))
	}
}

func (b *tab) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		b.saveArtifact(name+".png", image)
	}
}
