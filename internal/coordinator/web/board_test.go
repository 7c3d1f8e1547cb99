package web

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/xuri/excelize/v2"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/testbed/require"
)

func buildWorkbook(t *testing.T, rows ...[]any) string {
	workbook := excelize.NewFile()
	_, err := workbook.NewSheet("List")
	require.NoError(t, err)
	for index, row := range rows {
		require.NoError(t, workbook.SetSheetRow("List", fmt.Sprint("B", index+2), &row))
	}
	content, err := workbook.WriteToBuffer()
	require.NoError(t, err)
	return content.String()
}

func formatFileExpression(content string) string {
	return fmt.Sprintf(`new File([Uint8Array.from(atob(%s), (character) => character.charCodeAt(0))], "list")`, quoteScript([]byte(content)))
}

func TestBoardListFromWorkbookToPackAndExport(t *testing.T) {
	c, b := openForm(t, "board")
	c.update(func() { c.scenario.offlineCount = 0 })
	b.checkWidths("board-source")
	b.openListFile(buildWorkbook(t, []any{"Tumor board, SECRET ward"}, []any{"Patient", "Born", "Diagnosis", "Findings", "Stage", "Line", "Prior therapies"},
		[]any{"=SECRET+1", "SECRET date", "lung adenocarcinoma", "TP53 R273H; RB1 loss; EGFR L858R", "IVB", 1, "none"},
		[]any{"<b>SECRET, 2</b>", nil, "LUAD", "EGFR L858R", 4, 3, "carboplatin"},
		[]any{"SECRET 3", nil, "LUAD", "EGRF L858R", "VII"}, []any{"SECRET 4", nil, "LAUD"}))
	b.waitForText("#board-columns", "Born", "SECRET date")
	b.checkWidths("board-columns")
	b.click("#board-confirm")
	b.waitForText("#board-status", "Not understood: 2 of 4")
	b.waitForText(".board", `Not read: "Born"`, "SECRET date", `gene "EGRF"`, `stage "VII"`)
	b.checkWidths("board-editor")
	b.click("tr:nth-child(3) .field-error:first-child button")
	b.waitUntil(`document.querySelectorAll("tr:nth-child(3) .field-error").length === 1`)
	b.click("tr:nth-child(3) .field-error button:last-child")
	b.waitForText("#board-status", "Not understood: 1 of 4")
	c.expectSubmittedProfiles()

	b.click("#board-ask")
	b.waitForText("#board-status", "3 of 4 patients answered")
	b.run(chromedp.Reload())
	b.waitForText("#board-status", "3 of 4 patients answered")
	b.waitForText(".board-results tbody tr:nth-child(1)", "EGFR L858R · TP53 R273H", "RB1 loss", "EGFR inhibitor is suggested")
	b.waitForText(".board-results tr:nth-child(2)", "<b>SECRET, 2</b>", "Insufficient evidence", "any line of therapy: EGFR inhibitor is suggested")
	b.waitForText(".board-results tr:nth-child(4)", "Not asked", "LAUD", "Edit list")
	b.checkWidths("board-results")

	document, err := chromedp.Run(b.ctx, chromedp.PrintToPDF(chromedp.PDFPaper(chromedp.PaperA4)))
	require.NoError(t, err)
	b.saveArtifact("pack.pdf", document)
	if pageCount := len(regexp.MustCompile(`/Type\s*/Page\b`).FindAll(document, -1)); pageCount < 4 || pageCount > 5 {
		t.Errorf("the pack has %d pages; expected the table, one for each answer and at most one for the broader answer", pageCount)
	}

	records := b.exportList()
	if len(records) != 5 || records[1][0] != "'=SECRET+1" || !strings.HasPrefix(strings.Join(records[0][1:], " "), strings.Join(consultation.SummaryColumns, " ")) {
		t.Errorf("the export is %q", records)
	}
	b.click(".board-results tr:nth-child(2) a")
	b.waitForText("#broader-answer", records[2][len(consultation.SummaryColumns)])

	queryIDs := map[string]bool{}
	for _, query := range c.listQueries() {
		queryIDs[query.ID] = true
	}
	c.update(func() {
		if log := c.requestLog.String(); len(queryIDs) != 3 || strings.Contains(log, "SECRET") || !strings.Contains(log, "platinum") {
			t.Errorf("%d query ids were used; expected 3, and requests with profiles but no label:\n%s", len(queryIDs), log)
		}
	})
}

