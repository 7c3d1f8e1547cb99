package endtoend

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/platform/querytrace"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/tracesummary"
)

func TestTraceJoinsEveryReplyAndHoldsOnlyNodeNames(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(querytrace.DirectoryVariable, directory)
	t.Setenv(querytrace.IntervalVariable, "1")
	cluster := harness.StartCluster(t, harness.NewSmallOptions())
	cluster.RunCommand("load", "--rate", "10", "--duration", "2s")
	paths := require.Value(filepath.Glob(filepath.Join(directory, "*.jsonl")))

	// The nodes flush their records within a second.
	var summary strings.Builder
	expected := regexp.MustCompile(`sampled: [1-9]\d* typical, \d slowest; 0 of [1-9]\d* replies lack a record`)
	if !harness.PollUntil(func() bool {
		summary.Reset()
		return require.Value(tracesummary.ReadFiles(paths)).WriteSummary(&summary) == nil && expected.MatchString(summary.String())
	}) {
		t.Fatalf("got the summary\n%s\nexpected %s", &summary, expected)
	}

	isName := map[string]bool{"load": true, require.Value(os.Hostname()): true}
	for _, node := range cluster.Manifest.Nodes {
		isName[node.Name] = true
	}
	hasSync, stringPattern := false, regexp.MustCompile(`"([^"]*)"(:?)`)
	for _, path := range paths {
		content := string(require.Value(os.ReadFile(path)))
		content = content[:strings.LastIndexByte(content, '\n')+1]
		hasSync = hasSync || strings.Contains(content, `"Sync":`)
		for _, match := range stringPattern.FindAllStringSubmatch(content, -1) {
			if isField := match[2] != ""; !isField && !isName[match[1]] {
				t.Fatalf("%s holds %q, expected only the names of nodes and hosts", path, match[1])
			}
		}
	}
	if !hasSync {
		t.Error("no reply has a sync, although the first releases need one")
	}
}
