package operations

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

var previousExecutable = flag.String("previous-executable", "", "absolute path of the previous release's binary, for TestPreviousReleaseUpgradesAndGoesBack")

const (
	secondCoordinator = "north-c1"
	// With this many sites, the others meet the site coverage while one restarts.
	upgradeSiteCount = 8
)

// upgradeNetwork is an enrolled network with a second coordinator, so that it answers while any one node restarts.
type upgradeNetwork struct {
	*enrolledNetwork
	apiURLs []string
	// The HTTP status that each token must get, and the number of withdrawn patients.
	tokenStatuses  map[string]int
	withdrawnCount int
}

func startUpgradeNetwork(s *harness.Shell) *upgradeNetwork {
	n := &upgradeNetwork{enrolledNetwork: startEnrolledNetwork(s, func(_, commandLine string) *harness.Daemon { return s.Start(commandLine) })}
	n.apiURLs, n.tokenStatuses = []string{n.apiURL, n.addCoordinator(secondCoordinator)}, map[string]int{}
	n.enrolNode(secondCoordinator)
	n.startNodes(secondCoordinator)
	s.Run(fmt.Sprintf("synth --out more --sites %d --regions 1 --max-cases 3000 --seed 2", upgradeSiteCount))
	for index := len(n.sites) + 1; index <= upgradeSiteCount; index++ {
		name := fmt.Sprintf("r01-s%03d", index)
		cases := string(require.Value(os.ReadFile(s.GetPath("more/r01/" + name + ".csv"))))
		if name == withdrawingSite {
			cases += formatSentinelRows()
		}
		s.WriteFile("cases/r01/"+name+".csv", cases)
		n.startSite(name)
		n.runOnNode(name, "enable")
		n.sites = append(n.sites, name)
	}
	n.waitForAllNodes()
	s.WriteFile("auditor.token", s.Run("token issue --dir authority --hospital st-mary --subject auditor --role auditor"))
	n.runOnNode(n.sites[0], "floor 4")
	n.runOnNode(n.sites[1], "budget --limit 5000")
	n.runOnNode(n.sites[2], "deny st-mary/denied")
	return n
}

func (n *upgradeNetwork) waitForAllNodes() {
	n.T.Helper()
	for _, url := range n.apiURLs {
		n.WaitForOutput("status --token-file api.token --url "+url, fmt.Sprintf("3 of 3 store nodes, 2 of 2 coordinators, %d of %[1]d sites", upgradeSiteCount))
	}
}

// listUpgradeOrder returns the order of docs/upgrades.md.
func (n *upgradeNetwork) listUpgradeOrder() []string {
	return slices.Concat([]string{"authority"}, n.stores, []string{enrolledCoordinator, secondCoordinator}, n.sites)
}

func (n *upgradeNetwork) isReady(name string) bool {
	if name == "authority" {
		return strings.Contains(n.daemons[name].ReadLog(), "serving")
	}
	return node.ProbeReadiness(n.T.Context(), http.DefaultClient, "http://"+n.adminAddresses[name]) == nil
}

// restartNodes restarts each of names in turn with executable, which later commands use too.
func (n *upgradeNetwork) restartNodes(executable string, names []string) {
	n.Executable = executable
	for _, name := range names {
		n.stopNodes(name)
		n.daemons[name] = n.Start(strings.Join(n.daemons[name].Args[1:], " "))
		if !harness.PollUntil(func() bool { return n.isReady(name) }) {
			n.T.Fatalf("%s is not ready after its restart with %s", name, executable)
		}
	}
	n.waitForAllNodes()
}

// repeatHospitalSteps follows the changelog. The exports still have the withdrawn patients.
func (n *upgradeNetwork) repeatHospitalSteps() {
	for _, name := range n.sites {
		n.runOnNode(name, "import cases/r01/"+name+".csv")
		n.runOnNode(name, "backup "+name+".backup")
	}
}

// TestPreviousReleaseUpgradesAndGoesBack follows docs/upgrades.md and the changelog under load.
// Each release withdraws patients and changes tokens, which the other one must keep.
func TestPreviousReleaseUpgradesAndGoesBack(t *testing.T) {
	if *previousExecutable == "" {
		t.Skip("give -previous-executable to run this test")
	}
	s := harness.NewShell(t)
	s.Executable = *previousExecutable
	n := startUpgradeNetwork(s)
	n.consult() // pays for the packets of the load's consultations
	state := n.changeState("created")
	load := n.startLoad()
	requireStage := func(stage string) {
		t.Helper()
		n.requireState(stage, state, answer.MethodVersion)
		t.Logf("%s: %d answers and their packets read identically", stage, load.requireSavedAnswers())
	}
	reverseOrder := n.listUpgradeOrder()
	slices.Reverse(reverseOrder)

	n.restartNodes(*harness.Executable, n.listUpgradeOrder())
	requireStage("after the upgrade")
	n.repeatHospitalSteps()
	requireStage("after the imports")
	state = n.changeState("upgraded")

	n.restartNodes(*previousExecutable, reverseOrder)
	requireStage("after the downgrade")
	state = n.changeState("downgraded")

	n.restartNodes(*harness.Executable, n.listUpgradeOrder())
	requireStage("after the second upgrade")
	n.repeatHospitalSteps()
	requireStage("after the second imports")

	load.stop()
	// A consultation with strata pays for further packets, which would hide a second charge for the earlier ones.
	load.start(false)
	if output := s.Run("network raise-version --dir authority"); !strings.Contains(output, fmt.Sprint("version is ", transport.NewestVersion)) {
		t.Fatalf("raise-version printed: %s", output)
	}
	requireStage("after raise-version")
	load.stop()
	lacksStrata := func(result *client.Answer) bool { return !result.HasStrata() }
	if !harness.PollUntil(func() bool { return !slices.ContainsFunc(n.consult(), lacksStrata) }) {
		t.Fatal("a coordinator gives no consultation with strata after raise-version")
	}
	state, _ = n.readState()

	n.stopNodes(withdrawingSite)
	s.Executable = *previousExecutable
	s.RequireFailure(n.formatNodeCommand(withdrawingSite, "run"), fmt.Sprint("network_version is ", transport.NewestVersion))
	n.Executable = *harness.Executable
	n.startNodes(withdrawingSite)
	n.restartNodes(*harness.Executable, n.listUpgradeOrder())
	requireStage("after a further restart")
}
