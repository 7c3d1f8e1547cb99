package endtoend

import (
	"encoding/json"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestDuplicateSitesCountOnce(t *testing.T) {
	s := newShell(t)
	s.run("synth --out warehouse --sites 1 --regions 1 --max-cases 4000")
	all := s.readCaseFile("warehouse/r01/r01-s001.csv")
	half := len(all.rows) / 2
	s.writeFile("cases/r0/copy-a.csv", caseFile{all.columns, all.rows[:half]}.format())
	s.writeFile("cases/r0/copy-b.csv", caseFile{all.columns, all.rows[half/10 : half]}.editColumn("patient_id", reverseText).format())
	s.writeFile("cases/r0/independent.csv", caseFile{all.columns, all.rows[half:]}.format())
	_, cluster := s.startClusterUp("--cases cases --stores 3")
	var answer client.Answer
	waitForAnswer := func(isExpected func() bool) {
		t.Helper()
		if !pollUntil(func() bool {
			if answer = s.submitQuery("--biomarker TP53"); len(answer.Included) > 2 {
				t.Fatalf("both copies count: %+v", answer.Included)
			}
			return len(answer.Included) == 2 && answer.Included[1].Site == "independent" && isExpected()
		}) {
			t.Fatalf("unexpected answer %+v", answer)
		}
	}
	waitForAnswer(func() bool {
		return len(answer.Refused) == 1 && answer.Refused[0].Reason == "duplicate" && answer.Coverage.Evidence == 1
	})
	if table := s.run("status --cluster cluster"); strings.Count(table, "duplicate of copy-") != 2 {
		t.Errorf("status does not name both copies:\n%s", table)
	}

	countedName := answer.Included[0].Site
	counted := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node manifest.Node) bool { return node.Name == countedName })]
	require.NoError(t, syscall.Kill(counted.PID, syscall.SIGTERM))
	// The other copy lacks a tenth of the stopped site's patients, so exactly the rest of that site's bound is unheard.
	stoppedBound := evidence.RoundUpToStep(s.readPatientCounts(answer.QueryID)[0])
	waitForAnswer(func() bool { return answer.Included[0].Site != countedName })
	counts := s.readPatientCounts(answer.QueryID)
	expected := float64(20*(counts[0]+counts[1])/(int(stoppedBound)+counts[1])) / 20
	if len(answer.Refused) != 1 || !answer.Refused[0].MayHoldCases || answer.Coverage.Evidence != expected || expected == 1 {
		t.Errorf("refused sites %+v at the coverage %v, expected one that may hold cases at %v", answer.Refused, answer.Coverage.Evidence, expected)
	}
}

// readPatientCounts returns the patient count of each packet of a saved answer.
func (s *shell) readPatientCounts(queryID string) (counts []int) {
	var document struct {
		Packets []struct {
			PatientCount int `json:"patient_count"`
		}
	}
	require.NoError(s.t, json.Unmarshal([]byte(s.run("get --cluster cluster --packets "+queryID)), &document))
	for _, packet := range document.Packets {
		counts = append(counts, packet.PatientCount)
	}
	return counts
}

func TestStoppedExactCopyKeepsTheCoverage(t *testing.T) {
	s := newShell(t)
	s.run("synth --out warehouse --sites 1 --regions 1 --max-cases 2000")
	all := s.readCaseFile("warehouse/r01/r01-s001.csv")
	s.writeFile("cases/r0/copy-a.csv", all.format())
	s.writeFile("cases/r0/copy-b.csv", all.editColumn("patient_id", reverseText).format())
	s.writeFile("cases/r0/small.csv", caseFile{all.columns, all.rows[:200]}.format())
	_, cluster := s.startClusterUp("--cases cases --stores 3")
	s.waitForOutput("status --cluster cluster", "duplicate of copy-")
	stopped := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node manifest.Node) bool { return node.Name == "copy-a" })]
	require.NoError(t, syscall.Kill(stopped.PID, syscall.SIGTERM))
	s.waitForOutput("status --cluster cluster", "not responding")
	var answer client.Answer
	if !pollUntil(func() bool {
		answer = s.submitQuery("--biomarker TP53")
		return len(answer.Included) == 2 && len(answer.Refused) == 1 && !answer.Refused[0].MayHoldCases && answer.Coverage.Evidence == 1
	}) {
		t.Fatalf("answer %+v, expected a duplicate without cases at the coverage 1", answer)
	}
}
