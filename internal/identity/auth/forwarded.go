package auth

import "time"

// ForwardedSession is the form in which a coordinator passes a session to an entry. It holds no token.
type ForwardedSession struct {
	Principal Principal
	ExpiresAt time.Time
	Aliases   []string
}

// Export returns the form of s that can be encoded.
func (s *Session) Export() ForwardedSession {
	return ForwardedSession{Principal: s.Principal, ExpiresAt: s.ExpiresAt, Aliases: s.aliases}
}

// Import is the inverse of Session.Export.
func (f *ForwardedSession) Import() Session {
	return Session{Principal: f.Principal, ExpiresAt: f.ExpiresAt.UTC(), aliases: f.Aliases}
}
