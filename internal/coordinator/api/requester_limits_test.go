package api

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestKnownIssueFirstReleaseServiceReadsOwnPackets(t *testing.T) {
	f := newFixture(t, config.Network{})
	f.expect(200, f.gateway, postQuery, formatQuery("own", "V600E"))
	// The first release saves no requester with an answer, and keeps only the id of a revoked token.
	f.backend.records["own"].Inputs.Requester = ""
	require.Value(kv.UpdateRegister(t.Context(), f.store, kv.DirectoryPrefix+"tokens", func([]byte) ([]byte, error) {
		return []byte(`{"version": 1, "revoked_ids": ["` + auth.ComputeTokenID(f.gateway) + `"]}`), nil
	}))
	auditor, _, err := auth.IssueToken(t.Context(), f.store, auth.Principal{Hospital: "north", Subject: "d", Role: auth.RoleAuditor}, time.Now(), time.Hour)
	require.NoError(t, err)
	require.KnownIssue(t, f.send(auditor, "GET /v1/queries/own/packets", "").Code, 403, 200)
}
