package endtoend

import (
	"os"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestTokenCommandsTakeEffectOrFail(t *testing.T) {
	s := newShell(t)
	s.startClusterUp("--sites 1 --regions 1 --max-cases 100 --stores 3")
	token := strings.TrimSpace(s.run("token issue --dir cluster --hospital north --subject lee"))
	s.requireFailure("token issue --dir cluster --hospital North --subject Lee --role auditor", "cannot have both roles")
	s.requireFailure("token issue --dir cluster --hospital local --subject auditor", "cannot have both roles")
	s.requireFailure("token issue --dir cluster --hospital north --subject kim --lifetime 876000h", "which is a year")
	s.requireFailure("token block north/le --dir cluster", "nobody was blocked")
	s.run("token block north/future --allow-unknown --dir cluster")

	network := string(require.Value(os.ReadFile(s.getPath("cluster/network.toml"))))
	s.writeFile("coordinator/network.toml", network)
	require.NoError(t, os.CopyFS(s.getPath("coordinator/operator"), os.DirFS(s.getPath("cluster/nodes/r01-c0/credentials"))))
	if output, err := s.try("token issue --dir coordinator --hospital north --subject intruder --role auditor --timeout 2s"); err == nil {
		t.Errorf("a coordinator's key issued the token %s", output)
	}
	if list := s.run("token list --dir cluster"); strings.Contains(list, "intruder") {
		t.Errorf("a coordinator's key changed the registry:\n%s", list)
	}

	s.writeFile("cluster/network.toml", network+"\n[[oidc_issuers]]\nname = 'incomplete'\n")
	s.run("token block LOCAL/Clinician --dir cluster")
	s.waitForOutput("query --cluster cluster --biomarker TP53", "has blocked local/clinician")

	log := string(require.Value(os.ReadFile(s.getPath("cluster/administration.log"))))
	if strings.Count(log, "token issue") != 4 || strings.Count(log, `"error"`) != 4 || !strings.Contains(log, "LOCAL/Clinician") || strings.Contains(log, token) {
		t.Errorf("unexpected administration log:\n%s", log)
	}
}
