package web

import (
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	rareLink = "cancer_type=LUAD&biomarker=EGFR:L858R&stage=IV&line=3"
	rareList = "Label,Cancer type,Findings,Line\nA,LUAD,EGFR L858R,3\n"
)

// askRareProfile returns the id of a consultation that is broadened to any line.
func askRareProfile(t *testing.T) (*testCoordinator, *tab, string) {
	c, b := openForm(t, rareLink)
	c.update(func() { c.scenario.offlineCount = 0 })
	b.waitForText(".criteria", "LUAD")
	b.submitForm()
	return c, b, c.listQueries()[0].ID
}

// failBroadening makes the step any_line fail with err.
func (c *testCoordinator) failBroadening(err error) {
	c.update(func() {
		c.scenario.offlineCount, c.beforeSubmit = 0, func(query backend.Query) error {
			if !strings.HasSuffix(query.ID, ":any_line") {
				return nil
			}
			return err
		}
	})
}

func TestIncompleteConsultationIsShownAndContinued(t *testing.T) {
	for route, selector := range map[string]string{rareLink: "#answer", "board": ".board-results"} {
		c, b := openForm(t, route)
		gate := c.holdRequests(consultationsPath)
		c.failBroadening(backend.ErrUnavailable)
		if route == "board" {
			b.askList(rareList)
		} else {
			b.waitForText(".criteria", "LUAD")
			b.click("#submit")
		}
		gate.waitForRequest()
		repetitionGate := c.holdRequests(consultationsPath)
		close(gate.released)
		b.waitForText(selector, "Insufficient evidence", "Still asking")
		c.failBroadening(nil)
		repetitionGate.releaseRequests()
		b.waitUntil(`/EGFR inhibitor is suggested/.test(document.body.innerText) && !/Still asking|no answer yet/.test(document.body.innerText)`)
	}
}

func TestContinuationIsBounded(t *testing.T) {
	c, b := openForm(t, "board")
	c.failBroadening(backend.ErrUnavailable)
	b.askList(rareList)
	b.waitForText("#board-retry", "Ask again")
	b.click(".board-results a")
	b.waitForText("#answer", "any line of therapy has no answer yet") // the row's note, which a read of the saved parts lacks
}

func TestBroaderAnswerKeepsItsLabelUnderItsOwnLink(t *testing.T) {
	c, b, queryID := askRareProfile(t)
	for _, suffix := range []string{":any_line", ":any_line:alive_12m"} {
		b = c.openSignedIn(auth.RoleClinician, "query="+queryID+suffix)
		b.waitForText("#answer .relaxed", "not this patient's exact profile", "instead of Lung Adenocarcinoma, any line of therapy")
		b.waitForText(".criteria", "(LUAD) · EGFR L858R · stage IV · line 3")
	}
	b.click(".relaxed a")
	b.waitForText("#broader-answer", "is suggested")
}

func TestAuditCardVerifiesTheAnswerAboveIt(t *testing.T) {
	c, _, queryID := askRareProfile(t)
	c.update(func() {
		record := c.records[queryID+":any_line"]
		record.AnswerJSON() // the rendered answer is cached, so the change affects only the packets
		record.Inputs.Sites[1].Packet.Responders[0]++
	})
	b := c.openSignedIn(auth.RoleAuditor, "query="+queryID)
	for answerID, expected := range map[string]string{"#broader-answer": "Verification failed", "#answer": "Verified."} {
		b.click(answerID + " + .audit .primary")
		b.waitForText(answerID+" + .audit", expected)
	}
}

func TestFurtherEndpointKeepsItsWarning(t *testing.T) {
	c, b := openForm(t, "cancer_type=LUAD&biomarker=EGFR:L858R")
	c.update(func() {
		c.beforeSubmit = func(query backend.Query) error {
			c.scenario.isLastTherapyAtOneSite = query.Profile.Endpoint == profile.EndpointAlive
			return nil
		}
	})
	b.waitForText(".criteria", "LUAD")
	b.submitForm()
	b.waitForText(".endpoints tbody td:last-child .preview-warning:last-child", "EGFR inhibitor")
}

func TestPackRepeatsTheLabelOnEachPage(t *testing.T) {
	c, b := openForm(t, "board")
	c.update(func() { c.scenario.offlineCount = 0 })
	b.askList(rareList)
	b.waitForText("#board-status", "1 of 1 patient answered")
	// A PDF compresses its text, but not the target of a link.
	b.evaluate(`document.querySelectorAll(".patient-label").forEach((label) => label.append(Object.assign(document.createElement("a"), { href: "/label-marker", textContent: "x" })))`)
	b.evaluate(`document.querySelector(".pack .answer footer").style.height = "150vh"`)
	document := string(require.Value(chromedp.Run(b.ctx, chromedp.PrintToPDF(chromedp.PDFPaper(chromedp.PaperA4)))))
	pageCount, labelCount := len(regexp.MustCompile(`/Type\s*/Page\b`).FindAllString(document, -1)), len(regexp.MustCompile(`/URI\s*\([^)]*/label-marker`).FindAllString(document, -1))
	if pageCount < 3 || labelCount < pageCount-1 {
		t.Errorf("the PDF has %d labels on %d pages, expected one on each page after the table", labelCount, pageCount)
	}
}

func TestNetworkViewRefreshesWithAnOpenRegion(t *testing.T) {
	c, b := openForm(t, "")
	b.evaluate(`(window.setInterval = (callback) => (window.refresh = callback), location.hash = "network")`)
	b.waitForText("#network", "Sites online 23 of 24", "Coordinators reachable 1 of 2")
	b.click(".region summary")
	c.update(func() { c.scenario.offlineCount = 0 })
	b.evaluate(`(Object.defineProperty(document, "hidden", { value: false }), refresh())`)
	b.waitForText("#network", "Sites online 24 of 24")
	b.waitUntil(`document.activeElement.matches(".region[open] summary") && document.querySelectorAll(".region[open]").length === 1`)
}

func TestNetworkViewIsNeverBlank(t *testing.T) {
	c, b := openForm(t, "")
	gate := c.holdRequests("/v1/status")
	b.click(`nav a[href="#network"]`)
	b.waitForText("#network", "Loading")
	gate.releaseRequests()
	b.waitForText("#network", "Store nodes")
	c.abortedPath.Store(new("/v1/status"))
	b.click(".network header button")
	b.waitForText(".network", "cannot be reached", "Store nodes")
}
