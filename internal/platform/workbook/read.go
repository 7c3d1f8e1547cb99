package workbook

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"golang.org/x/net/html/charset"
)

// bytesPerMergedCell converts the size limit into a limit on the cells that merged ranges cover.
const bytesPerMergedCell = 64

// archiveReader decodes the parts of one file.
type archiveReader struct {
	// parts has lower-case names without a leading slash.
	parts                                   map[string]*zip.File
	maxSize, remainingSize, mergedCellCount int64
	sharedStrings                           []string
	isStringStruck                          []bool
	styles                                  *xmlStyles
	// isCalculationPending is set if the file asks to be recalculated when it is opened.
	isCalculationPending bool
}

type xmlRelationship struct {
	ID     string `xml:"Id,attr"`
	Type   string `xml:"Type,attr"`
	Target string `xml:"Target,attr"`
}

type xmlWorkbook struct {
	Properties struct {
		Is1904 bool `xml:"date1904,attr"`
	} `xml:"workbookPr"`
	Calculation struct {
		IsPending bool `xml:"fullCalcOnLoad,attr"`
	} `xml:"calcPr"`
	Sheets []struct {
		Name           string `xml:"name,attr"`
		State          string `xml:"state,attr"`
		RelationshipID string `xml:"id,attr"`
	} `xml:"sheets>sheet"`
}

// xmlString is plain or rich text. Its phonetic runs are not part of the value.
type xmlString struct {
	Text string   `xml:"t"`
	Runs []xmlRun `xml:"r"`
}

type xmlRun struct {
	Text string  `xml:"t"`
	Font xmlFont `xml:"rPr"`
}

// Read decodes every sheet of content. It returns an error if any part that holds cells is
// missing or malformed, or if these parts exceed maxSize bytes after decompression.
func Read(content []byte, maxSize int64) (*Workbook, error) {
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, fmt.Errorf("expected an .xlsx workbook without a password: %w", err)
	}
	reader := &archiveReader{parts: map[string]*zip.File{}, maxSize: maxSize, remainingSize: maxSize}
	for _, file := range archive.File {
		reader.parts[normalizePartName(file.Name)] = file
	}
	relationships, err := reader.readRelationships("")
	if err != nil {
		return nil, fmt.Errorf("expected an .xlsx workbook: %w", err)
	}
	for _, relationship := range relationships {
		if path.Base(relationship.Type) == "officeDocument" {
			return reader.readWorkbook(relationship.Target)
		}
	}
	return nil, errors.New("expected an .xlsx workbook, but the archive has no main document")
}

func (r *archiveReader) readWorkbook(partName string) (*Workbook, error) {
	var document xmlWorkbook
	if err := r.decodePart(partName, &document); err != nil {
		return nil, err
	}
	relationships, err := r.readRelationships(partName)
	if err != nil {
		return nil, err
	}
	result, targets := &Workbook{Is1904: document.Properties.Is1904}, map[string]string{}
	r.isCalculationPending, r.styles = document.Calculation.IsPending, &result.formats.styles
	for _, relationship := range relationships {
		targets[relationship.ID] = relationship.Target
		if r.parts[relationship.Target] == nil {
			continue // Some writers list parts that they omit. A cell or sheet that needs one fails below.
		}
		switch path.Base(relationship.Type) {
		case "sharedStrings":
			err = r.readSharedStrings(relationship.Target)
		case "styles":
			err = r.decodePart(relationship.Target, &result.formats.styles)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, entry := range document.Sheets {
		rows, hasComments, err := r.readSheet(targets[entry.RelationshipID])
		if err != nil {
			return nil, fmt.Errorf("sheet %.64q: %w", entry.Name, err)
		}
		result.Sheets = append(result.Sheets, Sheet{Name: entry.Name, IsHidden: entry.State != "" && entry.State != "visible", HasComments: hasComments, Rows: rows})
	}
	return result, nil
}

func normalizePartName(name string) string {
	return path.Clean("/" + strings.ToLower(strings.ReplaceAll(name, `\`, "/")))[1:]
}

// readRelationships returns the relationships of the part sourceName, with each Target as a key of r.parts.
func (r *archiveReader) readRelationships(sourceName string) ([]xmlRelationship, error) {
	var document struct {
		Relationships []xmlRelationship `xml:"Relationship"`
	}
	directory, name := path.Split(sourceName)
	err := r.decodePart(directory+"_rels/"+name+".rels", &document)
	for index := range document.Relationships {
		target := &document.Relationships[index].Target
		if !strings.HasPrefix(*target, "/") {
			*target = directory + *target
		}
		*target = normalizePartName(*target)
	}
	return document.Relationships, err
}

func (r *archiveReader) readSharedStrings(partName string) error {
	return r.visitElements(partName, func(decoder *xml.Decoder, start *xml.StartElement) error {
		if start.Name.Local != "si" {
			return nil
		}
		var item xmlString
		err := decoder.DecodeElement(&item, start)
		r.sharedStrings, r.isStringStruck = append(r.sharedStrings, item.getText()), append(r.isStringStruck, item.isStruck())
		return err
	})
}

func (r *archiveReader) decodePart(partName string, document any) error {
	return r.visitElements(partName, func(decoder *xml.Decoder, root *xml.StartElement) error { return decoder.DecodeElement(document, root) })
}

// visitElements calls visit for each start tag that an earlier call has not consumed. It reads to the end
// of the part, so that an unclosed element and a wrong checksum are errors.
func (r *archiveReader) visitElements(partName string, visit func(*xml.Decoder, *xml.StartElement) error) error {
	part := r.parts[partName]
	if part == nil {
		return fmt.Errorf("the part %.128q is missing", partName)
	}
	// Package zip fails a read beyond the declared size.
	if part.UncompressedSize64 > uint64(r.remainingSize) {
		return fmt.Errorf("decompressed size exceeds the limit of %d MiB", r.maxSize>>20)
	}
	r.remainingSize -= int64(part.UncompressedSize64)
	input, err := part.Open()
	if err != nil {
		return err
	}
	defer input.Close()
	decoder, hasRoot := xml.NewDecoder(input), false
	decoder.CharsetReader = charset.NewReaderLabel
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) && hasRoot {
			return nil
		}
		if start, isStart := token.(xml.StartElement); isStart {
			hasRoot, err = true, visit(decoder, &start)
		}
		if err != nil {
			return fmt.Errorf("the part %.128q is not valid: %w; save the workbook again, or export it as CSV", partName, err)
		}
	}
}

func (s *xmlString) getText() string {
	parts := []string{s.Text}
	for _, run := range s.Runs {
		parts = append(parts, run.Text)
	}
	return unescapeText(strings.Join(parts, ""))
}

func (s *xmlString) isStruck() bool {
	return slices.ContainsFunc(s.Runs, func(run xmlRun) bool { return run.Font.isStruck() })
}

// escapePattern matches the escape of ST_Xstring for a character that XML cannot hold, such as _x000D_.
var escapePattern = lazyregexp.New(`_x[0-9A-Fa-f]{4}_`)

func unescapeText(text string) string {
	if !strings.Contains(text, "_x") {
		return text
	}
	return escapePattern.ReplaceAllStringFunc(text, func(escape string) string {
		code, _ := strconv.ParseUint(escape[2:6], 16, 16) // The pattern admits only hexadecimal digits.
		return string(rune(code))
	})
}
