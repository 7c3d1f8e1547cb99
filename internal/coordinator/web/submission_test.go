package web

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/testbed/require"
)

// These tests check that the page submits the profile that the user entered, once.

func openForm(t *testing.T, route string) (*testCoordinator, *tab) {
	c := startCoordinator(t, newScenario(), definition.DefaultDefinition())
	return c, c.openSignedIn(auth.RoleClinician, route)
}

func (b *tab) submitForm() {
	b.t.Helper()
	b.click("#submit")
	b.waitUntil(`document.querySelector("#answer")`)
}

func (b *tab) findCenter(selector string) (x, y float64) {
	b.t.Helper()
	_, err := fmt.Sscanf(b.evaluate(fmt.Sprintf(`((e) => (e.scrollIntoView({ block: "center" }), ((r) => [r.x + r.width / 2, r.y + r.height / 2])(e.getBoundingClientRect())))(document.querySelector(%s))`,
		quoteScript(selector))), "%f,%f", &x, &y)
	require.NoError(b.t, err)
	return x, y
}

func TestGeneListSharesItsResult(t *testing.T) {
	c, b := openForm(t, "cancer_type=LUAD")
	b.waitForText(".criteria", "LUAD")
	b.fillInput("#finding", "EGFR, ALK, ROS1: negative; BRCA2 N372H (benign)")
	b.waitForText("#finding-items", "ROS1 negative", "Not used: benign")
	b.waitForText(".criteria", "ALK negative · EGFR negative")
	b.submitForm()
	c.expectSubmittedProfiles("LUAD|ALK:negative;EGFR:negative|| [ROS1:negative] []")
}

func TestTabPreviewsFindingsWithTheDriverMatched(t *testing.T) {
	c, b := openForm(t, "")
	b.click("#finding")
	b.typeKeys("RB1 loss, ARID1A Q456*, TP53 R273H, MSS, TMB-low, ALK positive", kb.Tab)
	b.waitForText(".criteria", "ALK fusion · TP53 R273H")
	b.click("#prior-therapy")
	b.typeKeys("carboplatin + Alimta", kb.Tab)
	b.waitForText("#interpretation", "Pemetrexed, Platinum")
	b.click("label:has([value=alive_12m])")
	b.waitForText("#interpretation", "Alive")
	b.submitForm()
	c.expectSubmittedProfiles("|ALK:fusion;TP53:R273H|||alive_12m [ARID1A:Q456* MSI:stable RB1:loss TMB:low] [pemetrexed platinum]")
}

func TestNewQueryEmptiesTheForm(t *testing.T) {
	c, b := openForm(t, "cancer_type=IDC&biomarker=HER2+&stage=IV&line=2&prior_therapy=taxane&endpoint=alive_12m")
	b.waitForText("#interpretation", "HER2 positive", "Alive")
	b.click("nav a")
	b.waitForText("#interpretation", "Enter a cancer type")

	// After an error the location does not change, so the link's click handler must empty the form.
	b.fillInput("#finding", "KRAS G12C; EGRF")
	b.waitForText("#finding-error", "EGRF")
	b.click("nav a")
	b.waitForText("#interpretation", "Enter a cancer type")
	b.fillInput("#cancer-type", "PAAD")
	b.waitForText(".criteria", "PAAD")
	b.submitForm()
	c.expectSubmittedProfiles("PAAD||| [] []")
}

func TestLinkWithAnUnknownTermKeepsItsOtherFields(t *testing.T) {
	_, b := openForm(t, "cancer_type=breast+cancer&biomarker=HER2+&context=EGRF:L858R&context=ER+PR-&stage=IVB&line=2L")
	b.waitForText("#finding-error button", "EGFR")
	b.click("#finding-error button")
	b.waitForText("#interpretation", "(BREAST) · HER2 positive · stage IV · line 2", "EGFR L858R, ER positive, PR negative")
}

func TestDoubleClickSubmitsOnce(t *testing.T) {
	c, b := openForm(t, "cancer_type=LUAD")
	b.waitForText(".criteria", "LUAD")
	b.submitForm()
	x, y := b.findCenter("#submit")
	b.run(chromedp.MouseClickXY(x, y, chromedp.ClickCount(2)))
	b.fillInput("#finding", "KRAS")
	b.waitForText("#interpretation", "KRAS")
	c.expectSubmittedProfiles("LUAD||| [] []")
}

func TestErrorDoesNotMoveAControlDuringAClick(t *testing.T) {
	_, b := openForm(t, "")
	b.click("#cancer-type")
	b.typeKeys("LAUD", kb.Escape)
	b.waitForText("#interpretation", "Choose a cancer type")
	x, y := b.findCenter("label:has([name=stage][value=IV])")
	b.run(chromedp.MouseEvent("mousePressed", x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	b.waitForRoundTrips() // the error arrives while the button is down
	b.run(chromedp.MouseEvent("mouseReleased", x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	b.waitForText("#cancer-type-error", "LUAD")
	b.waitUntil(`document.querySelector("[name=stage]:checked").value === "IV"`)
}
