package web

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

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
		"biomarker=no EGRF mutation":               "no EGFR mutation",
		"biomarker=EGFR wildtpe":                   "EGFR wildtype",
		"biomarker=KRSA:G12C":                      "KRAS:G12C",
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
	_, b := openForm(t, "cancer_type=HGSOC")
	b.waitForText(".criteria", "HGSOC")
	b.fillInput("#finding", "BRCA wildtype; TP53 R175H")
	b.waitForText(".criteria", "BRCA1 wildtype · BRCA2 wildtype")
	b.waitUntil(`[...document.querySelectorAll("#finding-items li:has(:checked) .item-text")].map((item) => item.innerText).join() === "BRCA1 wildtype,BRCA2 wildtype"`)
}

func TestSeparateHER2EntriesAreOneResult(t *testing.T) {
	_, b := openLungForm(t)
	for _, entries := range [][2]string{{"HER2 2+", "HER2 FISH negative"}, {"HER2 FISH negative", "HER2 2+"}} {
		b.typeKeys(entries[0], kb.Enter, entries[1], kb.Enter)
		b.waitForText(".criteria", "ERBB2 low")
		b.click(`[aria-label="Remove ERBB2 low"]`)
		b.waitUntil(`!document.querySelector(".criteria")?.innerText.includes("ERBB2")`)
		b.click("#finding")
	}
}

func TestEntriesAreReadTogetherIfThatChangesTheirMeaning(t *testing.T) {
	_, b := openLungForm(t)
	for entries, expected := range map[string]string{
		"ER positive, HER2 2+|HER2 FISH negative":                        "ER positive,ERBB2 low",
		"HER2 FISH negative|TP53 R175H|HER2 2+, ER positive":             "TP53 R175H,ERBB2 low,ER positive",
		"TP53|BRAF V600E not detected|ALK fusion":                        "TP53,BRAF V600E not detected,ALK fusion",
		"HER2 amplification|NGS negative":                                "ERBB2 amp,NGS negative",
		"EGFR mutation|NGS negative|KRAS G12C, TP53|no fusions detected": "EGFR,NGS negative,KRAS G12C,TP53,no fusions detected",
		"ALK fusion|negative":                                            "negative,!ALK fusion",
		"not detected|EGFR L858R":                                        "not detected,!EGFR L858R",
		"EGFR L858R, ALK|negative":                                       "EGFR L858R,ALK negative",
		"MSI-H|liquid biopsy negative":                                   "MSI high,liquid biopsy negative",
		"KRAS|EGFR|wild type":                                            "EGFR wildtype,!KRAS",
		"ER|PR|negative":                                                 "PR negative,!ER",
		"KRAS and NRAS|no mutations detected":                            "no mutations detected,!KRAS and NRAS",
		"KRAS/NRAS|NGS negative":                                         "NGS negative,!KRAS/NRAS",
		"EGFR gene|no mutations detected":                                "no mutations detected,!EGFR gene",
		"No mutations in|EGFR":                                           "No mutations in,!EGFR",
		"EGFR mutation|not detected by PCR":                              "not detected by PCR,!EGFR mutation",
		"ALK rearrangement|FISH negative":                                "FISH negative,!ALK rearrangement",
		"BRCA2 T1915M|germline VUS":                                      "germline VUS,!BRCA2 T1915M",
		"HER2 3+|FISH negative":                                          "!HER2 3+; FISH negative",
		"HER2 1+|FISH negative":                                          "ERBB2 low,FISH negative",
		"EGFR|KRAS G12C|EGFR|negative":                                   "KRAS G12C,EGFR negative",
		"EGFR L858R|not detected":                                        "not detected,!EGFR L858R",
		"EGFR|ALK negative|KRAS G12C|no other mutations found":           "EGFR,ALK negative,KRAS G12C,no other mutations found",
	} {
		b.click(".profile-form .actions button:last-child")
		b.waitForText("#interpretation", "Enter a cancer type")
		b.fillInput("#finding", strings.ReplaceAll(entries, "|", kb.Enter))
		b.waitUntil(`!document.querySelector("#finding-items").innerText.includes("Reading") &&
			[...document.querySelectorAll("#finding-items .item-text")].map((item) => (item.closest(".invalid") ? "!" : "") + item.innerText).join() === %q`, expected)
	}
}

