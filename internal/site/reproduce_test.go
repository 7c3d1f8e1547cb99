package site

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestBackupFromBeforeADefinitionChangeRestores(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20) + "a,LUAD,IV,1,met_inhibitor,PR,TP53:R100H\nb,LUAD,IV,1,met_inhibitor,PD,TP53:R100H\nc,LUAD,IV,2,met_inhibitor,PR,TP53:R100H\n")
	s := n.startSite()
	backupPath := filepath.Join(t.TempDir(), "backup")
	require.Value(archive.Backup(t.Context(), n.cfg, backupPath, nil))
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

func TestEveryBackupSinceTheImportRestores(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20, 20) + "a,LUAD,IV,1,met_inhibitor,PR,TP53:R100H\nb,LUAD,IV,1,met_inhibitor,PD,TP53:R100H\nc,LUAD,IV,2,met_inhibitor,PR,TP53:R100H\n")
	s := n.startSite()
	var active *definitions.Loaded
	switchTherapies := func(text string) { active = n.activateTherapies(text, "") }
	withdrawPatient := func(index int) {
		require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(1, index)}, false))
	}
	var backupPaths []string
	for _, causeRebuild := range []func(){
		func() { withdrawPatient(0) },
		func() { switchTherapies("taxane\nplatinum\n") },
		func() { n.sendCommand(control.Command{Floor: new(5)}) },
		func() { switchTherapies("platinum\n") },
		func() { withdrawPatient(1) },
		func() { switchTherapies("met_inhibitor MET\nplatinum\n") },
	} {
		backupPaths = append(backupPaths, filepath.Join(t.TempDir(), "backup"))
		require.Value(archive.Backup(t.Context(), n.cfg, backupPaths[len(backupPaths)-1], nil))
		causeRebuild()
	}
	requestPackets := func() []evidence.Packet {
		return []evidence.Packet{n.requestPacket(active, 0, 23), n.requestPacket(active, 1, 17)}
	}
	expected := requestPackets()
	for index, backupPath := range backupPaths {
		s.stop()
		n.restoreSnapshot("")
		require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
		s = n.startSite()
		if packets := requestPackets(); !reflect.DeepEqual(packets, expected) || packets[0].EvidenceVersion != 7 {
			t.Errorf("backup of version %d: got %+v, expected %+v of version 7", index+1, packets, expected)
		}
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

func TestBackupRestoresAfterTheRebuildLogOutgrowsOneRegister(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	s := n.startSite()
	backupPath, withdrawn := n.writeBackup(), make([]uint64, control.MaxWithdrawnCount)
	for index := range withdrawn {
		withdrawn[index] = 1<<63 + uint64(index)
	}
	n.sendCommand(control.Command{Withdrawn: withdrawn})
	active := n.activateTherapies("platinum\ntaxane\n", writeIncompressibleAliases(t))
	expected := n.requestPacket(active, 0, 20)
	s.stop()
	head := require.Value(datadir.ReadStateFile[versions.Head](filepath.Join(n.cfg.DataDir, datadir.HeadFileName)))
	if len(head.EarlierRebuildLogs) == 0 {
		t.Fatal("the log has one page, expected more")
	}

	n.restoreAndEnable(backupPath)
	if packet := n.requestPacket(active, 0, 20); !reflect.DeepEqual(packet, expected) {
		t.Errorf("got %+v, expected %+v", packet, expected)
	}
}

// writeIncompressibleAliases returns the path of a file that takes more than half a page of the rebuild log.
func writeIncompressibleAliases(t *testing.T) string {
	aliases, aliasesPath := []byte("symbol,aliases,note\nTP53,ZQX1,"), filepath.Join(t.TempDir(), "aliases.csv")
	for len(aliases) < 600<<10 { // more than half a page, and incompressible
		aliases = append(aliases, rand.Text()...)
	}
	require.NoError(t, os.WriteFile(aliasesPath, aliases, 0o600))
	return aliasesPath
}

func TestBackupRestoresAfterTheStoreLostADefinition(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	s := n.startSite()
	backupPath := n.writeBackup()
	var applied []*definitions.Loaded
	for _, text := range []string{"taxane\nplatinum\n", "platinum\n", "met_inhibitor MET\nplatinum\n"} {
		applied = append(applied, n.activateTherapies(text, ""))
	}
	expected := n.requestPacket(applied[2], 0, 20)
	s.stop()
	// After a restore of the store, the authority uploads only the current definition.
	lostKey := kv.DirectoryPrefix + "definition-files/" + applied[0].Key.FormatHex()
	require.Value(kv.UpdateRegister(t.Context(), n.store, lostKey, func([]byte) ([]byte, error) { return []byte{0}, nil }))

	n.restoreAndEnable(backupPath)
	if packet := n.requestPacket(applied[2], 0, 20); !reflect.DeepEqual(packet, expected) {
		t.Errorf("got %+v, expected %+v", packet, expected)
	}
}

func TestSiteThatIsNotEnabledWritesItsRebuildLogBack(t *testing.T) {
	t.Parallel()
	for _, mode := range []control.Mode{control.ModePaused, control.ModeLeft} {
		n := newTestNetwork(t)
		n.importCases(formatCases(20))
		s := n.startSite()
		backupPath := n.writeBackup()
		require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0)}, false))
		n.sendCommand(control.Command{Mode: mode})
		// A store that was restored to before the withdrawal has no log.
		calls := require.Value(connectForStoreCalls(t.Context(), n.cfg, s.runtime))
		writer := &site{streams: calls, settingsRegister: newSettingsRegister(calls, require.Value(n.cfg.ReadSecret()))}
		require.NoError(t, writer.saveRebuildPage(t.Context(), rebuildLogName, versions.RebuildLog{}, nil))
		n.sendCommand(control.Command{})
		// The log of an unpublished import must not replace that of the published version.
		n.importCases(formatCases(20, 6))
		n.sendCommand(control.Command{Floor: new(5)})
		s.stop()

		n.restoreSnapshot("")
		require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
		n.launchSite(n.cfg, nil).getBudget()
		if _, err := control.SendCommand(t.Context(), n.cfg, control.Command{Mode: control.ModeEnabled}); err == nil || !strings.Contains(err.Error(), "repeat that import") {
			t.Fatalf("enable returned %v, expected that the disk lacks the last import", err)
		}
		n.importCases(formatCases(20, 6)) // It would need DiscardGuardHistory without the log.
		require.WaitUntil(t, testTimeout, "the site is attached", func() bool { return n.sendCommand(control.Command{}).Problem == "" })
		n.expectPatientCount(getGroupKey(0), 17)
		n.expectPatientCount(getGroupKey(1), 6)
	}
}

