package harness

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/load"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// Cluster is a running cluster with a recorded history.
type Cluster struct {
	*localcluster.Cluster
	T         *testing.T
	Directory string
	recorder  *history.Recorder
}

// NewSmallOptions returns the options of a cluster with 8 sites, 2 regions and 3 store nodes.
func NewSmallOptions() localcluster.Options {
	options := localcluster.NewOptions()
	options.SiteCount, options.RegionCount, options.MaxCaseCount, options.StoreCount = 8, 2, 3000, 3
	return options
}

// StartCluster starts a cluster that stops at the end of the test. With -short it skips the test.
func StartCluster(t *testing.T, options localcluster.Options) *Cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("-short skips the tests with real processes")
	}
	c := &Cluster{T: t, Directory: t.TempDir()}
	if *keptDir != "" {
		c.Directory = filepath.Join(*keptDir, t.Name())
	}
	options.TraceReleases = true
	var err error
	c.Cluster, err = localcluster.Start(t.Context(), options, localcluster.StartOptions{Directory: c.Directory, Executable: *Executable, Progress: t.Output()})
	require.NoError(t, err)
	t.Cleanup(c.Stop)
	c.recorder, err = (&load.Target{Manifest: c.Manifest}).NewRecorder()
	require.NoError(t, err)
	t.Cleanup(c.recorder.CloseIdleConnections)
	return c
}

// Submit may be called from any goroutine. After a failure it returns an empty answer.
func (c *Cluster) Submit(query profile.Profile) *history.Answer {
	c.T.Helper()
	operation, answer := &history.Operation{Kind: history.Submit, QueryID: client.NewQueryID(), Profile: query}, &history.Answer{}
	if body := c.recorder.Record(c.T.Context(), operation); operation.Err != nil {
		c.T.Errorf("submit %s: %v", query.Key(), operation.Err)
	} else if err := json.Unmarshal(body, answer); err != nil {
		c.T.Errorf("the answer for %s: %v", query.Key(), err)
	}
	return answer
}

// CheckHistory checks everything that Submit has sent.
func (c *Cluster) CheckHistory() *history.Result {
	c.T.Helper()
	options, err := (&load.Target{Manifest: c.Manifest}).NewCheckOptions()
	require.NoError(c.T, err)
	result, err := history.Check(c.T.Context(), c.recorder, options)
	require.NoError(c.T, err)
	require.NoError(c.T, result.Violations.Err())
	return result
}

// FindNode returns the node with name, and fails the test if there is none.
func (c *Cluster) FindNode(name string) manifest.Node {
	c.T.Helper()
	for _, node := range c.Manifest.Nodes {
		if node.Name == name {
			return node
		}
	}
	c.T.Fatalf("the cluster has no node %s", name)
	return manifest.Node{}
}

// RunCommand runs the binary against the cluster and returns its standard output.
func (c *Cluster) RunCommand(arguments ...string) []byte {
	c.T.Helper()
	command := exec.CommandContext(c.T.Context(), *Executable, append(arguments, "--cluster", c.Directory)...)
	command.Stderr = c.T.Output()
	output, err := command.Output()
	if err != nil {
		c.T.Fatalf("oncopool %v: %v\n%s", arguments, err, output)
	}
	return output
}

// ScrapeMetrics returns the value of each of the product's series at the nodes with roles. A series has the label instance.
func (c *Cluster) ScrapeMetrics(roles ...string) map[string]string {
	sample, values := regexp.MustCompile(`(?m)^(oncopool_\w+)(?:\{(.*)\})? (\S+)$`), map[string]string{}
	for _, node := range c.Manifest.Nodes {
		if !slices.Contains(roles, node.Role) {
			continue
		}
		response, err := http.Get(node.AdminURL + "/metrics")
		require.NoError(c.T, err)
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.NoError(c.T, err)
		for _, match := range sample.FindAllStringSubmatch(string(text), -1) {
			values[fmt.Sprintf("%s{instance=%q,%s}", match[1], node.Name, match[2])] = match[3]
		}
	}
	return values
}
