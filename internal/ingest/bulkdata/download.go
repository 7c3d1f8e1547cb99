package bulkdata

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mcode"
)

const maxPageCount = 100_000

var (
	errTooLarge     = errors.New("the export exceeds the size limit, which is at most the free space of data_dir")
	errUnstableSize = errors.New("the response can be truncated, and no second attempt gave its size")
)

// download is the state of one export.
type download struct {
	*client
	outputDirectory string
	remainingSize   int64
	// files lists the downloaded files by their local names.
	files        []mcode.ManifestFile
	isDownloaded map[string]bool // by URL
}

func (d *download) downloadPages(ctx context.Context, pageURL *url.URL) error {
	merged := mcode.Manifest{Request: d.server.ExportURL}
	for isVisited := map[string]bool{}; pageURL != nil; {
		if isVisited[pageURL.String()] || len(isVisited) == maxPageCount {
			return fmt.Errorf("the next links of the manifest form a cycle, or exceed %d pages", maxPageCount)
		}
		isVisited[pageURL.String()] = true
		page, err := d.readPage(ctx, pageURL)
		if err != nil {
			return fmt.Errorf("read page %d of the manifest: %w", len(isVisited), err)
		}
		merged.TransactionTime, merged.Deleted = page.TransactionTime, append(merged.Deleted, page.Deleted...)
		if mcode.CheckExportRequest(page.Request) != nil { // A server can add a restriction, which the importer then refuses.
			merged.Request = page.Request
		}
		if err := d.downloadFiles(ctx, pageURL, page); err != nil {
			return err
		}
		next, hasNext := page.FindNextURL()
		if !hasNext {
			break
		}
		if pageURL, err = pageURL.Parse(next); err != nil {
			return err
		}
	}
	merged.Output = d.files
	data, err := json.Marshal(merged)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(d.outputDirectory, mcode.ManifestFileName), data, 0o600)
}

// readPage polls until the export is complete, so it reads no partial manifest.
func (d *download) readPage(ctx context.Context, pageURL *url.URL) (page mcode.Manifest, err error) {
	err = d.sendRequest(ctx, request{url: pageURL, header: http.Header{"Accept": {"application/json"}}, needsToken: true, expectedStatus: http.StatusOK,
		readResponse: func(response *http.Response) error {
			page = mcode.Manifest{}
			return json.NewDecoder(io.LimitReader(response.Body, maxJSONSize)).Decode(&page)
		}})
	if err == nil && page.TransactionTime == "" {
		err = errors.New("the response has no transactionTime, so it is not a manifest")
	}
	return page, err
}

// downloadFiles reads page again if the server refuses a URL, because a signed one expires.
func (d *download) downloadFiles(ctx context.Context, pageURL *url.URL, page mcode.Manifest) error {
	files := page.ListFiles()
	for index := range files {
		err := d.downloadFile(ctx, pageURL, files[index], page.RequiresAccessToken)
		if failure, hasStatus := errors.AsType[*statusError](err); hasStatus && failure.statusCode < http.StatusInternalServerError {
			if renewed, pageErr := d.readPage(ctx, pageURL); pageErr == nil && renewURLs(files, renewed.ListFiles()) {
				err = d.downloadFile(ctx, pageURL, files[index], renewed.RequiresAccessToken)
			}
		}
		if err != nil {
			return fmt.Errorf("download file %d (type %.64q): %w", len(d.files)+1, files[index].Type, err)
		}
	}
	return nil
}

// renewURLs replaces each of files by its entry in renewed, and reports whether both list the same files.
// An entry is identified by its URL without the query, or else by its index.
func renewURLs(files, renewed []mcode.ManifestFile) bool {
	getPath := func(file mcode.ManifestFile) string {
		path, _, _ := strings.Cut(file.URL, "?")
		return path
	}
	if len(renewed) != len(files) {
		return false
	}
	indexesByPath := map[string]int{}
	for index, file := range files {
		indexesByPath[getPath(file)] = index + 1
	}
	if len(indexesByPath) == len(files) {
		slices.SortStableFunc(renewed, func(a, b mcode.ManifestFile) int { return indexesByPath[getPath(a)] - indexesByPath[getPath(b)] })
	}
	isSame := slices.EqualFunc(files, renewed, func(a, b mcode.ManifestFile) bool {
		return a.Type == b.Type && *cmp.Or(a.Count, new(-1)) == *cmp.Or(b.Count, new(-1))
	})
	if isSame {
		copy(files, renewed)
	}
	return isSame
}

func (d *download) downloadFile(ctx context.Context, pageURL *url.URL, file mcode.ManifestFile, needsToken bool) error {
	fileURL, err := pageURL.Parse(file.URL)
	if err != nil || file.URL == "" {
		return errors.New("its url is missing or invalid")
	}
	if d.isDownloaded[fileURL.String()] {
		return nil
	}
	name, size, lines := fmt.Sprintf("%06d.ndjson", len(d.files)+1), int64(0), &lineCounter{}
	largestSize := int64(-1)
	readResponse := func(response *http.Response) error {
		output, err := os.OpenFile(filepath.Join(d.outputDirectory, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		lines = &lineCounter{}
		size, err = io.Copy(io.MultiWriter(output, lines), io.LimitReader(response.Body, d.remainingSize+1))
		// Such a body ends with its connection, so a lost connection looks like its end.
		isUndelimited := response.ProtoMajor == 1 && response.ContentLength < 0 && response.TransferEncoding == nil && !response.Uncompressed
		mayBeTruncated := file.Count == nil && isUndelimited || file.Count != nil && lines.lineCount < *file.Count
		if size > d.remainingSize {
			err = errTooLarge
		} else if err == nil && mayBeTruncated && size != largestSize {
			err, largestSize = errUnstableSize, max(largestSize, size)
		}
		return errors.Join(err, output.Close())
	}
	err = d.sendRequest(ctx, request{url: fileURL, header: http.Header{"Accept": {"application/fhir+ndjson"}}, needsToken: needsToken,
		expectedStatus: http.StatusOK, readResponse: readResponse})
	if err != nil {
		return err
	}
	d.isDownloaded[fileURL.String()], d.remainingSize = true, d.remainingSize-size
	d.files = append(d.files, mcode.ManifestFile{Type: file.Type, URL: name, Count: cmp.Or(file.Count, &lines.lineCount)})
	return nil
}

// lineCounter counts the lines that are not blank.
type lineCounter struct {
	lineCount int
	isInLine  bool
}

func (c *lineCounter) Write(data []byte) (int, error) {
	for _, character := range data {
		if character == '\n' {
			c.isInLine = false
		} else if !c.isInLine && character > ' ' && character < 0x80 { // A byte-order mark starts no line.
			c.lineCount, c.isInLine = c.lineCount+1, true
		}
	}
	return len(data), nil
}
