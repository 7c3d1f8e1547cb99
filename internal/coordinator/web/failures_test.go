package web

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/testbed/require"
)

// These tests check that a failure is in view, and removes nothing that the page has shown.

func (b *tab) waitUntilInViewport(selector string) {
	b.t.Helper()
	b.waitUntil(`((box) => box?.height > 0 && box.top > -1 && box.bottom < innerHeight + 1)(
		document.querySelector(%s)?.getBoundingClientRect())`, quoteScript(selector))
}

func TestFailedRepeatOfAListKeepsTheEarlierAnswers(t *testing.T) {
	c, b := openForm(t, "board")
	c.update(func() { c.scenario.offlineCount = 12 })
	b.askList(lungList + "B,PAAD,\nC,GIST,\n")
	b.waitForText("#board-status", "3 of 3 patients answered")
	getLinks := func() string {
		return b.evaluate(`[...document.querySelectorAll(".board-results a")].map((a) => a.href)`)
	}
	earlierLinks := getLinks()
	expectEarlierAnswers := func() {
		t.Helper()
		b.waitForText("#board-status", "3 of 3 patients answered", "Asking again has failed for 3 patients")
		b.waitForText(".board-results", "This is the earlier answer")
		require.Equal(t, getLinks(), earlierLinks)
	}

	c.abortedPath.Store(new("/v1/consultations"))
	b.click("#board-retry")
	expectEarlierAnswers()
	b.checkWidths("board-earlier-answers")

	c.update(func() {
		c.beforeSubmit = func(backend.Query) error { return &quota.ExceededError{RetryAfter: time.Second} }
	})
	c.abortedPath.Store(nil)
	b.run(chromedp.Reload())
	expectEarlierAnswers()

	c.update(func() {
		c.beforeSubmit = nil
		c.scenario.offlineCount = 0
	})
	b.click("#board-retry")
	b.waitForText(".board-results tbody tr", "EGFR inhibitor is suggested")
	b.waitUntil(`!document.body.innerText.includes("earlier answer")`)
}

func TestNetworkViewKeepsItsStateAndNamesTheCause(t *testing.T) {
	c, b := openForm(t, "network")
	b.waitForText("#network", "Sites online 23 of 24")
	c.abortedPath.Store(new("/v1/status"))
	b.click(`nav a[href="#recent"]`)
	b.click(`nav a[href="#network"]`)
	b.waitForText("#network-error", "Cause: No coordinator responded", "last known state")
	b.waitForText("#network", "Sites online 23 of 24")
	b.checkWidths("network-outage")

	c.abortedPath.Store(nil)
	c.update(func() {
		c.editStatus = func(status *client.NetworkStatus) { status.Problem = "the store has no quorum" }
	})
	b.click(".network header button")
	b.waitForText("#network .danger", "he store has no quorum")
	b.waitUntil(`document.querySelector("#network-error").childElementCount === 0`)
}

func TestNetworkViewShowsEachCondition(t *testing.T) {
	c, b := openForm(t, "")
	c.update(func() {
		c.scenario.offlineCount = 0
		c.editStatus = func(status *client.NetworkStatus) {
			status.Coordinators[0].Release = "v9.1"
			status.Stores[0].SyncMS = 60
			status.Stores[0].DiskLow = true
			for index := range status.Sites {
				status.Sites[index].LastBackupAt = time.Now()
			}
			status.Sites[0].Release = "v8.0"
			status.Sites[1].Budget = client.BudgetLow
			status.Sites[1].RefreshFailed = true
		}
	})
	b.click(`nav a[href="#network"]`)
	b.waitForText("#network", "site-000 release differs", "site-001 budget low, refresh failed", "0 MiB free, slow disk")
	b.waitForText("[data-region=r00] summary .down", "6 of 6 online, 1 needs attention")
	b.waitUntil(`document.querySelector("[data-region=r02] summary .up")`)
	b.checkWidths("network-conditions")
}

func TestErrorOfALinkIsInViewOnAPhone(t *testing.T) {
	_, b := openForm(t, "")
	b.run(chromedp.EmulateViewport(390, 700))
	b.evaluate(`(scrollTo(0, 600), location.hash = "cancer_type=LUAD&stage=VII")`)
	b.waitForText("#link-notice", "VII")
	b.waitUntilInViewport("#link-notice [role=alert]")
	b.waitUntilInViewport("#cancer-type")
	b.checkWidths("link-error")
}

func TestErrorOfALongRecentListIsInView(t *testing.T) {
	c, b := openForm(t, "board")
	b.askList("Label,Dx\n" + strings.Repeat("A,PAAD\n", 12))
	b.waitForText("#board-status", "12 of 12 patients answered")
	b.run(chromedp.EmulateViewport(390, 700))
	b.click(`nav a[href="#recent"]`)
	b.waitUntil(`document.querySelectorAll("#recent tbody tr").length === 12`)
	c.abortedPath.Store(new("/v1/recent-answers"))
	b.click(".recent header button")
	b.waitUntilInViewport("#recent [role=alert]")
	b.waitUntilInViewport(".recent header button")
}
