package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The timers of package site, and of the relay that serves its calls.
const (
	storeCallTimeout  = 2 * time.Second
	uploadTimeout     = 10 * time.Second
	siteCallTimeout   = 5 * time.Second
	maxSiteRetryDelay = 2 * time.Second
)

var errDiskFull = errors.New("the disk is full")

// siteNode is a host with a hospital's identity, and its disk. A clone is a second one.
type siteNode struct {
	*host
	hospital *hospital
	// frames is the ledger's journal, of which the first syncedCount are durable.
	frames      [][]byte
	syncedCount int
	// versionNumber is the newest evidence version on the disk.
	versionNumber uint64
	current       *siteProcess
}

// siteProcess models the goroutines of package site around the real responder and ledger.
// It implements ledger.Journal and ledger.Register.
type siteProcess struct {
	*process
	node      *siteNode
	ledger    *ledger.Ledger
	responder *site.StandaloneResponder
	// streams is in the order in which store calls try them. unverified holds those that wait for a reconciliation.
	streams, unverified []*conn
	attached            []*conn
	// attachRequest is nil while the site does not answer.
	attachRequest *wire.AttachRequest
	// One task makes all calls that hold the ledger's lock across a store call, which would otherwise deadlock the coroutines.
	needsReconcile, needsReserve bool
	storeWork, commitWork        signal
}

func (h *hospital) newNode(machine *host) *siteNode {
	n := &siteNode{host: machine, hospital: h, versionNumber: 1}
	machine.startRole = n.startSite
	machine.dropUnsyncedWrites = func() { n.truncateJournal(n.syncedCount + n.random.IntN(len(n.frames)-n.syncedCount+1)) }
	return n
}

func (n *siteNode) truncateJournal(frameCount int) {
	n.frames, n.syncedCount = n.frames[:frameCount:frameCount], frameCount
}

func (n *siteNode) startSite(p *process) {
	s := &siteProcess{process: p, node: n}
	options := ledger.Options{History: ledger.NewHistory(), Journal: s, Register: s, Now: p.getWallTime}
	binary.BigEndian.PutUint64(options.Owner[:], p.random.Uint64())
	for _, journaled := range n.frames {
		require.Value(0, options.History.AddFrame(journaled))
	}
	s.ledger = ledger.New(options)
	s.responder = site.NewStandaloneResponder(s.ledger, catalogKey, p.getWallTime)
	n.current, n.syncedCount, p.afterWork = s, len(n.frames), s.forwardSignals
	for _, route := range n.hospital.routes {
		p.startLink(route.host, s.openStream)
	}
	p.startTask(func(t *task) {
		for t.awaitSignal(&s.storeWork, never) {
			t.retryUntilDone(maxSiteRetryDelay, s.runStoreWork)
		}
	})
	p.startTask(func(t *task) {
		for t.awaitSignal(&s.commitWork, never) {
			t.retryUntilDone(maxSiteRetryDelay, s.commitLedger)
		}
	})
}

func (s *siteProcess) forwardSignals() {
	for _, opened := range s.streams {
		s.checkInvariants(opened.service.(*streamRecorder))
	}
	if len(s.ledger.CommitSignal) > 0 {
		<-s.ledger.CommitSignal
		s.commitWork.set()
	}
	if len(s.ledger.ReserveSignal) > 0 {
		<-s.ledger.ReserveSignal
		s.needsReserve = true
		s.storeWork.set()
	}
}

func (s *siteProcess) requestReconcile() {
	s.needsReconcile = true
	s.storeWork.set()
}

func (s *siteProcess) openStream(opened *conn) {
	opened.handler = s.newStreamHandler(opened)
	opened.handler.OnClose = func(error) {
		isOpened := func(other *conn) bool { return other == opened }
		s.streams, s.attached = slices.DeleteFunc(s.streams, isOpened), slices.DeleteFunc(s.attached, isOpened)
	}
	s.streams, s.unverified = append(s.streams, opened), append(s.unverified, opened)
	s.requestReconcile()
}

func (s *siteProcess) runStoreWork() (isDone bool) {
	var err error
	if s.needsReconcile {
		s.needsReconcile = false
		verifiedCount := len(s.unverified)
		if err = s.reconcile(); err == nil {
			for _, opened := range s.unverified[:verifiedCount] {
				s.startTask(func(t *task) { t.retryUntilDone(maxSiteRetryDelay, func() bool { return s.attachStream(opened) }) })
			}
			s.unverified = s.unverified[verifiedCount:]
		}
		s.needsReconcile = s.needsReconcile || err != nil
	}
	if s.needsReserve && !errors.Is(err, ledger.ErrFenced) {
		s.needsReserve = false
		if err = s.ledger.Reserve(context.Background()); err != nil {
			s.needsReserve, s.needsReconcile = true, s.needsReconcile || errors.Is(err, ledger.ErrNotAcquired)
		}
	}
	if errors.Is(err, ledger.ErrFenced) {
		s.responder.SetVersion(nil)
		s.attachRequest, s.needsReconcile, s.needsReserve = nil, false, false
		for _, opened := range s.attached {
			opened.Close(nil)
		}
	}
	return !s.needsReconcile && !s.needsReserve
}

