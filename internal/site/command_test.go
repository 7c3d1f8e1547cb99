package site

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestFailedWithdrawalIsNotConfirmedInTheErrorAndTheAuditLog(t *testing.T) {
	t.Parallel()
	n, patientIDs := newTestNetwork(t), []string{getPatientID(0, 0)}
	n.importCases(formatCases(40))
	s := n.startSite()
	coordinatorNames := []string{"c0", "c1", "c2", "c3"}
	s.setBlocked(true, coordinatorNames...)
	_, err := versions.Withdraw(t.Context(), n.cfg, patientIDs, false)
	require.ErrorContains(t, err, `did not confirm "withdrawn patients 1", so assume that it is not in effect`)
	s.setBlocked(false, coordinatorNames...)
	s.waitUntilReady()
	require.Value(versions.Withdraw(t.Context(), n.cfg, patientIDs, false))

	var actions []string
	for _, event := range n.listEvents(archive.AuditFilter{}) {
		if strings.Contains(event.Action, "withdrawn patients") {
			actions = append(actions, event.Action)
		}
	}
	require.Equal(t, strings.Join(actions, ", "), "withdrawn patients 1, not confirmed: withdrawn patients 1, withdrawn patients 1")
}
