package site

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/internal/coordinator/relay"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/identity/pki/pkitest"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/browser"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	testTimeout  = 30 * time.Second
	testSiteName = "hospital"
)

var testDefinition = sync.OnceValue(definition.DefaultDefinition)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // The heap is small, so the default spends a fifth of the time in the collector.
	debug.SetMemoryLimit(2 << 30)
	exitIfWorker()
	exitIfStoppingCommand()
	config.RaiseNetworkVersion(transport.NewestVersion)
	m.Run()
	browser.Stop()
}

type synchronizedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *synchronizedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *synchronizedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// testNetwork has an in-memory store and four coordinators, whose store calls
// are the real relay's: c0 and c1 in the site's region, and c2 and c3 in its backup region.
type testNetwork struct {
	t       testing.TB
	issuer  *pkitest.Issuer
	store   *kvmemory.Store
	network *config.Network
	cfg     *config.Site
	// syncPath, if set, replaces that of the sites that start later.
	syncPath func(string) error
	// uptime, if set, replaces the monotonic clock of the sites that start later.
	uptime *atomic.Int64
	// clockOffset, if set, is added to the wall clock of the sites that start later.
	clockOffset *atomic.Int64
	// workerArguments, if set, starts a worker for every task of the sites that start later.
	workerArguments      []string
	workerSilenceTimeout time.Duration
	// maySiteFail accepts an error of Run, after which launchSite can return nil.
	maySiteFail bool
	// output holds every payload and log line that the site emitted.
	output synchronizedBuffer

	mutex                       sync.Mutex
	conns                       map[string]*transport.Conn
	replyByRequestID            map[uint64]chan []byte
	sendByRequestID             sync.Map
	lastRequestID               atomic.Uint64
	deferralCount, loadingCount atomic.Int64
	// arePausesLost makes every coordinator report no pause, as after the loss of its disk.
	arePausesLost atomic.Bool
	// interceptCall, if set, decides whether and when the relay executes a call.
	interceptCall atomic.Pointer[func(coordinator string, call transport.Call, payload []byte, execute func())]
}

func newTestNetwork(t testing.TB) *testNetwork {
	n := &testNetwork{
		t: t, issuer: pkitest.New(t), store: kvmemory.New(),
		conns: map[string]*transport.Conn{}, replyByRequestID: map[uint64]chan []byte{},
	}
	directory := t.TempDir()
	n.cfg = &config.Site{
		Node:  config.Node{Name: testSiteName, Region: "home", DataDir: filepath.Join(directory, "data")},
		Floor: config.MinFloor, SecretFile: filepath.Join(directory, "secret"), StartEnabled: true,
	}
	require.NoError(t, n.cfg.CreateSecret())
	n.network = &config.Network{Regions: []config.Region{
		{Name: "home", BackupRegion: "away", Coordinators: []config.CoordinatorPeer{n.startCoordinator("c0"), n.startCoordinator("c1")}},
		{Name: "away", Coordinators: []config.CoordinatorPeer{n.startCoordinator("c2"), n.startCoordinator("c3")}},
	}}
	return n
}