func (b *tab) openListFile(content string) {
	b.t.Helper()
	b.waitUntil(`document.querySelector("#board-file")`)
	b.evaluate(fmt.Sprintf(`((input, transfer) => (transfer.items.add(%s), input.files = transfer.files, input.dispatchEvent(new Event("change"))))(document.querySelector("#board-file"), new DataTransfer())`,
		formatFileExpression(content)))
}

// readListText puts text into the list's text area and reads it.
func (b *tab) readListText(text string) {
	b.t.Helper()
	b.waitUntil(`document.querySelector("#board-text")`)
	b.evaluate(fmt.Sprintf(`document.querySelector("#board-text").value = %s`, quoteScript(text)))
	b.click("#board-read")
}

func (b *tab) askList(text string) {
	b.t.Helper()
	b.readListText(text)
	b.waitForText("#board-status", "patient")
	b.click("#board-ask")
}

func (b *tab) replaceCell(selector, text string) {
	b.t.Helper()
	b.waitUntil(`document.querySelector(%s)`, quoteScript(selector))
	b.evaluate(fmt.Sprintf(`((cell) => (cell.value = %s, cell.dispatchEvent(new Event("input"))))(document.querySelector(%s))`, quoteScript(text), quoteScript(selector)))
}

func (b *tab) exportList() [][]string {
	b.t.Helper()
	b.evaluate(`(URL.createObjectURL = (blob) => (blob.text().then((text) => (window.exported = text)), ""), HTMLAnchorElement.prototype.click = () => {})`)
	b.waitUntil(`document.querySelector("#board-export:enabled")`)
	b.click("#board-export")
	b.waitUntil("window.exported")
	return require.Value(csv.NewReader(strings.NewReader(b.evaluate("exported"))).ReadAll())
}

const lungList = "Label,Cancer type,Findings\nSECRET,LUAD,EGFR L858R\n"

func TestUnreadCellsAreNamedInEveryOutput(t *testing.T) {
	c, b := openForm(t, "board")
	b.readListText("Label,Cancer type,Findings,,Other results\nA,LUAD,EGFR L858R; BRCA2 N372H (benign),SECRET,EGFR T790M\nLung,,,,\n")
	b.selectRole(4, "ignore")
	b.confirmRolesAndAsk()
	b.waitForText("#board-status", "1 of 1 patient answered")
	b.run(chromedp.Reload())
	b.waitForText("#board-status", "1 of 1 patient answered")
	const cellNote, rowNote = `Not read: column 4 (no heading), "Other results".`, "Not read (no tumor profile): row 3."
	b.waitForText(".board-results tbody", cellNote, "N372H")
	b.waitForText(".board > .card", rowNote)
	b.waitForText(".pack", cellNote, "N372H")
	if records := b.exportList(); len(records) != 2 || !regexp.MustCompile(`Other results.*N372H.*row 3`).MatchString(records[1][slices.Index(records[0], "not_read")]) {
		t.Errorf("the export is %q, expected one patient with the notes", records)
	}
	b.click("#board-edit")
	b.waitForText(".board", "Check the notes", `Not read: column 4 (no heading): SECRET · "Other results": EGFR T790M`, rowNote)
	b.waitUntil(`!/all understood|No site has been asked/.test(document.body.innerText)`)
	c.expectNoRequestWith("SECRET")
}

func TestErrorValuesAndOversizedRowsAreNotAsked(t *testing.T) {
	c, b := openForm(t, "board")
	longRows := strings.Repeat("D,LUAD,EGFR L858R;"+strings.Repeat(" ", 7000)+"TP53,\n", 10)
	b.readListText("Label,Cancer type,Findings,Prior\nA,#N/A,BRAF V600E,\nB,LUAD,#N/A,#N/A\nC,LUAD," + strings.Repeat("x", 70_000) + ",\nE,unknown,BRAF V600E,\n" + longRows)
	b.waitForText("#board-status", "Not understood: 3 of 14")
	b.waitUntil(`document.querySelectorAll("textarea[aria-invalid]").length === 4`)
	b.waitForText(".board-editor tr:nth-child(3)", "the limit is 8192")
	b.waitForText(".board-editor tr:nth-child(4)", "names no cancer type")
	c.expectSubmittedProfiles()
}

