package web

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (c *testCoordinator) expectSubmittedProfiles(expected ...string) {
	c.t.Helper()
	var actual []string
	for _, query := range c.listQueries() {
		actual = append(actual, fmt.Sprint(query.Profile.Key(), " ", query.Profile.Context, query.Profile.PriorTherapies))
	}
	if fmt.Sprintf("%q", actual) != fmt.Sprintf("%q", expected) {
		c.t.Errorf("submitted profiles are %q, expected %q", actual, expected)
	}
}

func TestWholeReportByKeyboardOnly(t *testing.T) {
	c := startCoordinator(t, newScenario(), definition.DefaultDefinition())
	b := openTab(t, c.url)
	b.waitForText("h1", "Sign in")
	b.pressTabUntil("#token")
	b.typeKeys(c.issueToken(auth.RoleClinician), kb.Enter)
	b.waitUntil(`document.activeElement.id === "cancer-type"`)

	b.typeKeys("lung adenoc")
	b.waitForOption("LUAD")
	b.typeKeys(kb.Escape)
	b.waitUntil(`document.activeElement.ariaExpanded === "false" && document.activeElement.value === "lung adenoc"`)
	b.typeKeys(kb.ArrowDown)
	b.waitForOption("LUAD")
	b.typeKeys(kb.ArrowDown)
	b.waitUntil(`document.activeElement.ariaActiveDescendantElement?.ariaSelected === "true"`)
	b.saveScreenshot("completion")
	b.typeKeys(kb.Enter, kb.Tab, "egf")
	b.waitForOption("EGFR")
	b.typeKeys(kb.ArrowDown, kb.Enter, "exon19")
	b.waitForOption("EGFR exon19del")
	b.typeKeys(kb.ArrowDown, kb.Enter, "TP53 p.Arg273His", kb.Enter, "EGFR:p.(Thr790Met), HER2 amplification; MSS, ALK EML4::ALK", kb.Enter)
	b.waitForText(".criteria", "Lung Adenocarcinoma (LUAD) · EGFR T790M · EGFR exon19del")

	b.pressTabUntil("#finding-items li:nth-child(2) input")
	b.typeKeys(" ")
	b.waitForText("#finding-error", "at most 2 are matched")
	b.typeKeys(" ")
	b.pressTabUntil("[name=stage]")
	b.typeKeys(kb.ArrowRight, kb.ArrowRight, kb.ArrowRight, kb.ArrowRight, kb.Tab, kb.ArrowRight, kb.ArrowRight, kb.Tab, "osim")
	b.waitForOption("osimertinib")
	b.typeKeys(kb.ArrowDown, kb.Enter)
	b.waitForText("#interpretation", "EGFR T790M · EGFR exon19del · stage IV · line 2", "ALK EML4::ALK, HER2 amp, MSI stable, TP53 R273H", "Prior therapies: EGFR inhibitor")
	c.expectSubmittedProfiles()

	b.pressTabUntil("#submit")
	b.typeKeys(kb.Enter)
	b.waitForText(".unranked", "EGFR inhibitor", "It has already failed")
	b.waitForText(".caveats", "HER2 therapy targets HER2, which is only in the context")
	b.waitUntil(`document.activeElement.matches("#answer h1")`)
	c.expectSubmittedProfiles("LUAD|EGFR:T790M;EGFR:exon19del|IV|2 [ALK:EML4::ALK ERBB2:amp MSI:stable TP53:R273H] [egfr_inhibitor osimertinib]")
	b.saveScreenshot("report")

	b.run(chromedp.Reload())
	b.waitForText("#answer", c.listQueries()[0].ID)
	b.waitForText("#finding-items", "EGFR T790M", "TP53 R273H")
	b.pressTabUntil(".remove")
	b.typeKeys(kb.Enter)
	b.waitForText("#stale-notice:not([hidden])", "earlier profile")
}

func TestUnknownTermsBlockSubmissionAndOfferSuggestions(t *testing.T) {
	// EML4::ALK implies the corrected ALK fusion, which is then omitted.
	for fusion, expectedContext := range map[string]string{"EML4-ALK": "ALK:EML4::ALK", "CD74-ROS1": "ALK:fusion ROS1:CD74::ROS1"} {
		t.Run(fusion, func(t *testing.T) { checkUnknownTerms(t, fusion, expectedContext) })
	}
}

func checkUnknownTerms(t *testing.T, fusion, expectedContext string) {
	c := startCoordinator(t, newScenario(), definition.DefaultDefinition())
	b := c.openSignedIn(auth.RoleClinician, "")
	b.click("#submit")
	b.waitForText("#cancer-type-error", "at least one biomarker is required")
	b.typeKeys("LUADD")
	b.waitForText("#interpretation", "Choose a cancer type")
	b.typeKeys(kb.Tab)
	b.waitForText("#cancer-type-error button", "LUAD")
	b.click("#cancer-type-error button")
	b.waitForText(".criteria", "(LUAD)")

	// The submission includes text that was typed but not added.
	b.click("#finding")
	b.typeKeys("EGRF L858R")
	b.pressControlEnter()
	b.waitForText("#finding-error", `Unknown gene "EGRF"`)
	c.expectSubmittedProfiles()
	b.click("#finding-error button")
	b.waitForText(".criteria", "EGFR L858R")

	b.pasteText("KRAS G12C\r\n\r\nTMB-H\nkras g12c\n" + fusion + " fusion\nRET-ALK fusion\n")
	b.waitForText("#finding-items .invalid", "RET-ALK fusion")
	b.saveScreenshot("suggestions")
	b.click("#finding-error .suggestions button:last-child")
	b.waitForText("#interpretation", "TMB high")
	b.click("#submit")
	b.waitForText("#answer", "is suggested")
	c.expectSubmittedProfiles("LUAD|EGFR:L858R;KRAS:G12C|| [" + expectedContext + " TMB:high] []")
}

