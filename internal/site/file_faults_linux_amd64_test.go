package site

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/filefaults"
	"tolvera.example/oncopool/internal/testbed/require"
)

var fileFaultStep = flag.Int("file-fault-step", 127, "TestFailedFileOperationAndPowerLoss fails every n-th file operation; 1 fails each")

const (
	faultTrialLimit = 40
	// smallGroupCount groups of 3 patients follow group 0. They cost more than faultTrialLimit.
	smallGroupCount = 6
)

// faultTrial is a site that has paid for one packet, withdrawn one patient of group 0, and written a backup.
type faultTrial struct {
	*testNetwork
	site       *testSite
	backupPath string
	// paidGroups holds the small groups whose packet the site has sent.
	paidGroups map[int]bool
}

func formatTrialCases(firstGroupSize int) string {
	return formatCases(append([]int{firstGroupSize}, slices.Repeat([]int{3}, smallGroupCount)...)...)
}

func newFaultTrial(t *testing.T) *faultTrial {
	f := &faultTrial{testNetwork: newTestNetwork(t), paidGroups: map[int]bool{}}
	root := filepath.Dir(f.cfg.DataDir)
	f.cfg.CredentialsDir, f.backupPath, f.cfg.BudgetLimit = root+"/credentials", root+"/backup", new(int64(faultTrialLimit))
	require.NoError(t, os.Mkdir(f.cfg.CredentialsDir, 0o700))
	f.importCases(formatTrialCases(50))
	f.site = f.startSite()
	f.askSmallGroups(1)
	require.Value(archive.Backup(t.Context(), f.cfg, f.backupPath, nil))
	require.Value(versions.Withdraw(t.Context(), f.cfg, []string{getPatientID(0, 0)}, false))
	f.maySiteFail = true
	return f
}

func (f *faultTrial) askSmallGroups(count int) {
	for group := 1; group <= count; group++ {
		if f.askProfile(getGroupKey(group)).State == evidence.Included {
			f.paidGroups[group] = true
		}
	}
}

func (f *faultTrial) tryCommand(command control.Command) error {
	_, err := control.SendCommand(f.t.Context(), f.cfg, command)
	return err
}

func (f *faultTrial) importSmallerExport() error {
	_, err := f.tryImportWithBounds(f.site, formatTrialCases(46))
	return err
}

func (f *faultTrial) restoreBackup() error {
	_, err := archive.Restore(f.t.Context(), f.cfg, f.backupPath)
	return err
}

func (f *faultTrial) hasAction(text string) bool {
	return slices.ContainsFunc(f.listEvents(archive.AuditFilter{}), func(event audit.Event) bool { return strings.HasPrefix(event.Action, text) })
}

// faultedOperation is a command, or a start.
type faultedOperation struct {
	prepare func(*faultTrial)
	run     func(*faultTrial) error
	// beforeStart follows the power loss.
	beforeStart func(f *faultTrial, isConfirmed bool)
	// isInEffect gets the status after the restart, and the patient count of group 0. An operation in effect has an audit row that starts with action.
	isInEffect func(status control.Status, patientCount int32) bool
	action     string
}

func newFaultedCommand(command control.Command, isInEffect func(control.Status, int32) bool) faultedOperation {
	return faultedOperation{run: func(f *faultTrial) error { return f.tryCommand(command) }, isInEffect: isInEffect, action: command.DescribeAction()}
}

func (o faultedOperation) after(prepare func(*faultTrial)) faultedOperation {
	o.prepare = prepare
	return o
}

