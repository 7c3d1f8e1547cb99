package site

import (
	"errors"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tolvera.example/oncopool/internal/testbed/require"
)

// expectNoConfirmation waits for an alert with alertText, and fails if the page also has a green notice.
func (b *officerTab) expectNoConfirmation(alertText string) {
	b.t.Helper()
	b.waitForText("[role=alert]", alertText)
	if require.Value(chromedp.Run(b.ctx, chromedp.Evaluate[bool](`document.querySelector(".success") !== null`))) {
		b.t.Errorf("the page confirms an action beside the alert %q", alertText)
	}
}

// checkWidths fails if the page overflows a phone or a desktop.
func (b *officerTab) checkWidths(name string) {
	b.t.Helper()
	for label, width := range map[string]int64{"phone": 390, "desktop": 1200} {
		b.run(chromedp.EmulateViewport(width, 800))
		b.saveScreenshot(name + "-" + label)
		pageWidth := require.Value(chromedp.Run(b.ctx, chromedp.Evaluate[int64](`document.documentElement.scrollWidth`)))
		if pageWidth > width {
			b.t.Errorf("%s is %d pixels wide in a window of %d", name, pageWidth, width)
		}
	}
}

func TestPageConfirmsNoActionThatAffectedNobody(t *testing.T) {
	n := newPageNetwork(t)
	n.importCases(formatCases(40) + "P12,IDC,IV,1,taxane,PR,\nP13,IDC,IV,1,taxane,PR,\n")
	n.startSite()
	n.awaitReply(n.startRequest(testRequest{profileKey: getGroupKey(0), requester: "north/ada@north.example"}))
	b := n.openOfficerTab()
	withdraw := func(patientIDs string) {
		b.typeText("patient_ids", patientIDs)
		b.click("[name=allow_unknown]", "[name=confirm_permanent]", `[action="/withdraw"] button`)
	}

	withdraw("P0012")
	b.expectNoConfirmation("leading zeros")
	withdraw("12")
	b.expectNoConfirmation("No patient was withdrawn")
	b.checkWidths("officer-nobody-withdrawn")
	withdraw("P12" + kb.Enter + "13")
	b.expectNoConfirmation("Only 1 of 2 ids withdrew a patient")
	withdraw("P13")
	b.waitForText(".success", "The patients are withdrawn")

	b.typeText("requester", "Ada@north.example"+kb.Enter)
	b.expectNoConfirmation("This denies nobody")
	b.waitForText("main", "read as a hospital", "Similar: north/ada@north.example")
	b.checkWidths("officer-nobody-denied")
	b.typeText("requester", "north/ada@north.example"+kb.Enter)
	b.waitForText(".success", "refuses every query of north/ada@north.example")
	b.click(`[action="/allow"] button`)
	b.waitForText(".success", "has ended")
	b.click(`nav [href="/summary"]`)
	b.waitForText("#requesters", "north/ada@north.example")
	b.checkWidths("officer-summary")
}

func TestCatalogSearchFindsAGeneByEachOfItsNames(t *testing.T) {
	n := newPageNetwork(t)
	cases := formatCases(6)
	for _, patientID := range []string{"a", "b", "c", "d"} {
		cases += patientID + ",IDC,IV,1,taxane,PR,ERBB2:positive;CD274:high\n"
	}
	n.importCases(cases)
	n.startSite()
	b := n.openOfficerTab()
	for search, expected := range map[string]string{
		"HER2": "HER2 positive", "her-2 positive": "HER2 positive", "ERBB2:positive": "HER2 positive",
		"PD-L1": "PD-L1 high", "pdl1": "PD-L1 high", "CD274": "PD-L1 high",
	} {
		b.run(chromedp.Navigate(n.url + "/catalog"))
		b.typeText("search", search+kb.Enter)
		b.waitForText("#entries details[open]", expected)
	}
}

func TestPageShowsAnOutageOfTheStore(t *testing.T) {
	n := newPageNetwork(t)
	n.importCases(formatCases(6))
	n.startSite()
	b := n.openOfficerTab()
	b.waitForText("#participation", "Answering queries")
	n.store.SetFailure(errors.New("no quorum"))
	b.run(chromedp.Reload())
	b.waitForText("#participation", "the network's store does not respond", "Pause the site")
	b.checkWidths("officer-store-outage")
	n.store.SetFailure(nil)
	b.run(chromedp.Reload())
	b.waitForText("#participation", "Answering queries")
}

func TestUnconfirmedPauseCanBeRepeated(t *testing.T) {
	n := newPageNetwork(t)
	n.importCases(formatCases(6))
	s := n.startSite()
	b := n.openOfficerTab()
	s.setBlocked(true, "c0", "c1", "c2", "c3")
	b.click(`[action="/pause"] button`)
	b.expectNoConfirmation("repeat the command")
	b.waitForText("#participation", "Paused", "Repeat the pause")
	b.checkWidths("officer-pending-pause")
	s.setBlocked(false, "c0", "c1", "c2", "c3")
	b.click(`[action="/pause"] button`)
	b.waitForText(".success", "The site is paused")
}