func (n *testNetwork) startCoordinator(name string) config.CoordinatorPeer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.t, err)
	endpoint := n.issuer.NewEndpoint(transport.Identity{Role: transport.RoleCoordinator, Name: name, Region: "home"})
	siteRelay := relay.New(relay.Options{Store: n.store, Definition: testDefinition(), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
	require.NoError(n.t, siteRelay.LoadPauses(filepath.Join(n.t.TempDir(), relay.PausesFileName)))
	ctx := n.t.Context()
	var server sync.WaitGroup
	n.t.Cleanup(server.Wait)
	server.Go(func() {
		_ = endpoint.Serve(ctx, listener, func(conn *transport.Conn) (transport.Handler, error) {
			handler := siteRelay.AcceptSite(ctx, conn)
			relayCall := handler.OnCall
			handler.OnMessage = n.receiveReply
			handler.OnCall = func(call transport.Call, payload []byte) {
				_, _ = n.output.Write(payload)
				if call.Kind == wire.KindAttach {
					n.mutex.Lock()
					n.conns[name] = conn
					n.mutex.Unlock()
				}
				if call.Kind == wire.KindReadPause && n.arePausesLost.Load() {
					call.Respond(wire.Marshal(0))
				} else if intercept := n.interceptCall.Load(); intercept != nil {
					payload = bytes.Clone(payload)
					(*intercept)(name, call, payload, func() { relayCall(call, payload) })
				} else {
					relayCall(call, payload)
				}
			}
			return handler, nil
		})
	})
	return config.CoordinatorPeer{Name: name, Address: listener.Addr().String()}
}

func (n *testNetwork) receiveReply(kind transport.Kind, payload []byte) error {
	if kind == wire.KindDeferral {
		n.deferralCount.Add(1)
		var requestID uint64
		if err := wire.Unmarshal(payload, &requestID); err != nil {
			return err
		}
		// A sync of over ledger.DeferralInterval ends a request without a reply. Its query is then retried.
		time.AfterFunc(ledger.CommitTimeout+time.Second, func() { n.repeatRequest(requestID) })
	}
	if kind == wire.KindLoading {
		n.loadingCount.Add(1)
	}
	if kind != wire.KindReply {
		return nil
	}
	requestID, reply, err := wire.SplitReply(payload)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if channel := n.replyByRequestID[requestID]; channel != nil {
		_, _ = n.output.Write(payload)
		delete(n.replyByRequestID, requestID)
		n.sendByRequestID.Delete(requestID)
		channel <- bytes.Clone(reply)
	}
	return err
}

// getConn returns the stream that last asked to attach to a coordinator, or nil if it is closed.
func (n *testNetwork) getConn(coordinator string) *transport.Conn {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if conn := n.conns[coordinator]; conn != nil && conn.Err() == nil {
		return conn
	}
	return nil
}

type testRequest struct {
	coordinator, profileKey, queryID string
	// requester is limited to its share; "" is an unlimited one.
	requester string
	// definition defaults to that of testDefinition.
	definition wire.DefinitionID
	demand     withholding.Demand
	laterParts []wire.Part
}

func (n *testNetwork) startRequest(request testRequest) <-chan []byte {
	digest := sha256.Sum256([]byte(request.queryID))
	message := wire.Request{
		Definition: cmp.Or(request.definition, testDefinitionID()),
		ID:         n.lastRequestID.Add(1), QueryHash: wire.QueryHash(digest[:]),
		Requester: []byte(request.requester), IsUnlimited: request.requester == "",
		Parts: append([]wire.Part{{ProfileKey: []byte(request.profileKey), Demand: request.demand}}, request.laterParts...),
	}
	channel := make(chan []byte, 1)
	n.mutex.Lock()
	n.replyByRequestID[message.ID] = channel
	n.mutex.Unlock()
	if conn := n.getConn(cmp.Or(request.coordinator, "c0")); conn != nil {
		send := func() { _ = conn.Send(wire.KindRequest, wire.AppendRequest(nil, &message)) }
		n.sendByRequestID.Store(message.ID, send)
		send()
	}
	return channel
}

// repeatRequest sends a request again, unless it has a reply.
func (n *testNetwork) repeatRequest(requestID uint64) {
	if send, isPending := n.sendByRequestID.Load(requestID); isPending {
		send.(func())()
	}
}

func (n *testNetwork) awaitReply(channel <-chan []byte) evidence.Reply {
	n.t.Helper()
	return n.awaitReplyWithRows(channel, len(testDefinition().Therapies))
}

func (n *testNetwork) awaitReplyWithRows(channel <-chan []byte, rowCount int) evidence.Reply {
	n.t.Helper()
	select {
	case message := <-channel:
		_, encoded := wire.SplitToken(message)
		reply, err := evidence.ParseReply(encoded, rowCount)
		require.NoError(n.t, err)
		return reply
	case <-time.After(testTimeout):
		n.t.Fatal("the site did not reply")
		return evidence.Reply{}
	}
}

func (n *testNetwork) askProfile(profileKey string) evidence.Reply {
	n.t.Helper()
	return n.awaitReply(n.startRequest(testRequest{profileKey: profileKey}))
}

func (n *testNetwork) expectPatientCount(profileKey string, expected int32) evidence.Packet {
	n.t.Helper()
	reply := n.askProfile(profileKey)
	if reply.Packet.PatientCount != expected || expected == 0 && reply.State != evidence.Abstained {
		n.t.Fatalf("%s: got %+v, expected %d patients", profileKey, reply, expected)
	}
	return reply.Packet
}

func (n *testNetwork) readRegistration() wire.Registration {
	registration, err := roster.ReadRegistration(n.t.Context(), n.store, testSiteName)
	require.NoError(n.t, err)
	return registration
}

// getGroupKey returns the profile that matches exactly one group of formatCases.
func getGroupKey(group int) string { return fmt.Sprintf("LUAD|TP53:R%dH||", 100+group) }

func getPatientID(group, index int) string { return fmt.Sprintf("MRN-%03d-%03d", group, index) }

// formatCases returns a case file with one group of patients per size.
func formatCases(groupSizes ...int) string {
	var text strings.Builder
	text.WriteString("patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n")
	for group, size := range groupSizes {
		for index := range size {
			fmt.Fprintf(&text, "%s,LUAD,IV,1,platinum,%s,TP53:R%dH\n", getPatientID(group, index), []string{"PR", "PD"}[index%2], 100+group)
		}
	}
	return text.String()
}

func (n *testNetwork) tryImport(cases string, options versions.ImportOptions) (*versions.ImportReport, error) {
	options.Path = filepath.Join(n.t.TempDir(), "cases.csv")
	require.NoError(n.t, os.WriteFile(options.Path, []byte(cases), 0o600))
	return versions.Import(n.t.Context(), n.cfg, testDefinition(), options)
}

func (n *testNetwork) importCases(cases string) *versions.ImportReport {
	n.t.Helper()
	report, err := n.tryImport(cases, versions.ImportOptions{})
	require.NoError(n.t, err)
	return report
}

func (n *testNetwork) sendCommand(command control.Command) control.Status {
	n.t.Helper()
	status, err := control.SendCommand(n.t.Context(), n.cfg, command)
	require.NoError(n.t, err)
	return status
}

func (n *testNetwork) listEvents(filter archive.AuditFilter) (events []audit.Event) {
	n.t.Helper()
	_, err := archive.ExportAudit(n.t.Context(), n.cfg, filter, func(event *audit.Event) error {
		events = append(events, *event)
		return nil
	})
	require.NoError(n.t, err)
	return events
}

// takeSnapshot copies data_dir, and returns the copy's path.
func (n *testNetwork) takeSnapshot() string {
	snapshot := filepath.Join(n.t.TempDir(), "snapshot")
	require.NoError(n.t, os.CopyFS(snapshot, os.DirFS(n.cfg.DataDir)))
	return snapshot
}

// restoreSnapshot replaces data_dir with snapshot, or with an empty directory if it is "".
func (n *testNetwork) restoreSnapshot(snapshot string) {
	require.NoError(n.t, os.RemoveAll(n.cfg.DataDir))
	require.NoError(n.t, os.Mkdir(n.cfg.DataDir, 0o700))
	if snapshot != "" {
		require.NoError(n.t, os.CopyFS(n.cfg.DataDir, os.DirFS(snapshot)))
	}
}

// testSite is one call of Run.
type testSite struct {
	t              testing.TB
	runtime        node.Runtime
	credentialsDir string
	// site and streams are set before the site dials.
	site           *site
	streams        *streams
	checkReadiness func() error
	stop           func()
	hasEnded       func() bool

	mutex        sync.Mutex
	blockedPeers map[string]bool
	sockets      map[string][]net.Conn
}

// launchSite starts the site and does not wait for it to be ready.
func (n *testNetwork) launchSite(cfg *config.Site, replyDelay func() time.Duration) *testSite {
	return n.launchSiteWithCredentials(cfg, replyDelay, n.issuer.WriteCredentials(transport.Identity{Role: transport.RoleSite, Name: cfg.Name, Region: cfg.Region}))
}

func (n *testNetwork) launchSiteWithCredentials(cfg *config.Site, replyDelay func() time.Duration, credentialsDir string) *testSite {
	s := &testSite{t: n.t, credentialsDir: credentialsDir, blockedPeers: map[string]bool{}, sockets: map[string][]net.Conn{}}
	checks := make(chan func() error, 1)
	credentials, err := pki.LoadCredentials(s.credentialsDir)
	require.NoError(n.t, err)
	s.runtime = node.Runtime{
		Logger: slog.New(slog.NewJSONHandler(&n.output, &slog.HandlerOptions{Level: slog.LevelDebug})), Metrics: prometheus.NewRegistry(),
		Admin: http.NewServeMux(), SetReadinessCheck: func(check func() error) { checks <- check },
		Endpoint: &transport.Endpoint{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}, Credentials: credentials,
		Network: n.network, Definition: testDefinition(), ReplyDelay: replyDelay,
	}
	s.runtime.Endpoint.Dial = s.dial
	ctx, cancel := context.WithCancel(context.Background())
	result, isCreated := make(chan error, 1), make(chan struct{})
	go func() {
		result <- run(ctx, cfg, s.runtime, func(started *site) error {
			defer close(isCreated)
			if s.site, s.streams = started, started.streams; n.syncPath != nil {
				started.syncPath = n.syncPath
			}
			if offset := n.clockOffset; offset != nil {
				started.getTime = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
			}
			if uptime := n.uptime; uptime != nil {
				started.getUptime = func() time.Duration { return time.Duration(uptime.Load()) }
			}
			if n.workerArguments != nil {
				return started.versions.UseWorkers(versions.WorkerOptions{Arguments: n.workerArguments, SilenceTimeout: n.workerSilenceTimeout}, n.network, runAtLowPriority)
			}
			return nil
		})
	}()
	select {
	case s.checkReadiness = <-checks:
		<-isCreated
	case err := <-result:
		if cancel(); !n.maySiteFail {
			n.t.Fatal(err)
		}
		return nil
	}
	s.hasEnded = func() bool { return len(result) > 0 }
	s.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; !n.maySiteFail {
			require.NoError(n.t, err)
		}
	})
	n.t.Cleanup(s.stop)
	return s
}

