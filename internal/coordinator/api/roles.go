package api

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/store/kv"
)

// The registry lists no JWT. So a clinician's JWT is accepted only once a register of its requester holds
// the role until the JWT's expiry or later, and each request of an auditor reads that register.
const (
	// roleKeyPrefix precedes a folded requester. The register holds the end of the clinician role, in decimal Unix seconds.
	// Store nodes of network version 4 deny a new prefix, and no requester starts with a slash.
	roleKeyPrefix = "quota//clinician-role/"
	// roleChangeDelay is the least time for which a write holds the role, so that short JWTs need one write a day.
	roleChangeDelay  = 24 * time.Hour
	roleStoreTimeout = client.MaxTimeout * 2 / 3
)

// roleCache holds the registers that this process has read or written. They only increase, until the store is restored.
type roleCache struct {
	endsByKey sync.Map // roleCacheKey to time.Time
	updates   singleflight.Group
}

type roleCacheKey struct {
	registerKey string
	restoreID   uint64
}

func parseRoleEnd(data []byte) (time.Time, error) {
	if len(data) == 0 {
		return time.Time{}, nil
	}
	seconds, err := strconv.ParseInt(string(data), 10, 64)
	return time.Unix(seconds, 0), err
}

// checkRoleChange records the role of a clinician's JWT, and refuses an auditor whose recorded clinician role has not ended.
func (s *server) checkRoleChange(ctx context.Context, session *auth.Session) error {
	switch {
	case session.Role == auth.RoleClinician && session.IsFromProvider():
		return s.recordClinicianRole(ctx, session)
	case session.Role == auth.RoleAuditor && s.authenticator.HasProviderName(session.Requester()):
		ctx, cancel := context.WithTimeout(ctx, roleStoreTimeout)
		defer cancel()
		var checks errgroup.Group
		for _, name := range session.ListValidNames() {
			checks.Go(func() error { return s.checkClinicianRoleEnded(ctx, name) })
		}
		return checks.Wait()
	}
	return nil
}

func (s *server) checkClinicianRoleEnded(ctx context.Context, name string) error {
	register, err := s.Store.ReadRegister(ctx, roleKeyPrefix+auth.FoldRequester(name))
	var end time.Time
	if err == nil {
		end, err = parseRoleEnd(register.Data)
	}
	if err != nil {
		return markUnavailable(fmt.Errorf("read the role of %s: %w", name, err))
	}
	if s.GetTime().Before(end) {
		return newProblem(http.StatusForbidden, "%s has recently used the clinician role, and one person cannot have both roles; the auditor role starts by %s",
			name, end.UTC().Format(time.RFC3339))
	}
	return nil
}

// recordClinicianRole needs the store only if the cached role ends before session. A new requester then also inherits the profiles of its earlier names.
func (s *server) recordClinicianRole(ctx context.Context, session *auth.Session) error {
	key := roleCacheKey{roleKeyPrefix + auth.FoldRequester(session.Requester()), s.authenticator.GetRestoreID()}
	expiry := time.Unix(session.ExpiresAt.Unix(), 0)
	if end, isCached := s.roles.endsByKey.Load(key); isCached && !end.(time.Time).Before(expiry) {
		return nil
	}
	_, err, _ := s.roles.updates.Do(fmt.Sprint(key, expiry), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), roleStoreTimeout) // Other requests share the update.
		defer cancel()
		var end time.Time
		var updates errgroup.Group
		updates.Go(func() error { return s.limiter.InheritHistory(ctx, session.Requester(), session.ListEarlierNames()) })
		updates.Go(func() (err error) {
			end, err = s.extendClinicianRole(ctx, key.registerKey, expiry)
			return err
		})
		if err := updates.Wait(); err != nil {
			return nil, markUnavailable(fmt.Errorf("record the role of %s: %w", session.Requester(), err))
		}
		s.roles.endsByKey.Store(key, end)
		return nil, nil
	})
	return err
}

// extendClinicianRole returns the end in the register, which is then no earlier than expiry.
func (s *server) extendClinicianRole(ctx context.Context, registerKey string, expiry time.Time) (time.Time, error) {
	register, err := kv.UpdateRegister(ctx, s.Store, registerKey, func(data []byte) ([]byte, error) {
		if end, err := parseRoleEnd(data); err != nil || !end.Before(expiry) {
			return nil, err
		}
		return strconv.AppendInt(nil, max(expiry.Unix(), s.GetTime().Add(roleChangeDelay).Unix()), 10), nil
	})
	if err != nil {
		return time.Time{}, err
	}
	return parseRoleEnd(register.Data)
}
