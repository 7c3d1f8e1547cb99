package web

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// These tests check that every view of a consultation has its labels, notes and incompleteness.

func TestRowThatTheLimitCutsOffIsNoEscalation(t *testing.T) {
	c, b := openForm(t, "board")
	c.failBroadening(&quota.ExceededError{Limit: 150, Period: "day", RetryAfter: 23*time.Hour + 58*time.Minute + time.Second})
	b.askList(rareList + "B,LUAD,EGFR L858R,1\n")
	b.waitForText("#board-status", "1 of 2 patients answered", "incomplete for A,", "daily limit")
	b.waitForText(".board-results tbody tr", "Incomplete", "no answer yet: this account", "in 23 h 59 min")
	b.waitForText(".pack", "Incomplete")
	records := b.exportList()
	if column := slices.Index(records[0], "error"); !strings.HasPrefix(records[1][column], "Incomplete") || records[2][column] != "" {
		t.Errorf("the export is %q, expected an error for A only", records)
	}
	c.openSignedIn(auth.RoleClinician, "query="+records[1][slices.Index(records[0], "query_id")]).waitForText("#answer", "any line of therapy was not asked")
	c.failBroadening(nil)
	b.clickNow("#board-retry")
	b.waitForText("#board-status", "2 of 2 patients answered")
}

func TestShortWaitAtTheLimitHasARetry(t *testing.T) {
	c, b := openForm(t, "board")
	c.update(func() {
		c.beforeSubmit = func(backend.Query) error { return &quota.ExceededError{RetryAfter: time.Minute} }
	})
	b.askList(lungList)
	b.waitForText("#board-status", "Your daily limit is reached")
	c.update(func() { c.beforeSubmit = nil })
	b.clickNow("#board-retry")
	b.waitForText("#board-status", "1 of 1 patient answered")
}

func TestFollowUpOfABroaderQueryKeepsItsLabel(t *testing.T) {
	c, b := openForm(t, "board")
	c.update(func() {
		c.beforeSubmit = func(query backend.Query) error {
			c.scenario.offlineCount = 0
			if strings.Contains(query.ID, ":any_line") {
				c.scenario.offlineCount = 8
			}
			return nil
		}
	})
	b.askList(rareList)
	b.waitForText(".board-results", "Follow-up pending (broader profile)")
	c.completeFollowUps()
	b.waitForText(".board-results", "Follow-up: changed")
	if row := strings.Join(b.exportList()[1], "|"); !strings.Contains(row, "(broader profile: EGFR inhibitor is suggested") || strings.Contains(row, "once the sites are back") {
		t.Errorf("the exported row is %q, expected the follow-up's headline and no advice to ask again", row)
	}
	b.evaluate(`location.hash = document.querySelector(".follow-up a").hash`)
	b.waitForText("#answer", "not this patient's exact profile", "any line of therapy", "EGFR inhibitor is suggested")
	b.waitForText(".criteria", "(LUAD) · EGFR L858R · line 3")

	b.evaluate(`location.hash = "recent"`)
	b.waitForText("#recent tbody tr", "Not this patient's exact profile", "any line of therapy", "EGFR inhibitor is suggested")
	for text, expectedCount := range map[string]int{"RET": 0, "EGFR:L858R": 2, "changed": 1, c.listQueries()[0].ID: 2} {
		b.replaceCell("#recent-search", text)
		b.waitUntil(`document.querySelectorAll("#recent tbody tr").length === %d`, expectedCount)
	}
}

func TestRegimensOfAnAnswerByClassCanBeOpened(t *testing.T) {
	c, b := openRegimenNetwork(t, "cancer_type=LUAD&biomarker=EGFR:L858R")
	c.update(func() {
		c.beforeSubmit = func(query backend.Query) error {
			c.scenario.responders = []int32{15, 5, 4, 3, 6, 7}
			if query.Profile.IsRegimenLevel() {
				c.scenario.responders = nil
			}
			return nil
		}
	})
	b.waitForText(".criteria", "LUAD")
	queryID := c.askAgain(b).ID
	b.waitForText("#answer", "These are drug classes", "Query id "+queryID+":c")
	b.clickNow(".other-level a")
	b.waitUntil(`document.querySelector("#answer footer code").textContent === %q`, queryID)
}

