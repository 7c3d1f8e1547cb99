package disclosure

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"slices"
)

// emptyTablesSuffix ends the gob message of a storedVersion whose last three fields are empty: the
// end of the first, the field delta and the end of each other, and the end of the storedVersion.
const emptyTablesSuffix = "\x00\x01\x00\x01\x00\x00"

// tableColumns yields the fields of a recordTable.
type tableColumns struct {
	recordCount, recordBytes int
	hashes, offsets          iter.Seq[uint64]
	writeRecords             func(*bufio.Writer)
}

func (t *recordTable) getColumns() tableColumns {
	offsets := func(yield func(uint64) bool) {
		for index := 0; index < len(t.Offsets) && yield(uint64(t.Offsets[index])); index++ {
			continue
		}
	}
	return tableColumns{len(t.Hashes), len(t.Records), slices.Values(t.Hashes), offsets, func(output *bufio.Writer) { _, _ = output.Write(t.Records) }}
}

func (t *packedTable) getColumns() tableColumns {
	hashes := func(yield func(uint64) bool) {
		t.listRecords(func(hash uint64, _ []byte) bool { return yield(hash) })
	}
	offsets := func(yield func(uint64) bool) {
		var length [binary.MaxVarintLen64]byte
		end := 0
		t.listRecords(func(_ uint64, record []byte) bool {
			offset := end
			end += binary.PutUvarint(length[:], uint64(len(record))) + len(record)
			return yield(uint64(offset))
		})
	}
	return tableColumns{t.recordCount, t.recordBytes, hashes, offsets, func(output *bufio.Writer) {
		for _, record := range t.listRecords {
			_, _ = output.Write(append(binary.AppendUvarint(output.AvailableBuffer(), uint64(len(record))), record...))
		}
	}}
}

// visitIntegers visits the integers that precede the records in the gob encoding of the table. Each field follows its delta of 1.
func (c *tableColumns) visitIntegers(visit func(uint64)) {
	if c.recordCount == 0 {
		return
	}
	for _, column := range [...]iter.Seq[uint64]{c.hashes, c.offsets} {
		visit(1)
		visit(uint64(c.recordCount))
		for value := range column {
			visit(value)
		}
	}
	visit(1)
	visit(uint64(c.recordBytes))
}

// tableSplicer is the output of a gob.Encoder whose first value is a storedVersion with empty tables. It writes that value
// with tables in their place. The encoder would hold them whole, and twice while its buffer grows.
type tableSplicer struct {
	output io.Writer
	// tables is nil once they are written.
	tables []tableColumns
}

// Write takes one whole message, as a gob.Encoder writes them.
func (s *tableSplicer) Write(message []byte) (int, error) {
	length, lengthSize := parseGobUint(message)
	if typeID, _ := parseGobUint(message[lengthSize:]); s.tables == nil || typeID&1 != 0 {
		return s.output.Write(message)
	}
	body, hasSuffix := bytes.CutSuffix(message[lengthSize:], []byte(emptyTablesSuffix))
	if !hasSuffix || length != uint64(len(message)-lengthSize) {
		return 0, errors.New("the gob encoder did not write one message that ends with three empty tables")
	}
	for _, table := range s.tables {
		length += uint64(table.recordBytes)
		table.visitIntegers(func(value uint64) { length += uint64(getGobUintSize(value)) })
	}
	output := bufio.NewWriterSize(s.output, gobPartBytes) // Flush returns its first error.
	writeInteger := func(value uint64) { _, _ = output.Write(appendGobUint(output.AvailableBuffer(), value)) }
	writeInteger(length)
	_, _ = output.Write(body)
	for index, table := range s.tables {
		table.visitIntegers(writeInteger)
		table.writeRecords(output)
		_, _ = output.WriteString(emptyTablesSuffix[2*index:][:2])
	}
	s.tables = nil
	return len(message), output.Flush()
}
