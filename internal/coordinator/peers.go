package coordinator

import (
	"context"
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/coordinator/attestations"
	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/coordinator/probe"
	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/liveness"
)

// maxDelegateStoreDelay is the age of an unanswered read of the store from which a coordinator admits no profile for another.
const maxDelegateStoreDelay = 500 * time.Millisecond

// newMeshNode connects a mesh.Node to sockets until ctx is done. s must be complete before the node gets a topology.
func (s *services) newMeshNode(ctx context.Context, witnesses liveness.Asker) *mesh.Node {
	startedAt := time.Now()
	return mesh.NewNode(mesh.Options{
		Name: s.endpoint.Credentials.Identity().Name, GetTime: func() time.Duration { return time.Since(startedAt) + 1 },
		StartLink: func(peer transport.Peer, accept func(mesh.Conn) transport.Handler) mesh.Link {
			return s.startPeerLink(ctx, peer, accept)
		},
		RunAfter:    func(delay time.Duration, work func()) { time.AfterFunc(delay, work) },
		AcceptRelay: func(name string, conn mesh.Conn) transport.Handler { return s.entry.AcceptRelay(name, conn) },
		AcceptEntry: s.acceptEntry,
		Witnesses:   witnesses,
		ServeCall:   s.servePeerCall,
		ServeRequest: func(payload []byte, requestStartedAt time.Duration, respond func(mesh.Response)) func() {
			return s.startForwarded(ctx, payload, startedAt.Add(requestStartedAt), respond)
		},
	})
}

// acceptEntry passes an entry's messages to the relay, and reports its queries to the holder of the catalogs.
func (s *services) acceptEntry(conn mesh.Conn) transport.Handler {
	handler, holder := s.relay.AcceptEntry(conn), s.relay.GetHolder()
	handleMessage := handler.OnMessage
	handler.OnMessage = func(kind transport.Kind, payload []byte) error {
		if kind == wire.KindGather {
			holder.RecordQuery()
			s.prober.RecordQuery()
		}
		return handleMessage(kind, payload)
	}
	return handler
}

func (s *services) startPeerLink(ctx context.Context, peer transport.Peer, accept func(mesh.Conn) transport.Handler) mesh.Link {
	ctx, cancel := context.WithCancel(ctx)
	link := s.endpoint.StartLink(ctx, peer, func(conn *transport.Conn) (transport.Handler, error) {
		if role := conn.Peer().Role; role != transport.RoleCoordinator {
			return transport.Handler{}, fmt.Errorf("%s has the role %s, expected %s", peer.Name, role, transport.RoleCoordinator)
		}
		return accept(conn), nil
	})
	return mesh.Link{Stop: cancel, Redial: func() {
		if link.Conn() == nil {
			link.Redial()
		}
	}}
}

func (s *services) servePeerCall(kind transport.Kind, payload []byte) (any, error) {
	var gene string
	var poll attestations.Poll
	var request probe.Request
	var admission wire.AdmitRequest
	var recall quota.SurrenderRequest
	var standby quota.StandbyRequest
	switch {
	case kind == wire.KindAdmitProfile && s.limiter != nil && wire.Unmarshal(payload, &admission) == nil:
		// After an error the caller decides by itself. It would poll an undecided delegate until its timeout.
		if delay := s.entry.Mirror.GetStoreDelay(); delay >= maxDelegateStoreDelay {
			return nil, fmt.Errorf("the store has not responded to this delegate for %v", delay)
		}
		return s.limiter.TryAdmit(admission.Requester, admission.ProfileKey), nil
	case kind == wire.KindSurrenderLease && s.limiter != nil && wire.Unmarshal(payload, &recall) == nil:
		return s.limiter.SurrenderLease(recall), nil
	case kind == wire.KindStandbyLease && s.limiter != nil && wire.Unmarshal(payload, &standby) == nil:
		return s.limiter.ServeStandby(standby), nil
	case (kind == wire.KindCheckFollowUpWorker || kind == wire.KindCheckCurrentFollowUpWorker) && s.checkAPI != nil:
		return s.canSaveFollowUps() && !s.entry.HasHiddenSites(), nil
	case kind == wire.KindPollAttestations && wire.Unmarshal(payload, &poll) == nil:
		return s.attestationRelay.ServePoll(poll), nil
	case kind == wire.KindFindGene && wire.Unmarshal(payload, &gene) == nil:
		return s.relay.FindGene(gene), nil
	case kind == wire.KindProbe && wire.Unmarshal(payload, &request) == nil:
		return s.prober.NewReport(request), nil
	}
	return nil, fmt.Errorf("unknown or malformed call of kind %d", kind)
}
