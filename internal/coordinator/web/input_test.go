package web

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/definition"
)

// These tests check that no response, focus change, reload or link changes, commits or discards the user's input.

const (
	consultationsPath = "/v1/consultations"
	definitionPath    = "/v1/definition"
)

func (b *tab) typeInto(selector, text string) {
	b.t.Helper()
	b.click(selector)
	b.typeKeys(text)
}

func (b *tab) waitForValue(selector, value string) {
	b.t.Helper()
	b.waitUntil(`document.querySelector(%s)?.value === %s`, quoteScript(selector), quoteScript(value))
}

// openLungForm returns a form with the cancer type LUAD and the focus in the findings.
func openLungForm(t *testing.T) (*testCoordinator, *tab) {
	c, b := openForm(t, "cancer_type=LUAD")
	b.waitForText(".criteria", "LUAD")
	b.click("#finding")
	return c, b
}

// startPendingQuery submits LUAD, whose answer waits for gate.
func startPendingQuery(t *testing.T) (b *tab, gate *requestGate) {
	c, b := openForm(t, "")
	b.fillInput("#cancer-type", "LUAD")
	b.waitForText(".criteria", "LUAD")
	gate = c.holdRequests(consultationsPath)
	b.click("#submit")
	gate.waitForRequest()
	return b, gate
}

func TestCorrectionKeepsItsHeading(t *testing.T) {
	c, b := openLungForm(t)
	b.pasteText("KRAS G12C\nTP53 R273H\nNot detected:\nEGRF L858R\nBRFA V600E")
	b.waitForText("#finding-error", "EGRF", "BRFA")
	b.click(`[aria-label="Remove TP53 R273H"]`)
	b.waitUntil(`document.querySelectorAll("#finding-items .invalid").length === 2`)
	b.waitForRoundTrips()
	b.click("#finding-error button")
	b.waitForText("#finding-items", "EGFR L858R Not used")
	b.click(`[aria-label="Edit BRFA V600E"]`)
	b.typeKeys(kb.Home, kb.Delete, kb.Delete, kb.Delete, kb.Delete, "BRAF", kb.Enter)
	b.waitForText("#finding-items", "BRAF V600E Not used")
	b.waitForText(".criteria", "KRAS G12C")
	b.submitForm()
	c.expectSubmittedProfiles("LUAD|KRAS:G12C|| [] []")
}

func TestCorrectionKeepsTheRestOfTheCancerType(t *testing.T) {
	_, b := openForm(t, "")
	for text, expected := range map[string]string{
		"stage IV lung adenocarcnoma": "(LUAD) · stage IV", "HER2+ breast cancr": "HER2 positive", "triple negative breast cancr": "negative", "small cell lung cancr": "(SCLC)",
	} {
		b.click(".profile-form .actions button:last-child")
		b.waitForText("#interpretation", "Enter a cancer type")
		b.typeKeys(text, kb.Enter)
		b.waitForText("#cancer-type-error", "Did you mean")
		b.click("#cancer-type-error button")
		b.waitForText(".criteria", expected)
	}
}

func TestLinkReplacesUnsentProfileWhichCanBeRestored(t *testing.T) {
	c, b := openForm(t, "")
	b.fillInput("#cancer-type", "SKCM")
	b.fillInput("#finding", "BRAF V600E")
	b.waitForText(".criteria", "BRAF V600E")
	b.typeInto("#prior-therapy", "dabrafenib")
	b.evaluate(`location.hash = "cancer_type=LUAD&biomarker=EGFR:L858R&stage=IV"`)
	b.waitForText(".criteria", "(LUAD) · EGFR L858R · stage IV")
	b.run(chromedp.Reload())
	b.waitForText(".criteria", "(LUAD) · EGFR L858R · stage IV")
	b.submitForm()
	c.expectSubmittedProfiles("LUAD|EGFR:L858R|IV| [] []")
	b.click("#unsent button")
	b.waitForText(".criteria", "(SKCM) · BRAF V600E")
	b.waitForValue("#prior-therapy", "dabrafenib")
}

