package table

import "testing"

func TestExportedCellsStayText(t *testing.T) {
	for expectedPrefix, cells := range map[string][]string{
		"'": {"=1+1", "@A1", "00123", "1E5", "3/4", "MAR1", "Sept 2", "2-Dec", "TRUE", "4 pm", "(123)", "$5", ".5", "5 €"},
		"":  {"Bed 4", "Mark 1", "LUAD", "17B"},
	} {
		for _, cell := range cells {
			if actual := FormatCSV([][]string{{cell}}); actual != "\ufeff"+expectedPrefix+cell+"\n" {
				t.Errorf("%q is exported as %q, expected the prefix %q", cell, actual, expectedPrefix)
			}
		}
	}
}
