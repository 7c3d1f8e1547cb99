package site

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

var distanceSeedCount = flag.Uint64("distance-seeds", 4, "the number of seeds of TestSentPacketsKeepTheirDistance")

// distanceGenes gives many overlapping profiles of 3 to 10 patients.
var distanceGenes = strings.Fields("TP53 APC ATM RB1 NF1 PTEN STK11 KEAP1 ARID1A SMAD4")

// distanceObserver sees only the replies on the wire. As in siteModel, the counts of a packet show its patients.
type distanceObserver struct {
	*testNetwork
	random     *rand.Rand
	site       *testSite
	definition *definitions.Loaded
	// rows holds the line of each patient in the case file.
	rows []string
	// snapshots holds copies of data_dir since the last published import, and backupPath is one of its backups.
	snapshots  []string
	backupPath string
	// sent maps the patients of each packet to its first profile.
	sent map[patientSet]string
}

// askProfiles requests count random profiles at once, and returns a function that checks the replies.
func (o *distanceObserver) askProfiles(count int) (checkReplies func()) {
	keys, channels := make([]string, count), make([]<-chan []byte, count)
	for index := range count {
		genes := []string{distanceGenes[o.random.IntN(len(distanceGenes))], distanceGenes[o.random.IntN(len(distanceGenes))]}
		slices.Sort(genes)
		keys[index] = "LUAD|" + strings.Join(slices.Compact(genes), ";") + "|" + []string{"", "III", "IV"}[o.random.IntN(3)] + "|"
		channels[index] = o.startRequest(testRequest{profileKey: keys[index], definition: o.definition.ID})
	}
	return func() {
		for index, channel := range channels {
			select {
			case message := <-channel:
				_, encoded := wire.SplitToken(message)
				o.checkReply(keys[index], require.Value(evidence.ParseReply(encoded, len(modelDrugs))))
			case <-time.After(testTimeout):
				o.t.Fatalf("the site did not reply to %s", keys[index])
			}
		}
	}
}

func (o *distanceObserver) checkReply(profileKey string, reply evidence.Reply) {
	if reply.State != evidence.Included {
		return
	}
	var patients patientSet
	for index := range modelDrugs {
		patients |= patientSet(reply.Packet.Responders[index]+2*reply.Packet.NonResponders[index]) << (2 * index)
	}
	if bits.OnesCount64(patients) != int(reply.Packet.PatientCount) {
		o.t.Fatalf("%s: a packet of %d patients counts %b", profileKey, reply.Packet.PatientCount, patients)
	}
	for other, otherKey := range o.sent {
		if distance := bits.OnesCount64(patients ^ other); distance == 1 || distance == 2 {
			o.t.Fatalf("%s counts %b, and %s counted %b", profileKey, patients, otherKey, other)
		}
	}
	o.sent[patients] = profileKey
}

func (o *distanceObserver) addPatient() {
	patient := len(o.rows)
	genes := slices.DeleteFunc(slices.Clone(distanceGenes), func(string) bool { return o.random.IntN(2) == 0 })
	o.rows = append(o.rows, fmt.Sprintf("p%d,LUAD,%s,1,%s,%s,%s\n",
		patient, []string{"III", "IV"}[o.random.IntN(2)], modelDrugs[patient/2], []string{"PR", "PD"}[patient%2], strings.Join(genes, ";")))
}

// importCases adds a patient, and calls onStage at each stage of the import.
func (o *distanceObserver) importCases(ctx context.Context, onStage func(name string)) error {
	if len(o.rows) < 2*len(modelDrugs) {
		o.addPatient()
	}
	path := filepath.Join(o.t.TempDir(), "cases.csv")
	require.NoError(o.t, os.WriteFile(path, []byte(formatCases()+strings.Join(o.rows, "")), 0o600))
	_, err := versions.Import(ctx, o.cfg, o.definition.Definition, versions.ImportOptions{Path: path, OnStage: onStage, ConfirmDuplicates: true, ConfirmChanges: true})
	return err
}

// importUnderTraffic asks during one stage of the import: the site then sends from the older version, or holds the request.
func (o *distanceObserver) importUnderTraffic() {
	var checks []func()
	stage := []string{"building the version", "writing the version", "publishing"}[o.random.IntN(3)]
	require.NoError(o.t, o.importCases(o.t.Context(), func(name string) {
		if name != stage {
			return
		}
		time.Sleep(time.Duration(o.random.IntN(2)) * time.Millisecond)
		checks = append(checks, o.askProfiles(8))
	}))
	for _, checkReplies := range checks {
		checkReplies()
	}
	o.recordImport()
}

