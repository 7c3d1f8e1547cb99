package api

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

// roleHookStore calls beforeRoleRead before each read of a role register, which fails with its error.
type roleHookStore struct {
	kv.Client
	beforeRoleRead func(context.Context) error
}

func (s roleHookStore) ReadRegister(ctx context.Context, key string) (kv.Register, error) {
	if strings.HasPrefix(key, roleKeyPrefix) {
		if err := s.beforeRoleRead(ctx); err != nil {
			return kv.Register{}, err
		}
	}
	return s.Client.ReadRegister(ctx, key)
}

// runWithRoleHook runs test with one coordinator that has a roleHookStore, first as an entry and then as one that forwards.
func runWithRoleHook(t *testing.T, beforeRoleRead func(context.Context, *fixture) error, test func(f *fixture, token string)) {
	for _, isForwarding := range []bool{false, true} {
		f, signToken := newProviderFixture(t)
		server := f.handlers[0].(*Handler).server
		// A new server reads server.Store in the background, once for each issuer.
		for _, issuer := range server.network.Load().OIDCIssuers {
			require.WaitUntil(t, time.Minute, "the subject claims are read", func() bool {
				_, isCached := server.roles.claimsByKey.Load(server.newRoleCacheKey(subjectClaimsKeyPrefix + issuer.Name))
				return isCached
			})
		}
		server.Store = roleHookStore{f.store, func(ctx context.Context) error { return beforeRoleRead(ctx, f) }}
		if isForwarding {
			server.Entries = &repeatingForwarder{entry: f.handlers[1].(*Handler)}
		}
		f.handlers[1] = f.handlers[0]
		test(f, signToken("oncology", jwt.MapClaims{"sub": "ann"}))
	}
}

func TestQueryRunsWhileItsRoleIsRecorded(t *testing.T) {
	waitUntilSaved := func(ctx context.Context, f *fixture) error {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if _, err := f.backend.Get(ctx, "own"); err == nil {
				return nil
			}
		}
		return ctx.Err()
	}
	runWithRoleHook(t, waitUntilSaved, func(f *fixture, token string) {
		f.expect(200, token, postQuery, formatQuery("own", "V600E"))
		register := require.Value(f.store.ReadRegister(t.Context(), roleKeyPrefix+"north/sso:ann"))
		require.Equal(t, require.Value(parseRoleEnd(register.Data)).After(time.Now()), true)
	})
}

func TestNoRequestSucceedsBeforeItsRoleIsRecorded(t *testing.T) {
	runWithRoleHook(t, func(context.Context, *fixture) error { return errors.New("injected failure") }, func(f *fixture, token string) {
		f.expect(503, token, postQuery, formatQuery("own", "V600E"), "record the role")
		f.expect(503, token, "GET /v1/queries/own", "", "record the role")
	})
}

func TestFailedQueryDoesNotWaitForItsRole(t *testing.T) {
	waitForTimeout := func(ctx context.Context, _ *fixture) error {
		<-ctx.Done()
		return ctx.Err()
	}
	runWithRoleHook(t, waitForTimeout, func(f *fixture, token string) {
		f.backend.failure = errors.Join(backend.ErrUnavailable, errors.New("injected failure"))
		f.expect(503, token, postQuery, formatQuery("own", "V600E"), "injected failure")
	})
}
