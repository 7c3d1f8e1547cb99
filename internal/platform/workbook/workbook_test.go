package workbook

import (
	"fmt"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/platform/workbook/workbooktest"
	"tolvera.example/oncopool/internal/testbed/require"
)

const testSizeLimit = 1 << 20

func readContent(t *testing.T, content string) (*Workbook, error) {
	return Read(workbooktest.BuildFile(t, workbooktest.Sheet{Name: "Cases", Content: content}), testSizeLimit)
}

func formatSheet(t *testing.T, book *Workbook) string {
	var items []string
	for _, row := range book.Sheets[0].Rows {
		for _, cell := range row.Cells {
			text, err := book.FormatCell(cell)
			require.NoError(t, err)
			item := fmt.Sprintf("%s%d=%s%s", FormatColumn(cell.Column), row.Number, text, []string{"", "", "(error)", "(uncalculated)", "(conflict)"}[cell.Kind])
			for index, isSet := range []bool{cell.IsMergedLeft, cell.IsMergedAbove, row.IsHidden, cell.IsColumnHidden} {
				if isSet {
					item += []string{"(left)", "(above)", "(hidden row)", "(hidden column)"}[index]
				}
			}
			items = append(items, item)
		}
	}
	return strings.Join(items, " ")
}

func TestReadKeepsEveryCell(t *testing.T) {
	formatRow := func(cells ...string) string { return workbooktest.FormatRows(cells) }
	for name, test := range map[string]struct{ content, expected string }{
		"types": {formatRow(`<c t="s"><v>0</v></c>`, " ", `<c t="b"><v>1</v></c>`, `<c t="e"><v>#REF!</v></c>`, `<c><v>123456789012345</v></c>`),
			"A1=shared text C1=TRUE D1=#REF!(error) E1=123456789012345"},
		"formats": {formatRow(workbooktest.FormatNumber(123456, workbooktest.StylePadded), workbooktest.FormatNumber(44279, workbooktest.StyleDate), workbooktest.FormatNumber(44256, workbooktest.StyleMonth)),
			"A1=00123456 B1=2021-03-24 C1=Mar-21"},
		"formulas": {formatRow(`<c><f>X1</f><v/></c>`, `<c t="str"><f>X1</f></c>`, `<c><f>X1</f><v>0</v></c>`, `<c t="str"><f>""</f><v></v></c>`, `<c><f>X1</f><v>7</v></c>`),
			"A1=(uncalculated) B1=(uncalculated) C1=(uncalculated) E1=7"},
		"merged ranges": {workbooktest.FormatRows([]string{"a", "", "b"}, []string{"", "x", "c"}, nil) + workbooktest.FormatMergedRanges("A1:B3"),
			"A1=a B1=a(left) C1=b A2=a(above) B2=a(conflict)(left)(above) C2=c"},
		"hidden and far cells": {`<cols><col min="2" max="3" hidden="1"/></cols><sheetData><row r="7" hidden="true"><c><v>1</v></c></row>` +
			`<row r="1048576"><c r="C1048576"><v>2</v></c><c r="XFD1048576"><v>3</v></c></row></sheetData><controls><from><col>1</col><row>1</row></from></controls>`,
			"A7=1(hidden row) C1048576=2(hidden column) XFD1048576=3"},
	} {
		book, err := readContent(t, test.content)
		require.NoError(t, err)
		if actual := formatSheet(t, book); actual != test.expected {
			t.Errorf("%s: got %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestReadRefusesMalformedSheet(t *testing.T) {
	rows := make([][]string, 20)
	for index := range rows {
		rows[index] = []string{"a"}
	}
	for content, expected := range map[string]string{
		workbooktest.FormatRows([]string{"a"}, []string{"b\vc"}, []string{"d"}):            "row 2: XML syntax error",
		"<sheetData><row><c><v>1</v></c></row><!--":                                        "unexpected EOF",
		workbooktest.FormatRows([]string{`<c t="s"><v>1</v></c>`}):                         "none of the 1 shared strings",
		workbooktest.FormatRows([]string{`<c r="B1"/>`, `<c r="B1"/>`}):                    "column 2 follows column 2",
		`<sheetData><row r="2"/><row r="2"/></sheetData>`:                                  "follows row 2",
		workbooktest.FormatRows(rows...) + workbooktest.FormatMergedRanges("A1:XFD999999"): "merged ranges exceeds the limit",
		workbooktest.FormatRows([]string{strings.Repeat("a", testSizeLimit)}):              "decompressed size exceeds the limit",
	} {
		if _, err := readContent(t, content); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), `sheet "Cases"`) {
			t.Errorf("got %v, expected an error with the sheet's name and %q", err, expected)
		}
	}
}

func TestReadListsHiddenAndEmptySheets(t *testing.T) {
	book, err := Read(workbooktest.BuildFile(t, workbooktest.Sheet{Name: "A", State: "visible"}, workbooktest.Sheet{Name: "B", State: "veryHidden"}), testSizeLimit)
	require.NoError(t, err)
	if actual, expected := fmt.Sprint(book.Sheets), "[{A false false []} {B true false []}]"; actual != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
}
