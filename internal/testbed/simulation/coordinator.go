package simulation

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/coordinator/entry"
	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/coordinator/relay"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/liveness"
)

const (
	answerKeyPrefix = "answer/"
	// answerCost is the assumed processor time of deciding, rendering and encoding an answer of up to referenceSiteCount sites.
	answerCost = 300 * time.Microsecond
	// The design is tuned for a network of this size.
	referenceSiteCount, referenceRegionCount = 400, 30
)

// coordinatorNode is a coordinator's host.
type coordinatorNode struct {
	*host
	peer entry.Peer
	// current is the latest process, which may be dead.
	current *coordinatorProcess
}

// coordinatorProcess models entry.Entry, relay.Relay, roster.Mirror and coverage.Holder around the real machines.
type coordinatorProcess struct {
	*process
	cluster     *cluster
	heldRegions []string
	startedAt   time.Duration
	store       *storeClient
	mesh        *mesh.Node

	entry  *entry.Machine
	relays []relayConn

	relay   *relay.Machine
	streams []*siteStream
	// tickAt is the machine's time of the next relay.Tick.
	tickAt time.Duration

	roster                  *roster.Roster
	directory               *kv.Directory
	syncedAt, outageEndedAt time.Duration
	// unansweredSince is the start of the first read of the roster since syncedAt, or 0.
	unansweredSince time.Duration
	// catalogDigests holds the digest of each catalog that is loaded or being read.
	catalogDigests map[string]string
	catalogs       map[coverage.Key]*coverage.Catalog
}

type relayConn struct {
	mesh.Conn
	state *entry.RelayConn
}

type siteStream struct {
	*conn
	state       *relay.Stream
	incarnation uint64
}

func (c *cluster) startCoordinator(node *coordinatorNode, p *process) {
	started := &coordinatorProcess{
		process: p, cluster: c, heldRegions: node.peer.HeldRegions, startedAt: p.now, store: newStoreClient(p, c.stores), tickAt: relay.Never,
		roster: roster.NewEmpty(), syncedAt: -never, catalogDigests: map[string]string{}, catalogs: map[coverage.Key]*coverage.Catalog{},
		entry: entry.NewMachine(entry.Settings{
			Definition:     definitionID,
			OnInvalidReply: func(name string, cause error) { p.reportViolation("protocol", "invalid reply of %s: %v", name, cause) },
		}, c.listPeers()),
		relay: relay.NewMachine(relay.Settings{
			Definitions: definitionSet, MinRoundInterval: c.tuning.GetMinRoundInterval(), SecondPathRate: c.tuning.GetSecondPathRate(),
			SlotCount:          c.slotCount,
			OnUnrequestedReply: func(name string) { p.logf("%s excludes an unrequested reply of %s", p.Name, name) },
		}),
	}
	node.current, p.accept, p.afterWork = started, started.acceptConn, started.finishWork
	started.mesh = mesh.NewNode(mesh.Options{
		Name: p.Name, GetTime: started.getTime, ServeRequest: started.serveRequest, Witnesses: started.store,
		RunAfter: p.runAfter, AcceptEntry: started.acceptEntry,
		AcceptRelay: func(name string, opened mesh.Conn) transport.Handler {
			return started.acceptRelay(c.findCoordinator(name).peer, opened)
		},
		StartLink: func(peer transport.Peer, accept func(mesh.Conn) transport.Handler) mesh.Link {
			opened := p.startLink(c.findCoordinator(peer.Name).host, func(opened *conn) { opened.handler = accept(opened) })
			return mesh.Link{Redial: func() {}, Stop: opened.stop}
		},
	})
	started.entry.SetEntryCount(c.topology.CountEntries())
	started.mesh.SetTopology(c.topology)
	p.runPeriodically(livenessPollInterval, started.pollLiveness)
	started.relay.StartRecovery()
	p.startTask(func(t *task) {
		_, _ = started.syncRoster() // fails only once the process is dead
		started.relay.ScheduleRecoveryEnd(started.getTime())
		for t.sleep(time.Second); !t.isDead; t.sleep(time.Second) {
			_, _ = started.syncRoster()
		}
	})
}

// getTime returns the time of the machines.
func (c *coordinatorProcess) getTime() time.Duration { return c.now - c.startedAt + 1 }

func (c *cluster) listPeers() (peers []entry.Peer) {
	for _, node := range c.coordinators {
		peers = append(peers, node.peer)
	}
	return peers
}

func (c *cluster) findCoordinator(name string) *coordinatorNode {
	return c.coordinators[slices.IndexFunc(c.coordinators, func(node *coordinatorNode) bool { return node.Name == name })]
}