// reconcile fences earlier processes, registers the newest version on the disk, and then serves it.
func (s *siteProcess) reconcile() error {
	ctx, hospital := context.Background(), s.node.hospital
	err := s.ledger.Verify(ctx)
	if errors.Is(err, ledger.ErrNotAcquired) {
		err = s.ledger.Acquire(ctx)
	}
	status, _ := s.ledger.GetStatus()
	served := wire.AttachRequest{Incarnation: status.Epoch, EvidenceVersion: s.node.versionNumber, DefinitionDigest: definitionDigest}
	served.AcceptsBatches = !hospital.hasVersion5
	if err != nil || s.attachRequest != nil && *s.attachRequest == served {
		return err
	}
	s.ledger.SetLimits(ledger.Limits{SitePoints: hospital.budgetLimit, RequesterPoints: hospital.budgetLimit})
	version := hospital.versions[served.EvidenceVersion-1]
	if err := s.registerVersion(&served, version.bounds); err != nil {
		return err
	}
	hospital.registeredVersion = max(hospital.registeredVersion, served.EvidenceVersion)
	s.responder.SetVersion(version.Version)
	s.attachRequest = &served
	return nil
}

func (s *siteProcess) registerVersion(served *wire.AttachRequest, bounds *evidence.Bounds) error {
	registered, err := callStore[wire.Registration](s, storeCallTimeout, wire.KindReadRegistration, nil)
	if err != nil {
		return err
	}
	request := wire.RegisterRequest{Incarnation: served.Incarnation, EvidenceVersion: served.EvidenceVersion, DefinitionDigest: definitionDigest}
	if registered.EvidenceVersion < served.EvidenceVersion {
		var parts []wire.CatalogPart
		parts, request.Catalog, err = wire.SplitCatalog(bounds, registered.ListCatalogs(), served.Incarnation)
		for _, part := range require.Value(parts, err) {
			if _, err := callStore[any](s, uploadTimeout, wire.KindUploadCatalog, part); err != nil {
				return err
			}
		}
	}
	result, err := callStore[wire.RegisterResult](s, uploadTimeout, wire.KindRegister, request)
	if err == nil && !result.IsAccepted {
		err = errors.New("the store holds a newer registration")
	}
	return err
}

func (s *siteProcess) attachStream(opened *conn) (isDone bool) {
	if opened.isClosed || s.attachRequest == nil {
		return true
	}
	if _, err := callRelay[wire.Registration](opened, s.now+uploadTimeout, wire.KindAttach, s.attachRequest); err != nil {
		s.requestReconcile()
		return false
	}
	if !opened.isClosed {
		s.attached = append(s.attached, opened)
	}
	return true
}

// callStore makes one store call. After an error the next call tries another stream first.
func callStore[Result any](s *siteProcess, timeout time.Duration, kind transport.Kind, request any) (result Result, err error) {
	if len(s.streams) == 0 {
		return result, errClosed
	}
	chosen := s.streams[0]
	if result, err = callRelay[Result](chosen, s.now+timeout, kind, request); err != nil && len(s.streams) > 0 && s.streams[0] == chosen {
		s.streams = append(s.streams[1:], chosen)
	}
	return result, err
}

func callRelay[Result any](stream *conn, deadline time.Duration, kind transport.Kind, request any) (result Result, err error) {
	type response struct {
		payload []byte
		err     error
	}
	payload := wire.Marshal(request)
	stream.checkDisclosure(payload)
	received, err := awaitCall(stream.currentTask, stream, deadline, func(server *conn, respond func(response)) {
		server.startTask(func(t *task) {
			t.deadline = t.now + siteCallTimeout
			value, err := server.service.(siteCallServer)(t, kind, payload)
			respond(response{wire.Marshal(value), err})
		})
	})
	if err = errors.Join(err, received.err); err == nil {
		err = wire.Unmarshal(received.payload, &result)
	}
	return result, err
}

func (s *siteProcess) Load(context.Context) (value ledger.Reservation, version uint64, err error) {
	state, err := callStore[wire.RegisterState](s, storeCallTimeout, wire.KindReadRegister, wire.RegisterName{Name: "budget"})
	if err == nil && state.Version > 0 {
		err = wire.Unmarshal(state.Data, &value)
	}
	return value, state.Version, err
}

func (s *siteProcess) CompareAndSwap(_ context.Context, expectedVersion uint64, value ledger.Reservation) (uint64, error) {
	request := wire.SwapRequest{Name: "budget", ExpectedVersion: expectedVersion, Data: wire.Marshal(value)}
	state, err := callStore[wire.RegisterState](s, storeCallTimeout, wire.KindSwapRegister, request)
	if err == nil && !state.IsSwapped {
		err = errors.New("the register changed since it was read")
	}
	return state.Version, err
}

func (s *siteProcess) commitLedger() (isDone bool) {
	isCommitting := true
	for delay := ledger.DeferralInterval; delay < ledger.CommitTimeout && delay < s.extraSyncTime; delay += ledger.DeferralInterval {
		s.runAfter(delay, func() {
			if isCommitting {
				s.ledger.DeferCommit()
			}
		})
	}
	s.runAfter(ledger.CommitTimeout, func() {
		if isCommitting {
			s.ledger.ExpireCommit()
		}
	})
	err := s.ledger.Commit()
	isCommitting = false
	return err == nil
}

func (s *siteProcess) Append(payload []byte) error {
	if s.isDiskFull {
		return errDiskFull
	}
	s.node.frames = append(s.node.frames, bytes.Clone(payload))
	return nil
}

func (s *siteProcess) Sync() error {
	s.currentTask.sleep(s.drawSyncTime())
	if s.isDead {
		return errTimeout
	}
	s.node.syncedCount = len(s.node.frames)
	return nil
}
