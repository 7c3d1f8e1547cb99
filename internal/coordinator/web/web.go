// Package web serves the web page. The page is static, and calls the HTTP API with the user's token.
//
// The page is the ES modules in assets, with no build step or outside asset. dom.js adds strings as text nodes,
// and the Content-Security-Policy makes Chromium refuse innerHTML. A request goes to another coordinator
// after 0.7 s without a response, or 1.5 s for a query.
//
// The tests skip without Chromium on PATH. With a link from `oncopool demo`, this renews the manual's images:
//
//	go test ./internal/coordinator/web -run TestExampleBoard -v -link 'CLINICIAN_LINK' -screenshots "$PWD/docs/images"
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"path"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/coordinator/boardlist"
)

//go:embed assets
var assetFiles embed.FS

// contentSecurityPolicy allows only this origin's files, and requests to the failover origins that follow it. Its Trusted Types directives
// make the browser refuse any string that a script passes to an HTML parser.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'; connect-src 'self'"

// originsPlaceholder stands for the failover origins in index.html.
const originsPlaceholder = "FAILOVER_ORIGINS"

// contentTypes replaces package mime, whose table depends on the host's configuration.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".css": "text/css; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".svg": "image/svg+xml",
}

type asset struct {
	content           []byte
	contentType, etag string
}

// API is the coordinator's HTTP API.
type API interface {
	http.Handler
	// ListFailoverOrigins returns the origins of the other coordinators that the page may call.
	ListFailoverOrigins() []string
}

// NewHandler serves the page at / and its files under /assets/, and passes every other request to api.
func NewHandler(api API) (http.Handler, error) {
	assets, err := loadAssets()
	if err != nil {
		return nil, fmt.Errorf("load the web page: %w", err)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		file := assets[r.URL.Path]
		if file == nil || (r.Method != http.MethodGet && r.Method != http.MethodHead) {
			api.ServeHTTP(w, r)
			return
		}
		// Behind a load balancer another coordinator answers the page's next request, so the page gets its origins together with their policy.
		origins := api.ListFailoverOrigins()
		if r.URL.Path == "/" {
			file = newAsset(bytes.Replace(file.content, []byte(originsPlaceholder), []byte(html.EscapeString(strings.Join(origins, " "))), 1), ".html")
		}
		header := w.Header()
		header.Set("Content-Type", file.contentType)
		header.Set("ETag", file.etag)
		header.Set("Cache-Control", "no-cache") // revalidation keeps the modules of two releases from mixing
		header.Set("Content-Security-Policy", strings.Join(append([]string{contentSecurityPolicy}, origins...), " "))
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(file.content))
	}), nil
}

func newAsset(content []byte, extension string) *asset {
	return &asset{content, contentTypes[extension], fmt.Sprintf(`"%x"`, sha256.Sum256(content))}
}

// loadAssets returns the embedded files by URL path.
func loadAssets() (map[string]*asset, error) {
	entries, err := assetFiles.ReadDir("assets")
	if err != nil {
		return nil, err
	}
	wordsJSON, err := json.Marshal(boardlist.LoadBuiltinWords().ListAdded(nil))
	if err != nil {
		return nil, err
	}
	newModule := func(value []byte) *asset { return newAsset(append([]byte("export default "), value...), ".js") }
	assets := map[string]*asset{"/assets/columns.js": newModule(boardlist.ColumnsJSON), "/assets/builtin-words.js": newModule(wordsJSON)}
	for _, entry := range entries {
		name := path.Join("assets", entry.Name())
		content, err := assetFiles.ReadFile(name)
		if err != nil {
			return nil, err
		}
		urlPath := "/" + name
		if entry.Name() == "index.html" {
			urlPath = "/"
		}
		assets[urlPath] = newAsset(content, path.Ext(name))
	}
	return assets, nil
}
