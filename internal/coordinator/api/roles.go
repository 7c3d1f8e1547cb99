package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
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
	// The register of a verified email address then has a line for each requester whose JWT had that address.
	// Store nodes of network version 4 deny a new prefix, and no requester starts with a slash.
	roleKeyPrefix = "quota//clinician-role/"
	// roleChangeDelay is the least time for which a write holds the role, so that short JWTs need one write a day.
	roleChangeDelay  = 24 * time.Hour
	roleStoreTimeout = client.MaxTimeout * 2 / 3
	// maxLinkedNameCount bounds the requesters of one address. The latest ones stay.
	maxLinkedNameCount = 32
)

// roleCache holds the registers that this process has read or written. They only increase, until the store is restored.
type roleCache struct {
	endsByKey sync.Map // roleCacheKey to time.Time
	updates   singleflight.Group
	// claimsByKey maps a roleCacheKey of an issuer to the result of recordSubjectClaim.
	claimsByKey sync.Map
	// claimChangeCount counts the networks with another subject_claim than the previous one.
	claimChangeCount atomic.Uint64
}

type roleCacheKey struct {
	registerKey, addresses      string
	restoreID, claimChangeCount uint64
}

func (s *server) newRoleCacheKey(registerKey string, addresses ...string) roleCacheKey {
	return roleCacheKey{registerKey, strings.Join(addresses, "\n"), s.authenticator.GetRestoreID(), s.roles.claimChangeCount.Load()}
}

// startRoleUpdate runs update, unless one with name is running. Its context outlives ctx, because other requests share it.
func (s *server) startRoleUpdate(ctx context.Context, name string, update func(context.Context) (any, error)) <-chan singleflight.Result {
	return s.roles.updates.DoChan(name, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), roleStoreTimeout)
		defer cancel()
		return update(ctx)
	})
}

func parseRoleEnd(data []byte) (time.Time, error) {
	if len(data) == 0 {
		return time.Time{}, nil
	}
	firstLine, _, _ := strings.Cut(string(data), "\n")
	seconds, err := strconv.ParseInt(firstLine, 10, 64)
	return time.Unix(seconds, 0), err
}

func parseLinkedNames(data []byte) []string { return strings.Split(string(data), "\n")[1:] }

// listLinkedNames returns the requesters whose JWTs had name, which is one of an auditor, as a verified address.
func (s *server) listLinkedNames(ctx context.Context, name string) ([]string, error) {
	if !s.authenticator.HasProviderName(name) {
		return nil, nil
	}
	register, err := s.Store.ReadRegister(ctx, roleKeyPrefix+auth.FoldRequester(name))
	if err != nil {
		return nil, markUnavailable(fmt.Errorf("read the role of %s: %w", name, err))
	}
	return parseLinkedNames(register.Data), nil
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
	addresses := session.ListVerifiedAddresses()
	key := s.newRoleCacheKey(roleKeyPrefix+auth.FoldRequester(requester), addresses...)
	end, isCached := s.roles.endsByKey.Load(key)
	if isCached && !end.(time.Time).Before(expiry) {
		return nil, nil
	}
	startUpdate := func(name string, update func(context.Context) error) <-chan singleflight.Result {
		return s.startRoleUpdate(ctx, name, func(ctx context.Context) (any, error) {
			if err := update(ctx); err != nil {
				return nil, markUnavailable(fmt.Errorf("record the role of %s: %w", requester, err))
			}
			return nil, nil
		})
	}
	if !isCached {
		inherited := <-startUpdate(fmt.Sprint(key), func(ctx context.Context) error {
			formerClaims, err := s.recordSubjectClaim(ctx, session.GetIssuerName())
			if err != nil {
				return err
			}
			return s.limiter.InheritHistory(ctx, requester, session.ListEarlierNames(formerClaims))
		})
		if inherited.Err != nil {
			return nil, inherited.Err
		}
		s.roles.endsByKey.LoadOrStore(key, time.Time{})
	}
	return startUpdate(fmt.Sprint(key, expiry), func(ctx context.Context) error {
		var writes errgroup.Group
		ends := make([]time.Time, 1+len(addresses))
		for index, name := range append([]string{requester}, addresses...) {
			writes.Go(func() (err error) {
				ends[index], err = s.extendClinicianRole(ctx, auth.FoldRequester(name), auth.FoldRequester(requester), expiry)
				return err
			})
		}
		err := writes.Wait()
		if err == nil {
			s.roles.endsByKey.Store(key, slices.MinFunc(ends, time.Time.Compare))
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

// extendClinicianRole returns the end in the register of name, which is then no earlier than expiry. name is requester or its address, and both are folded.
func (s *server) extendClinicianRole(ctx context.Context, name, requester string, expiry time.Time) (time.Time, error) {
	register, err := kv.UpdateRegister(ctx, s.Store, roleKeyPrefix+name, func(data []byte) ([]byte, error) {
		end, err := parseRoleEnd(data)
		linkedNames := parseLinkedNames(data)
		isLinked := name == requester || slices.Contains(linkedNames, requester)
		if err != nil || isLinked && !end.Before(expiry) {
			return nil, err
		}
		if !isLinked {
			linkedNames = append(linkedNames[max(0, len(linkedNames)+1-maxLinkedNameCount):], requester)
		}
		endText := strconv.FormatInt(max(end.Unix(), expiry.Unix(), s.GetTime().Add(roleChangeDelay).Unix()), 10)
		return []byte(strings.Join(append([]string{endText}, linkedNames...), "\n")), nil
	})
	if err != nil {
		return time.Time{}, err
	}
	return parseRoleEnd(register.Data)
}