func TestRowEditedWhileAskingGetsItsOwnAnswer(t *testing.T) {
	c, b := openForm(t, "board")
	b.readListText(lungList)
	b.waitForText("#board-status", "all understood")
	gate := c.holdRequests(definitionPath)
	b.click("#board-ask")
	gate.waitForRequest()
	gate.admitNewRequests()
	b.click("#board-edit")
	b.replaceCell(`[aria-label="Findings"]`, "KRAS G12C")
	b.waitForText(".criteria", "KRAS G12C")
	gate.releaseRequests()
	b.waitForRoundTrips()
	b.click("#board-ask")
	for range 2 {
		b.waitForText("#board-status", "1 of 1 patient answered")
		b.waitForText(".board-results tbody", "KRAS G12C")
		b.run(chromedp.Reload())
	}
	c.expectSubmittedProfiles("LUAD|KRAS:G12C|| [] []")
}

func TestListWithUncertainColumnsSendsNothing(t *testing.T) {
	c, b := openForm(t, "board")
	b.readListText("Diagnosis\tFindings\tLabel\nLUAD\tEGFR L858R\nEGFR T790M\tSECRET\n")
	b.waitForText("#board-error", "line break")
	b.readListText("Label\tDiagnosis\tFindings\nA\tLUAD\tEGFR\nMRN\tName\tDiagnosis\n7\tSECRET\tLUAD\n")
	b.waitForText("#board-error", "second header")
	c.expectNoRequestWith("SECRET")
}

func TestNameInAColumnOfTheProfileIsNotSent(t *testing.T) {
	c, b := openForm(t, "board")
	b.readListText("MRN,Dx,Findings,Prior\n1,LUAD,EGFR L858R,\nNr,Vorname,,\n2,SECRET,,\n3,LUAD,KRAS G12C (SECRET),\n4,LUAD,,carboplatin SECRET\n")
	b.waitForText("#board-status", "Not understood: 4 of 5")
	b.waitUntil(`document.querySelectorAll("tr:nth-child(2) .field-error").length === 1`)
	b.click("#board-ask")
	b.waitForText("#board-status", "1 of 5 patients answered")
	c.expectNoRequestWith("SECRET")
	c.expectSubmittedProfiles("LUAD|EGFR:L858R|| [] []")
}

func TestRetryIncludesRowWhoseBroadeningMetAnOutage(t *testing.T) {
	c, b := openForm(t, "board")
	c.update(func() {
		c.beforeSubmit = func(query backend.Query) error {
			if c.scenario.offlineCount = 0; strings.Contains(query.ID, ":parent_type") {
				c.scenario.offlineCount = 12
			}
			return nil
		}
	})
	b.askList("Label,Cancer type,Findings,Line\nA,LUAD,EGFR L858R,3\n")
	b.waitForText(".board-results", "Ask again later")
	c.update(func() { c.beforeSubmit, c.scenario.offlineCount = nil, 0 })
	b.click("#board-retry")
	b.waitForText(".board-results", "any line of therapy: EGFR inhibitor is suggested")
}

func TestEmptiedRowLeavesTheList(t *testing.T) {
	_, b := openForm(t, "board")
	b.readListText(lungList + "B,PAAD,\n")
	b.replaceCell(`tr:nth-child(2) [aria-label="Cancer type"]`, " ")
	b.waitForText("#board-status", "1 patient, all understood")
	b.click("#board-ask")
	b.waitForText("#board-status", "1 of 1 patient answered")
	if records := b.exportList(); len(records) != 2 {
		t.Errorf("the export is %q, expected one patient", records)
	}
}

func TestPastedListSurvivesReload(t *testing.T) {
	_, b := openForm(t, "board")
	b.replaceCell("#board-text", lungList)
	b.run(chromedp.Reload())
	b.waitUntil(`document.querySelector("#board-text")?.value === %s`, quoteScript(lungList))
}

func TestListStopsAskingDuringAnOutage(t *testing.T) {
	c, b := openForm(t, "board")
	c.abortedPath.Store(new("/v1/consultations"))
	b.askList(lungList + strings.Repeat("A,PAAD,\n", 19) + "Z,GBM,\n")
	b.waitForText("#board-status", "0 of 21 patients answered")
	c.expectNoRequestWith(`"profile":{"cancer_type":"GB`)
	c.abortedPath.Store(nil)
	b.click("#board-retry")
	b.waitForText("#board-status", "21 of 21 patients answered")
}

