package web

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/api"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/backend/backendtest"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/coordinator/web/wasm"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/browser"
	"tolvera.example/oncopool/internal/testbed/require"
)

// scenario describes the replies of the sites to a query.
type scenario struct {
	siteCount, regionCount int
	// offlineCount sites are missing and may hold cases, and refusedCount further sites refuse.
	offlineCount, refusedCount int
	// responders holds, per therapy, the responders among the 20 patients of each site.
	responders             []int32
	isLastTherapyAtOneSite bool
	namePrefix             string
	// hasStrata gives a consultation an answer of method 6. Otherwise it is a series of queries, as before network version 6.
	hasStrata bool
	// countCourses is nil, or returns the successes and the courses of a therapy at each site, in place of responders.
	countCourses func(role profile.Role, therapy string) (successCount, courseCount int32)
}

// newScenario returns sites at which egfr_inhibitor leads clearly.
func newScenario() scenario {
	return scenario{siteCount: 24, regionCount: 4, offlineCount: 1, responders: []int32{7, 5, 4, 3, 6, 15}}
}

func (s scenario) listSites(query backend.Query, therapyCount int) []evidence.SiteResult {
	packet := evidence.Packet{
		EvidenceVersion: 3, PatientCount: int32(20 * len(s.responders)), Responders: make([]int32, therapyCount), NonResponders: make([]int32, therapyCount),
	}
	for therapy, count := range s.responders {
		packet.Responders[therapy], packet.NonResponders[therapy] = count, 20-count
	}
	sites := make([]evidence.SiteResult, s.siteCount)
	for index := range sites {
		reply := evidence.Reply{State: evidence.Included, Packet: packet}
		switch {
		case index < s.offlineCount:
			reply = evidence.Reply{State: evidence.Missing, Reason: evidence.ReasonOffline}
		case index < s.offlineCount+s.refusedCount:
			reply = evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonBudgetExhausted}
		case index%5 == 0 || query.Profile.Line == profile.MaxLine: // no site has enough third-line patients
			reply = evidence.Reply{State: evidence.Abstained}
		case s.isLastTherapyAtOneSite && index < s.siteCount-1:
			last := len(s.responders) - 1
			reply.Packet.Responders, reply.Packet.NonResponders = slices.Clone(packet.Responders), slices.Clone(packet.NonResponders)
			reply.Packet.Responders[last], reply.Packet.NonResponders[last] = 0, 0
			reply.Packet.PatientCount -= 20
		}
		sites[index] = evidence.SiteResult{
			Name: fmt.Sprintf("%ssite-%03d", s.namePrefix, index), Region: fmt.Sprintf("%sr%02d", s.namePrefix, index%s.regionCount),
			ImportedAt: time.Now().Add(-time.Duration(40-index%30)*24*time.Hour - time.Hour).Unix(), Reply: reply, Bound: 64,
		}
	}
	return sites
}

// fakeBackend replaces the sites and the store of answers. The API and the method are real.
type fakeBackend struct {
	mutex      sync.Mutex
	therapies  []eligibility.Therapy
	scenario   scenario
	store      *kvmemory.Store
	records    map[string]*answer.Record
	queries    []backend.Query
	errorCount int // of the next submissions that fail with 503 after saving
	// beforeSubmit is nil, or can change the scenario for a query or refuse it.
	beforeSubmit func(backend.Query) error
	// editStatus is nil, or changes the network's status.
	editStatus func(*client.NetworkStatus)
}

func (b *fakeBackend) update(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
}

// listQueries returns the submissions of exact queries.
func (b *fakeBackend) listQueries() []backend.Query {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(b.queries), func(query backend.Query) bool { return consultation.IsDerivedID(query.ID) })
}