func TestRemovedItemDoesNotChangeALaterEntry(t *testing.T) {
	_, b := openLungForm(t)
	b.typeKeys("ER positive; HER2 2+", kb.Enter)
	b.waitForText(".criteria", "ER positive")
	b.click(`[aria-label="Remove HER2 2+"]`)
	b.typeKeys("HER2 FISH negative", kb.Enter)
	b.waitForText(".criteria", "ER positive", "ERBB2 negative")
	b.typeKeys("EGFR", kb.Enter, "wild tpye", kb.Enter)
	b.waitForText("#finding-items .invalid", "wild tpye")
	b.click(`[aria-label="Remove wild tpye"]`)
	b.typeKeys("wild type", kb.Enter)
	b.waitForText("#interpretation", "EGFR wildtype")
	b.typeKeys("ALK, RET, ROS1", kb.Enter)
	b.waitForText("#interpretation", "ROS1")
	b.click(`[aria-label="Remove ROS1"]`)
	b.typeKeys("negative", kb.Enter)
	b.waitForText("#interpretation", "ALK negative", "RET negative")
	b.waitUntil(`!document.querySelector("#finding-items").innerText.includes("ROS1")`)
}

func TestImpliedFindingIsNotShownAsMatched(t *testing.T) {
	_, b := openLungForm(t)
	b.typeKeys("HER2 1+", kb.Enter, "HER2 FISH negative", kb.Enter)
	b.waitForText("#finding-items", "ERBB2 negative")
	b.waitForText(".criteria", "ERBB2 low")
	b.waitUntil(`[...document.querySelectorAll("#finding-items li:has(:checked) .item-text")].map((item) => item.innerText).join() === "ERBB2 low"`)
}

func TestInsertedLinesAreReadAsPastedLines(t *testing.T) {
	_, b := openLungForm(t)
	b.evaluate(`document.querySelector("#finding").dispatchEvent(new InputEvent("beforeinput", { data: "HER2 3+\nNo mutations detected" }))`)
	b.waitForText(".criteria", "ERBB2 positive")
	b.evaluate(`((dataTransfer) => (dataTransfer.setData("text", "PD-L1 60%\nNo fusions detected"), document.querySelector("#finding").dispatchEvent(new DragEvent("drop", { dataTransfer }))))(new DataTransfer())`)
	b.waitForText("#finding-items", "PD-L1 high")
}

