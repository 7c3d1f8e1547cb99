package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
)

const (
	// nonMemberPollInterval also precedes the first call, so that the members' history counts before a non-member's.
	nonMemberPollInterval = time.Second
	// nonMemberTimeout is how long after its start a node waits for a non-member, which may never have run.
	// After that it waits only if nothing shows that the disks are current.
	nonMemberTimeout = 5 * time.Second
)

// listNonMembers returns the configured nodes that are not members, and the members that are not configured.
func (s *Server) listNonMembers() (nonMembers []transport.Peer, unlistedMembers []string) {
	unlistedMembers = slices.Clone(s.acceptor.GetMembership().Members)
	for _, node := range s.getNodes() {
		if index := slices.Index(unlistedMembers, node.Name); index >= 0 {
			unlistedMembers = slices.Delete(unlistedMembers, index, index+1)
		} else if node.Name != s.options.Name {
			nonMembers = append(nonMembers, node)
		}
	}
	return nonMembers, unlistedMembers
}

// pollNonMembers looks for later members while the node recovers, until ctx is done.
func (s *Server) pollNonMembers(ctx context.Context, endpoint *transport.Endpoint) {
	deadline := time.Now().Add(nonMemberTimeout)
	for ticks := time.Tick(nonMemberPollInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		var scope acceptor.ColdStartScope
		if s.acceptor.IsRecovering() {
			scope.SilentNonMembers = s.askNonMembers(ctx, endpoint)
			scope.AwaitsNonMembers = len(scope.SilentNonMembers) > 0
			if time.Now().After(deadline) {
				_, scope.UnlistedMembers = s.listNonMembers()
				scope.AwaitsNonMembers = false
			}
		}
		s.acceptor.SetColdStartScope(scope)
	}
}

// askNonMembers returns the non-members that have not replied.
func (s *Server) askNonMembers(ctx context.Context, endpoint *transport.Endpoint) (silentNames []string) {
	ctx, cancel := context.WithTimeout(ctx, nonMemberTimeout)
	defer cancel()
	var calls sync.WaitGroup
	nonMembers, _ := s.listNonMembers()
	names := listNames(nonMembers)
	for index, nonMember := range nonMembers {
		calls.Go(func() {
			if s.askNonMember(ctx, endpoint, nonMember) == nil {
				names[index] = ""
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

func (s *Server) askNonMember(ctx context.Context, endpoint *transport.Endpoint, nonMember transport.Peer) error {
	conn, err := endpoint.Connect(ctx, nonMember, nil)
	if err != nil {
		return err
	}
	defer conn.Close(nil)
	reply, err := wire.Call[acceptor.PullReply](ctx, conn, protocol.KindMembership, nil)
	if err == nil {
		s.acceptor.MergeNonMemberReply(&reply)
	}
	return err
}

// handleNonMemberCall serves the store node called senderName, which gets no record.
func (s *Server) handleNonMemberCall(senderName string, call transport.Call, payload []byte) {
	var request acceptor.PullRequest
	if call.Kind != protocol.KindPull || wire.Unmarshal(payload, &request) != nil {
		call.Fail(acceptor.ErrMayNotCopy)
		return
	}
	s.enqueue(s.peerCalls, call, func() {
		if reply, writeCount, err := s.acceptor.HandleNonMemberPull(senderName, &request); err != nil {
			call.Fail(err)
		} else {
			s.syncer.respond(call, wire.Marshal(reply), writeCount)
		}
	})
}
