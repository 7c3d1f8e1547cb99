package endtoend

import (
	"slices"
	"syscall"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestCoordinatorThatIsNoEntryServesEveryRequest(t *testing.T) {
	options := harness.NewSmallOptions()
	options.SiteCount, options.RegionCount = 8, 4
	c := harness.StartCluster(t, options)
	entryNames := []string{"r01-c1", "r02-c1"}
	require.NoError(t, config.EditNetwork(c.Manifest.NetworkFile, func(network *config.Network) error {
		network.Entries = entryNames
		return nil
	}))
	// A region's first coordinator is the last to become an entry.
	apiClient := require.Value(client.New(client.Options{URLs: []string{c.FindNode("r03-c0").APIURL}, Token: c.Manifest.Tokens.Clinician}))
	defer apiClient.CloseIdleConnections()
	requireEntry := func(isExpected func(entryName string) bool) {
		t.Helper()
		if !harness.PollUntil(func() bool {
			view, err := apiClient.GetStatus(t.Context())
			return err == nil && isExpected(view.Coordinator) && !slices.ContainsFunc(view.Sites, func(site client.SiteStatus) bool { return !site.Online })
		}) {
			t.Fatal("the status does not come from an expected entry that reaches every site")
		}
		response := require.Value(apiClient.Submit(t.Context(), client.Query{Profile: client.Profile{CancerType: "LUAD"}}))
		saved := require.Value(response.DecodeAnswer())
		require.Equal(t, len(saved.Included)+len(saved.Abstained)+len(saved.Missing), len(c.Manifest.ListNodes(manifest.RoleSite)))
		c.RunCommand("verify", "--attest", saved.QueryID)
	}
	requireEntry(func(name string) bool { return slices.Contains(entryNames, name) })
	for _, name := range entryNames {
		require.NoError(t, c.SignalNode(t.Context(), name, syscall.SIGKILL))
	}
	requireEntry(func(name string) bool { return name == "r03-c1" || name == "r04-c1" })
}