func (n *testNetwork) startSite() *testSite {
	n.t.Helper()
	s := n.launchSite(n.cfg, nil)
	s.waitUntilReady()
	return s
}

// hasThreeStreams reports whether three streams are attached, including that to c0, on which requests go by default.
// A slow start dials the fourth coordinator too, so the count alone does not show that.
func (s *testSite) hasThreeStreams() bool {
	s.streams.mutex.Lock()
	hasDefault := slices.ContainsFunc(s.streams.open, func(opened *stream) bool { return opened.peer.Name == "c0" && opened.isAttached })
	s.streams.mutex.Unlock()
	return hasDefault && s.readMetric("oncopool_site_attached_streams") == 3
}

func (s *testSite) waitUntilReady() {
	s.t.Helper()
	require.WaitUntil(s.t, testTimeout, "the site is ready on three streams", func() bool {
		return s.checkReadiness() == nil && s.hasThreeStreams()
	})
}

func (s *testSite) waitUntilAttached() {
	s.t.Helper()
	require.WaitUntil(s.t, testTimeout, "the site has three attached streams", func() bool { return s.hasThreeStreams() })
}

func (s *testSite) waitForProblem(text string) {
	s.t.Helper()
	require.WaitUntil(s.t, testTimeout, "the site reports: "+text, func() bool {
		err := s.checkReadiness()
		return errors.Is(err, node.ErrNeedsOperator) && strings.Contains(err.Error(), text)
	})
}

