package importer

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Size limits, in bytes.
const (
	MaxExportSize   = 64 << 30  // the files of one export together
	MaxRowSize      = 1 << 20   // one row of a table
	MaxResourceSize = 64 << 20  // one line of an NDJSON file
	MaxBundleSize   = 256 << 20 // one JSON file
)

// ErrExportTooLarge reports an export above MaxExportSize, before or after decompression.
var ErrExportTooLarge = fmt.Errorf("export size exceeds the limit of %d GiB", MaxExportSize>>30)

const (
	readBufferSize = 64 << 10
	gzipExtension  = ".gz"
)

// getContentExtension returns the extension that path has after decompression.
func getContentExtension(path string) string {
	return getExtension(strings.TrimSuffix(strings.ToLower(path), gzipExtension))
}

// inputFiles opens the files of one export and reports the progress over all of them.
type inputFiles struct {
	onProgress                    func(readByteCount, totalByteCount int64) error
	readByteCount, totalByteCount int64
	decompressedByteCount         int64
}

// addSizes adds the files at paths to the total size of the export.
func (f *inputFiles) addSizes(paths ...string) error {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		f.totalByteCount += info.Size()
		if f.totalByteCount > MaxExportSize {
			return ErrExportTooLarge
		}
	}
	return nil
}

// readFile calls read with the text of the file: UTF-8, or what its byte-order mark declares.
func (f *inputFiles) readFile(path string, read func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var content io.Reader = &progressReader{f, file}
	if getExtension(path) == gzipExtension {
		decompressor, err := gzip.NewReader(content)
		if err != nil {
			return fmt.Errorf("read the gzip header: %w", err)
		}
		content = gzipReader{f, decompressor}
	}
	text := bufio.NewReaderSize(transform.NewReader(content, unicode.BOMOverride(transform.Nop)), readBufferSize)
	head, err := text.Peek(readBufferSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if bytes.ContainsRune(head, '\r') && !bytes.ContainsRune(head, '\n') {
		return read(carriageReturnReader{text})
	}
	return read(text)
}

// carriageReturnReader reads a file whose lines end with CR, as Excel's "Macintosh" formats write them.
type carriageReturnReader struct{ input io.Reader }

func (r carriageReturnReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.input.Read(buffer)
	copy(buffer, bytes.ReplaceAll(buffer[:byteCount], []byte("\r"), []byte("\n")))
	return byteCount, err
}

// gzipReader applies MaxExportSize to the decompressed files.
type gzipReader struct {
	files        *inputFiles
	decompressor *gzip.Reader
}

func (r gzipReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.decompressor.Read(buffer)
	r.files.decompressedByteCount += int64(byteCount)
	if r.files.decompressedByteCount > MaxExportSize {
		return 0, ErrExportTooLarge
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the gzip file is truncated")
	}
	return byteCount, err
}

type progressReader struct {
	files *inputFiles
	file  io.Reader
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.file.Read(buffer)
	r.files.readByteCount += int64(byteCount)
	if err == nil && r.files.onProgress != nil {
		err = r.files.onProgress(r.files.readByteCount, r.files.totalByteCount)
	}
	return byteCount, err
}
