package coordinator

import (
	"context"
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/platform/wire"
)

// meshPeers implements followup.Peers. A coordinator has a connection to itself too.
type meshPeers struct{ node *mesh.Node }

func (p meshPeers) ListConnected() []string { return slices.Collect(maps.Keys(p.node.MapRoundTrips())) }

func (p meshPeers) IsReady(ctx context.Context, name string) (isReady bool) {
	err := p.node.Call(ctx, name, wire.KindCheckFollowUpWorker, nil, &isReady)
	return err == nil && isReady
}
