package web

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// These tests check which findings are matched, and that a correction changes one word.

func TestReopenedContextIsMatchedUnlessItWasChosen(t *testing.T) {
	const link = "cancer_type=LUAD&biomarker=EGFR:L858R&biomarker=%s&context=ALK:fusion"
	_, b := openForm(t, fmt.Sprintf(link, "KRAS:G12C"))
	b.click(`[aria-label="Remove EGFR L858R"]`)
	b.waitForText(".criteria", "ALK fusion · KRAS G12C")
	b.fillInput("#finding", "TP53 R273H")
	b.waitForText("#interpretation", "ALK fusion · KRAS G12C", "not matched: TP53 R273H")

	// The automatic choice would not have matched TP53 before ALK.
	b.evaluate(fmt.Sprintf("location.hash = %q", fmt.Sprintf(link, "TP53:R175H")))
	b.waitForText(".criteria", "TP53 R175H")
	b.fillInput("#finding", "STK11 mutation")
	b.waitForText("#interpretation", "EGFR L858R · TP53 R175H", "not matched: ALK fusion, STK11")
}

func TestImpliedFindingTakesNoMatchSlot(t *testing.T) {
	_, b := openLungForm(t)
	b.typeKeys("EGFR mutation", kb.Enter, "EGFR L858R", kb.Enter, "MET amplification", kb.Enter, "TP53 R273H", kb.Enter)
	b.waitForText("#interpretation", "EGFR L858R · MET amp", "TP53 R273H")
	b.click(`[aria-label="Remove EGFR L858R"]`)
	b.waitUntil(`/EGFR (?!L858R).* · MET amp/.test(document.querySelector(".criteria")?.innerText)`)
}

func TestEditKeepsItsHeadingUntilItIsCanceled(t *testing.T) {
	c, b := openLungForm(t)
	b.pasteText("Not detected:\nEGRF L858R\nBRFA V600E")
	emptyEditedText := func(text string) {
		b.waitForText("#finding-error", text[:4])
		b.click(fmt.Sprintf(`[aria-label="Edit %s"]`, text))
		b.run(chromedp.KeyEvent(kb.Home, chromedp.KeyModifiers(kb.ModifierShift)))
		b.typeKeys(kb.Delete)
		b.click("#form-title")
		b.waitForText("#finding-items", "The next text replaces this")
	}
	emptyEditedText("EGRF L858R")
	b.fillInput("#finding", "EGFR L858R")
	b.waitForText("#finding-items", "EGFR L858R Not used")
	emptyEditedText("BRFA V600E")
	b.click("#finding-items .match + .edit")
	b.typeKeys("KRAS G12C", kb.Enter)
	b.waitUntil(`document.querySelector('[aria-label="Match KRAS G12C"]')`)
	b.click(`[aria-label="Remove BRFA V600E"]`)
	b.waitForText(".criteria", "KRAS G12C") // the preview moves the button
	b.submitForm()
	c.expectSubmittedProfiles("LUAD|KRAS:G12C|| [] []")
}

func TestCorrectionOfALinkOrRegimenChangesOneWord(t *testing.T) {
	_, b := openForm(t, "")
	for parameter, expected := range map[string]string{
		"biomarker=no EGRF mutation":               "EGFR wildtype",
		"biomarker=EGFR wildtpe":                   "EGFR wildtype",
		"biomarker=KRSA:G12C":                      "KRAS G12C",
		"prior_therapy=osimertinib %2B carboplatn": "Prior therapies: EGFR inhibitor, Platinum",
	} {
		b.evaluate(`location.hash = "cancer_type=PAAD"`)
		b.waitForText(".criteria", "PAAD")
		b.evaluate(fmt.Sprintf(`location.hash = "cancer_type=LUAD&%s"`, parameter))
		b.click(".suggestions button")
		b.waitForText(".profile-form", expected, "(LUAD)")
	}
}

func TestMatchBoxesShowTheMatchedFindings(t *testing.T) {
	_, b := openForm(t, "cancer_type=HGSOC%20maintenance")
	b.waitForText(".criteria", "HGSOC")
	b.fillInput("#finding", "BRCA wildtype; TP53 R175H")
	b.waitForText(".criteria", "BRCA1 wildtype · BRCA2 wildtype")
	b.waitUntil(`[...document.querySelectorAll("#finding-items li:has(:checked) .item-text")].map((item) => item.innerText).join() === "BRCA1 wildtype,BRCA2 wildtype"`)
}

