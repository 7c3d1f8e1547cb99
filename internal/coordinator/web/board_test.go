package web

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/xuri/excelize/v2"

	"tolvera.example/oncopool/internal/coordinator/api"
	"tolvera.example/oncopool/internal/coordinator/consultation"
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
	b.waitForText("#board-status", "Not understood: 2 of 4")
	b.waitForText(".board", "not used or sent: Born", `gene "EGRF"`, `stage "VII"`)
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
	b.waitForText(".board-results tbody tr:nth-child(1)", "EGFR L858R · TP53 R273H", "RB1 loss", "EGFR inhibitor ranks first")
	b.waitForText(".board-results tr:nth-child(2)", "<b>SECRET, 2</b>", "Insufficient evidence", "any line of therapy: EGFR inhibitor ranks first")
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
		if log := c.requestLog.String(); len(queryIDs) != 3 || strings.Contains(log, "SECRET") || !strings.Contains(log, "carboplatin") {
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
	b.click("#board-export")
	b.waitUntil("window.exported")
	return require.Value(csv.NewReader(strings.NewReader(b.evaluate("exported"))).ReadAll())
}

const lungList = "Label,Cancer type,Findings\nSECRET,LUAD,EGFR L858R\n"

func TestUnreadCellsAreNamedInEveryOutput(t *testing.T) {
	c, b := openForm(t, "board")
	b.askList("Label,Cancer type,Findings,,Other results\nA,LUAD,EGFR L858R; BRCA2 N372H (benign),SECRET,EGFR T790M\nLung,,,,\n")
	b.waitForText("#board-status", "1 of 1 patient answered")
	b.run(chromedp.Reload())
	b.waitForText("#board-status", "1 of 1 patient answered")
	const cellNote, rowNote = `Not read: column D (no heading), "Other results".`, "Not read (no tumor profile): row 3."
	b.waitForText(".board-results tbody", cellNote, "N372H")
	b.waitForText(".board > .card", rowNote)
	b.waitForText(".pack", cellNote, "N372H")
	if records := b.exportList(); len(records) != 2 || !regexp.MustCompile(`Other results.*N372H.*row 3`).MatchString(records[1][len(records[1])-1]) {
		t.Errorf("the export is %q, expected one patient with the notes", records)
	}
	b.click("#board-edit")
	b.waitForText(".board", "Check the notes", cellNote, rowNote)
	b.waitUntil(`!/all understood|No site has been asked/.test(document.body.innerText)`)
	c.expectNoRequestWith("SECRET")
}

func TestErrorValuesAndOversizedRowsAreNotAsked(t *testing.T) {
	c, b := openForm(t, "board")
	longRows := strings.Repeat("D,LUAD,EGFR L858R;"+strings.Repeat(" ", 7000)+"TP53,\n", 10)
	b.readListText("Label,Cancer type,Findings,Prior\nA,#N/A,BRAF V600E,\nB,LUAD,#N/A,#N/A\nC,LUAD," + strings.Repeat("x", 70_000) + ",\nE,unknown,BRAF V600E,\n" + longRows)
	b.waitForText("#board-status", "Not understood: 3 of 14")
	b.waitUntil(`document.querySelectorAll("textarea[aria-invalid]").length === 3`)
	b.waitForText(".board-editor tr:nth-child(3)", "the limit is 60000")
	b.waitForText(".board-editor tr:nth-child(4)", "names no cancer type")
	c.expectSubmittedProfiles()
}

func TestRowEditedWhileAskingGetsItsOwnAnswer(t *testing.T) {
	c, b := openForm(t, "board")
	b.readListText(lungList)
	b.waitForText("#board-status", "all understood")
	gate := c.holdRequests("/v1/interpretations/rows")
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
		c.beforeSubmit = func(query api.Query) error {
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
	b.waitForText(".board-results", "any line of therapy: EGFR inhibitor ranks first")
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
