package auth

import (
	"errors"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestGrantEndsWithABlockOfAnyNameOrWithItsIssuer(t *testing.T) {
	provider, settings := startProvider(t, "north")
	store := kvmemory.New()
	service := Principal{Hospital: "north", Subject: "ehr", Role: RoleClinician, PerUser: true}
	serviceToken, _, err := IssueToken(t.Context(), store, service, time.Now(), time.Hour)
	require.NoError(t, err)
	authenticator := startAuthenticator(t, store, "", settings)
	personToken := signToken(t, provider, jwt.MapClaims{"email": "lee@north.example"})
	newCheck := func(token string) func() error {
		session := require.Value(authenticator.SelectUser(require.Value(authenticator.Authenticate(t.Context(), token)), "lee"))
		grant := authenticator.NewGrant(token, &session)
		return func() error {
			require.NoError(t, authenticator.refreshRegistry(t.Context()))
			return authenticator.CheckGrant(session.Requester(), grant)
		}
	}
	for name, token := range map[string]string{
		"north/north-sso:u1": personToken, "north/north-sso:Lee@north.example": personToken, "north/ehr": serviceToken, "north/ehr#lee": serviceToken,
	} {
		checkGrant := newCheck(token)
		require.NoError(t, checkGrant())
		require.NoError(t, SetBlocked(t.Context(), store, name, true))
		if err := checkGrant(); !errors.Is(err, ErrNoAccess) {
			t.Errorf("after a block of %s, the error is %v", name, err)
		}
		require.NoError(t, SetBlocked(t.Context(), store, name, false))
		if err := checkGrant(); !errors.Is(err, ErrNoAccess) {
			t.Errorf("after the end of a block of %s, the error is %v", name, err)
		}
	}
	checkPerson := newCheck(personToken)
	require.NoError(t, checkPerson())
	authenticator.SetIssuers(t.Context(), nil)
	if err := checkPerson(); !errors.Is(err, ErrNoAccess) {
		t.Errorf("after the removal of the issuer, the error is %v", err)
	}
}
