package site

import (
	"path/filepath"
	"reflect"
	"testing"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestBackupFromBeforeADefinitionChangeRestores(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20) + "a,LUAD,IV,1,met_inhibitor,PR,TP53:R100H\nb,LUAD,IV,1,met_inhibitor,PD,TP53:R100H\nc,LUAD,IV,2,met_inhibitor,PR,TP53:R100H\n")
	s := n.startSite()
	backupPath := filepath.Join(t.TempDir(), "backup")
	require.Value(archive.Backup(t.Context(), n.cfg, backupPath))
	_, proposed := n.proposeTherapies("met_inhibitor MET\nplatinum\n")
	expected := n.requestPacket(proposed, 0, 23)
	s.crash()

	n.restoreSnapshot("")
	require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
	n.startSite()
	if packet := n.requestPacket(proposed, 0, 23); !reflect.DeepEqual(packet, expected) || packet.EvidenceVersion != 2 {
		t.Errorf("got %+v, expected %+v of version 2", packet, expected)
	}
}

func TestOnlyTheParentOfARebuildReproducesIt(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(21))
	otherSnapshot := n.takeSnapshot()
	n.restoreSnapshot("")
	n.importCases(formatCases(20))
	s := n.startSite()
	parentSnapshot := n.takeSnapshot()
	n.expectPatientCount(getGroupKey(0), 20)
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0)}, false))
	expected := n.expectPatientCount(getGroupKey(0), 17)
	s.crash()

	n.restoreSnapshot(otherSnapshot)
	s = n.launchSite(n.cfg, nil)
	s.waitForProblem("published evidence version 2, and version 1")
	s.stop()
	if number := require.Value(versions.ReadNewestVersionNumber(n.cfg)); number != 1 {
		t.Errorf("the failed attempt stored version %d", number)
	}

	n.restoreSnapshot(parentSnapshot)
	n.startSite()
	if packet := n.expectPatientCount(getGroupKey(0), 17); !reflect.DeepEqual(packet, expected) {
		t.Errorf("got %+v, expected %+v", packet, expected)
	}
}