func TestSeparateHER2EntriesAreOneResult(t *testing.T) {
	_, b := openLungForm(t)
	for _, entries := range [][2]string{{"HER2 2+", "HER2 FISH negative"}, {"HER2 FISH negative", "HER2 2+"}} {
		b.typeKeys(entries[0], kb.Enter, entries[1], kb.Enter)
		b.waitForText(".criteria", "HER2 low")
		b.click(`[aria-label="Remove HER2 low"]`)
		b.waitUntil(`!document.querySelector(".criteria")?.innerText.includes("HER2")`)
		b.click("#finding")
	}
}

func TestRemovedItemDoesNotChangeALaterEntry(t *testing.T) {
	_, b := openLungForm(t)
	b.typeKeys("ER positive; HER2 2+", kb.Enter)
	b.waitForText(".criteria", "ER positive")
	b.click(`[aria-label="Remove HER2 2+"]`)
	b.typeKeys("HER2 FISH negative", kb.Enter)
	b.waitForText(".criteria", "ER positive", "HER2 negative")
	b.typeKeys("EGFR", kb.Enter, "wild tpye", kb.Enter)
	b.waitForText("#finding-items .invalid:last-child", "wild tpye")
	b.click(`[aria-label="Remove wild tpye"]`)
	b.typeKeys("wild type", kb.Enter)
	b.waitForText("#interpretation", "EGFR wildtype")
}

func TestImpliedFindingIsNotShownAsMatched(t *testing.T) {
	_, b := openLungForm(t)
	b.typeKeys("HER2 1+", kb.Enter, "HER2 negative", kb.Enter)
	b.waitForText("#finding-items", "HER2 negative")
	b.waitForText(".criteria", "HER2 low")
	b.waitUntil(`[...document.querySelectorAll("#finding-items li:has(:checked) .item-text")].map((item) => item.innerText).join() === "HER2 low"`)
}

func TestInsertedLinesAreReadAsPastedLines(t *testing.T) {
	_, b := openLungForm(t)
	b.evaluate(`document.querySelector("#finding").dispatchEvent(new InputEvent("beforeinput", { data: "HER2 3+\nNo mutations detected" }))`)
	b.waitForText(".criteria", "HER2 positive")
	b.evaluate(`((dataTransfer) => (dataTransfer.setData("text", "PD-L1 60%\nNo fusions detected"), document.querySelector("#finding").dispatchEvent(new DragEvent("drop", { dataTransfer }))))(new DataTransfer())`)
	b.waitForText("#finding-items", "PD-L1 high")
}

func TestEntryCompletesAReopenedFinding(t *testing.T) {
	_, b := openForm(t, "cancer_type=IDC&biomarker=ERBB2:negative&biomarker=PIK3CA")
	b.waitForText(".criteria", "HER2 negative")
	b.fillInput("#finding", "HER2 2+")
	b.waitForText(".criteria", "HER2 low", "PIK3CA (any alteration)")
}

// expectFindingItems enters entries, which "|" separates, and waits for the expected items. "!" marks an invalid one.
func expectFindingItems(b *tab, entries, expected string) {
	b.fillInput("#finding", strings.ReplaceAll(entries, "|", kb.Enter))
	waitForFindingItems(b, expected)
}

func waitForFindingItems(b *tab, expected string) {
	b.waitUntil(`!document.querySelector("#finding-items").innerText.includes("Reading") &&
		[...document.querySelectorAll("#finding-items .item-text")].map((item) => (item.closest(".invalid") ? "!" : "") + item.innerText).join() === %q`, expected)
}

func TestMarkedGeneIsAskedAfterItsCorrection(t *testing.T) {
	c, b := openLungForm(t)
	expectFindingItems(b, "KRAS|BRAF wild type", "!KRAS,BRAF wildtype")
	b.waitForText("#finding-error", "KRAS")
	b.click(`[aria-label="Edit KRAS"]`)
	b.typeKeys(" mutation", kb.Enter)
	b.waitForText(".criteria", "BRAF wildtype", "KRAS")
	b.submitForm()
	c.expectSubmittedProfiles("LUAD|BRAF:wildtype;KRAS|| [] []")
}