func TestLinkFillsFormWithoutSubmitting(t *testing.T) {
	c := startCoordinator(t, newScenario(), definition.DefaultDefinition())
	b := c.openSignedIn(auth.RoleClinician, "cancer_type=&biomarker=HER2%3Aamp&context=MSS&context=ALK%3AEML4%3A%3AALK&stage=IVB&line=2L&prior_therapy=taxane")
	b.waitForText("#interpretation", "Any cancer type · HER2 amp · stage IV · line 2", "ALK EML4::ALK, MSI stable", "Taxane")
	b.evaluate(`location.hash = "cancer_type=SKCM&stage=VII"`)
	b.waitForText("#link-notice [role=alert]", "check every field", "VII")
	c.expectSubmittedProfiles()
}

func TestLinkParametersAreReadOrNamed(t *testing.T) {
	c, b := openForm(t, "cancer_type=NSCLC&context_cancer_type=LUAD&biomarkers=EGFR:L858R&prior_therapies=osimertinib,carboplatin&qualifier=brain+metastases&mutation=T790M&line=1&line=2")
	b.waitForText("#link-notice [role=alert]", "not read: mutation=T790M, line=2")
	b.waitForText(".criteria", "EGFR L858R")
	b.submitForm()
	c.expectSubmittedProfiles("NSCLC|EGFR:L858R||1 [] [carboplatin egfr_inhibitor osimertinib platinum]")
	if tumor := c.listQueries()[0].Profile; tumor.ContextCancerType != "LUAD" || fmt.Sprint(tumor.Qualifiers) != "[brain metastases]" {
		t.Errorf("the profile is %#v, expected the link's qualifier and context cancer type", tumor)
	}
}

func TestRetriesKeepQueryID(t *testing.T) {
	c := startCoordinator(t, newScenario(), definition.DefaultDefinition())
	c.update(func() { c.errorCount = 6 }) // three submissions at each of two coordinators
	b := c.openSignedIn(auth.RoleClinician, "")
	b.fillInput("#finding", "EGFR L858R")
	b.waitForText(".criteria", "Any cancer type")
	b.click("#submit")
	b.waitForText(".failure", "may already be saved", "cannot answer right now")
	b.saveScreenshot("unavailable")
	b.click("#retry")
	b.waitForText("#answer", "is suggested")
	queries := c.listQueries()
	for _, query := range queries {
		if len(queries) != 7 || query.ID != queries[0].ID {
			t.Fatalf("submissions are %+v, expected 7 with one id", queries)
		}
	}
	b.waitUntil(`location.hash === "#query=%s"`, queries[0].ID)
}

func TestTabletNeedsNoHorizontalScrolling(t *testing.T) {
	c := startCoordinator(t, newScenario(), definition.DefaultDefinition())
	b := c.openSignedIn(auth.RoleClinician, "")
	b.run(chromedp.EmulateViewport(768, 1024, chromedp.EmulateTouch), chromedp.Tap(chromedp.CSS("#finding")))
	b.typeKeys("egfr exon19")
	b.waitForOption("exon19del")
	b.run(chromedp.Tap(chromedp.CSS("#finding-option-0")))
	b.waitForText(".criteria", "EGFR exon19del")
	b.run(chromedp.Tap(chromedp.CSS("#submit")))
	b.waitUntil(`document.querySelector(".verdict").getBoundingClientRect().bottom < innerHeight`)
	for _, size := range [][2]int64{{768, 1024}, {1024, 768}, {1180, 820}} {
		b.run(chromedp.EmulateViewport(size[0], size[1], chromedp.EmulateTouch))
		b.waitUntil(`innerWidth === %d && [document.documentElement, ...document.querySelectorAll(".card, .forest")].every((e) => e.scrollWidth <= e.clientWidth)`, size[0])
		b.waitUntil(`[...document.querySelectorAll("button, [type=text], label:has(input), nav a")].every((e) => e.offsetHeight >= 44)`)
		b.waitUntil(`document.querySelector(".interval").clientWidth >= 150`)
		b.saveScreenshot(fmt.Sprint("tablet-", size[0]))
	}
}

func TestClientsGetTheNetworksOwnTerms(t *testing.T) {
	files := definition.Files{[]byte("platinum\ntaxane\nzephyr_therapy ZEPH1\n"), nil, []byte("symbol,aliases\nZEPH1,ZPHR\n")}
	c := startCoordinator(t, newScenario(), require.Value(definition.Parse(files, definition.Paths{}, profile.EndpointResponse)))
	apiClient := require.Value(client.New(client.Options{URLs: []string{c.url}, Token: c.issueToken(auth.RoleClinician)}))
	words := require.Value(apiClient.GetProfileWords(t.Context())).Words
	if actual, expected := fmt.Sprint(words), "map[findings:[zeph1 zphr] prior_therapies:[zephyr]]"; actual != expected {
		t.Errorf("the added words are %s, expected %s", actual, expected)
	}
	b := c.openSignedIn(auth.RoleClinician, "biomarker=ZPHR+amplification&prior_therapy=Zephyr+therapy")
	b.waitForText("#interpretation", "ZEPH1 amp", "Prior therapies: Zephyr therapy")
}
