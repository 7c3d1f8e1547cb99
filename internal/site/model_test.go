package site

import (
	"errors"
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

var modelSeedCount = flag.Uint64("model-seeds", 4, "the number of seeds of TestOperationsInAnyOrderKeepThePromises")

// Each drug is a therapy. Patient i alone has drug i/2 and outcome i%2, so a packet shows whom it counts.
var modelDrugs = strings.Fields("carboplatin cisplatin oxaliplatin docetaxel paclitaxel gemcitabine pemetrexed etoposide " +
	"irinotecan topotecan vinorelbine doxorubicin epirubicin capecitabine temozolomide dacarbazine")

// patientSet has bit i for patient i.
type patientSet = uint64

// siteModel is what the promises imply about a site, kept without the site's own records.
type siteModel struct {
	*testNetwork
	random     *rand.Rand
	site       *testSite
	definition *definitions.Loaded
	// patientIDs holds each imported patient's ids, the current one last.
	patientIDs          [][]string
	removed, withdrawn  patientSet
	isPaused            bool
	floor               int
	spent               uint64
	backupPaths         []string // since the last import
	patientsByReleaseID map[[16]byte]patientSet
	// audited holds the packets that were sent since the last restore.
	audited map[[16]byte]bool
}

func (m *siteModel) importExport() {
	firstNew := len(m.patientIDs)
	for range min(max(m.random.IntN(3), 14-firstNew), 2*len(modelDrugs)-firstNew) {
		m.patientIDs = append(m.patientIDs, []string{fmt.Sprintf("p%dv0", len(m.patientIDs))})
	}
	var resources string
	var returnedIDs []string
	for patient, patientIDs := range m.patientIDs {
		draw, linkedIDs := m.random.IntN(40), []string(nil)
		if patient < firstNew && draw == 0 {
			m.removed |= 1 << patient
		}
		if m.removed>>patient&1 != 0 {
			continue
		}
		if patient < firstNew && draw < 6 {
			newID := fmt.Sprintf("p%dv%d", patient, len(patientIDs))
			if m.patientIDs[patient] = append(patientIDs, newID); draw < 4 || m.withdrawn>>patient&1 == 0 {
				linkedIDs = patientIDs[len(patientIDs)-1:]
			} else {
				returnedIDs = append(returnedIDs, newID)
			}
		}
		text := formatResources(m.patientIDs[patient][len(m.patientIDs[patient])-1], []string{"C34.90", "C34.91"}[patient%3/2], modelDrugs[patient/2], linkedIDs...)
		resources += strings.Replace(text, "Partial response", []string{"Partial response", "Progressive disease"}[patient%2], 1)
	}
	options := versions.ImportOptions{ConfirmRemovals: true, ConfirmDuplicates: true}
	if len(returnedIDs) > 0 {
		if _, err := m.tryImportResources(resources, options); !errors.Is(err, versions.ErrRekeyedIDs) || !strings.Contains(err.Error(), "withdrawn") {
			m.t.Fatalf("the import of the withdrawn patients %v gave %v, expected a refusal", returnedIDs, err)
		}
		require.Value(versions.Withdraw(m.t.Context(), m.cfg, returnedIDs, true))
	}
	_, err := m.tryImportResources(resources, options)
	if options.ConfirmRekeyedIDs = err != nil && (strings.Contains(err.Error(), "ids are gone") || strings.Contains(err.Error(), "have left the export")); options.ConfirmRekeyedIDs {
		_, err = m.tryImportResources(resources, options)
	}
	require.NoError(m.t, err)
	m.backupPaths = []string{m.writeBackup()}
}

func (m *siteModel) withdrawPatient() {
	patient := m.random.IntN(len(m.patientIDs))
	patientIDs, isWithdrawn := []string{m.pickID(patient)}, m.withdrawn>>patient&1 != 0
	_, err := versions.Withdraw(m.t.Context(), m.cfg, patientIDs, isWithdrawn)
	if !isWithdrawn && m.removed>>patient&1 != 0 {
		if !errors.Is(err, versions.ErrMovedPatient) {
			m.t.Fatalf("the withdrawal of the removed patient %v gave %v, expected ErrMovedPatient", patientIDs, err)
		}
		_, err = versions.Withdraw(m.t.Context(), m.cfg, patientIDs, true)
	}
	require.NoError(m.t, err)
	m.withdrawn |= 1 << patient
}

func (m *siteModel) pickID(patient int) string {
	return m.patientIDs[patient][m.random.IntN(len(m.patientIDs[patient]))]
}

// changeDefinition lists all drugs but one, in any order.
func (m *siteModel) changeDefinition() {
	drugs, path := slices.Clone(modelDrugs), filepath.Join(m.t.TempDir(), "therapies.txt")
	m.random.Shuffle(len(drugs), func(i, j int) { drugs[i], drugs[j] = drugs[j], drugs[i] })
	require.NoError(m.t, os.WriteFile(path, []byte(strings.Join(drugs[1:], "\n")), 0o600))
	m.definition = require.Value(definitions.ReadFiles(&config.Network{TherapiesFile: path}))
	require.NoError(m.t, definitionstore.Propose(m.t.Context(), m.store, m.definition, time.Nanosecond, 0))
	for range 2 {
		require.NoError(m.t, definitionstore.Advance(m.t.Context(), m.store, require.Value(definitionstore.ReadState(m.t.Context(), m.store))))
	}
	m.sendCommand(control.Command{})
}

func (m *siteModel) togglePause() {
	if m.isPaused = !m.isPaused; m.isPaused {
		m.sendCommand(control.Command{Mode: control.ModePaused})
	} else {
		m.sendCommand(control.Command{Mode: control.ModeEnabled})
	}
}

func (m *siteModel) setFloor() {
	m.floor = 3 + m.random.IntN(3)
	m.sendCommand(control.Command{Floor: &m.floor})
}

func (m *siteModel) restartSite(whileStopped func()) {
	[]func(){m.site.stop, m.site.crash}[m.random.IntN(2)]()
	whileStopped()
	m.site = m.launchSite(m.cfg, nil)
	m.site.getBudget()
	m.sendCommand(control.Command{})
}

func (m *siteModel) restoreBackup() {
	if m.random.IntN(2) == 0 {
		m.restoreSnapshot("")
	}
	require.Value(archive.Restore(m.t.Context(), m.cfg, m.backupPaths[m.random.IntN(len(m.backupPaths))]))
	clear(m.audited)
}

func (m *siteModel) requestReply(profileKey string) evidence.Reply {
	select {
	case message := <-m.startRequest(testRequest{profileKey: profileKey, definition: m.definition.ID}):
		_, encoded := wire.SplitToken(message)
		return require.Value(evidence.ParseReply(encoded, len(m.definition.Therapies)))
	case <-time.After(testTimeout):
		m.t.Fatal("the site did not reply")
		return evidence.Reply{}
	}
}

func (m *siteModel) checkPacket(packet *evidence.Packet) {
	var patients patientSet
	for index, therapy := range m.definition.Therapies {
		patients |= patientSet(packet.Responders[index]+2*packet.NonResponders[index]) << (2 * slices.Index(modelDrugs, therapy.Name))
	}
	if count := bits.OnesCount64(patients); count != int(packet.PatientCount) || count < m.floor || patients&(m.withdrawn|m.removed) != 0 {
		m.t.Fatalf("a packet of %d counts %b, with floor %d, withdrawn patients %b and removed ones %b", packet.PatientCount, patients, m.floor, m.withdrawn, m.removed)
	}
	for _, other := range m.patientsByReleaseID {
		if distance := bits.OnesCount64(patients ^ other); distance == 1 || distance == 2 {
			m.t.Fatalf("two packets count %b and %b", patients, other)
		}
	}
	m.patientsByReleaseID[packet.ReleaseID], m.audited[packet.ReleaseID] = patients, true
}

func (m *siteModel) checkAudit(patient int) {
	isListed, patientID := map[[16]byte]bool{}, m.pickID(patient)
	_, err := archive.ExportAudit(m.t.Context(), m.cfg, archive.AuditFilter{PatientID: patientID}, func(event *audit.Event) error {
		isListed[event.ID] = true
		return nil
	})
	require.NoError(m.t, err)
	for releaseID, patients := range m.patientsByReleaseID {
		if isCounted := patients>>patient&1 != 0; isListed[releaseID] != isCounted && (isListed[releaseID] || m.audited[releaseID]) {
			m.t.Fatalf("the audit export for %s lists the packet of %b: %t", patientID, patients, isListed[releaseID])
		}
	}
}

func (m *siteModel) checkPromises() {
	require.WaitUntil(m.t, testTimeout, "the site has three streams", func() bool { return m.site.hasThreeStreams() })
	// Some profiles stay unasked, so that imports have unsent packets to drop.
	profileKeys := []string{"LUAD|||", "LUSC|||", "NSCLC|||"}
	for _, index := range m.random.Perm(len(profileKeys))[:1+m.random.IntN(2)] {
		reply := m.requestReply(profileKeys[index])
		if (reply.Reason == evidence.ReasonPaused) != m.isPaused {
			m.t.Fatalf("got %+v while isPaused is %t", reply, m.isPaused)
		} else if reply.State == evidence.Included {
			m.checkPacket(&reply.Packet)
		}
	}
	var paidPoints uint64
	for _, patients := range m.patientsByReleaseID {
		paidPoints += uint64(30 / bits.OnesCount64(patients))
	}
	spent := m.site.getBudget().Spent
	if spent < max(m.spent, paidPoints) {
		m.t.Fatalf("spent is %d after it was %d, and the packets cost %d", spent, m.spent, paidPoints)
	}
	m.spent = spent
	// An id that was first imported after its patient's withdrawal was never in a version.
	if patient := m.random.IntN(len(m.patientIDs)); m.withdrawn>>patient&1 == 0 {
		m.checkAudit(patient)
	}
}

func TestOperationsInAnyOrderKeepThePromises(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &siteModel{
				testNetwork: newTestNetwork(t), random: rand.New(rand.NewPCG(seed, 0)), floor: config.MinFloor,
				patientsByReleaseID: map[[16]byte]patientSet{}, audited: map[[16]byte]bool{},
			}
			m.cfg.BudgetLimit = new(int64(1_000_000))
			m.importExport()
			m.site = m.startSite()
			m.changeDefinition()
			operations := []struct {
				name string
				run  func()
			}{
				{"import", m.importExport}, {"import", m.importExport}, {"import", m.importExport}, {"withdraw", m.withdrawPatient},
				{"define", m.changeDefinition}, {"pause or enable", m.togglePause}, {"floor", m.setFloor},
				{"back up", func() { m.backupPaths = append(m.backupPaths, m.writeBackup()) }},
				{"restart", func() { m.restartSite(func() {}) }}, {"restore", func() { m.restartSite(m.restoreBackup) }},
			}
			for step := range 40 {
				operation := operations[m.random.IntN(len(operations))]
				t.Log(step, operation.name)
				if operation.run(); m.isPaused && m.random.IntN(3) == 0 {
					m.togglePause()
				}
				m.checkPromises()
			}
			if len(m.patientsByReleaseID) < 3 {
				t.Errorf("the site sent %d distinct packets, expected at least 3", len(m.patientsByReleaseID))
			}
		})
	}
}
