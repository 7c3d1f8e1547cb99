package api

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/readlog"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestFormerClinicianCannotReadOwnPackets(t *testing.T) {
	f := newFixture(t, config.Network{})
	f.expect(http.StatusOK, f.clinician, postQuery, formatQuery("own", "V600E"))
	f.expect(http.StatusOK, f.colleague, postQuery, formatQuery("same-profile", "V600E"))
	f.expect(http.StatusOK, f.gateway, postQuery, formatQuery("unlimited", "V600K"))
	changeRole := func(clinicianToken, subject string) string {
		require.Value(auth.RevokeToken(t.Context(), f.store, auth.ComputeTokenID(clinicianToken)))
		token, _, err := auth.IssueToken(t.Context(), f.store, auth.Principal{Hospital: "north", Subject: subject, Role: auth.RoleAuditor}, time.Now(), time.Hour)
		require.NoError(t, err)
		return token
	}
	auditor := changeRole(f.clinician, "a")
	f.expect(http.StatusForbidden, auditor, "GET /v1/queries/own/packets", "", "another auditor")
	f.expect(http.StatusForbidden, auditor, "GET /v1/queries/same-profile/packets", "", "another auditor")
	f.expect(http.StatusOK, auditor, "GET /v1/queries/unlimited/packets", "")
	f.expect(http.StatusForbidden, changeRole(f.gateway, "D"), "GET /v1/queries/unlimited/packets", "", "another auditor")
}

func TestRefusalsAndReadsAreLoggedWithoutTokens(t *testing.T) {
	f := newFixture(t, config.Network{})
	var log strings.Builder
	for _, handler := range f.handlers {
		server := handler.(*Handler).server
		server.Logger = slog.New(slog.NewTextHandler(&log, nil))
		server.refusalLog.logger = server.Logger
	}
	f.expect(http.StatusOK, f.clinician, postQuery, formatQuery("q", "V600E"))
	f.expect(http.StatusUnauthorized, "onc_UNKNOWN", "GET /v1/queries/q", "")
	f.expect(http.StatusForbidden, f.outsider, "GET /v1/queries/q", "")
	f.expect(http.StatusForbidden, f.clinician, "GET /v1/queries/q/packets", "")
	f.expect(http.StatusOK, f.colleague, "GET /v1/queries/q", "")
	for text, expectedCount := range map[string]int{
		"access refused": 3, auth.ComputeTokenID("onc_UNKNOWN"): 1, "south/a": 1, "requester=north/b query_id=q": 1, "onc_": 0,
	} {
		if strings.Count(log.String(), text) != expectedCount {
			t.Errorf("expected %q %d times in:\n%s", text, expectedCount, &log)
		}
	}
}

func TestReadinessAndStatusFailDuringAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, config.Network{})
		checkReadiness := func(expectedCause string) {
			t.Helper()
			synctest.Wait()
			err := f.handlers[0].(*Handler).CheckReady()
			view := f.expect(http.StatusOK, f.auditor, "GET /v1/status", "", expectedCause).Body.String()
			if isHealthy := expectedCause == ""; (err == nil) != isHealthy || strings.Contains(view, `"problem"`) == isHealthy {
				t.Errorf("readiness is %v and the status is %s; expected the cause %q", err, view, expectedCause)
			}
		}
		submitQueries := func(body string) {
			for range 10 {
				f.expect(http.StatusServiceUnavailable, f.gateway, postQuery, body)
				time.Sleep(time.Second)
			}
		}
		checkReadiness("")
		f.store.SetFailure(errors.New("no quorum"))
		time.Sleep(auth.MaxRevocationDelay + time.Second)
		require.ErrorContains(t, f.handlers[0].(*Handler).CheckReady(), "no store quorum")
		f.expect(http.StatusServiceUnavailable, f.auditor, "GET /v1/status", "", "no store quorum")
		f.store.SetFailure(nil)
		time.Sleep(time.Second)
		checkReadiness("")

		f.backend.failure = markUnavailable(errors.New("the disks are full"))
		submitQueries(`{"timeout_ms": 1, "profile": {"cancer_type": "LUAD"}}`)
		checkReadiness("")
		submitQueries(formatQuery("q", "V600E"))
		checkReadiness("the disks are full")
		time.Sleep(outageExpiry)
		checkReadiness("")

		// A late site fails only the queries that need it, so the coordinator stays in the load balancer.
		f.backend.failure = markUnavailable(backend.GatherError{Cause: errors.New("a site was shed")})
		submitQueries(formatQuery("q", "V600E"))
		require.NoError(t, f.handlers[0].(*Handler).CheckReady())
		f.expect(http.StatusOK, f.auditor, "GET /v1/status", "", "a site was shed")
	})
}

func TestTimingsOfAFailedQueryAreLogged(t *testing.T) {
	f := newFixture(t, config.Network{})
	require.Value(kv.UpdateRegister(t.Context(), f.store, "timing/failed", func([]byte) ([]byte, error) {
		return append([]byte{1}, s2.Encode(nil, []byte(`[{"query_id": "failed", "result": "failed"}]`))...), nil
	}))
	f.expect(http.StatusOK, f.auditor, "GET /v1/queries/failed/timings", "")
	var reads []readlog.Read
	require.NoError(t, readlog.Export(t.Context(), f.store, func(read readlog.Read) error { reads = append(reads, read); return nil }))
	if len(reads) != 1 || reads[0].QueryID != "failed" || reads[0].Document != "timings" {
		t.Errorf("the logged reads are %+v", reads)
	}
}

