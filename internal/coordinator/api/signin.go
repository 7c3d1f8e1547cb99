package api

import (
	"context"
	"fmt"
	"html"
	"net/http"
	"net/url"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/auth"
)

const (
	// callbackPath is followed by the issuer's name. With one path for all, a provider could send the
	// browser on to another provider and be handed that one's code (RFC 9700, section 4.4).
	callbackPath = "/auth/callback/"
)

type issuerList struct {
	Issuers []issuerEntry `json:"issuers"`
}

type issuerEntry struct {
	Name      string `json:"name"`
	Hospital  string `json:"hospital"`
	SignInURL string `json:"sign_in_url" doc:"Send the browser here. It returns to the web page, signed in or at /#error=MESSAGE."`
}

// registerSignIn adds the browser sign-in, which needs no token.
func (s *server) registerSignIn(mux *http.ServeMux) {
	huma.Register(s.api, huma.Operation{
		OperationID: "listIssuers", Method: http.MethodGet, Path: "/auth/issuers", Summary: "List the providers that a browser can sign in with",
	}, s.listIssuers)
	mux.HandleFunc("GET /auth/login", s.beginSignIn)
	mux.HandleFunc("GET "+callbackPath+"{issuer}", s.finishSignIn)
}

// listIssuers starts each sign-in at public_url, so that a provider knows only that redirect address.
func (s *server) listIssuers(context.Context, *struct{}) (*output[issuerList], error) {
	list, network := issuerList{Issuers: []issuerEntry{}}, s.network.Load()
	for _, issuer := range network.OIDCIssuers {
		signInURL := strings.TrimSuffix(network.PublicURL, "/") + "/auth/login?issuer=" + url.QueryEscape(issuer.Name)
		list.Issuers = append(list.Issuers, issuerEntry{issuer.Name, issuer.Hospital, signInURL})
	}
	return &output[issuerList]{list}, nil
}

// getOrigin can use the Host header because a provider redirects only to registered URLs.
func getOrigin(r *http.Request) string {
	if plainURL := "http://" + r.Host; r.TLS == nil && client.CheckURL(plainURL) == nil {
		return plainURL
	}
	return "https://" + r.Host
}

func getCallbackURL(r *http.Request, issuerName string) string {
	return getOrigin(r) + callbackPath + url.PathEscape(issuerName)
}

func newSignInCookies(r *http.Request) auth.SignInCookies {
	return auth.SignInCookies{Path: callbackPath, IsSecure: strings.HasPrefix(getOrigin(r), "https:")}
}

// redirectWithError passes message to the web page in the URL fragment, which browsers send to no server.
func redirectWithError(w http.ResponseWriter, message string) {
	w.Header().Set("Location", "/#"+url.Values{"error": {message}}.Encode())
	w.WriteHeader(http.StatusSeeOther)
}

// writeTokenDocument passes token to the web page in an uncached response body. A URL
// that held it would stay in the browser's history, and sign in again after a sign-out.
func writeTokenDocument(w http.ResponseWriter, token string) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; script-src 'self'; img-src 'self'; base-uri 'none'; frame-ancestors 'none'")
	w.Header().Set("Referrer-Policy", "no-referrer")
	// A failed write means that the browser has disconnected.
	_, _ = fmt.Fprintf(w, `<!doctype html><title>oncopool</title><link rel="icon" href="/assets/icon.svg">`+
		`<meta name="token" content="%s"><script type="module" src="/assets/callback.js"></script>`, html.EscapeString(token))
}

func (s *server) beginSignIn(w http.ResponseWriter, r *http.Request) {
	issuerName := r.URL.Query().Get("issuer")
	providerURL, signIn, err := s.authenticator.BeginSignIn(r.Context(), issuerName, getCallbackURL(r, issuerName))
	if err != nil {
		redirectWithError(w, err.Error())
		return
	}
	newSignInCookies(r).Save(w, signIn)
	http.Redirect(w, r, providerURL, http.StatusSeeOther)
}

func (s *server) finishSignIn(w http.ResponseWriter, r *http.Request) {
	parameters := r.URL.Query()
	signIn := newSignInCookies(r).Take(w, r)
	if parameters.Has("error") {
		redirectWithError(w, "the provider refused the sign-in: "+parameters.Get("error"))
		return
	}
	if signIn.Issuer != r.PathValue("issuer") {
		redirectWithError(w, "this browser did not start the sign-in with this provider; sign in again")
		return
	}
	token, err := s.authenticator.FinishSignIn(r.Context(), signIn, getCallbackURL(r, signIn.Issuer), parameters.Get("state"), parameters.Get("code"))
	if err != nil {
		redirectWithError(w, err.Error())
		return
	}
	writeTokenDocument(w, token)
}
