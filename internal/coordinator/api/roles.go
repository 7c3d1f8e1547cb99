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

// The registry lists no JWT. So a request with a clinician's JWT succeeds only once a register of its requester holds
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

// checkRoleChange refuses an auditor whose recorded clinician role has not ended.
func (s *server) checkRoleChange(ctx context.Context, session *auth.Session) error {
	if session.Role != auth.RoleAuditor || !s.authenticator.HasProviderName(session.Requester()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, roleStoreTimeout)
	defer cancel()
	var checks errgroup.Group
	for _, name := range session.ListValidNames() {
		checks.Go(func() error { return s.checkClinicianRoleEnded(ctx, name) })
	}
	return checks.Wait()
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

// recordClinicianRole starts to record the role of a clinician's JWT, unless the cached role lasts as long as session.
// The request runs meanwhile, and roleUpdate, if it is not nil, must succeed before its response.
// At its first request to this process, a new requester inherits the profiles of its earlier names.
func (s *server) recordClinicianRole(ctx context.Context, session *auth.Session) (roleUpdate <-chan singleflight.Result, err error) {
	if session.Role != auth.RoleClinician || !session.IsFromProvider() {
		return nil, nil
	}
	requester, expiry := session.Requester(), time.Unix(session.ExpiresAt.Unix(), 0)
	key := roleCacheKey{roleKeyPrefix + auth.FoldRequester(requester), s.authenticator.GetRestoreID()}
	end, isCached := s.roles.endsByKey.Load(key)
	if isCached && !end.(time.Time).Before(expiry) {
		return nil, nil
	}
	startUpdate := func(name string, update func(context.Context) error) <-chan singleflight.Result {
		return s.roles.updates.DoChan(name, func() (any, error) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), roleStoreTimeout) // Other requests share the update.
			defer cancel()
			if err := update(ctx); err != nil {
				return nil, markUnavailable(fmt.Errorf("record the role of %s: %w", requester, err))
			}
			return nil, nil
		})
	}
	if !isCached {
		inherited := <-startUpdate(fmt.Sprint(key), func(ctx context.Context) error {
			return s.limiter.InheritHistory(ctx, requester, session.ListEarlierNames())
		})
		if inherited.Err != nil {
			return nil, inherited.Err
		}
		s.roles.endsByKey.LoadOrStore(key, time.Time{})
	}
	return startUpdate(fmt.Sprint(key, expiry), func(ctx context.Context) error {
		end, err := s.extendClinicianRole(ctx, key.registerKey, expiry)
		if err == nil {
			s.roles.endsByKey.Store(key, end)
		}
		return err
	}), nil
}

// awaitRoleUpdate may be called once, and returns within roleStoreTimeout of the request's authorization.
func (c *caller) awaitRoleUpdate() error {
	if c.roleUpdate == nil {
		return nil
	}
	return (<-c.roleUpdate).Err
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
