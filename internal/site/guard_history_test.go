package site

import (
	"context"
	"errors"
	"testing"

	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestImportDropsOnlyReleasesThatAreProvenUnsent(t *testing.T) {
	t.Parallel()
	// The rare variant's third patient arrives later, so its set shares 2 of 3 patients with an earlier release.
	const course, earlierKey, rareKey = ",COAD,IV,1,platinum,PR,", "COAD|APC||", "COAD|RET:M918T||"
	first := formatCases(40) + "a" + course + "RET:M918T;APC\nb" + course + "RET:M918T;APC\nc" + course + "APC\n"
	second := first + "d" + course + "RET:M918T\n"
	for name, test := range map[string]struct {
		importSecond func(n *testNetwork)
		expected     int32
	}{
		"unsent": {func(n *testNetwork) {
			n.startSite()
			n.expectPatientCount(getGroupKey(0), 40)
			n.importCases(second)
		}, 3},
		"sent": {func(n *testNetwork) {
			n.startSite()
			n.expectPatientCount(earlierKey, 3)
			n.importCases(first)
			n.importCases(second)
		}, 0},
		"sent after the pruned version was written": {func(n *testNetwork) {
			n.startSite()
			n.importWithRequestBeforeHold(second, earlierKey)
		}, 0},
		"sent while the guard runs": {func(n *testNetwork) {
			n.startSite()
			n.importWithRequestDuringGuard(second, earlierKey)
		}, 0},
		"sent from a disk that is lost": {func(n *testNetwork) {
			snapshot, s := n.takeSnapshot(), n.startSite()
			n.expectPatientCount(earlierKey, 3)
			s.stop()
			n.restoreSnapshot(snapshot)
			n.startSite()
			n.importCases(second)
		}, 0},
		"the site is stopped": {func(n *testNetwork) {
			n.importCases(second)
			n.startSite()
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			n.importCases(first)
			test.importSecond(n)
			if actual := n.askProfile(rareKey).Packet.PatientCount; actual != test.expected {
				t.Errorf("the rare variant has %d patients, expected %d", actual, test.expected)
			}
		})
	}
}

// importWithRequestDuringGuard blocks the pruning run of the guard until the import cancels it.
func (n *testNetwork) importWithRequestDuringGuard(cases, profileKey string) {
	runs, imported := make(chan bool, 2), make(chan error, 1)
	go func() {
		_, err := n.tryImport(cases, versions.ImportOptions{OnGuardRun: func(ctx context.Context, isPruning bool) {
			runs <- isPruning
			if isPruning {
				<-ctx.Done()
			}
		}})
		imported <- err
	}()
	require.WaitUntil(n.t, testTimeout, "the guard runs", func() bool { return len(runs) == 1 })
	if isPruning := <-runs; !isPruning {
		n.t.Fatal("the first run of the guard does not prune the history")
	}
	n.expectPatientCount(profileKey, 3)
	require.WaitUntil(n.t, testTimeout, "the import ends", func() bool { return len(imported) == 1 })
	require.NoError(n.t, <-imported)
}

func TestImportHoldsAWithdrawnRecordUnderAnotherID(t *testing.T) {
	t.Parallel()
	const record = ",COAD,IV,1,platinum,PR,RET:M918T\n"
	n := newTestNetwork(t)
	n.importCases(formatCases(40) + "withdrawn" + record)
	n.startSite()
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"withdrawn"}, false))
	merged := formatCases(40) + "merged" + record
	if _, err := n.tryImport(merged, versions.ImportOptions{}); !errors.Is(err, versions.ErrRekeyedIDs) {
		t.Fatalf("got %v, expected ErrRekeyedIDs", err)
	}
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"merged"}, true))
	if report := n.importCases(merged); report.PatientCount != 40 {
		t.Errorf("got %d patients, expected 40", report.PatientCount)
	}
}
