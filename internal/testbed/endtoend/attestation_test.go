package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

// TestSitesAttestAnswers is also the check of the broken builds that forge or hide a packet.
func TestSitesAttestAnswers(t *testing.T) {
	const allConfirmed = "attested: 8 of 8 sites"
	c := harness.StartCluster(t, harness.NewSmallOptions())
	s := &harness.Shell{T: t, Directory: c.Directory}
	for queryID, flags := range map[string]string{
		"sections": "--cancer-type NSCLC --endpoint alive_12m", "rare": "--cancer-type LUAD --biomarker BRAF:V600E --line 2",
		"regimens": "--cancer-type NSCLC --therapy-level regimen --after platinum",
	} {
		s.Run(fmt.Sprintf("query --cluster . --query-id %s %s", queryID, flags))
		output, err := s.Try("verify --cluster . --attest " + queryID)
		if _, finding, isFound := strings.Cut(output, ": discrepancy: "); isFound && err != nil {
			t.Fatalf("promise \"attested\" was violated:\n%s", finding)
		}
		if err != nil || !strings.Contains(output, allConfirmed) {
			t.Fatalf("verify --attest %s: error = %v; expected %q in:\n%s", queryID, err, allConfirmed, output)
		}
	}
	packets := s.Run("get --cluster . --packets sections")
	if !strings.Contains(packets, `"blocks"`) || !strings.Contains(packets, `"earlier"`) {
		t.Fatal("the packets lack a section")
	}

	s.WriteFile("packets.json", packets)
	s.WriteFile("answer.json", s.Run("get --cluster . --json sections"))
	s.Run("verify --cluster . --attest sections --save-attestations saved.json")
	const offlineCheck = "verify --answer answer.json --packets packets.json --attestations saved.json"
	s.RequireFailure(offlineCheck, "--network-root")
	s.WriteFile("clinician.token", c.Manifest.Tokens.Clinician)
	s.RequireFailure("verify --cluster . --token-file clinician.token --attest --answer answer.json --packets packets.json", "auditor")

	// A later evidence version does not change what the site has sent.
	sites := c.Manifest.ListNodes("site")
	s.Run("site floor 20 --config " + sites[0].ConfigFile)
	s.WaitForOutput("verify --cluster . --attest sections", allConfirmed)

	require.NoError(t, c.SignalNode(t.Context(), sites[1].Name, syscall.SIGTERM))
	s.WaitForOutput("verify --cluster . --attest sections", sites[1].Name+": unconfirmed: the site is offline")
	require.NoError(t, os.RemoveAll(filepath.Join(sites[1].DataDir, datadir.AuditDirectoryName)))
	require.NoError(t, os.RemoveAll(filepath.Join(sites[1].DataDir, datadir.LedgerDirectoryName)))
	require.NoError(t, c.StartNode(sites[1].Name))
	s.WaitForOutput("verify --cluster . --attest sections", sites[1].Name+": unconfirmed: its audit log has a gap")
	s.Run("verify --cluster . --attest sections")

	s.WaitForOutput(offlineCheck+" --network-root "+c.Manifest.CAFile, allConfirmed)
}
