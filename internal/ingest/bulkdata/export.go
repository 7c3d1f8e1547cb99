// Package bulkdata downloads an export from a FHIR Bulk Data server, as a SMART backend service.
package bulkdata

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/ingest/mcode"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
)

const deleteTimeout = 10 * time.Second

// Download runs an export, and writes up to maxSize bytes of its output and error files to outputDirectory.
// It adds a manifest of these files, by which the importer decides whether the export is complete.
// The file at statePath names the export while it exists at the server, so that the next call deletes that of a killed process.
func Download(ctx context.Context, server *config.BulkDataServer, outputDirectory, statePath string, maxSize int64) error {
	if err := mcode.CheckExportRequest(server.ExportURL); err != nil {
		return err
	}
	c, err := newClient(server)
	if err != nil {
		return err
	}
	return c.downloadExport(ctx, outputDirectory, statePath, maxSize)
}

func (c *client) downloadExport(ctx context.Context, outputDirectory, statePath string, maxSize int64) error {
	defer c.httpClient.CloseIdleConnections()
	if err := c.deleteAbandonedExport(ctx, statePath); err != nil {
		return err
	}
	statusURL, err := c.startExport(ctx)
	if err != nil {
		return fmt.Errorf("start the export: %w", err)
	}
	defer func() {
		if c.deleteExport(ctx, statusURL) {
			_ = os.Remove(statePath) // The next call would only repeat the deletion.
		}
	}()
	if err := durable.WriteFile(statePath, []byte(c.server.TokenURL+"\n"+statusURL.String()), 0o600); err != nil {
		return err
	}
	d := &download{client: c, outputDirectory: outputDirectory, remainingSize: maxSize, isDownloaded: map[string]bool{}}
	return d.downloadPages(ctx, statusURL)
}

// deleteAbandonedExport deletes the export in statePath, unless it belongs to another authorization server.
func (c *client) deleteAbandonedExport(ctx context.Context, statePath string) error {
	state, err := os.ReadFile(statePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if location, isSameServer := strings.CutPrefix(string(state), c.server.TokenURL+"\n"); isSameServer {
		if statusURL, err := url.Parse(location); err == nil {
			c.deleteExport(ctx, statusURL)
		}
	}
	return err
}

func (c *client) startExport(ctx context.Context) (*url.URL, error) {
	exportURL, err := url.Parse(c.server.ExportURL)
	if err != nil {
		return nil, err
	}
	var location string
	kickOff := request{url: exportURL, header: http.Header{"Accept": {"application/fhir+json"}, "Prefer": {"respond-async"}}, needsToken: true, expectedStatus: http.StatusAccepted}
	kickOff.readResponse = func(response *http.Response) error {
		location = response.Header.Get("Content-Location")
		return nil
	}
	err = c.sendRequest(ctx, kickOff)
	// Versions 1 to 3 of the specification require a server to accept GET, and version 4 requires only POST.
	if failure, hasStatus := errors.AsType[*statusError](err); hasStatus && failure.statusCode == http.StatusMethodNotAllowed {
		kickOff.url, kickOff.body = new(*exportURL), encodeParameters(exportURL.Query())
		kickOff.url.RawQuery = ""
		kickOff.header.Set("Content-Type", "application/fhir+json")
		err = c.sendRequest(ctx, kickOff)
	}
	if err != nil {
		return nil, err
	}
	if location == "" {
		return nil, errors.New("the response has no Content-Location header")
	}
	return exportURL.Parse(location)
}

// encodeParameters returns query as a FHIR Parameters resource.
func encodeParameters(query url.Values) []byte {
	resource := map[string]any{"resourceType": "Parameters"}
	var parameters []map[string]string
	for _, name := range slices.Sorted(maps.Keys(query)) {
		for _, value := range query[name] {
			parameters = append(parameters, map[string]string{"name": name, "valueString": value})
		}
	}
	if parameters != nil {
		resource["parameter"] = parameters
	}
	data, _ := json.Marshal(resource) // Every string can be encoded.
	return data
}

// deleteExport cancels the export, or lets the server remove its files. It reports whether a repetition would be useless.
func (c *client) deleteExport(ctx context.Context, statusURL *url.URL) (isFinal bool) {
	if statusURL.Scheme != "https" {
		return true
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), deleteTimeout)
	defer cancel()
	response, err := c.sendHTTPRequest((&http.Request{Method: http.MethodDelete, URL: statusURL, Header: http.Header{}}).WithContext(ctx), true)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode != http.StatusTooManyRequests && !c.isTransient(newStatusError(response))
}