func TestFormerServiceCannotReadOwnPackets(t *testing.T) {
	f := newFixture(t, config.Network{})
	issueToken := func(principal auth.Principal) string {
		token, _, err := auth.IssueToken(t.Context(), f.store, principal, time.Now(), time.Hour)
		require.NoError(t, err)
		return token
	}
	for queryID, inputs := range map[string]answer.Inputs{
		"per-user": {Hospital: "north", Requester: "north/d#user-1"}, "other-user": {Hospital: "north", Requester: "north/e#d"},
		"first-release": {Hospital: "north"}, "other-hospital": {Hospital: "south"},
	} {
		record := buildRecord(backend.Query{ID: queryID})
		record.Inputs.Hospital, record.Inputs.Requester, f.backend.records[queryID] = inputs.Hospital, inputs.Requester, record
	}
	require.Value(auth.RevokeToken(t.Context(), f.store, auth.ComputeTokenID(f.gateway)))
	auditor := issueToken(auth.Principal{Hospital: "north", Subject: "d", Role: auth.RoleAuditor})
	for queryID, status := range map[string]int{"per-user": 403, "first-release": 403, "other-user": 403, "other-hospital": 403} {
		f.expect(status, auditor, "GET /v1/queries/"+queryID+"/packets", "")
	}
	f.expect(200, auditor, "GET /v1/queries/other-user", "")
	independent := issueToken(auth.Principal{Hospital: "north", Subject: "f", Role: auth.RoleAuditor})
	for queryID := range f.backend.records {
		f.expect(200, independent, "GET /v1/queries/"+queryID+"/packets", "")
	}
	// An earlier release remembers no revoked token, so only the record names this holder.
	unremembered := issueToken(auth.Principal{Hospital: "north", Subject: "e", Role: auth.RoleAuditor})
	f.expect(403, unremembered, "GET /v1/queries/other-user/packets", "")
	f.expect(200, unremembered, "GET /v1/queries/per-user/packets", "")
}

// slowDirectoryStore takes 900 ms to read the directory, and never completes a swap.
type slowDirectoryStore struct{ kv.Client }

func (s slowDirectoryStore) SyncDirectory(ctx context.Context) (*kv.Directory, error) {
	select {
	case <-time.After(900 * time.Millisecond):
	case <-ctx.Done():
	}
	return s.Client.SyncDirectory(ctx)
}

func (slowDirectoryStore) CompareAndSwap(ctx context.Context, _ string, _ uint64, _ []byte) (kv.Register, bool, error) {
	<-ctx.Done()
	return kv.Register{}, false, ctx.Err()
}

func TestAuthenticationCountsAgainstTheDeadlineAndAFailureHasTimings(t *testing.T) {
	for _, route := range []string{postQuery, "GET /v1/queries/saved"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, config.Network{})
			f.expect(200, f.clinician, postQuery, formatQuery("saved", "V600E"))
			var failures []*client.Timing
			handler := require.Value(NewHandler(t.Context(), Options{
				Backend: f.backend, GetDefinitions: getDefaultDefinitions, Store: slowDirectoryStore{f.store}, Network: &config.Network{},
				Logger: slog.New(slog.DiscardHandler), RecordFailure: func(failure *client.Timing) { failures = append(failures, failure) },
			}))
			f.handlers = [2]http.Handler{handler, handler}
			startedAt := time.Now()
			f.expect(503, map[bool]string{true: f.colleague, false: f.auditor}[route == postQuery], route, formatQuery("failed", "V600E"))
			if elapsed := time.Since(startedAt); elapsed > client.MaxTimeout {
				t.Errorf("%s took %v", route, elapsed)
			}
			if route == postQuery && (len(failures) != 1 || failures[0].QueryID != "failed" || failures[0].TotalMS != 2900) {
				t.Errorf("the recorded failures are %+v", failures)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestFormerServiceCannotReadPacketsOfItsProfile(t *testing.T) {
	for _, isPerUser := range []bool{false, true} {
		f := newFixture(t, config.Network{})
		principal := auth.Principal{Hospital: "north", Subject: "service", Role: auth.RoleClinician, Unlimited: !isPerUser, PerUser: isPerUser}
		_, record, err := auth.IssueToken(t.Context(), f.store, principal, time.Now(), time.Hour)
		require.NoError(t, err)
		f.expect(200, f.colleague, postQuery, formatQuery("same-profile", "V600E"))
		require.Value(auth.RevokeToken(t.Context(), f.store, record.ID()))
		auditor, _, err := auth.IssueToken(t.Context(), f.store, auth.Principal{Hospital: "north", Subject: "Service", Role: auth.RoleAuditor}, time.Now(), time.Hour)
		require.NoError(t, err)
		f.expect(403, auditor, "GET /v1/queries/same-profile/packets", "")
	}
}

func TestOutdatedSettingsRefuseEveryOperation(t *testing.T) {
	f := newFixture(t, config.Network{})
	f.expect(200, f.clinician, postQuery, formatQuery("q1", "V600E"))
	for _, handler := range f.handlers {
		handler.(*Handler).server.CheckSettings = func() error { return errors.New("outdated") }
		require.ErrorContains(t, handler.(*Handler).CheckReady(), "outdated")
	}
	f.expect(503, f.clinician, postQuery, formatQuery("q2", "V600K"))
	f.expect(503, f.clinician, "GET /v1/queries/q1", "")
	require.Equal(t, len(f.backend.scattered), 1)
}
