package auth

import (
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/client"
)

var userPattern = lazyregexp.New(`^[a-z0-9._-]{1,32}$`)

// SelectUser returns the session of the person whom the holder of a per-user token names. Any other token keeps its session.
func (a *Authenticator) SelectUser(session Session, user string) (Session, error) {
	if !session.PerUser || user == "" {
		return session, nil
	}
	if !userPattern.MatchString(user) {
		return Session{}, fmt.Errorf("%w: the header %s must be 1 to 32 of a-z0-9._-", ErrNoAccess, client.UserHeader)
	}
	session.Subject += "#" + user
	if a.snapshot.Load().isBlocked[FoldRequester(session.Requester())] {
		return Session{}, fmt.Errorf("%w: the network operator has blocked %s", ErrNoAccess, session.Requester())
	}
	return session, nil
}

// trimUser returns requester without the suffix that SelectUser adds.
func trimUser(requester string) string {
	if index := strings.LastIndex(requester, "#"); index >= 0 && userPattern.MatchString(requester[index+1:]) {
		return requester[:index]
	}
	return requester
}

// IsSubmitter reports whether the holder of s is requester, or held the per-user token that named requester.
func (s *Session) IsSubmitter(requester string) bool {
	holder := trimUser(requester)
	return slices.ContainsFunc(s.ListNames(), func(name string) bool { return IsSameRequester(name, requester) || IsSameRequester(name, holder) })
}
