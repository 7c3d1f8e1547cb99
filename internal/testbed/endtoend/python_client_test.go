package endtoend

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestPythonExampleOfTheManual(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	cluster := harness.StartCluster(t, harness.NewSmallOptions())
	_, example, _ := strings.Cut(string(require.Value(os.ReadFile("../../../docs/api.md"))), "```python\n")
	example, _, _ = strings.Cut(example, "```")
	command := exec.Command("python3", "-B", "-c", example+`
for document, document_type in (answer, oncopool.Answer), (answer["ranking"][0], oncopool.TherapyRow), (answer["coverage"], oncopool.Coverage):
    assert document_type.__required_keys__ <= document.keys(), document
`)
	command.Env = append(os.Environ(), "PYTHONPATH=../../../client/python",
		"ONCOPOOL_URLS="+cluster.FindNode("r01-c0").APIURL, "ONCOPOOL_TOKEN="+cluster.Manifest.Tokens.Clinician)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}
