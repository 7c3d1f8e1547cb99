package api

import (
	"context"
	"net/http"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/auth"
)

// roleChangeDelay is above the lifetime that providers give an ID token or an access token by default.
const roleChangeDelay = 24 * time.Hour

// checkRoleChange refuses an auditor who may still hold a provider's clinician token. Only its use shows that such a token exists.
func (s *server) checkRoleChange(ctx context.Context, session *auth.Session) error {
	if session.Role != auth.RoleAuditor || !s.authenticator.HasProviderName(session.Requester()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, client.MaxTimeout/2)
	defer cancel()
	lastUse, err := s.limiter.GetLastUse(ctx, session.Requester())
	if err != nil {
		return markUnavailable(err)
	}
	if start := lastUse.Add(roleChangeDelay); s.GetTime().Before(start) {
		return newProblem(http.StatusForbidden, "%s has recently used the clinician role, and one person cannot have both roles; the auditor role starts by %s",
			session.Requester(), start.UTC().Format(time.RFC3339))
	}
	return nil
}
