package web

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tolvera.example/oncopool/internal/identity/auth"
)

func TestNegativeMarkersAreReadAsNegative(t *testing.T) {
	c, b := openForm(t, "board")
	b.readListText("Patient;Diagnosis;Positive markers;Negative markers;Stage;Line\nA;LUAD;;EGFR;IV;1")
	b.confirmRolesAndAsk()
	b.waitForText("#board-status", "1 of 1 patient answered")
	c.expectSubmittedProfiles("LUAD|EGFR:negative|IV|1 [] []")
}

const unreadHeadingsList = "Full name,Age,Dx,Molecular results,Ruled out,Genes tested\nA,61,LUAD,KRAS G12C,EGFR,ALK"

func TestUnreadHeadingNeedsOneChoiceByKeyboard(t *testing.T) {
	c, b := openForm(t, "board")
	b.readListText(unreadHeadingsList)
	b.click("#board-confirm")
	b.waitForText("#board-error", `"Ruled out" has no role`)
	b.checkWidths("board-choices")
	b.evaluate(`document.querySelector("#column-role-3").focus()`)
	for _, selector := range []string{"[data-role=negative]", "tr:last-child [data-role=ignore]", "#board-confirm"} {
		b.pressTabUntil(selector)
		b.typeKeys(kb.Enter)
	}
	b.waitForText(".board-editor .criteria", "EGFR negative · KRAS G12C")

	b = c.openSignedIn(auth.RoleClinician, "board")
	b.askList(unreadHeadingsList)
	b.waitForText("#board-status", "1 of 1 patient answered")
	c.expectSubmittedProfiles("LUAD|EGFR:negative;KRAS:G12C|| [] []")
}

func TestGuessThatTheEarlierReleaseSavedIsNotApplied(t *testing.T) {
	c, b := openForm(t, "board")
	b.readListText(unreadHeadingsList)
	b.selectRole(4, "findings")
	b.selectRole(5, "findings")
	b.click("#board-confirm")
	b.waitForText("#board-status", "1 patient")
	b.evaluate(`Object.entries(localStorage).forEach(([key, value]) =>
		localStorage.setItem(key, JSON.stringify({ ...JSON.parse(value), version: undefined })))`)

	b = c.openSignedIn(auth.RoleClinician, "board")
	b.readListText(unreadHeadingsList)
	b.waitForValue("#column-role-3", "findings")
	b.waitForValue("#column-role-4", "")
	b.selectRole(4, "negative")
	b.selectRole(5, "ignore")
	b.click("#board-confirm")
	b.waitForText(".board-editor .criteria", "EGFR negative")
}

func TestTestWithoutAResultStaysMarkedUntilItHasOne(t *testing.T) {
	const cell = `[aria-label="Findings"]`
	c, b := openForm(t, "board")
	b.readListText("Label,Dx,Biomarker,Result,ALK\nA,LUAD,EGFR,,n/a\nB,LUAD,KRAS,G12C,negative")
	b.click("#board-confirm")
	b.waitForText(".board-editor", `"EGFR" has no result`, "Replace each [?]")
	b.checkWidths("board-doubt")
	b.click(cell)
	b.typeKeys(kb.End, " ", kb.Home, "TP53 R273H; ")
	b.waitForValue(cell, "TP53 R273H; EGFR [?] ")
	b.run(chromedp.Reload())
	b.waitForText("#board-status", "Not understood: 1 of 2")
	b.waitForText(".board-editor tbody tr", `"EGFR" has no result`, `No result: "ALK" (n/a)`)
	b.click("#board-ask")
	b.waitForText("#board-status", "1 of 2 patients answered")
	c.expectNoRequestWith(`"gene":"EGFR"`)

	b.click("#board-edit")
	b.replaceCell(cell, "EGFR negative")
	b.waitForText(".board-editor .criteria", "EGFR negative")
}
