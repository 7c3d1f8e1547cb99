package changes

import (
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestSettingsApplyWithoutRestart(t *testing.T) {
	s := harness.NewShell(t)
	_, cluster := s.StartClusterUp("--sites 6 --regions 2 --stores 3 --max-cases 500")
	url := cluster.ListNodes(manifest.RoleCoordinator)[0].APIURL
	original := require.Value(os.ReadFile(cluster.NetworkFile))
	require.NoError(t, config.EditNetwork(cluster.NetworkFile, func(network *config.Network) error {
		network.DefaultEndpoint, network.RequesterLimits.ProfilesPerDay, network.PublicURL = "alive_12m", 1, "https://pool.example"
		network.OIDCIssuers = []config.OIDCIssuer{{Name: "north", URL: url, Hospital: "north", ClientID: "pool", ClinicianGroups: []string{"oncology"}}}
		network.Regions[1].Coordinators = network.Regions[1].Coordinators[:1]
		return nil
	}))
	if !harness.PollUntil(func() bool {
		response, err := http.Get(url + "/auth/issuers")
		require.NoError(t, err)
		defer response.Body.Close()
		return strings.Contains(string(require.Value(io.ReadAll(response.Body))), "https://pool.example/auth/login?issuer=north")
	}) {
		t.Fatal("the coordinator does not offer the added issuer at public_url")
	}
	// Each user of the per-user token has one profile a day. Naming users gains an ordinary token nothing.
	for flags, expected := range map[string][]bool{"--subject ehr --per-user": {false, false, true}, "--subject person": {false, true, true}} {
		token := strings.TrimSpace(s.Run("token issue --dir cluster --hospital north " + flags))
		apiClient := require.Value(client.New(client.Options{URLs: []string{url}, Token: token}))
		var areLimited []bool
		for _, request := range [][2]string{{"ann", "LUAD"}, {"bob", "SKCM"}, {"ann", "COAD"}} {
			response, err := apiClient.Submit(client.WithUser(t.Context(), request[0]), client.Query{Profile: client.Profile{CancerType: request[1]}})
			problem, isProblem := errors.AsType[*client.Problem](err)
			if areLimited = append(areLimited, isProblem && problem.Status == http.StatusTooManyRequests); !areLimited[len(areLimited)-1] {
				require.NoError(t, err)
				if endpoint := require.Value(response.DecodeAnswer()).Profile.Endpoint; endpoint != "alive_12m" {
					t.Errorf("the answer has the endpoint %q, expected alive_12m", endpoint)
				}
			}
		}
		if coordinators := require.Value(apiClient.GetStatus(t.Context())).Coordinators; !slices.Equal(areLimited, expected) || len(coordinators) != 3 {
			t.Errorf("%s: got limited = %v and %d coordinators, expected %v and 3", flags, areLimited, len(coordinators), expected)
		}
	}

	// The revert adds a coordinator, to which the entries and the sites connect.
	s.WriteFile("cluster/network.toml", string(original))
	apiClient := require.Value(client.New(client.Options{URLs: []string{url}, Token: cluster.Tokens.Clinician}))
	if !harness.PollUntil(func() bool {
		coordinators := require.Value(apiClient.GetStatus(t.Context())).Coordinators
		return len(coordinators) == 4 && !slices.ContainsFunc(coordinators, func(node client.NodeStatus) bool { return !node.Reachable }) &&
			len(s.SubmitQuery("--biomarker TP53").Missing) == 0
	}) {
		t.Error("the added coordinator or a site is not connected")
	}
}