// importDuringRace asks throughout the import, so some packets leave between its read of the ledger and its hold.
func (o *distanceObserver) importDuringRace() {
	var importer sync.WaitGroup
	isDone := make(chan struct{})
	random := o.random
	o.random = rand.New(rand.NewPCG(random.Uint64(), 0)) // The number of draws below depends on the timing.
	isStarted := make(chan struct{})
	importer.Go(func() {
		defer close(isDone)
		if err := o.importCases(o.t.Context(), func(name string) {
			if name == "building the version" {
				close(isStarted)
			}
		}); err != nil {
			o.t.Error(err)
		}
	})
	select {
	case <-isStarted:
	case <-isDone:
	}
	for range 12 {
		o.askProfiles(1)()
	}
	importer.Wait()
	o.random = random
	o.recordImport()
}

func (o *distanceObserver) recordImport() {
	o.snapshots, o.backupPath = []string{o.takeSnapshot()}, o.writeBackup()
}

// restart crashes or stops the site, changes its disk, and starts it.
func (o *distanceObserver) restart(changeDisk func()) {
	[]func(){o.site.stop, o.site.crash}[o.random.IntN(2)]()
	changeDisk()
	o.site = o.startSite()
}

// rollBackPastPrunedImport stops the site after an import has stored its version, lets an older disk answer from
// the version before, and returns to the newer disk. That must not serve the version, which has forgotten those packets.
func (o *distanceObserver) rollBackPastPrunedImport() {
	olderDisk := o.takeSnapshot()
	err := o.importCases(o.t.Context(), func(name string) {
		if name == "writing the version" {
			o.site.crash()
		}
	})
	if !errors.Is(err, versions.ErrUnregistered) {
		require.NoError(o.t, err)
	}
	newerDisk := o.takeSnapshot()
	o.restoreSnapshot(olderDisk)
	o.site = o.startSite()
	o.askProfiles(12)()
	o.site.stop()
	o.restoreSnapshot(newerDisk)
	o.site = o.launchSite(o.cfg, nil)
	o.site.getBudget()
	if _, err := control.SendCommand(o.t.Context(), o.cfg, control.Command{}); err == nil {
		o.site.waitUntilReady()
		o.askProfiles(12)()
	}
	require.NoError(o.t, o.importCases(o.t.Context(), nil))
	o.site.waitUntilReady()
	o.recordImport()
}

func TestSentPacketsKeepTheirDistance(t *testing.T) {
	t.Parallel()
	for seed := range *distanceSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := &distanceObserver{testNetwork: newTestNetwork(t), random: rand.New(rand.NewPCG(seed, 1)), sent: map[patientSet]string{}}
			o.cfg.BudgetLimit = new(int64(1_000_000))
			for range 16 {
				o.addPatient()
			}
			o.testNetwork.importCases(formatCases(3))
			o.site = o.startSite()
			o.definition = o.activateTherapies(strings.Join(modelDrugs, "\n"), "")
			_, err := o.tryImport(formatCases()+strings.Join(o.rows, ""), versions.ImportOptions{ConfirmRekeyedIDs: true, ConfirmRemovals: true, ConfirmChanges: true})
			require.NoError(t, err)
			o.recordImport()
			operations := []struct {
				name string
				run  func()
			}{
				{"import", o.importUnderTraffic}, {"import", o.importUnderTraffic}, {"import in a race", o.importDuringRace},
				{"roll back past a pruned import", o.rollBackPastPrunedImport},
				{"withdraw", func() {
					require.Value(versions.Withdraw(t.Context(), o.cfg, []string{fmt.Sprint("p", o.random.IntN(len(o.rows)))}, true))
				}},
				{"snapshot", func() { o.snapshots = append(o.snapshots, o.takeSnapshot()) }},
				{"restart", func() { o.restart(func() {}) }},
				{"roll back", func() { o.restart(func() { o.restoreSnapshot(o.snapshots[o.random.IntN(len(o.snapshots))]) }) }},
				{"wipe and restore", func() {
					o.restart(func() {
						o.restoreSnapshot("")
						require.Value(archive.Restore(t.Context(), o.cfg, o.backupPath))
					})
				}},
			}
			for step := range 24 {
				operation := operations[o.random.IntN(len(operations))]
				t.Log(step, operation.name)
				operation.run()
				o.askProfiles(4)()
			}
			if len(o.sent) < 20 {
				t.Errorf("the site sent %d distinct packets, expected at least 20", len(o.sent))
			}
		})
	}
}
