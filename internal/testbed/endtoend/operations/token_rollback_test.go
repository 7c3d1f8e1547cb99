package operations

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestTokenCommandReportsRollbackBeforeItWrites(t *testing.T) {
	n := startPlainNetwork(t)
	n.stopNodes(enrolledCoordinator)
	n.stopNodes(n.stores...)
	for _, name := range n.stores {
		require.NoError(t, exec.Command("cp", "-a", n.GetPath(name+"/data"), n.GetPath(name+".snapshot")).Run())
	}
	n.startNodes(n.stores...)
	n.Run("token revoke 0123456789ab --dir authority")
	n.stopNodes(n.stores...)
	for _, name := range n.stores {
		require.NoError(t, os.RemoveAll(n.GetPath(name+"/data")))
		require.NoError(t, os.Rename(n.GetPath(name+".snapshot"), n.GetPath(name+"/data")))
	}
	n.startNodes(n.stores...)
	n.RequireFailure("token issue --hospital north --subject later --dir authority", "token resume")
	n.startNodes(enrolledCoordinator)
	n.WaitForOutput("status"+n.connectionFlags, "token") // The coordinator runs, and refuses the token.
	n.Run("token resume --dir authority")
	n.issueToken()
	n.waitForStatus("store nodes")
}

// Nothing shows that a site has got a receipt, which takes a second. So a slow machine repeats the rollback with more time.
func TestSitesReportRollbackOfEveryOtherDisk(t *testing.T) {
	n := startPlainNetwork(t)
	n.stopNodes("authority")
	nodes := append([]string{enrolledCoordinator}, n.stores...)
	n.stopNodes(nodes...)
	for _, name := range nodes {
		require.NoError(t, exec.Command("cp", "-a", n.GetPath(name+"/data"), n.GetPath(name+".snapshot")).Run())
	}
	n.startNodes(nodes...)
	for delay := 2 * time.Second; delay < time.Minute; delay *= 3 {
		n.requireRoster(len(n.sites))
		time.Sleep(delay)
		n.stopNodes(nodes...)
		for _, name := range nodes {
			require.NoError(t, os.RemoveAll(n.GetPath(name+"/data")))
			require.NoError(t, exec.Command("cp", "-a", n.GetPath(name+".snapshot"), n.GetPath(name+"/data")).Run())
		}
		n.startNodes(nodes...)
		if harness.PollUntil(n.isSuspended) {
			return
		}
	}
	t.Error("no rollback suspended the API")
}

func (n *enrolledNetwork) isSuspended() bool {
	_, err := n.getStatus()
	return strings.Contains(fmt.Sprint(err), "token resume")
}
