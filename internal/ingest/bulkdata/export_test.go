package bulkdata

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/ingest/bulkdata/bulkdatatest"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

const testSizeLimit = 100

var testFiles = []bulkdatatest.File{{Type: "Patient", Content: "a\nb\n"}, {Type: "OperationOutcome", Content: "c\n"}, {Type: "Condition", Content: "d\n"}}

// runDownload returns the concatenated files, and the delays that the client would have waited.
func runDownload(ctx context.Context, t *testing.T, server config.BulkDataServer) (content string, delays []time.Duration, err error) {
	c, directory := require.Value(newClient(&server)), t.TempDir()
	c.startTimer = func(delay time.Duration) <-chan time.Time {
		delays = append(delays, delay)
		return time.After(0)
	}
	err = c.downloadExport(ctx, directory, testSizeLimit)
	for _, path := range require.Value(filepath.Glob(directory + "/*.ndjson")) {
		content += string(require.Value(os.ReadFile(path)))
	}
	return content, delays, err
}

// newFault replaces the first responseCount responses to GET requests for path. header holds names and values.
func newFault(path string, responseCount, statusCode int, body string, header ...string) bulkdatatest.Export {
	return bulkdatatest.Export{Intercept: func(response http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != path || request.Method == http.MethodDelete || responseCount == 0 {
			return false
		}
		responseCount--
		for index := 0; index < len(header); index += 2 {
			response.Header().Set(header[index], header[index+1])
		}
		response.WriteHeader(statusCode)
		fmt.Fprint(response, body)
		return true
	}}
}

func TestDownloadIsCompleteOrFails(t *testing.T) {
	const outcome = `{"resourceType": "OperationOutcome", "issue": [{"code": "exception", "diagnostics": "disk full"}]}`
	for name, test := range map[string]struct {
		export                        bulkdatatest.Export
		expectedDelays, expectedError string
	}{
		"paged manifest":      {expectedDelays: "[100ms]"},
		"files without token": {export: bulkdatatest.Export{HasPublicFiles: true}},
		"expiring tokens":     {export: bulkdatatest.Export{HasShortTokens: true}, expectedDelays: "[100ms]"},
		"revoked token":       {export: newFault("/files/1", 1, 401, "")},
		"token server down":   {export: newFault("/token", 2, 503, ""), expectedDelays: "[1s 2s 100ms]"},
		"Retry-After":         {export: newFault("/status/0", 2, 202, "", "Retry-After", "120"), expectedDelays: "[2m0s 2m0s 100ms]"},
		"backoff":             {export: newFault("/status/0", 8, 202, "", "Retry-After", ""), expectedDelays: "[1s 2s 4s 8s 16s 32s 1m0s 1m0s 100ms]"},
		"throttled kick-off":  {export: newFault("/$export", 10, 429, "")},
		"interrupted file":    {export: newFault("/files/0", 1, 200, "a\nb\nx\n", "Content-Length", "50")},
		"truncated file":      {export: newFault("/files/0", 99, 200, "a\n", "Content-Length", "4"), expectedError: "unexpected EOF"},
		"failed export":       {export: newFault("/status/0", 99, 500, outcome), expectedError: "disk full"},
		"no status URL":       {export: newFault("/$export", 1, 202, ""), expectedError: "Content-Location"},
		"missing page":        {export: newFault("/status/2", 1, 404, ""), expectedError: "page 3 of the manifest: HTTP status 404"},
		"expired file":        {export: newFault("/files/2", 1, 410, ""), expectedError: "HTTP status 410"},
		"no manifest":         {export: newFault("/status/1", 1, 200, outcome), expectedError: "not a manifest"},
		"large export":        {export: newFault("/files/2", 1, 200, fmt.Sprintf("%*s", testSizeLimit-5, "")), expectedError: "size limit"},
		"redirect to http":    {export: newFault("/files/0", 1, 302, "", "Location", "http://127.0.0.1:0/"), expectedError: "without https"},
		"status URL of http":  {export: newFault("/$export", 1, 202, "", "Content-Location", "http://127.0.0.1:0/"), expectedError: "without https"},
		"cycle of pages": {
			export: newFault("/status/1", 1, 200, `{"transactionTime": "2026", "link": [{"relation": "next", "url": "0"}]}`), expectedError: "cycle",
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := bulkdatatest.NewServer(t)
			test.export.Files = testFiles
			server.SetExport(test.export)
			content, delays, err := runDownload(t.Context(), t, server.Config)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, content, "a\nb\nc\nd\n")
			if test.expectedDelays != "" {
				require.Equal(t, fmt.Sprint(delays), test.expectedDelays)
			}
		})
	}
}

func TestCancelledExportIsDeletedAtTheServer(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isDeleted atomic.Bool
	server := bulkdatatest.NewServer(t)
	server.SetExport(bulkdatatest.Export{Files: testFiles, Intercept: func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/status/0" {
			isDeleted.Store(request.Method == http.MethodDelete)
			cancel()
		}
		return false
	}})
	_, _, err := runDownload(ctx, t, server.Config)
	require.ErrorContains(t, err, "canceled")
	require.Equal(t, isDeleted.Load(), true)
}

func TestAuthorization(t *testing.T) {
	server := bulkdatatest.NewServer(t)
	server.SetExport(bulkdatatest.Export{Files: testFiles})
	server.RegisterKey(t, require.Value(rsa.GenerateKey(rand.Reader, 2048)))
	_, _, err := runDownload(t.Context(), t, server.Config)
	require.NoError(t, err)
	key := require.Value(LoadPublicKeySet(&server.Config)).Keys[0]
	require.Equal(t, key.IsPublic() && key.Algorithm == "RS384" && key.KeyID != "", true)

	unknownClient, untrustedServer := server.Config, server.Config
	unknownClient.ClientID, untrustedServer.CAFile = "other", ""
	for expectedError, settings := range map[string]config.BulkDataServer{"invalid_client": unknownClient, "certificate": untrustedServer} {
		_, delays, err := runDownload(t.Context(), t, settings)
		require.ErrorContains(t, err, expectedError)
		require.Equal(t, len(delays), 0)
	}
}

func TestRetryAfterCanBeADate(t *testing.T) {
	header := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
	require.Equal(t, parseRetryAfter(header, time.Second).Round(10*time.Minute), time.Hour)
	require.Equal(t, parseRetryAfter("Fri, 31 Dec 1999 23:59:59 GMT", time.Second), time.Second)
}
