package auth

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

const shardedNetworkVersion = 4

// issueAtVersion stores a new token in the register that networkVersion used.
func issueAtVersion(t *testing.T, store kv.Client, principal Principal, networkVersion int) (string, TokenRecord, error) {
	token, record := GenerateToken(principal, time.Now().Add(time.Hour))
	if networkVersion < shardedNetworkVersion {
		return token, record, updateRegistry(t.Context(), store, func(root *Registry) error { return root.addToken(record, time.Now()) })
	}
	return token, record, storeToken(t.Context(), store, record, time.Now())
}

func TestShardsHoldTokensBeyondAFullRegister(t *testing.T) {
	store := kvmemory.New()
	var earlierToken string
	require.NoError(t, updateRegistry(t.Context(), store, func(root *Registry) error {
		for range maxRegisterTokenCount {
			var record TokenRecord
			earlierToken, record = GenerateToken(clinician, time.Now().Add(time.Hour))
			root.Tokens = append(root.Tokens, record)
		}
		return nil
	}))
	tokens := []string{earlierToken}
	for index := range 100 {
		token, _, err := issueAtVersion(t, store, Principal{Hospital: fmt.Sprint("h", index), Subject: "s", Role: RoleClinician}, shardedNetworkVersion)
		require.NoError(t, err)
		tokens = append(tokens, token)
	}
	authenticator := startAuthenticator(t, store, "")
	for _, token := range tokens {
		checkToken(t, token, nil, authenticator)
	}
	if count := len(require.Value(ReadRegistry(t.Context(), store)).Tokens); count != maxRegisterTokenCount+100 {
		t.Errorf("the registry lists %d tokens, expected %d", count, maxRegisterTokenCount+100)
	}
}

func TestRolesRevocationsAndRestoresCoverTokensOfBothVersions(t *testing.T) {
	for _, networkVersion := range []int{shardedNetworkVersion - 1, shardedNetworkVersion} {
		synctest.Test(t, func(t *testing.T) {
			store, service := kvmemory.New(), Principal{Hospital: "north", Subject: "Gateway", Role: RoleClinician, PerUser: true}
			authenticator := startAuthenticator(t, store, "")
			revokedToken, revoked, err := issueAtVersion(t, store, service, networkVersion)
			require.NoError(t, err)
			auditor := Principal{Hospital: "north", Subject: "gateway", Role: RoleAuditor}
			_, _, err = issueAtVersion(t, store, auditor, shardedNetworkVersion)
			require.ErrorContains(t, err, "both roles")
			if !require.Value(RevokeToken(t.Context(), store, revoked.ID())) {
				t.Error("RevokeToken did not find the token")
			}
			deletedToken, _, err := issueAtVersion(t, store, auditor, networkVersion)
			require.NoError(t, err)
			checkToken(t, deletedToken, nil, authenticator)
			checkToken(t, revokedToken, ErrInvalidToken, authenticator)

			require.Value(kv.UpdateRegister(t.Context(), store, kv.RestoreKey, func([]byte) ([]byte, error) { return []byte{1}, nil }))
			_, _, err = issueAtVersion(t, store, clinician, shardedNetworkVersion)
			require.ErrorContains(t, err, "suspended")
			if deleted := require.Value(ResumeAccess(t.Context(), store)); len(deleted) != 1 || deleted[0].ID() != ComputeTokenID(deletedToken) {
				t.Errorf("ResumeAccess deleted %+v", deleted)
			}
			time.Sleep(MaxRevocationDelay)
			checkToken(t, deletedToken, ErrInvalidToken, authenticator)
			newToken, _, err := issueAtVersion(t, store, auditor, shardedNetworkVersion) // rewrites the shard of deletedToken
			require.NoError(t, err)
			checkToken(t, newToken, nil, authenticator)
			checkToken(t, deletedToken, ErrInvalidToken, authenticator)
			if !authenticator.HasBeenService(auditor.Requester()) {
				t.Error("the requester is no longer known as a service")
			}
		})
	}
}

// BenchmarkFollowIssuedToken measures a coordinator's work for one new token among 20,000.
func BenchmarkFollowIssuedToken(b *testing.B) {
	store := kvmemory.New()
	issue := func(index int) {
		_, _, err := IssueToken(b.Context(), store, Principal{Hospital: fmt.Sprint("hospital-", index/10), Subject: fmt.Sprint(index), Role: RoleClinician}, time.Now(), time.Hour)
		require.NoError(b, err)
	}
	for index := range 20_000 {
		issue(index)
	}
	authenticator := require.Value(NewAuthenticator(b.Context(), store, "c0", "", nil, slog.New(slog.DiscardHandler)))
	require.NoError(b, authenticator.refreshRegistry(b.Context()))
	for b.Loop() {
		issue(rand.N(20_000))
		require.NoError(b, authenticator.refreshRegistry(b.Context()))
	}
}
