package auth

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

var clinician = Principal{Subject: "subject", Hospital: "north", Role: RoleClinician}

func startAuthenticator(t *testing.T, store kv.Client, tokenFile string, issuers ...config.OIDCIssuer) *Authenticator {
	t.Helper()
	authenticator, err := NewAuthenticator(t.Context(), store, "c0", tokenFile, issuers, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return authenticator
}

func checkToken(t *testing.T, token string, expectedError error, authenticators ...*Authenticator) {
	t.Helper()
	for index, authenticator := range authenticators {
		if _, err := authenticator.Authenticate(t.Context(), token); !errors.Is(err, expectedError) {
			t.Errorf("authenticator %d: error is %v, expected %v", index, err, expectedError)
		}
	}
}

func TestIssuedTokenWorksAtOnceAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvmemory.New()
		first, second := startAuthenticator(t, store, ""), startAuthenticator(t, store, "")
		synctest.Wait()
		token, _, err := IssueToken(t.Context(), store, clinician, time.Now(), time.Minute)
		require.NoError(t, err)
		if session, err := first.Authenticate(t.Context(), token); err != nil || session.Principal != clinician {
			t.Errorf("session is %+v, %v", session, err)
		}
		checkToken(t, token, nil, second)
		checkToken(t, token+"A", ErrInvalidToken, first)
		time.Sleep(time.Minute)
		checkToken(t, token, ErrInvalidToken, first, second)

		_, _, err = IssueToken(t.Context(), store, clinician, time.Now(), time.Minute)
		require.NoError(t, err)
		if registry, err := ReadRegistry(t.Context(), store); err != nil || len(registry.Tokens) != 1 {
			t.Errorf("the expired token was kept: %+v, %v", registry, err)
		}
	})
}

func TestRevocationAndBlockReachEveryCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, tokenFile := kvmemory.New(), filepath.Join(t.TempDir(), "tokens.json")
		fileToken, fileRecord := GenerateToken(clinician, time.Now().Add(time.Hour))
		require.NoError(t, WriteTokenFile(tokenFile, []TokenRecord{fileRecord}))
		issuedToken, issuedRecord, err := IssueToken(t.Context(), store, clinician, time.Now(), time.Hour)
		require.NoError(t, err)
		all := []*Authenticator{startAuthenticator(t, store, tokenFile), startAuthenticator(t, store, tokenFile)}
		for token, record := range map[string]TokenRecord{fileToken: fileRecord, issuedToken: issuedRecord} {
			require.NoError(t, SetBlocked(t.Context(), store, "north/subject", true))
			time.Sleep(MaxRevocationDelay)
			checkToken(t, token, ErrNoAccess, all...)
			require.NoError(t, SetBlocked(t.Context(), store, "north/subject", false))
			time.Sleep(MaxRevocationDelay)
			checkToken(t, token, nil, all...)
			if wasIssued, err := RevokeToken(t.Context(), store, record.ID()); err != nil || wasIssued != (token == issuedToken) {
				t.Errorf("wasIssued is %t, %v", wasIssued, err)
			}
			time.Sleep(MaxRevocationDelay)
			checkToken(t, token, ErrInvalidToken, append(all, startAuthenticator(t, store, tokenFile))...)
		}
	})
}

func TestPartitionedCoordinatorStopsAcceptingTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, failure := kvmemory.New(), errors.New("no quorum")
		token, _, err := IssueToken(t.Context(), store, clinician, time.Now(), time.Hour)
		require.NoError(t, err)
		authenticator := startAuthenticator(t, store, "")
		synctest.Wait()
		store.SetFailure(failure)
		time.Sleep(MaxRevocationDelay)
		checkToken(t, token, nil, authenticator)
		time.Sleep(time.Millisecond)
		checkToken(t, token, failure, authenticator)
	})
}

func TestStoredRecordsDoNotRevealTokens(t *testing.T) {
	store := kvmemory.New()
	token, record, err := IssueToken(t.Context(), store, clinician, time.Now(), time.Hour)
	require.NoError(t, err)
	register, err := store.ReadRegister(t.Context(), findShardKey(clinician.Requester()))
	if err != nil || register.Version == 0 || strings.Contains(string(register.Data), strings.TrimPrefix(token, tokenPrefix)) {
		t.Errorf("register is %s, %v", register.Data, err)
	}
	checkToken(t, record.SHA256, ErrInvalidToken, startAuthenticator(t, store, ""))
}

func TestInvalidOperatorInputIsRejected(t *testing.T) {
	store := kvmemory.New()
	for _, principal := range []Principal{
		{Hospital: "h", Role: RoleAuditor}, {Subject: "a\nb", Hospital: "h", Role: RoleAuditor},
		{Subject: "s", Hospital: "h/x", Role: RoleAuditor}, {Subject: "s", Hospital: "h", Role: "admin"},
	} {
		if _, _, err := IssueToken(t.Context(), store, principal, time.Now(), time.Hour); err == nil {
			t.Errorf("%+v got a token", principal)
		}
	}
	if _, err := RevokeToken(t.Context(), store, "onc_WHOLETOKEN"); err == nil {
		t.Error("a malformed id was revoked")
	}
	if SetBlocked(t.Context(), store, "subject", true) == nil || SetBlocked(t.Context(), store, "h/never-blocked", false) == nil {
		t.Error("a mistyped requester was accepted")
	}
	for _, content := range []string{"", `{"version": 2}`, `{"version": 1, "tokens": [{"sha256": "ab"}]}`} {
		path := filepath.Join(t.TempDir(), "tokens.json")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if _, err := LoadTokenFile(path); err == nil {
			t.Errorf("token file %q was accepted", content)
		}
	}
}

func TestNameInAnotherEncodingIsRefused(t *testing.T) {
	store := kvmemory.New()
	for _, principal := range []Principal{{Subject: "m\xfcller", Hospital: "h", Role: RoleAuditor}, {Subject: "s", Hospital: "k\xf6ln", Role: RoleAuditor}} {
		_, _, err := IssueToken(t.Context(), store, principal, time.Now(), time.Hour)
		require.ErrorContains(t, err, "UTF-8")
		require.ErrorContains(t, SetBlocked(t.Context(), store, principal.Requester(), true), "UTF-8")
	}
	if register := require.Value(store.ReadRegister(t.Context(), registryKey)); register.Version != 0 {
		t.Errorf("the refused commands wrote %s", register.Data)
	}
}

func TestUnusableRecordDisablesOnlyItsToken(t *testing.T) {
	store := kvmemory.New()
	unusableToken, unusable := GenerateToken(Principal{Subject: "s", Hospital: strings.Repeat("\xcd", 58), Role: RoleClinician}, time.Now().Add(time.Hour))
	require.NoError(t, updateRegistry(t.Context(), store, func(registry *Registry) error {
		registry.Tokens = []TokenRecord{unusable, {SHA256: "ab", Session: unusable.Session}}
		return nil
	}))
	token, _, err := IssueToken(t.Context(), store, clinician, time.Now(), time.Hour)
	require.NoError(t, err)
	authenticator := startAuthenticator(t, store, "")
	checkToken(t, token, nil, authenticator)
	checkToken(t, unusableToken, ErrInvalidToken, authenticator)
	if wasIssued, err := RevokeToken(t.Context(), store, unusable.ID()); err != nil || !wasIssued {
		t.Errorf("wasIssued is %t, %v", wasIssued, err)
	}
	if tokens := require.Value(ReadRegistry(t.Context(), store)).Tokens; len(tokens) != 2 {
		t.Errorf("after the revocation the records are %+v", tokens)
	}
}
