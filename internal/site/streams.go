package site

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// storeCallTimeout ends a small call, such as one to a paused coordinator.
	storeCallTimeout = 2 * time.Second
	// uploadTimeout ends a call that carries a catalog or the settings.
	uploadTimeout = 10 * time.Second
	maxRetryDelay = 2 * time.Second
	// A load that ends within loadReportInterval is not reported.
	loadReportInterval = 500 * time.Millisecond
)

var errNoCoordinator = errors.New("no coordinator is reachable")

// unansweredError is the error of a store call that failed through the network's fault, and was not refused.
type unansweredError struct{ error }

func (e unansweredError) Unwrap() error { return e.error }

func isUnanswered(err error) bool { return errors.As(err, new(unansweredError)) }

type stream struct {
	conn       *transport.Conn
	peer       transport.Peer
	isBackup   bool
	isAttached bool
	// reportedHealth and sentReport are what the coordinator knows.
	reportedHealth wire.SiteHealth
	sentReport     wire.SiteReport
}

// isOpen is false for a closed stream, which stays listed until its OnClose has run.
func (s *stream) isOpen() bool { return s.conn.Err() == nil }

// streams keeps the site's outbound connections. An open stream carries store
// calls; it also carries requests once it is attached.
type streams struct {
	endpoint  *transport.Endpoint
	logger    *slog.Logger
	responder *responder
	onAttach  func()
	// onMismatch reports that a coordinator's view of the registration differs from the site's.
	onMismatch func()
	onCall     func(ctx context.Context, call transport.Call, payload []byte)
	// onPauseStamp takes the result of a wire.KindReadPause.
	onPauseStamp func(stamp int64)
	// isOffRoster is set while the site has left or has published nothing.
	isOffRoster atomic.Bool
	// contactTime is the start of the last store call that succeeded, or nil.
	contactTime atomic.Pointer[time.Time]
	receipts    storeReceipts

	mutex sync.Mutex
	// routes is nil until setNetwork.
	routes *routes
	// open is in the order in which store calls try the streams.
	open []*stream
	// isBudgetAcquired is set by the first Acquire of the ledger.
	isBudgetAcquired bool
	// attachRequest is nil while the site does not answer.
	attachRequest *wire.AttachRequest
	attachErr     error
	changed       chan struct{} // closed and replaced by update
}

// update applies change under the lock and wakes the callers of waitUntil.
func (s *streams) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	close(s.changed)
	s.changed = make(chan struct{})
}

// waitUntil returns true once condition holds under the lock, or false when done is closed.
func (s *streams) waitUntil(done <-chan struct{}, condition func() bool) bool {
	for {
		s.mutex.Lock()
		isMet, changed := condition(), s.changed
		s.mutex.Unlock()
		if isMet {
			return true
		}
		select {
		case <-changed:
		case <-done:
			return false
		}
	}
}

func (s *streams) listOpen() []*stream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.open), func(listed *stream) bool { return !listed.isOpen() })
}

// waitWithTimeout is waitUntil that also returns false after timeout.
func (s *streams) waitWithTimeout(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.waitUntil(ctx.Done(), condition)
}

func (s *streams) accept(ctx context.Context, opened *stream) (transport.Handler, error) {
	if peer := opened.conn.Peer(); peer.Role != transport.RoleCoordinator {
		return transport.Handler{}, fmt.Errorf("%s has role %s, expected %s", peer.Name, peer.Role, transport.RoleCoordinator)
	}
	s.checkContinuity(ctx)
	s.update(func() {
		// Store calls prefer the site's own region, and spread over its coordinators.
		index := len(s.open)
		if !opened.isBackup {
			index = rand.N(2)
			if len(s.open) == 0 || s.open[0].isBackup {
				index = 0
			}
		}
		s.open = slices.Insert(s.open, index, opened)
	})
	if s.isOffRoster.Load() {
		s.onMismatch() // Such a site never attaches, and a new stream may follow a restore of the store.
	}
	go s.attach(ctx, opened)
	following := &follower{sender: opened.conn, relayName: opened.conn.Peer().Name}
	handler := s.responder.newStreamHandler(following, following)
	handler.OnCall = func(call transport.Call, payload []byte) { s.onCall(ctx, call, payload) }
	handler.OnClose = func(error) {
		s.update(func() { s.open = slices.DeleteFunc(s.open, func(other *stream) bool { return other == opened }) })
	}
	return s.receipts.wrapHandler(opened.conn, handler), nil
}

