package api

import (
	"context"
	"maps"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/require"
)

// newProviderFixture returns a network with a limit of one profile a day, and a function that signs a JWT of its provider.
// The requester of a JWT is its oid if it has a tid, and otherwise its sub, as it always was in the first release.
func newProviderFixture(t *testing.T) (f *fixture, signToken func(group string, claims jwt.MapClaims) string) {
	provider := require.Value(mockoidc.Run())
	t.Cleanup(func() { _ = provider.Server.Close() })
	require.Value(provider.Keypair.KeyID()) // the mock caches it without a lock
	f = newFixture(t, config.Network{
		NetworkVersion: 3, RequesterLimits: config.RequesterLimits{ProfilesPerDay: 1},
		OIDCIssuers: []config.OIDCIssuer{{
			Name: "sso", URL: provider.Issuer(), Hospital: "north", ClientID: provider.ClientID, APIAudience: "api",
			ClinicianGroups: []string{"oncology"}, AuditorGroups: []string{"audit"},
		}},
	})
	return f, func(group string, claims jwt.MapClaims) string {
		signed := jwt.MapClaims{"iss": provider.Issuer(), "aud": "api", "exp": time.Now().Add(time.Hour).Unix(), "groups": group}
		maps.Copy(signed, claims)
		return require.Value(provider.Keypair.SignJWT(signed))
	}
}

func TestHistoryUnderAnEarlierSubjectWithholdsPackets(t *testing.T) {
	f, signToken := newProviderFixture(t)
	f.expect(200, signToken("oncology", jwt.MapClaims{"sub": "Sub-1"}), postQuery, formatQuery("own", "V600E"))
	f.backend.records["own"].Inputs.Requester = "" // as in a record of method 1
	f.expect(200, f.colleague, postQuery, formatQuery("same-profile", "V600E"))
	f.expect(200, f.clinician, postQuery, formatQuery("other-profile", "V600K"))
	auditor := signToken("audit", jwt.MapClaims{"sub": "Sub-1", "tid": "tenant", "oid": "oid-1"})
	f.expect(403, auditor, "GET /v1/queries/other-profile/packets", "", "both roles")
	f.setClockOffset(roleChangeDelay + time.Hour)
	independent := signToken("audit", jwt.MapClaims{"sub": "Sub-2", "tid": "tenant", "oid": "oid-2", "upn": "a\x00b", "email": strings.Repeat("e", 2000)})
	for queryID, status := range map[string]int{"own": 403, "same-profile": 403, "other-profile": 200} {
		f.expect(status, auditor, "GET /v1/queries/"+queryID+"/packets", "")
		f.expect(200, independent, "GET /v1/queries/"+queryID+"/packets", "")
	}
}

func TestRefusalDuringARecallPrecedesTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := config.RequesterLimits{ProfilesPerDay: 2}
		f := newFixture(t, config.Network{RequesterLimits: limits})
		ctx, stopHolder := context.WithCancel(t.Context())
		holder := quota.NewLimiter(ctx, f.store, limits)
		require.NoError(t, holder.Admit(ctx, "north/a", "profile"))
		<-holder.RequestLease("north/a")
		stopHolder()
		// The delegate responds, and stays undecided.
		f.handlers[1] = f.handlers[0]
		f.handlers[0].(*Handler).ShareLimiter(quota.Peers{Delegate: func(context.Context, string, string) (quota.Verdict, error) { return quota.Verdict{}, nil }}, time.Now)
		startedAt := time.Now()
		f.expect(http.StatusServiceUnavailable, f.clinician, postQuery, formatQuery("q", "V600E"), "profile count")
		if elapsed := time.Since(startedAt); elapsed >= client.MaxTimeout {
			t.Errorf("the refusal took %v, expected less than %v", elapsed, client.MaxTimeout)
		}
		f.handlers[0].(*Handler).server.limiter.Delegate = nil
		f.expect(http.StatusTooManyRequests, f.clinician, postQuery, formatQuery("q", "V600E"))
		time.Sleep(time.Second) // ends the exchanges in flight
	})
}

