package endtoend

import (
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestExplainAndStatusOutliveTheEntry(t *testing.T) {
	c, s := harness.StartCluster(t, harness.NewSmallOptions()), harness.NewShell(t)
	atEntry, atOther := " --cluster "+c.Directory+" --url "+c.FindNode("r01-c0").APIURL, " --cluster "+c.Directory+" --url "+c.FindNode("r02-c1").APIURL
	s.WaitForOutput("status"+atEntry, "8 of 8 sites")
	for _, name := range []string{"r02-s003", "r02-s004"} {
		require.NoError(t, c.SignalNode(t.Context(), name, syscall.SIGKILL))
	}
	s.WaitForOutput("query --query-id escalated --biomarker TP53"+atEntry, "escalate")
	require.NoError(t, c.SignalNode(t.Context(), "r01-c0", syscall.SIGTERM))

	explanation := s.Run("explain escalated" + atOther)
	if !strings.Contains(explanation, "Entry r01-c0") || !regexp.MustCompile(`r02-s004 +offline`).MatchString(explanation) {
		t.Errorf("the explanation lacks the entry or the offline site:\n%s", explanation)
	}
	if document := s.Run("explain --json escalated" + atOther); strings.Contains(document, "TP53") {
		t.Errorf("the explanation holds the profile: %s", document)
	}
	s.RequireFailure("explain unknown"+atOther, "no answer is saved")
	s.WriteFile("clinician.token", c.Manifest.Tokens.Clinician)
	s.RequireFailure("explain escalated --token-file clinician.token"+atOther, "auditor role")

	require.NoError(t, c.StartNode("r01-c0"))
	s.WaitForOutput("status"+atOther, " 0.0%")
	s.Run("site budget --limit 0 --config " + c.FindNode("r01-s001").ConfigFile)
	s.WaitForOutput("status"+atOther, "budget spent")
}