func (n *testNetwork) restoreAndEnable(backupPath string) {
	n.t.Helper()
	n.restoreSnapshot("")
	require.Value(archive.Restore(n.t.Context(), n.cfg, backupPath))
	n.launchSite(n.cfg, nil).getBudget()
	n.sendCommand(control.Command{Mode: control.ModeEnabled})
}

func (n *testNetwork) activateTherapies(therapies, geneAliasesPath string) *definitions.Loaded {
	path := filepath.Join(n.t.TempDir(), "therapies.txt")
	require.NoError(n.t, os.WriteFile(path, []byte(therapies), 0o600))
	return n.activateDefinition(&config.Network{TherapiesFile: path, GeneAliasesFile: geneAliasesPath})
}

func TestBackupRestoresAfterLargeDefinitionsOverflowTheLog(t *testing.T) {
	t.Parallel()
	aliasesPath := writeIncompressibleAliases(t)
	const changeCount = wire.EarlierRebuildLogCount + 2
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	s := n.startSite()
	backupPath := n.writeBackup()
	var active *definitions.Loaded
	for index := range changeCount {
		active = n.activateTherapies(fmt.Sprintf("met_inhibitor MET\nplatinum\ntrial_%d\n", index), aliasesPath)
		warnings := strings.Join(n.sendCommand(control.Command{IsReadOnly: true}).Warnings, "\n")
		if strings.Contains(warnings, "site backup") != (index == changeCount-1) {
			t.Errorf("after %d changes the warnings are %q, expected one about backups only after the last", index+1, warnings)
		}
	}
	expected := n.requestPacket(active, 0, 20)
	s.stop()

	n.restoreAndEnable(backupPath)
	if packet := n.requestPacket(active, 0, 20); !reflect.DeepEqual(packet, expected) {
		t.Errorf("got %+v, expected %+v", packet, expected)
	}
}
