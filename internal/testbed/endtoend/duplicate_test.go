package endtoend

import (
	"encoding/json"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestDuplicateSitesCountOnce(t *testing.T) {
	s := harness.NewShell(t)
	s.Run("synth --out warehouse --sites 1 --regions 1 --max-cases 4000")
	all := readCaseFile(s, "warehouse/r01/r01-s001.csv")
	half := len(all.rows) / 2
	s.WriteFile("cases/r0/copy-a.csv", caseFile{all.columns, all.rows[:half]}.format())
	s.WriteFile("cases/r0/copy-b.csv", caseFile{all.columns, all.rows[half/10 : half]}.editColumn("patient_id", reverseText).format())
	s.WriteFile("cases/r0/independent.csv", caseFile{all.columns, all.rows[half:]}.format())
	_, cluster := s.StartClusterUp("--cases cases --stores 3")
	var answer client.Answer
	waitForAnswer := func(isExpected func() bool) {
		t.Helper()
		if !harness.PollUntil(func() bool {
			if answer = s.SubmitQuery("--biomarker TP53"); len(answer.Included) > 2 {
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
	if table := s.Run("status --cluster cluster"); strings.Count(table, "duplicate of copy-") != 2 {
		t.Errorf("status does not name both copies:\n%s", table)
	}

	countedName := answer.Included[0].Site
	counted := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node manifest.Node) bool { return node.Name == countedName })]
	require.NoError(t, syscall.Kill(counted.PID, syscall.SIGTERM))
	// The other copy lacks a tenth of the stopped site's patients, so exactly the rest of that site's bound is unheard.
	stoppedBound := evidence.RoundUpToStep(readPatientCounts(s, answer.QueryID)[0])
	waitForAnswer(func() bool { return answer.Included[0].Site != countedName })
	counts := readPatientCounts(s, answer.QueryID)
	expected := float64(20*(counts[0]+counts[1])/(int(stoppedBound)+counts[1])) / 20
	if len(answer.Refused) != 1 || !answer.Refused[0].MayHoldCases || answer.Coverage.Evidence != expected || expected == 1 {
		t.Errorf("refused sites %+v at the coverage %v, expected one that may hold cases at %v", answer.Refused, answer.Coverage.Evidence, expected)
	}
}

// readPatientCounts returns the patient count of each packet of a saved answer.
func readPatientCounts(s *harness.Shell, queryID string) (counts []int) {
	var document struct {
		Packets []struct {
			PatientCount int `json:"patient_count"`
		}
	}
	require.NoError(s.T, json.Unmarshal([]byte(s.Run("get --cluster cluster --packets "+queryID)), &document))
	for _, packet := range document.Packets {
		counts = append(counts, packet.PatientCount)
	}
	return counts
}

func TestStoppedExactCopyKeepsTheCoverage(t *testing.T) {
	s := harness.NewShell(t)
	s.Run("synth --out warehouse --sites 1 --regions 1 --max-cases 2000")
	all := readCaseFile(s, "warehouse/r01/r01-s001.csv")
	s.WriteFile("cases/r0/copy-a.csv", all.format())
	s.WriteFile("cases/r0/copy-b.csv", all.editColumn("patient_id", reverseText).format())
	s.WriteFile("cases/r0/small.csv", caseFile{all.columns, all.rows[:200]}.format())
	_, cluster := s.StartClusterUp("--cases cases --stores 3")
	s.WaitForOutput("status --cluster cluster", "duplicate of copy-")
	stopped := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node manifest.Node) bool { return node.Name == "copy-a" })]
	require.NoError(t, syscall.Kill(stopped.PID, syscall.SIGTERM))
	s.WaitForOutput("status --cluster cluster", "not responding")
	var answer client.Answer
	if !harness.PollUntil(func() bool {
		answer = s.SubmitQuery("--biomarker TP53")
		return len(answer.Included) == 2 && len(answer.Refused) == 1 && !answer.Refused[0].MayHoldCases && answer.Coverage.Evidence == 1
	}) {
		t.Fatalf("answer %+v, expected a duplicate without cases at the coverage 1", answer)
	}
}
