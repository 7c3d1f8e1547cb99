// Package workbooktest builds .xlsx files from the XML of their sheets, which need not be valid.
package workbooktest

import (
	"archive/zip"
	"bytes"
	"fmt"
	"html"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// Style indexes of a cell's attribute s.
const (
	StyleDate   = 1 // the regional short date
	StyleMonth  = 2 // mmm-yy
	StylePadded = 3 // 00000000
	StyleStruck = 4
)

// Sheet is the source of one sheet.
type Sheet struct {
	Name, State string
	// Content is the XML inside the worksheet element.
	Content string
}

// FormatRows returns a sheetData element. A value that starts with "<c" is a cell's XML, and any other is text.
func FormatRows(rows ...[]string) string {
	var data strings.Builder
	for _, row := range rows {
		data.WriteString("<row>")
		for _, value := range row {
			if !strings.HasPrefix(value, "<c") {
				value = `<c t="inlineStr"><is><t>` + html.EscapeString(value) + "</t></is></c>"
			}
			data.WriteString(value)
		}
		data.WriteString("</row>")
	}
	return "<sheetData>" + data.String() + "</sheetData>"
}

// FormatNumber returns the XML of a numeric cell.
func FormatNumber(value, styleIndex int) string {
	return fmt.Sprintf(`<c s="%d"><v>%d</v></c>`, styleIndex, value)
}

// FormatMergedRanges returns a mergeCells element for references such as "B2:B3".
func FormatMergedRanges(references ...string) string {
	return `<mergeCells><mergeCell ref="` + strings.Join(references, `"/><mergeCell ref="`) + `"/></mergeCells>`
}

// BuildFile returns a workbook that asks to be recalculated, and has the one shared string "shared text".
func BuildFile(t testing.TB, sheets ...Sheet) []byte {
	t.Helper()
	const namespace = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
	formatRelationship := func(id, kind, target string) string {
		return fmt.Sprintf(`<Relationship Id=%q Type="%s/%s" Target=%q/>`, id, namespace, kind, target)
	}
	parts := map[string]string{
		"_rels/.rels":          "<Relationships>" + formatRelationship("main", "officeDocument", "xl/workbook.xml") + "</Relationships>",
		"xl/sharedStrings.xml": `<sst><si><r><t>shared</t></r><r><t>_x0020_text</t></r><rPh><t>phonetic</t></rPh></si></sst>`,
		"xl/styles.xml": `<styleSheet><numFmts><numFmt numFmtId="164" formatCode="00000000"/></numFmts>` +
			`<fonts><font/><font><strike/></font></fonts><cellXfs><xf numFmtId="0"/><xf numFmtId="14"/><xf numFmtId="17"/><xf numFmtId="164"/><xf numFmtId="0" fontId="1"/></cellXfs></styleSheet>`,
	}
	entries, relationships := "", formatRelationship("strings", "sharedStrings", "sharedStrings.xml")+formatRelationship("styles", "styles", "/xl/styles.xml")
	for index, sheet := range sheets {
		id := fmt.Sprint("sheet", index+1)
		entries += fmt.Sprintf(`<sheet name=%q r:id=%q`, sheet.Name, id)
		if sheet.State != "" {
			entries += fmt.Sprintf(" state=%q", sheet.State)
		}
		entries, relationships = entries+"/>", relationships+formatRelationship(id, "worksheet", "worksheets/"+id+".xml")
		parts["xl/worksheets/"+id+".xml"] = "<worksheet>" + sheet.Content + "</worksheet>"
	}
	parts["xl/workbook.xml"] = fmt.Sprintf(`<workbook xmlns:r=%q><sheets>%s</sheets><calcPr fullCalcOnLoad="1"/></workbook>`, namespace, entries)
	parts["xl/_rels/workbook.xml.rels"] = "<Relationships>" + relationships + "</Relationships>"
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	for name, content := range parts {
		part, err := archive.Create(name)
		require.NoError(t, err)
		_, err = part.Write([]byte(content))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return buffer.Bytes()
}
