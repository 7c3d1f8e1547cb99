package site

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

var personSeedCount = flag.Uint64("person-seeds", 2, "the number of seeds of TestSentPacketsKeepTheirDistanceBetweenPersons")

// personObserver sees only the replies on the wire. Registration i alone has drug i, so the counts of a packet show its registrations.
type personObserver struct {
	*testNetwork
	random     *rand.Rand
	site       *testSite
	definition *definitions.Loaded
	rows       []string
	// persons maps each registration to the one whose id the export declares for it.
	persons    []int
	withdrawn  patientSet
	backupPath string
	sent       map[patientSet]string
}

func (o *personObserver) addRegistration() {
	index := len(o.rows)
	genes := slices.DeleteFunc(slices.Clone(distanceGenes[:6]), func(string) bool { return o.random.IntN(3) == 0 })
	o.rows = append(o.rows, fmt.Sprintf("p%d,LUAD,%s,1,%s,PR,%s\n", index, []string{"III", "IV"}[o.random.IntN(2)], modelDrugs[index], strings.Join(genes, ";")))
	o.persons = append(o.persons, index)
}

func (o *personObserver) listRegistrations(person int) (registrations patientSet) {
	for index, other := range o.persons {
		if other == person {
			registrations |= 1 << index
		}
	}
	return registrations
}

// importChanges splits a person, adds a registration, and merges up to four pairs of persons.
func (o *personObserver) importChanges() {
	if index := o.random.IntN(len(o.persons)); o.listRegistrations(index) == 0 {
		o.persons[index] = index
	}
	if len(o.rows) < len(modelDrugs) {
		o.addRegistration()
	}
	for range o.random.IntN(5) {
		merged, kept := o.random.IntN(len(o.persons)), o.persons[o.random.IntN(len(o.persons))]
		if o.listRegistrations(merged) != 1<<merged || len(slices.Compact(slices.Sorted(slices.Values(o.persons)))) <= 10 {
			continue
		}
		if o.persons[merged] = kept; o.listRegistrations(kept)&o.withdrawn != 0 {
			o.withdrawn |= o.listRegistrations(kept)
		}
	}
	mapping := "version = 1\n[patients]\n"
	for index, person := range o.persons {
		if person != index {
			mapping += fmt.Sprintf("p%d = 'p%d'\n", index, person)
		}
	}
	options := versions.ImportOptions{ConfirmDuplicates: true, ConfirmChanges: true, ConfirmRemovals: true, ConfirmRekeyedIDs: true}
	options.Reader.MappingFile = filepath.Join(o.t.TempDir(), "mapping.toml")
	require.NoError(o.t, os.WriteFile(options.Reader.MappingFile, []byte(mapping), 0o600))
	require.Value(o.tryImport(formatCases()+strings.Join(o.rows, ""), options))
	o.backupPath = o.writeBackup()
}

func (o *personObserver) askProfiles(count int) {
	keys, channels := make([]string, count), make([]<-chan []byte, count)
	for index := range count {
		genes := []string{distanceGenes[o.random.IntN(6)], distanceGenes[o.random.IntN(6)]}
		slices.Sort(genes)
		keys[index] = "LUAD|" + strings.Join(slices.Compact(genes), ";") + "|" + []string{"", "III", "IV"}[o.random.IntN(3)] + "|"
		channels[index] = o.startRequest(testRequest{profileKey: keys[index], definition: o.definition.ID})
	}
	for index, channel := range channels {
		if reply := o.awaitReplyWithRows(channel, len(o.definition.Therapies)); reply.State == evidence.Included {
			o.checkPacket(keys[index], &reply.Packet)
		}
	}
}

func (o *personObserver) checkPacket(profileKey string, packet *evidence.Packet) {
	var counted patientSet
	for index, therapy := range o.definition.Therapies {
		counted |= patientSet(packet.Responders[index]) << slices.Index(modelDrugs, therapy.Name)
	}
	if counted&o.withdrawn != 0 {
		o.t.Fatalf("%s counts %b, and %b are withdrawn", profileKey, counted, o.withdrawn)
	}
	if o.sent[counted] != "" { // A merge cannot recall what was sent before it.
		return
	}
	for _, other := range slices.Sorted(maps.Keys(o.sent)) {
		distance, changedCount := 0, 0
		for person := range o.persons {
			registrations := o.listRegistrations(person)
			if own, others := counted&registrations, other&registrations; own != others {
				changedCount++
				distance += 1 - int(min(own, others, 1))
			}
		}
		if distance == 1 || distance == 2 || distance == 0 && changedCount <= 2 {
			o.t.Fatalf("%s counts %b, and %s counted %b; the persons are %v", profileKey, counted, o.sent[other], other, o.persons)
		}
	}
	o.sent[counted] = profileKey
}

func TestSentPacketsKeepTheirDistanceBetweenPersons(t *testing.T) {
	t.Parallel()
	for seed := range *personSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := &personObserver{testNetwork: newTestNetwork(t), random: rand.New(rand.NewPCG(seed, 3)), sent: map[patientSet]string{}}
			o.cfg.BudgetLimit = new(int64(1_000_000))
			for range 13 {
				o.addRegistration()
			}
			o.importCases(formatCases(3))
			o.site = o.startSite()
			defineTherapies := func(drugs []string) { o.definition = o.activateTherapies(strings.Join(drugs, "\n"), "") }
			defineTherapies(modelDrugs)
			o.importChanges()
			operations := map[string]func(){
				"import": o.importChanges, "import again": o.importChanges,
				"import while paused": func() {
					o.sendCommand(control.Command{Mode: control.ModePaused})
					o.importChanges()
					o.sendCommand(control.Command{Mode: control.ModeEnabled})
				},
				"withdraw": func() {
					index := o.random.IntN(len(o.persons))
					require.Value(versions.Withdraw(t.Context(), o.cfg, []string{fmt.Sprint("p", index)}, true))
					o.withdrawn |= o.listRegistrations(o.persons[index])
				},
				"retire a therapy and revert": func() {
					retired := o.random.IntN(len(modelDrugs))
					defineTherapies(slices.Delete(slices.Clone(modelDrugs), retired, retired+1))
					o.askProfiles(6)
					defineTherapies(modelDrugs)
				},
				"crash": func() { o.site.crash(); o.site = o.startSite() },
				"wipe and restore": func() {
					o.site.crash()
					o.restoreSnapshot("")
					require.Value(archive.Restore(t.Context(), o.cfg, o.backupPath))
					o.site = o.startSite()
				},
			}
			names := slices.Sorted(maps.Keys(operations))
			for step := range 12 {
				o.askProfiles(12)
				name := names[o.random.IntN(len(names))]
				t.Log(step, name)
				operations[name]()
			}
			if o.askProfiles(200); len(o.sent) < 10 {
				t.Errorf("the site sent %d distinct packets, expected at least 10", len(o.sent))
			}
		})
	}
}
