package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
)

const (
	sendQueueBytes  = 32 << 20
	readWorkerCount = 16
	maxQueuedReads  = 1 << 15
	// A peer has one pull, up to 4 fetches and one call for its summary outstanding.
	peerWorkerCount    = 8
	maxQueuedPeerCalls = 32
)

var (
	errQueueFull           = errors.New("the store node's request queue is full (a slow or full disk, or load)")
	errMajorityUnreachable = errors.New("the store node does not reach a majority of the nodes")
)

// acceptGuarded is accept behind the resumeGuard. Only a member's connection can start a recovery.
func (s *Server) acceptGuarded(ctx context.Context, conn *transport.Conn) (transport.Handler, error) {
	handler, err := s.accept(ctx, conn)
	switch peer := conn.Peer(); {
	case err != nil:
	case peer.Role != transport.RoleStore:
		handler = s.resumeGuard.guardClient(ctx, conn, handler)
	case peer.Name == s.options.Name: // A backup waits for the test in its call.
	case slices.Contains(s.acceptor.GetMembership().Members, peer.Name):
		if link := s.peers.getPeer(peer.Name).link.Load(); link != nil {
			link.Redial()
		}
		s.resumeGuard.admitConn(ctx)
	case s.acceptor.IsServing() && !s.resumeGuard.probeQuorum(ctx):
		err = errMajorityUnreachable
	}
	if err == nil && conn.Peer().Role == transport.RoleCoordinator {
		handler = s.witness.wrapHandler(conn, handler, s.getUptime)
	}
	return handler, err
}

// accept authorizes a connection. Members and candidates may only copy the log, and the other roles may only use it.
func (s *Server) accept(ctx context.Context, conn *transport.Conn) (transport.Handler, error) {
	conn.SetQueueLimit(sendQueueBytes)
	switch peer := conn.Peer(); {
	case peer.Role == transport.RoleCoordinator || peer.Role == transport.RoleOperator:
		mayWrite := s.newWritePermission(peer)
		return transport.Handler{
			OnCall: func(call transport.Call, payload []byte) { s.handleClientCall(call, payload, mayWrite) },
			OnMessage: func(kind transport.Kind, payload []byte) error {
				return s.handleClientMessage(peer.Name, kind, payload, mayWrite)
			},
		}, nil
	case peer.Role == transport.RoleStore && peer.Name == s.options.Name:
		return transport.Handler{OnCall: func(call transport.Call, _ []byte) { s.handleBackupCall(ctx, call) }}, nil
	case peer.Role == transport.RoleStore:
		lease := &s.peers.getPeer(peer.Name).lease
		return transport.Handler{OnCall: func(call transport.Call, payload []byte) {
			switch {
			case call.Kind == protocol.KindMembership:
				reply, writeCount := s.acceptor.DescribeMembership()
				s.syncer.respond(call, wire.Marshal(reply), writeCount)
			case !s.acceptor.GetMembership().MayCopy(peer.Name):
				s.handleNonMemberCall(peer.Name, call, payload)
			case call.Kind == protocol.KindStopNotice:
				call.Respond(wire.Marshal(s.handleStopNotice(peer.Name)))
			case call.Kind == protocol.KindPull && !lease.tryAcquire(ctx, conn):
				call.Fail(errDuplicateProcess)
			default:
				s.handlePeerCall(conn, call, payload)
			}
		}}, nil
	default:
		return transport.Handler{}, fmt.Errorf("%s %q may not call the store", peer.Role, peer.Name)
	}
}

// handleClientCall votes on the connection's goroutine, which saves a handoff and slows a
// sender while the disk stalls. Reads may be cold and large, so workers execute them.
func (s *Server) handleClientCall(call transport.Call, payload []byte, mayWrite acceptor.WritePermission) {
	if call.Kind == protocol.KindDiskHealth {
		health := s.syncTimer.getHealth(time.Now())
		health.IsRecovering, health.UnixMillis = !s.acceptor.IsRecovered(), time.Now().UnixMilli()
		health.DiskSpace, health.LastBackupUnixSeconds = *s.diskSpace.Load(), s.lastBackupUnixSeconds.Load()
		call.Respond(wire.Marshal(health))
		return
	}
	if call.Kind == protocol.KindNodeState {
		call.Respond(wire.Marshal(s.acceptor.GetNodeState()))
		return
	}
	if call.Kind != protocol.KindRequest {
		call.Fail(fmt.Errorf("unexpected call of kind %d", call.Kind))
		return
	}
	request, err := protocol.ParseRequest(payload)
	switch {
	case err != nil:
		call.Fail(err)
	case s.syncer.isFull():
		s.refuse(call)
	case request.Operation == protocol.OperationRead || request.Operation == protocol.OperationReadBases ||
		request.Operation == protocol.OperationListRegisters || request.Operation == protocol.OperationListIndex:
		request.Value.Body = bytes.Clone(request.Value.Body) // the next frame overwrites payload
		s.enqueue(s.reads, call, func() { s.execute(call, request, mayWrite) })
	default:
		runCall(call, func() { s.execute(call, request, mayWrite) })
	}
}