func TestExportedLinkAvoidsFailedCoordinator(t *testing.T) {
	c, b := openForm(t, "board")
	b.readListText(lungList)
	b.waitForText("#board-status", "all understood")
	c.servers[0].Close()
	b.click("#board-ask")
	b.waitForText("#board-status", "1 of 1 patient answered")
	b.waitUntil(`window.link?.startsWith(%q) || void import("/assets/answer.js").then((module) => (window.link = module.getPermanentLink("q")))`, c.servers[1].URL)
	if row := strings.Join(b.exportList()[1], " "); !strings.Contains(row, c.servers[1].URL+"/#query=") {
		t.Errorf("the exported row is %q, expected a link to %s", row, c.servers[1].URL)
	}
}

func TestPartlyEditedIdentifierIsNotSent(t *testing.T) {
	for _, test := range []struct{ label, identifier, part string }{{"Ann Lee", "943 476 5919", "943 476"}, {"Ann Lee", "12/03/1961", "12/03"}, {"48213", "48213", "R 4821"}, {"A12", "(A12)", "(A12"}} {
		t.Run(test.identifier, func(t *testing.T) {
			c, b := openForm(t, "board")
			b.readListText(fmt.Sprintf("Label,Dx,Findings\n%s,LUAD,EGFR L858R %s", test.label, test.identifier))
			b.waitForText("#board-status", "Not understood")
			b.evaluate(`((cell) => (cell.focus(), cell.selectionStart = cell.value.length))(document.querySelector('[aria-label="Findings"]'))`)
			b.typeKeys(strings.Repeat(kb.Backspace, len(test.identifier)), kb.Tab)
			b.waitForText("#board-status", "all understood")
			c.expectNoRequestWith(test.part)

			b.typeKeys("IV 123-45-6789", kb.Tab)
			b.waitForText("#board-status", "Not understood")
			c.expectNoRequestWith("IV 123")
		})
	}
}

func (b *tab) selectRole(columnIndex int, role string) {
	b.t.Helper()
	b.waitUntil(`((select) => (select.value = %q, select.dispatchEvent(new Event("change"))))(document.querySelector("#column-role-%d"))`, role, columnIndex)
}

func (b *tab) confirmRolesAndAsk() {
	b.t.Helper()
	b.click("#board-confirm")
	b.waitForText("#board-status", "patient")
	b.click("#board-ask")
}

func TestTherapyUnderAnUnknownHeadingIsNotSuggested(t *testing.T) {
	for _, heading := range []string{"Prior systemic therapy", "Prior Tx", "Treatment history"} {
		t.Run(heading, func(t *testing.T) {
			_, b := openForm(t, "board")
			b.readListText("Label,Dx,Findings,Age," + heading + "\nA,LUAD,EGFR L858R,61,osimertinib")
			b.confirmRolesAndAsk()
			b.waitForText("#board-status", "1 of 1 patient answered")
			b.click(".board-results a")
			b.waitForText(".unranked", "EGFR inhibitor", "It has already failed")
		})
	}
}

func TestRolesAreAskedOncePerLayout(t *testing.T) {
	const header = "Label,Dx,Findings,Plan\n"
	c, b := openForm(t, "board")
	b.readListText(header + "A,LUAD,EGFR L858R,osimertinib")
	b.click("#board-confirm")
	b.waitForText("#board-error", `"Plan" has no role`)
	b.selectRole(3, "ignore")
	b.click("#board-confirm")
	b.waitForText(".ignored-cells", `"Plan": osimertinib`)

	b = c.openSignedIn(auth.RoleClinician, "board")
	b.readListText(header + "B,PAAD,KRAS G12D,carboplatin")
	b.waitForText(".ignored-cells", "carboplatin")
	b.waitUntil(`!/plan|carboplatin/i.test(JSON.stringify(localStorage))`)
	b.click("#board-roles")
	b.selectRole(3, "prior_therapies")
	b.confirmRolesAndAsk()
	b.waitForText("#board-status", "1 of 1 patient answered")
	c.expectSubmittedProfiles("PAAD|KRAS:G12D|| [] [platinum]")
}

