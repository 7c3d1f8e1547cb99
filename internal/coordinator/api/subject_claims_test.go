package api

import (
	"slices"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (f *fixture) setSubjectClaim(t *testing.T, claim string, profilesPerDay int) {
	for _, handler := range f.handlers {
		network := *handler.(*Handler).server.network.Load()
		network.OIDCIssuers = slices.Clone(network.OIDCIssuers)
		network.OIDCIssuers[0].SubjectClaim, network.RequesterLimits.ProfilesPerDay = claim, profilesPerDay
		handler.(*Handler).SetNetwork(t.Context(), &network)
	}
}

func TestChangeFromAnyClaimKeepsTheProfileLimit(t *testing.T) {
	f, signToken := newProviderFixture(t)
	token := signToken("oncology", jwt.MapClaims{"sub": "sub-1", "employee_id": 7, "upn": "ann@north.example"})
	f.setSubjectClaim(t, "employee_id", 1)
	f.expect(200, token, postQuery, formatQuery("first", "V600E"))
	for _, claim := range []string{"upn", "sub"} {
		f.setSubjectClaim(t, claim, 1)
		f.expect(429, token, postQuery, formatQuery("second", "V600K"))
	}
}

func TestRevertedSubjectClaimKeepsTheProfileLimitUntilAReset(t *testing.T) {
	f, signToken := newProviderFixture(t)
	f.handlers[1] = f.handlers[0] // The fixture's coordinators cannot recall each other's leases.
	token := signToken("oncology", jwt.MapClaims{"sub": "sub-1", "upn": "ann@north.example"})
	f.setSubjectClaim(t, "", 2)
	f.expect(200, token, postQuery, formatQuery("first", "V600E"))
	f.setSubjectClaim(t, "upn", 2)
	f.expect(200, token, postQuery, formatQuery("second", "V600K"))
	f.setSubjectClaim(t, "", 2)
	f.expect(429, token, postQuery, formatQuery("third", "V600R"))
	require.Value(quota.Reset(t.Context(), f.store, "north/sso:sub-1"))
	f.setSubjectClaim(t, "sub", 2)
	f.expect(200, token, postQuery, formatQuery("third", "V600R"))
}

func TestVerifiedAddressLinksTwoAccounts(t *testing.T) {
	for isVerified, status := range map[bool]int{true: 403, false: 200} {
		f, signToken := newProviderFixture(t)
		f.expect(200, signToken("oncology", jwt.MapClaims{"sub": "account-1", "email": "lee@north.example", "email_verified": isVerified}), postQuery, formatQuery("own", "V600E"))
		f.expect(200, f.colleague, postQuery, formatQuery("same-profile", "V600E"))
		f.expect(200, f.clinician, postQuery, formatQuery("other-profile", "V600K"))
		auditor := signToken("audit", jwt.MapClaims{"sub": "account-2", "email": "Lee@north.example"})
		f.expect(status, auditor, "GET /v1/queries/other-profile/packets", "")
		f.setClockOffset(roleChangeDelay + time.Hour)
		for queryID, expected := range map[string]int{"own": status, "same-profile": status, "other-profile": 200} {
			f.expect(expected, auditor, "GET /v1/queries/"+queryID+"/packets", "")
		}
	}
}
