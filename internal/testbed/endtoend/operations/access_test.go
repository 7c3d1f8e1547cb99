package operations

import (
	"os"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestTokenCommandsTakeEffectOrFail(t *testing.T) {
	s := harness.NewShell(t)
	s.StartClusterUp("--sites 1 --regions 1 --max-cases 100 --stores 3")
	token := strings.TrimSpace(s.Run("token issue --dir cluster --hospital north --subject lee"))
	s.RequireFailure("token issue --dir cluster --hospital North --subject Lee --role auditor", "cannot have both roles")
	s.RequireFailure("token issue --dir cluster --hospital local --subject auditor", "cannot have both roles")
	s.RequireFailure("token issue --dir cluster --hospital north --subject kim --lifetime 876000h", "which is a year")
	s.RequireFailure("token block north/le --dir cluster", "nobody was blocked")
	s.Run("token block north/future --allow-unknown --dir cluster")

	network := string(require.Value(os.ReadFile(s.GetPath("cluster/network.toml"))))
	s.WriteFile("coordinator/network.toml", network)
	require.NoError(t, os.CopyFS(s.GetPath("coordinator/operator"), os.DirFS(s.GetPath("cluster/nodes/r01-c0/credentials"))))
	if output, err := s.Try("token issue --dir coordinator --hospital north --subject intruder --role auditor --timeout 2s"); err == nil {
		t.Errorf("a coordinator's key issued the token %s", output)
	}
	if list := s.Run("token list --dir cluster"); strings.Contains(list, "intruder") {
		t.Errorf("a coordinator's key changed the registry:\n%s", list)
	}

	s.WriteFile("cluster/network.toml", network+"\n[[oidc_issuers]]\nname = 'incomplete'\n")
	s.Run("token block LOCAL/Clinician --dir cluster")
	s.WaitForOutput("query --cluster cluster --biomarker TP53", "has blocked local/clinician")

	log := string(require.Value(os.ReadFile(s.GetPath("cluster/administration.log"))))
	if strings.Count(log, "token issue") != 4 || strings.Count(log, `"error"`) != 4 || !strings.Contains(log, "LOCAL/Clinician") || strings.Contains(log, token) {
		t.Errorf("unexpected administration log:\n%s", log)
	}
}
