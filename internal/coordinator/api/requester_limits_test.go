package api

import (
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

// These tests assert two limits that docs/identity.md states.

func TestChangedSubjectStartsANewProfileLimit(t *testing.T) {
	f, signToken := newProviderFixture(t)
	earlier := signToken("oncology", jwt.MapClaims{"sub": "sub-1"})
	f.expect(200, earlier, postQuery, formatQuery("first", "V600E"))
	f.expect(429, earlier, postQuery, formatQuery("second", "V600K"))
	later := signToken("oncology", jwt.MapClaims{"sub": "sub-1", "tid": "tenant", "oid": "oid-1"})
	f.expect(200, later, postQuery, formatQuery("second", "V600K"))
}

func TestServiceOfTheFirstReleaseCanReadItsPacketsAsAnAuditor(t *testing.T) {
	f := newFixture(t, config.Network{})
	f.expect(200, f.gateway, postQuery, formatQuery("own", "V600E"))
	// The first release saves no requester with an answer, and keeps only the id of a revoked token.
	f.backend.records["own"].Inputs.Requester = ""
	require.Value(kv.UpdateRegister(t.Context(), f.store, kv.DirectoryPrefix+"tokens", func([]byte) ([]byte, error) {
		return []byte(`{"version": 1, "revoked_ids": ["` + auth.ComputeTokenID(f.gateway) + `"]}`), nil
	}))
	auditor, _, err := auth.IssueToken(t.Context(), f.store, auth.Principal{Hospital: "north", Subject: "d", Role: auth.RoleAuditor}, time.Now(), time.Hour)
	require.NoError(t, err)
	f.expect(200, auditor, "GET /v1/queries/own/packets", "")
}