func (c *coordinatorProcess) acceptRelay(peer entry.Peer, opened mesh.Conn) transport.Handler {
	state := c.entry.AddRelay(peer, opened)
	c.relays = append(c.relays, relayConn{opened, state})
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			return c.entry.Receive(state, kind, payload, c.getTime())
		},
		OnClose: func(error) {
			c.relays = slices.DeleteFunc(c.relays, func(other relayConn) bool { return other.Conn == opened })
			c.entry.RemoveRelay(state, c.getTime())
		},
	}
}

func (c *coordinatorProcess) acceptConn(opened *conn) {
	if opened.peer.Role == transport.RoleSite {
		c.acceptSite(&siteStream{conn: opened})
	} else {
		opened.handler = c.mesh.Accept(opened.peer.Name, opened)
	}
}

func (c *coordinatorProcess) acceptEntry(opened mesh.Conn) transport.Handler {
	state := c.relay.AddEntry(opened)
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			return c.relay.ReceiveFromEntry(state, kind, payload, c.getTime())
		},
		OnClose: func(error) { c.relay.RemoveEntry(state) },
	}
}

// siteCallServer is the service of a connection from a site.
type siteCallServer func(t *task, kind transport.Kind, payload []byte) (any, error)

func (c *coordinatorProcess) acceptSite(stream *siteStream) {
	calls := &relay.SiteCalls{
		Store: c.store, DefinitionDigest: definitionDigest, Site: stream.peer.Identity,
		AddStream: func(request *wire.AttachRequest) error { return c.addStream(stream, request) },
	}
	stream.service = siteCallServer(func(t *task, kind transport.Kind, payload []byte) (any, error) {
		if kind == wire.KindAttach {
			c.store.siteMessageCount++
		}
		c.relay.StartSiteCall(stream.peer.Name, c.getTime())
		defer func() { c.relay.EndSiteCall(stream.peer.Name, c.getTime()) }()
		if c.cluster.siteCallDelay > 0 {
			t.sleep(c.cluster.siteCallDelay)
		}
		return calls.Serve(context.Background(), kind, payload)
	})
	stream.handler = transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			c.store.siteMessageCount++
			return c.relay.ReceiveFromSite(stream.state, kind, payload, c.getTime())
		},
		OnClose: func(error) {
			if stream.state != nil {
				c.streams = slices.DeleteFunc(c.streams, func(other *siteStream) bool { return other == stream })
				c.relay.Detach(stream.state, c.getTime())
			}
		},
	}
}

func (c *coordinatorProcess) addStream(stream *siteStream, request *wire.AttachRequest) error {
	incarnation := request.Incarnation
	if stream.isClosed {
		return errClosed
	} else if err := c.roster.CheckIncarnation(stream.peer.Name, incarnation); err != nil {
		return err
	}
	state, err := c.relay.Attach(stream.peer.Name, request, stream.conn, c.getTime())
	if err != nil {
		return err
	}
	if stream.state == nil {
		c.streams = append(c.streams, stream)
	}
	stream.state, stream.incarnation = state, incarnation
	state.SetRoundTrip(stream.RoundTrip())
	return nil
}

// maxCheckedSiteCount limits the check of the invariants after each event, whose cost grows with the sites.
const maxCheckedSiteCount = 64

// finishWork follows each event of the process.
func (c *coordinatorProcess) finishWork() {
	c.scheduleTick()
	if len(c.roster.Sites) > maxCheckedSiteCount {
		return
	}
	if err := c.entry.CheckInvariants(); err != nil {
		c.reportViolation("invariants", "the entry of %s: %v", c.Name, err)
	}
}

func (c *coordinatorProcess) scheduleTick() {
	c.checkInvariants(c.relay)
	if wakeAt := c.relay.GetWakeTime(); wakeAt < c.tickAt {
		c.tickAt = wakeAt
		c.runAfter(wakeAt-c.getTime(), func() {
			if c.tickAt == wakeAt {
				c.tickAt = relay.Never
				c.spendTime(messageCost)
				c.relay.Tick(c.getTime())
			}
		})
	}
}

func (c *coordinatorProcess) pollLiveness() {
	var storeDelay time.Duration
	if c.unansweredSince != 0 {
		storeDelay = c.getTime() - c.unansweredSince
	}
	health := c.entry.GetHealth(storeDelay, c.getTime())
	health.IsReady = health.IsReady && c.getTime()-c.syncedAt < 3*time.Second
	c.mesh.Poll(health)
	for _, peer := range c.relays {
		c.entry.SetLiveness(peer.state, peer.CheckLiveness(), c.getTime())
	}
	for _, stream := range c.streams {
		stream.state.SetRoundTrip(stream.RoundTrip())
	}
	now := c.getTime()
	c.relay.Poll(now)
	if !c.mesh.HasRelayLinks() {
		c.entry.Suspend(now)
	} else if names, shouldAsk := c.entry.Poll(c.roster, now); shouldAsk {
		c.store.AskWitnesses(names, func(report liveness.Report) { c.mesh.Reconnect(c.entry.AddWitnessReport(report, now)) })
	}
}

