package site

import (
	"context"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (n *testNetwork) importAtStoppedSite(s *testSite, cases string) *versions.ImportReport {
	return require.Value(n.tryImport(cases, versions.ImportOptions{
		RegisterBounds: func(ctx context.Context) error { return RegisterStoredBounds(ctx, n.cfg, s.runtime) },
	}))
}

func TestImportAtAStoppedSiteRaisesItsBounds(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	s := n.startSite()
	s.stop()
	expected := n.readRegistration()
	if n.importAtStoppedSite(s, formatCases(5)); n.readRegistration() != expected {
		t.Errorf("an unchanged export gave the registration %+v, expected %+v", n.readRegistration(), expected)
	}
	s.setBlocked(true, "c0", "c1", "c2", "c3")
	if report := n.importAtStoppedSite(s, formatCases(5, 30)); !strings.Contains(report.PendingReason, errNoCoordinator.Error()) {
		t.Errorf("the report says %q, expected that no coordinator is reachable", report.PendingReason)
	}
	s.setBlocked(false, "c3")
	n.importAtStoppedSite(s, formatCases(5, 30))
	if expected.BoundExcess = 32; n.readRegistration() != expected {
		t.Errorf("the registration is %+v, expected %+v", n.readRegistration(), expected)
	}
	n.startSite()
	if registered := n.readRegistration(); registered.BoundExcess != 0 || registered.PatientBound < 35 {
		t.Errorf("after the start the registration is %+v, expected the new catalog without an excess", registered)
	}
}

func TestImportAtAStoppedSiteKeepsItOffTheRoster(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	s := n.startSite()
	n.sendCommand(control.Command{Mode: control.ModeLeft})
	s.stop()
	expected := n.readRegistration()
	if n.importAtStoppedSite(s, formatCases(5, 30)); n.readRegistration() != expected {
		t.Errorf("the registration is %+v, expected %+v", n.readRegistration(), expected)
	}
}

// No message leaves the hospital, so the registered bounds remain those of the earlier catalog.
func TestKnownIssueDisconnectedImportKeepsItsBounds(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	s := n.startSite()
	s.stop()
	s.setBlocked(true, "c0", "c1", "c2", "c3")
	n.importAtStoppedSite(s, formatCases(5, 30))
	require.KnownIssue(t, int(n.readRegistration().BoundExcess), 32, 0)
}
