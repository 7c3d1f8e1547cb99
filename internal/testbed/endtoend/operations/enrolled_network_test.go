package operations

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/require"
)

// enrolledNetwork is a network with an authority. Each node's directory has the node's name.
type enrolledNetwork struct {
	*harness.Shell
	stores, sites []string
	// connectionFlags select the API of the only coordinator.
	connectionFlags, apiURL string
	startRole               func(role, commandLine string) *harness.Daemon
	roles, adminAddresses   map[string]string
	daemons                 map[string]*harness.Daemon
	freePorts               []int
}

const enrolledCoordinator = "north-c0"

// startEnrolledNetwork runs 3 store nodes, a coordinator and 3 enabled sites through startRole. cases/r01 has a fourth site's export.
func startEnrolledNetwork(s *harness.Shell, startRole func(role, commandLine string) *harness.Daemon) *enrolledNetwork {
	ports, release, err := localcluster.ReservePorts(24)
	require.NoError(s.T, err)
	s.T.Cleanup(release)
	n := &enrolledNetwork{
		Shell: s, stores: []string{"store-0", "store-1", "store-2"}, sites: []string{"r01-s001", "r01-s002", "r01-s003"},
		startRole: startRole, roles: map[string]string{}, adminAddresses: map[string]string{}, daemons: map[string]*harness.Daemon{}, freePorts: ports,
	}
	authorityAddress := n.takeAddress()
	s.Run("network init pool --dir authority --authority " + authorityAddress)
	for _, name := range n.stores {
		n.addNode("store", name, "--address "+n.takeAddress())
	}
	n.apiURL = n.addCoordinator(enrolledCoordinator)
	n.connectionFlags = " --token-file api.token --url " + n.apiURL
	n.daemons["authority"] = startRole("authority", "network serve --dir authority --listen "+authorityAddress)
	for _, name := range n.stores {
		n.enrolNode(name)
		n.runOnNode(name, "init")
	}
	n.enrolNode(enrolledCoordinator)
	n.startNodes(append(slices.Clone(n.stores), enrolledCoordinator)...)
	n.issueToken()
	s.Run("synth --out cases --sites 4 --regions 1 --max-cases 2000")
	for _, name := range n.sites {
		n.startSite(name)
		n.runOnNode(name, "enable")
	}
	n.waitForStatus("3 of 3 store nodes, 1 of 1 coordinators, 3 of 3 sites")
	return n
}

func (n *enrolledNetwork) takeAddress() string {
	port := n.freePorts[0]
	n.freePorts = n.freePorts[1:]
	return fmt.Sprint("127.0.0.1:", port)
}

func (n *enrolledNetwork) addNode(role, name, flags string) {
	n.roles[name] = role
	n.WriteFile(name+".token", n.Run(fmt.Sprintf("network add-%s %s --dir authority --region north %s", role, name, flags)))
}

// addCoordinator returns the URL of the coordinator's API, which is plain HTTP on a loopback address.
func (n *enrolledNetwork) addCoordinator(name string) string {
	apiAddress := n.takeAddress()
	n.addNode("coordinator", name, "--api-url https://"+apiAddress+" --address "+n.takeAddress())
	return "http://" + apiAddress
}

func (n *enrolledNetwork) enrolNode(name string) {
	n.adminAddresses[name] = n.takeAddress()
	n.WaitForOutput(fmt.Sprintf("enrol --token-file %s.token --dir %[1]s --admin-address %s", name, n.adminAddresses[name]), "Enrolled")
	// The ports are reserved on this address only, and not on every interface.
	settings := string(require.Value(os.ReadFile(n.GetPath(name + "/node.toml"))))
	n.WriteFile(name+"/node.toml", strings.ReplaceAll(settings, "_address = ':", "_address = '127.0.0.1:"))
}

// startSite adds and starts a site, which is not enabled.
func (n *enrolledNetwork) startSite(name string) {
	n.addNode("site", name, "")
	n.enrolNode(name)
	n.runOnNode(name, "import cases/r01/"+name+".csv")
	n.startNodes(name)
	n.WaitForOutput(n.formatNodeCommand(name, "status"), "site enable")
}

func (n *enrolledNetwork) formatNodeCommand(name, subcommand string) string {
	return fmt.Sprintf("%s %s --config %s/node.toml", n.roles[name], subcommand, name)
}

func (n *enrolledNetwork) runOnNode(name, subcommand string) string {
	n.T.Helper()
	return n.Run(n.formatNodeCommand(name, subcommand))
}

func (n *enrolledNetwork) startNodes(names ...string) {
	for _, name := range names {
		n.daemons[name] = n.startRole(n.roles[name], n.formatNodeCommand(name, "run"))
	}
}

// stopNodes fails the test unless each of names was running, and exits with 0.
func (n *enrolledNetwork) stopNodes(names ...string) {
	n.T.Helper()
	for _, name := range names {
		if stopped := n.daemons[name]; stopped.Stop(syscall.SIGTERM) != 0 {
			n.T.Fatalf("%s ended with %v, expected exit status 0", name, stopped.ProcessState)
		}
	}
}

func (n *enrolledNetwork) issueToken() {
	n.WriteFile("api.token", n.Run("token issue --dir authority --hospital st-mary --subject board --unlimited"))
}

func (n *enrolledNetwork) waitForStatus(expected string) {
	n.T.Helper()
	n.WaitForOutput("status"+n.connectionFlags, expected)
}
