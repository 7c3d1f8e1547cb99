package auth

import (
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestBlockIgnoresLetterCaseAndIsLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		store := kvmemory.New()
		authenticator := require.Value(NewAuthenticator(t.Context(), store, "c0", "", nil, slog.New(slog.NewTextHandler(&log, nil))))
		synctest.Wait()
		token, record, err := IssueToken(t.Context(), store, Principal{Hospital: "north", Subject: "Müller", Role: RoleClinician}, time.Now(), time.Hour)
		require.NoError(t, err)
		for _, spelling := range []string{"North/Müller", "north/MÜLLER", " north / müller "} {
			require.NoError(t, SetBlocked(t.Context(), store, spelling, true))
			time.Sleep(MaxRevocationDelay)
			checkToken(t, token, ErrNoAccess, authenticator)
			require.NoError(t, SetBlocked(t.Context(), store, "NORTH/müller", false))
			time.Sleep(MaxRevocationDelay)
			checkToken(t, token, nil, authenticator)
		}
		require.Value(RevokeToken(t.Context(), store, record.ID()))
		time.Sleep(MaxRevocationDelay)
		synctest.Wait()
		for message, expectedCount := range map[string]int{"token issued": 1, "requester blocked": 3, "requester unblocked": 3, "token revoked": 1, token: 0} {
			if strings.Count(log.String(), message) != expectedCount {
				t.Errorf("expected %d lines with %q in:\n%s", expectedCount, message, &log)
			}
		}
	})
}

func TestMistypedRequestersAreUnknown(t *testing.T) {
	_, record := GenerateToken(clinician, time.Now())
	for requester, expected := range map[string]error{
		"NORTH/Subject": nil, "south/SSO:u1": nil,
		"north/subjct": ErrUnknownRequester, "south/u1": ErrUnknownRequester, "north/sso:u1": ErrUnknownRequester, "south/sso:": ErrUnknownRequester,
	} {
		if _, err := CheckKnownRequester(requester, []TokenRecord{record}, []config.OIDCIssuer{{Name: "sso", Hospital: "south"}}); !errors.Is(err, expected) {
			t.Errorf("%s: error is %v, expected %v", requester, err, expected)
		}
	}
}

func TestOnePersonHoldsOneRole(t *testing.T) {
	store, auditor := kvmemory.New(), Principal{Subject: "SUBJECT", Hospital: "North", Role: RoleAuditor}
	clinicianToken, clinicianRecord, err := IssueToken(t.Context(), store, clinician, time.Now(), time.Hour)
	require.NoError(t, err)
	_, _, err = IssueToken(t.Context(), store, auditor, time.Now(), time.Hour)
	require.ErrorContains(t, err, "cannot have both roles")

	tokenFile := filepath.Join(t.TempDir(), "tokens.json")
	fileToken, fileRecord := GenerateToken(auditor, time.Now().Add(time.Hour))
	require.NoError(t, WriteTokenFile(tokenFile, []TokenRecord{fileRecord}))
	authenticator := startAuthenticator(t, store, tokenFile)
	checkToken(t, fileToken, ErrNoAccess, authenticator)
	checkToken(t, clinicianToken, nil, authenticator)

	require.Value(RevokeToken(t.Context(), store, clinicianRecord.ID()))
	checkToken(t, fileToken, nil, startAuthenticator(t, store, tokenFile))
	_, _, err = IssueToken(t.Context(), store, auditor, time.Now(), MaxTokenLifetime)
	require.NoError(t, err)
	_, _, err = IssueToken(t.Context(), store, auditor, time.Now(), MaxTokenLifetime+time.Hour)
	require.ErrorContains(t, err, "which is a year")
}

func TestComposedAndDecomposedNamesAreOneRequester(t *testing.T) {
	if !IsSameRequester("north/M\u00fcller", "north/mu\u0308ller") || IsSameRequester("north/m\u00fcller", "north/muller") {
		t.Error("names are not compared in NFC")
	}
}
