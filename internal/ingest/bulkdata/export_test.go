package bulkdata

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tolvera.example/oncopool/internal/ingest/bulkdata/bulkdatatest"
	"tolvera.example/oncopool/internal/ingest/mcode"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

const testSizeLimit = 100

var testFiles = []bulkdatatest.File{{Type: "Patient", Content: "a\nb\n"}, {Type: "OperationOutcome", Content: "c\n"}, {Type: "Condition", Content: "d\n"}}

// runDownload returns the concatenated files, and the delays that the client would have waited.
func runDownload(ctx context.Context, t *testing.T, server config.BulkDataServer) (content string, delays []time.Duration, err error) {
	return runDownloadWith(ctx, t, server, t.TempDir()+"/state", bodyIdleTimeout)
}

func runDownloadWith(ctx context.Context, t *testing.T, server config.BulkDataServer, statePath string, idleTimeout time.Duration) (content string, delays []time.Duration, err error) {
	c, directory := require.Value(newClient(&server)), t.TempDir()
	c.startTimer = func(delay time.Duration) <-chan time.Time {
		delays = append(delays, delay)
		return time.After(0)
	}
	c.transport.timeout = idleTimeout
	err = c.downloadExport(ctx, directory, statePath, testSizeLimit)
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
		"paged manifest":       {expectedDelays: "[100ms]"},
		"files without token":  {export: bulkdatatest.Export{HasPublicFiles: true}},
		"expiring tokens":      {export: bulkdatatest.Export{HasShortTokens: true}, expectedDelays: "[100ms]"},
		"revoked token":        {export: newFault("/files/1", 1, 401, "")},
		"token server down":    {export: newFault("/token", 2, 503, ""), expectedDelays: "[1s 2s 100ms]"},
		"Retry-After":          {export: newFault("/status/0", 2, 202, "", "Retry-After", "120"), expectedDelays: "[2m0s 2m0s 100ms]"},
		"backoff":              {export: newFault("/status/0", 8, 202, "", "Retry-After", ""), expectedDelays: "[1s 2s 4s 8s 16s 32s 1m0s 1m0s 100ms]"},
		"throttled kick-off":   {export: newFault("/$export", 10, 429, "")},
		"interrupted file":     {export: newFault("/files/0", 1, 200, "a\nb\nx\n", "Content-Length", "50")},
		"file below its count": {export: newFault("/files/0", 1, 200, "a\n")},
		"truncated file":       {export: newFault("/files/0", 99, 200, "a\n", "Content-Length", "4"), expectedError: "unexpected EOF"},
		"failed export":        {export: newFault("/status/0", 99, 500, outcome), expectedError: "disk full"},
		"no status URL":        {export: newFault("/$export", 1, 202, ""), expectedError: "Content-Location"},
		"missing page":         {export: newFault("/status/2", 1, 404, ""), expectedError: "page 3 of the manifest: HTTP status 404"},
		"expired file":         {export: newFault("/files/2", 99, 410, ""), expectedError: "HTTP status 410"},
		"renewed URL":          {export: newFault("/files/2", 1, 403, "")},
		"request timeout":      {export: newFault("/files/2", 1, 408, ""), expectedDelays: "[100ms 100ms]"},
		"no manifest":          {export: newFault("/status/1", 1, 200, outcome), expectedError: "not a manifest"},
		"large export":         {export: newFault("/files/2", 1, 200, fmt.Sprintf("%*s", testSizeLimit-5, "")), expectedError: "size limit"},
		"redirect to http":     {export: newFault("/files/0", 1, 302, "", "Location", "http://127.0.0.1:0/"), expectedError: "without https"},
		"status URL of http":   {export: newFault("/$export", 1, 202, "", "Content-Location", "http://127.0.0.1:0/"), expectedError: "without https"},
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

func TestRetryAfterDoesNotOutlastTheTimeout(t *testing.T) {
	const sentAt = "Sun, 13 Sep 2020 12:26:40 GMT" // the Unix time 1600000000
	for name, test := range map[string]struct {
		statusCode, responseCount int
		retryAfter, expected      string
	}{
		"Unix time":           {429, 1, "1600000300", "[5m0s 100ms] false"},
		"long delay":          {429, 2, "3000", "[10m0s 10m0s 100ms] false"},
		"short, false block":  {429, 2, "Fri, 01 Jan 2100 00:00:00 GMT", "[1s 2s 100ms] false"},
		"block past timeout":  {429, 99, "86400", "[1s 2s 4s 8s 16s] true"},
		"export past timeout": {202, 7, "86400", "[1s 2s 4s 8s 16s 32s 1m0s 100ms] false"},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			server := bulkdatatest.NewServer(t)
			export := newFault("/status/0", test.responseCount, test.statusCode, "",
				"Retry-After", test.retryAfter, "Date", sentAt)
			export.Files = testFiles
			server.SetExport(export)
			_, delays, err := runDownload(ctx, t, server.Config)
			require.Equal(t, fmt.Sprint(delays, err != nil), test.expected)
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
	header := http.Header{"Retry-After": {time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)}}
	require.Equal(t, parseRetryAfter(header, time.Second).Round(10*time.Minute), time.Hour)
	require.Equal(t, parseRetryAfter(http.Header{"Retry-After": {"Fri, 31 Dec 1999 23:59:59 GMT"}}, time.Second), time.Second)
}

func TestRetryAfterCanBeADateOfTheServersClock(t *testing.T) {
	header := http.Header{"Date": {"Fri, 31 Dec 1999 22:00:00 GMT"}, "Retry-After": {"Fri, 31 Dec 1999 23:00:00 GMT"}}
	require.Equal(t, parseRetryAfter(header, time.Second), time.Hour)
	header.Set("Date", "Fri, 31 Dec 1999 23:59:59 GMT")
	require.Equal(t, parseRetryAfter(header, time.Second), time.Second)
}

// interceptor gets the number of requests for the request's path so far, including this one.
type interceptor func(response http.ResponseWriter, request *http.Request, requestCount int) (hasResponded bool)

func newInterceptedServer(t *testing.T, export bulkdatatest.Export, intercept interceptor) *bulkdatatest.Server {
	server, requestCounts := bulkdatatest.NewServer(t), map[string]int{}
	export.Files, export.Intercept = testFiles, func(response http.ResponseWriter, request *http.Request) bool {
		requestCounts[request.URL.Path]++
		return intercept(response, request, requestCounts[request.URL.Path])
	}
	server.SetExport(export)
	return server
}

func respondIf(condition bool, response http.ResponseWriter, statusCode int) bool {
	if condition {
		response.WriteHeader(statusCode)
	}
	return condition
}

func TestDownloadSurvivesTheFaultsOfRealServers(t *testing.T) {
	for name, intercept := range map[string]interceptor{
		"isolated polling failures": func(response http.ResponseWriter, request *http.Request, requestCount int) bool {
			return respondIf(request.URL.Path == "/status/0" && requestCount < 4*maxFailureCount, response, []int{202, 503}[requestCount%2])
		},
		"one refused renewal": func(response http.ResponseWriter, request *http.Request, requestCount int) bool {
			return respondIf(request.URL.Path == "/token" && requestCount == 3, response, http.StatusBadRequest)
		},
		"iat is required": func(response http.ResponseWriter, request *http.Request, _ int) bool {
			var claims jwt.RegisteredClaims
			_, _, _ = jwt.NewParser().ParseUnverified(request.FormValue("client_assertion"), &claims)
			return respondIf(request.URL.Path == "/token" && claims.IssuedAt == nil, response, http.StatusBadRequest)
		},
		"only POST starts an export": func(response http.ResponseWriter, request *http.Request, _ int) bool {
			if request.URL.Path != "/$export" {
				return false
			}
			body, _ := io.ReadAll(request.Body)
			request.Method = http.MethodGet
			return respondIf(string(body) != `{"parameter":[{"name":"_type","valueString":"Patient"}],"resourceType":"Parameters"}`, response, http.StatusMethodNotAllowed)
		},
		"outcome array": func(response http.ResponseWriter, request *http.Request, _ int) bool {
			if request.URL.Path == "/status/1" {
				fmt.Fprint(response, `{"transactionTime": "2026", "requiresAccessToken": true, "outcome": [{"url": "/files/1"}], "link": [{"relation": "next", "url": "2"}]}`)
			}
			return request.URL.Path == "/status/1"
		},
		"lost connection without a length": func(response http.ResponseWriter, request *http.Request, requestCount int) bool {
			if request.URL.Path != "/files/0" || requestCount > 1 {
				return false
			}
			connection, _, _ := http.NewResponseController(response).Hijack()
			fmt.Fprint(connection, "HTTP/1.0 200 OK\r\n\r\na\n")
			return connection.Close() == nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := newInterceptedServer(t, bulkdatatest.Export{HasShortTokens: true, HasNoCounts: true}, intercept)
			server.Config.ExportURL += "?_type=Patient"
			content, _, err := runDownload(t.Context(), t, server.Config)
			require.NoError(t, err)
			require.Equal(t, content, "a\nb\nc\nd\n")
		})
	}
}

