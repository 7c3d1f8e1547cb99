package site

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestAuditStatesTheEndOfAnAllowance(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	n.startSite()
	require.Equal(t, n.sendCommand(control.Command{YearlyAllowance: new(uint64(10))}).Budget.Growth.YearlyAllowance, 10)
	require.Equal(t, n.sendCommand(control.Command{BudgetLimit: new(uint64(500))}).Budget.Growth.YearlyAllowance, 0)
	events := n.listEvents(archive.AuditFilter{})
	action := events[len(events)-1].Action
	require.Equal(t, strings.HasPrefix(action, "budget limit 500"), true)
	require.Equal(t, strings.Contains(action, "allowance"), true)
}
