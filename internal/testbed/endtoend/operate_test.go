package endtoend

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tolvera.example/oncopool/internal/platform/proxy/proxytest"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (s *shell) startAuthority(listenAddress string) *daemon {
	s.t.Helper()
	authority := s.start("network serve --dir authority --listen=" + listenAddress)
	if !pollUntil(func() bool { return strings.Contains(authority.readLog(), "serving") }) {
		s.t.Fatal("the authority did not start")
	}
	return authority
}

// TestOperatorSetsUpANetwork follows docs/operations.md.
func TestOperatorSetsUpANetwork(t *testing.T) {
	s := newShell(t)
	ports, release, err := localcluster.ReservePorts(8)
	require.NoError(t, err)
	t.Cleanup(release)
	takeAddress := func() string {
		address := net.JoinHostPort("127.0.0.1", fmt.Sprint(ports[0]))
		ports = ports[1:]
		return address
	}
	enrol := func(name, flags string) {
		s.run(fmt.Sprintf("enrol --token-file %s.token --dir %[1]s --admin-address 127.0.0.1:0 %s", name, flags))
	}
	stores, coordinators := []string{"store-0", "store-1", "store-2"}, []string{"north-c0", "north-c1"}
	connection := " --token-file api.token --ca-file authority/ca.pem"

	s.run("network init pool --dir authority --authority " + takeAddress())
	for _, name := range stores {
		s.writeFile(name+".token", s.run("network add-store "+name+" --dir authority --region north --address "+takeAddress()))
	}
	for _, name := range coordinators {
		apiURL := "https://" + takeAddress()
		connection += " --url " + apiURL
		s.writeFile(name+".token", s.run("network add-coordinator "+name+" --dir authority --region north --api-url "+apiURL+" --address "+takeAddress()))
	}
	daemons := []*daemon{s.startAuthority("")}
	// Stopping the sites first lets them return their budget blocks to the store.
	stopDaemons := func() {
		for _, running := range slices.Backward(daemons) {
			running.stop(syscall.SIGTERM)
		}
	}
	defer stopDaemons()
	startNode := func(role, name string) { daemons = append(daemons, s.start(role+" run --config "+name+"/node.toml")) }
	for _, name := range stores {
		enrol(name, "")
		s.run("store init --config " + name + "/node.toml")
		startNode("store", name)
	}
	for _, name := range coordinators {
		enrol(name, "")
		startNode("coordinator", name)
	}
	s.writeFile("api.token", s.run("token issue --dir authority --hospital st-mary --subject board --unlimited"))
	s.waitForOutput("status"+connection, "3 of 3 store nodes, 2 of 2 coordinators")

	s.run("synth --out cases --sites 3 --regions 1 --max-cases 2000")
	proxy := proxytest.Start(t)
	sites := []string{"r01-s001", "r01-s002", "r01-s003"}
	for _, name := range sites {
		s.writeFile(name+".token", s.run("network add-site "+name+" --dir authority --region north"))
		s.run(fmt.Sprintf("site join cases/r01/%s.csv --token-file %[1]s.token --dir %[1]s --admin-address 127.0.0.1:0 --proxy %s", name, proxy.URL))
		configFlag := " --config " + name + "/node.toml"
		if catalog := string(require.Value(os.ReadFile(s.getPath(name + "/catalog.txt")))); catalog != s.run("site catalog"+configFlag) {
			t.Errorf("catalog.txt differs from the output of `site catalog`:\n%.200s", catalog)
		}
		startNode("site", name)
		s.waitForOutput("site status"+configFlag, "site enable")
	}
	s.requireFailure("enrol --token-file r01-s001.token --dir second", "already used")
	requireSites := func(expectedIncluded, expectedMissing []string) {
		t.Helper()
		answer := s.runQuery("query --biomarker TP53" + connection)
		included, missing := s.splitSites(answer, expectedMissing)
		if !slices.Equal(included, expectedIncluded) || !slices.Equal(missing, expectedMissing) || len(answer.Abstained)+len(answer.Refused) > 0 {
			t.Fatalf("included %v and missing %v; expected %v and %v in %+v", included, missing, expectedIncluded, expectedMissing, answer)
		}
	}
	for index, name := range sites {
		s.run("site enable --config " + name + "/node.toml")
		s.waitForOutput("status"+connection, fmt.Sprintf("%d of %[1]d sites", index+1))
		if index > 0 {
			requireSites(sites[:index+1], nil)
		}
	}

	require.NoError(t, os.CopyFS(s.getPath("copied-authority"), os.DirFS(s.getPath("authority"))))
	s.run("token list --dir copied-authority")
	s.run("network revoke operator --dir authority")
	s.run("network revoke r01-s003 --dir authority")
	s.run("network revoke north-c1 --dir authority")
	s.waitForOutput("status"+connection, "1 of 2 coordinators, 2 of 3 sites")
	s.requireFailure("site test-connection --config r01-s003/node.toml", "revoked")
	requireSites(sites[:2], sites[2:])
	s.waitForOutput("token list --timeout 1s --dir copied-authority", "not connected")
	s.run("network remove r01-s003 --dir authority")
	requireSites(sites[:2], nil)

	// The narrow profile has small packets, which cost budget.
	narrowQuery := "query --json --cancer-type LUAD --biomarker TP53 --stage IV --line 1" + connection
	savedAnswer := s.run(narrowQuery + " --query-id before-replacement")
	readBudgets := func() (lines []string) {
		for _, name := range sites[:2] {
			lines = append(lines, regexp.MustCompile(`[1-9]\d* of \d+ points spent`).FindAllString(s.run("site status --config "+name+"/node.toml"), 1)...)
		}
		return lines
	}
	s.runQuery(narrowQuery) // Every site has then paid for its packet.
	expectedBudgets := readBudgets()
	stopDaemons()
	require.NoError(t, os.Remove(s.getPath("authority/root.pem")))
	require.NoError(t, os.CopyFS(s.getPath("old-authority"), os.DirFS(s.getPath("authority"))))
	s.run("network replace-root . --dir authority")
	daemons = append(daemons, s.startAuthority(""))
	replaceCredentials := func(role string, names []string) {
		for _, name := range names {
			s.requireFailure("enrol --token-file "+name+".token --dir "+name, "the token has another root")
			for _, path := range require.Value(filepath.Glob(s.getPath(name + "/credentials/*.pem"))) {
				require.NoError(t, os.Remove(path))
			}
			enrol(name, "")
			startNode(role, name)
		}
	}
	replaceCredentials("store", stores)
	replaceCredentials("coordinator", coordinators[:1])
	replaceCredentials("site", sites[:2])
	s.waitForOutput("status"+connection, "3 of 3 store nodes, 1 of 2 coordinators, 2 of 2 sites")
	if answer := s.run("get --json before-replacement" + connection); answer != savedAnswer {
		t.Errorf("answer under the new root = %s; expected %s", answer, savedAnswer)
	}
	requireSites(sites[:2], nil)
	s.runQuery(narrowQuery)
	if budgets := readBudgets(); len(budgets) == 0 || !slices.Equal(budgets, expectedBudgets) {
		t.Errorf("budgets under the new root = %q; expected %q, and not none", budgets, expectedBudgets)
	}
	s.run("token list --dir authority")
	s.requireFailure("token list --timeout 1s --dir old-authority", "not connected")
}
