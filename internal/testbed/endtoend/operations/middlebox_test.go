package operations

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/localcluster"
	"tolvera.example/oncopool/internal/testbed/require"
)

// squidConfig has the access rules of Debian's default, with the test's ports in place of 443.
const squidConfig = `http_port %s
acl SSL_ports port %s
http_access deny !CONNECT
http_access deny !SSL_ports
http_access allow localhost
http_access deny all
visible_hostname localhost
pid_filename none
access_log none
cache_log /dev/null
pinger_enable off
shutdown_lifetime 0 seconds
`

const nginxConfig = `daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off; client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
  include nginx.conf;
}`

// TestRollingRestartBehindMiddleboxes has the sites behind Squid, and clients without retries behind the
// load balancers of deploy/load-balancer. Each coordinator has one port, as in docs/operations.md.
func TestRollingRestartBehindMiddleboxes(t *testing.T) {
	requirePrograms(t, "squid", "haproxy", "nginx")
	s := harness.NewShell(t)
	names := strings.Fields("authority north-c0 north-c1 store-0 store-1 store-2 squid haproxy nginx")
	ports, release, err := localcluster.ReservePorts(len(names))
	require.NoError(t, err)
	t.Cleanup(release)
	addresses := map[string]string{}
	for index, name := range names {
		addresses[name] = fmt.Sprint("127.0.0.1:", ports[index])
	}
	s.WriteFile("squid.conf", fmt.Sprintf(squidConfig, addresses["squid"], fmt.Sprint(ports[0], ports[1], ports[2])))
	s.StartProgram(exec.Command("squid", "-N", "-d1", "-n", fmt.Sprint("test", ports[0]), "-f", s.GetPath("squid.conf")))
	coordinators := startProxiedNetwork(s, addresses)
	startLoadBalancers(s, addresses, require.Value(pki.LoadCredentials(s.GetPath("north-c0/credentials"))).KeyPair())

	httpClient := &http.Client{Timeout: 8 * time.Second, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: require.Value(pki.LoadPool(s.GetPath("authority/ca.pem"))), ServerName: "localhost"}, ForceAttemptHTTP2: true,
	}}
	defer httpClient.CloseIdleConnections()
	waitUntilReady := func(name string) {
		require.WaitUntil(t, time.Minute, name+" is ready", func() bool { return node.ProbeReadiness(t.Context(), httpClient, "https://"+addresses[name]) == nil })
	}
	var isStopped atomic.Bool
	answerCounts := map[string]*atomic.Int64{"haproxy": {}, "nginx": {}}
	var clients sync.WaitGroup
	defer clients.Wait()
	defer isStopped.Store(true)
	for _, balancer := range []string{"haproxy", "nginx", "haproxy", "nginx"} {
		waitUntilReady(balancer)
		clients.Go(func() {
			for ; !isStopped.Load(); time.Sleep(10 * time.Millisecond) {
				if err := submitOnce(httpClient, addresses[balancer], s.GetPath("api.token")); err != nil {
					t.Errorf("query through %s: %v", balancer, err)
				}
				answerCounts[balancer].Add(1)
			}
		})
	}
	waitForCount := func(count int64) {
		expectedCounts := map[string]int64{}
		for balancer, answerCount := range answerCounts {
			expectedCounts[balancer] = answerCount.Load() + count
		}
		for balancer, expectedCount := range expectedCounts {
			require.WaitUntil(t, time.Minute, "queries through "+balancer+" are answered", func() bool { return answerCounts[balancer].Load() >= expectedCount })
		}
	}
	waitForLoad := func() { waitForCount(20) }
	waitForLoad()
	for name, coordinator := range coordinators {
		waitUntilReady(name)
		require.NoError(t, coordinator.Process.Signal(syscall.SIGTERM))
		require.WaitUntil(t, time.Minute, name+" fails /readyz while it listens", func() bool {
			err := node.ProbeReadiness(t.Context(), httpClient, "https://"+addresses[name])
			return err != nil && strings.HasPrefix(err.Error(), "not ready")
		})
		<-coordinator.Exited
		waitForLoad()
		coordinators[name] = s.Start("coordinator run --config " + name + "/node.toml")
		waitUntilReady(name)
	}
	waitForLoad()
	// The clients' timeout is below the 10 s for which a silent connection stays open.
	require.NoError(t, coordinators["north-c0"].Process.Signal(syscall.SIGSTOP))
	defer func() { _ = coordinators["north-c0"].Process.Signal(syscall.SIGCONT) }()
	waitForCount(8)
	// The requests in flight must finish before SIGCONT, which would complete them without a retry.
	isStopped.Store(true)
	clients.Wait()
	t.Logf("%d queries through haproxy, %d through nginx", answerCounts["haproxy"].Load(), answerCounts["nginx"].Load())
}