func (b *fakeBackend) Submit(ctx context.Context, query backend.Query) (*answer.Record, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queries = append(b.queries, query)
	if b.beforeSubmit != nil {
		if err := b.beforeSubmit(query); err != nil {
			return nil, err
		}
	}
	if b.records[query.ID] == nil {
		therapies := b.therapies
		if query.Profile.IsRegimenLevel() {
			therapies = query.Definition.ListAssessedRows(query.Profile)
		}
		inputs := &answer.Inputs{
			QueryID: query.ID, Hospital: query.Principal.Hospital, Requester: query.Principal.Requester(), CreatedAt: time.Now(), Profile: query.Profile,
			Therapies: therapies, Sites: b.scenario.listSites(query, len(therapies)),
			IsSingleStratum: vocabulary.BuiltinVocabulary().IsSingleStratum(query.Profile), RequestDigest: query.RequestDigest, MethodVersion: answer.MethodVersion,
		}
		if query.IsConsultation && b.scenario.hasStrata {
			b.scenario.addStrata(inputs, query)
		}
		record := answer.NewRecord(inputs, answer.Decide(inputs), "complete")
		if err := backendtest.SaveIndexNames(ctx, b.store, query, record); err != nil {
			return nil, err
		}
		b.records[query.ID] = record
	}
	if b.errorCount > 0 {
		b.errorCount--
		return nil, backend.ErrUnavailable
	}
	return b.records[query.ID], nil
}

func (b *fakeBackend) Get(_ context.Context, queryID string) (*answer.Record, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.records[queryID] == nil {
		return nil, backend.ErrNotFound
	}
	return b.records[queryID], nil
}

func (*fakeBackend) CheckCapacity() error { return nil }

func (*fakeBackend) IsKnownGene(_ context.Context, gene string) (bool, error) {
	return gene == "CATALOGED1", nil
}

func (b *fakeBackend) GetStatus() client.NetworkStatus {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	status := client.NetworkStatus{
		Coordinators: []client.NodeStatus{{Name: "r00-c0", Reachable: true}, {Name: "r00-c1", Reachable: true, Unresponsive: true}},
		Stores:       []client.NodeStatus{{Name: "store-0", Reachable: true}, {Name: "store-1"}, {Name: "store-2", Reachable: true}},
	}
	for _, site := range b.scenario.listSites(backend.Query{}, len(b.therapies)) {
		status.Sites = append(status.Sites, client.SiteStatus{
			Name: site.Name, Region: site.Region, EvidenceVersion: 3, ImportedAt: time.Unix(site.ImportedAt, 0), Online: site.State != evidence.Missing,
			Release: "v9.1",
		})
	}
	if b.editStatus != nil {
		b.editStatus(&status)
	}
	return status
}

// testCoordinator serves the page and the API of two coordinators on loopback ports. url is the first one's.
type testCoordinator struct {
	*fakeBackend
	t          testing.TB
	url        string
	servers    [2]*httptest.Server
	tokenIDs   []string
	apiHandler *api.Handler
	// isPaused makes the first coordinator accept requests without responding.
	isPaused atomic.Bool
	// requestLog holds every byte of every request. The backend's mutex guards it.
	requestLog strings.Builder
	// gates holds a *requestGate for each path whose requests wait.
	gates sync.Map
	// abortedPath is nil, or the path whose requests lose their connection.
	abortedPath atomic.Pointer[string]
}

// requestGate delays the requests for one path at both coordinators.
type requestGate struct {
	c                 *testCoordinator
	path              string
	arrived, released chan struct{}
}

func (c *testCoordinator) holdRequests(path string) *requestGate {
	gate := &requestGate{c, path, make(chan struct{}, 1), make(chan struct{})}
	c.gates.Store(path, gate)
	return gate
}

func (g *requestGate) delayRequest(ctx context.Context) {
	select {
	case g.arrived <- struct{}{}:
	default:
	}
	select {
	case <-g.released:
	case <-ctx.Done():
	}
}

func (g *requestGate) waitForRequest() {
	g.c.t.Helper()
	select {
	case <-g.arrived:
	case <-time.After(waitTimeout):
		g.c.t.Fatalf("timeout waiting for a request to %s", g.path)
	}
}

// admitNewRequests keeps only the requests that are already waiting.
func (g *requestGate) admitNewRequests() { g.c.gates.Delete(g.path) }

func (g *requestGate) releaseRequests() {
	g.admitNewRequests()
	close(g.released)
}

func (c *testCoordinator) expectNoRequestWith(text string) {
	c.t.Helper()
	c.update(func() {
		if strings.Contains(c.requestLog.String(), text) {
			c.t.Errorf("a request contains %q:\n%s", text, &c.requestLog)
		}
	})
}

