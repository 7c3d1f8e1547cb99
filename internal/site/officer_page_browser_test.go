package site

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/testbed/browser"
	"tolvera.example/oncopool/internal/testbed/require"
)

var screenshotDirectory = flag.String("screenshots", "", "write screenshots of the officer's page to this directory")

type officerTab struct {
	t   testing.TB
	ctx context.Context
}

// openOfficerTab signs the officer in.
func (n *pageNetwork) openOfficerTab() *officerTab {
	b := &officerTab{n.t, browser.OpenTab(n.t)}
	n.provider.QueueUser(newOfficer())
	b.run(chromedp.EmulateViewport(1200, 800), chromedp.Navigate(n.url))
	b.click("#sign-in")
	b.waitForText("header", "Kim <b>Okafor</b> at hospital")
	return b
}

func (b *officerTab) run(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, 2*testTimeout)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, actions...))
}

func (b *officerTab) click(selectors ...string) {
	b.t.Helper()
	for _, selector := range selectors {
		b.run(chromedp.Click(chromedp.CSS(selector)))
	}
}

// typeText replaces the value of the field with name.
func (b *officerTab) typeText(name, text string) {
	b.t.Helper()
	b.click("[name=" + name + "]")
	b.run(chromedp.KeyEvent("a", chromedp.KeyModifiers(kb.ModifierCtrl)), chromedp.KeyEvent(text))
}

// waitForText waits until the loaded document's element has each part in its text, with whitespace collapsed.
func (b *officerTab) waitForText(selector string, parts ...string) {
	b.t.Helper()
	expression := fmt.Sprintf(`document.readyState === "complete" && document.querySelector(%q)?.innerText.replace(/\s+/g, " ") || ""`, selector)
	for _, part := range parts {
		require.WaitUntil(b.t, testTimeout, selector+" has the text "+part, func() bool {
			text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string](expression)) // a navigation can interrupt it
			return strings.Contains(text, part)
		})
	}
}

func (b *officerTab) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), require.Value(chromedp.Run(b.ctx, chromedp.FullScreenshot(100))), 0o600))
	}
}

func TestOfficerDoesEveryJobInABrowser(t *testing.T) {
	n := newPageNetwork(t)
	n.cfg.StartEnabled = false
	n.importCases(formatCases(9, 40, 3) + "MRN-B-1,IDC,IV,1,taxane,PR,\nMRN-B-2,IDC,IV,1,taxane,PR,\nMRN-B-3,IDC,IV,1,taxane,PD,\n")
	s := n.launchSite(n.cfg, nil)
	s.waitForProblem("site enable")
	b := n.openOfficerTab()
	askAs := func(requester string, group int) evidence.Reply {
		return n.awaitReply(n.startRequest(testRequest{profileKey: getGroupKey(group), requester: requester, queryID: fmt.Sprint(requester, group)}))
	}

	b.click(`nav [href="/catalog"]`)
	b.waitForText("#entries", "Lung Adenocarcinoma (LUAD) at most 64 patients", "(IDC) at most 4 patients")
	b.typeText("search", "lung r100h"+kb.Enter)
	b.waitForText("#entries details[open]", "16 TP53")
	b.saveScreenshot("officer-catalog")

	b.click(`nav [href="/"]`)
	b.waitForText("#participation", "Paused", "1375 points for the 55 imported patients")
	b.saveScreenshot("officer-paused")
	b.click("[name=confirm_growth]", `[action="/enable"] button`)
	b.waitForText("#participation", "Pause the site")
	s.waitUntilReady()
	askAs("north/ada", 0)
	askAs("north/ada", 2)
	askAs("south/<i>bo</i>", 0)

	b.typeText("allowance", "500"+kb.Enter)
	b.waitForText("#budget", "13 of 1,875 points spent", "25 points for each patient that an import adds, and 500 points a year", "none until 14 days")

	b.click(`nav [href="/summary"]`)
	b.waitForText("#totals", "Queries that got counts 3 Requesters 2 New packets 2 Their cost 13 points")
	b.waitForText("#requesters", "north/ada 2 2 13", "south/<i>bo</i> 1 0 0")
	b.waitForText("#actions", officerAddress, "mode enabled; growth of the limit confirmed", "yearly allowance 500")
	b.saveScreenshot("officer-summary")
	b.click("#requesters button")
	b.waitForText("#denials", "north/ada")
	if reply := askAs("north/ada", 0); reply.Reason != evidence.ReasonRequesterLimit {
		t.Errorf("the denied requester got %+v", reply)
	}

	b.typeText("patient_ids", getPatientID(1, 0)+kb.Enter+"MRN-typo")
	b.click("[name=confirm_permanent]", `[action="/withdraw"] button`)
	b.waitForText("[role=alert]", "position 2; nothing was withdrawn")
	b.typeText("patient_ids", getPatientID(1, 0))
	b.click("[name=confirm_permanent]", `[action="/withdraw"] button`)
	b.waitForText("#withdrawal", "Ids on the list 1")
	b.saveScreenshot("officer-page")
	if reply := askAs("south/bo", 1); reply.State != evidence.Included || reply.Packet.PatientCount >= 40 {
		t.Errorf("got %+v after the withdrawal, expected fewer than 40 patients", reply)
	}

	b.click(`[action="/allow"] button`)
	b.waitForText("#denials", "Nobody is denied")
	b.click(`[action="/pause"] button`)
	b.waitForText("#participation", "Paused")
	if reply := askAs("north/ada", 0); reply.Reason != evidence.ReasonPaused {
		t.Errorf("got %+v during the pause", reply)
	}
	b.click(`[action="/enable"] button`)
	b.waitForText("#participation", "Pause the site")
	s.waitUntilReady()
	if reply := askAs("north/ada", 0); reply.State != evidence.Included {
		t.Errorf("got %+v after the pause", reply)
	}
	b.typeText("limit", "15"+kb.Enter)
	b.waitForText("#budget", "of 15 points", "20% of the disclosure budget remains", "only the privacy officer")
	b.run(chromedp.EmulateViewport(390, 800))
	b.saveScreenshot("officer-narrow")

	b.click("header button")
	b.waitForText("main", "Sign in with your hospital account")
}

func TestBrowserCannotSubmitFromAnotherOrigin(t *testing.T) {
	n := newPageNetwork(t)
	n.importCases(formatCases(6))
	n.startSite()
	b := n.openOfficerTab()
	csrfToken := require.Value(chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.querySelector("[name=csrf_token]").value`)))
	// Another port is the same site, so the browser sends the session's cookie.
	otherOrigin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><form method="post" action="%s/pause"><button name="csrf_token" value="%s">Pause</button></form>`, n.url, csrfToken)
	}))
	defer otherOrigin.Close()
	b.run(chromedp.Navigate(otherOrigin.URL))
	b.click("button")
	b.waitForText("body", "cross-origin request")
	if mode := n.sendCommand(control.Command{IsReadOnly: true}).Mode; mode != control.ModeEnabled {
		t.Errorf("the site is %s", mode)
	}
}