func TestLateLinkKeepsTypedText(t *testing.T) {
	c := startCoordinator(t, newScenario(), definition.DefaultDefinition())
	gate := c.holdRequests(definitionPath)
	b := c.openSignedIn(auth.RoleClinician, "cancer_type=LUAD")
	gate.waitForRequest()
	b.typeInto("#cancer-type", "PAAD")
	gate.releaseRequests()
	b.waitForText("#link-notice [role=alert]", "was not loaded")
	b.waitUntil(`document.querySelector("#cancer-type").value === "PAAD" && location.hash === ""`)
}

func TestArrivingAnswerAndViewChangeLeaveTextUncommitted(t *testing.T) {
	b, gate := startPendingQuery(t)
	b.click(".profile-form .actions button:last-child")
	b.waitForText("#interpretation", "Enter a cancer type")
	b.typeInto("#finding", "KRAS G12C")
	gate.releaseRequests()
	b.waitForText("#answer", "LUAD")
	b.typeKeys(" not")
	b.evaluate(`location.hash = "recent"`)
	b.waitForText("#recent", "LUAD")
	b.evaluate("history.back()")
	b.waitForValue("#finding", "KRAS G12C not")
	b.waitUntil(`!document.querySelector("#finding-items li")`)
}

func TestReloadKeepsTheNextPatient(t *testing.T) {
	b, gate := startPendingQuery(t)
	b.click(".profile-form .actions button:last-child")
	b.waitForText("#interpretation", "Enter a cancer type")
	b.fillInput("#cancer-type", "PAAD")
	b.run(chromedp.Reload())
	gate.releaseRequests()
	b.waitForText("#answer", "LUAD")
	b.waitForText("#stale-notice:not([hidden])", "earlier profile")
	b.waitForValue("#cancer-type", "PAAD")
}

func TestTabAndControlEnterAcceptTheHighlightedOption(t *testing.T) {
	c, b := openForm(t, "")
	b.typeInto("#cancer-type", "lung adenoc")
	b.waitForOption("LUAD")
	b.typeKeys(kb.ArrowDown, kb.Tab, "EGF")
	b.waitForValue("#cancer-type", "LUAD")
	b.waitUntil(`!document.querySelector("[aria-busy]") && document.querySelector("#finding-options").innerText.includes("EGFR")`)
	b.waitUntil(`document.querySelector("#finding-options [aria-selected=true] strong")?.innerText === "EGFR" || void document.activeElement.dispatchEvent(new KeyboardEvent("keydown", { key: "ArrowDown" }))`)
	b.pressControlEnter()
	b.waitForText("#answer", "LUAD")
	c.expectSubmittedProfiles("LUAD|EGFR|| [] []")
}

func TestDriversAreMatchedFirstAfterASavedAnswer(t *testing.T) {
	c, b := openForm(t, "")
	c.saveAnswer(newLungProfile())
	b.evaluate(`location.hash = "query=q1"`)
	b.waitForText(".criteria", "EGFR L858R")
	b.click("#finding")
	b.pasteText("ALK negative\nMET exon 14 skipping")
	b.waitForText(".criteria", "EGFR L858R · MET")
	b.run(chromedp.Navigate(c.url + "/#cancer_type=LUAD&biomarker=KRAS:G12C"))
	b.click(`[aria-label="Remove KRAS G12C"]`)
	b.pasteText("ALK negative\nTP53 R273H\nRET fusion")
	b.waitForText(".criteria", "RET fusion · TP53 R273H")
}