func TestCorrectedEntryTakesTheNextResult(t *testing.T) {
	for _, test := range []struct{ entries, before, after string }{
		{"EGRF|not detected", "!EGRF,!not detected", "EGFR wildtype"},
		{"EGRF L858R|not detected", "!EGRF L858R,!not detected", "!EGFR L858R,!not detected"},
		{"BRAC2 T1915M|VUS", "!BRAC2 T1915M,!VUS", "!BRCA2 T1915M,!VUS"},
		{"KRSA|EGFR|wild type", "!KRSA,EGFR wildtype", "!KRAS,EGFR wildtype"},
		{"EGRF|not detected|KRSA|not detected", "!EGRF,!not detected,!KRSA,!not detected", "EGFR wildtype,!KRSA,!not detected"},
		{"EGRF L858R|ALK|negative", "!EGRF L858R,ALK negative", "EGFR L858R,ALK negative"},
	} {
		t.Run(test.entries, func(t *testing.T) {
			_, b := openLungForm(t)
			expectFindingItems(b, test.entries, test.before)
			b.waitForRoundTrips()
			b.click("#finding-error button")
			waitForFindingItems(b, test.after)
		})
	}
}

func TestUnchangedEditKeepsAFindingComplete(t *testing.T) {
	_, b := openLungForm(t)
	expectFindingItems(b, "EGFR mutation", "EGFR")
	b.waitForText(".criteria", "EGFR")
	b.click(`[aria-label="Edit EGFR"]`)
	b.typeKeys(kb.Enter)
	expectFindingItems(b, "negative", "!EGFR mutation,!negative")
}

func TestReopenedDiagnosisFindingIsMatchedAsIfItWereTyped(t *testing.T) {
	for _, test := range []struct{ link, diagnosis, finding, added string }{
		{"BREAST&biomarker=ESR1&biomarker=HORMONE-RECEPTOR:positive&context=ERBB2:negative", "HR+ HER2- breast cancer", "ESR1 mutation", "PIK3CA H1047R"},
		{"LUAD&biomarker=ALK:fusion&biomarker=EGFR", "EGFR-mutant lung adenocarcinoma", "ALK fusion", "BRAF V600E"},
	} {
		c, b := openForm(t, "cancer_type="+test.link)
		b.waitForText(".criteria", test.finding[:3])
		b.fillInput("#finding", test.added)
		b.waitForText("#interpretation", test.added)
		b.submitForm()
		typed := profile.Profile{CancerType: test.diagnosis, Biomarkers: []profile.Biomarker{{Gene: test.finding}, {Gene: test.added}}}
		if actual, expected := c.listQueries()[0].Profile, require.Value(definition.DefaultDefinition().NormalizeReport(typed, nil)); actual.Key() != expected.Key() {
			t.Errorf("the reopened profile is %s, expected %s", actual, expected)
		}
	}
}

func TestReopenedAnswerKeepsTheOriginOfItsFindings(t *testing.T) {
	_, b := openForm(t, "")
	b.fillInput("#cancer-type", "ER+ HER2- breast cancer")
	b.fillInput("#finding", "PIK3CA H1047R")
	b.waitForText(".criteria", "ER positive", "PIK3CA")
	b.submitForm()
	b.run(chromedp.Reload())
	b.waitForText("#answer", "PIK3CA")
	b.waitForValue("#cancer-type", "ER+ HER2- breast cancer")
	waitForFindingItems(b, "PIK3CA H1047R")
}

func TestResultWithAFurtherFindingCompletesItsGene(t *testing.T) {
	c, b := openLungForm(t)
	expectFindingItems(b, "EGFR|negative; PD-L1 60%", "EGFR negative,PD-L1 high")
	b.submitForm()
	c.expectSubmittedProfiles("LUAD|CD274:high;EGFR:negative|| [] []")
}

