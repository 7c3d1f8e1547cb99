package site

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestStatementHasTheRefusalsOfItsQuery(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.cfg.BudgetLimit = new(int64(100))
	n.importCases(formatCases(3, 3))
	n.startSite()
	n.sendCommand(control.Command{Denied: []string{"south"}})
	askGroup := func(group int, requester, queryID string, expected evidence.State) {
		require.Equal(t, n.awaitReply(n.startRequest(testRequest{profileKey: getGroupKey(group), requester: requester, queryID: queryID})).State, expected)
	}
	askGroup(0, "north/lee", "first", evidence.Included)
	askGroup(1, "north/lee", "second", evidence.Refused)
	askGroup(1, "south/kim", "second", evidence.Refused)
	askGroup(1, "north/kim", "second", evidence.Included)
	source := archive.StatementSource{DataDirectory: n.cfg.DataDir, Versions: require.Value(versions.NewStore(n.cfg, nil)), IsAuditCurrent: true}
	for group, queryID := range []string{"first", "second"} {
		request := wire.AttestationRequest{QueryHash: wire.NewQueryHash(queryID), ProfileKey: getGroupKey(group), CreatedAt: time.Now().Unix()}
		statement := require.Value(source.BuildStatement(t.Context(), request))
		require.Equal(t, [2]int{len(statement.RefusalTimes), len(statement.SwitchTimes)}, [2]int{2 * group, 1}) // The start is no switch.
	}
	require.Equal(t, len(n.listEvents(archive.AuditFilter{QueryID: "second"})), 1)
}
