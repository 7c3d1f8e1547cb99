// Package browser runs the Chromium that the tests of a package share.
package browser

import (
	"context"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"tolvera.example/oncopool/internal/testbed/require"
)

var (
	browserContext context.Context
	stopBrowser    = func() {}
)

// Stop ends the browser, if a test has started it. TestMain calls it last.
func Stop() { stopBrowser() }

// FindExecutable returns the path of Chromium, or "".
func FindExecutable() string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	return ""
}

// startBrowser starts the browser that all tests share. chromedp adds --no-sandbox only for root. It accepts the certificate of package httptest.
var startBrowser = sync.OnceValue(func() error {
	allocatorContext, stop := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(FindExecutable()), chromedp.DisableGPU, chromedp.IgnoreCertErrors,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))...)
	browserContext, _ = chromedp.NewContext(allocatorContext)
	stopBrowser = func() {
		_ = chromedp.Cancel(browserContext) // stop kills the process if this fails
		stop()
	}
	return chromedp.Do(browserContext)
})

// OpenTab returns the chromedp context of a new tab, or skips the test without Chromium.
// The test fails on any uncaught exception or policy violation in the tab.
func OpenTab(t testing.TB) context.Context {
	if FindExecutable() == "" {
		t.Skip("no chromium, chromium-browser or google-chrome is on PATH")
	}
	require.NoError(t, startBrowser())
	ctx, closeTab := chromedp.NewContext(browserContext)
	messages, isDone := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(isDone)
		for message, err := range messages {
			if err != nil {
				return
			}
			// The browser logs every response with an error status, which several tests provoke.
			isError := message.Type == chromedp.ConsoleError && !strings.HasPrefix(message.Text, "Failed to load resource")
			if isError || message.Type == chromedp.ConsoleException {
				t.Errorf("console %s at %s:%d: %s", message.Type, message.URL, message.Line+1, message.Text)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		<-isDone
	})
	return ctx
}
