package coordinator

import (
	"context"

	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/platform/wire"
)

// meshPeers implements followup.Peers with the entries. One has a connection to itself too.
type meshPeers struct{ node *mesh.Node }

func (p meshPeers) ListConnected() []string { return p.node.ListEntries() }

func (p meshPeers) IsReady(ctx context.Context, name string) (isReady bool) {
	err := p.node.Call(ctx, name, wire.KindCheckCurrentFollowUpWorker, nil, &isReady)
	return err == nil && isReady
}

func (s *services) canSaveFollowUps() bool {
	return s.hasNetworkView() && s.checkAPI() == nil && s.checkReady() == nil
}
