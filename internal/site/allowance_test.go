package site

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/testbed/require"
)

// expectLimit has the site reconcile with the store first.
func (n *testNetwork) expectLimit(expected uint64) *control.Budget {
	n.t.Helper()
	budget := n.sendCommand(control.Command{}).Budget
	if budget.Limit != expected {
		n.t.Fatalf("got %+v with %+v, expected a limit of %d", budget, budget.Growth, expected)
	}
	return budget
}

func TestAllowanceRenewsOncePerYearAcrossCrashesAndRestores(t *testing.T) {
	n := newTestNetwork(t)
	n.uptime = new(atomic.Int64)
	runFor := func(duration time.Duration) { n.uptime.Add(int64(duration)) }
	n.importCases(formatCases(3, 3, 3))
	s := n.startSite()
	n.sendCommand(control.Command{BudgetLimit: new(uint64(0))})
	runFor(3 * control.AllowanceYear)
	n.expectLimit(0)

	for range 2 {
		n.sendCommand(control.Command{YearlyAllowance: new(uint64(10))})
	}
	n.expectLimit(10)
	n.expectPatientCount(getGroupKey(0), 3)
	runFor(control.AllowanceYear - time.Hour)
	n.expectLimit(10)
	if reply := n.askProfile(getGroupKey(1)); reply.Reason != evidence.ReasonBudgetExhausted {
		t.Fatalf("got %+v before the renewal, expected budget_exhausted", reply)
	}
	snapshot := n.takeSnapshot()
	runFor(time.Hour)
	n.expectLimit(20)
	n.expectPatientCount(getGroupKey(1), 3)

	s.crash()
	n.restoreSnapshot(snapshot)
	n.uptime.Store(0)
	n.startSite()
	n.expectLimit(20)
	runFor(control.AllowanceYear - time.Hour)
	if budget, reply := n.expectLimit(20), n.askProfile(getGroupKey(2)); budget.Spent != 20 || reply.Reason != evidence.ReasonBudgetExhausted {
		t.Fatalf("got %+v and %+v after the restore, expected 20 points spent and budget_exhausted", budget, reply)
	}
	runFor(time.Hour)
	n.expectLimit(30)

	n.sendCommand(control.Command{BudgetLimit: new(uint64(25))})
	runFor(control.AllowanceYear)
	n.expectLimit(25)
}

func TestGrowthStaysUnconfirmedUntilTheOfficerConfirmsIt(t *testing.T) {
	n := newTestNetwork(t)
	n.cfg.StartEnabled = false
	n.importCases(formatCases(8))
	n.launchSite(n.cfg, nil).waitForProblem("site enable")
	for _, command := range []control.Command{{}, {Mode: control.ModeEnabled}} {
		if status := n.sendCommand(command); !strings.Contains(status.DescribeUnconfirmedGrowth(), "200 points for the 8 imported patients") {
			t.Errorf("after %+v: got statement %q", command, status.DescribeUnconfirmedGrowth())
		}
	}
	n.sendCommand(control.Command{Mode: control.ModeEnabled, ConfirmGrowth: true})
	n.importCases(formatCases(8, 4))
	if growth := n.expectLimit(300).Growth; *growth != (control.Growth{PointsPerPatient: 25, IsConfirmed: true}) {
		t.Errorf("got %+v", growth)
	}
}

func TestDeniedRequesterGetsNoReplayAlsoAfterARestore(t *testing.T) {
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	expectDenied := func(expected map[string]bool) {
		t.Helper()
		for requester, isDenied := range expected {
			for group := range 2 { // the site holds no patient of the second group
				reply := n.awaitReply(n.startRequest(testRequest{profileKey: getGroupKey(group), requester: requester}))
				if (reply.Reason == evidence.ReasonRequesterLimit) != isDenied || group == 0 && (reply.Packet.PatientCount == 0) != isDenied {
					t.Errorf("%s, group %d: got %+v, expected a denial: %t", requester, group, reply, isDenied)
				}
			}
		}
	}
	expectDenied(map[string]bool{"north/ada": false})
	snapshot := n.takeSnapshot()
	n.sendCommand(control.Command{Denied: []string{"North/Ada ", "south"}})
	denials := map[string]bool{
		"north/ada": true, "north/ADA#board": true, "north/adam": false, "north/bo": false, "south/cy": true, "southeast/cy": false,
	}
	expectDenied(denials)
	s.crash()
	n.restoreSnapshot(snapshot)
	n.startSite()
	expectDenied(denials)
	if rowCount := len(n.listEvents(archive.AuditFilter{Requester: "south"})); rowCount > 1 { // the restore leaves a gap row
		t.Errorf("got %d audit rows for a denied hospital", rowCount)
	}

	for _, command := range []control.Command{{Allowed: []string{"south/cy"}}, {Denied: []string{" /ada"}}, {Denied: []string{"north/a\nb"}}} {
		if _, err := control.SendCommand(t.Context(), n.cfg, command); err == nil {
			t.Errorf("%+v succeeded", command)
		}
	}
	n.sendCommand(control.Command{Allowed: []string{"north/ada"}})
	expectDenied(map[string]bool{"north/ada": false, "south/cy": true})
}

func TestDenialWarnsOfANameWithoutAPacket(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	n.startSite()
	for _, requester := range []string{"north/ada", "south/bo"} { // a first release and a replay
		n.awaitReply(n.startRequest(testRequest{profileKey: getGroupKey(0), requester: requester}))
	}
	status := require.Value(archive.SendCheckedCommand(t.Context(), n.cfg, control.Command{Denied: []string{"North/Ada", "north/adda", "south"}}))
	warnings := slices.DeleteFunc(status.Warnings, func(warning string) bool { return !strings.Contains(warning, "spelling") })
	if len(status.DeniedRequesters) != 3 || len(warnings) != 1 || !strings.Contains(warnings[0], `"north/adda"`) {
		t.Errorf("got the denials %q and the warnings %q, expected three and a warning about north/adda", status.DeniedRequesters, warnings)
	}
	require.Equal(t, status.Effect.MatchedCount, 2)
	allow := control.Command{Allowed: []string{"North/Ada", "north/bo"}}
	for _, expected := range []string{"Only 1 of 2 denials have ended.", "No denial has ended."} {
		require.Equal(t, require.Value(archive.SendCheckedCommand(t.Context(), n.cfg, allow)).Effect.Summary, expected)
	}
}
