package importer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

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
	file, err := openCSV(rowEndReader{input, &result.ColumnUsage.LastRowEnd})
	if err != nil {
		return err
	}
	if bytes.HasPrefix(file.head, []byte(omop.HeaderPrefix)) {
		reader := csv.NewReader(file.buffered)
		reader.ReuseRecord = true
		return readOMOP(func() ([]string, error) { return file.readFields(reader) }, terms, result)
	}
	header, err := findCSVLayout(file.head, terms)
	if err != nil {
		return err
	}
	reportUnreadHeadings(header.unreadHeadings, terms, result)
	table := newCourseTable("", header.columns, file.estimateRowCount(fileSize), terms, result)
	err = file.readRecords(header, "", result, func(number int, values *record) error {
		return table.addRecord(number, values, nil, nil)
	})
	if err != nil {
		return err
	}
	return table.addCourses()
}

// csvFile is a file whose rows are limited to MaxRowSize.
type csvFile struct {
	limited  *io.LimitedReader
	buffered *bufio.Reader
	// head is the start of the file. It is valid until the first row is read.
	head []byte
}

func openCSV(input io.Reader) (file *csvFile, err error) {
	file = &csvFile{limited: &io.LimitedReader{R: input, N: MaxRowSize}}
	file.buffered = bufio.NewReaderSize(file.limited, readBufferSize)
	if file.head, err = file.buffered.Peek(readBufferSize); errors.Is(err, io.EOF) {
		err = nil
	}
	return file, err
}

func (f *csvFile) estimateRowCount(fileSize int64) int {
	meanRowSize := max(len(f.head)/(1+bytes.Count(f.head, []byte("\n"))), minRowSize)
	return int(min(fileSize/int64(meanRowSize)*9/8, cohort.MaxCourseCount))
}

var errRowTooLong = fmt.Errorf("exceeds the limit of %d MiB; check for an unclosed quote", MaxRowSize>>20)

func (f *csvFile) readFields(reader *csv.Reader) ([]string, error) {
	f.limited.N = MaxRowSize + readBufferSize
	fields, err := reader.Read()
	if f.limited.N == 0 {
		return nil, fmt.Errorf("a row %w", errRowTooLong)
	}
	return fields, err
}

// readRecords calls addRecord for each record below header, and reports the rows that are none.
func (f *csvFile) readRecords(
	header *layout, locationPrefix string, result *Result, addRecord func(int, *record) error,
) error {
	_, _ = f.buffered.Discard(header.bodyOffset) // the bytes are buffered
	reader := newCSVReader(f.buffered, header.separator)
	getLocation := func(number int) string { return locationPrefix + "row " + strconv.Itoa(number) }
	var values record
	for rowCount := 0; rowCount <= cohort.MaxCourseCount; rowCount++ {
		fields, err := f.readFields(reader)
		if errors.Is(err, errRowTooLong) {
			return fmt.Errorf("a row after %s %w", formatCount(rowCount, "data row"), errRowTooLong)
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			result.addError(getLocation(header.headerRow+syntax.StartLine), syntax.Err.Error())
			continue
		} else if err != nil {
			return err
		} else if !slices.ContainsFunc(fields, hasText) {
			continue
		}
		line, _ := reader.FieldPos(0)
		number := header.headerRow + line
		addValues := func() error { return addRecord(number, &values) }
		if err := header.checkFieldCount(fields); err != nil {
			result.addError(getLocation(number), err.Error())
		} else if header.isRepeatedHeader(fields) {
			result.addDropped(getLocation(number), reasonRepeatedHeader)
		} else if err := header.readRecords(fields, &values, addValues); err != nil {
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
