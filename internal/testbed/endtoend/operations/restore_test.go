package operations

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

const laterSite = "r01-s004"

func startPlainNetwork(t *testing.T) *enrolledNetwork {
	s := harness.NewShell(t)
	return startEnrolledNetwork(s, func(_, commandLine string) *harness.Daemon { return s.Start(commandLine) })
}

func (n *enrolledNetwork) backUpStore() {
	time.Sleep(time.Second) // A backup can lack its last half second.
	for _, name := range n.stores {
		n.runOnNode(name, "backup "+name+".backup")
	}
}

// restoreStore follows "Restore the whole store" in docs/recovery.md, and runs subcommand on each emptied node.
func (n *enrolledNetwork) restoreStore(getSubcommand func(name string) string) {
	n.stopNodes(enrolledCoordinator)
	n.stopNodes(n.stores...)
	for _, name := range n.stores {
		require.NoError(n.T, os.RemoveAll(n.GetPath(name+"/data")))
		n.runOnNode(name, getSubcommand(name))
	}
	n.startNodes(append(slices.Clone(n.stores), enrolledCoordinator)...)
	n.WaitForOutput("status"+n.connectionFlags, "token") // The coordinator runs, and refuses the token.
	n.Run("token resume --dir authority")
	n.issueToken()
}

func getRestoreSubcommand(name string) string { return "restore " + name + ".backup" }

func (n *enrolledNetwork) readSiteStatuses() []client.SiteStatus {
	n.T.Helper()
	n.waitForStatus("store nodes")
	return require.Value(n.getStatus()).Sites
}

func (n *enrolledNetwork) getStatus() (*client.NetworkStatus, error) {
	token := strings.TrimSpace(string(require.Value(os.ReadFile(n.GetPath("api.token")))))
	apiClient := require.Value(client.New(client.Options{URLs: []string{n.apiURL}, Token: token}))
	defer apiClient.CloseIdleConnections()
	return apiClient.GetStatus(n.T.Context())
}

// requireRoster fails unless a new answer hears heardCount sites, and lists exactly the sites expectedUnheard as missing or refused.
func (n *enrolledNetwork) requireRoster(heardCount int, expectedUnheard ...string) client.Answer {
	n.T.Helper()
	// A site that has not attached since the restore gets no query.
	isAwaited := func(site client.SiteStatus) bool { return !site.Online && !slices.Contains(expectedUnheard, site.Name) }
	if !harness.PollUntil(func() bool { return !slices.ContainsFunc(n.readSiteStatuses(), isAwaited) }) {
		n.T.Fatalf("sites other than %v are offline: %+v", expectedUnheard, n.readSiteStatuses())
	}
	answer := n.RunQuery("query --biomarker TP53" + n.connectionFlags)
	senders, unheard := n.SplitSites(answer, expectedUnheard)
	for _, site := range answer.Refused {
		unheard = append(unheard, site.Site)
	}
	if slices.Sort(unheard); len(senders)+len(answer.Abstained) != heardCount || !slices.Equal(unheard, expectedUnheard) {
		n.T.Fatalf("the answer includes %v and lacks %v, expected %d heard sites and %v", answer.Included, unheard, heardCount, expectedUnheard)
	}
	return answer
}

func TestRestoreKeepsSitesThatJoinedOrReturned(t *testing.T) {
	n := startPlainNetwork(t)
	offline, paused := n.sites[0], n.sites[1]
	n.runOnNode(offline, "leave")
	n.runOnNode(paused, "leave")
	n.backUpStore()
	n.startSite(laterSite)
	for _, name := range []string{offline, paused, laterSite} {
		n.runOnNode(name, "enable")
	}
	n.runOnNode(paused, "pause")
	n.stopNodes(offline, laterSite)
	n.Run("network revoke " + laterSite + " --dir authority")
	n.restoreStore(getRestoreSubcommand)
	if !harness.PollUntil(func() bool {
		return slices.ContainsFunc(n.readSiteStatuses(), func(site client.SiteStatus) bool { return site.Name == paused && site.Online && site.Paused })
	}) {
		t.Fatalf("`status` does not list %s as online and paused: %+v", paused, n.readSiteStatuses())
	}
	// No reply can give the site coverage, so the closing rule may omit the refusal.
	answer := n.requireRoster(1, offline, paused, laterSite)
	isRefusalOmitted := slices.ContainsFunc(answer.Missing, func(site client.UnheardSite) bool { return site.Site == paused && harness.IsOmitted(answer, site) })
	if isRefused := len(answer.Refused) == 1 && answer.Refused[0].Site == paused; !isRefused && !isRefusalOmitted {
		t.Errorf("the answer has the refusals %v, expected that of %s", answer.Refused, paused)
	}
	if isRefusalOmitted && !harness.PollUntil(func() bool { return len(n.requireRoster(1, offline, paused, laterSite).Refused) == 1 }) {
		t.Errorf("no later answer has the refusal of %s either", paused)
	}
}

func TestResumeAddsNoSiteThatIsOffTheRoster(t *testing.T) {
	n := startPlainNetwork(t)
	n.startSite(laterSite)
	n.addNode("site", "mistyped", "")
	n.Run("network revoke mistyped --dir authority")
	n.RequireFailure("token resume --dir authority", "not suspended")
	n.requireRoster(3)

	n.backUpStore()
	n.runOnNode(n.sites[0], "leave")
	n.Run("network remove " + n.sites[1] + " --dir authority")
	n.restoreStore(getRestoreSubcommand)
	n.requireRoster(1)
}

func TestRestoreKeepsBlocks(t *testing.T) {
	n := startPlainNetwork(t)
	n.backUpStore()
	for _, subcommand := range []string{"block north/former --allow-unknown", "block north/returned --allow-unknown", "unblock north/Returned"} {
		n.Run("token " + subcommand + " --dir authority")
	}
	n.restoreStore(getRestoreSubcommand)
	if listing := n.Run("token list --dir authority"); !strings.Contains(listing, "Blocked: north/former") || strings.Contains(listing, "returned") {
		t.Errorf("`token list` printed:\n%s\nexpected only north/former to be blocked", listing)
	}
}

func TestRestoreKeepsTheDefinition(t *testing.T) {
	n := startPlainNetwork(t)
	n.waitForStatus("is active")
	n.backUpStore()
	n.WriteFile("therapies.txt", "platinum\ntaxane\n")
	activeLine := regexp.MustCompile(`Definition \w+ is active`).FindString(n.Run("network define --therapies therapies.txt --dir authority"))
	n.stopNodes(n.sites[0])
	n.restoreStore(getRestoreSubcommand)
	n.requireRoster(2, n.sites[0])
	if output, _ := n.Try("status" + n.connectionFlags); activeLine == "" || !strings.Contains(output, activeLine) {
		t.Errorf("`status` lacks %q:\n%s", activeLine, output)
	}
}

func TestInitOnNewHostsSuspendsAccess(t *testing.T) {
	n := startPlainNetwork(t)
	n.waitForStatus("is active")
	n.restoreStore(func(name string) string {
		require.NoError(t, os.RemoveAll(n.GetPath(name)))
		n.WriteFile(name+".token", n.Run("network invite "+name+" --dir authority"))
		n.enrolNode(name)
		return "init"
	})
	n.requireRoster(3)
	n.waitForStatus("is active")
}
