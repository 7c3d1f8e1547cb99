// Package endtoend tests clusters of real processes.
package endtoend

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

var (
	executable = flag.String("executable", "", "absolute path of the oncopool binary to test; by default it is built")
	keptDir    = flag.String("keep", "", "absolute path of a directory in which the clusters' files and logs stay")
)

func TestMain(m *testing.M) {
	flag.Parse()
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runTests relies on the test framework to exit with the result of m.Run.
func runTests(m *testing.M) error {
	if *executable == "" && !testing.Short() {
		directory, err := os.MkdirTemp("", "oncopool-binary")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		*executable = filepath.Join(directory, "oncopool")
		if output, err := exec.Command("go", "build", "-o", *executable, "../../../cmd/oncopool").CombinedOutput(); err != nil {
			return fmt.Errorf("go build: %w\n%s", err, output)
		}
	}
	m.Run()
	return nil
}

// testCluster is a running cluster with a recorded history.
type testCluster struct {
	*localcluster.Cluster
	t         *testing.T
	directory string
	recorder  *history.Recorder
}

func newSmallOptions() localcluster.Options {
	options := localcluster.NewOptions()
	options.SiteCount, options.RegionCount, options.MaxCaseCount, options.StoreCount = 8, 2, 3000, 3
	return options
}

func startCluster(t *testing.T, options localcluster.Options) *testCluster {
	t.Helper()
	if testing.Short() {
		t.Skip("-short skips the tests with real processes")
	}
	c := &testCluster{t: t, directory: t.TempDir()}
	if *keptDir != "" {
		c.directory = filepath.Join(*keptDir, t.Name())
	}
	options.TraceReleases = true
	var err error
	c.Cluster, err = localcluster.Start(t.Context(), options, localcluster.StartOptions{Directory: c.directory, Executable: *executable, Progress: t.Output()})
	require.NoError(t, err)
	t.Cleanup(c.Stop)
	c.recorder, err = (&load.Target{Manifest: c.Manifest}).NewRecorder()
	require.NoError(t, err)
	t.Cleanup(c.recorder.CloseIdleConnections)
	return c
}

// submit may be called from any goroutine. After a failure it returns an empty answer.
func (c *testCluster) submit(query profile.Profile) *history.Answer {
	c.t.Helper()
	operation, answer := &history.Operation{Kind: history.Submit, QueryID: client.NewQueryID(), Profile: query}, &history.Answer{}
	if body := c.recorder.Record(c.t.Context(), operation); operation.Err != nil {
		c.t.Errorf("submit %s: %v", query.Key(), operation.Err)
	} else if err := json.Unmarshal(body, answer); err != nil {
		c.t.Errorf("the answer for %s: %v", query.Key(), err)
	}
	return answer
}

// checkHistory checks everything that submit has sent.
func (c *testCluster) checkHistory() *history.Result {
	c.t.Helper()
	options, err := (&load.Target{Manifest: c.Manifest}).NewCheckOptions()
	require.NoError(c.t, err)
	result, err := history.Check(c.t.Context(), c.recorder, options)
	require.NoError(c.t, err)
	require.NoError(c.t, result.Violations.Err())
	return result
}

func (c *testCluster) findNode(name string) manifest.Node {
	c.t.Helper()
	for _, node := range c.Manifest.Nodes {
		if node.Name == name {
			return node
		}
	}
	c.t.Fatalf("the cluster has no node %s", name)
	return manifest.Node{}
}

// runCommand runs the binary against the cluster and returns its standard output.
func (c *testCluster) runCommand(arguments ...string) []byte {
	c.t.Helper()
	command := exec.CommandContext(c.t.Context(), *executable, append(arguments, "--cluster", c.directory)...)
	command.Stderr = c.t.Output()
	output, err := command.Output()
	if err != nil {
		c.t.Fatalf("oncopool %v: %v\n%s", arguments, err, output)
	}
	return output
}