func TestAuditorJWTWaitsForTheClinicianJWTToExpire(t *testing.T) {
	f, signToken := newProviderFixture(t)
	f.expect(200, f.clinician, postQuery, formatQuery("other", "V600K"))
	auditor := signToken("audit", jwt.MapClaims{"sub": "ann"})
	f.expect(200, auditor, "GET /v1/queries/other/packets", "")
	f.expect(200, signToken("oncology", jwt.MapClaims{"sub": "Ann"}), postQuery, formatQuery("own", "V600E"))
	f.expect(403, auditor, "GET /v1/queries/other/packets", "", "both roles")
	f.expect(403, auditor, "GET /v1/queries/other", "", "both roles")
	f.setClockOffset(roleChangeDelay + time.Hour)
	f.expect(200, auditor, "GET /v1/queries/other/packets", "")
}

func (f *fixture) setClockOffset(offset time.Duration) {
	for _, handler := range f.handlers {
		handler.(*Handler).server.GetTime = func() time.Time { return time.Now().Add(offset) }
	}
}

func TestEveryUseOfAClinicianJWTExcludesTheAuditorRoleUntilItsExpiry(t *testing.T) {
	const lifetime = 30 * 24 * time.Hour
	for route, body := range map[string]string{postQuery: formatQuery("own", "V600E"), "GET /v1/queries/other": ""} {
		f, signToken := newProviderFixture(t)
		f.expect(200, f.clinician, postQuery, formatQuery("other", "V600K"))
		for range f.handlers { // Each coordinator caches the role of a short JWT.
			f.expect(200, signToken("oncology", jwt.MapClaims{"sub": "ann"}), "GET /v1/queries/other", "")
		}
		f.expect(200, signToken("oncology", jwt.MapClaims{"sub": "ann", "exp": time.Now().Add(lifetime).Unix()}), route, body)
		require.Value(quota.Reset(t.Context(), f.store, "north/sso:ann"))
		auditor := signToken("audit", jwt.MapClaims{"sub": "Ann"})
		f.setClockOffset(lifetime - time.Hour)
		f.expect(403, auditor, "GET /v1/queries/other/packets", "", "both roles")
		f.setClockOffset(lifetime + time.Hour)
		f.expect(200, auditor, "GET /v1/queries/other/packets", "")
	}
}

func TestIssuedTokenExcludesTheOtherRoleUnderEveryName(t *testing.T) {
	f, signToken := newProviderFixture(t)
	issueToken := func(principal auth.Principal) string {
		principal.Hospital = "north"
		token, _, err := auth.IssueToken(t.Context(), f.store, principal, time.Now(), time.Hour)
		require.NoError(t, err)
		return token
	}
	issueToken(auth.Principal{Subject: "sso:ann", Role: auth.RoleClinician})
	issueToken(auth.Principal{Subject: "sso:bob", Role: auth.RoleAuditor})
	issueToken(auth.Principal{Subject: "ehr", Role: auth.RoleClinician, PerUser: true})
	user := issueToken(auth.Principal{Subject: "ehr#kim", Role: auth.RoleAuditor})
	for _, token := range []string{
		user, user, // An unknown issued token makes each coordinator read the registry.
		signToken("audit", jwt.MapClaims{"sub": "ann", "tid": "tenant", "oid": "oid-1"}),
		signToken("oncology", jwt.MapClaims{"sub": "bob", "tid": "tenant", "oid": "oid-2"}),
	} {
		f.expect(403, token, "GET /v1/queries/other", "", "both roles")
	}
}

func TestChangedSubjectKeepsTheProfileLimit(t *testing.T) {
	f, signToken := newProviderFixture(t)
	f.expect(200, signToken("oncology", jwt.MapClaims{"sub": "sub-1"}), postQuery, formatQuery("first", "V600E"))
	later := signToken("oncology", jwt.MapClaims{"sub": "sub-1", "tid": "tenant", "oid": "oid-1"})
	for range f.handlers {
		f.expect(429, later, postQuery, formatQuery("second", "V600K"))
	}
	// A claim that people can edit links no histories.
	f.expect(200, signToken("oncology", jwt.MapClaims{"sub": "sub-2", "email": "sub-1"}), postQuery, formatQuery("third", "V600K"))
}