// submitOnce returns an error unless the answer has the required coverage.
func submitOnce(httpClient *http.Client, address, tokenFile string) error {
	request := require.Value(http.NewRequest(http.MethodPost, "https://"+address+"/v1/queries", strings.NewReader(`{"profile": {"biomarkers": [{"gene": "TP53"}]}}`)))
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(require.Value(os.ReadFile(tokenFile)))))
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer client.Answer
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK || json.Unmarshal(body, &answer) != nil || len(answer.Included) != 3 {
		return fmt.Errorf("status %d, expected 200 with 3 included sites: %s", response.StatusCode, body)
	}
	return nil
}

// startProxiedNetwork returns the coordinators by name.
func startProxiedNetwork(s *harness.Shell, addresses map[string]string) map[string]*harness.Daemon {
	coordinators := map[string]*harness.Daemon{"north-c0": nil, "north-c1": nil}
	getAPIURL := func(name string) string {
		return "https://" + strings.Replace(addresses[name], "127.0.0.1", "localhost", 1)
	}
	addNode := func(role, name, flags string) {
		s.WriteFile(name+".token", s.Run(fmt.Sprintf("network add-%s %s --dir authority --region north %s", role, name, flags)))
	}
	enrolNode := func(name, flags string) (configFlag string) {
		s.WaitForOutput(fmt.Sprintf("enrol --token-file %s.token --dir %[1]s --admin-address 127.0.0.1:0 %s", name, flags), "Enrolled")
		return " --config " + name + "/node.toml"
	}
	s.Run("network init pool --dir authority --authority " + addresses["authority"])
	stores := []string{"store-0", "store-1", "store-2"}
	for _, name := range stores {
		addNode("store", name, "--address "+addresses[name])
	}
	for name := range coordinators {
		addNode("coordinator", name, "--address "+addresses[name]+" --api-url "+getAPIURL(name))
	}
	s.StartAuthority("")
	for _, name := range stores {
		configFlag := enrolNode(name, "")
		s.Run("store init" + configFlag)
		s.Start("store run" + configFlag)
	}
	for name := range coordinators {
		coordinators[name] = s.Start("coordinator run" + enrolNode(name, ""))
	}
	s.WriteFile("api.token", s.Run("token issue --dir authority --hospital st-mary --subject board --unlimited"))
	s.Run("synth --out cases --sites 3 --regions 1 --max-cases 2000")
	for _, name := range []string{"r01-s001", "r01-s002", "r01-s003"} {
		addNode("site", name, "")
		configFlag := enrolNode(name, "--proxy http://"+addresses["squid"])
		s.Run("site import cases/r01/" + name + ".csv" + configFlag)
		s.Start("site run" + configFlag)
		s.WaitForOutput("site status"+configFlag, "site enable")
		s.Run("site enable" + configFlag)
	}
	for name := range coordinators {
		s.WaitForOutput("status --token-file api.token --ca-file authority/ca.pem --url "+getAPIURL(name), "2 of 2 coordinators, 3 of 3 sites")
	}
	return coordinators
}

// startLoadBalancers changes only the addresses, host names and files of the shipped settings.
func requirePrograms(t *testing.T, programs ...string) {
	t.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin")
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not on PATH; install Debian's squid, haproxy and nginx-light", program)
		}
	}
}

func startLoadBalancers(s *harness.Shell, addresses map[string]string, pair *tls.Certificate) {
	s.WriteFile("public.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}))+
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: require.Value(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))})))
	replacer := strings.NewReplacer(
		"north-c0.example.org:443", addresses["north-c0"], "north-c1.example.org:443", addresses["north-c1"],
		"north-c0.example.org", "localhost", "north-c1.example.org", "localhost",
		"bind :443", "bind "+addresses["haproxy"], "listen 443", "listen "+addresses["nginx"],
		"/etc/oncopool/ca.pem", s.GetPath("authority/ca.pem"), "/etc/oncopool", s.Directory,
	)
	for _, name := range []string{"haproxy.cfg", "nginx.conf"} {
		s.WriteFile(name, replacer.Replace(string(require.Value(os.ReadFile("../../../../deploy/load-balancer/"+name)))))
	}
	s.WriteFile("nginx-main.conf", nginxConfig)
	s.StartProgram(exec.Command("haproxy", "-db", "-n", "256", "-f", s.GetPath("haproxy.cfg")))
	s.StartProgram(exec.Command("nginx", "-e", "stderr", "-p", s.Directory, "-c", s.GetPath("nginx-main.conf")))
}