func (s *Server) execute(call transport.Call, request *protocol.Request, mayWrite acceptor.WritePermission) {
	reply, writeCount := s.acceptor.HandleRequest(request, mayWrite)
	s.metrics.requests[request.Operation].Inc()
	if reply.Status == protocol.StatusDenied {
		s.metrics.deniedWrites.Inc()
	}
	// A prepare announces an accept, so the clients batch the first accepts of a burst too.
	var acceptCount uint64
	if request.Operation == protocol.OperationPrepare && request.Key.Space() == protocol.SpaceValue {
		acceptCount = 1
	}
	reply.AcceptRate = s.syncer.accepts.addEvents(acceptCount)
	payload := protocol.AppendReply(make([]byte, 0, 48), reply)
	if request.Operation == protocol.OperationRead {
		s.syncer.respond(call, payload, writeCount)
	} else {
		s.syncer.respondWithGroup(call, payload, writeCount)
	}
}

// handleClientMessage skips the messages that a later release adds.
func (s *Server) handleClientMessage(clientName string, kind transport.Kind, payload []byte, mayWrite acceptor.WritePermission) error {
	if kind == protocol.KindClientReport {
		var report protocol.ClientReport
		if err := wire.Unmarshal(payload, &report); err != nil {
			return err
		}
		return s.acceptor.SetClientReport(clientName, report)
	}
	if kind != protocol.KindLearn {
		return nil
	}
	entries, err := protocol.ParseEntries(payload)
	if err == nil && len(entries) > 0 {
		s.acceptor.SetConfirmedWrite(clientName, entries[len(entries)-1])
		// The marks are optional, so a corrupt header does not close the connection.
		_ = acceptor.CatchCorruption(func() error {
			s.acceptor.Learn(entries, mayWrite)
			return nil
		})
	}
	return err
}

func (s *Server) handlePeerCall(conn *transport.Conn, call transport.Call, payload []byte) {
	var err error
	switch call.Kind {
	case protocol.KindPull:
		var request acceptor.PullRequest
		if err = wire.Unmarshal(payload, &request); err == nil {
			s.enqueue(s.peerCalls, call, func() { s.servePull(call, &request) })
		}
	case protocol.KindFetch:
		var request acceptor.FetchRequest
		if err = wire.Unmarshal(payload, &request); err == nil {
			s.enqueue(s.peerCalls, call, func() { call.Respond(wire.Marshal(s.acceptor.HandleFetch(&request))) })
		}
	case protocol.KindFilterPart:
		var firstIndex uint64
		if err = wire.Unmarshal(payload, &firstIndex); err == nil {
			s.enqueue(s.peerCalls, call, func() { s.serveFilterPart(call, firstIndex) })
		}
	case protocol.KindOpenCheckpoint:
		s.checkpointTasks.Go(func() { runCall(call, func() { s.serveCheckpoint(call, conn) }) })
	case protocol.KindCheckpointPart:
		// The connection carries only parts, so the read may block it.
		var data []byte
		if data, err = s.readCheckpointPart(payload); err == nil {
			call.Respond(data)
		}
	default:
		answerProbe(call, payload)
	}
	if err != nil {
		call.Fail(err)
	}
}

func (s *Server) handleBackupCall(ctx context.Context, call transport.Call) {
	if call.Kind != protocol.KindCheckpoint {
		call.Fail(fmt.Errorf("unexpected call of kind %d", call.Kind))
		return
	}
	s.enqueue(s.peerCalls, call, func() {
		if err := s.waitUntilReadyForBackup(ctx); err != nil {
			call.Fail(err)
		} else if batchNumber, err := s.createCheckpoint(filepath.Join(s.options.DataDirectory, checkpointName)); err != nil {
			call.Fail(err)
		} else {
			call.Respond(wire.Marshal(batchNumber))
		}
	})
}

func (s *Server) servePull(call transport.Call, request *acceptor.PullRequest) {
	reply, writeCount, err := s.acceptor.HandlePull(request)
	if err != nil {
		call.Fail(err)
		return
	}
	reply.UnixMillis = time.Now().UnixMilli()
	s.syncer.respond(call, wire.Marshal(reply), writeCount)
}

func (s *Server) serveFilterPart(call transport.Call, firstIndex uint64) {
	if part, err := s.database.filter.readPart(firstIndex); err != nil {
		call.Fail(err)
	} else {
		call.Respond(wire.Marshal(part))
	}
}

// runCall runs task, which answers call. If task reads corrupt data, the call fails, and the caller uses the other nodes.
func runCall(call transport.Call, task func()) {
	err := acceptor.CatchCorruption(func() error {
		task()
		return nil
	})
	if err != nil {
		call.Fail(err)
	}
}

func (s *Server) enqueue(queue chan<- func(), call transport.Call, task func()) {
	select {
	case queue <- func() { runCall(call, task) }:
	default:
		s.refuse(call)
	}
}

func (s *Server) refuse(call transport.Call) {
	s.metrics.refusals.Inc()
	call.Fail(errQueueFull)
}

func runTasks(ctx context.Context, queue <-chan func()) {
	for {
		select {
		case task := <-queue:
			task()
		case <-ctx.Done():
			return
		}
	}
}
