package web

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/xuri/excelize/v2"
	"golang.org/x/text/encoding/unicode"

	"tolvera.example/oncopool/internal/coordinator/boardlist"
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
	b.evaluate(fmt.Sprintf(`((input, transfer) => (transfer.items.add(%s), input.files = transfer.files, input.dispatchEvent(new Event("change"))))(document.querySelector("#board-file"), new DataTransfer())`,
		formatFileExpression(buildWorkbook(t, []any{"Tumor board, SECRET ward"}, []any{"Patient", "Born", "Diagnosis", "Findings", "Stage", "Line", "Prior therapies"},
			[]any{"=SECRET+1", "SECRET date", "lung adenocarcinoma", "TP53 R273H; RB1 loss; EGFR L858R", "IVB", 1, "none"},
			[]any{"<b>SECRET, 2</b>", nil, "LUAD", "EGFR L858R", 4, 3, "carboplatin"},
			[]any{"SECRET 3", nil, "LUAD", "EGRF L858R", "VII"}, []any{"SECRET 4", nil, "LAUD"}))))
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

	b.evaluate(`(URL.createObjectURL = (blob) => (blob.text().then((text) => (window.exported = text)), ""), HTMLAnchorElement.prototype.click = () => {})`)
	b.click("#board-export")
	b.waitUntil("window.exported")
	records, err := csv.NewReader(strings.NewReader(b.evaluate("exported"))).ReadAll()
	require.NoError(t, err)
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

func TestPageAndTerminalReadTheSameList(t *testing.T) {
	const header, patient = "Label,Cancer type,Findings,Line\n", `A, "x" & ü|LUAD|EGFR; KRAS|2`
	const clean = header + `"A, ""x"" & ü",LUAD,EGFR; KRAS,2`
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	_, b := openForm(t, "")
	for content, expected := range map[string]string{
		clean: patient, utf16Text: patient, "\ufeff" + clean + "\n,,,\n\n" + header: patient, strings.ReplaceAll(clean, "\n", "\r"): patient,
		"Board \"A\", Monday\r\n\r\nLINE;cancer_type ;Biomarker 1;Biomarker 2;MRN\r\n2; LUAD;EGFR;KRAS;\"A, \"\"x\"\" & ü\"\r\n": patient,
		buildWorkbook(t, []any{"Name", "Dx", nil, "NGS", "LOT"}, nil, []any{`A, "x" & ü`, "LUAD", "unnamed", "EGFR; KRAS", 2}):   patient,
		"Patient\tDiagnosis\tFindings\tLine\nA\tLUAD\t\"EGFR\nKRAS\"\n\tPAAD":                                                    "A|LUAD|EGFR\nKRAS|/Row 4|PAAD||",
		header + "Smith, Jo,LUAD,EGFR,2":           "error: the cell count of row 2 is 5",
		header + "Smith, Jo,LUAD":                  "error: the cell count of row 2 is 3",
		header + "\"A,LUAD,EGFR,2":                 "error: quote",
		header + "M\xfcller,LUAD,EGFR,2":           "error: not UTF-8",
		header + strings.Repeat("A,LUAD,,\n", 151): "error: limit of 150 patients",
		header:                                 "error: no patient",
		"A,LUAD,EGFR,2":                        "error: no header row",
		"Label,Cancer type,Genes\nA,LUAD,EGFR": `error: unknown column "Genes"`,
		"Cancer type,Diagnosis,Findings\nLUAD,LUSC,EGFR": "error: mean the same",
		"PK\x03\x04 truncated":                           "error: not a valid .xlsx",
	} {
		var rows []string
		if list, err := boardlist.Read(strings.NewReader(content)); err != nil {
			rows = []string{"error: " + err.Error()}
		} else {
			for _, p := range list.Patients {
				rows = append(rows, strings.Join([]string{p.Label, p.CancerType, p.Findings, p.Line}, "|"))
			}
		}
		b.evaluate(fmt.Sprintf(`(window.parsed = "", import("/assets/table.js").then((module) => module.readListFile(%s)).then(
			(list) => list.patients.map(({label, values}) => [label, values.cancer_type, values.findings, values.line].join("|")).join("/"),
			(error) => "error: " + error.message).then((text) => (window.parsed = text)))`, formatFileExpression(content)))
		b.waitUntil("window.parsed")
		for reader, actual := range map[string]string{"terminal": strings.Join(rows, "/"), "page": b.evaluate("parsed")} {
			if cause, isError := strings.CutPrefix(expected, "error: "); actual != expected && (!isError || !strings.Contains(actual, cause)) {
				t.Errorf("the %s reads %.80q as %q, expected %q", reader, content, actual, expected)
			}
		}
	}
}
