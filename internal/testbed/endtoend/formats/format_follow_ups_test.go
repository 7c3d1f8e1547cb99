package formats

import (
	"encoding/json"
	"net/http"
	"syscall"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// This file adds a completed and a pending follow-up to a fixture, and reads them back.

// Both follow-ups have these flags. The first pays for the packets, and fixtureSite abstains, so the
// second changes neither a budget nor the compared audit log when it completes after a resume.
const followUpFlags = "--cancer-type " + followUpCancerType

func readFollowUp(s *harness.Shell, cluster *manifest.Manifest, queryID string) (state client.FollowUp) {
	body := s.FetchBody(cluster.ListAPIURLs()[0]+"/v1/queries/"+queryID+"/follow-up", cluster.Tokens.Clinician, http.StatusOK)
	require.NoError(s.T, json.Unmarshal([]byte(body), &state))
	return state
}

func requestFollowUp(s *harness.Shell, cluster *manifest.Manifest, queryID string) client.FollowUp {
	s.SubmitQuery("--follow-up --query-id " + queryID + " " + followUpFlags)
	state := readFollowUp(s, cluster, queryID)
	s.RequireEqual("the state of the follow-up of "+queryID, state.State, client.FollowUpPending)
	return state
}

func waitForFollowUp(s *harness.Shell, cluster *manifest.Manifest, queryID string) (state client.FollowUp) {
	if !harness.PollUntil(func() bool { state = readFollowUp(s, cluster, queryID); return state.State != client.FollowUpPending }) {
		s.T.Fatalf("the follow-up of %s is still pending", queryID)
	}
	return state
}

func addCompletedFollowUp(s *harness.Shell, cluster *manifest.Manifest, expected *expectedState) {
	s.Run("site pause" + formatSiteFlag(returningSite))
	requestFollowUp(s, cluster, "completed")
	s.Run("site enable" + formatSiteFlag(returningSite))
	expected.CompletedFollowUp = waitForFollowUp(s, cluster, "completed")
	s.RequireEqual("the state of the completed follow-up", expected.CompletedFollowUp.State, client.FollowUpChanged)
	expected.Queries = append(expected.Queries, s.ReadQuery(cluster, expected.CompletedFollowUp.QueryID, followUpFlags))
}

// addPendingFollowUp stops returningSite, which the next resume starts.
func addPendingFollowUp(s *harness.Shell, cluster *manifest.Manifest, expected *expectedState) {
	for _, site := range cluster.ListNodes(manifest.RoleSite) {
		if site.Name == returningSite {
			require.NoError(s.T, syscall.Kill(site.PID, syscall.SIGTERM))
			harness.PollUntil(func() bool { return !harness.IsRunning(site) })
		}
	}
	expected.PendingFollowUp = requestFollowUp(s, cluster, "pending")
}

// requireFollowUps requires the completed follow-up as it was. The pending one must complete, or be expired once its
// seven days have passed. A request that is not read has the state "none" on any date.
func requireFollowUps(s *harness.Shell, cluster *manifest.Manifest, expected *expectedState) {
	completed := readFollowUp(s, cluster, expected.CompletedFollowUp.FirstQueryID)
	s.RequireEqual("the state and id of the completed follow-up", [2]string{completed.State, completed.QueryID}, [2]string{client.FollowUpChanged, expected.CompletedFollowUp.QueryID})

	pending := waitForFollowUp(s, cluster, expected.PendingFollowUp.FirstQueryID)
	hasExpired := pending.State == client.FollowUpExpired && time.Now().After(expected.PendingFollowUp.ExpiresAt)
	if pending.State != client.FollowUpChanged && !hasExpired {
		s.T.Errorf("the follow-up that was pending until %v is %+v", expected.PendingFollowUp.ExpiresAt, pending)
	}
}