func TestUnusedResultBlocksTheQueryUntilItHasAGene(t *testing.T) {
	c, b := openLungForm(t)
	expectFindingItems(b, "EGRF|not detected|TP53 R273H", "!EGRF,!not detected,TP53 R273H")
	b.click("#finding-error button")
	waitForFindingItems(b, "EGFR wildtype,TP53 R273H")
	b.click(`[aria-label="Edit TP53 R273H"]`)
	b.typeKeys(" detected", kb.Enter, "EGRF", kb.Enter, "wild type", kb.Enter)
	b.waitForText("#finding-items", "wild type")
	b.click(`[aria-label="Remove EGRF"]`)
	b.pressControlEnter()
	b.waitForText("#finding-error", "belongs to no finding")
	b.waitForRoundTrips()
	c.expectSubmittedProfiles()
	b.click(`[aria-label="Remove wild type"]`)
	b.waitForText(".criteria", "EGFR wildtype")
	b.submitForm()
	c.expectSubmittedProfiles("LUAD|EGFR:wildtype;TP53:R273H|| [] []")
}

func TestEditKeepsTheMatchedFindings(t *testing.T) {
	c, b := openLungForm(t)
	expectFindingItems(b, "EGFR L858R|TP53 R273C", "EGFR L858R,TP53 R273C")
	b.click(`[aria-label="Match TP53 R273C"]`)
	b.waitForText("#interpretation", "not matched: TP53 R273C")
	b.click(`[aria-label="Edit TP53 R273C"]`)
	b.typeKeys(kb.Backspace, "H", kb.Enter)
	b.waitForText("#interpretation", "not matched: TP53 R273H")
	b.submitForm()
	b.click("nav a")
	expectFindingItems(b, "PIK3AC H1047R; ESR1 D538G; AKT1 E17K", "!PIK3AC H1047R,ESR1 D538G,AKT1 E17K")
	b.click("#finding-error button")
	b.waitForText(".criteria", "PIK3CA")
	b.submitForm()
	c.expectSubmittedProfiles("LUAD|EGFR:L858R|| [TP53:R273H] []", "|ESR1:D538G;PIK3CA:H1047R|| [AKT1:E17K] []")
}

func TestEditOfASecondEntryCommitsTheFirst(t *testing.T) {
	c, b := openLungForm(t)
	b.pasteText("Not detected:\nEGRF L858R\nBRFA V600E")
	for _, texts := range [][2]string{{"EGRF L858R", "EGFR"}, {"BRFA V600E", "BRAF"}} {
		b.click(fmt.Sprintf(`[aria-label="Edit %s"]`, texts[0]))
		b.waitForValue("#finding", texts[0])
		b.typeKeys(kb.Home, strings.Repeat(kb.Delete, 4), texts[1])
		b.waitUntil(`!document.querySelector("[aria-busy]")`)
	}
	b.typeKeys(kb.Enter)
	b.waitForText("#finding-items", "EGFR L858R Not used", "BRAF V600E Not used")
	b.submitForm()
	c.expectSubmittedProfiles("LUAD||| [] []")
}

func TestTypedTextStaysInTheBrowser(t *testing.T) {
	c, b := openForm(t, "")
	for _, selector := range []string{"#cancer-type", "#finding", "#prior-therapy"} {
		b.fillInput(selector, "SECRET1")
		b.waitForText("#cancer-type-error", "SECRET1")
	}
	b.pressControlEnter()
	b.waitForRoundTrips()
	b.click("nav a")
	b.fillInput("#cancer-type", "lung adenocarcinoma with brain metastases")
	b.fillInput("#finding", "CATALOGED1 amplification")
	b.waitForText("#finding-error", "CATALOGED1")
	c.expectNoRequestWith("CATALOGED1")
	b.click(".gene-lookup button")
	b.waitForText(".criteria", "CATALOGED1 amp")
	b.submitForm()
	c.expectSubmittedProfiles("LUAD|CATALOGED1:amp|| [] []")
	if qualifiers := c.listQueries()[0].Profile.Qualifiers; !slices.Contains(qualifiers, "brain metastases") {
		t.Errorf("the qualifiers are %q, expected brain metastases", qualifiers)
	}
	for _, text := range []string{"SECRET", "adenocarcinoma", "amplification"} {
		c.expectNoRequestWith(text)
	}
}

func TestConditionAmongTheFindingsBecomesAQualifier(t *testing.T) {
	_, b := openForm(t, "cancer_type=BLCA")
	b.waitForText(".criteria", "BLCA")
	b.fillInput("#finding", "FGFR3 S249C, cisplatin-ineligible")
	b.waitForText("#finding-items", "For the clinical rules, not matched")
	b.waitForText(".profile-form", "FGFR3 S249C", "cisplatin ineligible")
}
