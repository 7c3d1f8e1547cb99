package workbook

import (
	"errors"
	"fmt"

	"github.com/xuri/excelize/v2"
)

// maxFormatCount bounds the number formats that FormatCell applies. Excel permits about 250 in a workbook.
const maxFormatCount = 1000

type xmlStyles struct {
	Formats []struct {
		ID   int    `xml:"numFmtId,attr"`
		Code string `xml:"formatCode,attr"`
	} `xml:"numFmts>numFmt"`
	CellStyles []struct {
		FormatID int `xml:"numFmtId,attr"`
		FontID   int `xml:"fontId,attr"`
	} `xml:"cellXfs>xf"`
	Fonts []xmlFont `xml:"fonts>font"`
}

type xmlFont struct {
	Strike *struct {
		Value string `xml:"val,attr"`
	} `xml:"strike"`
}

func (f xmlFont) isStruck() bool {
	return f.Strike != nil && f.Strike.Value != "0" && f.Strike.Value != "false"
}

func (s *xmlStyles) isStruck(styleIndex int32) bool {
	if styleIndex < 0 || int(styleIndex) >= len(s.CellStyles) {
		return false
	}
	fontID := s.CellStyles[styleIndex].FontID
	return fontID >= 0 && fontID < len(s.Fonts) && s.Fonts[fontID].isStruck()
}

// numberFormats applies number formats. excelize exports its formatter only through a cell of a file.
type numberFormats struct {
	styles xmlStyles
	file   *excelize.File
	// styleIDs maps a format id to its style in file.
	styleIDs map[int]int
}

// FormatCell returns the text that a spreadsheet displays for cell, such as 00123456 for the number 123456.
// A date in the reader's regional format is returned as 2021-03-24, and a number without a format with all its digits.
func (w *Workbook) FormatCell(cell Cell) (string, error) {
	formats := &w.formats
	if cell.Kind != Number || cell.styleIndex < 0 || int(cell.styleIndex) >= len(formats.styles.CellStyles) {
		return cell.Value, nil
	}
	formatID := formats.styles.CellStyles[cell.styleIndex].FormatID
	if formatID == 0 {
		return cell.Value, nil
	}
	if formats.file == nil {
		formats.file, formats.styleIDs = excelize.NewFile(excelize.Options{ShortDatePattern: "yyyy-mm-dd"}), map[int]int{}
		if err := formats.file.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: &w.Is1904}); err != nil {
			return "", err
		}
	}
	styleID, err := formats.getStyleID(formatID)
	if err != nil {
		return "", fmt.Errorf("number format %d: %w", formatID, err)
	}
	const sheet, reference = "Sheet1", "A1"
	if err := errors.Join(formats.file.SetCellDefault(sheet, reference, cell.Value), formats.file.SetCellStyle(sheet, reference, reference, styleID)); err != nil {
		return "", err
	}
	return formats.file.GetCellValue(sheet, reference)
}

func (f *numberFormats) getStyleID(formatID int) (int, error) {
	if styleID, isKnown := f.styleIDs[formatID]; isKnown {
		return styleID, nil
	}
	if len(f.styleIDs) >= maxFormatCount {
		return 0, fmt.Errorf("format count exceeds the limit of %d", maxFormatCount)
	}
	style := excelize.Style{NumFmt: formatID}
	for _, format := range f.styles.Formats {
		if format.ID == formatID && format.Code != "" {
			style = excelize.Style{CustomNumFmt: &format.Code}
		}
	}
	styleID, err := f.file.NewStyle(&style)
	if err == nil {
		f.styleIDs[formatID] = styleID
	}
	return styleID, err
}