func TestFirstTapAfterTypingReachesItsControl(t *testing.T) {
	_, b := openLungForm(t)
	b.run(chromedp.EmulateViewport(390, 1400, chromedp.EmulateTouch), chromedp.Tap(chromedp.CSS("#prior-therapy")))
	b.typeKeys("carboplatin", kb.Escape)
	b.waitUntil(`!document.querySelector("[aria-busy]")`)
	// A real tap's mouse events follow its release by some milliseconds, in which timers run. Here the browser's own are suppressed.
	b.evaluate(`addEventListener("touchend", (event) => event.preventDefault(), { once: true })`)
	b.run(chromedp.Tap(chromedp.CSS("[value=alive_12m]")))
	b.waitForRoundTrips()
	x, y := b.findCenter("[value=alive_12m]")
	b.evaluate(`addEventListener("pointerdown", (event) => event.stopPropagation(), { capture: true, once: true })`) // they have no pointer event
	b.run(chromedp.MouseClickXY(x, y))
	b.waitForText("#interpretation", "Platinum", "Alive")
	b.run(chromedp.EmulateViewport(320, 900, chromedp.EmulateTouch))
	b.waitUntil(`innerWidth === 320 && [...document.querySelectorAll(".choices label")].every((e) => e.scrollHeight <= e.clientHeight && e.scrollWidth <= e.clientWidth)`)
}

func TestPasteDuringAnOutageIsReadAgain(t *testing.T) {
	for name, retry := range map[string]func(*tab){
		"button": func(b *tab) { b.click("#interpretation button"); b.waitForText(".criteria", "KRAS") },
		"reload": func(b *tab) { b.run(chromedp.Reload()); b.waitForText(".criteria", "KRAS") },
		"submit": func(*tab) {},
	} {
		t.Run(name, func(t *testing.T) {
			c, b := openForm(t, "")
			b.fillInput("#cancer-type", "LUAD")
			c.abortedPath.Store(new(definitionPath))
			b.run(chromedp.Reload())
			b.click("#finding")
			b.pasteText("KRAS G12C\nEGFR negative\nALK negative")
			b.waitForText("#interpretation", "cannot be reached")
			b.waitForRoundTrips()
			c.abortedPath.Store(nil)
			retry(b)
			b.submitForm()
			c.expectSubmittedProfiles("LUAD|EGFR:negative;KRAS:G12C|| [ALK:negative] []")
		})
	}
}

func TestInterruptedSubmissionAsksNothingAndSaysSo(t *testing.T) {
	c, b := openLungForm(t)
	gate := c.holdRequests(definitionPath)
	b.typeKeys("EGFR L858R")
	b.pressControlEnter()
	gate.waitForRequest()
	b.click("nav a")
	b.fillInput("#cancer-type", "PAAD")
	gate.releaseRequests()
	b.waitForText("#canceled-notice:not([hidden])", "Nothing was asked")
	b.waitForText("#unsent", "LUAD, EGFR L858R")
	b.waitForRoundTrips()
	c.expectSubmittedProfiles()
}

func TestNextStepAndNewQueryKeepAnUnsentProfile(t *testing.T) {
	c, b := openLungForm(t)
	c.update(func() { c.scenario.offlineCount = 12 })
	b.submitForm()
	b.fillInput("#finding", "KRAS G12C")
	b.waitForText(".criteria", "KRAS G12C")
	b.click(".next-steps button")
	b.waitUntil(`document.querySelector("#answer")?.innerText.includes(%q) === false`, c.listQueries()[0].ID)
	b.waitForText("#finding-items", "KRAS G12C")
	c.expectSubmittedProfiles("LUAD||| [] []", "LUAD||| [] []")
	b.click(`nav a[href="#recent"]`)
	b.waitForText("#recent", "LUAD")
	b.click("nav a")
	b.waitForText("#unsent", "LUAD, KRAS G12C")
	b.click("#unsent button:last-child")
	b.waitUntil(`!document.querySelector("#unsent button")`)
}

func TestIntroductionEmptiesTheFormWhileAnAnswerLoads(t *testing.T) {
	b, _ := startPendingQuery(t)
	b.evaluate(`location.hash = ""`)
	b.waitForValue("#cancer-type", "")
}