func TestNewTitleRepeatsOnlyTheRolesOfFindings(t *testing.T) {
	const list = "\nFull name,Dx,Variants\nA,LUAD,EGFR L858R"
	c, b := openForm(t, "board")
	b.readListText("Lung board 9 Jan,,Tissue panel" + list)
	b.selectRole(2, "findings")
	b.click("#board-confirm")
	b.waitForText(".board-editor .criteria", "EGFR L858R")

	b = c.openSignedIn(auth.RoleClinician, "board")
	b.readListText("Lung board 6 Feb,,Tissue panel" + list)
	b.waitForText(".board-editor .criteria", "EGFR L858R")

	b = c.openSignedIn(auth.RoleClinician, "board")
	b.readListText("Lung board 6 Feb,,Retracted" + list)
	b.waitForText("#board-columns", "Variants / Retracted")
}

func TestLabelNamesItsOwnRow(t *testing.T) {
	_, b := openForm(t, "board")
	b.readListText("Full name\tDx\tFindings\nJones\tLUAD\t\"EGFR L858R\nTP53 R273H\"\nSmith\tPAAD\t\nSmith\tSKCM\t\nMAR1\tCOAD\t\nJ.\tGIST\t\n")
	b.click("#board-confirm")
	b.replaceCell(`tr:nth-child(5) [aria-label="Label"]`, "Jones")
	b.click("#board-ask")
	b.waitForText("#board-status", "5 of 5 patients answered")
	b.waitForText(".board-results tbody tr:nth-child(2)", "Smith (row 3)", "PAAD")
	b.waitForText(".pack-entry:nth-child(3)", "Smith (row 4)", "SKCM")
	var actual []string
	records := b.exportList()
	for _, record := range records[1:] {
		actual = append(actual, record[0]+" "+record[1][:4])
	}
	if expected := "Jones (row 2) LUAD,Smith (row 3) PAAD,Smith (row 4) SKCM,'MAR1 COAD,Jones (row 6) GIST"; strings.Join(actual, ",") != expected {
		t.Errorf("the export has %q, expected %q", actual, expected)
	}
	if row := strings.Join(records[1], " "); strings.Contains(row, "egfr_inhibitor") || !strings.Contains(row, "EGFR inhibitor") {
		t.Errorf("the exported row is %q, expected the therapy's displayed name", row)
	}
}

func TestWorkbookIsReadAfterTheCoordinatorFails(t *testing.T) {
	c, b := openLungForm(t)
	b.click(`nav a[href="#board"]`)
	c.servers[0].Close()
	b.openListFile(buildWorkbook(t, []any{"Name", "Dx"}, []any{"A", "LUAD"}))
	b.waitForText("#board-status", "1 patient, all understood")
}

func TestCorrectedRowLosesItsNote(t *testing.T) {
	_, b := openForm(t, "board")
	b.readListText(lungList + "B,,KRAS G12C\n")
	b.waitForText(".board-editor", "gives no cancer type")
	b.replaceCell(`tr:nth-child(2) [aria-label="Cancer type"]`, "PAAD")
	b.waitForText("#board-status", "all understood")
	b.waitUntil(`!document.body.innerText.includes("gives no cancer type")`)
}

func TestBackFromAnAnswerReturnsToItsRow(t *testing.T) {
	_, b := openForm(t, "board")
	b.askList(lungList + strings.Repeat("A,PAAD,\n", 25) + "Zimmer,GIST,\n")
	b.waitForText("#board-status", "27 of 27 patients answered")
	b.click(".board-results tr:last-child a")
	b.waitForText("#result", "Board list: Zimmer", "GIST")
	b.evaluate("history.back()")
	b.waitUntil(`scrollY > 0 && document.activeElement.matches(".board-results tr:last-child a")`)
}

func TestDailyLimitIsShownAboveTheList(t *testing.T) {
	c, b := openForm(t, "board")
	c.update(func() {
		c.beforeSubmit = func(backend.Query) error { return &quota.ExceededError{RetryAfter: time.Hour} }
	})
	b.askList(lungList)
	b.waitForText("#board-status", "Your daily limit is reached")
	b.waitUntil(`!document.querySelector("#board-retry")`)
}

