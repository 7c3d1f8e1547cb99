package site

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// backupStartDelay is how long the site waits for a coordinator of its own
	// region before it dials every coordinator of the backup region.
	backupStartDelay = 500 * time.Millisecond
	// backupStopDelay lets the gathers on the backup streams end after the site's
	// own region has returned.
	backupStopDelay = 5 * time.Second
	// storeCallTimeout ends a small call, such as one to a paused coordinator.
	storeCallTimeout = 2 * time.Second
	// uploadTimeout ends a call that carries a catalog or the settings.
	uploadTimeout = 10 * time.Second
	maxRetryDelay = 2 * time.Second
)

var errNoCoordinator = errors.New("no coordinator is reachable")

type stream struct {
	conn       *transport.Conn
	isBackup   bool
	isAttached bool
	// reportedHealth is what the coordinator knows.
	reportedHealth wire.SiteHealth
}

// streams keeps the site's outbound connections. An open stream carries store
// calls; it also carries requests once it is attached.
type streams struct {
	endpoint  *transport.Endpoint
	logger    *slog.Logger
	responder *responder
	onAttach  func()
	// onMismatch reports that a coordinator's view of the registration differs from the site's.
	onMismatch func()

	mutex sync.Mutex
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

// waitWithTimeout is waitUntil that also returns false after timeout.
func (s *streams) waitWithTimeout(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.waitUntil(ctx.Done(), condition)
}

// run keeps streams to the coordinators of region until ctx is done. If backup is
// not nil it also keeps a standby stream to one of its coordinators, through which
// queries reach the site as soon as region falls silent, and dials the others
// while region has no usable stream.
func (s *streams) run(ctx context.Context, siteName string, region, backup *config.Region) {
	defer s.dialCoordinators(ctx, region.Coordinators, false)()
	var others []config.CoordinatorPeer
	if backup != nil {
		index := int(crc32.ChecksumIEEE([]byte(siteName)) % uint32(len(backup.Coordinators)))
		defer s.dialCoordinators(ctx, backup.Coordinators[index:index+1], true)()
		others = slices.Concat(backup.Coordinators[:index], backup.Coordinators[index+1:])
	}
	isRegionUp := func() bool {
		return slices.ContainsFunc(s.open, func(candidate *stream) bool {
			return !candidate.isBackup && (candidate.isAttached || s.attachRequest == nil)
		})
	}
	isRegionDown := func() bool { return !isRegionUp() }
	for len(others) > 0 && s.waitUntil(ctx.Done(), isRegionDown) && ctx.Err() == nil {
		if s.waitWithTimeout(ctx, backupStartDelay, isRegionUp) || ctx.Err() != nil {
			continue
		}
		s.logger.Warn("no coordinator of the site's region is reachable", "backup_region", backup.Name)
		closeBackup := s.dialCoordinators(ctx, others, true)
		for isFlapping := true; isFlapping; {
			isFlapping = s.waitUntil(ctx.Done(), isRegionUp) && s.waitWithTimeout(ctx, backupStopDelay, isRegionDown)
		}
		closeBackup()
	}
	<-ctx.Done()
}

// dialCoordinators starts a link to each coordinator, and returns a function that closes them.
func (s *streams) dialCoordinators(ctx context.Context, coordinators []config.CoordinatorPeer, isBackup bool) (closeLinks func()) {
	ctx, cancel := context.WithCancel(ctx)
	var links []*transport.Link
	for _, coordinator := range coordinators {
		peer := transport.Peer{Name: coordinator.Name, Address: coordinator.Address}
		links = append(links, s.endpoint.StartLink(ctx, peer, func(conn *transport.Conn) (transport.Handler, error) {
			return s.accept(ctx, &stream{conn: conn, isBackup: isBackup})
		}))
	}
	return func() {
		cancel()
		for _, link := range links {
			<-link.Done()
		}
	}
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
	go s.attach(ctx, opened)
	handler := s.responder.newStreamHandler(streamWriter{opened.conn})
	handler.OnClose = func(error) {
		s.update(func() { s.open = slices.DeleteFunc(s.open, func(other *stream) bool { return other == opened }) })
	}
	return handler, nil
}

// attach asks for requests on a stream as soon as the site answers, and retries until it gets them.
func (s *streams) attach(ctx context.Context, opened *stream) {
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
		if err != nil || registration.Incarnation != request.Incarnation || registration.EvidenceVersion != request.EvidenceVersion {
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
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var chosen *stream
	if !s.waitUntil(ctx.Done(), func() bool {
		// A closed stream stays listed until its OnClose has run.
		if index := slices.IndexFunc(s.open, func(opened *stream) bool { return opened.conn.Err() == nil }); index >= 0 {
			chosen = s.open[index]
		}
		return chosen != nil
	}) {
		return *new(Result), errNoCoordinator
	}
	result, err := wire.Call[Result](ctx, chosen.conn, kind, request)
	if err != nil {
		s.update(func() {
			if len(s.open) > 0 && s.open[0] == chosen {
				s.open = append(s.open[1:], chosen)
			}
		})
		return result, fmt.Errorf("store call through %s: %w", chosen.conn.Peer().Name, err)
	}
	return result, nil
}