func TestEntryCompletesAReopenedFinding(t *testing.T) {
	_, b := openForm(t, "cancer_type=IDC&biomarker=ERBB2:negative&biomarker=PIK3CA")
	b.waitForText(".criteria", "ERBB2 negative")
	b.fillInput("#finding", "HER2 2+")
	b.waitForText(".criteria", "ERBB2 low", "PIK3CA (any alteration)")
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

func TestEntryDoesNotReverseAReopenedFinding(t *testing.T) {
	for entry, expected := range map[string]string{
		"NGS negative": "EGFR,NGS negative", "negative": "negative,!EGFR alteration", "wild type": "wild type,!EGFR alteration", "WT|ALK": "WT,!EGFR alteration,ALK", "ALK|negative": "EGFR,ALK negative",
	} {
		t.Run(entry, func(t *testing.T) {
			_, b := openForm(t, "cancer_type=LUAD&biomarker=EGFR")
			b.waitForText(".criteria", "EGFR")
			expectFindingItems(b, entry, expected)
		})
	}
}

func TestEntryKeepsTheKindOfAReopenedGene(t *testing.T) {
	for _, test := range []struct{ gene, entry, expected string }{
		{"ERBB2", "IHC 3+", "ERBB2 positive"}, {"ERBB2", "IHC 1+", "ERBB2 low"}, {"ERBB2", "TP53 R175H", "ERBB2,TP53 R175H"},
		{"ALK", "no other mutations found", "ALK,no other mutations found"}, {"KRAS", "BRAF wild type", "KRAS,BRAF wildtype"}, {"EGFR", "IHC 3+", "EGFR,!IHC 3+"},
	} {
		t.Run(test.entry, func(t *testing.T) {
			_, b := openForm(t, "cancer_type=LUAD&biomarker="+test.gene)
			b.waitForText(".criteria", test.gene)
			expectFindingItems(b, test.entry, test.expected)
		})
	}
}

func TestSeparateResultMarksEarlierGenes(t *testing.T) {
	for entries, expected := range map[string]string{
		"KRAS|NRAS|BRAF wild type":                 "BRAF wildtype,!KRAS,!NRAS",
		"EGFR|ALK|ROS1 negative":                   "ROS1 negative,!EGFR,!ALK",
		"ER|PR|HER2 negative":                      "ERBB2 negative,!ER,!PR",
		"BRCA1|BRCA2 wild type":                    "BRCA2 wildtype,!BRCA1",
		"KRAS exon 2|no mutations detected":        "no mutations detected,!KRAS exon 2",
		"MSS, KRAS and NRAS|no mutations detected": "no mutations detected,!MSS, KRAS and NRAS",
		"KRAS/NRAS|BRAF wild type":                 "BRAF wildtype,!KRAS/NRAS",
		"Detected: KRAS, EGFR|NGS negative":        "NGS negative,!Detected: KRAS, EGFR",
		"KRAS|NRAS|BRAF V600E not detected":        "BRAF V600E not detected,!KRAS,!NRAS",
		"BRCA1|BRCA2 germline negative":            "BRCA2 germline negative,!BRCA1",
		"EGFR|ALK|ROS1 not tested":                 "ROS1 not tested,!EGFR,!ALK",
		"BRAF V600|no mutations detected":          "no mutations detected,!BRAF V600",
		"EGFR ex19|no mutations detected":          "no mutations detected,!EGFR ex19",
		"EGFR L858R exon 21|NGS pending":           "EGFR L858R,NGS pending",
		"APC|TP53|KRAS wild type":                  "APC,TP53,KRAS wildtype",
		"KRAS mutation|BRAF wild type":             "KRAS,BRAF wildtype",
		"KRAS exon 2|no other mutations found":     "KRAS exon2,no other mutations found",
	} {
		t.Run(entries, func(t *testing.T) {
			_, b := openLungForm(t)
			expectFindingItems(b, entries, expected)
		})
	}
}

func TestMarkedGeneIsAskedAfterItsCorrection(t *testing.T) {
	c, b := openLungForm(t)
	expectFindingItems(b, "KRAS|BRAF wild type", "BRAF wildtype,!KRAS")
	b.waitForText("#finding-error", "KRAS")
	b.click(`[aria-label="Edit KRAS"]`)
	b.typeKeys(" mutation", kb.Enter)
	b.waitForText(".criteria", "BRAF wildtype", "KRAS")
	b.submitForm()
	c.expectSubmittedProfiles("LUAD|BRAF:wildtype;KRAS|| [] []")
}

func TestNegativeFusionResultAppliesToATrailingGene(t *testing.T) {
	for entries, expected := range map[string]string{
		"PD-L1 positive: TPS 60%, ALK|no fusions detected": "PD-L1 high,ALK negative",
		"Detected: KRAS G12C, ALK|no fusions detected":     "KRAS G12C,ALK,no fusions detected",
		"CLDN18 positive: 80%, ALK|no fusions detected":    "no fusions detected,!CLDN18 positive: 80%, ALK",
		"KRAS G12C, EGFR|no mutations or fusions detected": "no mutations or fusions detected,!KRAS G12C, EGFR",
	} {
		t.Run(entries, func(t *testing.T) {
			_, b := openLungForm(t)
			expectFindingItems(b, entries, expected)
		})
	}
}

func TestCorrectedEntryTakesTheNextResult(t *testing.T) {
	for _, test := range []struct{ entries, before, after string }{
		{"EGRF|not detected", "!EGRF,not detected", "EGFR wildtype"},
		{"EGRF L858R|not detected", "!EGRF L858R,not detected", "not detected,!EGFR L858R"},
		{"BRAC2 T1915M|VUS", "!BRAC2 T1915M,VUS", "VUS,!BRCA2 T1915M"},
		{"KRSA|EGFR|wild type", "!KRSA,EGFR wildtype", "EGFR wildtype,!KRAS"},
		{"EGRF|not detected|KRSA|not detected", "!EGRF,not detected,!KRSA,not detected", "!KRSA,not detected,EGFR wildtype"},
		{"EGRF L858R|ALK|negative", "!EGRF L858R,ALK negative", "ALK negative,EGFR L858R"},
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
	expectFindingItems(b, "NGS negative", "EGFR,NGS negative")
}

func TestKnownIssueReopenedDiagnosisFindingKeepsItsMatch(t *testing.T) {
	_, b := openForm(t, "cancer_type=BREAST&biomarker=ESR1&biomarker=HORMONE-RECEPTOR:positive&context=ERBB2:negative")
	b.waitForText(".criteria", "ESR1")
	b.fillInput("#finding", "PIK3CA H1047R")
	b.waitForText("#interpretation", "PIK3CA H1047R")
	require.KnownIssue(t, strings.Contains(b.evaluate(`document.querySelector(".criteria").innerText`), "PIK3CA"), true, false)
}