func listFaultedOperations() map[string]faultedOperation {
	stopSite := func(f *faultTrial) { f.site.stop() }
	pauseSite := func(f *faultTrial) { f.sendCommand(control.Command{Mode: control.ModePaused}) }
	newModeCommand := func(mode control.Mode) faultedOperation {
		return newFaultedCommand(control.Command{Mode: mode}, func(status control.Status, _ int32) bool { return status.Mode == mode })
	}
	importCases := faultedOperation{
		run: (*faultTrial).importSmallerExport, isInEffect: func(_ control.Status, count int32) bool { return count <= 45 }, action: "import evidence version 3",
	}
	return map[string]faultedOperation{
		"import": importCases, "import while paused": importCases.after(pauseSite), "import while stopped": importCases.after(stopSite),
		"pause": newModeCommand(control.ModePaused), "leave": newModeCommand(control.ModeLeft), "enable": newModeCommand(control.ModeEnabled).after(pauseSite),
		"pause without the store": newModeCommand(control.ModePaused).after(func(f *faultTrial) {
			f.store.SetFailure(errors.New("no quorum"))
			f.arePausesLost.Store(true)
		}),
		"budget": newFaultedCommand(control.Command{BudgetLimit: new(uint64(30))}, func(status control.Status, _ int32) bool { return status.Budget.Limit == 30 }),
		"deny":   newFaultedCommand(control.Command{Denied: []string{"north"}}, func(status control.Status, _ int32) bool { return len(status.DeniedRequesters) == 1 }),
		"floor":  newFaultedCommand(control.Command{Floor: new(4)}, func(status control.Status, _ int32) bool { return status.Floor == 4 }),
		"withdraw": {
			run: func(f *faultTrial) error {
				_, err := versions.Withdraw(f.t.Context(), f.cfg, []string{getPatientID(0, 1), getPatientID(0, 2), getPatientID(0, 3), getPatientID(0, 4)}, false)
				return err
			},
			isInEffect: func(status control.Status, count int32) bool { return status.WithdrawnCount == 5 && count <= 45 }, action: "withdrawn patients 4",
		},
		"spend to the limit": {run: func(f *faultTrial) error { f.askSmallGroups(smallGroupCount); return nil }},
		"start": {prepare: func(f *faultTrial) { f.site.crash() }, run: func(f *faultTrial) error {
			if started := f.launchSite(f.cfg, nil); started != nil {
				f.site = started
				require.WaitUntil(f.t, testTimeout, "the site is ready or has exited", func() bool { return started.hasEnded() || started.checkReadiness() == nil })
			}
			return nil
		}},
		"audit": {run: func(f *faultTrial) error {
			releaseCount := 0
			_, err := archive.ExportAudit(f.t.Context(), f.cfg, archive.AuditFilter{PatientID: getPatientID(1, 0)}, func(event *audit.Event) error {
				releaseCount += strings.Count(string(event.Kind), string(audit.KindRelease))
				return nil
			})
			if err == nil && releaseCount != 1 {
				f.t.Errorf("the export succeeded with %d release rows, expected 1", releaseCount)
			}
			return err
		}},
		"catalog": {run: func(f *faultTrial) error { return versions.WriteCatalog(io.Discard, f.cfg, true) }},
		"backup": {
			run: func(f *faultTrial) error {
				_, err := archive.Backup(f.t.Context(), f.cfg, f.backupPath, nil)
				return err
			},
			beforeStart: func(f *faultTrial, isConfirmed bool) {
				f.restoreSnapshot("")
				if number := require.Value(archive.Restore(f.t.Context(), f.cfg, f.backupPath)).EvidenceVersion; isConfirmed && number != 2 {
					f.t.Errorf("the confirmed backup has evidence version %d, expected 2", number)
				}
			},
		},
		"backup of an older disk": {
			prepare: func(f *faultTrial) {
				f.site.stop()
				require.Value(archive.Backup(f.t.Context(), f.cfg, f.backupPath, nil))
				require.NoError(f.t, os.Remove(f.cfg.DataDir+"/evidence/00000001.evidence"))
			},
			run: func(f *faultTrial) error {
				_, err := archive.Backup(f.t.Context(), f.cfg, f.backupPath, nil)
				if err == nil {
					f.t.Error("the only copy of evidence version 1 was replaced")
				}
				return err
			},
		},
		"restore": {prepare: stopSite, run: (*faultTrial).restoreBackup, beforeStart: func(f *faultTrial, isConfirmed bool) {
			if !isConfirmed {
				require.NoError(f.t, f.restoreBackup())
			}
		}},
	}
}

// runTrial returns false if the operation has no file operation with the given index.
func (o faultedOperation) runTrial(t *testing.T, index int) (hasFailed bool) {
	f := newFaultTrial(t)
	if o.prepare != nil {
		o.prepare(f)
	}
	volume := filefaults.NewVolume(t, filepath.Dir(f.cfg.DataDir))
	volume.FailOperation(index)
	err := o.run(f)
	failedOperation := volume.EndFault()
	t.Logf("failed operation: %q; result: %v", failedOperation, err)
	f.site.setBlocked(true, "c0", "c1", "c2", "c3")
	volume.CutPower(f.site.stop)
	f.store.SetFailure(nil)
	if f.maySiteFail = false; o.beforeStart != nil {
		o.beforeStart(f, err == nil)
	}

	f.site = f.launchSite(f.cfg, nil)
	f.site.getBudget()
	status := f.sendCommand(control.Command{})
	f.sendCommand(control.Command{Mode: control.ModeEnabled})
	f.site.waitUntilReady()
	patientCount := f.askProfile(getGroupKey(0)).Packet.PatientCount
	if patientCount == 0 || patientCount >= 50 || status.WithdrawnCount == 0 {
		t.Errorf("group 0 has %d patients, and %d are withdrawn, expected a packet without the withdrawn one", patientCount, status.WithdrawnCount)
	}
	if o.isInEffect == nil {
		require.Equal(t, status.Mode, control.ModeEnabled)
	} else if isInEffect := o.isInEffect(status, patientCount); err == nil && !isInEffect || isInEffect && !f.hasAction(o.action) {
		t.Errorf("in effect: %t; audited: %t; status %+v; %d patients", isInEffect, f.hasAction(o.action), status, patientCount)
	}
	const smallGroupCost = 10
	if points := uint64(smallGroupCost * len(f.paidGroups)); status.Budget.Spent < points {
		t.Errorf("the site has spent %d points, expected at least %d", status.Budget.Spent, points)
	}
	if f.askSmallGroups(smallGroupCount); smallGroupCost*len(f.paidGroups) > faultTrialLimit {
		t.Errorf("the site has sent the packets of the groups %v under a limit of %d", f.paidGroups, faultTrialLimit)
	}
	return failedOperation != ""
}

func TestFailedFileOperationAndPowerLoss(t *testing.T) {
	t.Parallel()
	filefaults.RunSupervised(t, func() {
		for name, operation := range listFaultedOperations() {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				step := *fileFaultStep
				if name == "pause without the store" { // It has few operations, and only the disk holds it.
					step = 1
				}
				// The last trial has no fault, so it checks the power loss alone.
				for index, hasFailed := len(name)%step, true; hasFailed; index += step {
					t.Run(fmt.Sprint("operation ", index), func(t *testing.T) {
						hasFailed = false
						hasFailed = operation.runTrial(t, index)
					})
				}
			})
		}
	}, fmt.Sprint("-file-fault-step=", *fileFaultStep))
}
