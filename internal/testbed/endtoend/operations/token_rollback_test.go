package operations

import (
	"os"
	"os/exec"
	"testing"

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