func (c *coordinatorProcess) syncRoster() (*roster.Roster, error) {
	c.unansweredSince = cmp.Or(c.unansweredSince, c.getTime())
	directory, err := c.store.SyncDirectory(context.Background())
	if err != nil {
		return nil, err
	}
	if c.getTime()-c.syncedAt >= 3*time.Second {
		c.outageEndedAt = c.getTime()
	}
	c.syncedAt, c.unansweredSince = c.getTime(), 0
	if directory == c.directory {
		return c.roster, nil
	}
	c.directory, c.roster = directory, c.roster.ApplyDirectory(directory, slog.Default())
	for _, stream := range c.streams {
		if err := c.roster.CheckIncarnation(stream.peer.Name, stream.incarnation); err != nil {
			stream.Close(err)
		}
	}
	for _, site := range c.roster.Sites {
		if slices.Contains(c.heldRegions, site.Region) && c.catalogDigests[site.Name] != site.CatalogDigest {
			c.catalogDigests[site.Name] = site.CatalogDigest
			c.startTask(func(*task) { c.loadCatalog(site) })
		}
	}
	return c.roster, nil
}

// loadCatalog relies on catalogs of one part: ReadCatalog then has one goroutine, which acts as the task while that is blocked.
func (c *coordinatorProcess) loadCatalog(site *roster.Site) {
	bounds, err := roster.ReadCatalog(context.Background(), c.store, site)
	if (err == nil || errors.Is(err, roster.ErrUnreadableCatalog)) && c.catalogDigests[site.Name] == site.CatalogDigest {
		c.catalogs[coverage.Key{SiteName: site.Name, CatalogDigest: site.CatalogDigest}] = coverage.NewCatalog(bounds)
		c.relay.SetCatalogs(maps.Clone(c.catalogs))
	}
}

// answerQuery makes the calls that entry.Query prescribes.
func (c *coordinatorProcess) answerQuery(t *task, submitted backend.Query) (*answer.Record, error) {
	ctx, notified := context.Background(), &signal{}
	t.deadline = t.now + submitted.Timeout
	q := &entry.Query{Query: submitted, CreatedAt: c.getWallTime(), Notify: notified.set}
	if err := c.entry.Admit(q, c.getTime()); err != nil {
		return nil, err
	}
	defer func() { c.entry.Finish(q, c.getTime()) }()
	if !t.awaitSignal(notified, t.now+min(entry.MaxAdmissionWait, submitted.Timeout/4)) {
		return nil, errors.New("no credit")
	}
	write := c.store.Begin(ctx, answerKeyPrefix+q.ID)
	q.Plan(c.roster, coverage.NewEstimator(c.roster, c.catalogs))
	q.Demands[0] = cmp.Or(c.cluster.forcedDemand, q.Demands[0])
	c.entry.Start(q, c.roster, c.getTime())
	if err := c.confirmRoster(q); err != nil {
		return nil, err
	}
	if existing, err := write.AwaitExisting(ctx); !errors.Is(err, kv.ErrNotFound) {
		return decodeRecord(existing, err)
	}
	for !t.isDead && t.now < t.deadline {
		switch progress := c.entry.Advance(q, c.outageEndedAt, c.getTime()); {
		case progress.Err != nil:
			return nil, progress.Err
		case progress.NeedsDecision:
			q.PrepareDecision()
		case progress.NeedsRoster:
			if err := c.confirmRoster(q); err != nil {
				return nil, err
			}
		case progress.ClosedBy != "":
			c.spendTime(max(answerCost, answerCost*time.Duration(len(c.roster.Sites))/referenceSiteCount))
			return entry.SaveRecord(ctx, write, q.NewRecord(progress.ClosedBy))
		default:
			c.spendTime(messageCost)
			t.awaitSignal(notified, t.now+max(progress.WakeAt-c.getTime(), messageCost))
		}
	}
	return nil, errTimeout
}

func (c *coordinatorProcess) confirmRoster(q *entry.Query) error {
	current, err := c.syncRoster()
	if err == nil {
		c.entry.ConfirmRoster(q, current, c.getTime())
	}
	return err
}

func (c *coordinatorProcess) readAnswer(t *task, queryID string) (*answer.Record, error) {
	t.deadline = t.now + queryTimeout
	return decodeRecord(c.store.Get(context.Background(), answerKeyPrefix+queryID))
}

func decodeRecord(value kv.Value, err error) (*answer.Record, error) {
	if err != nil {
		return nil, err
	}
	return answer.DecodeRecord(value.Body, value.Chunks)
}
