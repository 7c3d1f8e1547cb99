// Package officerpage serves the privacy officer's page inside the hospital.
//
// The page is a client of the site's command socket and calls the functions of the site commands, so it has no
// privilege and no policy logic of its own. It is HTML forms without a script. The package initializes
// nothing until Listen. See journal/officer-page.md.
package officerpage

import (
	"context"
	"crypto/tls"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/versions"
)

const (
	contentSecurityPolicy = "default-src 'none'; style-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
	// descriptorShare keeps the page's connections from using up the site's file descriptors.
	descriptorShare = 0.0625
	// DefaultActionTimeout is below that of reverse proxies. A withdrawal at a large site can take minutes.
	DefaultActionTimeout = 20 * time.Second
)

//go:embed style.css
var styleSheet string

// Options are the dependencies of the page.
type Options struct {
	// Site has an OfficerPage.
	Site          *config.Site
	Logger        *slog.Logger
	GetVocabulary func() *vocabulary.Vocabulary
	// CheckStore reads from the network's store.
	CheckStore func(context.Context) error
	GetTime    func() time.Time
	// GetVersion returns the newest evidence version in the site's memory, or nil.
	GetVersion func() *versions.Loaded
	Versions   *versions.Store
	// ActionTimeout is how long a form's response waits for its action, which then continues.
	ActionTimeout time.Duration
}

type page struct {
	Options
	// lifetime is that of the site. A submitted command completes under it, also if the browser disconnects.
	lifetime context.Context
	origin   string
	provider *auth.RelyingParty
	sessions sessionStore
	// scanSlot admits one read of the evidence or of the audit log at a time.
	scanSlot chan struct{}
	// withdrawalMutex keeps repeated submissions from opening several copies of the evidence.
	withdrawalMutex sync.Mutex
}

// Listen opens the page's address. serve answers its requests until ctx is done.
func Listen(ctx context.Context, options Options) (serve func(), err error) {
	settings := options.Site.OfficerPage
	p := &page{Options: options, lifetime: ctx, origin: strings.TrimSuffix(settings.PublicURL, "/"), scanSlot: make(chan struct{}, 1)}
	if p.provider, err = auth.NewRelyingParty(ctx, settings.GetIssuer(), p.origin+callbackPath); err != nil {
		return nil, fmt.Errorf("officer_page: %w", err)
	}
	listener, err := openListener(settings)
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler: p.newHandler(), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		ConnState: node.NewConnectionLimit(descriptorShare).SetState, ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	return func() {
		defer context.AfterFunc(ctx, func() { server.Close() })()
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Error("the officer's page failed", "error", err)
		}
	}, nil
}

func openListener(settings *config.OfficerPage) (net.Listener, error) {
	var tlsConfig *tls.Config
	if settings.CertificateFile != "" {
		files, err := pki.OpenCertificateFiles(settings.CertificateFile, settings.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("officer_page.certificate_file and key_file: %w", err)
		}
		tlsConfig = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: files.GetCertificate}
	}
	listener, err := net.Listen("tcp", settings.Address)
	if err != nil {
		return nil, fmt.Errorf("officer_page.address: %w", err)
	}
	if tlsConfig != nil {
		return tls.NewListener(listener, tlsConfig), nil
	}
	return listener, nil
}

func (p *page) newHandler() http.Handler {
	// Every route of private needs a session, so a new one is closed by default.
	private := http.NewServeMux()
	private.HandleFunc("GET /{$}", p.serveOverview)
	private.HandleFunc("GET /catalog", p.limitScans(p.serveCatalog))
	private.HandleFunc("GET /summary", p.limitScans(p.serveSummary))
	private.HandleFunc("GET /audit.csv", p.limitScans(p.serveAuditLog))
	private.HandleFunc("POST /sign-out", p.signOut)
	p.registerActions(private)

	public := http.NewServeMux()
	public.Handle("/", p.requireSession(private))
	public.HandleFunc("GET "+signInPath, p.beginSignIn)
	public.HandleFunc("GET "+callbackPath, p.finishSignIn)
	public.HandleFunc("GET /style.css", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/css; charset=utf-8")
		_, _ = io.WriteString(w, styleSheet) // a failed write means that the browser has disconnected
	})
	protected := http.NewCrossOriginProtection().Handler(public)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Cache-Control", "no-store")
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		protected.ServeHTTP(w, r)
	})
}

// limitScans runs one handler at a time, and returns its memory to the operating system.
func (p *page) limitScans(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case p.scanSlot <- struct{}{}:
			defer func() { <-p.scanSlot }()
			defer debug.FreeOSMemory()
			handler(w, r)
		case <-r.Context().Done():
		}
	}
}
