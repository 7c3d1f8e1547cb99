package endtoend

import (
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestDemo(t *testing.T) {
	output := harness.NewShell(t).Run("demo --exit")
	if !strings.Contains(output, "egfr_inhibitor is suggested") || !strings.Contains(output, "insufficient evidence, escalate") {
		t.Errorf("output:\n%s", output)
	}
}

func TestClusterUpStopsAndResumes(t *testing.T) {
	s := harness.NewShell(t)
	up, cluster := s.StartClusterUp("--sites 4 --regions 2 --max-cases 1000 --stores 3 --max-region-rtt 4ms")
	s.RequireFailure("cluster up --dir cluster", "in use by process")
	answer := s.Run("query --cluster cluster --query-id first --cancer-type LUAD --json")

	site := cluster.ListNodes(manifest.RoleSite)[0]
	require.NoError(t, syscall.Kill(site.PID, syscall.SIGKILL))
	s.WaitForOutput("status --cluster cluster", "3 of 4 sites")
	s.RequireFailure("status --cluster cluster --check", "not responding")
	restarted := s.Start(strings.Join(site.Command[1:], " "))
	s.WaitForOutput("status --cluster cluster", "4 of 4 sites")
	require.NoError(t, syscall.Kill(cluster.ListNodes(manifest.RoleSite)[1].PID, syscall.SIGSTOP))
	if exitCode := up.Stop(syscall.SIGTERM); exitCode != 0 || slices.ContainsFunc(cluster.Nodes, harness.IsRunning) {
		t.Fatalf("exit code %d, or a node is still running", exitCode)
	}
	<-restarted.Exited
	s.RequireFailure("status --cluster cluster", "writes it once the cluster is ready")
	s.RequireFailure("cluster up --dir cluster --sites 5", "created with --sites 4, not 5")

	// The resume finds a site wiped and one of its ports taken.
	require.NoError(t, os.RemoveAll(site.DataDir))
	listener, err := net.Listen("tcp", strings.TrimPrefix(site.AdminURL, "http://"))
	require.NoError(t, err)
	defer listener.Close()
	up, resumed := s.StartClusterUp("")
	if !slices.Equal(resumed.Unrecovered, []string{site.Name}) || !strings.Contains(up.ReadLog(), "Did not recover: "+site.Name) {
		t.Errorf("unrecovered = %v", resumed.Unrecovered)
	}
	if resumed.Tokens != cluster.Tokens || !slices.Contains(resumed.Nodes[0].Command, "--allow-faults") {
		t.Error("the resume changed the tokens or dropped the faults")
	}
	if reread := s.Run("get first --cluster cluster --json"); reread != answer {
		t.Errorf("the answer changed from %s to %s", answer, reread)
	}
	if runtime.GOOS == "linux" {
		up.Stop(syscall.SIGKILL)
		if !harness.PollUntil(func() bool { return !slices.ContainsFunc(resumed.Nodes, harness.IsRunning) }) {
			t.Error("a node outlived its killed parent")
		}
	}
}

func TestClusterUpReportsABadCaseFile(t *testing.T) {
	s := harness.NewShell(t)
	s.WriteFile("cases/north/st-mary.csv", "patient_id,cancer_type\n1,LUAD\n")
	s.RequireFailure("cluster up --dir cluster --cases cases --stores 3", "st-mary: site import failed")
	if node.FindLockHolder(s.GetPath("cluster/nodes/store-0/data"), node.LockFileName) != 0 {
		t.Error("a store node outlived the failed start")
	}
	s.WriteFile("cases/north/st-mary.csv", "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n1,LUAD,IV,1,platinum,PR,\n")
	s.StartClusterUp("--offline-share 1")
	s.WaitForOutput("status --cluster cluster", "3 of 3 store nodes, 2 of 2 coordinators, 0 of 1 sites")
}

func TestClusterUpEnrolsASiteWithoutCases(t *testing.T) {
	s := harness.NewShell(t)
	s.WriteFile("cases/north/st-mary.csv", "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n")
	s.WaitForOutput("site check cases/north/st-mary.csv", "0 courses of 0 patients")
	s.StartClusterUp("--cases cases --stores 3")
	s.WaitForOutput("query --cluster cluster --cancer-type LUAD --json", `"abstained":["st-mary"]`)
}