func TestStalledBodyIsRequestedAgain(t *testing.T) {
	server := newInterceptedServer(t, bulkdatatest.Export{}, func(response http.ResponseWriter, request *http.Request, requestCount int) bool {
		isStalled := request.URL.Path == "/files/0" && requestCount == 1
		if isStalled {
			fmt.Fprint(response, "a\n")
			_ = http.NewResponseController(response).Flush()
			<-request.Context().Done()
		}
		return isStalled
	})
	content, _, err := runDownloadWith(t.Context(), t, server.Config, t.TempDir()+"/state", time.Second)
	require.NoError(t, err)
	require.Equal(t, content, "a\nb\nc\nd\n")
}

func TestAbandonedExportIsDeletedBeforeTheNextOne(t *testing.T) {
	var hasExport, canDelete atomic.Bool
	server := newInterceptedServer(t, bulkdatatest.Export{}, func(response http.ResponseWriter, request *http.Request, _ int) bool {
		if request.Method == http.MethodDelete {
			hasExport.Store(!canDelete.Load())
			return respondIf(hasExport.Load(), response, http.StatusServiceUnavailable)
		}
		return request.URL.Path == "/$export" && respondIf(hasExport.Swap(true), response, http.StatusConflict)
	})
	statePath := t.TempDir() + "/state"
	for range 2 {
		_, _, err := runDownloadWith(t.Context(), t, server.Config, statePath, bodyIdleTimeout)
		require.NoError(t, err)
		require.Equal(t, canDelete.Swap(true), !hasExport.Load())
	}
	_, err := os.Stat(statePath)
	require.Equal(t, os.IsNotExist(err), true)
}

func TestRenewedURLsKeepTheirFiles(t *testing.T) {
	listFiles := func(urls ...string) (files []mcode.ManifestFile) {
		for _, location := range urls {
			files = append(files, mcode.ManifestFile{URL: location})
		}
		return files
	}
	files := listFiles("a?1", "b?1")
	require.Equal(t, renewURLs(files, listFiles("b?2", "a?2")) && files[0].URL == "a?2", true)
	require.Equal(t, renewURLs(files, listFiles("c", "d")) && files[0].URL == "c", true)
	require.Equal(t, renewURLs(files, listFiles("c")), false)
}