func TestNoInternalNameIsShown(t *testing.T) {
	_, b := openForm(t, "board")
	b.askList("Label,Dx,Findings,Line,Prior therapies\nA,SKCM,BRAF V600E; PD-L1 positive,3,nivolumab; dabrafenib + trametinib\nB,BILIARY_TRACT,,1,palbociclib\n")
	b.waitForText("#board-status", "2 of 2 patients answered")
	const pattern = `/\w+_\w+|CD274/`
	if name := b.evaluate(`[...document.querySelectorAll(".board-results, .pack .answer > :not(footer)")].map((e) => e.textContent).join().match(` + pattern + `)`); name != "null" {
		t.Errorf("the page shows %q", name)
	}
	records := b.exportList()
	for index, column := range records[0] {
		isIdentifier := slices.Contains([]string{"status", "query_id", "link", "follow_up"}, column)
		if cell := records[1][index]; !isIdentifier && (strings.Contains(cell, "_") || strings.Contains(cell, "CD274")) {
			t.Errorf("the column %s has %q", column, cell)
		}
	}
}

func TestNotesOfUnprintedRowsArePrintedAndAxisLabelsDoNotOverlap(t *testing.T) {
	network, replies := definition.DefaultDefinition(), newScenario()
	for index := range 12 {
		network.Therapies = append(network.Therapies, eligibility.Therapy{Name: fmt.Sprint("therapy_", index)})
	}
	replies.responders = slices.Repeat([]int32{5}, len(network.Therapies))
	c := startCoordinator(t, replies, network)
	c.saveAnswer(profile.Profile{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "L858R"}}})
	b := c.openSignedIn(auth.RoleClinician, "query=q1")
	b.waitUntil(`document.querySelector(".row-note.screen-only") &&
		[...document.querySelectorAll(".row-note.screen-only")].every((note) => document.querySelector(".forest .print-only").textContent.includes(note.textContent))`)
	for _, width := range []int64{1024, 1112, 1180, 1360} {
		b.run(chromedp.EmulateViewport(width, 900))
		b.waitUntil(`innerWidth === %d && [...document.querySelectorAll(".axis text")].map((label) => label.getBoundingClientRect()).filter((box) => box.width > 0)
			.every((box, index, boxes) => index === 0 || box.left - boxes[index - 1].right >= 4)`, width)
	}
}

// expireSignInDuringList asks a list of 21 rows, and replaces the token by an expired one while the first rows are in flight.
func (c *testCoordinator) expireSignInDuringList(b *tab) {
	gate := c.holdRequests(consultationsPath)
	b.askList(lungList + strings.Repeat("A,PAAD,\n", 20))
	gate.waitForRequest()
	b.evaluate(fmt.Sprintf(`sessionStorage.setItem("oncopool.token", %q)`, c.issueExpiredToken()))
	gate.releaseRequests()
	b.waitForText(".sign-in [role=alert]", "expired")
}

func TestListKeepsItsRowsWhenTheSignInExpires(t *testing.T) {
	c, b := openForm(t, "board")
	c.expireSignInDuringList(b)
	b.fillInput("#token", c.issueToken(auth.RoleClinician))
	b.waitForText("#board-status", "21 of 21 patients answered")
	queryIDs := map[string]bool{}
	for _, query := range c.listQueries() {
		queryIDs[query.ID] = true
	}
	if len(queryIDs) != 21 {
		t.Errorf("the list has %d query ids, expected 21", len(queryIDs))
	}
}

func TestExportOfABroadenedRowHasTheExactAnswersWarnings(t *testing.T) {
	c, b := openForm(t, "board")
	c.update(func() {
		c.beforeSubmit = func(query backend.Query) error {
			c.scenario = newScenario()
			c.scenario.offlineCount = 0
			if query.Profile.Line != 0 {
				c.scenario.responders = c.scenario.responders[:1] // only the therapy that has failed
			}
			return nil
		}
	})
	b.askList("Label,Dx,Findings,Line,Prior therapies\nA,LUAD,EGFR L858R,2,carboplatin\n")
	b.waitForText("#board-status", "1 of 1 patient answered")
	const caution = "EGFR:L858R has a standard therapy, such as EGFR inhibitor, and this answer has no figures for one."
	b.waitForText(".pack .answer:not(.broader)", caution)
	records := b.exportList()
	cautions := records[1][slices.Index(records[0], "cautions")]
	if _, exactCautions, _ := strings.Cut(cautions, "For the exact profile: "); !strings.Contains(exactCautions, caution) {
		t.Errorf("the column cautions has %q, expected the exact answer's %q", cautions, caution)
	}
}
