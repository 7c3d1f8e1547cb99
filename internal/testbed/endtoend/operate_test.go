package endtoend

import (
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/proxy/proxytest"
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
	s.startAuthority("")
	for _, name := range stores {
		enrol(name, "")
		s.run("store init --config " + name + "/node.toml")
		s.start("store run --config " + name + "/node.toml")
	}
	for _, name := range coordinators {
		enrol(name, "")
		s.start("coordinator run --config " + name + "/node.toml")
	}
	s.writeFile("api.token", s.run("token issue --dir authority --hospital st-mary --subject board --unlimited"))
	s.waitForOutput("status"+connection, "3 of 3 store nodes, 2 of 2 coordinators")

	s.run("synth --out cases --sites 3 --regions 1 --max-cases 2000")
	proxy := proxytest.Start(t)
	sites := []string{"r01-s001", "r01-s002", "r01-s003"}
	for _, name := range sites {
		s.writeFile(name+".token", s.run("network add-site "+name+" --dir authority --region north"))
		enrol(name, "--proxy "+proxy.URL)
		configFlag := " --config " + name + "/node.toml"
		s.run("site test-connection" + configFlag)
		s.run("site import cases/r01/" + name + ".csv" + configFlag)
		site := s.start("site run" + configFlag)
		// Stopping the sites first spares them the wait for a store that is gone.
		defer site.stop(syscall.SIGTERM)
		s.waitForOutput("site status"+configFlag, "site enable")
	}
	s.requireFailure("enrol --token-file r01-s001.token --dir second", "already used")
	requireSites := func(expectedIncluded, expectedMissing []string) {
		t.Helper()
		var answer client.Answer
		require.NoError(t, json.Unmarshal([]byte(s.run("query --json --biomarker TP53"+connection)), &answer))
		var included, missing []string
		for _, site := range answer.Included {
			included = append(included, site.Site)
		}
		for _, site := range answer.Missing {
			missing = append(missing, site.Site)
		}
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

	s.run("network revoke r01-s003 --dir authority")
	s.run("network revoke north-c1 --dir authority")
	s.waitForOutput("status"+connection, "1 of 2 coordinators, 2 of 3 sites")
	s.requireFailure("site test-connection --config r01-s003/node.toml", "revoked")
	requireSites(sites[:2], sites[2:])
	s.run("network remove r01-s003 --dir authority")
	requireSites(sites[:2], nil)
}