func TestLeadingSetIsASetInEveryOutput(t *testing.T) {
	c, b := openForm(t, "board")
	c.update(func() { c.scenario.responders = []int32{15, 5, 4, 3, 6, 15} })
	b.askList("Label,Dx,Findings,Prior\nA,LUAD with brain metastases,EGFR L858R,anti_pd1\n")
	b.waitForText("#board-status", "1 of 1 patient answered")
	first, second := "EGFR inhibitor", "Platinum"
	if strings.HasPrefix(b.evaluate(`document.querySelector(".board-results a").innerText`), second) { // the privacy offset orders equal rates
		first, second = second, first
	}
	headline := first + " and " + second + " are suggested as a set"
	b.waitForText(".board-results", headline, "likely to be the best", first+": ", "; "+second+": ", "Not matched", "brain metastases")
	b.waitForText(".pack", headline, "Not matched", "brain metastases")
	pattern := regexp.MustCompile(fmt.Sprintf(`%s.*\|%s: .*; %s: .*\|brain metastases;[^|]* prior therapy: Anti-PD-1\|follow-up pending\|$`, headline, first, second))
	if row := strings.Join(b.exportList()[1], "|"); !pattern.MatchString(row) {
		t.Errorf("the exported row is %q, expected a match of %s", row, pattern)
	}
}

func TestRecentAnswersHavePagesAndASearch(t *testing.T) {
	c, b := openForm(t, "board")
	b.askList("Label,Dx\nA,GIST\n")
	b.waitForText("#board-status", "1 of 1 patient answered")
	b.click(".board > .card > header button:last-child")
	b.askList("Label,Dx\n" + strings.Repeat("A,PAAD\n", 62))
	b.waitForText("#board-status", "62 of 62 patients answered")
	waitForRowCount := func(count int) { b.waitUntil(`document.querySelectorAll("#recent tbody tr").length === %d`, count) }
	b.click(`nav a[href="#recent"]`)
	waitForRowCount(60)
	b.click("#recent-more")
	waitForRowCount(63)
	b.run(chromedp.Reload())
	b.typeInto("#recent-search", "stromal")
	b.waitForText("#recent tbody tr:only-child", "GIST")
	c.expectNoRequestWith("stromal")
}

func TestCorrectedRoleOutlastsANewTitle(t *testing.T) {
	const list = "\nRef,Dx,Findings\nZimmer,LUAD,EGFR L858R"
	c, b := openForm(t, "board")
	b.readListText("Tumor board 12 Jan,," + list)
	b.selectRole(0, "label")
	b.click("#board-confirm")
	b.waitForValue("[aria-label=Label]", "Zimmer")
	b = c.openSignedIn(auth.RoleClinician, "board")
	b.readListText("Tumor board 19 Jan,," + list)
	b.waitForValue("[aria-label=Label]", "Zimmer")
}

func TestTwoStageColumnsGetNoGuessAndAMisspelledDrugItsName(t *testing.T) {
	_, b := openForm(t, "board")
	b.readListText("Dx,Stage at dx,Current stage,Prior therapies\nLUAD,II,IV,pembrolizumb")
	b.waitForValue("#column-role-1", "")
	b.waitForValue("#column-role-2", "")
	b.selectRole(1, "ignore")
	b.selectRole(2, "stage")
	b.click("#board-confirm")
	b.waitForText(".suggestions", "Did you mean pembrolizumab")
}

func TestListWithAwaitedResultsAndADoseIsRead(t *testing.T) {
	c, b := openForm(t, "board")
	b.readListText("Label,Dx,Mutations,Biomarkers,Stage,Prior therapies\nA,TBD,pending,pending,TBD,\nB,COAD,none detected,MSI-H,IV,\"capecitabine 1,000 mg\"\n")
	b.waitForValue("#column-role-3", "findings")
	b.click("#board-confirm")
	b.waitForText("#board-status", "Not understood: 1 of 2")
	b.click("#board-ask")
	b.waitForText("#board-status", "1 of 2 patients answered")
	b.waitForText(".board-results tbody tr:nth-child(2)", "MSI high", `No finding: "Mutations" (none detected)`)
	require.Equal(t, strings.Join(c.listQueries()[0].Profile.PriorTherapies, ", "), "fluoropyrimidine")
}

func TestExcel97WorkbookGetsItsOwnError(t *testing.T) {
	_, b := openForm(t, "board")
	b.openListFile("\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1" + strings.Repeat("\x00", 504))
	b.waitForText(".board [role=alert]", "save it as .xlsx")
}

func TestExportedLabelsStayText(t *testing.T) {
	labels := []string{"(123)", "$5", ".5"}
	_, b := openForm(t, "board")
	b.askList("Label,Dx\n" + strings.Join(labels, ",LUAD\n") + ",LUAD\n")
	b.waitForText("#board-status", "3 of 3 patients answered")
	records := b.exportList()
	for index, label := range labels {
		require.Equal(t, records[index+1][0], "'"+label)
	}
}
