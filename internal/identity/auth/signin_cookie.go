package auth

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
)

const (
	// signInCookiePrefix is followed by the state, so that each tab has its own cookie.
	signInCookiePrefix  = "oncopool_sign_in_"
	signInCookieSeconds = 600
)

// SignInCookies keeps each SignIn in the browser until the provider redirects it to Path.
type SignInCookies struct {
	Path     string
	IsSecure bool
}

// Save sets the cookie of signIn.
func (c SignInCookies) Save(w http.ResponseWriter, signIn SignIn) {
	encoded, _ := json.Marshal(signIn) // a struct of strings always encodes
	c.setCookie(w, signIn.State, base64.RawURLEncoding.EncodeToString(encoded), signInCookieSeconds)
}

// Take returns and deletes the cookie of the state in the provider's redirect. Without one, it returns the zero SignIn, which no FinishSignIn accepts.
func (c SignInCookies) Take(w http.ResponseWriter, redirect *http.Request) SignIn {
	state := redirect.URL.Query().Get("state")
	for _, cookie := range redirect.CookiesNamed(signInCookiePrefix + state) {
		var signIn SignIn
		if encoded, err := base64.RawURLEncoding.DecodeString(cookie.Value); err == nil && json.Unmarshal(encoded, &signIn) == nil && signIn.State == state {
			c.setCookie(w, state, "", -1)
			return signIn
		}
	}
	return SignIn{}
}

func (c SignInCookies) setCookie(w http.ResponseWriter, state, value string, maxAge int) {
	http.SetCookie(w, &http.Cookie{
		Name: signInCookiePrefix + state, Value: value, Path: c.Path, MaxAge: maxAge, HttpOnly: true, Secure: c.IsSecure, SameSite: http.SameSiteLaxMode,
	})
}