func (s *testSite) dial(ctx context.Context, peer transport.Peer) (net.Conn, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.blockedPeers[peer.Name] {
		return nil, errors.New("partitioned")
	}
	socket, err := transport.DialTCP(ctx, peer)
	if err == nil {
		s.sockets[peer.Name] = append(s.sockets[peer.Name], socket)
	}
	return socket, err
}

func (s *testSite) setBlocked(isBlocked bool, peerNames ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range peerNames {
		s.blockedPeers[name] = isBlocked
		for _, socket := range s.sockets[name] {
			socket.Close()
		}
	}
}

// crash stops the site without letting it return its block.
func (s *testSite) crash() {
	s.setBlocked(true, "c0", "c1", "c2", "c3")
	s.stop()
}

// tryGetBudget returns nil for status 503.
func (s *testSite) tryGetBudget() (budget *control.Budget) {
	recorder := httptest.NewRecorder()
	s.runtime.Admin.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/v1/budget", nil))
	if recorder.Code != http.StatusServiceUnavailable {
		require.NoError(s.t, json.Unmarshal(recorder.Body.Bytes(), &budget))
	}
	return budget
}

func (s *testSite) getBudget() (budget *control.Budget) {
	s.t.Helper()
	require.WaitUntil(s.t, testTimeout, "the budget is known", func() bool { budget = s.tryGetBudget(); return budget != nil })
	return budget
}

// readMetric returns the sum of a gauge's or counter's series.
func (s *testSite) readMetric(name string) (sum float64) {
	families, err := s.runtime.Metrics.Gather()
	require.NoError(s.t, err)
	for _, family := range families {
		if family.GetName() == name {
			for _, metric := range family.GetMetric() {
				sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
		}
	}
	return sum
}

var testDefinitionID = sync.OnceValue(func() wire.DefinitionID { return wire.NewDefinitionID(testDefinition().Digest()) })
