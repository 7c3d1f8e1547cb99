// Package bulkdata downloads an export from a FHIR Bulk Data server, as a SMART backend service.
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
	"time"

	"tolvera.example/oncopool/internal/platform/config"
)

const (
	maxPageCount  = 100_000
	deleteTimeout = 10 * time.Second
)

var errTooLarge = errors.New("the export exceeds the size limit")

// manifest is one page of the response to a completed export.
type manifest struct {
	TransactionTime, Request string
	RequiresAccessToken      bool
	Output, Error, Deleted   []manifestFile
	Link                     []struct{ Relation, URL string }
}

type manifestFile struct {
	Type  string `json:"type"`
	URL   string `json:"url"`
	Count *int   `json:"count,omitempty"`
}

// download is the state of one export.
type download struct {
	*client
	outputDirectory string
	remainingSize   int64
	// files lists the downloaded files by their local names.
	files        []manifestFile
	isDownloaded map[string]bool // by URL
}

// Download runs an export, and writes up to maxSize bytes of its output and error files to outputDirectory.
// It adds a manifest of these files, by which the importer decides whether the export is complete.
func Download(ctx context.Context, server *config.BulkDataServer, outputDirectory string, maxSize int64) error {
	c, err := newClient(server)
	if err != nil {
		return err
	}
	return c.downloadExport(ctx, outputDirectory, maxSize)
}

func (c *client) downloadExport(ctx context.Context, outputDirectory string, maxSize int64) error {
	defer c.httpClient.CloseIdleConnections()
	statusURL, err := c.startExport(ctx)
	if err != nil {
		return fmt.Errorf("start the export: %w", err)
	}
	defer c.deleteExport(ctx, statusURL)
	d := &download{client: c, outputDirectory: outputDirectory, remainingSize: maxSize, isDownloaded: map[string]bool{}}
	return d.downloadPages(ctx, statusURL)
}

func (c *client) startExport(ctx context.Context) (*url.URL, error) {
	exportURL, err := url.Parse(c.server.ExportURL)
	if err != nil {
		return nil, err
	}
	header := http.Header{"Accept": {"application/fhir+json"}, "Prefer": {"respond-async"}}
	var location string
	err = c.sendRequest(ctx, request{exportURL, header, true, http.StatusAccepted, func(response *http.Response) error {
		location = response.Header.Get("Content-Location")
		return nil
	}})
	if err != nil {
		return nil, err
	}
	if location == "" {
		return nil, errors.New("the response has no Content-Location header")
	}
	return exportURL.Parse(location)
}

// deleteExport cancels the export, or lets the server remove its files. They also expire, so a failure is ignored.
func (c *client) deleteExport(ctx context.Context, statusURL *url.URL) {
	if statusURL.Scheme != "https" {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), deleteTimeout)
	defer cancel()
	response, err := c.sendHTTPRequest((&http.Request{Method: http.MethodDelete, URL: statusURL, Header: http.Header{}}).WithContext(ctx), true)
	if err == nil {
		response.Body.Close()
	}
}

func (d *download) downloadPages(ctx context.Context, pageURL *url.URL) error {
	var merged manifest
	for isVisited := map[string]bool{}; pageURL != nil; {
		if isVisited[pageURL.String()] || len(isVisited) == maxPageCount {
			return fmt.Errorf("the next links of the manifest form a cycle, or exceed %d pages", maxPageCount)
		}
		isVisited[pageURL.String()] = true
		page, err := d.readPage(ctx, pageURL)
		if err != nil {
			return fmt.Errorf("read page %d of the manifest: %w", len(isVisited), err)
		}
		merged.TransactionTime, merged.Request = page.TransactionTime, cmp.Or(merged.Request, page.Request, d.server.ExportURL)
		merged.Deleted = append(merged.Deleted, page.Deleted...)
		for index := range page.Error { // Unlike an output file, an error file without a count may be empty.
			page.Error[index].Count = cmp.Or(page.Error[index].Count, new(0))
		}
		for _, file := range slices.Concat(page.Error, page.Output) {
			if err := d.downloadFile(ctx, pageURL, file, page.RequiresAccessToken); err != nil {
				return fmt.Errorf("download file %d (type %.64q): %w", len(d.files)+1, file.Type, err)
			}
		}
		pageURL, err = page.findNextURL(pageURL)
		if err != nil {
			return err
		}
	}
	data, err := json.Marshal(map[string]any{
		"transactionTime": merged.TransactionTime, "request": merged.Request, "output": d.files, "deleted": merged.Deleted,
	})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(d.outputDirectory, "manifest.json"), data, 0o600)
}

// findNextURL returns nil for the last page.
func (m *manifest) findNextURL(pageURL *url.URL) (*url.URL, error) {
	for _, link := range m.Link {
		if link.Relation == "next" {
			return pageURL.Parse(link.URL)
		}
	}
	return nil, nil
}

// readPage polls until the export is complete, so it reads no partial manifest.
func (d *download) readPage(ctx context.Context, pageURL *url.URL) (page manifest, err error) {
	header := http.Header{"Accept": {"application/json"}}
	err = d.sendRequest(ctx, request{pageURL, header, true, http.StatusOK, func(response *http.Response) error {
		page = manifest{}
		return json.NewDecoder(io.LimitReader(response.Body, maxJSONSize)).Decode(&page)
	}})
	if err == nil && page.TransactionTime == "" {
		err = errors.New("the response has no transactionTime, so it is not a manifest")
	}
	return page, err
}

func (d *download) downloadFile(ctx context.Context, pageURL *url.URL, file manifestFile, needsToken bool) error {
	fileURL, err := pageURL.Parse(file.URL)
	if err != nil || file.URL == "" {
		return errors.New("its url is missing or invalid")
	}
	if d.isDownloaded[fileURL.String()] {
		return nil
	}
	name, size := fmt.Sprintf("%06d.ndjson", len(d.files)+1), int64(0)
	header := http.Header{"Accept": {"application/fhir+ndjson"}}
	err = d.sendRequest(ctx, request{fileURL, header, needsToken, http.StatusOK, func(response *http.Response) error {
		output, err := os.OpenFile(filepath.Join(d.outputDirectory, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		size, err = io.Copy(output, io.LimitReader(response.Body, d.remainingSize+1))
		if size > d.remainingSize {
			err = errTooLarge
		}
		return errors.Join(err, output.Close())
	}})
	if err != nil {
		return err
	}
	d.isDownloaded[fileURL.String()], d.remainingSize = true, d.remainingSize-size
	d.files = append(d.files, manifestFile{file.Type, name, file.Count})
	return nil
}