// loadCurrentAssets is loadAssets with modules that are built from the current source, so that no test depends on when go generate ran.
var loadCurrentAssets = sync.OnceValues(func() (map[string]func() *asset, error) {
	assets, err := loadAssets()
	if err != nil || browser.FindExecutable() == "" {
		return assets, err
	}
	files, err := wasm.BuildFiles()
	for name, content := range files {
		assets[formatURLPath("assets/generated/"+name)] = sync.OnceValue(func() *asset { return newAsset(content, name) })
	}
	return assets, err
})

func startCoordinator(t testing.TB, replies scenario, definition *definition.Definition, issuers ...config.OIDCIssuer) *testCoordinator {
	return startNetwork(t, replies, definition, config.Network{OIDCIssuers: issuers})
}

// startNetwork sets the regions of network. A scenario describes classes, so that is the default consultation level.
func startNetwork(t testing.TB, replies scenario, definition *definition.Definition, network config.Network) *testCoordinator {
	network.ConsultationLevel = cmp.Or(network.ConsultationLevel, profile.LevelClass)
	c := &testCoordinator{
		fakeBackend: &fakeBackend{therapies: definition.Therapies, scenario: replies, records: map[string]*answer.Record{}, store: kvmemory.New()}, t: t,
	}
	var peers []config.CoordinatorPeer
	for index := range c.servers {
		c.servers[index] = httptest.NewUnstartedServer(nil)
		peers = append(peers, config.CoordinatorPeer{Name: fmt.Sprint("c", index), APIURL: "http://" + c.servers[index].Listener.Addr().String()})
	}
	network.Regions = []config.Region{{Name: "r00", Coordinators: peers}}
	for index, server := range c.servers {
		apiHandler, err := api.NewHandler(t.Context(), api.Options{
			Name: peers[index].Name, Backend: c.fakeBackend, GetDefinitions: sync.OnceValue(func() *definitions.Set { return definitions.NewSet(definition) }), Store: c.store,
			Network: &network, Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		c.apiHandler = apiHandler
		handler := newHandler(apiHandler, require.Value(loadCurrentAssets()))
		server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			dump, _ := httputil.DumpRequest(r, true) // fails only for an aborted request
			c.update(func() { c.requestLog.Write(dump) })
			if index == 0 && c.isPaused.Load() {
				<-r.Context().Done()
				return
			}
			if path := c.abortedPath.Load(); path != nil && *path == r.URL.Path {
				panic(http.ErrAbortHandler)
			}
			if gate, isHeld := c.gates.Load(r.URL.Path); isHeld && r.Method != http.MethodOptions {
				gate.(*requestGate).delayRequest(r.Context())
			}
			if r.URL.Path == definitionPath && !replies.hasStrata {
				serveWithoutStrata(handler, w, r)
				return
			}
			handler.ServeHTTP(w, r)
		})
		server.Start()
		t.Cleanup(func() {
			server.CloseClientConnections()
			server.Close()
		})
	}
	c.url = c.servers[0].URL
	return c
}

func (c *testCoordinator) issueToken(role auth.Role) string {
	return c.issueTokenTo(auth.Principal{Subject: "board-" + string(role), Hospital: "north", Role: role}, time.Hour)
}

func (c *testCoordinator) issueTokenTo(principal auth.Principal, lifetime time.Duration) string {
	token, record, err := auth.IssueToken(c.t.Context(), c.store, principal, time.Now(), lifetime)
	require.NoError(c.t, err)
	c.tokenIDs = append(c.tokenIDs, record.ID())
	return token
}

func (c *testCoordinator) revokeTokens() {
	for _, tokenID := range c.tokenIDs {
		_, err := auth.RevokeToken(c.t.Context(), c.store, tokenID)
		require.NoError(c.t, err)
	}
}

// saveAnswer saves the answer to a canonical profile under the query id "q1".
func (c *testCoordinator) saveAnswer(tumor profile.Profile) *answer.Record {
	record, err := c.Submit(c.t.Context(), backend.Query{ID: "q1", Principal: auth.Principal{Hospital: "north"}, Profile: tumor})
	require.NoError(c.t, err)
	return record
}