// attach asks for requests on a stream as soon as the site answers, and retries until it gets them.
func (s *streams) attach(ctx context.Context, opened *stream) {
	// The calls of closed streams would queue for the ledger's register, and a revoked site opens streams faster than they time out.
	ctx, cancelCalls := context.WithCancel(ctx)
	go func() {
		<-opened.conn.Done()
		cancelCalls()
	}()
	if err := s.readPauseStamp(ctx, opened); err != nil {
		opened.conn.Close(err)
		return
	}
	// A process that resumed from a memory snapshot needs new streams, so it reads its budget
	// before it gets a request. At a start, that read overlaps the registration.
	isVerified := s.waitUntil(opened.conn.Done(), func() bool { return s.isBudgetAcquired }) && s.responder.ledger.Verify(ctx) == nil
	var request *wire.AttachRequest
	backoff := transport.Backoff{MaxDelay: maxRetryDelay}
	for s.waitUntil(opened.conn.Done(), func() bool { request = s.attachRequest; return request != nil }) {
		callContext, cancel := context.WithTimeout(ctx, uploadTimeout)
		var registration wire.Registration
		var err error
		if !isVerified {
			err = s.responder.ledger.Verify(callContext)
		}
		if err == nil {
			registration, err = wire.Call[wire.Registration](callContext, opened.conn, wire.KindAttach, request)
		}
		cancel()
		if opened.conn.Err() != nil {
			return
		}
		if err == nil {
			s.onAttach()
		}
		s.update(func() {
			opened.isAttached, s.attachErr = err == nil, err
			if s.attachRequest == nil {
				opened.conn.Close(nil)
			}
		})
		// A coordinator of network version 2 has stored neither the enrolment id nor the bound excess.
		if err != nil || registration.Incarnation != request.Incarnation || registration.EvidenceVersion != request.EvidenceVersion || registration.EnrolmentID == "" ||
			registration.BoundExcess != request.BoundExcess || registration.IsPaused != request.IsPaused ||
			registration.Recorded == (wire.RecordedFields{}) && !request.IsPaused {
			s.onMismatch()
		}
		if err == nil || !backoff.Wait(opened.conn.Done()) {
			return
		}
	}
}

// setAttachRequest sets what new streams attach with. Nil closes the attached
// streams, so that coordinators do not wait for a site that will not answer.
func (s *streams) setAttachRequest(request *wire.AttachRequest) {
	s.update(func() {
		s.attachRequest = request
		for _, opened := range s.open {
			if request == nil && opened.isAttached {
				opened.conn.Close(nil)
			}
		}
	})
}

// reportLoading repeats wire.KindLoading on every open stream until ctx is done or the site attaches, so that no answer is saved without a site that is about to attach.
func (s *streams) reportLoading(ctx context.Context) {
	for ticks := time.Tick(loadReportInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		s.mutex.Lock() // No report may follow a wire.KindAttach.
		for _, opened := range s.open {
			if s.attachRequest == nil {
				_ = opened.conn.Send(wire.KindLoading) // A closed stream is dialed again.
			}
		}
		s.mutex.Unlock()
	}
}

// announceStop sends wire.KindStopping on every open stream, and waits for up to loadReportInterval.
func (s *streams) announceStop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, loadReportInterval)
	defer cancel()
	var calls sync.WaitGroup
	for _, opened := range s.listOpen() {
		// A relay that misses the call treats the stop as a crash.
		calls.Go(func() { _, _ = opened.conn.Call(ctx, wire.KindStopping, nil) })
	}
	calls.Wait()
}

// waitForAttachment returns when every open stream is attached, or after storeCallTimeout.
func (s *streams) waitForAttachment(ctx context.Context) {
	s.waitWithTimeout(ctx, storeCallTimeout, func() bool {
		return len(s.open) > 0 && !slices.ContainsFunc(s.open, func(opened *stream) bool { return !opened.isAttached })
	})
}

// countStreams returns the numbers of open and attached streams, and the error of the last attach.
func (s *streams) countStreams() (openCount, attachedCount int, attachErr error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, opened := range s.open {
		if opened.isAttached {
			attachedCount++
		}
	}
	return len(s.open), attachedCount, s.attachErr
}

// callStore makes one store call. After an error the next call tries another stream first.
func callStore[Result any](ctx context.Context, s *streams, timeout time.Duration, kind transport.Kind, request any) (Result, error) {
	pingContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A silent coordinator would otherwise cost the whole timeout, while queries wait for a budget block.
	var chosen *stream
	for chosen == nil {
		if !s.waitUntil(pingContext.Done(), func() bool { return slices.ContainsFunc(s.open, (*stream).isOpen) }) || pingContext.Err() != nil {
			return *new(Result), unansweredError{errNoCoordinator}
		}
		chosen = findResponsiveStream(pingContext, s.listOpen())
	}
	// On a slow link the ping takes most of a timeout, so the call gets its own.
	ctx, cancel = context.WithTimeout(ctx, timeout)
	defer cancel()
	start := time.Now()
	result, err := wire.Call[Result](ctx, chosen.conn, kind, request)
	if err != nil {
		s.update(func() {
			if index := slices.Index(s.open, chosen); index >= 0 {
				s.open = append(slices.Delete(s.open, index, index+1), chosen)
			}
		})
		// A coordinator refuses a request at once, and reports the timeout of its own call to the store later.
		if _, isRemote := errors.AsType[*transport.RemoteError](err); !isRemote || time.Since(start) >= storeCallTimeout {
			err = unansweredError{err}
		}
		return result, fmt.Errorf("store call through %s: %w", chosen.conn.Peer().Name, err)
	}
	s.contactTime.Store(&start)
	return result, nil
}
