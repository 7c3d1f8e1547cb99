package officerpage

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/identity/auth"
)

const (
	signInPath   = "/auth/login"
	callbackPath = "/auth/callback"
	// SessionLifetime counts from the sign-in. It bounds how long a person whom the provider has disabled keeps access.
	SessionLifetime = 30 * time.Minute
	// csrfField is the hidden field of every form.
	csrfField = "csrf_token"
	// maxFormBytes holds a list of control.MaxWithdrawnCount ids.
	maxFormBytes = 8 << 20
)

type session struct {
	id, csrfToken string
	officer       auth.Person
	expiresAt     time.Time

	// mutex guards the fields below.
	mutex              sync.Mutex
	runningActionCount int
	// results holds the notices of the ended actions until the overview has shown them.
	results []notice
}

func (s *session) beginAction() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningActionCount++
}

func (s *session) endAction(results ...notice) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningActionCount--
	s.results = append(s.results, results...)
}

func (s *session) takeNotices() (notices []notice) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	notices, s.results = s.results, nil
	if s.runningActionCount > 0 {
		notices = append(notices, notice{noticeCaution, "A change is still in progress, which can take minutes at a large site. Reload this page to see its result."})
	}
	return notices
}

// sessionStore is in memory, so a restart, which a change of the officers needs, ends every session.
type sessionStore struct {
	mutex sync.Mutex
	byID  map[string]*session
}

func (s *sessionStore) addSession(officer auth.Person, now time.Time) *session {
	added := &session{id: rand.Text(), csrfToken: rand.Text(), officer: officer, expiresAt: now.Add(SessionLifetime)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byID == nil {
		s.byID = map[string]*session{}
	}
	maps.DeleteFunc(s.byID, func(_ string, other *session) bool { return !now.Before(other.expiresAt) })
	s.byID[added.id] = added
	return added
}

// findSession returns nil for an unknown or expired id.
func (s *sessionStore) findSession(id string, now time.Time) *session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.byID[id]; found != nil && now.Before(found.expiresAt) {
		return found
	}
	return nil
}

func (s *sessionStore) removeSession(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.byID, id)
}

type sessionKey struct{}

// getSession returns the session of a request that has passed requireSession, and otherwise nil.
func getSession(r *http.Request) *session {
	current, _ := r.Context().Value(sessionKey{}).(*session)
	return current
}

func (p *page) isSecure() bool { return strings.HasPrefix(p.origin, "https:") }

// getCookieName has the prefix with which browsers keep another host of the hospital's domain from setting the cookie.
func (p *page) getCookieName() string {
	if p.isSecure() {
		return "__Host-oncopool_officer"
	}
	return "oncopool_officer"
}

func (p *page) setSessionCookie(w http.ResponseWriter, value string, maxAge int) {
	// A Strict cookie would be withheld from the redirect that ends the sign-in.
	http.SetCookie(w, &http.Cookie{Name: p.getCookieName(), Value: value, Path: "/", MaxAge: maxAge, HttpOnly: true, Secure: p.isSecure(), SameSite: http.SameSiteLaxMode})
}

// requireSession admits only a signed-in officer, and only the forms of that officer's session. It parses the form.
func (p *page) requireSession(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var current *session
		if cookie, err := r.Cookie(p.getCookieName()); err == nil {
			current = p.sessions.findSession(cookie.Value, p.GetTime())
		}
		isRead := r.Method == http.MethodGet || r.Method == http.MethodHead
		switch {
		case current == nil && isRead:
			p.writeSignIn(w, r, http.StatusUnauthorized, nil)
			return
		case current == nil:
			p.writeSignIn(w, r, http.StatusUnauthorized, errors.New("nothing was changed, because your session has ended; sign in and repeat the action"))
			return
		}
		r = r.WithContext(context.WithValue(r.Context(), sessionKey{}, current))
		if !isRead {
			r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
			if err := r.ParseForm(); err != nil {
				p.writeError(w, r, http.StatusBadRequest, fmt.Errorf("nothing was changed, because the form is malformed or exceeds %d bytes", maxFormBytes))
				return
			}
			if subtle.ConstantTimeCompare([]byte(r.PostForm.Get(csrfField)), []byte(current.csrfToken)) != 1 {
				p.writeError(w, r, http.StatusForbidden, errors.New("nothing was changed, because the form belongs to another session; repeat the action"))
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

func (p *page) getSignInCookies() auth.SignInCookies {
	return auth.SignInCookies{Path: callbackPath, IsSecure: p.isSecure()}
}

func (p *page) beginSignIn(w http.ResponseWriter, r *http.Request) {
	providerURL, signIn, err := p.provider.BeginSignIn(r.Context())
	if err != nil {
		p.writeSignIn(w, r, http.StatusBadGateway, err)
		return
	}
	p.getSignInCookies().Save(w, signIn)
	http.Redirect(w, r, providerURL, http.StatusSeeOther)
}

func (p *page) finishSignIn(w http.ResponseWriter, r *http.Request) {
	officer, err := p.authenticateOfficer(r, p.getSignInCookies().Take(w, r))
	if err != nil {
		p.Logger.Warn("sign-in to the officer's page refused", "error", err)
		p.writeSignIn(w, r, http.StatusForbidden, err)
		return
	}
	p.Logger.Info("sign-in to the officer's page", "officer", officer.Subject)
	p.setSessionCookie(w, p.sessions.addSession(officer, p.GetTime()).id, 0)
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

func (p *page) authenticateOfficer(r *http.Request, signIn auth.SignIn) (auth.Person, error) {
	parameters := r.URL.Query()
	if parameters.Has("error") && signIn.State != "" {
		return auth.Person{}, fmt.Errorf("the provider refused the sign-in with error %.100q", parameters.Get("error"))
	}
	person, err := p.provider.FinishSignIn(r.Context(), signIn, parameters.Get("state"), parameters.Get("code"))
	if err == nil && !p.Site.OfficerPage.IsOfficer(person.Subject) {
		return auth.Person{}, fmt.Errorf("%w: %.200q is not listed in officer_page.officers of this site", auth.ErrNoAccess, person.Subject)
	}
	return person, err
}

func (p *page) signOut(w http.ResponseWriter, r *http.Request) {
	p.sessions.removeSession(getSession(r).id)
	p.setSessionCookie(w, "", -1)
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

func (p *page) writeSignIn(w http.ResponseWriter, r *http.Request, statusCode int, err error) {
	p.writeDocument(w, r, statusCode, "Sign in", newCard("Sign in", newErrorNotice(err),
		newElement("p", "This page is for the hospital's privacy officers."),
		newElement("p", newElement("a.button.primary", attributes{"href", p.origin + signInPath, "id", "sign-in"}, "Sign in with your hospital account"))))
}

// formatActor names the officer in the audit log. The listed subject comes first, because the person may control the name.
func (s *session) formatActor() string {
	if s.officer.Name == "" || s.officer.Name == s.officer.Subject {
		return s.officer.Subject + " (signed in)"
	}
	return fmt.Sprintf("%s %.100q (signed in)", s.officer.Subject, s.officer.Name)
}
