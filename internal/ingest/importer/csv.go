package importer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/omop"
	"tolvera.example/oncopool/internal/site/cohort"
)

// minRowSize, in bytes, bounds the estimate of the row count.
const minRowSize = 24

func readCaseFile(path string, files *inputFiles, terms *mapping.Mapping, result *Result) error {
	if err := files.addSizes(path); err != nil {
		return err
	}
	if isWorkbook(path) {
		return readWorkbook(path, files, terms, result)
	}
	return files.readFile(path, func(input io.Reader) error { return readCSV(input, files.totalByteCount, terms, result) })
}

func readCSV(input io.Reader, fileSize int64, terms *mapping.Mapping, result *Result) error {
	limited := &io.LimitedReader{R: rowEndReader{input, &result.ColumnUsage.LastRowEnd}, N: MaxRowSize}
	buffered := bufio.NewReaderSize(limited, readBufferSize)
	head, err := buffered.Peek(readBufferSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if bytes.HasPrefix(head, []byte(omop.HeaderPrefix)) {
		reader := csv.NewReader(buffered)
		reader.ReuseRecord = true
		return readOMOP(func() ([]string, error) {
			limited.N = MaxRowSize + readBufferSize
			fields, err := reader.Read()
			if limited.N == 0 {
				return nil, fmt.Errorf("a row exceeds the limit of %d MiB", MaxRowSize>>20)
			}
			return fields, err
		}, terms, result)
	}
	header, err := findCSVLayout(head, terms)
	if err != nil {
		return err
	}
	header.reportUnreadHeadings(terms, result)
	meanRowSize := max(len(head)/(1+bytes.Count(head, []byte("\n"))), minRowSize)
	table := newCourseTable("", header.columns, int(min(fileSize/int64(meanRowSize)*9/8, cohort.MaxCourseCount)), terms, result)
	_, _ = buffered.Discard(header.bodyOffset) // the bytes are buffered
	reader := newCSVReader(buffered, header.separator)
	for rowCount := 0; rowCount <= cohort.MaxCourseCount; rowCount++ {
		limited.N = MaxRowSize + readBufferSize
		fields, err := reader.Read()
		if limited.N == 0 {
			return fmt.Errorf("a row after %s exceeds the limit of %d MiB; check for an unclosed quote", formatCount(rowCount, "data row"), MaxRowSize>>20)
		} else if errors.Is(err, io.EOF) {
			return table.addCourses()
		} else if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			result.addError(table.getLocation(header.headerRow+syntax.StartLine), syntax.Err.Error())
			continue
		} else if err != nil {
			return err
		} else if !slices.ContainsFunc(fields, hasText) {
			continue
		}
		line, _ := reader.FieldPos(0)
		if err := header.checkFieldCount(fields); err != nil {
			result.addError(table.getLocation(header.headerRow+line), err.Error())
		} else if err := header.addRow(header.headerRow+line, fields, table); err != nil {
			return err
		}
	}
	return errTooManyRows
}

// rowEndReader sets end to describe the last byte that it has read.
type rowEndReader struct {
	input io.Reader
	end   *RowEnd
}

func (r rowEndReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.input.Read(buffer)
	switch {
	case byteCount == 0:
	case buffer[byteCount-1] == '\n':
		*r.end = RowTerminated
	default:
		*r.end = RowUnterminated
	}
	return byteCount, err
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	reader.TrimLeadingSpace = separator != '\t' // it would also trim the separators of empty fields
	return reader
}

// findCSVLayout selects the row and the separator that give the most known columns.
func findCSVLayout(head []byte, terms *mapping.Mapping) (*layout, error) {
	if len(bytes.TrimSpace(head)) == 0 {
		return nil, fmt.Errorf("file is empty, expected the header %s", expectedHeader)
	}
	best, row, offset := newEmptyLayout(terms), 0, 0
	for line := range bytes.Lines(head) {
		row++
		if row > maxHeaderRow || best.err == nil {
			break
		}
		for _, separator := range ",;\t|" {
			reader := newCSVReader(bytes.NewReader(head[offset:]), separator)
			header, err := reader.Read()
			if err != nil { // A title need not be valid CSV.
				reader = newCSVReader(bytes.NewReader(line), separator)
				header, _ = reader.Read()
			}
			// A quoted name can have line breaks.
			record := head[offset:][:reader.InputOffset()]
			lastRow := row + bytes.Count(bytes.TrimSuffix(record, []byte("\n")), []byte("\n"))
			if candidate := newLayout(header, lastRow, terms); candidate.foundCount > best.foundCount {
				candidate.separator, candidate.bodyOffset, best = separator, offset+len(record), candidate
			}
		}
		offset += len(line)
	}
	return best, best.err
}

// checkFieldCount refuses a CSV row whose values may be under the wrong columns.
func (l *layout) checkFieldCount(fields []string) error {
	namedCount := len(l.foldedHeader)
	for namedCount > 0 && l.foldedHeader[namedCount-1] == "" {
		namedCount--
	}
	if len(fields) < namedCount {
		return fmt.Errorf("%s, but the header has %d; export again if the file is truncated, or remove the row if it is a total or a comment", formatCount(len(fields), "field"), namedCount)
	}
	isShifted := slices.ContainsFunc(fields[namedCount:], hasText) || (len(fields) > len(l.foldedHeader) && l.positions[columnBiomarkers] != namedCount-1)
	// An unquoted separator in the biomarkers can move values to a later column without a name.
	for position := max(l.positions[columnBiomarkers], 0) + 1; position < namedCount; position++ {
		isShifted = isShifted || (l.foldedHeader[position] == "" && hasText(fields[position]))
	}
	if isShifted {
		return fmt.Errorf("a field has no column name in the header; put a value that contains the separator %q in double quotes", l.separator)
	}
	return nil
}
