package auth

import (
	"fmt"
	"regexp"

	"tolvera.example/oncopool/client"
)

var userPattern = regexp.MustCompile(`^[a-z0-9._-]{1,32}$`)

// SelectUser returns the session of the person whom the holder of a per-user token names. Any other token keeps its session.
func (a *Authenticator) SelectUser(session Session, user string) (Session, error) {
	if !session.PerUser || user == "" {
		return session, nil
	}
	if !userPattern.MatchString(user) {
		return Session{}, fmt.Errorf("%w: the header %s must be 1 to 32 of a-z0-9._-", ErrNoAccess, client.UserHeader)
	}
	if session.Subject += "#" + user; a.snapshot.Load().isBlocked[foldRequester(session.Requester())] {
		return Session{}, fmt.Errorf("%w: the network operator has blocked %s", ErrNoAccess, session.Requester())
	}
	return session, nil
}
