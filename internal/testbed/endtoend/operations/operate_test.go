package operations

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"

	"tolvera.example/oncopool/internal/platform/proxy/proxytest"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/require"
)

// TestOperatorSetsUpANetwork follows docs/operations.md.
func TestOperatorSetsUpANetwork(t *testing.T) {
	s := harness.NewShell(t)
	ports, release, err := localcluster.ReservePorts(8)
	require.NoError(t, err)
	t.Cleanup(release)
	takeAddress := func() string {
		address := net.JoinHostPort("127.0.0.1", fmt.Sprint(ports[0]))
		ports = ports[1:]
		return address
	}
	enrol := func(name, flags string) {
		s.Run(fmt.Sprintf("enrol --token-file %s.token --dir %[1]s --admin-address 127.0.0.1:0 %s", name, flags))
	}
	stores, coordinators := []string{"store-0", "store-1", "store-2"}, []string{"north-c0", "north-c1"}
	connection := " --token-file api.token --ca-file authority/ca.pem"

	s.Run("network init pool --dir authority --authority " + takeAddress())
	for _, name := range stores {
		s.WriteFile(name+".token", s.Run("network add-store "+name+" --dir authority --region north --address "+takeAddress()))
	}
	for _, name := range coordinators {
		apiURL := "https://" + takeAddress()
		connection += " --url " + apiURL
		s.WriteFile(name+".token", s.Run("network add-coordinator "+name+" --dir authority --region north --api-url "+apiURL+" --address "+takeAddress()))
	}
	daemons := []*harness.Daemon{s.StartAuthority("")}
	// Stopping the sites first lets them return their budget blocks to the store.
	stopDaemons := func() {
		for _, running := range slices.Backward(daemons) {
			running.Stop(syscall.SIGTERM)
		}
	}
	defer stopDaemons()
	startNode := func(role, name string) { daemons = append(daemons, s.Start(role+" run --config "+name+"/node.toml")) }
	for _, name := range stores {
		enrol(name, "")
		s.Run("store init --config " + name + "/node.toml")
		startNode("store", name)
	}
	for _, name := range coordinators {
		enrol(name, "")
		startNode("coordinator", name)
	}
	s.WriteFile("api.token", s.Run("token issue --dir authority --hospital st-mary --subject board --unlimited"))
	s.WaitForOutput("status"+connection, "3 of 3 store nodes, 2 of 2 coordinators")

	s.Run("synth --out cases --sites 3 --regions 1 --max-cases 2000")
	proxy := proxytest.Start(t)
	sites := []string{"r01-s001", "r01-s002", "r01-s003"}
	for _, name := range sites {
		s.WriteFile(name+".token", s.Run("network add-site "+name+" --dir authority --region north"))
		s.Run(fmt.Sprintf("site join cases/r01/%s.csv --token-file %[1]s.token --dir %[1]s --admin-address 127.0.0.1:0 --proxy %s", name, proxy.URL))
		configFlag := " --config " + name + "/node.toml"
		if catalog := string(require.Value(os.ReadFile(s.GetPath(name + "/catalog.txt")))); catalog != s.Run("site catalog"+configFlag) {
			t.Errorf("catalog.txt differs from the output of `site catalog`:\n%.200s", catalog)
		}
		startNode("site", name)
		s.WaitForOutput("site status"+configFlag, "site enable")
	}
	s.RequireFailure("enrol --token-file r01-s001.token --dir second", "already used")
	requireSites := func(expectedIncluded, expectedMissing []string) {
		t.Helper()
		answer := s.RunQuery("query --biomarker TP53" + connection)
		included, missing := s.SplitSites(answer, expectedMissing)
		if !slices.Equal(included, expectedIncluded) || !slices.Equal(missing, expectedMissing) || len(answer.Abstained)+len(answer.Refused) > 0 {
			t.Fatalf("included %v and missing %v; expected %v and %v in %+v", included, missing, expectedIncluded, expectedMissing, answer)
		}
	}
	for index, name := range sites {
		s.Run("site enable --config " + name + "/node.toml")
		s.WaitForOutput("status"+connection, fmt.Sprintf("%d of %[1]d sites", index+1))
		if index > 0 {
			requireSites(sites[:index+1], nil)
		}
	}

	require.NoError(t, os.CopyFS(s.GetPath("copied-authority"), os.DirFS(s.GetPath("authority"))))
	s.Run("token list --dir copied-authority")
	s.Run("network revoke operator --dir authority")
	s.Run("network revoke r01-s003 --dir authority")
	s.Run("network revoke north-c1 --dir authority")
	s.WaitForOutput("status"+connection, "1 of 2 coordinators, 2 of 3 sites")
	s.RequireFailure("site test-connection --config r01-s003/node.toml", "revoked")
	requireSites(sites[:2], sites[2:])
	s.WaitForOutput("token list --timeout 1s --dir copied-authority", "not connected")
	s.Run("network remove r01-s003 --dir authority")
	requireSites(sites[:2], nil)

	// The narrow profile has small packets, which cost budget.
	narrowQuery := "query --json --cancer-type LUAD --biomarker TP53 --stage IV --line 1" + connection
	savedAnswer := s.Run(narrowQuery + " --query-id before-replacement")
	readBudgets := func() (lines []string) {
		for _, name := range sites[:2] {
			lines = append(lines, regexp.MustCompile(`[1-9]\d* of \d+ points spent`).FindAllString(s.Run("site status --config "+name+"/node.toml"), 1)...)
		}
		return lines
	}
	s.RunQuery(narrowQuery) // Every site has then paid for its packet.
	expectedBudgets := readBudgets()
	stopDaemons()
	require.NoError(t, os.Remove(s.GetPath("authority/root.pem")))
	require.NoError(t, os.CopyFS(s.GetPath("old-authority"), os.DirFS(s.GetPath("authority"))))
	s.Run("network replace-root . --dir authority")
	daemons = append(daemons, s.StartAuthority(""))
	replaceCredentials := func(role string, names []string) {
		for _, name := range names {
			s.RequireFailure("enrol --token-file "+name+".token --dir "+name, "the token has another root")
			for _, path := range require.Value(filepath.Glob(s.GetPath(name + "/credentials/*.pem"))) {
				require.NoError(t, os.Remove(path))
			}
			enrol(name, "")
			startNode(role, name)
		}
	}
	replaceCredentials("store", stores)
	replaceCredentials("coordinator", coordinators[:1])
	replaceCredentials("site", sites[:2])
	s.WaitForOutput("status"+connection, "3 of 3 store nodes, 1 of 2 coordinators, 2 of 2 sites")
	if answer := s.Run("get --json before-replacement" + connection); answer != savedAnswer {
		t.Errorf("answer under the new root = %s; expected %s", answer, savedAnswer)
	}
	requireSites(sites[:2], nil)
	s.RunQuery(narrowQuery)
	if budgets := readBudgets(); len(budgets) == 0 || !slices.Equal(budgets, expectedBudgets) {
		t.Errorf("budgets under the new root = %q; expected %q, and not none", budgets, expectedBudgets)
	}
	s.Run("token list --dir authority")
	s.RequireFailure("token list --timeout 1s --dir old-authority", "not connected")
}
